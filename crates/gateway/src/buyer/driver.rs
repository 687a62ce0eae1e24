//! Runs one [`Buying`] against the judge, the servers, the store and the clock. It decides nothing.

use std::future::pending;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tollgate_listener::Owner;
use tollgate_protocol::{
    AnswerId, AnswerRef, Credits, Delivery, Economics, EndPermit, LogTime, Order, PlacedOrder,
    Task, encode,
};
use tollgate_wire::market::OnUnsent;

use super::buying::{Action, Buying, Claim, Event, Moment, NOTICE, Now, Plan, Request, TextEnd};
use super::early_end::deliver;
use super::evidence::{Evidence, Excerpts, Lookout};
use super::open_tries::OpenTry;
use super::queue::FrontPlace;
use super::silence::{self, JUDGE_PATIENCE, LONGEST_READ, Standstill};
use super::{Attempt, Bought, Buyer, Failure, Intent, Listing, Purchase, Route, Service};

/// The most messages that are taken from a server at once.
const BATCH: usize = 128;
/// A retry in the queue first asks the judge after this long. Its looks then grow rarer, so that a long queue costs
/// the judge little.
const FIRST_LOOK: Duration = Duration::from_secs(1);

struct Driver<'a, R> {
    buyer: &'a Buyer,
    purchase: &'a Purchase<R>,
    is_awaited: &'a (dyn Fn() -> bool + Sync),
    evidence: Evidence,
    lookout: Lookout,
    /// What the store knows the evidence by, and how many excerpts it has taken.
    attempt: Attempt,
    saved: usize,
    /// Only an audited purchase asks which of its orders stand.
    open_try: Option<OpenTry>,
    place: Option<FrontPlace>,
    /// The order that the book may have as under way.
    visit: Option<Intent>,
    /// Takes back the record of the next order, if that never leaves.
    on_unsent: Option<OnUnsent>,
    deliveries: BoxStream<'static, Vec<Delivery>>,
    /// The task that delivers this sale's latest permit, and when the server should have heard it.
    permit: Option<(JoinHandle<()>, Instant)>,
    /// Whether the purchase has been told that its reader has left.
    has_hung_up: bool,
}

/// Makes `purchase`. If it `is_retry`, the judge may have the answer already.
pub async fn run<R: Route>(
    buyer: &Buyer,
    purchase: &Purchase<R>,
    is_retry: bool,
    is_awaited: &(dyn Fn() -> bool + Sync),
) -> Result<Bought, Failure> {
    let task = buyer.task(purchase);
    let admitted = buyer.manifest.admits(&task).and(buyer.manifest.admits_tokens(&purchase.prompt));
    admitted.map_err(|refusal| Failure::Declined(refusal.into()))?;
    let driver = Driver::new(buyer, purchase, buyer.id_of(purchase, &task), is_awaited);
    let is_certified = |receipt: &_| buyer.client.is_certified(receipt);
    let plan = driver.plan(task, is_retry, &is_certified);
    let lookout = driver.lookout.clone();
    let must_look = Notify::new();
    tokio::select! {
        biased;
        never = must_look.notified().then(|()| lookout.run()) => match never {},
        result = driver.drive(plan, &must_look) => result,
    }
}

impl<'a, R: Route> Driver<'a, R> {
    fn new(
        buyer: &'a Buyer,
        purchase: &'a Purchase<R>,
        id: AnswerId,
        is_awaited: &'a (dyn Fn() -> bool + Sync),
    ) -> Self {
        let user = purchase.user.clone();
        let tag = buyer.store.as_ref().map(|store| store.new_tag()).unwrap_or_default();
        let attempt = Attempt { user: user.key(), id, tag, expires_at: LogTime::default() };
        let evidence =
            Evidence { client: buyer.client.clone(), user, id, excerpts: Excerpts::default() };
        Self {
            buyer,
            purchase,
            is_awaited,
            lookout: Lookout::new(evidence.clone()),
            evidence,
            attempt,
            saved: 0,
            open_try: purchase.audit.map(|_| buyer.audited_tries.open(id)),
            place: None,
            visit: None,
            on_unsent: None,
            deliveries: stream::empty().boxed(),
            permit: None,
            has_hung_up: false,
        }
    }

