//! One order, from its admission to its receipt.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{
    AnswerId, BusyCause, CHUNK_TOKENS, CROWDING, Claim, Credits, Decline, Delivery, Fund, Lengths,
    Order, PurchaseView, Receipt, Refusal, Side, Signed, SignedTokens, Speed, Task, Token,
    Transcript, WantedLogprobs,
};
use tollgate_rules::{Quote, audit_price};

use crate::early_end::{EarlyEnd, ShorterOrder};
use crate::exposure::Risk;
use crate::filing::file;
use crate::provider::OpenProvider;
use crate::runner::{Finished, Job, Progress};
use crate::shared::{Shared, steering_room};

pub const BUSY: Decline = Decline::busy(BusyCause::Other, 250);
const CROWDED: Decline = Decline::busy(BusyCause::Sales, 250);
const DEFENDING: Decline = Decline::busy(BusyCause::Defence, 250);
const NO_JUDGE: Decline = Decline::busy(BusyCause::Judge, 250);

/// Stake, and room under the cap, come free only as answers are settled.
const NO_STAKE: Decline = Decline::busy(BusyCause::Stake, 5000);
const AT_CAP: Decline = Decline::busy(BusyCause::Speed, 5000);
/// The log time that an order must leave for its claim to reach the judge.
const FILING_MS: u64 = 10_000;
/// How long an order waits for the moves that the server owes to be made.
const DEFENCE_PATIENCE: Duration = Duration::from_secs(1);
/// How long an order waits for each thing that it asks the judge.
const JUDGE_PATIENCE: Duration = Duration::from_secs(3);
/// How much of its output a run has room for from the start. A chat's length limit is the whole
/// context by default, so setting all of that aside would turn buyers away from an empty server.
const ASSURED_TOKENS: u32 = 512;
/// How much more room a run asks for, once it has less than this left.
const GROWTH_TOKENS: u32 = 256;
/// How many unpaid tokens an order with a spent nonce counts as. It is not run, but it takes a place
/// among the queries to the judge, which its user must not be able to fill for nothing.
const SPENT_NONCE_TOKENS: u64 = 512;
/// How many times over a run counts if its user made the claim fail. A failover does not do that.
const BAD_FAITH: u64 = 16;

/// With all their rivals, so many tokens' log-probabilities fit a delivery of 4 KiB.
const LOGPROBS_A_DELIVERY: usize = 16;

pub struct Sale {
    pub shared: Arc<Shared>,
    pub id: AnswerId,
    pub order: Signed<Order>,
    pub prompt: Arc<[Token]>,
    pub logprobs: Option<WantedLogprobs>,
    pub stop_strings: Vec<Vec<u8>>,
    pub shorter: ShorterOrder,
    pub sender: watch::Sender<Vec<Delivery>>,
}

/// What a sale has taken from the user's balance and the provider's stake, and run for nothing.
#[derive(Default)]
struct Cost {
    price: Credits,
    collateral: Credits,
    unpaid_tokens: u64,
}

impl Sale {
    /// `funded` is told once the user is known to be good for the price.
    pub async fn make(self, funded: oneshot::Sender<()>) {
        let last = self.serve(funded).await.map_or_else(Delivery::Declined, Delivery::Receipt);
        self.shared.forget(&self.order);
        self.sender.send_modify(|deliveries| deliveries.push(last));
    }

    async fn serve(&self, funded: oneshot::Sender<()>) -> Result<Signed<Receipt>, Decline> {
        let order = &self.order.body;
        let longest = Lengths::of(&order.task, order.task.max_tokens);
        let tokens = u64::from(longest.prompt + longest.steering_tokens() + longest.output);
        let risk = Risk { user: self.order.signer, price: self.charge(longest), tokens };
        self.check_time(longest)?;
        let purchase = self.reserve_price(risk).await?;
        let _ = funded.send(());

        let mut cost = Cost::default();
        let result = self.serve_on_trust(longest, purchase, &mut cost).await;
        self.shared.exposures.lock().release(risk, cost.price, cost.unpaid_tokens, Instant::now());
        result
    }

