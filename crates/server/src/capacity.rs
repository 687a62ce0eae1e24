//! Whether the judge's cap has room for one more claim.
//!
//! The judge refuses a claim that would take its server's load past the declared speed times the
//! horizon. By then the run has been made for nothing. So each order sets aside its load first, and
//! the server raises its speed if that is needed and it has the speed to spare.
//!
//! A higher speed shortens the deadlines of the answers that are pending too. So it rises only as far as
//! their [shortfalls](crate::shortfalls) allow.
//!
//! The judge knows nothing of a run until its claim, and so would let the speed be lowered under it. The
//! claim would then need more collateral than was set aside, or pass the cap. So the speed only rises while any sale is open.
//!
//! With nothing open or pending, the next order decides the speed. So what the server has sold before never
//! keeps an order out for good. One that would not fit even then is [refused outright](Capacity::could_ever_hold).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_client::Party;
use tollgate_player_runtime::{Defender, PlayerRuntime, Speeds, slack};
use tollgate_protocol::{AnswerNo, AnswerRef, GameParams, Lengths, Side, Speed, Status, Work};

use crate::shortfalls::{Basis, Reading, Shortfalls};

/// How long a server that is full stays so before it asks the judge again.
pub(crate) const FULL_FOR: Duration = Duration::from_secs(1);

/// An order is worth queueing if an answer's window closes within this long, or has just closed.
const SOON: Duration = Duration::from_secs(60);

/// Why a server takes no orders for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Full {
    /// It has as much pending as it can defend.
    #[error(
        "its pending answers would need a speed of {needed}, and it can vouch for only {most}; \
         it sells again as they are settled, or once it has more threads or memory"
    )]
    AtCap {
        /// What the next claim calls for.
        needed: Speed,
        /// The most that it declares.
        most: Speed,
    },
    /// It has many answers pending that it replays slowly for their size, such as very short ones.
    #[error(
        "at a speed of {speed} it could not defend all its short or steered answers in time; \
         it sells more as they are settled"
    )]
    Shortfall {
        /// What it has declared, or would have to.
        speed: Speed,
    },
    /// Its machine has slowed down since it started.
    #[error(
        "this machine has become too slow for its deadlines, and its pending answers are at risk; \
         it sells again once it has its processors back"
    )]
    Lagging,
    /// It has been started on a slower machine.
    #[error(
        "it has declared a speed of {declared}, and measures only {measured}; its pending answers \
         are at risk, so move it back to a machine as fast as before"
    )]
    Slowed {
        /// What its deadlines are set for.
        declared: Speed,
        /// What it has.
        measured: Speed,
    },
}

/// One provider's.
pub(crate) struct Capacity {
    party: Party,
    player_runtime: PlayerRuntime<Defender>,
    speeds: Mutex<Speeds>,
    state: Mutex<State>,
    /// Held while the account is read and the speed is changed.
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// Claims that land while the account is being read may be counted twice, but are never missed.
struct State {
    declared: Speed,
    /// The load as last read, and that of the claims since.
    pending_us: u64,
    /// That of the sales under way.
    reserved_us: u64,
    /// How many of those have been granted their load, and so count on `declared`.
    open_sales: usize,
    /// That of all its claims.
    claimed_us: u64,
    claims: u64,
    last_claim_at: Option<Instant>,
    /// When it made the claims of about the last window, oldest first and some seconds apart.
    claim_times: VecDeque<Instant>,
    reservations: u64,
    shortfalls: Shortfalls,
    full: Option<(Full, Instant)>,
    /// Whether it has turned an order away since it last measured itself.
    has_refused: bool,
}

/// The load of one sale under way.
pub(crate) struct Reservation {
    capacity: Arc<Capacity>,
    number: u64,
    /// What its order allows, which may be far more than is set aside.
    longest: Lengths,
    load: Work,
    /// The declared speed when it was last extended. The speed is no lower at its claim.
    speed: Option<Speed>,
}

impl Capacity {
    /// Declares the opening speed, unless an earlier start has declared more.
    pub async fn open(
        party: Party,
        player_runtime: PlayerRuntime<Defender>,
        speeds: Speeds,
    ) -> Self {
        let manifest = player_runtime.setup().manifest.clone();
        let slack = slack(&party.client().genesis().settings, &manifest);
        let state = State {
            declared: Speed::FLOOR,
            pending_us: 0,
            reserved_us: 0,
            open_sales: 0,
            claimed_us: 0,
            claims: 0,
            last_claim_at: None,
            claim_times: VecDeque::new(),
            reservations: 0,
            shortfalls: Shortfalls::new(manifest, slack),
            full: None,
            has_refused: false,
        };
        let capacity = Self {
            party,
            player_runtime,
            speeds: speeds.into(),
            state: state.into(),
            turn: Arc::default(),
        };
        // A server that is full opens all the same, and sells once there is room.
        let _ = capacity.adjust(None).await;
        capacity
    }

