//! One server's part in a round: recording its order, checking its reason for declining, and rating it.

use std::time::Duration;

use tollgate_protocol::{AccountView, BusyCause, Credits, Decline, Economics, Fund, Refusal};

use super::claim::Occasion;
use super::progress::{Step, Visit};
use super::{Action, Buying, Event, Request, State};
use crate::buyer::outcome::service;
use crate::buyer::{Bought, Failure, Listing, Service, Unrecorded};

/// How far ahead of its output a server sets stake aside, for a run with no stated limit.
const BACKED_AHEAD_TOKENS: u32 = 512;
/// A decline that comes later has wasted the purchase's time, however true it is.
const AT_ONCE: Duration = Duration::from_secs(2);

impl Buying<'_> {
    pub(super) fn visit(&mut self, listing: Listing) -> State {
        self.rounds.begin_visit(listing.server);
        self.limit.reset_if_cheaper(listing.tariff);
        let began = self.now.moment.real;
        let visit = Visit { listing, began, audit_terms: None, made: 0, has_run_on: false };
        self.prepare_order(visit.into())
    }

    pub(super) fn handle_visit(
        &mut self,
        visit: Box<Visit>,
        mut step: Step,
        event: Event,
    ) -> State {
        if let (Step::Selling(sale, _), Event::Failed(_) | Event::ClaimIsStale) =
            (&mut step, &event)
        {
            self.salvage_logprobs(sale);
        }
        match (step, event) {
            (
                Step::CheckingPrice(_) | Step::CheckingStake(_) | Step::CheckingSize(_),
                Event::Failed(judge_away),
            ) => {
                self.rate(&visit, Service::Excused);
                self.fail(judge_away)
            }
            (_, Event::Failed(Failure::Unrecorded(Unrecorded::TooShort(sent))))
                if self.limit.closing.is_some() =>
            {
                self.sent_elsewhere = sent;
                self.limit.closing = Some(sent);
                self.record_order(visit)
            }
            (_, Event::Failed(failure)) => self.end_visit(visit, Err(failure)),
            (_, Event::ClaimIsStale) => self.end_visit(visit, Err(Failure::Unserved)),
            (Step::FittingLimit, Event::Balance { balance, audit_terms }) => {
                self.fit_limit(&visit.listing, balance, audit_terms);
                self.await_judge(visit)
            }
            (Step::AwaitingJudge, Event::JudgeReady { audit_terms }) => {
                self.record_order(Visit { audit_terms, ..*visit }.into())
            }
            (Step::Recording(order, ordered_at), Event::Recorded { sent_elsewhere }) => {
                self.sent_elsewhere = self.sent_elsewhere.max(sent_elsewhere);
                self.begin_sale(visit, order, ordered_at)
            }
            (Step::Selling(sale, step), event) => self.handle_sale(visit, sale, step, event),
            (Step::CheckingSpent(by), Event::IsClaimed(is_claimed)) => {
                let is_spent = is_claimed && by.purchase() == self.plan.id.purchase();
                let failure = if is_spent { Failure::Spent { by } } else { Failure::Unserved };
                self.end_visit(visit, Err(failure))
            }
            (Step::CheckingBalance, Event::Balance { balance, audit_terms }) => {
                let limit = self.limit.ordered;
                match self.fit_limit(&visit.listing, balance, audit_terms) {
                    _ if self.limit.ordered != limit => self.prepare_order(visit),
                    Some(shortfall) => self.end_visit(visit, Err(Failure::Declined(shortfall))),
                    None => self.end_visit(visit, Err(Failure::Unserved)),
                }
            }
            (Step::CheckingPrice(failure), Event::Relisted(is_relisted)) => {
                self.rounds.relisted.extend(is_relisted.then_some(visit.listing.server));
                self.rate(&visit, if is_relisted { Service::Excused } else { Service::Failed });
                self.doubt(failure, is_relisted)
            }
            (Step::CheckingStake(failure), Event::Stake(stake)) => {
                let is_true = stake.is_some_and(|it| self.has_outgrown(&visit, &it.0, it.1));
                self.limit.longest_backed =
                    self.limit.longest_backed.max(is_true.then_some(visit.made));
                self.rate(&visit, if is_true { Service::Excused } else { Service::Failed });
                self.doubt(failure, false)
            }
            (Step::CheckingSize(failure), Event::Stake(stake)) => {
                let is_true = stake.is_some_and(|it| self.has_outgrown(&visit, &it.0, it.1));
                self.rate(&visit, if is_true { Service::Excused } else { Service::Declined });
                self.move_on(failure, false)
            }
            (_, event) => event.is_unexpected(),
        }
    }

    fn prepare_order(&mut self, visit: Box<Visit>) -> State {
        match self.plan.fits_balance && self.plan.share.is_some() {
            true => self.ask(Request::ReadBalance, State::Visiting(visit, Step::FittingLimit)),
            false => self.await_judge(visit),
        }
    }

    fn await_judge(&mut self, visit: Box<Visit>) -> State {
        // Each new purchase may bring a claim that has to be examined within its window.
        let must_keep_up = !self.orders.has_brought_tokens;
        self.ask(Request::AwaitJudge { must_keep_up }, State::Visiting(visit, Step::AwaitingJudge))
    }

    /// The record covers the shorter forms of the order too, which cost less and expire with it.
    fn record_order(&mut self, visit: Box<Visit>) -> State {
        let now = self.now.moment;
        let limit = self.limit.current();
        let order =
            self.plan.order(&visit.listing, visit.audit_terms, limit, now.log, self.now.epoch);
        let most = self.plan.cost(order.tariff, visit.audit_terms).of(limit);
        let request = Request::Record { order: order.clone().into(), most };
        self.ask(request, State::Visiting(visit, Step::Recording(order.into(), now)))
    }

    /// A reason that would end the purchase, or shorten its answer, is checked with the judge.
    pub(super) fn handle_decline(&mut self, visit: Box<Visit>, decline: Decline) -> State {
        let server = visit.listing.server;
        let (request, step) = match decline {
            Decline::Refused(Refusal::Superseded { by }) => {
                (Request::ConfirmClaim(by), Step::CheckingSpent(by))
            }
            Decline::Unfunded { .. }
            | Decline::Refused(Refusal::Unfunded { fund: Fund::Balance, .. }) => {
                (Request::ReadBalance, Step::CheckingBalance)
            }
            Decline::WrongTariff { .. } if !self.rounds.relisted.contains(&server) => {
                let failure = Failure::Declined(decline);
                (Request::Relist(visit.listing.clone()), Step::CheckingPrice(failure))
            }
            Decline::TooLarge(_) if visit.made > 0 && self.plan.fits_balance => {
                (Request::ReadStake(server), Step::CheckingStake(Failure::Declined(decline)))
            }
            // Anyone can ask for too much, which must not count against a server that says so at once.
            Decline::TooLarge(_)
                if visit.made == 0 && self.now.moment.real - visit.began < AT_ONCE =>
            {
                (Request::ReadStake(server), Step::CheckingSize(Failure::Declined(decline)))
            }
            _ => return self.end_visit(visit, Err(Failure::Declined(decline))),
        };
        self.ask(request, State::Visiting(visit, step))
    }

    /// Gives the user's shortfall at this server, if there is one. A default limit then falls to the longest answer
    /// that the user can pay for.
    fn fit_limit(
        &mut self,
        listing: &Listing,
        balance: Credits,
        audit_terms: Option<Economics>,
    ) -> Option<Decline> {
        let available = self.plan.share.map_or(balance, |share| share.min(balance));
        let cost = self.plan.cost(listing.tariff, audit_terms);
        let needed = cost.of(self.limit.ordered);
        if needed <= available {
            return None;
        }
        if self.plan.fits_balance {
            let limits = self.streamed_len().max(1)..self.limit.ordered;
            self.limit.ordered =
                cost.longest_within(available, limits).unwrap_or(self.limit.ordered);
            self.limit.lowered_at = Some(listing.tariff);
        }
        Some(Decline::Unfunded { needed, available })
    }

    /// Whether a server's `account` shows that it could back no more. On its word alone it could end any answer where
    /// it liked, and be paid.
    fn has_outgrown(&self, visit: &Visit, account: &AccountView, terms: Economics) -> bool {
        let ahead = match self.plan.fits_balance {
            true => self.limit.current().min(visit.made + BACKED_AHEAD_TOKENS),
            false => self.limit.current(),
        };
        let cost = self.plan.cost(visit.listing.tariff, self.plan.is_audited.then_some(terms));
        !cost.is_backed(ahead, account, &self.plan.genesis.settings, terms)
    }

    pub(super) fn end_visit(
        &mut self,
        visit: Box<Visit>,
        result: Result<Bought, Failure>,
    ) -> State {
        let service = service(&result, visit.made > 0);
        let rating = match &result {
            Ok(_) if visit.has_run_on => Service::Failed,
            Err(Failure::Declined(Decline::Busy { cause: BusyCause::Sales, .. }))
                if self.plan.may_give_way() =>
            {
                Service::Declined
            }
            _ => service,
        };
        self.rate(&visit, rating);
        match result {
            Ok(_) => self.finish(result),
            Err(Failure::JudgeAway) => self.fail(Failure::JudgeAway),
            Err(failure) if service == Service::Declined => self.move_on(failure, false),
            Err(failure) => self.doubt(failure, false),
        }
    }

    fn rate(&mut self, visit: &Visit, service: Service) {
        let took = self.now.moment.real - visit.began;
        self.act(Action::Rate { server: visit.listing.server, service, took });
    }

    /// Whatever the server has said, it may have claimed.
    fn doubt(&mut self, failure: Failure, is_relisted: bool) -> State {
        self.orders.is_in_doubt = true;
        self.check_claim(Occasion::FailedVisit { failure, is_relisted })
    }
}