    /// No stake is set aside until the order is known to be one that can be claimed.
    async fn serve_on_trust(
        &self,
        longest: Lengths,
        purchase: Option<PurchaseView>,
        cost: &mut Cost,
    ) -> Result<Signed<Receipt>, Decline> {
        // Defence comes first: a forfeit costs a hundred times what a sale earns.
        timeout(DEFENCE_PATIENCE, self.shared.config.player_runtime.idle())
            .await
            .map_err(|_| DEFENDING)?;
        let purchase = match purchase {
            Some(purchase) => purchase,
            None => self.read_purchase(&self.shared.customer_queries).await?,
        };
        if let Some(by) = purchase.spent_on {
            if by == self.id {
                let mut exposures = self.shared.exposures.lock();
                exposures.handle_repeat(self.order.signer, SPENT_NONCE_TOKENS, Instant::now());
            } else {
                cost.unpaid_tokens = SPENT_NONCE_TOKENS;
            }
            return Err(Refusal::Superseded { by }.into());
        }
        if self.order.body.audit {
            self.check_staffing().await?;
        }
        let load = |lengths| self.shared.config.manifest.worst_move(Side::Server, lengths);
        let capacity = &self.provider().capacity;
        let reservation = timeout(JUDGE_PATIENCE, capacity.reserve(load(longest))).await;
        let why_full = |_| if capacity.would_fit_alone(load(longest)) { CROWDED } else { AT_CAP };
        let reservation = reservation.map_err(|_| NO_JUDGE)?.map_err(why_full)?;
        let collateral = self.collateral(longest, reservation.speed());
        self.reserve_collateral(collateral).await?;
        let result = self.run_and_claim(reservation.speed(), cost).await;
        self.provider().stake.lock().release(collateral, cost.collateral);
        if let Ok(receipt) = &result {
            reservation.claim(load(Lengths { output: receipt.body.output_len, ..longest }));
        }
        result
    }

    fn check_time(&self, longest: Lengths) -> Result<(), Decline> {
        let config = &self.shared.config;
        // A challenger's work is that of making the output a token at a time, as a sale does.
        let floor_ms = config.manifest.floor.work(Side::Challenger, longest, 0).ms();
        let needed_ms = FILING_MS + CROWDING * floor_ms;
        if self.order.body.expires_at.since(config.client.now()) < needed_ms {
            return Err(Decline::Expiring { needed_ms });
        }
        Ok(())
    }

    /// With no seat, an ordered audit would hold the collateral for a week and cost its buyer nothing.
    async fn check_staffing(&self) -> Result<(), Decline> {
        let staffing = self.shared.config.client.staffing();
        let staffing = ask(&self.shared.customer_queries, staffing).await?;
        if staffing.iter().any(|it| it.model == self.order.body.model && it.seats > 0) {
            return Ok(());
        }
        Err(Decline::no_auditor())
    }

    /// Sets aside the most that the claim can take from the user, asking the judge only if in doubt.
    /// Returns the judge's reply, if it has asked.
    async fn reserve_price(&self, risk: Risk) -> Result<Option<PurchaseView>, Decline> {
        let Shared { exposures, stranger_queries, .. } = &*self.shared;
        let reading = exposures.lock().poll_reading(risk, Instant::now());
        let mut purchase = None;
        if let Some(asked) = reading {
            // Not even a free answer can be claimed from a key that has no account.
            let unknown = Decline::Unfunded { needed: risk.price, available: Credits::ZERO };
            let view = purchase.insert(self.read_purchase(stranger_queries).await?);
            let balance = view.balance.ok_or(unknown)?;
            exposures.lock().handle_reading(risk.user, asked, balance, Instant::now());
        }
        exposures.lock().reserve(risk, Instant::now()).map(|()| purchase)
    }

    async fn read_purchase(&self, places: &Semaphore) -> Result<PurchaseView, Decline> {
        ask(places, self.shared.config.client.purchase(self.order.signer, self.id)).await
    }

    /// The same for the provider's stake.
    async fn reserve_collateral(&self, collateral: Credits) -> Result<(), Decline> {
        let stake = &self.provider().stake;
        let estimate = *stake.lock();
        if !estimate.covers(collateral) {
            let account = self.shared.config.client.account(self.order.body.server);
            let account = ask(&self.shared.customer_queries, account).await?;
            let free = account.map_or(Credits::ZERO, |account| account.funds.stake);
            stake.lock().handle_reading(estimate.mark(), free);
        }
        let mut stake = stake.lock();
        if !stake.covers(collateral) {
            return Err(if collateral <= stake.known() { CROWDED } else { NO_STAKE });
        }
        stake.reserve(collateral);
        Ok(())
    }