    /// Takes a new measurement. One that `was_beside_sales` shared the processors with them, so it can
    /// show only that the machine is faster than was thought.
    pub fn handle_measurement(&self, measured: Speeds, was_beside_sales: bool) {
        self.state.lock().has_refused = false;
        let mut speeds = self.speeds.lock();
        if !was_beside_sales || measured.most > speeds.most {
            *speeds = measured;
        }
    }

    /// Why it has just turned an order away, if it has.
    pub fn why_full(&self) -> Option<Full> {
        self.state.lock().full.filter(|(_, at)| at.elapsed() < FULL_FOR).map(|(why, _)| why)
    }

    /// Whether a better measurement might have let it take an order.
    pub fn has_refused(&self) -> bool {
        self.state.lock().has_refused
    }

    /// Whether an answer of these `lengths` would be granted if nothing else were open or pending. The cap
    /// sets the least speed for it, and its shortfall only grows from there. The judge is known to have
    /// at least the speed `read`.
    pub fn could_ever_hold(&self, lengths: Lengths, read: Speed) -> bool {
        let speed = self.settings().least_speed(self.load_of(lengths));
        let mut state = self.state.lock();
        let Speeds { most, rates, .. } = *self.speeds.lock();
        let could = speed <= most.max(state.declared).max(read)
            && state.shortfalls.admits_when_empty(lengths, Basis { speed, rates });
        state.has_refused |= !could;
        could
    }

    /// Whether an answer of these `lengths`, which it [could hold](Self::could_ever_hold), will be granted
    /// once other sales are over, or answers that are about to be settled.
    pub fn will_fit_soon(&self, lengths: Lengths) -> bool {
        let is_settling = self.is_settling();
        let state = self.state.lock();
        if state.pending_us == 0 {
            return self.admit(state.declared, Speed::FLOOR).is_ok();
        }
        let staying_us = if is_settling { 0 } else { state.pending_us };
        let load = Work(staying_us.saturating_add(self.load_of(lengths).0));
        self.admit(state.declared, self.settings().least_speed(load)).is_ok()
            && (is_settling || state.shortfalls.admits_alone(lengths))
    }

    /// Whether some answer is about to be settled, and so to free its stake and its part of the cap.
    pub fn is_settling(&self) -> bool {
        let window = self.window();
        let state = self.state.lock();
        let oldest =
            state.claim_times.iter().map(Instant::elapsed).find(|&age| age < window + SOON);
        oldest.is_some_and(|age| age + SOON > window)
    }

    fn window(&self) -> Duration {
        Duration::from_millis(self.settings().challenge_window_ms)
    }

    /// Goes back to the opening speed once a busy spell's answers are all settled. Otherwise the next claim
    /// would hold it to the higher one, at which some kinds of work may fall short.
    pub fn lower_speed_if_idle(self: &Arc<Self>) {
        let state = self.state.lock();
        let Speeds { opening, rates, .. } = *self.speeds.lock();
        if state.may_be_empty(self.window())
            && state.declared > opening
            && rates.is_some()
            && let Ok(turn) = self.turn.clone().try_lock_owned()
        {
            let capacity = self.clone();
            tokio::spawn(async move { drop((capacity.adjust(None).await, turn)) });
        }
    }

    /// Has the account read again before the next order is taken.
    pub fn doubt(&self) {
        self.state.lock().pending_us = u64::MAX;
    }

    /// Declares its own speed again, since another process with its key may have declared another.
    pub async fn take_back(&self) {
        let _turn = self.turn.lock().await;
        let _ = self.adjust(None).await;
    }

