//! Following the judge's feed from replica to replica.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::{mpsc, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};
use tollgate_protocol::{Event, LogTime, Topics};
use tollgate_wire::{Cursor, EventBatch, Pace};

use crate::connection::{Connection, Distance};
use crate::rollback_check::Landmark;
use crate::{Client, RETRY_PAUSE};

/// Lets decoding run ahead of the reader. One that falls further behind holds up its own stream and
/// nothing else, and in the end is told of a gap.
const READ_AHEAD: usize = 64;

/// Replicas learn of an election a few milliseconds apart. Without this wait every feed would move
/// to the first of them, which is the new leader.
const SETTLING: Duration = Duration::from_millis(50);

/// A feed is late once log time has gone on for so many rests beyond its heartbeat. Rests are counted
/// as this process sees them, so that one which was itself paused does not blame its replica.
/// On a slow link they count only once the stream can have begun, and the connection's grace is added.
const LATE_RESTS: u32 = 4;
/// On a connection that is busy with long messages it may be so many times later.
const FLOWING_PATIENCE: u32 = 8;

/// What the feed says next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum News {
    /// Events up to this point were missed. A query made from now on reflects them all, and no
    /// later one is missed. Every feed begins so.
    Gap {
        /// The log time from which the feed goes on.
        now: LogTime,
    },
    /// What happened next, each event once and in log order. While somebody follows the
    /// [clock](Client::clock) one comes ten times a second, even if empty.
    Events {
        /// The log time after the last of them.
        now: LogTime,
        /// Those among the feed's topics.
        events: Vec<Event>,
    },
}

/// The events on some topics, whichever replica they come from.
pub struct Feed {
    news: mpsc::Receiver<News>,
    follower: AbortHandle,
}

impl Feed {
    /// Waits for news. If the future is dropped, none is lost.
    pub async fn next(&mut self) -> News {
        match self.news.recv().await {
            Some(news) => news,
            // Only a runtime that is shutting down ends the follower, and this task goes next.
            None => std::future::pending().await,
        }
    }

    /// News that has arrived already.
    pub fn try_next(&mut self) -> Option<News> {
        self.news.try_recv().ok()
    }
}

impl Drop for Feed {
    fn drop(&mut self) {
        self.follower.abort();
    }
}

impl Client {
    /// The events on `topics`, from the present on.
    pub fn feed(&self, topics: Topics) -> Feed {
        self.feed_with_urgency(topics, watch::channel(false).1)
    }

    /// The same. While `is_urgent` holds and the replicas are far away, the leader sends the events.
    pub fn feed_with_urgency(&self, topics: Topics, is_urgent: watch::Receiver<bool>) -> Feed {
        self.spawn_feed(|reader| {
            let (cursor, era, silent_rests) = Default::default();
            let client = self.clone();
            Follower { client, topics, is_urgent, cursor, era, silent_rests, reader }.run()
        })
    }

    /// The news that `follow` sends.
    pub(crate) fn spawn_feed<F>(&self, follow: impl FnOnce(mpsc::Sender<News>) -> F) -> Feed
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (reader, news) = mpsc::channel(READ_AHEAD);
        Feed { news, follower: self.0.runtime.spawn(follow(reader)).abort_handle() }
    }
}

struct Follower {
    client: Client,
    topics: Topics,
    is_urgent: watch::Receiver<bool>,
    cursor: Option<Cursor>,
    /// The era in which the cursor was given. A cursor means nothing in another.
    era: u64,
    /// The rests in which log time has moved since the last event batch, on whatever connection.
    silent_rests: u32,
    reader: mpsc::Sender<News>,
}

impl Follower {
    async fn run(mut self) {
        loop {
            // A client that has only just connected has yet to hear from most replicas.
            if !self.client.is_ready() {
                self.client.ready().await;
                sleep(SETTLING).await;
            }
            let is_urgent = *self.is_urgent.borrow();
            let (connection, era) = self.client.0.router.best(is_urgent).await;
            if std::mem::replace(&mut self.era, era) != era {
                self.cursor = None;
            }
            self.follow(&connection).await;
        }
    }

    /// Returns when the stream ends, another replica would serve it better, or the pace changes.
    async fn follow(&mut self, connection: &Arc<Connection>) {
        let router = self.client.0.router.clone();
        let mut urgency = self.is_urgent.clone();
        let mut bettered = std::pin::pin!(async {
            loop {
                let is_urgent = *urgency.borrow_and_update();
                tokio::select! {
                    biased;
                    () = router.bettered(connection, is_urgent) => {}
                    Ok(()) = urgency.changed() => continue,
                }
                sleep(SETTLING).await;
                if router.is_bettered(connection, *urgency.borrow()) {
                    return;
                }
            }
        });
        let mut pace = router.pace.subscribe();
        // Whoever asks for no events wants the time.
        let resting =
            *pace.borrow_and_update() == Pace::Resting && self.topics != Topics::default();
        let topics = Topics { resting, ..self.topics.clone() };
        let settings = self.client.genesis().settings;
        let rest = Pace::Resting.period(&settings);
        let heartbeat = EventBatch::heartbeat(&topics, &settings);
        let late_rests = LATE_RESTS + heartbeat.div_duration_f32(rest) as u32;
        let mut rests = interval(rest);
        rests.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut looked_at = router.now();
        let asked_at = Instant::now();
        let mut event_batches = connection.judge.feed(self.cursor, topics);
        loop {
            let event_batch = tokio::select! {
                biased;
                () = &mut bettered => {
                    if let Some(Some(event_batch)) = connection.while_flowing(event_batches.next()).await {
                        self.pass_on(connection, event_batch).await;
                    } else if connection.is_silent.load(Relaxed) {
                        // If a large event batch has blocked it, a new connection there would look well
                        // too.
                        router.shun([connection.replica], None);
                    }
                    return;
                }
                _ = pace.changed() => return,
                event_batch = event_batches.next() => event_batch,
                _ = rests.tick() => {
                    let now = router.now();
                    let Distance { trip, grace } = connection.distance();
                    let has_moved = std::mem::replace(&mut looked_at, now) < now;
                    self.silent_rests += u32::from(has_moved && asked_at.elapsed() >= trip);
                    let grace_rests = grace.div_duration_f32(rest).ceil() as u32;
                    let patience = if connection.is_flowing() { FLOWING_PATIENCE } else { 1 };
                    if router.era() != self.era {
                        return;
                    } else if self.silent_rests > patience * late_rests + grace_rests {
                        self.silent_rests = 0;
                        router.shun([connection.replica], None);
                    }
                    continue;
                }
            };
            match event_batch {
                Some(event_batch) => self.pass_on(connection, event_batch).await,
                None => return sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn pass_on(
        &mut self,
        connection: &Connection,
        EventBatch { cursor, now, gap, events }: EventBatch,
    ) {
        if !self.client.0.router.handle_event_batch(connection.replica, cursor, now, self.era) {
            return;
        }
        if self.cursor.is_some_and(|last| last.is_at_odds_with(cursor)) {
            self.client.0.router.handle_undoing();
        }
        self.client.0.router.handle_claim(connection, Landmark::in_events(&events));
        self.silent_rests = 0;
        let gap = (gap || self.cursor.is_none()).then_some(News::Gap { now });
        for news in gap.into_iter().chain([News::Events { now, events }]) {
            // A reader that has gone has aborted this task too.
            let _ = self.reader.send(news).await;
        }
        self.cursor = Some(cursor);
    }
}