    fn plan(
        &self,
        task: Task,
        is_retry: bool,
        is_certified: &'a (dyn Fn(&tollgate_protocol::CertifiedReceipt) -> bool + Sync),
    ) -> Plan<'a> {
        let Self { buyer, purchase, .. } = *self;
        let early_end = &purchase.early_end;
        Plan {
            genesis: buyer.client.genesis(),
            manifest: &buyer.manifest,
            is_certified,
            leap_ms: buyer.client.leap_ms(),
            user: purchase.user.key(),
            nonce: purchase.nonce,
            id: self.evidence.id,
            stop_rule: early_end.stop_strings.as_ref().and_then(|it| it.rule()),
            task,
            prompt: &purchase.prompt,
            text_end: TextEnd {
                stop_strings: early_end.stop_strings.clone(),
                surplus: early_end.surplus.clone(),
                may_hang_up: early_end.is_abandoned.is_some(),
            },
            logprobs: purchase.logprobs,
            is_audited: purchase.audit.is_some(),
            is_streamed: purchase.stream.is_some(),
            is_retry,
            may_be_cut_short: early_end.may_be_cut_short,
            fits_balance: early_end.fits_balance,
            share: early_end.share,
            holds_credits: early_end.credits.is_some(),
            retry_for: purchase.retry_for,
            longest_queue_wait: buyer.queue.longest_wait,
        }
    }

    fn now(&mut self) -> Now {
        self.has_hung_up = self.purchase.early_end.is_abandoned();
        Now {
            moment: Moment { log: self.buyer.client.now(), real: Instant::now().into_std() },
            epoch: self.buyer.client.epoch().unwrap_or_default(),
            has_hung_up: self.has_hung_up,
            is_clear: self.lookout.is_clear(),
        }
    }

    async fn drive(mut self, plan: Plan<'_>, must_look: &Notify) -> Result<Bought, Failure> {
        let Purchase { servers, stream, .. } = self.purchase;
        let stop_rule = plan.stop_rule.clone();
        let lookout = self.lookout.clone();
        let mut buying = Buying::start(plan, self.now());
        loop {
            match buying.poll_action().expect("a purchase waits for a reply until it finishes") {
                Action::Ask(request) => {
                    let yields = request.yields_to_claim();
                    let event = tokio::select! {
                        biased;
                        reply = self.answer(request) => reply.unwrap_or_else(Event::Failed),
                        () = lookout.until_claim_is_stale(), if yields => Event::ClaimIsStale,
                    };
                    buying.handle(self.now(), event);
                }
                Action::StartLookout => must_look.notify_one(),
                Action::Place { listing, order, is_fresh } => {
                    let placed = self.purchase.user.place(self.buyer.client.cluster(), *order);
                    self.place(
                        &listing,
                        PlacedOrder { is_fresh, stop_rule: stop_rule.clone(), ..placed },
                    );
                }
                Action::Keep(excerpt) => self.evidence.add(excerpt),
                Action::KeepLogprobs(lists) => {
                    let wanted = self.purchase.logprobs;
                    if let Some((book, wanted)) = self.buyer.order_book.as_ref().zip(wanted) {
                        book.keep_logprobs(self.attempt.id, wanted, &lists).await;
                    }
                }
                // The reader may have gone, but the claim must still be checked.
                Action::Stream(tokens) => _ = stream.as_ref().map(|stream| stream.send(tokens)),
                Action::Permit { listing, order, least } => self.permit(&listing, *order, least),
                Action::LeaveQueue => self.place = None,
                Action::ReportFirstToken(took) => servers.began(took),
                Action::Rate { server, service, took } => {
                    self.end_visit(service);
                    servers.ended(server, service, took);
                }
                Action::Recall { id, lengths } => servers.recall(id, lengths),
                Action::Finish { result, watch_until } => {
                    self.finish(watch_until).await;
                    return *result;
                }
            }
        }
    }

    async fn answer(&mut self, request: Request) -> Result<Event, Failure> {
        let Self { buyer, purchase, .. } = *self;
        let client = &buyer.client;
        let user = purchase.user.key();
        Ok(match request {
            Request::Examine(id) => Event::Claim(self.examine(id).await?.map(Box::new)),
            Request::Certify(receipt, server) => {
                let signed = patiently(buyer, client.certify(&receipt, server)).await?;
                Event::Certified(signed.ok_or(Failure::JudgeAway)?.into())
            }
            Request::CountAuditors => Event::Auditors(patiently(buyer, buyer.auditors()).await?),
            Request::ChooseServer { tried } => Event::Server(purchase.servers.next(&tried)),
            Request::FollowServer(server) => Event::Server(purchase.servers.follow(server)),
            Request::ReadBalance => {
                let account = patiently(buyer, client.account(user)).await?;
                let balance = account.map_or(Credits::ZERO, |account| account.funds.balance);
                Event::Balance { balance, audit_terms: audit_terms(buyer, purchase).await? }
            }
            Request::AwaitJudge { must_keep_up } => {
                patiently(buyer, client.ready()).await?;
                if must_keep_up {
                    patiently(buyer, client.keeping_up()).await?;
                }
                Event::JudgeReady { audit_terms: audit_terms(buyer, purchase).await? }
            }
            Request::Record { order, most } => {
                let sent_elsewhere = self.record(&order, most).await?;
                self.attempt.expires_at = order.expires_at;
                Event::Recorded { sent_elsewhere }
            }
            Request::HoldCredits(total) => match &purchase.early_end.credits {
                Some(held) => Event::Held(held.grow_to(total).await),
                None => Event::Held(total),
            },
            Request::Listen(deadline) => self.listen(deadline).await?,
            // However long the disk takes, a hang-up must end the run.
            Request::SaveEvidence => tokio::select! {
                biased;
                is_saved = self.save() => Event::Saved(is_saved),
                () = purchase.early_end.abandoned() => Event::Saved(false),
            },
            Request::ConfirmClaim(id) => {
                let view = patiently(buyer, client.agreed_answer(AnswerRef::Id(id))).await?;
                Event::IsClaimed(view.is_some())
            }
            Request::Relist(Listing { server, tariff, .. }) => {
                let account = patiently(buyer, client.account(server)).await?;
                let account =
                    account.filter(|it| it.offer.as_ref().is_some_and(|it| it.tariff != tariff));
                Event::Relisted(account.is_some_and(|it| purchase.servers.relist(it)))
            }
            Request::ReadStake(server) => {
                let account = patiently(buyer, client.account(server)).await?;
                let terms = patiently(buyer, client.overview()).await?.terms;
                Event::Stake(account.map(|account| (account, terms).into()))
            }
            Request::Sleep(pause) => {
                sleep(pause).await;
                Event::Waited { is_awaited: (self.is_awaited)() }
            }
            Request::JoinQueue { arrived, must_look } => {
                self.queue(arrived.into(), must_look).await
            }
            Request::ReadSpending => Event::Spending(
                patiently(buyer, client.agreed_spending(user, self.evidence.id)).await?,
            ),
            Request::ReadEarlierTask(id) => {
                Event::EarlierTask(patiently(buyer, buyer.earlier_task(purchase, id)).await?)
            }
        })
    }

    /// Gives the most tokens that other tries may have streamed.
    async fn record(&mut self, order: &Order, most: Credits) -> Result<u32, Failure> {
        let Some(book) = &self.buyer.order_book else { return Ok(0) };
        let intent = Intent {
            id: self.attempt.id,
            attempt: self.attempt.tag,
            server: order.server,
            terms: blake3::hash(&encode(&(order.audit, order.stop_seal))).into(),
            limit: order.task.max_tokens,
            most,
            made_at: self.buyer.client.now(),
            expires_at: order.expires_at,
        };
        // The record goes ahead even if this stops waiting for it.
        self.visit = Some(intent);
        let recorded = book.record(intent).await.map_err(Failure::Unrecorded)?;
        self.on_unsent = Some(recorded.on_unsent);
        Ok(recorded.sent_elsewhere)
    }

    /// A sale leaves a claim, which tells other tries all that they need.
    fn end_visit(&mut self, service: Service) {
        self.deliveries = stream::empty().boxed();
        if let Some((book, intent)) = self.buyer.order_book.as_ref().zip(self.visit.take())
            && service != Service::Sold
        {
            book.end_visit(intent, service == Service::Failed);
        }
    }

    /// The evidence is held only against this purchase's own answer.
    async fn examine(&mut self, id: AnswerId) -> Result<Option<Claim>, Failure> {
        let mut evidence = self.evidence.clone();
        if id != evidence.id {
            evidence = Evidence { id, excerpts: Excerpts::default(), ..evidence };
        }
        let claim = patiently(self.buyer, evidence.examine()).await??;
        Ok(claim.map(|(view, output)| Claim {
            receipt: view.receipt,
            server: view.server,
            output,
            cached_tokens: view.cached_tokens,
        }))
    }

    fn place(&mut self, listing: &Listing, placed: PlacedOrder) {
        let Purchase { early_end, logprobs, stream, .. } = self.purchase;
        let placed = PlacedOrder {
            logprobs: *logprobs,
            is_streamed: stream.is_some(),
            is_limit_stated: early_end.is_limit_stated,
            cache_salt: self.buyer.cache_salt,
            ..placed
        };
        let on_unsent = self.on_unsent.take().unwrap_or_else(|| Box::new(|| {}));
        let seller = self.buyer.sellers.at(listing.server, &listing.endpoint);
        let deliveries = seller.sell_if_reached(placed, self.purchase.input(), on_unsent);
        self.deliveries = deliveries.ready_chunks(BATCH).boxed();
        self.permit = None;
    }

    fn permit(&mut self, listing: &Listing, order: Order, least: u32) {
        let Buyer { client, sellers, .. } = self.buyer;
        let permit = self.purchase.user.sign(client.cluster(), EndPermit { order, least });
        let seller = sellers.at(listing.server, &listing.endpoint);
        let delivery = tokio::spawn(deliver(client.clone(), seller, permit));
        self.permit = Some((delivery, Instant::now() + NOTICE));
    }

    async fn listen(&mut self, deadline: Moment) -> Result<Event, Failure> {
        let client = &self.buyer.client;
        let permit = &mut self.permit;
        let permit_is_unheard = async {
            let Some((delivery, due)) = permit else { return pending().await };
            let is_heard = timeout_at(*due, delivery).await.is_ok();
            *permit = None;
            if is_heard {
                pending().await
            }
        };
        let read = || client.overview().boxed();
        tokio::select! {
            biased;
            () = self.purchase.early_end.abandoned(), if !self.has_hung_up => Ok(Event::HungUp),
            () = permit_is_unheard => Ok(Event::PermitUnheard),
            next = silence::wait_for(self.deliveries.next(), deadline, || client.now(), read) => {
                let next = next.map_err(|Standstill| Failure::JudgeAway)?;
                Ok(next.flatten().map_or(Event::LinkLost, Event::Delivered))
            }
        }
    }

    async fn queue(&mut self, arrived: Instant, must_look: bool) -> Event {
        let Buyer { client, queue, .. } = self.buyer;
        let user = self.purchase.user.key();
        let sender = self.buyer.sender.unwrap_or(Owner::Party(user));
        let answer = AnswerRef::Id(self.evidence.id);
        let is_claimed = async {
            sleep(FIRST_LOOK).await;
            while client.agreed_answer(answer).await.is_none() {
                sleep(FIRST_LOOK.max(arrived.elapsed() / 8)).await;
            }
        };
        tokio::select! {
            biased;
            place = queue.front(user, sender, arrived, self.is_awaited) => {
                self.place = place;
                Event::Waited { is_awaited: self.place.is_some() }
            }
            () = is_claimed, if must_look => Event::ClaimIsStale,
        }
    }

    /// Says whether the store, if there is one, now has all the evidence.
    async fn save(&mut self) -> bool {
        let count = self.evidence.count();
        let Some(store) = self.buyer.store.as_ref().filter(|_| self.saved < count) else {
            return true;
        };
        let kept = {
            let excerpts = &self.evidence.excerpts.borrow()[self.saved..];
            match self.buyer.order_book.as_ref().is_some_and(|it| it.expects_flush()) {
                true => store.keep_unflushed(self.attempt, self.saved, excerpts),
                false => store.keep(self.attempt, self.saved, excerpts),
            }
        };
        let is_saved = kept.await.is_ok();
        self.saved = if is_saved { count } else { self.saved };
        is_saved
    }

    /// Removes the evidence from the store, or leaves it there with a task that looks for a late claim.
    async fn finish(self, watch_until: Option<LogTime>) {
        let Self { evidence, attempt, saved, open_try, .. } = self;
        let store = self.buyer.store.clone().filter(|_| evidence.count() > 0);
        let Some(expiry) = watch_until else {
            if let Some(store) = store.filter(|_| self.purchase.stream.is_some()) {
                store.forget(attempt, evidence.count());
            }
            return;
        };
        let kept =
            store.as_ref().map(|it| it.keep(attempt, saved, &evidence.excerpts.borrow()[saved..]));
        tokio::spawn(async move {
            evidence.await_late_claim(expiry).await;
            store.inspect(|store| store.forget(attempt, evidence.count()));
            drop(open_try);
        });
        // If the store fails, memory still serves until a restart.
        futures::future::OptionFuture::from(kept).await;
    }
}

/// The judge's present terms, if the purchase orders an audit.
async fn audit_terms<R>(
    buyer: &Buyer,
    purchase: &Purchase<R>,
) -> Result<Option<Economics>, Failure> {
    match purchase.audit {
        Some(_) => Ok(Some(patiently(buyer, buyer.client.overview()).await?.terms)),
        None => Ok(None),
    }
}

async fn patiently<T>(buyer: &Buyer, from_judge: impl Future<Output = T>) -> Result<T, Failure> {
    let reply = timeout(LONGEST_READ, buyer.client.patiently(JUDGE_PATIENCE, from_judge));
    reply.await.ok().flatten().ok_or(Failure::JudgeAway)
}
