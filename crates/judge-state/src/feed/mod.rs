//! The recent past, for parties that follow the log.
//!
//! A cursor is a log index, so it means the same on every replica. The ring is shared and a
//! subscriber is only a cursor into it: a slow one costs no memory, and is told of a gap once the
//! ring has moved on without it. So is one whose cursor has the seal of another log, since that has
//! lost entries and grown as long again.
//!
//! Most subscribers are servers, and each is woken only by its own events. The others are woken by
//! every game or by everything, so the more there are of them, the more entries each reads at a time.

mod ring;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout_at};
use tollgate_protocol::{Audiences, AuditStatus, Event, GameParams, Insider, LogTime, Topics};
use tollgate_wire::{Cursor, EventBatch};

pub use self::ring::KEPT_MILESTONES;
use self::ring::{Ring, size};

/// An event batch ends with the entry that takes it past this.
const EVENT_BATCH_BYTES: usize = 256 << 10;
/// An event batch covers no more frames than this, however few of their events it carries.
const EVENT_BATCH_FRAMES: usize = 256;
/// Subscribers other than single servers read this many times a millisecond between them.
const READS_PER_MS: usize = 4;
/// But none waits longer than this, since anyone can add to their number.
const LONGEST_SPACING: Duration = Duration::from_millis(25);

/// Those who follow no games have no deadline that hangs on the feed, and wait so many times as long.
const UNTIMED_SPACINGS: u32 = 4;

/// The events of recent entries, and those who follow them.
#[derive(Clone)]
pub struct Feed {
    ring: Arc<RwLock<Ring>>,
    /// Only the thread that applies entries uses it.
    audiences: Arc<Mutex<Audiences>>,
    settings: GameParams,
    /// Changes with each frame. Entries with no events wake nobody.
    news: watch::Sender<()>,
    /// Changes with those that are about games or late servers, or that give an auditor its move. A busy market has few.
    game_news: watch::Sender<()>,
}

impl Feed {
    /// A feed that knows nothing up to `cursor`.
    pub fn new(cursor: Cursor, now: LogTime, settings: GameParams) -> Self {
        let (ring, news, game_news) = Default::default();
        let audiences = Arc::new(Mutex::new(Audiences::new(&settings)));
        let feed = Self { ring, audiences, settings, news, game_news };
        feed.restart(cursor, now);
        feed
    }

    /// Takes the places at which the seals' [milestones](Cursor::milestone) have changed so far.
    pub fn recall(&self, milestones: VecDeque<Cursor>) {
        self.ring.write().milestones = milestones;
    }

    /// The state has jumped to `cursor`.
    pub fn restart(&self, cursor: Cursor, now: LogTime) {
        *self.audiences.lock() = Audiences::new(&self.settings);
        self.ring.write().restart(cursor, now);
        self.game_news.send_replace(());
        self.news.send_replace(());
    }

    /// The entry before `cursor` has been applied.
    pub fn publish(&self, cursor: Cursor, now: LogTime, events: Vec<Event>, insiders: &[Insider]) {
        let events = self.audiences.lock().address(now, with_notes(events), insiders);
        let mut ring = self.ring.write();
        ring.advance(cursor, now);
        if !events.is_empty() {
            let games = Topics { late_servers: true, ..games() };
            let has_games = events.iter().any(|it| games.include(&it.event) || is_draw(&it.event));
            ring.push(events);
            drop(ring);
            self.news.send_replace(());
            self.game_news.send_if_modified(|()| has_games);
        }
    }

    /// Every event among `topics` that follows `after`. Heartbeats come only while the log moves, so
    /// a replica that is cut off falls silent.
    pub fn follow(
        &self,
        after: Option<Cursor>,
        topics: Topics,
    ) -> impl Stream<Item = EventBatch> + use<> {
        let server = topics.only_server();
        let heartbeat = EventBatch::heartbeat(&topics, &self.settings);
        let news = match server {
            Some(server) => self.ring.write().listen(server),
            None if is_games_alone(&topics) => self.game_news.subscribe(),
            None => self.news.subscribe(),
        };
        let subscriber = Subscriber {
            feed: self.clone(),
            news,
            topics,
            read: after.map(|cursor| cursor.index),
            told: after.map(|cursor| cursor.index),
            unproven: after.filter(|cursor| cursor.seal != 0),
            heartbeat,
            heartbeat_at: Instant::now(),
            caught_up_at: None,
        };
        stream::unfold(subscriber, |mut subscriber| async {
            Some((subscriber.next().await, subscriber))
        })
    }