    /// One that holds nothing yet, for an order that allows this `longest` answer.
    pub fn reservation(self: &Arc<Self>, longest: Lengths) -> Reservation {
        let mut state = self.state.lock();
        state.reservations += 1;
        Reservation {
            capacity: self.clone(),
            number: state.reservations,
            longest,
            load: Work(0),
            speed: None,
        }
    }

    fn load_of(&self, lengths: Lengths) -> Work {
        self.player_runtime.setup().manifest.worst_move(Side::Server, lengths)
    }

    /// Reads the account, and declares what the load calls for. Gives the speed that the load needs.
    /// It declares no more than that if the `longest` answer of the order at hand would then fall short.
    async fn adjust(&self, longest: Option<Lengths>) -> Result<Speed, Full> {
        let State { claimed_us, claims, .. } = *self.state.lock();
        let account = self.party.client().account(self.party.key()).await;
        let Some(account) = account else { return Ok(self.state.lock().needed(self.settings())) };
        let answers: u64 = account.obligations.iter().map(|it| it.answers).sum();
        let overtaken = self.count_overtaken(answers, claims).await;
        let (needed, chosen, speed) = {
            let mut state = self.state.lock();
            let speeds @ Speeds { rates, .. } = *self.speeds.lock();
            state.pending_us = account.load.0.saturating_add(state.claimed_us - claimed_us);
            let answers = answers + (state.claims - claims);
            let load = Work(state.pending_us);
            state.shortfalls.handle_reading(Reading {
                answers,
                load,
                speed: account.speed,
                overtaken,
            });

            let needed = state.needed(self.settings());
            let usual = Basis { speed: speeds.opening, rates };
            let opening = longest.map_or(usual.speed, |it| state.shortfalls.ample_speed(it, usual));
            let chosen =
                if account.obligations.is_empty() && state.open_sales == 0 && rates.is_some() {
                    needed.clamp(opening, speeds.most)
                } else if opening > account.speed && !state.shortfalls.fit(usual) {
                    Speeds { opening: account.speed, ..speeds }.choose(&account, needed)
                } else {
                    Speeds { opening, ..speeds }.choose(&account, needed)
                };
            let is_allowed = if chosen > account.speed {
                state.shortfalls.fit(Basis { speed: chosen, rates })
            } else {
                state.open_sales == 0
            };
            let speed = if is_allowed { chosen } else { account.speed };
            // While a declaration is on its way, orders must be safe at either of the two speeds.
            state.declared = speed.min(account.speed);
            state.shortfalls.set_basis(Basis { speed: speed.max(account.speed), rates });
            (needed, chosen, speed)
        };
        if speed != account.speed {
            let is_declared = self.player_runtime.declare(&self.party, speed).await.is_ok();
            self.state.lock().declared = if is_declared { speed } else { account.speed };
        }
        // Orders that have come meanwhile have their own turns.
        let declared = self.state.lock().declared;
        let verdict = self.admit(declared, needed).map_err(|why| match why {
            Full::AtCap { .. } if speed < chosen => Full::Shortfall { speed: chosen },
            why => why,
        });
        let was = std::mem::replace(
            &mut self.state.lock().full,
            verdict.err().map(|why| (why, Instant::now())),
        );
        if let (None, Err(why)) = (was, verdict) {
            tracing::warn!(key = %self.party.key(), "not selling: {why}");
        }
        verdict.map(|()| needed)
    }

    /// Gives [`Reading::overtaken`], for so many `answers` that were pending after so many `claims`. Unless a
    /// dispute or an audit has held an answer up, that takes one read.
    async fn count_overtaken(&self, answers: u64, claims: u64) -> u64 {
        let newest = {
            let state = self.state.lock();
            state.shortfalls.newest(answers + (state.claims - claims))
        };
        let mut settled = 0;
        while let Some(&answer) = newest.get(settled) {
            let view = self.party.client().answer(AnswerRef::No(answer)).await;
            if view.is_some_and(|it| it.status == Status::Pending) {
                break;
            }
            settled = 2 * settled + 1;
        }
        settled.min(newest.len()) as u64
    }

