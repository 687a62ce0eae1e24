//! One connection to one replica, which every identity in the process shares.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tollgate_protocol::LogTime;
use tollgate_wire::{Ack, Dial, Judge, ReplicaId, Response, Submission, Unavailable};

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
    /// Unbounded, because each party bounds what it has in flight.
    submissions: mpsc::UnboundedSender<Submission>,
    unanswered: Mutex<Unanswered>,
}

#[derive(Default)]
struct Unanswered {
    next_id: u64,
    by_id: BTreeMap<u64, (LogTime, oneshot::Sender<Response>)>,
    /// When the last response came.
    heard_at: LogTime,
    /// When the newest batch that has been answered was sent.
    reached: LogTime,
    /// When the newest batch that has been given up on was sent.
    forgotten: LogTime,
    /// How long the last response took, at least.
    trip_ms: u64,
}

/// A new connection to the same replica is another line.
impl PartialEq for Line {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other)
    }
}

impl Line {
    /// None if the replica has sat on it for too long. The caller watches for the line's loss.
    pub(crate) async fn submit(&self, batch: Bytes, now: LogTime) -> Option<Response> {
        let (sender, response) = oneshot::channel();
        let id = {
            let mut unanswered = lock(&self.unanswered);
            let id = unanswered.next_id;
            unanswered.next_id += 1;
            unanswered.by_id.insert(id, (now, sender));
            id
        };
        // If this fails the line is lost, and the router is about to say so.
        let _ = self.submissions.unbounded_send(Submission { id, batch });
        response.await.ok()
    }

    fn handle_ack(&self, Ack { id, response }: Ack, now: LogTime) {
        let mut unanswered = lock(&self.unanswered);
        unanswered.heard_at = now;
        let waiting = unanswered.by_id.remove(&id);
        unanswered.trip_ms = now.since(waiting.as_ref().map_or(unanswered.forgotten, |it| it.0));
        if let Some((sent_at, sender)) = waiting {
            unanswered.reached = unanswered.reached.max(sent_at);
            // Its courier may have moved on to another replica.
            let _ = sender.send(response);
        }
    }

    /// A replica answers everything, so this is only a backstop: for one that pulses and is stuck, or
    /// has passed a batch over. One that is working through a long queue must be left to it. Each
    /// batch would be sent again before its turn came, and no response would ever be heeded. The same
    /// goes for one that takes longer than `patience_ms` over each batch, once it has been seen to.
    fn forget_neglected(&self, now: LogTime, patience_ms: u64) {
        let mut unanswered = lock(&self.unanswered);
        let patience_ms = patience_ms.max(unanswered.trip_ms.saturating_mul(2));
        let is_stuck = now.since(unanswered.heard_at) > patience_ms;
        let horizon = if is_stuck { now } else { unanswered.reached };
        while let Some(oldest) = unanswered.by_id.first_entry()
            && horizon.since(oldest.get().0) > patience_ms
        {
            unanswered.forgotten = oldest.remove().0;
        }
    }
}

/// Keeps a line open to `replica`, and tells `router` how it is.
pub(crate) async fn maintain(
    replica: ReplicaId,
    network: Arc<dyn Dial>,
    router: Arc<Router>,
    patience_ms: u64,
) {
    let mut pause = FIRST_REDIAL;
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
        sleep(pause).await;
        pause = SLOWEST_REDIAL.min(2 * pause);
    }
}

/// Returns when the connection has broken or fallen silent.
async fn listen(replica: ReplicaId, judge: Arc<dyn Judge>, router: &Router, patience_ms: u64) {
    let (submissions, outgoing) = mpsc::unbounded();
    let (mut pulses, mut acks) = (judge.pulses(), judge.submit(outgoing.boxed()));
    let line = Arc::new(Line { replica, judge, submissions, unanswered: Mutex::default() });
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
