//! One purchase, from server to server until one of them has claimed it.

use std::sync::Arc;

use futures::future::OptionFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{
    AnswerId, AnswerRef, BusyCause, CHUNK_TOKENS, CROWDING, CertifiedReceipt, Credits, Decline,
    Delivery, EndPermit, Fund, Lengths, LogTime, Logprob, Order, OutputKey, PartyKey, PlacedOrder,
    Refusal, Side, Signed, StopRule, Tariff, Task, Token,
};
use tollgate_wire::market::OnUnsent;

use super::abandoned::{Abandoned, Note};
use super::cost::Cost;
use super::early_end::{EarlyEnd, FUNDED_AHEAD_TOKENS, Shortening, deliver};
use super::evidence::{Evidence, Lookout};
use super::outcome::{PAUSE, least_pause, rank, retry_after, service};
use super::queue::Place;
use super::received::Received;
use super::silence::{self, Deadline, JUDGE_PATIENCE, LONGEST_READ, Standstill};
use super::unclaimed::{Excerpts, Hold, OrderFile};
use super::{Bought, Buyer, Failure, Listing, Purchase, Route, Service, Unrecorded};

/// How long an order stays good, beyond the time that running it may take.
const LIFETIME_MS: u64 = 60_000;
/// How long a server may be silent, beyond the time for the prompt and the longest excerpt.
const PATIENCE_MS: u64 = 10_000;
/// An honest server declines sooner. One that takes longer has held the purchase up, and so has failed.
const LATEST_DECLINE_MS: u64 = 20_000;
/// How far ahead of its output a server sets stake aside, for a run with no stated limit.
const BACKED_AHEAD_TOKENS: u32 = 512;

pub struct Buying<'a, R> {
    buyer: &'a Buyer,
    purchase: &'a Purchase<R>,
    task: Task,
    stop_rule: Option<Arc<StopRule>>,
    evidence: Evidence,
    lookout: Lookout,
    file: Option<OrderFile>,
    /// Only an audited purchase asks which of its orders stand.
    hold: Option<Hold>,
    /// What has gone down the purchase's stream, and cannot be taken back.
    streamed: Vec<Token>,
    /// The most tokens that any one order has brought.
    furthest: usize,
    /// The most that have come from a server which, as the judge confirms, could back no more.
    longest_backed: Option<u32>,
    last_expiry: LogTime,
    /// Whether some server may be running an earlier order still.
    is_in_doubt: bool,
    /// Whether the last server that was tried went on long after it was asked to stop.
    has_run_on: bool,
    /// Whether some server has sent all of the answer.
    was_made_whole: bool,
    /// Whether a closing has joined the abandoned run, and so has brought its server the permit.
    has_reached_run: bool,
    /// What it has noted of its reader's leaving.
    noted: Option<Note>,
    /// The lowest limit that a retry can know of.
    noted_limit: u32,
    /// Whether a restart could lose the proof of some tokens, which therefore must not be streamed.
    has_unsaved_tokens: bool,
    /// Whether an earlier try may have had the answer end early, for reasons of its own.
    is_retry: bool,
    /// The orders whose links have broken. Their runs may go on.
    left_running: Vec<(Listing, Order)>,
    /// The length limit of its orders. It is under the task's only if the user cannot afford that, or no server can back it.
    limit: u32,
    /// The limit that it has signed in mid-run, because its user's other purchases have taken the rest of the balance.
    funded: Option<u32>,
    /// The tariff at which either of those was last lowered.
    limited_at: Option<Tariff>,
    /// The servers whose prices had changed, and which it has given another order for that.
    relisted: Vec<PartyKey>,
    /// Held from the front of the queue until a server has begun.
    place: Option<Place>,
}

/// How an order to one server ended.
enum Attempt {
    Confirmed(Box<CertifiedReceipt>, Vec<Token>, Vec<Vec<Logprob>>),
    Declined(Decline),
    /// It hung up, fell silent, sent something unsound, or went on long after there was a claim.
    Broken,
}

impl Attempt {
    /// A server has sent `output`, and then `decline`, so long after the order.
    fn declined(decline: Decline, after_ms: u64, output: &[Token]) -> Self {
        match decline {
            // A run may have to give way to an older one at any time.
            Decline::Busy { cause: BusyCause::Sales, .. } if !output.is_empty() => {
                Self::Declined(decline)
            }
            Decline::Busy { .. } | Decline::Capped { .. } | Decline::Expiring { .. }
                if after_ms > LATEST_DECLINE_MS =>
            {
                Self::Broken
            }
            _ => Self::Declined(decline),
        }
    }
}

