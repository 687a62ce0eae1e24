//! The leader's side: admitted batches and ticks become entries.

use std::collections::{BTreeMap, VecDeque};
use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::ClientWriteResult;
use openraft::type_config::alias::CommittedLeaderIdOf;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::{Instant, sleep_until};
use tollgate_protocol::encode;
use tollgate_rules::Entry;

use super::admission::Admission;
use super::pipeline::{ENTRY_WEIGHT, Pipeline};
use super::{Checked, Fate};
use crate::ReplicaId;
use crate::raft::{Commands, Landing, Leadership, Raft, Responder, Types};
use crate::state::{Command, Machine};
use crate::ticker::Ticker;

/// An entry that is not full follows the last no sooner than this. Each costs four round trips and
/// five flushes, whatever it holds.
const SPACING: Duration = Duration::from_millis(2);
/// With less than this in flight the judge has time to spare, and halves the spacing.
const LIGHT_WEIGHT: usize = ENTRY_WEIGHT / 16;
/// How often the tick rule is consulted when nothing else happens.
const POLL: Duration = Duration::from_millis(4);
/// How many ticks of no length an entry carries while the rules have chores.
const CHORE_TICKS: usize = 8;
/// About how long full lanes take to make room.
const RETRY_AFTER_MS: u32 = 50;

#[derive(Clone)]
pub struct Sequencer(Arc<Shared>);

struct Shared {
    admission: Mutex<Admission<Waiting>>,
    arrivals: Arc<Mutex<Arrivals>>,
    admitted: Notify,
    /// When the proposer means to look again. Its timer can be over a millisecond late.
    again_at: Mutex<Instant>,
    machine: Arc<Machine>,
}

struct Waiting {
    command: Vec<u8>,
    weight: usize,
    fate: oneshot::Sender<Fate>,
    _ticket: Option<Ticket>,
}

/// When each move or challenge that is not yet in the log reached this replica, oldest first.
#[derive(Default)]
struct Arrivals {
    times: BTreeMap<u64, Instant>,
    next: u64,
}

/// Holds back every tick that falls due after it was taken.
pub struct Ticket {
    arrivals: Arc<Mutex<Arrivals>>,
    number: u64,
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.arrivals.lock().times.remove(&self.number);
    }
}

impl Sequencer {
    pub fn new(machine: Arc<Machine>, lane_room: usize) -> Self {
        Self(Arc::new(Shared {
            admission: Admission::new(lane_room).into(),
            arrivals: Arc::default(),
            admitted: Notify::new(),
            again_at: Instant::now().into(),
            machine,
        }))
    }

    /// Taken when a batch arrives, so that time spent waiting for a signature check is not log time.
    pub fn ticket(&self) -> Ticket {
        let mut arrivals = self.0.arrivals.lock();
        let number = arrivals.next;
        arrivals.next += 1;
        arrivals.times.insert(number, Instant::now());
        Ticket { arrivals: self.0.arrivals.clone(), number }
    }

    /// Queues or refuses `batch` at once. The future only waits to hear what became of it.
    pub fn admit(
        &self,
        batch: Checked,
        ticket: Option<Ticket>,
    ) -> impl Future<Output = Fate> + use<> {
        let (weight, Checked { sharer, lane, holds_clock, command, .. }) = (batch.weight(), batch);
        let (fate, told) = oneshot::channel();
        let ticket = holds_clock.then(|| ticket.unwrap_or_else(|| self.ticket()));
        let waiting = Waiting { command, weight, fate, _ticket: ticket };
        let mut admission = self.0.admission.lock();
        let before = admission.weight();
        let offered = admission.offer(lane, sharer, weight, waiting);
        drop(admission);
        let is_late = || Instant::now() >= *self.0.again_at.lock();
        match offered {
            Ok(()) if before == 0 || before + weight >= ENTRY_WEIGHT || is_late() => {
                self.0.admitted.notify_one()
            }
            // The proposer knows of the others and is waiting its turn; waking it costs more than a claim.
            Ok(()) => {}
            Err(refused) => {
                self.0.machine.meters.busy_batches.add(1);
                let _ = refused.fate.send(Fate::Busy { retry_after_ms: RETRY_AFTER_MS });
            }
        }
        async { told.await.unwrap_or(Fate::Unknown) }
    }

    /// Proposes entries whenever this replica leads.
    ///
    /// It belongs on the runtime that reads parties' requests: when that is too busy to read a
    /// move, it is also too busy to tick.
    pub async fn run(self, id: ReplicaId, raft: Raft, mut leadership: watch::Receiver<Leadership>) {
        let ticker = Ticker::new(self.0.machine.genesis.settings.max_tick_ms);
        let mut proposer = Proposer {
            shared: self.0,
            raft,
            ticker,
            flights: VecDeque::new(),
            proposed_at: Instant::now(),
            pipeline: Pipeline::default(),
        };
        let _closing = Closing(proposer.shared.clone());
        loop {
            let Leadership { term, leader } = *leadership.borrow_and_update();
            let leading = leader == Some(id);
            let again_at = match leading {
                true => proposer.propose(term).await,
                false => proposer.stand_down(),
            };
            *proposer.shared.again_at.lock() = again_at;
            tokio::select! {
                biased;
                _ = leadership.changed() => {}
                landed = landing(&mut proposer.flights) => proposer.land(landed),
                () = proposer.shared.admitted.notified() => {}
                () = sleep_until(again_at), if leading => {}
            }
        }
    }
}

