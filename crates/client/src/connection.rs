//! One connection to one replica, which every identity in the process shares.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;
use tollgate_protocol::{LogTime, TrafficClass};
use tollgate_wire::{Ack, Judge, ReplicaId, Response, Submission};

use crate::credit::{Credit, Slot, Spent};
use crate::lock;
use crate::outbox::{EncodedBatch, Outbox};

/// A connection is flowing while this much arrives in each [`FLOW_SPAN`]. Heartbeats alone come to far
/// less.
const FLOW_BYTES: u64 = 2 << 10;
const FLOW_SPAN: Duration = Duration::from_millis(600);

pub(crate) struct Connection {
    pub(crate) replica: ReplicaId,
    pub(crate) judge: Arc<dyn Judge>,
    submissions: Outbox,
    credits: [Arc<Credit>; TrafficClass::ALL.len()],
    unanswered: Mutex<Unanswered>,
    /// How many batches and queries wait for it.
    waiting: AtomicUsize,
    /// How long the last of them did.
    last_wait_ms: AtomicU64,
    /// Whether somebody follows the clock through it.
    keeps_time: AtomicBool,
    /// Whether word from it is long overdue.
    pub(crate) is_silent: AtomicBool,
    /// What its listener has measured of its link.
    distance: Mutex<Distance>,
    /// The bytes that had arrived when it was last seen to flow, and when that was.
    flow: Mutex<(u64, Option<Instant>)>,
    /// Tells the connection's task that it has come to be waited for, or to keep time.
    pub(crate) needed: Notify,
}

/// What a slow link adds to the waits on a connection. On any other link it is nothing.
#[derive(Clone, Copy, Default)]
pub(crate) struct Distance {
    /// How long any call takes to begin.
    pub(crate) trip: Duration,
    /// How much later than that any word may come.
    pub(crate) grace: Duration,
}

/// A connection that is waited for, until this is dropped.
pub(crate) struct Awaited(Arc<Connection>, Instant);

impl Awaited {
    pub(crate) fn new(connection: &Arc<Connection>) -> Self {
        if connection.waiting.fetch_add(1, Relaxed) == 0 {
            connection.needed.notify_one();
        }
        Self(connection.clone(), Instant::now())
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.note_wait(self.1.elapsed());
        self.0.waiting.fetch_sub(1, Relaxed);
    }
}

#[derive(Default)]
struct Unanswered {
    next_id: u64,
    by_id: BTreeMap<u64, Sent>,
    /// When the last response came.
    heard_at: LogTime,
    /// When the newest batch that has been answered in each traffic class was sent.
    reached: [LogTime; TrafficClass::ALL.len()],
    /// When the newest batch that has been given up on was sent.
    forgotten: LogTime,
    /// How long the last response took, at least.
    trip_ms: u64,
}

struct Sent {
    at: LogTime,
    spent: Spent,
    response: oneshot::Sender<Response>,
}

