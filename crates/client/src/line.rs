//! One connection to one replica, which every identity in the process shares.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tollgate_protocol::{Lane, LogTime};
use tollgate_wire::{Ack, Dial, Judge, ReplicaId, Response, Submission, Unavailable};

use crate::credit::{Credit, Slot, Spent};
use crate::lock;
use crate::routes::Router;

const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
const FIRST_REDIAL: Duration = Duration::from_millis(25);
const SLOWEST_REDIAL: Duration = Duration::from_millis(400);

/// A connection that has been silent for this many beats is replaced, because after a partition
/// TCP's own backoff would keep it silent for much longer. Beats are counted in place of time so
/// that a process which was itself paused or starved does not blame its connections.
const SILENT_BEATS: u32 = 20;
const BEAT: Duration = Duration::from_millis(100);

pub(crate) struct Line {
    pub(crate) replica: ReplicaId,
    pub(crate) judge: Arc<dyn Judge>,
    /// Unbounded, because credit bounds what is in flight.
    submissions: mpsc::UnboundedSender<Submission>,
    credits: [Arc<Credit>; Lane::ALL.len()],
    unanswered: Mutex<Unanswered>,
}

#[derive(Default)]
struct Unanswered {
    next_id: u64,
    by_id: BTreeMap<u64, Sent>,
    /// When the last response came.
    heard_at: LogTime,
    /// When the newest batch that has been answered in each lane was sent.
    reached: [LogTime; Lane::ALL.len()],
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

/// A new connection to the same replica is another line.
impl PartialEq for Line {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Line {
    /// Waits for leave to send one batch in `lane`.
    pub(crate) fn slot(&self, lane: Lane) -> impl Future<Output = Slot> {
        self.credits[lane as usize].slot()
    }

    /// Sends `batch` at once. The future gives None if the replica has sat on it for too long. The
    /// caller watches for the line's loss.
    pub(crate) fn submit(
        &self,
        slot: Slot,
        batch: Bytes,
        cost: u64,
        term: u64,
        now: LogTime,
    ) -> impl Future<Output = Option<Response>> + use<> {
        let (response, responded) = oneshot::channel();
        let mut unanswered = lock(&self.unanswered);
        let id = unanswered.next_id;
        unanswered.next_id += 1;
        // If this fails the line is lost, and the router is about to say so.
        let _ = self.submissions.unbounded_send(Submission { id, term: Some(term), batch });
        unanswered.by_id.insert(id, Sent { at: now, spent: slot.spend(cost), response });
        async { responded.await.ok() }
    }

    fn handle_ack(&self, Ack { id, credit, response }: Ack, now: LogTime) {
        let mut unanswered = lock(&self.unanswered);
        unanswered.heard_at = now;
        let sent = unanswered.by_id.remove(&id);
        unanswered.trip_ms = now.since(sent.as_ref().map_or(unanswered.forgotten, |it| it.at));
        if let Some(sent) = sent {
            let reached = &mut unanswered.reached[sent.spent.lane() as usize];
            *reached = sent.at.max(*reached);
            sent.spent.refund(credit);
            // Its courier may have moved on to another replica.
            let _ = sent.response.send(response);
        }
    }

    /// A replica answers everything, so this is only a backstop: for one that pulses and is stuck, or
    /// has passed a batch over. One that is working through a long queue must be left to it. Each
    /// batch would be sent again before its turn came, and no response would ever be heeded. The same
    /// goes for one that takes longer than `patience_ms` over each batch, once it has been seen to.
    fn forget_neglected(&self, now: LogTime, patience_ms: u64) {
        let Unanswered { by_id, heard_at, reached, forgotten, trip_ms, .. } =
            &mut *lock(&self.unanswered);
        let patience_ms = patience_ms.max(trip_ms.saturating_mul(2));
        let is_stuck = now.since(*heard_at) > patience_ms;
        let is_neglected = |_: &u64, sent: &mut Sent| {
            let horizon = if is_stuck { now } else { reached[sent.spent.lane() as usize] };
            horizon.since(sent.at) > patience_ms
        };
        for (_, sent) in by_id.extract_if(.., is_neglected) {
            *forgotten = sent.at;
            sent.spent.refund(None);
        }
    }
}

/// Keeps a line open to `replica`, and tells `router` how it is.
pub(crate) async fn maintain(
    replica: ReplicaId,
    network: Arc<dyn Dial>,
    router: Arc<Router>,
    patience_ms: u64,
    seed: u64,
) {
    let mut pause = FIRST_REDIAL;
    let mut jitter = ChaCha8Rng::seed_from_u64(seed ^ replica.rotate_right(8));
    loop {
        let dialled = timeout(DIAL_TIMEOUT, network.dial(replica)).await;
        match dialled.unwrap_or_else(|_| Err(Unavailable("it does not answer".into()))) {
            Ok(judge) => {
                listen(replica, judge, &router, patience_ms).await;
                router.handle_loss(replica);
                pause = FIRST_REDIAL;
            }
            // Once for each outage, and not for a replica that is only slow to start.
            Err(error) if pause == SLOWEST_REDIAL / 2 => {
                tracing::warn!(replica, %error, "a judge replica is out of reach; still trying");
            }
            Err(_) => {}
        }
        // Or all who lost a replica together would come back together, again and again.
        sleep(jitter.random_range(pause / 2..pause * 3 / 2)).await;
        pause = SLOWEST_REDIAL.min(2 * pause);
    }
}

/// Returns when the connection has broken or fallen silent.
async fn listen(replica: ReplicaId, judge: Arc<dyn Judge>, router: &Router, patience_ms: u64) {
    let (submissions, outgoing) = mpsc::unbounded();
    let (mut pulses, mut acks) = (judge.pulses(), judge.submit(outgoing.boxed()));
    let credits = Lane::ALL.map(Credit::new);
    let line =
        Arc::new(Line { replica, judge, submissions, credits, unanswered: Mutex::default() });
    let (mut beats, mut silent_beats) = (interval(BEAT), 0);
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while silent_beats < SILENT_BEATS {
        tokio::select! {
            biased;
            pulse = pulses.next() => {
                let Some(pulse) = pulse else { break };
                router.handle_pulse(&line, pulse);
                line.forget_neglected(pulse.now, patience_ms);
                silent_beats = 0;
            }
            ack = acks.next() => {
                let Some(ack) = ack else { break };
                line.handle_ack(ack, *router.clock.borrow());
                silent_beats = 0;
            }
            _ = beats.tick() => {
                router.handle_beat(replica);
                silent_beats += 1;
            }
        }
    }
    line.submissions.close_channel();
}