impl<'a, R: Route> Buying<'a, R> {
    pub fn new(buyer: &'a Buyer, purchase: &'a Purchase<R>) -> Result<Self, Failure> {
        let task = buyer.task(purchase);
        let admitted =
            buyer.manifest.admits(&task).and(buyer.manifest.admits_tokens(&purchase.prompt));
        admitted.map_err(|refusal| Failure::Declined(refusal.into()))?;
        let (client, user) = (buyer.client.clone(), purchase.user.clone());
        let evidence = Evidence {
            client,
            user,
            id: buyer.id_of(purchase, &task),
            excerpts: Excerpts::default(),
        };
        let (streamed, last_expiry) = (vec![], LogTime(0));
        Ok(Self {
            buyer,
            purchase,
            task,
            stop_rule: purchase.early_end.stop_strings.as_ref().and_then(|it| it.rule()),
            file: buyer.unclaimed.file(purchase.user.key(), evidence.id),
            hold: purchase.audit.map(|_| buyer.unclaimed.hold(evidence.id)),
            lookout: Lookout::new(evidence.clone()),
            evidence,
            streamed,
            last_expiry,
            furthest: 0,
            longest_backed: None,
            is_in_doubt: false,
            has_run_on: false,
            was_made_whole: false,
            has_reached_run: false,
            noted: None,
            noted_limit: purchase.max_tokens,
            has_unsaved_tokens: false,
            is_retry: false,
            left_running: vec![],
            limit: purchase.max_tokens,
            funded: None,
            limited_at: None,
            relisted: vec![],
            place: None,
        })
    }

    /// If it `is_retry`, the judge may have the answer already.
    pub async fn run(
        mut self,
        is_retry: bool,
        is_awaited: &(dyn Fn() -> bool + Sync),
    ) -> Result<Bought, Failure> {
        self.is_retry = is_retry;
        if is_retry && let Some(bought) = self.ask_judge().await? {
            return Ok(bought);
        }
        if self.purchase.audit.is_some() && self.patiently(self.buyer.auditors()).await? == 0 {
            return Err(Failure::NoAuditor);
        }
        let lookout = self.lookout.clone();
        let result = tokio::select! {
            biased;
            never = lookout.run() => match never {},
            result = self.go_round(is_awaited) => result,
        };
        if result.is_err() && self.purchase.early_end.is_abandoned() {
            for (listing, order) in std::mem::take(&mut self.left_running) {
                self.permit_end(&listing, order, self.streamed.len() as u32).await;
            }
        }
        let result = match result {
            Err(failure) => self.or_unsalted(failure, is_retry).await,
            bought => bought,
        };
        let may_be_claimed = matches!(
            result,
            Err(Failure::Declined(_)
                | Failure::Unserved
                | Failure::JudgeAway
                | Failure::Unrecorded(_))
        );
        let has_audited_order = self.hold.is_some() && self.last_expiry > LogTime(0);
        // A run that has stalled can now be claimed only in part.
        let is_closed = may_be_claimed && self.has_reached_run && !self.was_made_whole;
        let result = if is_closed { Err(Failure::Spent { by: self.evidence.id }) } else { result };
        if may_be_claimed && (has_audited_order || self.evidence.count() > 0) {
            self.save(true).await;
            let Self { evidence, file, hold, last_expiry, .. } = self;
            tokio::spawn(async move {
                evidence.await_late_claim(last_expiry).await;
                file.into_iter().for_each(OrderFile::remove);
                drop(hold);
            });
        } else if let Some(file) = self.file {
            file.remove();
        }
        result
    }

    /// A purchase that was made before an upgrade or on another day may have another id, and the same nonce.
    /// So it cannot be paid twice, and a server names it. A retry that no server answers must look for it itself.
    async fn or_unsalted(&mut self, failure: Failure, is_retry: bool) -> Result<Bought, Failure> {
        let may_be_untold = failure == Failure::Unserved || self.last_expiry == LogTime(0);
        let spent_on = match failure {
            Failure::Spent { by } => Some(by),
            _ if is_retry && may_be_untold => {
                let user = self.purchase.user.key();
                self.patiently(self.buyer.client.agreed_spending(user, self.evidence.id)).await?
            }
            _ => None,
        };
        let Some(id) = spent_on.filter(|&id| id != self.evidence.id) else { return Err(failure) };
        let task = self.patiently(self.buyer.earlier_task(self.purchase, id)).await?;
        let Some(task) = task else { return Err(Failure::Spent { by: id }) };
        self.purchase.servers.recall(id, Lengths::of(&task, task.max_tokens));
        self.task = task;
        let unsalted = Evidence { id, excerpts: Excerpts::default(), ..self.evidence.clone() };
        let salted = std::mem::replace(&mut self.evidence, unsalted);
        let found = self.ask_judge().await;
        self.evidence = salted;
        found?.ok_or(failure)
    }

    /// An order `is_shared` if other gateways must see it: one that is audited, or that outlasts its purchase.
    async fn save(&mut self, is_shared: bool) {
        self.save_until(is_shared, !is_shared).await;
    }

