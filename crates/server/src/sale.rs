//! One order, from its admission to its receipt.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{
    AnswerId, BusyCause, CHUNK_TOKENS, CROWDING, CachedPrefix, CertifiedReceipt, Decline, Delivery,
    EndPermit, Filing, Fund, LogTime, Order, Receipt, Refusal, Side, Signed, SignedTokens,
    StopRule, Token, Transcript, WantedLogprobs,
};

use crate::advance::Sponsor;
use crate::discount;
use crate::early_end::{EarlyEnd, LaterPermit};
use crate::filing::file;
use crate::funding::Funding;
use crate::holdings::{BUSY, Deal, Room};
use crate::provider::OpenProvider;
use crate::queue::{CROWDED, Counted};
use crate::runner::{Finished, Job, Progress};
use crate::seniority::Rank;
use crate::shared::Shared;

const DEFENDING: Decline = Decline::busy(BusyCause::Defence, 250);

/// The log time that an order must leave for its claim to reach the judge.
const FILING_MS: u64 = 10_000;
/// How long an order waits for the moves that the server owes to be made.
const DEFENCE_PATIENCE: Duration = Duration::from_secs(1);
/// How long a run stands still for want of room or credits before it is given up. That is log time, so no
/// run is lost because the judge is away.
const LONGEST_STALL_MS: u64 = 5000;
/// How often a run that could not grow tries again.
const GROWTH_RETRY: Duration = Duration::from_millis(200);
/// How long a run waits for other sales to end by themselves, before it has a younger one given up.
const CROWDED_PATIENCE: Duration = Duration::from_millis(400);
/// A buyer may turn to another server if a sale stands still for so long.
const HOLD_UP: Duration = Duration::from_secs(3);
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
    pub stop_rule: Option<Arc<StopRule>>,
    pub is_fresh: bool,
    pub is_streamed: bool,
    pub is_limit_stated: bool,
    pub cache_salt: Option<[u8; 32]>,
    pub sponsor: Option<Sponsor>,
    pub later_permit: LaterPermit,
    pub sender: watch::Sender<Vec<Delivery>>,
}

/// A run that a runner has taken on.
struct Running<'a> {
    started_at: LogTime,
    room: Room<'a>,
    /// Only while it may need more room.
    rank: Option<Rank<'a>>,
    pulse: Arc<Pulse>,
    reports: mpsc::UnboundedReceiver<Progress>,
    is_paused: Arc<AtomicBool>,
    /// How many tokens the runner may make.
    covered: Arc<AtomicU32>,
    stall: Option<Stall<'a>>,
    /// How many tokens of the prompt the runner had cached.
    reused: u32,
}

/// A run's last try to grow has failed.
struct Stall<'a> {
    since: Instant,
    retry_at: Instant,
    /// When it made the last token that is covered.
    stopped_at: Option<LogTime>,
    _holding_orders_back: Option<Counted<'a>>,
}

/// Shows whether a sale has stood still, for the defence or with the whole process: when it was last
/// awake, and the longest that it has not been.
struct Pulse(Mutex<(Instant, Duration)>);

impl Pulse {
    /// Gives the longest time between two beats.
    fn beat(&self) -> Duration {
        let (last, longest) = &mut *self.0.lock();
        *longest = std::mem::replace(last, Instant::now()).elapsed().max(*longest);
        *longest
    }
}

impl Sale {
    /// `funded` is told once the user is known to be good for the price.
    pub async fn make(self, funded: oneshot::Sender<()>) {
        let last = self.serve(funded).await.map_or_else(Delivery::Declined, Delivery::Receipt);
        self.shared.forget(&self.order);
        self.sender.send_modify(|deliveries| deliveries.push(last));
    }

    async fn serve(&self, funded: oneshot::Sender<()>) -> Result<CertifiedReceipt, Decline> {
        self.check_time()?;
        let funding =
            Funding::open(self.deal(), self.is_fresh, self.sponsor, funded, &self.sender).await?;
        let run = async {
            // Defence comes first: a forfeit costs a hundred times what a sale earns.
            timeout(DEFENCE_PATIENCE, self.shared.config.player_runtime.idle())
                .await
                .map_err(|_| DEFENDING)?;
            let covered = funding.covered().await;
            let mut running = self.provider().queue.admit(|| self.try_start(covered)).await?;
            Ok((self.run(&mut running, &funding).await?, running))
        };
        let ((permit, finished), mut running) = funding.check_beside(pin!(run)).await?;
        self.claim(permit, finished, &mut running, &funding).await
    }

