//! Following one order at its server: taking its tokens, storing and streaming them, and permitting an early end.

use std::collections::VecDeque;

use tollgate_protocol::{BusyCause, CHUNK_TOKENS, Credits, Decline, Delivery, Order, Signed};

use super::progress::{Sale, SaleStep, Step, Visit};
use super::received::Received;
use super::shortening::Shortening;
use super::{Action, Buying, Event, Moment, Request, State};
use crate::buyer::{FUNDED_AHEAD_TOKENS, Failure};

/// An honest server declines sooner. One that takes longer has held the purchase up, and so has failed.
const LATEST_DECLINE_MS: u64 = 20_000;

fn selling(visit: Box<Visit>, sale: Box<Sale>, step: SaleStep) -> State {
    State::Visiting(visit, Step::Selling(sale, step))
}

impl Buying<'_> {
    pub(super) fn begin_sale(
        &mut self,
        visit: Box<Visit>,
        order: Box<Order>,
        ordered_at: Moment,
    ) -> State {
        self.orders.last_expiry = Some(order.expires_at);
        let is_fresh =
            !self.orders.is_in_doubt && self.plan.share.is_none() && order.shortened_by == 0;
        self.act(Action::Place { listing: visit.listing.clone(), order: order.clone(), is_fresh });
        let task = if self.limit.closing.is_some() { &self.plan.task } else { &order.task };
        let sale = Sale {
            ordered_at,
            sent_at: Some(self.now.moment.real),
            received: Received::new(&order),
            shortening: Shortening::new(&self.plan.text_end, task.clone()),
            inbox: VecDeque::new(),
            new_ends: Vec::new(),
            order,
        };
        self.fund_ahead(visit, sale.into())
    }

    pub(super) fn handle_sale(
        &mut self,
        visit: Box<Visit>,
        mut sale: Box<Sale>,
        step: SaleStep,
        event: Event,
    ) -> State {
        match (step, event) {
            (SaleStep::Funding(ahead), Event::Held(credits)) => {
                self.end_at_last_credit(&visit, &sale, ahead, credits);
                self.take_next(visit, sale)
            }
            (SaleStep::Listening, Event::Delivered(deliveries)) => {
                sale.inbox.extend(deliveries);
                self.take_next(visit, sale)
            }
            (SaleStep::Listening, Event::PermitUnheard) if self.needs_closing() => {
                self.break_off(visit, *sale)
            }
            (SaleStep::Listening, Event::HungUp | Event::PermitUnheard) => {
                self.fund_ahead(visit, sale)
            }
            (SaleStep::Listening, Event::LinkLost) => self.break_off(visit, *sale),
            (SaleStep::Saving, Event::Saved(is_saved)) => self.release(visit, sale, is_saved),
            (_, event) => event.is_unexpected(),
        }
    }

    /// Holds credits for the tokens that may follow, if the length limit is only a default.
    fn fund_ahead(&mut self, visit: Box<Visit>, sale: Box<Sale>) -> State {
        let must_hold = self.plan.fits_balance && self.plan.holds_credits;
        if !must_hold || self.limit.funded.is_some() || sale.received.output.is_empty() {
            return self.take_next(visit, sale);
        }
        let ahead = self.limit.ordered.min(self.made(&sale) + FUNDED_AHEAD_TOKENS);
        let total = self.plan.cost(visit.listing.tariff, visit.audit_terms).of(ahead);
        self.ask(Request::HoldCredits(total), selling(visit, sale, SaleStep::Funding(ahead)))
    }

    /// Lowers the limit, unless the `credits` that are held pay for the tokens up to `ahead`.
    fn end_at_last_credit(&mut self, visit: &Visit, sale: &Sale, ahead: u32, credits: Credits) {
        let cost = self.plan.cost(visit.listing.tariff, visit.audit_terms);
        if credits < cost.of(ahead) {
            let made = self.made(sale);
            self.limit.funded = cost.longest_within(credits, made..ahead).or(Some(made));
            self.limit.lowered_at = Some(cost.tariff);
        }
    }

    /// How long the answer is by now. An earlier server may have come further than this one.
    fn made(&self, sale: &Sale) -> u32 {
        self.sent_len().max(sale.received.output.len() as u32)
    }

    /// Sends any permit that is due, and takes the server's next message.
    fn take_next(&mut self, mut visit: Box<Visit>, mut sale: Box<Sale>) -> State {
        let Sale { shortening, received, .. } = &mut *sale;
        // A sale that the order has joined may have a higher limit than the order itself.
        let limit = self.limit.current().max(self.sent_elsewhere);
        let limit = Some(limit).filter(|&it| it < self.plan.task.max_tokens);
        let streamed = self.sent_len() as usize;
        if let Some(least) = shortening.poll_permit(&received.output, streamed, limit, self.now) {
            let listing = visit.listing.clone();
            self.act(Action::Permit { listing, order: sale.order.clone(), least });
        }
        visit.has_run_on = sale.shortening.has_run_on(&sale.received.output);
        match sale.inbox.pop_front() {
            Some(delivery) => self.take(visit, sale, delivery),
            None => self.listen(visit, sale),
        }
    }

    /// At every token the server must keep the pace at which the order's lifetime would just do. Otherwise it could
    /// hold a purchase for hours by sending a token now and then.
    fn listen(&mut self, visit: Box<Visit>, sale: Box<Sale>) -> State {
        let next =
            (sale.received.output.len() as u32 + CHUNK_TOKENS).min(self.plan.task.max_tokens);
        let due = sale.ordered_at.after(self.plan.lifetime_ms(next));
        let deadline = self.now.moment.after(self.plan.patience_ms()).min(due);
        self.ask(Request::Listen(deadline), selling(visit, sale, SaleStep::Listening))
    }

    fn take(&mut self, mut visit: Box<Visit>, mut sale: Box<Sale>, delivery: Delivery) -> State {
        if matches!(delivery, Delivery::Excerpt(_)) {
            self.leave_queue();
        }
        match delivery {
            Delivery::Joined(first) if self.may_join(&sale, &first) => {
                self.join(&mut sale, first.body)
            }
            Delivery::Excerpt(_) if self.accept(&mut visit, &mut sale, &delivery) => {
                if !self.plan.is_streamed {
                    return self.release(visit, sale, false);
                }
                // All the excerpts that have come share one flush, so that a slow disk does not put a server behind.
                while let Some(next) = sale.inbox.pop_front() {
                    if !self.accept(&mut visit, &mut sale, &next) {
                        sale.inbox.push_front(next);
                        break;
                    }
                }
                return self.ask(Request::SaveEvidence, selling(visit, sale, SaleStep::Saving));
            }
            Delivery::Logprobs(_) if self.accept(&mut visit, &mut sale, &delivery) => {}
            Delivery::Cached(prefix) if sale.received.accept_cached(&self.plan, prefix) => {}
            Delivery::Receipt(receipt) if sale.received.is_confirmed_by(&self.plan, &receipt) => {
                let logprobs = sale.received.take_logprobs(&self.plan);
                let cached = sale.received.cached_tokens(&sale.order, &receipt);
                return self.check_receipt(visit, receipt, sale.received.output, logprobs, cached);
            }
            Delivery::Declined(decline) => {
                self.salvage_logprobs(&mut sale);
                self.rounds.furthest = self.rounds.furthest.max(sale.received.output.len());
                return match self.is_too_late(&sale, &decline) {
                    true => self.end_visit(visit, Err(Failure::Unserved)),
                    false => self.handle_decline(visit, decline),
                };
            }
            _ => return self.break_off(visit, *sale),
        }
        self.fund_ahead(visit, sale)
    }

    /// Takes tokens or log-probabilities, and says whether `delivery` was a sound message of either kind.
    fn accept(&mut self, visit: &mut Visit, sale: &mut Sale, delivery: &Delivery) -> bool {
        match delivery {
            Delivery::Logprobs(lists) => sale.received.accept_logprobs(&self.plan, lists),
            Delivery::Excerpt(excerpt) if sale.received.accept(&self.plan, excerpt) => {
                if let Some(sent_at) = sale.sent_at.take() {
                    self.act(Action::ReportFirstToken(self.now.moment.real - sent_at));
                    sale.shortening.ask_again();
                }
                sale.new_ends.push(sale.received.output.len());
                visit.made = sale.received.output.len() as u32;
                self.orders.has_brought_tokens = true;
                self.act(Action::Keep(excerpt.clone()));
                true
            }
            _ => false,
        }
    }

    /// Notes how far the new excerpts have brought the answer, and streams them if that is safe. What is held back
    /// goes with a later excerpt, or once the claim is known.
    fn release(&mut self, visit: Box<Visit>, mut sale: Box<Sale>, is_saved: bool) -> State {
        let Sale { shortening, received, new_ends, .. } = &mut *sale;
        self.orders.was_made_whole |= shortening.has_ended(&received.output, self.limit.current());
        // If this server fails, the next one's answer ends at the limit.
        let stop = shortening.stop_in(&received.output).unwrap_or(usize::MAX);
        let stop = stop.min(self.limit.current() as usize);
        for end in new_ends.drain(..) {
            if is_saved && self.now.is_clear {
                self.stream(&received.output[..end.min(stop)]);
            }
        }
        self.fund_ahead(visit, sale)
    }

    /// Whether the user has signed `first` for this answer at this server. A permit for it then costs no more than the
    /// server could claim already.
    fn may_join(&self, sale: &Sale, first: &Signed<Order>) -> bool {
        let cluster = self.plan.genesis.cluster;
        !sale.received.has_joined
            && sale.received.output.is_empty()
            && first.signer == self.plan.user
            && first.body.server == sale.order.server
            && first.id(cluster) == self.plan.id
            && first.verify(cluster).is_ok()
    }

    /// The order has joined a sale that began with `first`, whose run may have passed this order's limit already.
    fn join(&self, sale: &mut Sale, first: Order) {
        sale.received.has_joined = true;
        sale.received.limit = sale.received.limit.max(first.task.max_tokens);
        *sale.order = first;
        sale.shortening.ask_again();
    }

    fn is_too_late(&self, sale: &Sale, decline: &Decline) -> bool {
        let took_ms =
            self.now.moment.log.since(sale.ordered_at.log).saturating_sub(self.plan.leap_ms);
        match decline {
            // A run may have to give way to an older one at any time.
            Decline::Busy { cause: BusyCause::Sales, .. } if !sale.received.output.is_empty() => {
                false
            }
            Decline::Busy { .. } | Decline::Capped { .. } | Decline::Expiring { .. } => {
                took_ms > LATEST_DECLINE_MS
            }
            _ => false,
        }
    }

    /// The sale is ending with no receipt. Its server may have claimed all the same, and the judge has only the tokens.
    pub(super) fn salvage_logprobs(&mut self, sale: &mut Sale) {
        let lists = sale.received.take_logprobs(&self.plan);
        if !lists.is_empty()
            && sale.shortening.has_ended(&sale.received.output, self.limit.current())
        {
            self.act(Action::KeepLogprobs(lists));
        }
    }

    /// The server has hung up, fallen silent or sent something unsound.
    fn break_off(&mut self, visit: Box<Visit>, mut sale: Sale) -> State {
        self.salvage_logprobs(&mut sale);
        self.orders.left_running.push((visit.listing.clone(), *sale.order));
        self.end_visit(visit, Err(Failure::Unserved))
    }
}
