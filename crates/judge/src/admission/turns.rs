//! The stage in which batches wait to be checked: this replica's parties', and at the leader the followers'.
//!
//! A thread takes a *turn*: it checks all that is waiting together, so that signatures fill the verifier's
//! lanes. A quiet judge checks a batch at once, and a busy one waits for the next [`Beat`]. A batch that has a
//! deadline waits for no beat, and for no later batch.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tollgate_protocol::{Refusal, all_valid};
use tollgate_segments::Id;

use super::checked::Proposable;
use super::precheck::{self, Prechecked, Received};
use super::queue::{BatchQueue, Flow, Lane};
use super::request::{Request, is_stale};
use crate::consensus::raft::Leadership;
use crate::host::{Cpu, Job, Pool};
use crate::payloads::{Beat, Gathering};
use crate::state::Machine;

/// A turn is closed once it has this much [cost](tollgate_protocol::Batch::cost): about a millisecond of
/// claims. A move may have to wait for one turn.
const TURN_COST: u64 = 512 << 10;

pub enum Unchecked {
    /// A party's batch.
    Own(Box<Request>, Received),
    /// One that a follower says that it has checked.
    Forwarded(Proposable),
}

pub enum Verdict {
    /// None if a later term than the batch's has begun.
    Own(Box<Request>, Option<Result<Prechecked, Refusal>>),
    /// With the ids of the payloads that it needs.
    Forwarded(Proposable, Result<Vec<Id>, Refusal>),
}

pub struct Turns {
    pub queue: BatchQueue<Unchecked>,
    gathering: Gathering,
    schedule: Mutex<Schedule>,
    verdicts: mpsc::UnboundedSender<Vec<Verdict>>,
    machine: Arc<Machine>,
    cpu: Arc<dyn Cpu>,
    leadership: watch::Receiver<Leadership>,
}

#[derive(Default)]
struct Schedule {
    /// Whether the batches with no deadline have gathered for long enough.
    is_beat_due: bool,
    /// Only one turn waits for a thread at a time, so no flood of batches is ahead of an entry's check.
    is_turn_waiting: bool,
}

impl Unchecked {
    fn flow_and_cost(&self) -> (Flow, u64) {
        match self {
            Self::Own(request, ..) => (request.flow, request.cost),
            Self::Forwarded(forwarded) => (forwarded.batch.flow, forwarded.batch.stated_cost()),
        }
    }
}

impl Turns {
    /// Also returns the way by which each turn's verdicts come.
    pub fn new(
        machine: Arc<Machine>,
        beat: Arc<Beat>,
        cpu: Arc<dyn Cpu>,
        leadership: watch::Receiver<Leadership>,
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<Vec<Verdict>>) {
        let (verdicts, received) = mpsc::unbounded_channel();
        let (queue, schedule) = Default::default();
        let gathering = Gathering::new(beat);
        let turns = Self { queue, gathering, schedule, verdicts, machine, cpu, leadership };
        (Arc::new(turns), received)
    }

    /// Queues `batches`, which all come from parties or all from one follower, and sees that they get a turn.
    pub fn push(self: &Arc<Self>, batches: impl IntoIterator<Item = Unchecked>) {
        let mut untimed_from = None;
        for batch in batches {
            let (whereabouts, follower) = match &batch {
                Unchecked::Own(request, ..) => (request.whereabouts.clone(), None),
                Unchecked::Forwarded(it) => (it.whereabouts.clone(), Some(it.fate.source)),
            };
            let (flow, cost) = batch.flow_and_cost();
            whereabouts.note(|| self.queue.push(flow, cost, batch));
            untimed_from = untimed_from.or((!flow.is_timed()).then_some(follower));
        }
        self.start_turn_if_due(untimed_from.is_some_and(|follower| match follower {
            Some(follower) => self.gathering.is_due_from(follower),
            None => self.gathering.is_due_from_party(),
        }));
    }

    /// Starts the turns that wait for a beat. It never returns.
    pub async fn keep_beat(self: Arc<Self>) {
        loop {
            self.gathering.alarm().await;
            self.start_turn_if_due(true);
        }
    }

    fn start_turn_if_due(self: &Arc<Self>, has_beat_come: bool) {
        let mut schedule = self.schedule.lock();
        schedule.is_beat_due =
            (schedule.is_beat_due || has_beat_come) && self.queue.has(Lane::Untimed);
        let is_due =
            schedule.is_beat_due || self.queue.cost() >= TURN_COST || self.queue.has(Lane::Timed);
        if is_due && !std::mem::replace(&mut schedule.is_turn_waiting, true) {
            drop(schedule);
            let turns = self.clone();
            self.cpu.spawn_with_result(Pool::Signatures, Box::new(move || turns.take_turn()));
        }
    }

    fn take_turn(self: Arc<Self>) -> Job {
        let (mut batches, mut taken) = (vec![], 0);
        while taken < TURN_COST
            && let Some(batch) = self.queue.pop()
        {
            let (flow, cost) = batch.flow_and_cost();
            batches.push(batch);
            // A follower may have stated any cost.
            taken += cost.max(tollgate_protocol::Batch::SIGNATURE_COST);
            if flow.is_timed() {
                break;
            }
        }
        self.schedule.lock().is_turn_waiting = false;
        self.start_turn_if_due(false);
        let verdicts = self.check(batches);
        Box::new(move || drop(self.verdicts.send(verdicts)))
    }

    fn check(&self, batches: Vec<Unchecked>) -> Vec<Verdict> {
        let machine = &*self.machine;
        let term = self.leadership.borrow().term;
        let mut signatures = vec![];
        let gather = |batch: Unchecked| {
            let first = signatures.len();
            let ids = match &batch {
                Unchecked::Own(request, ..) if is_stale(request.term, term) => Ok(vec![]),
                Unchecked::Own(_, batch) => {
                    precheck::gather_signatures(machine, &batch.signed, &mut signatures);
                    Ok(vec![])
                }
                Unchecked::Forwarded(it) => it.batch.check_again(machine, &mut signatures),
            };
            (batch, ids, first..signatures.len())
        };
        let gathered = Vec::from_iter(batches.into_iter().map(gather));
        let are_valid = machine.verify(&signatures);
        let verdicts = gathered.into_iter().map(|(batch, ids, own)| match batch {
            Unchecked::Own(request, ..) if is_stale(request.term, term) => {
                Verdict::Own(request, None)
            }
            Unchecked::Own(request, batch) => {
                let checked = precheck::check(machine, batch, request.flow, &are_valid[own]);
                Verdict::Own(request, Some(checked))
            }
            Unchecked::Forwarded(it) => Verdict::Forwarded(it, all_valid(&are_valid[own]).and(ids)),
        });
        verdicts.collect()
    }
}
