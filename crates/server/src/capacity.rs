//! Whether the judge's cap has room for one more claim.
//!
//! The judge refuses a claim that would take its server's load past the horizon. By then the run has been made for
//! nothing. So each order sets aside its load first, and the server raises its speed if that is needed and it has the
//! speed to spare.
//!
//! A server that has measured its [rates](ReplayRates) states a speed with each claim: the declared one, or less if
//! that answer replays more slowly. Every answer thus has the time that it needs, whatever else is pending, and keeps it
//! when the declared speed rises. Its loads here are those times, and its cap is [rationed](crate::rationing).
//!
//! A server with no rates has one speed for all kinds of work. Its claims state none, and its loads here are work at
//! floor speed. The judge knows nothing of a run until its claim, and so would let the speed be lowered under it. So the
//! speed only rises while any sale is open.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_client::Party;
use tollgate_player_runtime::{Defender, PlayerRuntime, ReplayRates, Speeds};
use tollgate_protocol::{AccountView, GameParams, Lengths, Manifest, Side, Speed, Work};

use crate::rationing::Ration;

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

/// Why an order's load is not granted.
#[derive(Clone, Copy)]
pub(crate) enum NoRoom {
    Full(Full),
    /// There is room, and the order will have its turn at it shortly.
    Rationed,
}

/// One provider's.
pub(crate) struct Capacity {
    party: Party,
    player_runtime: PlayerRuntime<Defender>,
    state: Mutex<State>,
    /// Held while the account is read and the speed is changed.
    turn: Arc<tokio::sync::Mutex<()>>,
}

/// Claims that land while the account is being read may be counted twice, but are never missed.
struct State {
    /// It has rates from the start, or never.
    speeds: Speeds,
    declared: Speed,
    /// The load as last read, and that of the claims since.
    pending_us: u64,
    /// That of the sales under way.
    reserved_us: u64,
    /// The part of that which has been granted.
    granted_us: u64,
    /// How many sales have been granted their load, and so count on `declared`.
    open_sales: usize,
    /// That of all its claims.
    claimed_us: u64,
    last_claim_at: Option<Instant>,
    /// When it made the claims of about the last window, oldest first and some seconds apart.
    claim_times: VecDeque<Instant>,
    ration: Ration,
    /// When it last found that its speed could not rise as far as it has measured.
    held_back_at: Option<Instant>,
    full: Option<(Full, Instant)>,
    /// Whether it has turned an order away since it last measured itself.
    has_refused: bool,
}

/// The load of one sale under way.
pub(crate) struct Reservation {
    capacity: Arc<Capacity>,
    load: Work,
    granted: Work,
    /// As they were when it was last granted.
    basis: Option<Basis>,
}

/// What an answer's speed follows from.
#[derive(Clone, Copy)]
struct Basis {
    declared: Speed,
    rates: Option<ReplayRates>,
}

impl Basis {
    fn own_speed(self, manifest: &Manifest, lengths: Lengths) -> Option<Speed> {
        self.rates.map(|rates| rates.speed_for(manifest, lengths).min(self.declared))
    }

    fn load_of(self, manifest: &Manifest, lengths: Lengths) -> Work {
        let work = manifest.worst_move(Side::Server, lengths);
        self.own_speed(manifest, lengths).map_or(work, |speed| speed.time_for(work))
    }

    /// The most load of a run that may stop at any token. Speeds are whole numbers, so a shorter answer can have more.
    fn most_load_of(self, manifest: &Manifest, longest: Lengths) -> Work {
        let has_shorter = |output: u32| self.rates.is_some() && output > 1;
        let outputs =
            std::iter::successors(Some(longest.output), |&it| has_shorter(it).then(|| it * 4 / 5));
        outputs
            .map(|output| self.load_of(manifest, Lengths { output, ..longest }))
            .fold(Work(0), Work::max)
    }

    /// The least speed under which the cap holds `load`. Times are counted at the declared one.
    fn needed(self, settings: &GameParams, load_us: u64) -> Speed {
        let floors = if self.rates.is_some() { self.declared.floors() } else { 1 };
        settings.least_speed(Work(load_us.saturating_mul(floors)))
    }
}