/// Tells whoever still waits that the replica has stopped.
struct Closing(Arc<Shared>);

impl Drop for Closing {
    fn drop(&mut self) {
        self.0.admission.lock().take(usize::MAX);
    }
}

struct Proposer {
    shared: Arc<Shared>,
    raft: Raft,
    ticker: Ticker,
    flights: VecDeque<Flight>,
    proposed_at: Instant,
    pipeline: Pipeline,
}

type Landed = Landing<ClientWriteResult<Types>>;

/// An entry that has been proposed and not yet applied.
struct Flight {
    landing: oneshot::Receiver<Landed>,
    /// One for each of its first commands.
    fates: Vec<oneshot::Sender<Fate>>,
    weight: usize,
    has_tick: bool,
    has_chores: bool,
}

async fn landing(flights: &mut VecDeque<Flight>) -> Option<Landed> {
    match flights.front_mut() {
        Some(flight) => (&mut flight.landing).await.ok(),
        None => pending().await,
    }
}

impl Proposer {
    /// Proposes all that may be proposed now, and says when to try again.
    async fn propose(&mut self, term: u64) -> Instant {
        while self.weight_in_flight() < self.pipeline.room() {
            let is_light = self.weight_in_flight() < LIGHT_WEIGHT;
            let spaced_at = self.proposed_at + if is_light { SPACING / 2 } else { SPACING };
            if Instant::now() < spaced_at && self.shared.admission.lock().weight() < ENTRY_WEIGHT {
                return spaced_at;
            }
            if !self.propose_entry(term).await {
                break;
            }
        }
        Instant::now() + POLL
    }

    fn weight_in_flight(&self) -> usize {
        self.flights.iter().map(|flight| flight.weight).sum()
    }

    async fn propose_entry(&mut self, term: u64) -> bool {
        let batches = self.shared.admission.lock().take(ENTRY_WEIGHT);
        let weight = batches.iter().map(|batch| batch.weight).sum();
        let mut commands =
            Vec::with_capacity(batches.iter().map(|batch| batch.command.len()).sum());
        let mut fates = Vec::with_capacity(batches.len());
        // Each ticket ends here, with its batch ahead of any tick.
        for batch in batches {
            commands.extend_from_slice(&batch.command);
            fates.push(batch.fate);
        }
        let now = Instant::now();
        let oldest = self.shared.arrivals.lock().times.values().next().copied();
        let step_ms = self.ticker.poll(now.into_std(), Some(term), oldest.map(Instant::into_std));
        let has_chores = self.shared.machine.progress().borrow().has_chores
            && !self.flights.iter().any(|flight| flight.has_chores);
        let chores = std::iter::repeat_n(0, if has_chores { CHORE_TICKS } else { 0 });
        for step_ms in step_ms.into_iter().chain(chores) {
            commands.extend(encode(&Command::Rules(Entry::Tick { step_ms })));
        }
        if commands.is_empty() {
            return false;
        }
        let (responder, landing) = Responder::new();
        let has_tick = step_ms.is_some();
        self.flights.push_back(Flight { landing, fates, weight, has_tick, has_chores });
        self.proposed_at = now;
        // The cache keeps what it is given, spare capacity included.
        let write =
            self.raft.write(Commands(commands.into_boxed_slice().into())).responder(responder);
        write.with_leader(CommittedLeaderIdOf::<Types>::new(term)).await.is_ok()
    }

    fn land(&mut self, landed: Option<Landed>) {
        let flight = self.flights.pop_front().expect("only a flight can land");
        if flight.has_tick {
            self.ticker.handle_settled();
        }
        if let Some(Landing { result: Ok(applied), delays }) = landed {
            if let Some(delays) = delays {
                self.pipeline.handle_applied(delays);
            }
            for (fate, effects) in flight.fates.into_iter().zip(applied.data) {
                let _ = fate.send(Fate::Applied(effects));
            }
        }
    }

    /// Sends everyone elsewhere. What is in flight may still commit; a retry is harmless.
    fn stand_down(&mut self) -> Instant {
        let now = Instant::now();
        self.ticker.poll(now.into_std(), None, None);
        self.shared.admission.lock().take(usize::MAX);
        self.pipeline = Pipeline::default();
        self.flights.iter_mut().for_each(|flight| flight.fates.clear());
        now
    }
}
