//! Listening in between a client and the network, so that the history holds every attempt just as
//! it was made, and the production code need know nothing of it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::time::sleep;
use tollgate_protocol::{Batch, Identity, Query, Reply, Topics, TrafficClass};
use tollgate_wire::{
    Ack, Cluster, Cursor, Dial, Directory, EventBatch, Heartbeat, Judge, Pace, ReplicaId,
    Submission, Unavailable,
};

use super::Recorder;
use super::describe::{self, Fate};
use super::flight::Flight;
use crate::clock::{Clock, Moment};
use crate::control::{Exchange, Note};

const POLL: Duration = Duration::from_millis(20);

/// The way to a cluster, recording what passes if a history is kept.
#[derive(Clone)]
pub struct Tap {
    directory: Directory,
    clerk: Clerk,
    streams: Arc<Mutex<Vec<Weak<Unanswered>>>>,
    is_closed: Arc<AtomicBool>,
    traffic: Arc<Mutex<Traffic>>,
}

/// The bytes that have come from the judge.
#[derive(Default)]
struct Traffic {
    /// Each connection, with its count when it was last read.
    open: Vec<(Weak<dyn Judge>, u64)>,
    received_bytes: u64,
}

#[derive(Clone)]
struct Clerk {
    client: Arc<str>,
    recorder: Recorder,
    clock: Clock,
    times_games: bool,
}

impl Tap {
    /// `client` is what the history calls this process.
    pub fn new(cluster: Cluster, client: &str, recorder: Recorder, clock: Clock) -> Self {
        let clerk = Clerk { client: client.into(), recorder, clock, times_games: false };
        Self {
            directory: cluster.into(),
            clerk,
            streams: Arc::default(),
            is_closed: Arc::default(),
            traffic: Arc::default(),
        }
    }

    /// The same tap, which may also tell the driver how long each batch of challenges or moves took.
    pub fn timing_games(self, times_games: bool) -> Self {
        Self { clerk: Clerk { times_games, ..self.clerk }, ..self }
    }

    /// The cluster, with its replicas where they were last heard to be.
    pub fn cluster(&self) -> Cluster {
        self.directory.cluster()
    }

    /// The same tap, on connections that belong to `owner`.
    pub fn as_party(&self, owner: &Identity) -> Self {
        self.on(self.directory.as_party(owner))
    }

    /// The same tap, on the connections that `directory` makes.
    pub fn on(&self, directory: Directory) -> Self {
        Self { directory, ..self.clone() }
    }

    /// Lets no more batches out, and waits until those in flight are answered or [overdue](Flight).
    /// Only then can one that was dropped be told from one that is at the back of a long queue.
    ///
    /// The client must outlive this, or they would all pass for disconnected.
    pub async fn close(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
        loop {
            sleep(POLL).await;
            let now = self.clerk.clock.now();
            let overdue = self.streams().into_iter().filter(|it| it.flight.lock().is_overdue(now));
            overdue.for_each(|stream| stream.record_all(&Fate::Waiting));
            if self.streams().iter().all(|stream| stream.flight.lock().is_empty()) {
                return;
            }
        }
    }

    /// What all its connections have received. One that has closed counts as it stood at the call before.
    pub fn received_bytes(&self) -> u64 {
        let Traffic { open, received_bytes } = &mut *self.traffic.lock();
        open.retain_mut(|(judge, counted)| {
            let Some(bytes) = judge.upgrade().map(|it| it.received_bytes()) else { return false };
            // A connection takes padding off its count again.
            *received_bytes += bytes.saturating_sub(std::mem::replace(counted, bytes));
            true
        });
        *received_bytes
    }