    /// The same, but it stops waiting at a hang-up if it `heeds_hang_up`.
    async fn save_until(&mut self, is_shared: bool, heeds_hang_up: bool) {
        if let Some(file) = &mut self.file {
            let saving = async {
                match is_shared {
                    true => file.save(self.last_expiry, &self.evidence.excerpts).await,
                    false => file.log(self.last_expiry, &self.evidence.excerpts).await,
                }
            };
            // However long the disk takes, a hang-up must end the run, and the claim must be checked within its window.
            self.has_unsaved_tokens = tokio::select! {
                biased;
                saved = saving => saved.is_err(),
                () = self.purchase.early_end.abandoned(), if heeds_hang_up => true,
                () = self.evidence.keep_watch(self.last_expiry) => true,
            };
        }
    }

    async fn go_round(
        &mut self,
        is_awaited: &(dyn Fn() -> bool + Sync),
    ) -> Result<Bought, Failure> {
        let mut arrived = Instant::now();
        let mut furthest = 0;
        // When it last had reason to expect room. Other failures are retried only for a while from then.
        let mut started = arrived;
        loop {
            let mut tried = vec![];
            let mut failures = vec![];
            while !self.purchase.early_end.is_abandoned()
                && let Some(listing) = self.purchase.servers.next(&tried)
            {
                tried.push(listing.server);
                let relisted = self.relisted.len();
                match self.try_server(&listing).await {
                    Err(Failure::Declined(_)) if self.relisted.len() > relisted => _ = tried.pop(),
                    // A cheaper server's order may fit the limit.
                    Err(
                        failure @ (Failure::Declined(_)
                        | Failure::Unserved
                        | Failure::Unrecorded(
                            Unrecorded::OverLimit | Unrecorded::LimitHeld,
                        )),
                    ) => failures.push(failure),
                    result => return result,
                }
            }
            // A run that has had to give way may wait anew. It must have come well on, or a server could
            // hold the purchase for hours with a token now and then.
            if self.furthest >= furthest + CHUNK_TOKENS as usize {
                (arrived, furthest) = (Instant::now(), self.furthest);
            }
            let may_go_on = if self.lower_to_backed(&failures)
                || self.queue(&failures, arrived, is_awaited).await
            {
                started = Instant::now();
                true
            } else {
                self.back_off(&failures, started).await
            };
            if !may_go_on {
                return Err(failures.into_iter().min_by_key(rank).unwrap_or(Failure::Unserved));
            }
            // A slow claim has most likely landed in that pause. To order it again would have it
            // run for nothing by a server that is behind already, and held against the user.
            if self.is_in_doubt
                && let Some(bought) = self.ask_judge().await?
            {
                return Ok(bought);
            }
        }
    }

    /// Lowers a default limit that every server has found too high, to where the best of them came. Says whether it has.
    fn lower_to_backed(&mut self, failures: &[Failure]) -> bool {
        let is_too_large = |it: &Failure| matches!(it, Failure::Declined(Decline::TooLarge(_)));
        let limits = self.streamed.len() as u32..self.limit;
        let backed = self.longest_backed.filter(|it| limits.contains(it));
        let Some(backed) = backed.filter(|_| failures.iter().all(is_too_large)) else {
            return false;
        };
        self.limit = backed;
        self.limited_at = None;
        true
    }

    /// Waits for its turn, if a server or a spending limit is only taken up by other orders. Says whether it has.
    async fn queue(
        &mut self,
        failures: &[Failure],
        arrived: Instant,
        is_awaited: &(dyn Fn() -> bool + Sync),
    ) -> bool {
        let queue = &self.buyer.queue;
        let is_crowded = |it: &Failure| matches!(it, Failure::Declined(it) if queue.is_worth_waiting(it, arrived));
        if !failures.iter().any(is_crowded) {
            let waits = failures.contains(&Failure::Unrecorded(Unrecorded::LimitHeld))
                && arrived.elapsed() < queue.longest_wait;
            if waits {
                // The user's other API keys share its line.
                self.place = None;
                sleep(PAUSE).await;
            }
            return waits && is_awaited();
        }
        if self.place.is_some() {
            sleep(PAUSE).await;
            return is_awaited();
        }
        self.place = queue.front(self.purchase.user.key(), arrived, is_awaited).await;
        self.place.is_some()
    }

    /// Pauses before another round, unless none is worth it or the time since it `started` would be up.
    async fn back_off(&self, failures: &[Failure], started: Instant) -> bool {
        let pause = failures.iter().filter_map(retry_after).min();
        let pause = pause.map(|pause| pause.max(least_pause(self.evidence.id, started.elapsed())));
        let pause = pause.filter(|&pause| started.elapsed() + pause <= self.purchase.retry_for);
        OptionFuture::from(pause.map(sleep)).await.is_some()
    }