    async fn run_and_claim(
        &self,
        speed: Speed,
        cost: &mut Cost,
    ) -> Result<Signed<Receipt>, Decline> {
        let config = &self.shared.config;
        let admitted_at = config.client.now();
        let task = &self.order.body.task;
        // It is held until the receipt, because traces pile up here while the judge is away.
        let mut room = self.room_for(task.prompt_len + task.max_tokens.min(ASSURED_TOKENS))?;
        let steering = steering_room(config, task.steering_len);
        let spare = self.shared.spare_room.try_acquire_many(steering);
        let _room_for_steering = spare.or_else(|_| self.room_for(steering))?;
        let (order, Finished { output, cache_root, trace }) = self.run(&mut room, cost).await?;
        let task = order.body.task.clone();
        let claim = Claim::new(order, &config.manifest.image, &output, cache_root);
        let lengths = claim.lengths();
        let tokens = u64::from(lengths.prompt + lengths.steering_tokens() + lengths.output);

        let result = file(config, self.provider(), self.id, claim, &self.prompt, &output).await;
        match &result {
            // An older receipt is for a claim from before a restart, so this run was not paid.
            Ok(Signed { body: receipt, .. }) if receipt.claimed_at >= admitted_at => {
                (cost.price, cost.collateral) =
                    (self.charge(lengths), self.collateral(lengths, speed));
                config.player_runtime.keep(self.transcript(receipt, task, output).into(), trace);
            }
            // Not the user's doing.
            Err(Refusal::Unfunded { fund: Fund::Stake, .. } | Refusal::NotBonded { .. }) => {
                self.provider().stake.lock().doubt();
            }
            Err(Refusal::OverCap { .. }) => self.provider().capacity.doubt(),
            Err(Refusal::Unfunded { fund: Fund::Balance, .. }) => {
                cost.unpaid_tokens = BAD_FAITH * tokens;
            }
            Err(Refusal::Superseded { by }) if *by != self.id => {
                cost.unpaid_tokens = BAD_FAITH * tokens;
            }
            _ => cost.unpaid_tokens = tokens,
        }
        Ok(result?)
    }