    fn streams(&self) -> Vec<Arc<Unanswered>> {
        self.streams.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

impl Dial for Tap {
    fn replicas(&self) -> u64 {
        self.directory.replicas()
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let traffic = self.traffic.clone();
        let count = move |judge: &_| traffic.lock().open.push((Arc::downgrade(judge), 0));
        let judge = self.directory.dial(replica).inspect_ok(count).boxed();
        let tap = self.clone();
        if !tap.clerk.recorder.keeps_history() && !tap.clerk.times_games {
            return judge;
        }
        judge.map_ok(move |judge| Arc::new(Tapped { judge, replica, tap }) as _).boxed()
    }
}

impl Clerk {
    /// Records something that has just come back from `replica`.
    fn record(&self, replica: ReplicaId, line: impl FnOnce() -> Value + Send + 'static) {
        let (client, returned) = (self.client.clone(), self.clock.now());
        self.recorder.record(move || {
            let common = json!({ "client": &*client, "replica": replica, "returned_us": returned });
            describe::merge(line(), common)
        });
    }
}

struct Tapped {
    judge: Arc<dyn Judge>,
    replica: ReplicaId,
    tap: Tap,
}

/// The batches in flight on one stream.
struct Unanswered {
    clerk: Clerk,
    replica: ReplicaId,
    flight: Mutex<Flight>,
}

impl Unanswered {
    fn record(&self, (sent, batch): (Moment, Bytes), fate: Fate) {
        self.clerk.record(self.replica, move || describe::batch(sent, &batch, &fate));
    }

    fn record_all(&self, fate: &Fate) {
        let flight = std::mem::take(&mut *self.flight.lock());
        flight.into_batches().for_each(|batch| self.record(batch, fate.clone()));
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        self.record_all(&Fate::Disconnected);
    }
}

impl Judge for Tapped {
    fn received_bytes(&self) -> u64 {
        self.judge.received_bytes()
    }

    fn is_unheard(&self) -> bool {
        self.judge.is_unheard()
    }

    fn introduce(&self, process: u64) -> BoxFuture<'static, ()> {
        self.judge.introduce(process)
    }

    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.judge.heartbeats(pace)
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let (clerk, replica) = (self.tap.clerk.clone(), self.replica);
        let unanswered = Arc::new(Unanswered { clerk, replica, flight: Mutex::default() });
        let sending = Arc::downgrade(&unanswered);
        self.tap.streams.lock().push(sending.clone());
        let is_closed = self.tap.is_closed.clone();
        let submissions = submissions.filter(move |_| ready(!is_closed.load(Ordering::Relaxed)));
        let submissions = submissions.inspect(move |Submission { id, batch, .. }| {
            if let Some(stream) = sending.upgrade() {
                let lane = Batch::decode(batch).ok().map(|batch| batch.body.lane());
                stream.flight.lock().handle_send(
                    *id,
                    batch.clone(),
                    lane,
                    stream.clerk.clock.now(),
                );
            }
        });
        let record = move |Ack { id, response, .. }: &Ack| {
            let now = unanswered.clerk.clock.now();
            let mut flight = unanswered.flight.lock();
            let lane = flight.lane(*id).filter(|it| it.is_timed() && unanswered.clerk.times_games);
            if let Some(batch) = flight.handle_ack(*id, response, now) {
                if let Some(lane) = lane {
                    let has_challenges = lane == TrafficClass::Challenges;
                    let exchange = Exchange { has_challenges, sent: batch.0, answered: now };
                    unanswered.clerk.recorder.note(Note::Exchanged(exchange));
                }
                unanswered.record(batch, Fate::Answered(response.clone()));
            }
        };
        self.judge.submit(submissions.boxed()).inspect(record).boxed()
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let (clerk, replica) = (self.tap.clerk.clone(), self.replica);
        let (sent, reply) = (clerk.clock.now(), self.judge.query(query.clone()));
        let Query::Answer { answer, games_from } = query else { return reply };
        let record = move |reply: &Result<Reply, Unavailable>| {
            let reply = reply.clone();
            clerk.record(replica, move || describe::read(sent, answer, games_from, reply));
        };
        reply.inspect(record).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        let (clerk, replica) = (self.tap.clerk.clone(), self.replica);
        if !clerk.recorder.keeps_history() {
            return self.judge.feed(after, topics);
        }
        let (heard, mut last) = (describe::topics(&topics), after);
        let record = move |event_batch: &EventBatch| {
            if event_batch.gap || !event_batch.events.is_empty() {
                let (heard, after, event_batch) = (heard.clone(), last, event_batch.clone());
                clerk.record(replica, move || describe::event_batch(&heard, after, &event_batch));
            }
            last = Some(event_batch.cursor);
        };
        self.judge.feed(after, topics).inspect(record).boxed()
    }
}