    fn admit(&self, declared: Speed, needed: Speed) -> Result<(), Full> {
        let Speeds { most, measured, .. } = *self.speeds.lock();
        if self.player_runtime.is_too_slow() {
            Err(Full::Lagging)
        } else if declared > measured {
            Err(Full::Slowed { declared, measured })
        } else if needed > declared {
            Err(Full::AtCap { needed, most })
        } else {
            Ok(())
        }
    }

    fn settings(&self) -> &GameParams {
        &self.party.client().genesis().settings
    }
}

impl State {
    /// Whether no sale is open, and the `window` of its last claim has closed.
    fn may_be_empty(&self, window: Duration) -> bool {
        self.open_sales == 0 && self.last_claim_at.is_none_or(|at| at.elapsed() > window)
    }

    fn needed(&self, settings: &GameParams) -> Speed {
        settings.least_speed(Work(self.pending_us.saturating_add(self.reserved_us)))
    }
}

impl Reservation {
    /// Sets aside the load of an answer of these `lengths`, and gives the [speed](Self::speed). It waits for
    /// the judge only if the declared speed may not do.
    pub async fn extend(&mut self, lengths: Lengths) -> Result<Speed, Full> {
        let granted = self.negotiate(lengths).await;
        granted.inspect_err(|_| self.capacity.state.lock().has_refused = true)
    }

    async fn negotiate(&mut self, lengths: Lengths) -> Result<Speed, Full> {
        let (capacity, longest) = (self.capacity.clone(), Some(self.longest));
        self.set(Some(lengths));
        if let Ok(speed) = self.grant(lengths, None) {
            return Ok(speed);
        }
        let turn = capacity.turn.clone().lock_owned().await;
        if let Ok(speed) = self.grant(lengths, None) {
            return Ok(speed);
        }
        capacity.why_full().map_or(Ok(()), Err)?;
        // A declaration that its order gave up on could land later, under other sales. So it is seen through.
        let adjusted = tokio::spawn(async move { (capacity.adjust(longest).await, turn) });
        let (needed, _turn) = adjusted.await.map_err(|_| Full::Lagging)?;
        self.grant(lengths, Some(needed?))
    }

    /// Opens the sale if the declared speed is at least `needed`. Without a fresh reading, that is for all
    /// that is set aside.
    fn grant(&mut self, lengths: Lengths, needed: Option<Speed>) -> Result<Speed, Full> {
        let mut state = self.capacity.state.lock();
        // Once the sale is open, the speed can no longer come down to let it grow.
        let should_lower = state.may_be_empty(self.capacity.window())
            && state.shortfalls.falls_short(self.longest);
        let is_stale = needed.is_none() && (should_lower || state.shortfalls.needs_reading());
        let needed = needed.unwrap_or_else(|| state.needed(self.capacity.settings()));
        self.capacity.admit(state.declared, needed)?;
        if is_stale || !state.shortfalls.admits(lengths) {
            return Err(Full::Shortfall { speed: state.declared });
        }
        state.open_sales += usize::from(self.speed.is_none());
        Ok(*self.speed.insert(state.declared))
    }

    /// The least speed that the judge can have for the server at this sale's claim.
    pub fn speed(&self) -> Speed {
        self.speed.expect("a sale runs only once its reservation is granted")
    }

    /// The sale has ended in this `answer`.
    pub fn claim(&mut self, answer: AnswerNo, lengths: Lengths) {
        let load = self.capacity.load_of(lengths);
        let mut state = self.capacity.state.lock();
        state.pending_us = state.pending_us.saturating_add(load.0);
        state.claimed_us += load.0;
        state.claims += 1;
        let now = Instant::now();
        state.last_claim_at = Some(now);
        state.claim_times.pop_front_if(|at| now - *at > self.capacity.window() + SOON);
        if state.claim_times.back().is_none_or(|&at| now - at > SOON / 10) {
            state.claim_times.push_back(now);
        }
        state.shortfalls.add_claim(answer, lengths);
        drop(state);
        self.set(None);
    }

    fn set(&mut self, lengths: Option<Lengths>) {
        let load = lengths.map_or(Work(0), |lengths| self.capacity.load_of(lengths));
        let mut state = self.capacity.state.lock();
        state.reserved_us = state.reserved_us - self.load.0 + load.0;
        state.shortfalls.set_sale(self.number, lengths);
        self.load = load;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set(None);
        self.capacity.state.lock().open_sales -= usize::from(self.speed.is_some());
    }
}