/// A new connection to the same replica is another connection.
impl PartialEq for Connection {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Connection {
    pub(crate) fn new(replica: ReplicaId, judge: Arc<dyn Judge>, submissions: Outbox) -> Self {
        Self {
            replica,
            flow: (judge.received_bytes(), None).into(),
            judge,
            submissions,
            credits: TrafficClass::ALL.map(Credit::new),
            unanswered: Mutex::default(),
            waiting: 0.into(),
            last_wait_ms: 0.into(),
            keeps_time: false.into(),
            is_silent: false.into(),
            distance: Mutex::default(),
            needed: Notify::new(),
        }
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    pub(crate) fn last_wait(&self) -> Duration {
        Duration::from_millis(self.last_wait_ms.load(Relaxed))
    }

    pub(crate) fn note_wait(&self, wait: Duration) {
        self.last_wait_ms.store(wait.as_millis() as u64, Relaxed);
    }

    pub(crate) fn distance(&self) -> Distance {
        *lock(&self.distance)
    }

    pub(crate) fn set_distance(&self, distance: Distance) {
        *lock(&self.distance) = distance;
    }

    pub(crate) fn keeps_time(&self) -> bool {
        self.keeps_time.load(Relaxed)
    }

    pub(crate) fn set_keeps_time(&self, keeps_time: bool) {
        if self.keeps_time.swap(keeps_time, Relaxed) != keeps_time {
            self.needed.notify_one();
        }
    }

    /// Whether long messages have been arriving within `span`. On a slow link they hold up the
    /// heartbeats. It must be asked often, since it cannot tell when bytes came but by looking.
    pub(crate) fn has_flowed_within(&self, span: Duration) -> bool {
        let (bytes, flow) = (self.judge.received_bytes(), &mut *lock(&self.flow));
        if bytes >= flow.0 + FLOW_BYTES {
            *flow = (bytes, Some(Instant::now()));
        }
        !self.is_closed() && flow.1.is_some_and(|at| at.elapsed() < span)
    }

    pub(crate) fn is_flowing(&self) -> bool {
        self.has_flowed_within(FLOW_SPAN)
    }

    /// Waits for `message` for as long as that may be what is arriving. Asked for again, it would
    /// start from its first byte, and on a slow link would never arrive.
    pub(crate) async fn while_flowing<F: Future>(&self, message: F) -> Option<F::Output> {
        let mut message = std::pin::pin!(message);
        while self.is_flowing() {
            if let Ok(output) = tokio::time::timeout(FLOW_SPAN / 4, &mut message).await {
                return Some(output);
            }
        }
        None
    }

    /// Ends its stream of submissions.
    pub(crate) fn close(&self) {
        self.submissions.close();
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.submissions.is_closed()
    }

    /// Waits for permission to send one batch in `class`.
    pub(crate) fn slot(&self, class: TrafficClass) -> impl Future<Output = Slot> {
        self.credits[class as usize].slot()
    }

    /// Sends `batch` at once. The future gives None if the replica has sat on it for too long. The
    /// caller watches for the connection's loss.
    pub(crate) fn submit(
        &self,
        slot: Slot,
        EncodedBatch { batch, payloads, cost }: EncodedBatch,
        term: u64,
        now: LogTime,
    ) -> impl Future<Output = Option<Response>> + use<> {
        let (response, responded) = oneshot::channel();
        let mut unanswered = lock(&self.unanswered);
        let id = unanswered.next_id;
        unanswered.next_id += 1;
        self.submissions.send(Submission::new(id, Some(term), batch).with_payloads(payloads));
        unanswered.by_id.insert(id, Sent { at: now, spent: slot.spend(cost), response });
        async { responded.await.ok() }
    }

    pub(crate) fn handle_ack(&self, Ack { id, credit, response, .. }: Ack, now: LogTime) {
        let mut unanswered = lock(&self.unanswered);
        unanswered.heard_at = now;
        let sent = unanswered.by_id.remove(&id);
        unanswered.trip_ms = now.since(sent.as_ref().map_or(unanswered.forgotten, |it| it.at));
        if let Some(sent) = sent {
            let reached = &mut unanswered.reached[sent.spent.class() as usize];
            *reached = sent.at.max(*reached);
            sent.spent.refund(credit);
            // Its sender may have moved on to another replica.
            let _ = sent.response.send(response);
        }
    }

    /// A replica answers everything, so this is only a backstop: for one that heartbeats and is
    /// stuck, or has passed a batch over. One that is working through a long queue must be left to
    /// it. Each batch would be sent again before its turn came, and no response would ever be
    /// heeded. The same goes for one that takes longer than `patience_ms` over each batch, once it
    /// has been seen to.
    pub(crate) fn forget_neglected(&self, now: LogTime, patience_ms: u64) {
        let Unanswered { by_id, heard_at, reached, forgotten, trip_ms, .. } =
            &mut *lock(&self.unanswered);
        let patience_ms = patience_ms.max(trip_ms.saturating_mul(2));
        let is_stuck = now.since(*heard_at) > patience_ms;
        let is_neglected = |_: &u64, sent: &mut Sent| {
            let horizon = if is_stuck { now } else { reached[sent.spent.class() as usize] };
            horizon.since(sent.at) > patience_ms
        };
        for (_, sent) in by_id.extract_if(.., is_neglected) {
            *forgotten = sent.at;
            sent.spent.refund(None);
        }
    }
}