    /// Orders from one server, and tells the route how that server did.
    async fn try_server(&mut self, listing: &Listing) -> Result<Bought, Failure> {
        let started = Instant::now();
        let excerpts_before = self.evidence.count();
        // The same credits go further at a cheaper server.
        if self.limited_at.take_if(|dear| !listing.tariff.covers(*dear)).is_some() {
            self.limit = self.purchase.max_tokens;
            self.funded = None;
        }
        let result = loop {
            // No server can tell that a part of the balance is for other purchases.
            if let EarlyEnd { fits_balance: true, share: Some(_), .. } = self.purchase.early_end
                && let Err(failure) = self.shortfall(listing).await
            {
                break Err(failure);
            }
            let limit = self.limit;
            let result = self.order_and_verify(listing).await;
            if self.limit == limit {
                break result;
            }
        };
        let has_streamed = self.evidence.count() > excerpts_before;
        // Only an order for the rest of the context takes its room as it grows.
        let may_give_way =
            self.task.prompt_len + self.task.max_tokens >= self.buyer.manifest.context;
        let is_crowded =
            matches!(result, Err(Failure::Declined(Decline::Busy { cause: BusyCause::Sales, .. })));
        let service = match service(&result, has_streamed) {
            Service::Sold if self.has_run_on => Service::Failed,
            service => service,
        };
        let rating = if may_give_way && is_crowded { Service::Declined } else { service };
        let took = started.elapsed();
        let is_excused = match &result {
            Err(Failure::Declined(Decline::WrongTariff { .. })) => self.relist(listing).await,
            Err(Failure::Declined(Decline::TooLarge(_))) if has_streamed => {
                self.has_outgrown(listing).await
            }
            _ => Ok(false),
        };
        let rating = if is_excused == Ok(false) { rating } else { Service::Excused };
        self.purchase.servers.ended(listing.server, rating, took);
        is_excused?;

        let failure = match result {
            Ok(_) | Err(Failure::JudgeAway) => return result,
            Err(Failure::Declined(_)) if service == Service::Declined => return result,
            Err(failure) => failure,
        };
        // Whatever the server said, it may have claimed.
        self.is_in_doubt = true;
        self.ask_judge().await?.ok_or(failure)
    }

    /// A server says that it has another price. If the judge lists that, the route takes it, once for each server.
    async fn relist(&mut self, listing: &Listing) -> Result<bool, Failure> {
        if self.relisted.contains(&listing.server) {
            return Ok(false);
        }
        let account = self.patiently(self.buyer.client.account(listing.server)).await?;
        let account =
            account.filter(|it| it.offer.as_ref().is_some_and(|it| it.tariff != listing.tariff));
        let is_relisted = account.is_some_and(|it| self.purchase.servers.relist(it));
        self.relisted.extend(is_relisted.then_some(listing.server));
        Ok(is_relisted)
    }

    /// A server says that it can back no more than it has just sent. Its account must bear that out, or it
    /// could end any answer where it liked, and be paid.
    async fn has_outgrown(&mut self, listing: &Listing) -> Result<bool, Failure> {
        if !self.purchase.early_end.fits_balance {
            return Ok(false);
        }
        let client = &self.buyer.client;
        let Some(account) = self.patiently(client.account(listing.server)).await? else {
            return Ok(false);
        };
        let terms = self.patiently(client.overview()).await?.terms;
        let made = self.end_of_excerpt(self.evidence.count() - 1) as u32;
        let ahead = self.lowest_limit().min(made + BACKED_AHEAD_TOKENS);
        if self.cost(listing).await?.is_backed(ahead, &account, &client.genesis().settings, terms) {
            return Ok(false);
        }
        self.longest_backed = self.longest_backed.max(Some(made));
        Ok(true)
    }

    /// Believes nothing that the server says without the judge.
    async fn order_and_verify(&mut self, listing: &Listing) -> Result<Bought, Failure> {
        let lookout = self.lookout.clone();
        let attempt = tokio::select! {
            biased;
            attempt = self.order_from(listing) => attempt?,
            () = lookout.until_claim_is_stale() => Attempt::Broken,
        };
        Err(match attempt {
            Attempt::Confirmed(signed, output, logprobs) => {
                let (server, receipt) = (listing.server, signed.body.clone());
                let wanted = self.wanted(&output).await?;
                self.stream(wanted);
                return Ok(Bought {
                    server,
                    output,
                    logprobs,
                    salt: self.task.salt,
                    receipt,
                    signed: Some(*signed),
                    audit: None,
                });
            }
            Attempt::Declined(Decline::Refused(Refusal::Superseded { by })) => {
                self.spent_on(by).await?
            }
            Attempt::Declined(
                Decline::Unfunded { .. }
                | Decline::Refused(Refusal::Unfunded { fund: Fund::Balance, .. }),
            ) => self.shortfall(listing).await?,
            Attempt::Declined(decline) => Failure::Declined(decline),
            Attempt::Broken => Failure::Unserved,
        })
    }

