//! The guaranteed rate, for batches that are still at a follower.
//!
//! A party that cannot reach the leader has no other way in. So a follower counts the log time for
//! which each flow's batches wait there, less what their service has paid for. While it owes some flow
//! too much it is **behind**, and says so in its path probes. Debts outlast pauses,
//! or a follower that always answered just in time could serve a fraction of the rate.
//!
//! It is behind too while its [port](Port) is slow to read them.
//!
//! Any two followers may be sick, and their parties go elsewhere only as log time passes. So the leader
//! waits for one or two only while they keep serving, and they can slow it only so far.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{LogTime, PartyKey, TrafficClass};
use tollgate_wire::REPLICAS;

use crate::state::Machine;

/// A follower that has served no flow with a guarantee for this long is stuck, and not just busy.
const STUCK: Duration = Duration::from_secs(1);
/// For each part of log time, a minority of followers may hold the clock for so many.
const HELD_PER_RUN: u32 = 9;
/// And for no longer at once. After a second the ticker would take it for a stall, and add a grace.
const LONGEST_HOLD: Duration = Duration::from_millis(800);

/// One lane of a bonded party, or with none the contradictions of a buyer.
type Flow = (PartyKey, Option<TrafficClass>);

/// A handle on a follower's debts. Clones are the same debts.
#[derive(Clone)]
pub(crate) struct Backlog {
    machine: Arc<Machine>,
    state: Arc<Mutex<State>>,
}

struct State {
    debts: BTreeMap<Flow, Debt>,
    served_at: Instant,
    /// For each [`Port`] that is behind, when it last said so.
    ports: Vec<Option<Instant>>,
}

/// One of the lines in which bytes wait to be read.
pub(crate) struct Port(Backlog, usize);

struct Debt {
    waiting: usize,
    /// Negative while the flow has been served ahead of its guarantee.
    owed_ms: i64,
    counted: LogTime,
}

/// One batch at a follower. Dropping it pays its flow, which may only have withdrawn it.
pub(crate) struct Wait {
    backlog: Backlog,
    flow: Flow,
    paid_ms: i64,
}

impl Backlog {
    pub fn new(machine: Arc<Machine>) -> Self {
        let state = State { debts: BTreeMap::new(), served_at: Instant::now(), ports: vec![] };
        Self { machine, state: Arc::new(state.into()) }
    }

    /// A batch has been read, whose service will pay for `paid_ms` of log time.
    pub fn wait(&self, flow: Flow, paid_ms: u64) -> Wait {
        let (now, mut state) = (self.machine.now(), self.state.lock());
        let debt = state.debts.entry(flow).or_insert(Debt { waiting: 0, owed_ms: 0, counted: now });
        debt.count(now);
        debt.waiting += 1;
        Wait { backlog: self.clone(), flow, paid_ms: paid_ms as i64 }
    }

    pub fn port(&self) -> Port {
        let ports = &mut self.state.lock().ports;
        ports.push(None);
        Port(self.clone(), ports.len() - 1)
    }

    pub fn is_behind(&self) -> bool {
        self.owes_batches() || self.is_slow_to_read()
    }

    /// A port that says nothing is stuck, and no move is known to wait there.
    fn is_slow_to_read(&self) -> bool {
        self.state.lock().ports.iter().flatten().any(|at| at.elapsed() <= STUCK)
    }

    fn owes_batches(&self) -> bool {
        let (settings, now) = (&self.machine.genesis.settings, self.machine.now());
        let debts = &mut self.state.lock().debts;
        debts.retain(|_, it| it.waiting > 0 || now.since(it.counted) < settings.response_window_ms);
        debts.values_mut().filter(|debt| debt.waiting > 0).any(|debt| {
            debt.count(now);
            debt.owed_ms > settings.tolerated_lag_ms() as i64
        })
    }

    pub fn is_stuck(&self) -> bool {
        !self.is_slow_to_read() && self.state.lock().served_at.elapsed() > STUCK
    }
}

impl Port {
    pub fn note(&self, is_behind: bool) {
        self.0.state.lock().ports[self.1] = is_behind.then(Instant::now);
    }
}

impl Debt {
    fn count(&mut self, now: LogTime) {
        let owed_ms = self.owed_ms + now.since(self.counted) as i64;
        // No more comes to be owed while nothing waits.
        self.owed_ms = if self.waiting > 0 { owed_ms } else { owed_ms.min(self.owed_ms.max(0)) };
        self.counted = self.counted.max(now);
    }
}

impl Wait {
    /// The batch has got on, which shows that this follower is not stuck.
    pub fn note_progress(&self) {
        self.backlog.state.lock().served_at = Instant::now();
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        let Backlog { machine, state } = &self.backlog;
        let (now, mut state) = (machine.now(), state.lock());
        let debt = state.debts.get_mut(&self.flow).expect("a debt with a wait is kept");
        debt.count(now);
        debt.waiting -= 1;
        // An overload that is over must not hold the clock for long, nor service be saved up for one.
        let most_ms = machine.genesis.settings.response_window_ms as i64;
        debt.owed_ms = debt.owed_ms.min(debt.owed_ms.clamp(0, most_ms) - self.paid_ms);
    }
}

/// How many followers are behind.
#[derive(Clone, Copy)]
pub(crate) struct Laggards {
    pub all: usize,
    /// Those of them that are not stuck.
    pub busy: usize,
}

/// How long a leader may yet hold the clock for a minority of followers.
pub(crate) struct LagBudget {
    left: Duration,
    was_holding: bool,
    updated: (Instant, LogTime),
}

impl LagBudget {
    pub fn new() -> Self {
        Self { left: LONGEST_HOLD, was_holding: false, updated: (Instant::now(), LogTime(0)) }
    }

    /// Whether to hold the clock from `now` until the next call.
    pub fn holds(&mut self, now: LogTime, laggards: Laggards) -> bool {
        let (at, then) = std::mem::replace(&mut self.updated, (Instant::now(), now));
        let spent = if self.was_holding { at.elapsed() } else { Duration::ZERO };
        let earned = Duration::from_millis(now.since(then)) * HELD_PER_RUN;
        self.left = (self.left + earned).saturating_sub(spent).min(LONGEST_HOLD);
        self.was_holding = laggards.busy > 0 && !self.left.is_zero();
        self.was_holding || laggards.all > REPLICAS / 2
    }
}
