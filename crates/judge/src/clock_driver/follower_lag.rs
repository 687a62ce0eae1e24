//! Whether a follower serves its parties' moves at the guaranteed rate.
//!
//! A party that cannot reach the leader has no other way in. So a follower keeps a debt for each
//! party: the log time for which its batches have waited there, less what their service has paid for.
//! While some debt is too large, or its port is slow to read, the follower is **behind**. Debts outlast
//! idle moments, or a follower that always answered just in time could serve a fraction of the rate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{LogTime, PartyKey, TrafficClass};

use crate::clock::PortId;
use crate::state::Machine;

/// A follower that has served no guaranteed batch for this long is stuck, and not just busy.
const STUCK: Duration = Duration::from_secs(1);

/// One traffic class of a bonded party. With no class, a buyer's proofs of equivocation.
type Flow = (PartyKey, Option<TrafficClass>);

/// Whom a port reads from. Each kind waits in a queue of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reader {
    /// A party with a stake.
    Bonded,
    /// A key with an account and no stake.
    Buyer,
}

/// A handle on a follower's debts. Clones are the same debts.
#[derive(Clone)]
pub(crate) struct FollowerLag {
    machine: Arc<Machine>,
    state: Arc<Mutex<State>>,
}

struct State {
    debts: BTreeMap<Flow, Debt>,
    served_at: Instant,
    /// When each queue of a port last said that it is behind, if it is.
    slow_reads: BTreeMap<(PortId, Reader), Option<Instant>>,
}

struct Debt {
    waiting: usize,
    /// Negative while the flow has been served ahead of its guarantee.
    owed_ms: i64,
    counted: LogTime,
}

/// One batch at a follower. Dropping it pays its flow's debt, even if the batch was only withdrawn.
pub(crate) struct WaitingBatch {
    lag: FollowerLag,
    flow: Flow,
    paid_ms: i64,
}

impl FollowerLag {
    pub fn new(machine: Arc<Machine>) -> Self {
        let state = State { debts: [].into(), served_at: Instant::now(), slow_reads: [].into() };
        Self { machine, state: Arc::new(state.into()) }
    }

    /// A batch has been read, whose service will pay for `paid_ms` of log time.
    pub fn wait(&self, flow: Flow, paid_ms: u64) -> WaitingBatch {
        let now = self.machine.now();
        let debts = &mut self.state.lock().debts;
        let debt = debts.entry(flow).or_insert(Debt { waiting: 0, owed_ms: 0, counted: now });
        debt.count(now);
        debt.waiting += 1;
        WaitingBatch { lag: self.clone(), flow, paid_ms: paid_ms as i64 }
    }

    pub(super) fn note_reads(&self, port: PortId, reader: Reader, is_behind: bool) {
        self.state.lock().slow_reads.insert((port, reader), is_behind.then(Instant::now));
    }

    pub(super) fn is_behind(&self) -> bool {
        self.owes_batches() || self.is_slow_to_read()
    }

    pub(super) fn is_stuck(&self) -> bool {
        !self.is_slow_to_read() && self.state.lock().served_at.elapsed() > STUCK
    }

    /// A port that has stopped reporting is stuck, and no move is known to wait there.
    fn is_slow_to_read(&self) -> bool {
        self.state.lock().slow_reads.values().flatten().any(|at| at.elapsed() <= STUCK)
    }

    fn owes_batches(&self) -> bool {
        let params = &self.machine.genesis.settings;
        let now = self.machine.now();
        let debts = &mut self.state.lock().debts;
        debts.retain(|_, it| it.waiting > 0 || now.since(it.counted) < params.response_window_ms);
        debts.values_mut().filter(|debt| debt.waiting > 0).any(|debt| {
            debt.count(now);
            debt.owed_ms > params.tolerated_lag_ms() as i64
        })
    }
}

impl Debt {
    fn count(&mut self, now: LogTime) {
        let owed_ms = self.owed_ms + now.since(self.counted) as i64;
        // While nothing waits, service given in advance runs out but no debt grows.
        self.owed_ms = if self.waiting > 0 { owed_ms } else { owed_ms.min(self.owed_ms.max(0)) };
        self.counted = self.counted.max(now);
    }
}

impl WaitingBatch {
    /// The batch has passed a stage, which shows that this follower is not stuck.
    pub fn note_progress(&self) {
        self.lag.state.lock().served_at = Instant::now();
    }
}

impl Drop for WaitingBatch {
    fn drop(&mut self) {
        let FollowerLag { machine, state } = &self.lag;
        let now = machine.now();
        let debts = &mut state.lock().debts;
        let debt = debts.get_mut(&self.flow).expect("a debt is kept while a batch waits");
        debt.count(now);
        debt.waiting -= 1;
        // An overload that is over must not pause the clock for long, nor service be saved up for one.
        let most_ms = machine.genesis.settings.response_window_ms as i64;
        debt.owed_ms = debt.owed_ms.min(debt.owed_ms.clamp(0, most_ms) - self.paid_ms);
    }
}
