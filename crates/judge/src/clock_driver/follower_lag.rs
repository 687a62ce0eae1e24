//! Whether a replica serves its parties at the guaranteed rates.
//!
//! A party that cannot reach the leader has only a follower to take its moves, and no party can make a move
//! before some replica has read it the answer's tokens. So a replica keeps debts for each party: the log time
//! for which its batches, or its reads, have waited there, less what their service has paid for.
//! While some debt is too large, or its port is slow to read, the replica is **behind**. Debts outlast
//! idle moments, or a replica that always answered just in time could serve a fraction of the rate.

use std::collections::BTreeMap;
use std::iter;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{LogTime, PartyKey, TrafficClass};

use crate::clock::PortId;
use crate::clock::followers::Lag;
use crate::state::Machine;

/// A replica that has got nowhere with what it owes for this long is stuck, and not just busy.
const STUCK: Duration = Duration::from_secs(1);

/// A replica remembers for so long that it has kept a read waiting. A party asks only one or two at a time, so the
/// others could not otherwise say that they would do no better.
const SLOW_FOR: Duration = Duration::from_secs(60);

/// What a key is guaranteed. Each has a debt of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Service {
    /// One traffic class of a bonded party. With no class, a buyer's proofs of equivocation.
    Batches(Option<TrafficClass>),
    /// A bonded party's reads of tokens, and of the moves that it owes.
    Reads,
}

type Flow = (PartyKey, Service);

/// Whom a port reads from. Each kind waits in a queue of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reader {
    /// A party with a stake.
    Bonded,
    /// A key with an account and no stake.
    Buyer,
}

/// A handle on a replica's debts. Clones are the same debts.
#[derive(Clone)]
pub(crate) struct FollowerLag {
    machine: Arc<Machine>,
    state: Arc<Mutex<State>>,
}

struct State {
    debts: BTreeMap<Flow, Debt>,
    /// When any batch, and any read, last got on. A replica may be stuck with either while it serves the other.
    served_at: [Instant; 2],
    /// When a read last ended that had taken far longer than it paid for.
    slow_read_at: Option<Instant>,
    /// When each queue of a port last said that it is behind, if it is.
    slow_reads: BTreeMap<(PortId, Reader), Option<Instant>>,
}

struct Debt {
    waiting: usize,
    /// Negative while the flow has been served ahead of its guarantee.
    owed_ms: i64,
    counted: LogTime,
}

/// One batch at a follower, or one read. Dropping it pays its flow's debt, even if it was only withdrawn.
pub(crate) struct Wait {
    lag: FollowerLag,
    flow: Flow,
    paid_ms: i64,
    began_at: Instant,
}

impl Service {
    fn kind(self) -> usize {
        usize::from(self == Self::Reads)
    }
}

impl FollowerLag {
    pub fn new(machine: Arc<Machine>) -> Self {
        let state = State {
            debts: [].into(),
            served_at: [Instant::now(); 2],
            slow_read_at: None,
            slow_reads: [].into(),
        };
        Self { machine, state: Arc::new(state.into()) }
    }

    /// A batch or a query has come, whose service will pay for `paid_ms` of log time.
    pub fn wait(&self, flow: Flow, paid_ms: u64) -> Wait {
        let now = self.machine.now();
        let debts = &mut self.state.lock().debts;
        let debt = debts.entry(flow).or_insert(Debt { waiting: 0, owed_ms: 0, counted: now });
        debt.count(now);
        debt.waiting += 1;
        Wait { lag: self.clone(), flow, paid_ms: paid_ms as i64, began_at: Instant::now() }
    }

    pub(super) fn note_reads(&self, port: PortId, reader: Reader, is_behind: bool) {
        self.state.lock().slow_reads.insert((port, reader), is_behind.then(Instant::now));
    }

    pub(super) fn is_behind(&self) -> bool {
        self.arrears().contains(&true) || self.is_slow_to_read()
    }

    /// Whether it gets on with none of the things that it is behind with.
    pub(super) fn is_stuck(&self) -> bool {
        !self.is_slow_to_read() && !self.is_working_off(self.arrears())
    }

    pub(super) fn owes_reads(&self) -> bool {
        self.arrears()[Service::Reads.kind()]
    }

    pub(super) fn has_read_slowly(&self) -> bool {
        self.state.lock().slow_read_at.is_some_and(|at| at.elapsed() < SLOW_FOR)
    }

    /// The leader's own lag. Its port and its batches hold log time by themselves.
    pub(super) fn as_leader(&self) -> Lag {
        let owes_reads = self.owes_reads();
        let is_stuck = !self.is_working_off([false, owes_reads]);
        Lag { is_behind: owes_reads, is_stuck, owes_reads, has_read_slowly: self.has_read_slowly() }
    }

    fn is_working_off(&self, arrears: [bool; 2]) -> bool {
        let served_at = self.state.lock().served_at;
        iter::zip(arrears, served_at).any(|(is_owed, at)| is_owed && at.elapsed() <= STUCK)
    }

    /// A port that has stopped reporting is stuck, and no move is known to wait there.
    fn is_slow_to_read(&self) -> bool {
        self.state.lock().slow_reads.values().flatten().any(|at| at.elapsed() <= STUCK)
    }

    /// Whether it owes any party too much of each kind of service.
    fn arrears(&self) -> [bool; 2] {
        let params = &self.machine.genesis.settings;
        let now = self.machine.now();
        let debts = &mut self.state.lock().debts;
        debts.retain(|_, it| it.waiting > 0 || now.since(it.counted) < params.response_window_ms);
        let mut arrears = [false; 2];
        for ((_, service), debt) in debts.iter_mut().filter(|(_, debt)| debt.waiting > 0) {
            debt.count(now);
            arrears[service.kind()] |= debt.owed_ms > params.tolerated_lag_ms() as i64;
        }
        arrears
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

impl Wait {
    /// It has passed a stage, which shows that this replica is not stuck.
    pub fn note_progress(&self) {
        self.lag.state.lock().served_at[self.flow.1.kind()] = Instant::now();
    }

    /// Its service has turned out to be worth `paid_ms`, if that is more than was known.
    pub fn raise_to(&mut self, paid_ms: u64) {
        self.paid_ms = self.paid_ms.max(paid_ms as i64);
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        let FollowerLag { machine, state } = &self.lag;
        let now = machine.now();
        let State { debts, slow_read_at, .. } = &mut *state.lock();
        let paid = Duration::from_millis(self.paid_ms as u64);
        if self.flow.1 == Service::Reads && self.began_at.elapsed() > STUCK + paid {
            *slow_read_at = Some(Instant::now());
        }
        let debt = debts.get_mut(&self.flow).expect("a debt is kept while anything waits");
        debt.count(now);
        debt.waiting -= 1;
        // An overload that is over must not pause the clock for long, nor service be saved up for one.
        let most_ms = machine.genesis.settings.response_window_ms as i64;
        debt.owed_ms = debt.owed_ms.min(debt.owed_ms.clamp(0, most_ms) - self.paid_ms);
    }
}
