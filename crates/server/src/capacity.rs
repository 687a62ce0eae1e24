//! Whether the judge's cap has room for one more claim.
//!
//! The judge refuses a claim that would take its server's load past the declared speed times the
//! horizon. By then the run has been made for nothing. So each order sets aside its load first, and
//! the server raises its speed if that is needed and it has the speed to spare.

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
    pub speeds: Mutex<Speeds>,
    state: Mutex<State>,
    /// Held while the account is read and the speed is changed.
    turn: tokio::sync::Mutex<()>,
}

/// Claims that land while the account is being read may be counted twice, but are never missed.
#[derive(Default)]
struct State {
    declared: Speed,
    /// The load as last read, and that of the claims since.
    pending_us: u64,
    /// That of the sales under way.
    reserved_us: u64,
    /// That of all its claims.
    claimed_us: u64,
    full: Option<(Full, Instant)>,
}

/// The load of one sale under way.
pub(crate) struct Reservation<'a> {
    capacity: &'a Capacity,
    load: Work,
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
            turn: ().into(),
        };
        // A server that is full opens all the same, and sells once there is room.
        let _ = capacity.adjust().await;
        capacity
    }

    /// The speed that the judge has for it.
    pub fn declared(&self) -> Speed {
        self.state.lock().declared
    }

    /// Why it has just turned an order away, if it has.
    pub fn why_full(&self) -> Option<Full> {
        self.state.lock().full.filter(|(_, at)| at.elapsed() < FULL_FOR).map(|(why, _)| why)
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
    pub async fn reserve(&self, load: Work) -> Result<Reservation<'_>, Full> {
        self.state.lock().reserved_us += load.0;
        let reservation = Reservation { capacity: self, load };
        if self.check().is_err() {
            let _turn = self.turn.lock().await;
            if self.check().is_err() {
                self.why_full().map_or(Ok(()), Err)?;
                self.adjust().await?;
            }
        }
        Ok(reservation)
    }

    /// Reads the account, and declares what the load calls for.
    async fn adjust(&self) -> Result<(), Full> {
        let claimed_us = self.state.lock().claimed_us;
        let Some(account) = self.party.client().account(self.party.key()).await else {
            return self.check();
        };
        let needed = {
            let mut state = self.state.lock();
            state.pending_us = account.load.0.saturating_add(state.claimed_us - claimed_us);
            state.declared = account.speed;
            state.needed(self.settings())
        };
        let speed = self.speeds.lock().choose(&account, needed);
        if speed < account.speed {
            // No order may count on the old speed while the new one is on its way.
            self.state.lock().declared = speed;
        }
        if speed != account.speed {
            let is_declared = self.player_runtime.declare(&self.party, speed).await.is_ok();
            self.state.lock().declared = if is_declared { speed } else { account.speed };
        }
        // Orders that have come meanwhile have their own turns.
        let verdict = self.admit(self.declared(), needed);
        let was = std::mem::replace(
            &mut self.state.lock().full,
            verdict.err().map(|why| (why, Instant::now())),
        );
        if let (None, Err(why)) = (was, verdict) {
            tracing::warn!(key = %self.party.key(), "not selling: {why}");
        }
        verdict
    }

    fn check(&self) -> Result<(), Full> {
        let state = self.state.lock();
        self.admit(state.declared, state.needed(self.settings()))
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
    /// The sale has ended in a claim with this load.
    pub fn claim(self, load: Work) {
        let mut state = self.capacity.state.lock();
        state.pending_us = state.pending_us.saturating_add(load.0);
        state.claimed_us += load.0;
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.capacity.state.lock().reserved_us -= self.load.0;
    }
}