    /// Streams the run's tokens. Those that have come by the time that one can be signed share the
    /// signature. A run is stopped if its order expires, or if it outgrows its `room` and there is no
    /// more to be had. Also gives the order that the run has fulfilled, which may be a shortened one.
    async fn run<'a>(
        &'a self,
        room: &mut SemaphorePermit<'a>,
        cost: &mut Cost,
    ) -> Result<(Signed<Order>, Finished), Decline> {
        let (progress, mut reports) = mpsc::unbounded_channel();
        let (order, prompt) = (self.order.body.clone(), self.prompt.clone());
        let is_paused = Arc::<AtomicBool>::default();
        let job = Job {
            id: self.id,
            order,
            prompt,
            logprobs: self.logprobs,
            progress,
            is_paused: is_paused.clone(),
            early_end: EarlyEnd::new(self.shorter.clone(), &self.stop_strings),
        };
        if !self.shared.config.runner.start(job) {
            return Err(CROWDED);
        }
        let (mut streamed, mut ready) = (0, vec![]);
        let mut fulfilled = self.order.clone();
        let mut pausing = pin!(self.pause_for_defence(&is_paused));
        let mut growing = pin!(Fuse::terminated());
        loop {
            tokio::select! {
                biased;
                Ok(more) = &mut growing => room.merge(more),
                count = reports.recv_many(&mut ready, usize::MAX) => if count == 0 {
                    return Err(BUSY);
                },
                never = &mut pausing => match never {},
            }
            let (mut tokens, mut logprobs, mut finished) = (vec![], vec![], None);
            for report in ready.drain(..) {
                match report {
                    Progress::Tokens(more) => tokens.extend(more),
                    Progress::Logprobs(more) => logprobs.extend(more),
                    Progress::Shortened(order) => fulfilled = *order,
                    Progress::Finished(run) => finished = Some(run),
                }
            }
            if self.shared.config.client.now() >= self.order.body.expires_at {
                cost.unpaid_tokens = (self.order.body.task.prompt_len + streamed).into();
                return Err(Refusal::Expired.into());
            }
            for tokens in tokens.chunks(CHUNK_TOKENS as usize) {
                let excerpt =
                    SignedTokens { id: self.id, start: streamed, tokens: tokens.to_vec() };
                let signed =
                    self.provider().identity.sign(self.shared.config.client.cluster(), excerpt);
                self.sender.send_modify(|deliveries| deliveries.push(Delivery::Excerpt(signed)));
                streamed += tokens.len() as u32;
            }
            for lists in logprobs.chunks(LOGPROBS_A_DELIVERY) {
                self.sender.send_modify(|all| all.push(Delivery::Logprobs(lists.to_vec())));
            }
            if let Some(finished) = finished {
                return Ok((fulfilled, finished));
            }
            let Task { prompt_len, max_tokens, .. } = self.order.body.task;
            let positions = prompt_len + streamed;
            if positions > room.num_permits() as u32 {
                growing.set(Fuse::terminated());
                let more = self.room_for(positions - room.num_permits() as u32);
                room.merge(more.inspect_err(|_| cost.unpaid_tokens = positions.into())?);
            }
            // It asks for room before it needs it. No new order gets any while a run is asking.
            let spare = room.num_permits() as u32 - positions;
            let wanted = (max_tokens.saturating_sub(streamed + spare)).min(GROWTH_TOKENS);
            if spare < GROWTH_TOKENS && wanted > 0 && growing.is_terminated() {
                growing.set(self.shared.room.acquire_many(wanted).fuse());
            }
        }
    }

    /// Deadlines are set for a whole processor, and buyers choose how long their runs are. So a run
    /// shares the processors with the defence for no longer than a new order would wait.
    async fn pause_for_defence(&self, is_paused: &AtomicBool) -> Infallible {
        let player_runtime = &self.shared.config.player_runtime;
        loop {
            sleep(DEFENCE_PATIENCE / 2).await;
            if timeout(DEFENCE_PATIENCE / 2, player_runtime.idle()).await.is_err() {
                is_paused.store(true, Ordering::Relaxed);
                player_runtime.idle().await;
                is_paused.store(false, Ordering::Relaxed);
            }
        }
    }

    fn room_for(&self, positions: u32) -> Result<SemaphorePermit<'_>, Decline> {
        self.shared.room.try_acquire_many(positions).map_err(|_| CROWDED)
    }

    fn transcript(&self, receipt: &Receipt, task: Task, output: Vec<Token>) -> Transcript {
        let Receipt { answer, id, root, window_closes_at, .. } = *receipt;
        let Order { server, model, .. } = self.order.body;
        let prompt = self.prompt.to_vec();
        Transcript { answer, id, server, model, task, prompt, output, root, window_closes_at }
    }

    /// What a claim of these lengths takes from the user's balance.
    fn charge(&self, lengths: Lengths) -> Credits {
        let (order, terms) = (&self.order.body, *self.shared.terms.lock());
        let audit = order.audit.then(|| audit_price(terms, &self.shared.config.manifest, lengths));
        order.tariff.price(lengths) + audit.unwrap_or_default()
    }

    fn collateral(&self, lengths: Lengths, speed: Speed) -> Credits {
        let (config, terms) = (&self.shared.config, *self.shared.terms.lock());
        let quote =
            Quote::new(&config.client.genesis().settings, terms, &config.manifest, lengths, speed);
        quote.collateral_for(self.order.body.tariff.price(lengths), self.order.body.audit)
    }

    fn provider(&self) -> &OpenProvider {
        &self.shared.providers[&self.order.body.server]
    }
}

/// The judge's reply, if one of the `places` is free. In a queue, every query would be given up on
/// just as the judge came to it.
async fn ask<T>(places: &Semaphore, query: impl Future<Output = T>) -> Result<T, Decline> {
    let _place = places.try_acquire().map_err(|_| BUSY)?;
    timeout(JUDGE_PATIENCE, query).await.map_err(|_| NO_JUDGE)
}
