//! Whether the judge's cap has room for one more claim.
//!
//! The judge refuses a claim that would take its server's load past the declared speed times the
//! horizon. By then the run has been made for nothing. So each order sets aside its load first, and
//! the server raises its speed if that is needed and it has the speed to spare.
//!
//! The judge knows nothing of a run until its claim, and so would let the speed be lowered under it. The
//! claim would then need more collateral than was set aside, or pass the cap. So the speed only rises while any sale is open.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_client::Party;
use tollgate_player_runtime::{Defender, PlayerRuntime, Speeds};
use tollgate_protocol::{GameParams, Speed, Work};

/// How long a server that is full stays so before it asks the judge again.
pub(crate) const FULL_FOR: Duration = Duration::from_secs(1);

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
    /// It has been started on a slower machine, or on a GPU without the standby that it had.
    #[error(
        "it has declared a speed of {declared}, and measures only {measured}; its pending answers \
         are at risk, so move it back to a machine as fast as before, with any standby that it had"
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
#[derive(Default)]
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
    full: Option<(Full, Instant)>,
}

/// The load of one sale under way.
pub(crate) struct Reservation<'a> {
    capacity: &'a Capacity,
    load: Work,
    /// The declared speed when it was granted. The speed is no lower at its claim.
    speed: Option<Speed>,
}

impl Capacity {
    /// Declares the opening speed, unless an earlier start has declared more.
    pub async fn open(
        party: Party,
        player_runtime: PlayerRuntime<Defender>,
        speeds: Speeds,
    ) -> Self {
        let capacity = Self {
            party,
            player_runtime,
            speeds: speeds.into(),
            state: Mutex::default(),
            turn: Arc::default(),
        };
        // A server that is full opens all the same, and sells once there is room.
        let _ = capacity.adjust().await;
        capacity
    }

    /// Takes a new measurement. One that `was_beside_sales` shared the processors with them, so it can
    /// show only that the machine is faster than was thought.
    pub fn handle_measurement(&self, measured: Speeds, was_beside_sales: bool) {
        let mut speeds = self.speeds.lock();
        if !was_beside_sales || measured.most > speeds.most {
            *speeds = measured;
        }
    }

    /// Why it has just turned an order away, if it has.
    pub fn why_full(&self) -> Option<Full> {
        self.state.lock().full.filter(|(_, at)| at.elapsed() < FULL_FOR).map(|(why, _)| why)
    }

    /// Whether `load` would be granted if no other sale were under way.
    pub fn would_fit_alone(&self, load: Work) -> bool {
        let state = self.state.lock();
        let needed = self.settings().least_speed(Work(state.pending_us.saturating_add(load.0)));
        self.admit(state.declared, needed).is_ok()
    }

    /// Has the account read again before the next order is taken.
    pub fn doubt(&self) {
        self.state.lock().pending_us = u64::MAX;
    }

    /// Declares its own speed again, since another process with its key may have declared another.
    pub async fn take_back(&self) {
        let _turn = self.turn.lock().await;
        let _ = self.adjust().await;
    }

    /// Sets `load` aside. It waits for the judge only if the declared speed may be too low.
    pub async fn reserve(self: &Arc<Self>, load: Work) -> Result<Reservation<'_>, Full> {
        self.state.lock().reserved_us += load.0;
        let mut reservation = Reservation { capacity: self, load, speed: None };
        if reservation.grant(None).is_ok() {
            return Ok(reservation);
        }
        let turn = self.turn.clone().lock_owned().await;
        if reservation.grant(None).is_ok() {
            return Ok(reservation);
        }
        self.why_full().map_or(Ok(()), Err)?;
        // A declaration that its order gave up on could land later, under other sales. So it is seen through.
        let capacity = self.clone();
        let adjusted = tokio::spawn(async move { (capacity.adjust().await, turn) });
        let (needed, _turn) = adjusted.await.map_err(|_| Full::Lagging)?;
        reservation.grant(Some(needed?)).map(|()| reservation)
    }

    /// Reads the account, and declares what the load calls for. Gives the speed that the load needs.
    async fn adjust(&self) -> Result<Speed, Full> {
        let claimed_us = self.state.lock().claimed_us;
        let account = self.party.client().account(self.party.key()).await;
        let Some(account) = account else { return Ok(self.state.lock().needed(self.settings())) };
        let (needed, speed) = {
            let mut state = self.state.lock();
            state.pending_us = account.load.0.saturating_add(state.claimed_us - claimed_us);
            let needed = state.needed(self.settings());
            let chosen = self.speeds.lock().choose(&account, needed);
            let speed = if state.open_sales > 0 { chosen.max(account.speed) } else { chosen };
            // While a declaration is on its way, orders may count only on the lower of the two speeds.
            state.declared = speed.min(account.speed);
            (needed, speed)
        };
        if speed != account.speed {
            let is_declared = self.player_runtime.declare(&self.party, speed).await.is_ok();
            self.state.lock().declared = if is_declared { speed } else { account.speed };
        }
        // Orders that have come meanwhile have their own turns.
        let declared = self.state.lock().declared;
        let verdict = self.admit(declared, needed);
        let was = std::mem::replace(
            &mut self.state.lock().full,
            verdict.err().map(|why| (why, Instant::now())),
        );
        if let (None, Err(why)) = (was, verdict) {
            tracing::warn!(key = %self.party.key(), "not selling: {why}");
        }
        verdict.map(|()| needed)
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
    fn needed(&self, settings: &GameParams) -> Speed {
        settings.least_speed(Work(self.pending_us.saturating_add(self.reserved_us)))
    }
}

impl Reservation<'_> {
    /// Opens the sale if the declared speed is at least `needed`, which by default covers all that is set aside.
    fn grant(&mut self, needed: Option<Speed>) -> Result<(), Full> {
        let mut state = self.capacity.state.lock();
        let needed = needed.unwrap_or_else(|| state.needed(self.capacity.settings()));
        self.capacity.admit(state.declared, needed)?;
        state.open_sales += 1;
        self.speed = Some(state.declared);
        Ok(())
    }

    /// The least speed that the judge can have for the server at this sale's claim.
    pub fn speed(&self) -> Speed {
        self.speed.expect("only a granted reservation is handed out")
    }

    /// The sale has ended in a claim with this load.
    pub fn claim(self, load: Work) {
        let mut state = self.capacity.state.lock();
        state.pending_us = state.pending_us.saturating_add(load.0);
        state.claimed_us += load.0;
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut state = self.capacity.state.lock();
        state.reserved_us -= self.load.0;
        state.open_sales -= usize::from(self.speed.is_some());
    }
}