impl Capacity {
    /// Declares the opening speed, unless an earlier start has declared more.
    pub async fn open(
        party: Party,
        player_runtime: PlayerRuntime<Defender>,
        speeds: Speeds,
    ) -> Self {
        let state = State {
            speeds,
            declared: Speed::FLOOR,
            pending_us: 0,
            reserved_us: 0,
            granted_us: 0,
            open_sales: 0,
            claimed_us: 0,
            last_claim_at: None,
            claim_times: VecDeque::new(),
            ration: Ration::new(&party.client().genesis().settings),
            held_back_at: None,
            full: None,
            has_refused: false,
        };
        let capacity = Self { party, player_runtime, state: state.into(), turn: Arc::default() };
        // A server that is full opens all the same, and sells once there is room.
        let needed = capacity.adjust().await;
        let mut state = capacity.state.lock();
        let (inherited, full) = (Work(state.pending_us), capacity.admit(&state, needed).err());
        state.ration.inherit(inherited);
        drop(state);
        capacity.note(full);
        capacity
    }

    /// Takes a new measurement. One that `was_beside_sales` shared the processors with them, so it can
    /// show only that the machine is faster than was thought.
    pub fn handle_measurement(&self, measured: Speeds, was_beside_sales: bool) {
        let mut state = self.state.lock();
        state.has_refused = false;
        if !was_beside_sales || measured.most > state.speeds.most {
            let rates = state
                .speeds
                .rates
                .map(|_| measured.rates.unwrap_or(ReplayRates::even(measured.most)));
            state.speeds = Speeds { rates, ..measured };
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

    /// Whether an answer of these `lengths` would be granted if nothing else were open or pending. The judge is known to
    /// have at least the speed `read`.
    pub fn could_ever_hold(&self, lengths: Lengths, read: Speed) -> bool {
        let mut state = self.state.lock();
        let best =
            Basis { declared: state.speeds.most.max(state.declared).max(read), ..state.basis() };
        let could = best.needed(self.settings(), best.most_load_of(self.manifest(), lengths).0)
            <= best.declared;
        state.has_refused |= !could;
        could
    }

    /// Whether an answer of these `lengths`, which it [could hold](Self::could_ever_hold), will be granted
    /// once other sales are over, or answers that are about to be settled.
    pub fn will_fit_soon(&self, lengths: Lengths) -> bool {
        let is_settling = self.is_settling();
        let state = self.state.lock();
        if state.pending_us == 0 {
            return self.admit(&state, Speed::FLOOR).is_ok();
        }
        let staying_us = if is_settling { 0 } else { state.pending_us };
        let load = state.basis().most_load_of(self.manifest(), lengths);
        let needed = state.basis().needed(self.settings(), staying_us.saturating_add(load.0));
        self.admit(&state, needed).is_ok()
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

    /// Goes back to the opening speed once a busy spell's answers are all settled, since that leaves its deadlines the
    /// most to spare.
    pub fn lower_speed_if_idle(self: &Arc<Self>) {
        let state = self.state.lock();
        if state.may_be_empty(self.window())
            && state.declared > state.speeds.opening
            && state.speeds.rates.is_some()
            && let Ok(turn) = self.turn.clone().try_lock_owned()
        {
            let capacity = self.clone();
            tokio::spawn(async move { drop((capacity.adjust().await, turn)) });
        }
    }

    /// Has the account read again before the next order is taken.
    pub fn doubt(&self) {
        self.state.lock().pending_us = u64::MAX;
    }

    /// Declares its own speed again, since another process with its key may have declared another.
    pub async fn take_back(&self) {
        let _turn = self.turn.lock().await;
        self.adjust().await;
    }

    /// One that holds nothing yet.
    pub fn reservation(self: &Arc<Self>) -> Reservation {
        Reservation { capacity: self.clone(), load: Work(0), granted: Work(0), basis: None }
    }

    /// Reads the account, and declares what the load calls for. Gives the speed that the load needs.
    async fn adjust(&self) -> Speed {
        let claimed_us = self.state.lock().claimed_us;
        let account = self.party.client().account(self.party.key()).await;
        let Some(account) = account else { return self.state.lock().needed(self.settings()) };
        let (needed, speed) = {
            let mut state = self.state.lock();
            let read = if state.speeds.rates.is_some() {
                account.speed.time_for(account.load)
            } else {
                account.load
            };
            state.pending_us = read.0.saturating_add(state.claimed_us - claimed_us);
            state.declared = account.speed;
            let needed = state.needed(self.settings());
            let chosen = state.choose(&account, needed);
            let speed = if state.open_sales == 0 { chosen } else { chosen.max(account.speed) };
            // While a declaration is on its way, orders must be safe at either of the two speeds.
            state.declared = speed.min(account.speed);
            (needed, speed)
        };
        if speed != account.speed {
            let is_declared = self.player_runtime.declare(&self.party, speed).await.is_ok();
            self.state.lock().declared = if is_declared { speed } else { account.speed };
        }
        needed
    }

    /// Notes whether the latest reading had room for an order.
    fn note(&self, full: Option<Full>) {
        let was =
            std::mem::replace(&mut self.state.lock().full, full.map(|why| (why, Instant::now())));
        if let (None, Some(why)) = (was, full) {
            tracing::warn!(key = %self.party.key(), "not selling: {why}");
        }
    }

    fn admit(&self, state: &State, needed: Speed) -> Result<(), Full> {
        let State { speeds: Speeds { most, measured, .. }, declared, .. } = *state;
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

    fn manifest(&self) -> &Manifest {
        &self.player_runtime.setup().manifest
    }
}

impl State {
    fn basis(&self) -> Basis {
        Basis { declared: self.declared, rates: self.speeds.rates }
    }

    /// Whether no sale is open, and the `window` of its last claim has closed.
    fn may_be_empty(&self, window: Duration) -> bool {
        self.open_sales == 0 && self.last_claim_at.is_none_or(|at| at.elapsed() > window)
    }

    fn needed(&self, settings: &GameParams) -> Speed {
        self.basis().needed(settings, self.pending_us.saturating_add(self.reserved_us))
    }

    /// Answers with speeds of their own gain nothing from a later rise, so it must come before the cap is full.
    fn is_pressed(&self) -> bool {
        self.speeds.rates.is_some() && self.ration.is_overdrawn(Work(self.reserved_us))
    }

    fn should_rise(&self) -> bool {
        self.declared < self.speeds.most
            && self.held_back_at.is_none_or(|at| at.elapsed() >= FULL_FOR)
            && self.is_pressed()
    }

    /// What to declare, if the load has `needed` so much.
    fn choose(&mut self, account: &AccountView, needed: Speed) -> Speed {
        let Speeds { opening, most, rates: Some(rates), .. } = self.speeds else {
            return self.speeds.choose(account, needed);
        };
        let wanted = if needed > self.declared || self.is_pressed() { most } else { opening };
        if account.obligations.is_empty() {
            return wanted;
        }
        // An earlier release's answers have no speed of their own, and may be of the slowest kind.
        let has_any_untimed = account.speed.time_for(account.load) > account.timed_load;
        let allowed = if has_any_untimed {
            wanted.min(Speed::new(rates.slowest().floors() / 2))
        } else {
            wanted
        };
        self.held_back_at = (allowed < wanted).then(Instant::now);
        allowed.max(account.speed)
    }
}

impl Reservation {
    /// Sets aside the load of an answer of these `lengths`, and gives a speed at which that is no shorter than its
    /// claim's will be. It waits for the judge only if the declared speed may not do.
    pub async fn extend(&mut self, lengths: Lengths) -> Result<Speed, NoRoom> {
        let granted = self.negotiate(lengths).await;
        granted.inspect_err(|_| self.capacity.state.lock().has_refused = true)
    }

    async fn negotiate(&mut self, lengths: Lengths) -> Result<Speed, NoRoom> {
        let capacity = self.capacity.clone();
        let is_decided = |it: &Result<_, _>| !matches!(it, Err(NoRoom::Full(_)));
        if let Some(decided) = self.grant_unread(lengths).filter(is_decided) {
            return decided;
        }
        let turn = capacity.turn.clone().lock_owned().await;
        if let Some(decided) = self.grant_unread(lengths).filter(is_decided) {
            return decided;
        }
        capacity.why_full().map_or(Ok(()), |why| Err(NoRoom::Full(why)))?;
        // A declaration that its order gave up on could land later, under other sales. So it is seen through.
        let adjusted = tokio::spawn(async move { (capacity.adjust().await, turn) });
        let (needed, _turn) = adjusted.await.map_err(|_| NoRoom::Full(Full::Lagging))?;
        let granted = self.grant(lengths, Some(needed));
        self.capacity.note(if let Err(NoRoom::Full(why)) = granted { Some(why) } else { None });
        granted
    }

    /// None if the speed should rise first.
    fn grant_unread(&mut self, lengths: Lengths) -> Option<Result<Speed, NoRoom>> {
        let capacity = self.capacity.clone();
        let mut state = capacity.state.lock();
        self.set(&mut state, lengths);
        let should_rise = state.should_rise();
        drop(state);
        (!should_rise).then(|| self.grant(lengths, None))
    }

    /// Opens the sale if the cap has room. A fresh reading has found what speed was `needed` when it was made. Orders that
    /// have come since have their own turns.
    fn grant(&mut self, lengths: Lengths, needed: Option<Speed>) -> Result<Speed, NoRoom> {
        let capacity = self.capacity.clone();
        let (settings, mut state) = (capacity.settings(), capacity.state.lock());
        self.set(&mut state, lengths);
        let basis = state.basis();
        let others_us = state.granted_us - self.granted.0;
        let needed = match basis.rates {
            Some(_) => {
                basis.needed(settings, state.pending_us.saturating_add(others_us + self.load.0))
            }
            None => needed.unwrap_or_else(|| state.needed(settings)),
        };
        capacity.admit(&state, needed).map_err(NoRoom::Full)?;
        // Under a shorter horizon, the even rate would be too slow to be worth waiting for.
        let is_rationed =
            basis.rates.is_some() && settings.horizon_ms >= settings.challenge_window_ms;
        if is_rationed && self.basis.is_none() && state.ration.is_overdrawn(Work(others_us)) {
            return Err(NoRoom::Rationed);
        }
        state.granted_us = others_us + self.load.0;
        self.granted = self.load;
        state.open_sales += usize::from(self.basis.replace(basis).is_none());
        let work = capacity.manifest().worst_move(Side::Server, lengths);
        let slowest = basis.rates.map(|_| Speed::new(work.0.div_ceil(self.load.0.max(1))));
        Ok(slowest.map_or(basis.declared, |it| it.min(self.speed_for(lengths))))
    }

    /// What its claim of an answer of these `lengths` is to state.
    pub fn own_speed(&self, lengths: Lengths) -> Option<Speed> {
        self.granted_basis().own_speed(self.capacity.manifest(), lengths)
    }

    /// The least speed that the judge can have for that answer.
    pub fn speed_for(&self, lengths: Lengths) -> Speed {
        self.own_speed(lengths).unwrap_or(self.granted_basis().declared)
    }

    fn granted_basis(&self) -> Basis {
        self.basis.expect("a sale runs only once its reservation is granted")
    }

    /// The sale has ended in an answer of these `lengths`.
    pub fn claim(&mut self, lengths: Lengths) {
        let capacity = self.capacity.clone();
        let load = self.granted_basis().load_of(capacity.manifest(), lengths);
        let mut state = capacity.state.lock();
        state.pending_us = state.pending_us.saturating_add(load.0);
        state.claimed_us += load.0;
        let now = Instant::now();
        state.last_claim_at = Some(now);
        state.claim_times.pop_front_if(|at| now - *at > capacity.window() + SOON);
        if state.claim_times.back().is_none_or(|&at| now - at > SOON / 10) {
            state.claim_times.push_back(now);
        }
        state.ration.add_claim(load);
        self.release(&mut state);
    }

    fn set(&mut self, state: &mut State, lengths: Lengths) {
        let load = state.basis().most_load_of(self.capacity.manifest(), lengths);
        state.reserved_us = state.reserved_us - self.load.0 + load.0;
        self.load = load;
    }

    fn release(&mut self, state: &mut State) {
        state.reserved_us -= std::mem::take(&mut self.load).0;
        state.granted_us -= std::mem::take(&mut self.granted).0;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let capacity = self.capacity.clone();
        let mut state = capacity.state.lock();
        self.release(&mut state);
        state.open_sales -= usize::from(self.basis.is_some());
    }
}