    fn check_time(&self) -> Result<(), Decline> {
        let longest = self.deal().lengths(self.order.body.task.max_tokens);
        let config = &self.shared.config;
        // A challenger's work is that of making the output a token at a time, as a sale does.
        let floor_ms = config.manifest.floor.work(Side::Challenger, longest, 0).ms();
        let needed_ms = FILING_MS + CROWDING * floor_ms;
        if self.order.body.expires_at.since(config.client.now()) < needed_ms {
            return Err(Decline::Expiring { needed_ms });
        }
        Ok(())
    }

    /// Takes the server's room for the run, and starts it. The user is good for `funded` tokens of output.
    async fn try_start(&self, funded: u32) -> Result<Running<'_>, Decline> {
        let config = &self.shared.config;
        let room = Room::take(self.deal()).await?;
        let (progress, reports) = mpsc::unbounded_channel();
        let is_paused = Arc::<AtomicBool>::default();
        let covered = Arc::new(AtomicU32::new(self.run_limit(room.covered.min(funded))));
        let early_end =
            EarlyEnd::new(self.later_permit.clone(), &self.order, self.stop_rule.clone());
        let left_ms = self.order.body.expires_at.since(config.client.now());
        let time_left = Duration::from_millis(left_ms.saturating_sub(FILING_MS / 2));
        let job = Job {
            id: self.id,
            user: self.order.signer,
            order: self.order.body.clone(),
            prompt: self.prompt.clone(),
            logprobs: self.logprobs,
            is_streamed: self.is_streamed,
            cache_salt: self.cache_salt,
            deadline: Instant::now().into_std().checked_add(time_left),
            progress,
            is_paused: is_paused.clone(),
            early_end: early_end.within(covered.clone()),
        };
        let started_at = config.client.now();
        if !config.runner.start(job) {
            return Err(CROWDED);
        }
        let must_grow = room.covered < self.order.body.task.max_tokens;
        let rank = must_grow.then(|| self.provider().queue.seniority.join());
        let pulse = Arc::new(Pulse((Instant::now(), Duration::ZERO).into()));
        Ok(Running {
            started_at,
            room,
            rank,
            pulse,
            reports,
            is_paused,
            covered,
            stall: None,
            reused: 0,
        })
    }

    async fn claim(
        &self,
        permit: Option<Box<Signed<EndPermit>>>,
        Finished { output, cache_root, cache_children, trace }: Finished,
        running: &mut Running<'_>,
        funding: &Funding<'_>,
    ) -> Result<CertifiedReceipt, Decline> {
        let config = &self.shared.config;
        let cluster = config.client.cluster();
        let (manifest, prompt) = (&config.manifest, &self.prompt);
        let filing = match permit {
            Some(permit) => {
                Filing::ended_early(cluster, &permit, manifest, prompt, &output, cache_root)
            }
            None => Filing::new(cluster, &self.order, manifest, prompt, &output, cache_root),
        };
        let mut filing =
            filing.with_stop_rule(self.stop_rule.as_deref()).with_pass_lock(&cache_children);
        filing.claim.takes_less = funding.takes_less();
        let cached =
            CachedPrefix { tokens: running.reused, discount: self.provider().cache_discount };
        let made = output.len() as u32;
        let sold = (self.order.body.tariff, self.deal().lengths(made));
        let cached = discount::affordable(cached, sold, *self.shared.terms.lock(), manifest);
        filing.claim.cached = cached;
        filing.claim.speed = running.room.own_speed(made);
        let tokens = self.deal().tokens(made);

        let result = file(config, self.provider(), &filing).await;
        match &result {
            Ok(CertifiedReceipt { body: receipt, .. })
                if receipt.claimed_at >= running.started_at =>
            {
                let (tariff, lengths) = (self.order.body.tariff, self.deal().lengths(made));
                let price = tariff.price_with(lengths, cached);
                let charge = self.deal().charge(made) - (tariff.price(lengths) - price);
                let lacking = u128::from(price.0.saturating_sub(receipt.price.0));
                let unpaid = (u128::from(tokens) * lacking).div_ceil(price.0.max(1).into()) as u64;
                funding.handle_payment(charge, tokens - unpaid).await;
                cached.into_iter().for_each(|cached| funding.send(Delivery::Cached(cached)));
                funding.handle_default(BAD_FAITH * unpaid).await;
                running.room.claim(receipt, true);
                config.player_runtime.keep(self.transcript(receipt, &filing, output).into(), trace);
            }
            // An older receipt is for a claim from before a restart, so this run was not paid.
            Ok(CertifiedReceipt { body: receipt, .. }) => {
                funding.handle_unpaid(tokens).await;
                funding.release();
                running.room.claim(receipt, false);
            }
            // Not the user's doing.
            Err(Refusal::Unfunded { fund: Fund::Stake, .. } | Refusal::NotBonded { .. }) => {
                self.provider().stake.lock().doubt();
            }
            Err(Refusal::OverCap { .. }) => self.provider().capacity.doubt(),
            Err(Refusal::Unfunded { fund: Fund::Balance, .. }) => {
                funding.handle_default(BAD_FAITH * tokens).await;
            }
            Err(Refusal::Superseded { by }) if *by != self.id => {
                funding.handle_default(BAD_FAITH * tokens).await;
            }
            // Its buyer has turned to another server, and with good reason.
            Err(Refusal::Superseded { .. }) if running.pulse.beat() >= HOLD_UP => {
                self.note_loss(made)
            }
            Err(Refusal::Expired) => self.note_loss(made),
            _ => funding.handle_unpaid(tokens).await,
        }
        Ok(result?)
    }

    /// Streams the run's tokens. Those that have come by the time that one can be signed share the
    /// signature. A run is stopped if its order expires, or if it cannot [grow](Self::grow). Also gives the
    /// permit under which the run has ended early, if it has.
    async fn run<'a>(
        &'a self,
        running: &mut Running<'a>,
        funding: &Funding<'_>,
    ) -> Result<(Option<Box<Signed<EndPermit>>>, Finished), Decline> {
        let (mut streamed, mut ready) = (0, vec![]);
        let mut permit = None;
        let is_paused = running.is_paused.clone();
        let pulse = running.pulse.clone();
        let mut pausing = pin!(self.pause_for_defence(&is_paused, &pulse));
        loop {
            tokio::select! {
                biased;
                count = running.reports.recv_many(&mut ready, usize::MAX) => if count == 0 {
                    return Err(BUSY);
                },
                () = sleep(GROWTH_RETRY), if running.stall.is_some() => {}
                Some(()) = OptionFuture::from(running.rank.as_ref().map(Rank::woken)) => {
                    running.stall.iter_mut().for_each(|stall| stall.retry_at = Instant::now());
                }
                never = &mut pausing => match never {},
            }
            let (mut tokens, mut logprobs, mut finished) = (vec![], vec![], None);
            for report in ready.drain(..) {
                match report {
                    Progress::Tokens(more) => tokens.extend(more),
                    Progress::Logprobs(more) => logprobs.extend(more),
                    Progress::Reused(tokens) => running.reused = tokens,
                    Progress::Shortened(under) => permit = Some(under),
                    Progress::HandedBack => {
                        self.note_loss(streamed);
                        return Err(CROWDED);
                    }
                    Progress::Finished(run) => finished = Some(run),
                }
            }
            if self.shared.config.client.now() >= self.order.body.expires_at {
                self.note_loss(streamed);
                return Err(Refusal::Expired.into());
            }
            let mut rest = &tokens[..];
            let may_go_on =
                finished.is_none() && permit.is_none() && self.order.body.task.max_tokens > 1;
            if streamed == 0
                && self.is_streamed
                && funding.lends_first_token()
                && let [first, others @ ..] = rest
                && (may_go_on || !others.is_empty())
            {
                let excerpt = self.excerpt(0, &[*first]);
                self.sender.send_modify(|deliveries| deliveries.push(excerpt));
                streamed = 1;
                rest = others;
            }
            for tokens in rest.chunks(CHUNK_TOKENS as usize) {
                funding.send(self.excerpt(streamed, tokens));
                streamed += tokens.len() as u32;
            }
            for lists in logprobs.chunks(LOGPROBS_A_DELIVERY) {
                funding.send(Delivery::Logprobs(lists.to_vec()));
            }
            if let Some(finished) = finished {
                running.stall = None;
                running.rank = None;
                return Ok((permit, finished));
            }
            tokio::select! {
                biased;
                grown = self.grow(running, funding, streamed) => grown?,
                never = &mut pausing => match never {},
            }
        }
    }

    /// The run has gone unpaid after so much `output`, through no fault of its user's.
    fn note_loss(&self, output: u32) {
        self.shared.losses.lock().add(
            self.order.signer,
            self.id,
            output,
            self.deal().tokens(output),
        );
    }

    fn excerpt(&self, start: u32, tokens: &[Token]) -> Delivery {
        let excerpt = SignedTokens { id: self.id, start, tokens: tokens.to_vec() };
        Delivery::Excerpt(
            self.provider().identity.sign(self.shared.config.client.cluster(), excerpt),
        )
    }

    /// Keeps what is set aside ahead of the tokens `made`. It fails once the run has stood still for too long,
    /// or must give way to an older one.
    async fn grow<'a>(
        &'a self,
        running: &mut Running<'a>,
        funding: &Funding<'_>,
        made: u32,
    ) -> Result<(), Decline> {
        if running.rank.as_ref().is_some_and(Rank::must_give_way) {
            self.note_loss(made);
            return Err(CROWDED);
        }
        let is_overdrawn = |running: &Running| made > running.covered.load(Ordering::Relaxed);
        let is_resting = running.stall.as_ref().is_some_and(|it| Instant::now() < it.retry_at);
        if is_resting && !is_overdrawn(running) {
            return Ok(());
        }
        let may_grow = running.rank.as_ref().is_none_or(Rank::may_grow);
        let room = if may_grow { running.room.grow(made).await } else { Err(CROWDED) };
        running.rank.take_if(|_| running.room.covered == self.order.body.task.max_tokens);
        let is_crowded = room == Err(CROWDED);
        running.rank.iter().for_each(|rank| rank.set_crowded(is_crowded));
        // One user's want of credits holds up nobody else.
        let holding_orders_back = room.is_err().then(|| self.provider().queue.hold_back());
        let grown = funding.grow(made).await.and(room);
        let covered = running.room.covered.min(funding.covered().await);
        running.covered.store(self.run_limit(covered), Ordering::Relaxed);
        let stall = running.stall.take();
        let Err(decline) = grown else { return Ok(()) };

        let now = self.shared.config.client.now();
        let since = stall.as_ref().map_or_else(Instant::now, |stall| stall.since);
        let stopped_at =
            (made >= covered).then(|| stall.and_then(|it| it.stopped_at).unwrap_or(now));
        let is_making_room = is_crowded
            && may_grow
            && made >= running.room.covered
            && since.elapsed() >= CROWDED_PATIENCE
            && running.rank.as_ref().is_some_and(Rank::make_room);
        let longest_stall_ms = LONGEST_STALL_MS + self.shared.config.client.leap_ms();
        let is_stuck = stopped_at.is_some_and(|at| now.since(at) >= longest_stall_ms);
        if is_overdrawn(running) || (is_stuck && !is_making_room) {
            match decline {
                Decline::Unfunded { .. } | Decline::Capped { .. } => {
                    funding.handle_default(self.deal().tokens(made)).await;
                }
                _ => self.note_loss(made),
            }
            return Err(decline);
        }
        let retry_at = Instant::now() + GROWTH_RETRY;
        running.stall =
            Some(Stall { since, retry_at, stopped_at, _holding_orders_back: holding_orders_back });
        Ok(())
    }

    /// Where the runner must wait. A run that is `covered` to its length limit never does.
    fn run_limit(&self, covered: u32) -> u32 {
        if covered < self.order.body.task.max_tokens { covered } else { u32::MAX }
    }

    /// Deadlines are set for a whole processor, and buyers choose how long their runs are. So a run
    /// shares the processors with the defence for no longer than a new order would wait.
    async fn pause_for_defence(&self, is_paused: &AtomicBool, pulse: &Pulse) -> Infallible {
        let player_runtime = &self.shared.config.player_runtime;
        loop {
            pulse.beat();
            sleep(DEFENCE_PATIENCE / 2).await;
            if timeout(DEFENCE_PATIENCE / 2, player_runtime.idle()).await.is_err() {
                is_paused.store(true, Ordering::Relaxed);
                player_runtime.idle().await;
                is_paused.store(false, Ordering::Relaxed);
            }
        }
    }

    fn transcript(&self, receipt: &Receipt, filing: &Filing, output: Vec<Token>) -> Transcript {
        let Receipt { answer, id, root, window_closes_at, .. } = *receipt;
        let Order { server, model, .. } = self.order.body;
        let prompt = self.prompt.to_vec();
        Transcript {
            answer,
            id,
            user: self.order.signer,
            server,
            model,
            task: filing.payload.context.task.clone(),
            prompt,
            output,
            root,
            window_closes_at,
            pass_lock: filing.claim.pass_lock,
        }
    }

    fn deal(&self) -> Deal<'_> {
        Deal {
            shared: &self.shared,
            id: self.id,
            order: &self.order,
            is_limit_stated: self.is_limit_stated,
        }
    }

    fn provider(&self) -> &OpenProvider {
        self.deal().provider()
    }
}