    /// What follows `after`, and whether that reaches the present.
    fn read(&self, after: Option<u64>, topics: &Topics) -> (EventBatch, bool) {
        let ring = self.ring.read();
        let mut event_batch =
            EventBatch { cursor: ring.cursor(), now: ring.now, gap: false, events: vec![] };
        let after = after.map(|at| topics.only_server().map_or(at, |it| ring.skip(at, it)));
        let Some(after) = after.filter(|&after| after >= ring.horizon) else {
            return (EventBatch { gap: true, ..event_batch }, true);
        };
        let unread =
            ring.frames.range(ring.frames.partition_point(|frame| frame.cursor.index <= after)..);
        let (count, frames) =
            (unread.len(), Vec::from_iter(unread.take(EVENT_BATCH_FRAMES).cloned()));
        // The rules' thread must never wait for a subscriber's filtering.
        drop(ring);
        let interest = topics.interest();
        let is_wanted = topics.filter();
        let mut bytes = 0;
        for (taken, frame) in (1..).zip(frames) {
            let wanted = frame.events_of(interest).filter(|it| is_wanted(it)).map(|it| &it.event);
            event_batch.events.extend(wanted.inspect(|event| bytes += size(event)).cloned());
            if taken < count && (bytes >= EVENT_BATCH_BYTES || taken == EVENT_BATCH_FRAMES) {
                return (EventBatch { cursor: frame.cursor, now: frame.now, ..event_batch }, false);
            }
        }
        (event_batch, true)
    }
}

/// Puts the notes of an entry's claims before its events. They are one event, so that a listener costs the same
/// for a hundred claims as for one.
fn with_notes(mut events: Vec<Event>) -> Vec<Event> {
    let note = |event: &Event| if let Event::Claimed(it) = event { Some(it.note()) } else { None };
    let notes = Vec::from_iter(events.iter().filter_map(note));
    if !notes.is_empty() {
        events.insert(0, Event::Noted(notes.into()));
    }
    events
}

fn games() -> Topics {
    Topics { games: true, ..Topics::default() }
}

fn is_draw(event: &Event) -> bool {
    matches!(event, Event::Audit { audit, .. } if audit.status == AuditStatus::Owed)
}

fn is_games_alone(topics: &Topics) -> bool {
    let Topics { claims, games, overturnings, settlements, refunds, ref servers, .. } = *topics;
    (games || overturnings)
        && !(claims || topics.claim_notes || settlements || refunds)
        && servers.is_empty()
}

struct Subscriber {
    feed: Feed,
    news: watch::Receiver<()>,
    topics: Topics,
    /// The last entry looked at. It is ahead of this replica if the party has come from another.
    read: Option<u64>,
    /// The last cursor sent.
    told: Option<u64>,
    /// The cursor that it came with, until this log has got there and the seals have been compared.
    unproven: Option<Cursor>,
    heartbeat: Duration,
    heartbeat_at: Instant,
    /// When it last read, if that reached the present.
    caught_up_at: Option<Instant>,
}

impl Subscriber {
    async fn next(&mut self) -> EventBatch {
        loop {
            self.wait_for_news().await;
            self.news.mark_unchanged();
            let (event_batch, current) = self.feed.read(self.read, &self.topics);
            if let Some(gap) = self.gap_at_start(event_batch.cursor) {
                self.read = Some(gap.cursor.index);
                (self.told, self.caught_up_at) = (self.read, None);
                return gap;
            }
            let (cursor, now) = (Some(event_batch.cursor.index), Instant::now());
            self.read = self.read.max(cursor);
            self.caught_up_at = current.then_some(now);
            let beat = now >= self.heartbeat_at;
            if cursor > self.told && (beat || event_batch.gap || !event_batch.events.is_empty()) {
                (self.told, self.heartbeat_at) = (cursor, now + self.heartbeat);
                return event_batch;
            }
            if beat {
                self.heartbeat_at = now + self.heartbeat;
            }
            if !current {
                tokio::task::yield_now().await;
            }
        }
    }

    /// The gap to tell of, if the log has been `read` as far as the first cursor, and is not known to have its seal.
    fn gap_at_start(&mut self, read: Cursor) -> Option<EventBatch> {
        let start = self.unproven.take_if(|start| start.index <= read.index)?;
        let ring = self.feed.ring.read();
        let (cursor, now) = ring
            .cursor_at(start.index)
            .unwrap_or_else(|| (ring.cursor_against(start).unwrap_or(ring.cursor()), ring.now));
        (cursor != start).then_some(EventBatch { cursor, now, gap: true, events: vec![] })
    }

    /// Or for the time of a heartbeat.
    async fn wait_for_news(&mut self) {
        let Some(caught_up_at) = self.caught_up_at else { return };
        let _ = timeout_at(self.heartbeat_at, self.news.changed()).await;
        if self.topics.only_server().is_none() {
            let readers = self.feed.news.receiver_count() + self.feed.game_news.receiver_count();
            let spacing_ms = readers / READS_PER_MS;
            let spacing = LONGEST_SPACING.min(Duration::from_millis(spacing_ms as u64));
            let is_timed =
                self.topics.games || self.topics.late_servers || !self.topics.servers.is_empty();
            let due = caught_up_at + if is_timed { spacing } else { UNTIMED_SPACINGS * spacing };
            if due > Instant::now() {
                sleep_until(due).await;
            }
        }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        if let Some(server) = self.topics.only_server() {
            // The receiver goes under the lock, or two that left together might each count the other.
            let listener = std::mem::replace(&mut self.news, self.feed.news.subscribe());
            self.feed.ring.write().leave(server, listener);
        }
    }
}
