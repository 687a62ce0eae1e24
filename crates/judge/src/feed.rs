//! The recent past, for parties that follow the log.
//!
//! A cursor is a log index, so it means the same on every replica. The ring is shared and a
//! subscriber is only a cursor into it: a slow one costs no memory, and is told of a gap once the
//! ring has moved on without it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::{Stream, stream};
use parking_lot::RwLock;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use tollgate_protocol::{Event, LogTime, Root, Token, Topics, Transcript};
use tollgate_wire::{Bulletin, Cursor};

const RING_BYTES: usize = 64 << 20;
/// A bulletin ends with the entry that takes it past this.
const BULLETIN_BYTES: usize = 256 << 10;
/// A bulletin covers no more frames than this, however few of their events it carries.
const BULLETIN_FRAMES: usize = 256;
/// How often a subscriber with no events hears that the log has moved on.
const HEARTBEAT: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct Feed {
    ring: Arc<RwLock<Ring>>,
    /// Changes with each frame. Entries with no events wake nobody.
    news: watch::Sender<()>,
}

struct Ring {
    /// The events of every entry after this index are here.
    horizon: u64,
    frames: VecDeque<Arc<Frame>>,
    bytes: usize,
    applied: u64,
    now: LogTime,
}

/// The events of one entry that had any.
struct Frame {
    index: u64,
    now: LogTime,
    events: Vec<Event>,
    bytes: usize,
}

impl Ring {
    fn at(index: u64, now: LogTime) -> Self {
        Self { horizon: index, frames: VecDeque::new(), bytes: 0, applied: index, now }
    }
}

impl Feed {
    /// A feed that knows nothing up to `index`.
    pub fn new(index: u64, now: LogTime) -> Self {
        Self { ring: Arc::new(RwLock::new(Ring::at(index, now))), news: watch::Sender::new(()) }
    }

    /// The state has jumped to `index`.
    pub fn restart(&self, index: u64, now: LogTime) {
        *self.ring.write() = Ring::at(index, now);
    }

    /// The entry at `index` has been applied.
    pub fn publish(&self, index: u64, now: LogTime, events: Vec<Event>) {
        let bytes = size_of::<Frame>() + events.iter().map(size).sum::<usize>();
        let mut ring = self.ring.write();
        (ring.applied, ring.now) = (index, now);
        if events.is_empty() {
            return;
        }
        ring.bytes += bytes;
        ring.frames.push_back(Arc::new(Frame { index, now, events, bytes }));
        while ring.bytes > RING_BYTES
            && let Some(oldest) = ring.frames.pop_front()
        {
            (ring.horizon, ring.bytes) = (oldest.index, ring.bytes - oldest.bytes);
        }
        drop(ring);
        self.news.send_replace(());
    }

    /// Every event among `topics` that follows `after`. Heartbeats come only while the log moves, so
    /// a replica that is cut off falls silent.
    pub fn follow(
        &self,
        after: Option<Cursor>,
        topics: Topics,
    ) -> impl Stream<Item = Bulletin> + use<> {
        let subscriber = Subscriber {
            feed: self.clone(),
            news: self.news.subscribe(),
            topics,
            read: after.map(|cursor| cursor.0),
            told: after.map(|cursor| cursor.0),
            heartbeat_at: Instant::now(),
        };
        stream::unfold(subscriber, |mut subscriber| async {
            Some((subscriber.next().await, subscriber))
        })
    }

    /// What follows `after`, and whether that reaches the present.
    fn read(&self, after: Option<u64>, topics: &Topics) -> (Bulletin, bool) {
        let ring = self.ring.read();
        let mut bulletin =
            Bulletin { cursor: Cursor(ring.applied), now: ring.now, gap: false, events: vec![] };
        let Some(after) = after.filter(|&after| after >= ring.horizon) else {
            return (Bulletin { gap: true, ..bulletin }, true);
        };
        let unread = ring.frames.range(ring.frames.partition_point(|frame| frame.index <= after)..);
        let (count, frames) = (unread.len(), Vec::from_iter(unread.take(BULLETIN_FRAMES).cloned()));
        // The rules' thread must never wait for a subscriber's filtering.
        drop(ring);
        let mut bytes = 0;
        for (taken, frame) in (1..).zip(frames) {
            let wanted = frame.events.iter().filter(|event| topics.include(event));
            bulletin.events.extend(wanted.inspect(|event| bytes += size(event)).cloned());
            if taken < count && (bytes >= BULLETIN_BYTES || taken == BULLETIN_FRAMES) {
                return (
                    Bulletin { cursor: Cursor(frame.index), now: frame.now, ..bulletin },
                    false,
                );
            }
        }
        (bulletin, true)
    }
}