    /// The part of a claimed `output` that is for the user, if it is an answer to this request.
    async fn wanted<'o>(&self, output: &'o [Token]) -> Result<&'o [Token], Failure> {
        let early_end = &self.purchase.early_end;
        early_end.is_resumable.send_replace(true);
        let mut wanted = early_end.wanted(&self.task, output);
        // A request with the same key and other stop strings must not take this for an end at the last credit.
        if self.is_retry
            && early_end.fits_balance
            && Shortening::new(early_end, &self.task).stop_in(output) == Some(output.len())
        {
            let note = Note {
                limit: self.task.max_tokens,
                was_made_whole: true,
                expires_at: self.last_expiry,
            };
            self.buyer.abandoned.note(self.evidence.id, note).await;
        }
        // An earlier try may have run out of credits, whatever the balance is now.
        if wanted.is_none()
            && early_end.fits_balance
            && output.len() >= self.cut_below().await? as usize
        {
            wanted = Some(output);
        }
        let wanted = wanted.ok_or(Failure::Spent { by: self.evidence.id })?;
        let was_closed = early_end.is_abandoned() && self.streamed.starts_with(output);
        if was_closed || output.starts_with(&self.streamed) {
            Ok(wanted)
        } else {
            Err(Failure::Diverged)
        }
    }

    /// The length below which a claim was cut short for a reader who had left.
    async fn cut_below(&self) -> Result<u32, Failure> {
        if self.purchase.early_end.may_be_cut_short {
            return Ok(self.lowest_limit());
        }
        let Buyer { abandoned, lowered, .. } = self.buyer;
        let limit_in = async |notes: &Abandoned| match notes.read(self.evidence.id).await {
            Err(_) if self.is_retry => Err(Failure::Unrecorded(Unrecorded::Unavailable)),
            note => Ok(note.ok().flatten().map(|note| note.limit)),
        };
        let may_have_left = self.is_retry && self.purchase.early_end.is_abandoned.is_some();
        match limit_in(abandoned).await? {
            None if may_have_left => Ok(limit_in(lowered).await?.unwrap_or(u32::MAX)),
            limit => Ok(limit.unwrap_or(0)),
        }
    }

    /// Lets a retry tell an end at a lowered limit from a hang-up whose note has been lost.
    async fn note_if_lowered(&mut self) {
        let EarlyEnd { is_abandoned, is_closing, .. } = &self.purchase.early_end;
        let limit = self.lowest_limit();
        if is_abandoned.is_some() && !is_closing && limit < self.noted_limit {
            self.noted_limit = limit;
            let note = Note { limit, was_made_whole: false, expires_at: self.last_expiry };
            self.buyer.lowered.note(self.evidence.id, note).await;
        }
    }

    /// A server's word that the purchase is spent would end it, so the judge must bear that out.
    async fn spent_on(&self, by: AnswerId) -> Result<Failure, Failure> {
        let is_claimed =
            self.patiently(self.buyer.client.agreed_answer(AnswerRef::Id(by))).await?.is_some();
        let is_spent = is_claimed && by.purchase() == self.evidence.id.purchase();
        Ok(if is_spent { Failure::Spent { by } } else { Failure::Unserved })
    }

    /// Nor is a server's word taken that the user is short of credits. If it is true, a default limit is lowered
    /// to the longest answer that the user can pay for.
    async fn shortfall(&mut self, listing: &Listing) -> Result<Failure, Failure> {
        let available = self.balance().await?;
        let cost = self.cost(listing).await?;
        let needed = cost.of(self.limit);
        if needed <= available {
            return Ok(Failure::Unserved);
        }
        if self.purchase.early_end.fits_balance {
            let limits = self.streamed.len().max(1) as u32..self.limit;
            self.limit = cost.longest_within(available, limits).unwrap_or(self.limit);
            self.limited_at = Some(listing.tariff);
        }
        Ok(Failure::Declined(Decline::Unfunded { needed, available }))
    }

    async fn cost(&self, listing: &Listing) -> Result<Cost<'a>, Failure> {
        let terms = match self.purchase.audit {
            Some(_) => Some(self.patiently(self.buyer.client.overview()).await?.terms),
            None => None,
        };
        let lengths = Lengths::of(&self.task, 0);
        Ok(Cost { manifest: &self.buyer.manifest, lengths, tariff: listing.tariff, terms })
    }

    /// Holds credits for the tokens that may follow the first `made`. Sets a lower limit, once, if they run out.
    async fn fund_ahead(&mut self, cost: &Cost<'_>, made: usize) {
        let (Some(held), None) = (&self.purchase.early_end.credits, self.funded) else { return };
        let made = made.max(self.streamed.len()) as u32;
        let ahead = self.limit.min(made + FUNDED_AHEAD_TOKENS);
        let credits = held.grow_to(cost.of(ahead)).await;
        if credits < cost.of(ahead) {
            self.funded = cost.longest_within(credits, made..ahead).or(Some(made));
            self.limited_at = Some(cost.tariff);
        }
    }

    /// As much of the user's balance as this purchase may take.
    async fn balance(&self) -> Result<Credits, Failure> {
        let account = self.patiently(self.buyer.client.account(self.purchase.user.key())).await?;
        let balance = account.map_or(Credits::ZERO, |account| account.funds.balance);
        Ok(self.purchase.early_end.share.map_or(balance, |share| share.min(balance)))
    }

    /// The answer as two replicas have it, if it has been claimed.
    async fn ask_judge(&mut self) -> Result<Option<Bought>, Failure> {
        let Some((view, output)) = self.patiently(self.evidence.examine()).await?? else {
            return Ok(None);
        };
        if OutputKey::of(self.task.salt).root(&output) != view.receipt.output_root {
            return Ok(None);
        }
        let wanted = self.wanted(&output).await?;
        self.stream(wanted);
        let signing = self.buyer.client.certify(&view.receipt, view.server);
        let signed = Some(self.patiently(signing).await?.ok_or(Failure::JudgeAway)?);
        Ok(Some(Bought {
            server: view.server,
            output,
            logprobs: Vec::new(),
            salt: self.task.salt,
            receipt: view.receipt,
            signed,
            audit: None,
        }))
    }

    async fn order_from(&mut self, listing: &Listing) -> Result<Attempt, Failure> {
        let Buyer { client, sellers, manifest, .. } = self.buyer;
        self.await_judge().await?;
        let cost = self.purchase.early_end.fits_balance.then(|| self.cost(listing));
        let cost = OptionFuture::from(cost).await.transpose()?;
        let ordered_at = Deadline::now(client.now());
        let order = self.order(listing);
        let on_unsent = self.record(listing, &order).await?;
        self.last_expiry = order.expires_at;
        self.note_if_lowered().await;
        if self.hold.is_some() || !self.streamed.is_empty() {
            self.save(self.hold.is_some()).await;
        }
        let early_end = &self.purchase.early_end;
        let placed = self.place_order(order.clone());
        let seller = sellers.at(listing.server, &listing.endpoint);
        let mut sent_at = Some(Instant::now());
        let mut deliveries = seller.sell_if_reached(placed, self.purchase.input(), on_unsent);
        let task = if early_end.is_closing { &self.task } else { &order.task }.clone();
        let mut shortening = Shortening::new(early_end, &task);
        let mut received = Received::new(client.genesis(), manifest, &order, self.evidence.id);
        let mut waiting = None;
        let mut joined: Option<Order> = None;
        loop {
            let was_abandoned = early_end.is_abandoned();
            let output = &received.output;
            if let Some(cost) = cost.as_ref().filter(|_| !output.is_empty()) {
                self.fund_ahead(cost, output.len()).await;
            }
            // A sale that it has joined may have a higher limit than its own order.
            let funded = Some(self.lowest_limit()).filter(|&it| it < self.task.max_tokens);
            if let Some(least) =
                shortening.poll_limit(output, self.streamed.len(), funded, Instant::now())
            {
                self.permit_end(listing, joined.as_ref().unwrap_or(&order).clone(), least).await;
            }
            self.has_run_on = shortening.has_run_on(&received.output);
            // At every token it must keep the pace at which the order's lifetime would just do.
            let due = (received.output.len() as u32 + CHUNK_TOKENS).min(self.task.max_tokens);
            let delivery = match waiting.take() {
                Some(delivery) => delivery,
                None => tokio::select! {
                    biased;
                    () = early_end.abandoned(), if !was_abandoned => continue,
                    next = self.next(&mut deliveries, ordered_at.after(self.lifetime_ms(due))) => next?,
                },
            };
            self.place.take_if(|_| matches!(delivery, Some(Delivery::Excerpt(_))));
            match delivery {
                Some(Delivery::Joined(first))
                    if joined.is_none()
                        && received.output.is_empty()
                        && self.has_signed(&first, listing) =>
                {
                    self.note_joining(&first.body, &mut received);
                    joined = Some(first.body);
                    shortening.ask_again();
                }
                Some(Delivery::Excerpt(excerpt)) if received.accept(&excerpt) => {
                    if let Some(at) = sent_at.take() {
                        self.purchase.servers.began(at.elapsed());
                        shortening.ask_again();
                    }
                    let first = self.evidence.count();
                    self.evidence.add(excerpt);
                    if self.purchase.stream.is_some() && self.file.is_some() {
                        waiting =
                            self.save_with_those_waiting(&mut deliveries, &mut received).await;
                    }
                    self.note_progress(&mut shortening, &received).await;
                    // What is held back goes with a later excerpt, or once the claim is known.
                    if self.has_unsaved_tokens || !self.lookout.is_clear() {
                        continue;
                    }
                    let stop = shortening.stop_in(&received.output).unwrap_or(usize::MAX);
                    self.stream_excerpts(first, &received.output, stop);
                }
                Some(Delivery::Receipt(receipt))
                    if received.is_confirmed_by(&receipt) && client.is_certified(&receipt) =>
                {
                    let logprobs =
                        received.take_logprobs(self.purchase.logprobs, &self.purchase.prompt);
                    return Ok(Attempt::Confirmed(receipt.into(), received.output, logprobs));
                }
                Some(Delivery::Logprobs(lists))
                    if received.accept_logprobs(self.purchase.logprobs, &lists) => {}
                Some(Delivery::Declined(decline)) => {
                    self.furthest = self.furthest.max(received.output.len());
                    return Ok(Attempt::declined(
                        decline,
                        client.now().since(ordered_at.log).saturating_sub(client.leap_ms()),
                        &received.output,
                    ));
                }
                _ => {
                    self.left_running.push((listing.clone(), joined.unwrap_or(order)));
                    return Ok(Attempt::Broken);
                }
            }
        }
    }

    async fn await_judge(&self) -> Result<(), Failure> {
        self.patiently(self.buyer.client.ready()).await?;
        // Each purchase may bring a claim that has to be examined within its window.
        if self.evidence.count() == 0 {
            self.patiently(self.buyer.client.keeping_up()).await?;
        }
        Ok(())
    }

    /// The order has joined a sale that began with `first`. A closing follows that run to its end.
    fn note_joining(&mut self, first: &Order, received: &mut Received<'_>) {
        received.has_joined = true;
        if self.purchase.early_end.is_closing && first.task.max_tokens > received.limit {
            received.limit = first.task.max_tokens;
            self.has_reached_run = true;
        }
    }

    /// Streams the excerpts from the `first` on, with which `output` ends, up to a length of `stop`.
    fn stream_excerpts(&mut self, first: usize, output: &[Token], stop: usize) {
        // If this server fails, the next one's answer ends at that limit.
        let stop = stop.min(self.lowest_limit() as usize);
        for place in first..self.evidence.count() {
            self.stream(&output[..self.end_of_excerpt(place).min(stop)]);
        }
    }

    fn end_of_excerpt(&self, place: usize) -> usize {
        let excerpt = &self.evidence.excerpts.borrow()[place].body;
        excerpt.start as usize + excerpt.tokens.len()
    }

    /// Whether the user has signed `order` for this answer at this server. A permit for it then costs no more
    /// than the server could claim already.
    fn has_signed(&self, order: &Signed<Order>, listing: &Listing) -> bool {
        let cluster = self.buyer.client.cluster();
        order.signer == self.purchase.user.key()
            && order.body.server == listing.server
            && order.id(cluster) == self.evidence.id
            && order.verify(cluster).is_ok()
    }

    async fn permit_end(&mut self, listing: &Listing, order: Order, least: u32) {
        self.note_if_abandoned().await;
        let Buyer { client, sellers, .. } = self.buyer;
        let permit = self.purchase.user.sign(client.cluster(), EndPermit { order, least });
        tokio::spawn(deliver(
            client.clone(),
            sellers.at(listing.server, &listing.endpoint),
            permit,
        ));
        // This comes second, since the run is using up credits that others need.
        self.note_if_lowered().await;
    }

    async fn note_progress(&mut self, shortening: &mut Shortening<'_>, received: &Received<'_>) {
        let is_closing = self.purchase.early_end.is_closing;
        let limit = if is_closing { received.limit } else { self.lowest_limit() };
        self.was_made_whole |= shortening.has_ended(&received.output, limit);
        if self.noted.is_some() {
            self.note_if_abandoned().await;
        }
        if self.was_made_whole {
            self.purchase.early_end.is_resumable.send_replace(true);
        }
    }

    async fn note_if_abandoned(&mut self) {
        let note = Note {
            limit: self.lowest_limit(),
            was_made_whole: self.was_made_whole,
            expires_at: self.last_expiry,
        };
        if self.purchase.early_end.is_abandoned()
            && self.noted.is_none_or(|noted| noted.was_made_whole != note.was_made_whole)
        {
            self.buyer.abandoned.note(self.evidence.id, note).await;
            self.noted = Some(note);
            self.purchase.early_end.is_resumable.send_replace(true);
        }
    }

    /// No token may reach the user while a restart would lose the proof of it. All the excerpts that have come
    /// share one flush, so that a slow disk does not put a server behind. Gives any other message that has come.
    async fn save_with_those_waiting(
        &mut self,
        deliveries: &mut BoxStream<'static, Delivery>,
        received: &mut Received<'_>,
    ) -> Option<Option<Delivery>> {
        loop {
            match deliveries.next().now_or_never() {
                Some(Some(Delivery::Excerpt(excerpt))) if received.accept(&excerpt) => {
                    self.evidence.add(excerpt);
                }
                Some(Some(Delivery::Logprobs(lists)))
                    if received.accept_logprobs(self.purchase.logprobs, &lists) => {}
                other => {
                    // A write to the file itself that is not waited for must be the last.
                    let is_shared = self.hold.is_some() && !self.purchase.early_end.is_abandoned();
                    self.save_until(is_shared, true).await;
                    return other;
                }
            }
        }
    }

    fn order(&self, &Listing { server, tariff, .. }: &Listing) -> Order {
        let full = Order {
            nonce: self.purchase.nonce,
            server,
            model: self.buyer.manifest.root(),
            task: self.task.clone(),
            tariff,
            expires_at: self.buyer.client.now().after(self.lifetime_ms(self.task.max_tokens)),
            audit: self.purchase.audit.is_some(),
            shortened_by: 0,
            stop_seal: self.stop_rule.as_ref().map(|rule| rule.seal(self.task.salt)),
        };
        full.shortened_to(self.lowest_limit()).unwrap_or(full)
    }

    /// This covers the shorter forms of `order` too, which cost less and expire with it.
    async fn record(&self, listing: &Listing, order: &Order) -> Result<OnUnsent, Failure> {
        let Some(book) = &self.buyer.order_book else { return Ok(Box::new(|| {})) };
        let most = self.cost(listing).await?.of(self.lowest_limit());
        book.record(self.evidence.id, most, order.expires_at).await.map_err(Failure::Unrecorded)
    }

    fn place_order(&self, order: Order) -> PlacedOrder {
        let Purchase { user, early_end, logprobs, stream, .. } = self.purchase;
        let cluster = self.buyer.client.cluster();
        PlacedOrder {
            logprobs: *logprobs,
            stop_rule: self.stop_rule.clone(),
            is_fresh: !self.is_in_doubt && early_end.share.is_none() && order.shortened_by == 0,
            is_streamed: stream.is_some(),
            is_limit_stated: early_end.is_limit_stated,
            cache_salt: self.buyer.cache_salt,
            ..user.place(cluster, order)
        }
    }

    fn lowest_limit(&self) -> u32 {
        if self.purchase.early_end.is_closing {
            return 1;
        }
        self.funded.map_or(self.limit, |funded| funded.min(self.limit))
    }

    /// How long a server has for the first `output` tokens.
    fn lifetime_ms(&self, output: u32) -> u64 {
        LIFETIME_MS + self.buyer.client.leap_ms() + CROWDING * self.floor_ms(output)
    }

    /// How long the first `output` tokens take at the floor speed.
    fn floor_ms(&self, output: u32) -> u64 {
        let lengths = Lengths::of(&self.task, output);
        self.buyer.manifest.floor.work(Side::Challenger, lengths, 0).ms()
    }

    /// The server's next message, unless it has hung up or been silent for too long, or the message is
    /// not in by the time that it is `due`. Otherwise it could hold a purchase for hours by sending a token now and then.
    async fn next(
        &self,
        deliveries: &mut BoxStream<'static, Delivery>,
        due: Deadline,
    ) -> Result<Option<Delivery>, Failure> {
        let client = &self.buyer.client;
        let excerpt_ms = self.floor_ms(self.task.max_tokens.min(CHUNK_TOKENS));
        let patience_ms = PATIENCE_MS + excerpt_ms + client.leap_ms();
        let deadline = Deadline::now(client.now()).after(patience_ms).min(due);
        let waiting = silence::wait_for(
            deliveries.next(),
            deadline,
            || client.now(),
            || client.overview().boxed(),
        );
        waiting.await.map(Option::flatten).map_err(|Standstill| Failure::JudgeAway)
    }

    /// Streams whatever `output` adds to what has been streamed. Runs are deterministic, so an
    /// honest server retraces an honest forerunner's tokens and then carries on from them.
    fn stream(&mut self, output: &[Token]) {
        let Some(stream) = &self.purchase.stream else { return };
        // The server may claim any of the limits that were signed since, so no more tokens may count as sent.
        if self.purchase.early_end.is_abandoned() {
            return;
        }
        if let Some(news @ [_, ..]) = output.strip_prefix(&self.streamed[..]) {
            self.streamed.extend(news);
            // The reader may have gone, but the claim must still be checked.
            let _ = stream.send(news.to_vec());
        }
    }

    async fn patiently<T>(&self, from_judge: impl Future<Output = T>) -> Result<T, Failure> {
        let reply = timeout(LONGEST_READ, self.buyer.client.patiently(JUDGE_PATIENCE, from_judge));
        reply.await.ok().flatten().ok_or(Failure::JudgeAway)
    }
}

#[test]
fn a_run_that_gives_way_is_queued_however_late_but_an_order_that_was_only_held_up_is_not() {
    let late = |output| {
        Attempt::declined(Decline::busy(BusyCause::Sales, 250), 2 * LATEST_DECLINE_MS, output)
    };
    assert!(matches!(late(&[1]), Attempt::Declined(_)));
    assert!(matches!(late(&[]), Attempt::Broken));
}