struct Subscriber {
    feed: Feed,
    news: watch::Receiver<()>,
    topics: Topics,
    /// The last entry looked at. It is ahead of this replica if the party has come from another.
    read: Option<u64>,
    /// The last cursor sent.
    told: Option<u64>,
    heartbeat_at: Instant,
}

impl Subscriber {
    async fn next(&mut self) -> Bulletin {
        loop {
            self.news.mark_unchanged();
            let (bulletin, current) = self.feed.read(self.read, &self.topics);
            let (cursor, now) = (Some(bulletin.cursor.0), Instant::now());
            self.read = self.read.max(cursor);
            let beat = now >= self.heartbeat_at;
            if cursor > self.told && (beat || bulletin.gap || !bulletin.events.is_empty()) {
                (self.told, self.heartbeat_at) = (cursor, now + HEARTBEAT);
                return bulletin;
            }
            if beat {
                self.heartbeat_at = now + HEARTBEAT;
            }
            if current {
                let _ = timeout_at(self.heartbeat_at, self.news.changed()).await;
            } else {
                tokio::task::yield_now().await;
            }
        }
    }
}

/// The memory that `event` holds, which is also about its size on the wire.
fn size(event: &Event) -> usize {
    size_of::<Event>()
        + match event {
            Event::Claimed(claim) => {
                size_of::<Transcript>()
                    + size_of::<Token>() * (claim.prompt.len() + claim.output.len())
            }
            Event::Dissected { roots, .. } => size_of::<Root>() * roots.len(),
            _ => 0,
        }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use tollgate_protocol::{AnswerNo, Interval, NodeIndex, SequenceNo, StepIndex};

    use super::*;

    /// A little over a megabyte.
    fn dissected(answer: u64) -> Event {
        let (answer, interval) = (AnswerNo(answer), Interval::of_step(NodeIndex(0), StepIndex(0)));
        Event::Dissected {
            server: tollgate_protocol::PartyKey([0; 32]),
            answer,
            interval,
            roots: vec![Root::from([0; 32]); 1 << 15].into(),
            sequence: SequenceNo(1),
        }
    }

    fn games() -> Topics {
        Topics { games: true, ..Topics::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn a_subscriber_that_the_ring_has_left_behind_is_told_of_a_gap() {
        let feed = Feed::new(0, LogTime(0));
        let mut slow = Box::pin(feed.follow(Some(Cursor(0)), games()));
        (1..=2).for_each(|index| feed.publish(index, LogTime(index), vec![dissected(index)]));
        let first = slow.next().await.unwrap();
        assert!((first.cursor, first.now, first.gap) == (Cursor(1), LogTime(1), false));
        (3..=100).for_each(|index| feed.publish(index, LogTime(index), vec![dissected(index)]));
        assert!(feed.ring.read().bytes <= RING_BYTES);
        let gap = Bulletin { cursor: Cursor(100), now: LogTime(100), gap: true, events: vec![] };
        assert_eq!(slow.next().await.unwrap(), gap);
    }

    #[tokio::test(start_paused = true)]
    async fn a_cursor_from_a_replica_that_is_ahead_waits_and_hears_nothing_twice() {
        let feed = Feed::new(0, LogTime(0));
        let mut early = Box::pin(feed.follow(Some(Cursor(2)), games()));
        (1..=2).for_each(|index| feed.publish(index, LogTime(0), vec![dissected(index)]));
        assert!(tokio::time::timeout(10 * HEARTBEAT, early.next()).await.is_err());
        feed.publish(3, LogTime(0), vec![dissected(3)]);
        assert!(early.next().await.unwrap().events == [dissected(3)]);
    }
}
