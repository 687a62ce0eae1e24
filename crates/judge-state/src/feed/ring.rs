//! The events of recent entries, and where each listening server's are.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tokio::sync::watch;
use tollgate_protocol::{Addressed, Event, Interest, LogTime, PartyKey};
use tollgate_wire::Cursor;

pub(super) const RING_BYTES: usize = 64 << 20;
/// A server that is further behind than this many of its own entries reads through all the others.
const MARKS: usize = 32;
/// The cursors of so many entries are kept, in 3 MiB. That is hours of a quiet log, and minutes of a storm.
const CURSORS: usize = 1 << 17;
/// Those of at least thirty terms.
pub const KEPT_MILESTONES: usize = 1024;

#[derive(Default)]
pub(super) struct Ring {
    /// The events of every entry after this index are here.
    pub horizon: u64,
    pub frames: VecDeque<Arc<Frame>>,
    pub bytes: usize,
    pub applied: u64,
    pub now: LogTime,
    /// The place after each of the latest entries, and the time there. It ends with `applied`.
    pub cursors: VecDeque<(Cursor, LogTime)>,
    /// The first place with each of the latest milestones. These go back past a restart.
    pub milestones: VecDeque<Cursor>,
    /// Those that somebody follows alone.
    pub servers: BTreeMap<PartyKey, Marks>,
}

/// The events of one entry that had any.
pub(super) struct Frame {
    pub cursor: Cursor,
    pub now: LogTime,
    events: Vec<Addressed>,
    /// That of each event.
    interests: Vec<Interest>,
    bytes: usize,
}

impl Frame {
    /// The events that a subscriber with this `interest` may want.
    pub fn events_of(&self, interest: Interest) -> impl Iterator<Item = &Addressed> {
        let events = self.interests.iter().zip(&self.events);
        events.filter(move |(it, _)| it.meets(interest)).map(|(_, event)| event)
    }
}

/// Where one server's events are.
pub(super) struct Marks {
    /// Every entry after this index that has any is among the `recent`.
    since: u64,
    recent: VecDeque<u64>,
    news: watch::Sender<()>,
}

impl Marks {
    fn add(&mut self, index: u64) {
        if self.recent.back() == Some(&index) {
            return;
        }
        if self.recent.len() == MARKS {
            self.since = self.recent.pop_front().unwrap_or(index);
        }
        self.recent.push_back(index);
        self.news.send_replace(());
    }
}

impl Ring {
    /// Forgets everything up to `cursor`.
    pub fn restart(&mut self, cursor: Cursor, now: LogTime) {
        let (index, servers) = (cursor.index, std::mem::take(&mut self.servers));
        let milestones = std::mem::take(&mut self.milestones);
        *self = Self { horizon: index, milestones, servers, ..Self::default() };
        self.advance(cursor, now);
        for marks in self.servers.values_mut() {
            marks.since = index;
            marks.recent.clear();
            marks.news.send_replace(());
        }
    }

    /// The entry before `cursor` has been applied.
    pub fn advance(&mut self, cursor: Cursor, now: LogTime) {
        (self.applied, self.now) = (cursor.index, now);
        if self.cursors.len() == CURSORS {
            self.cursors.pop_front();
        }
        self.cursors.push_back((cursor, now));
        if self.milestones.back().is_none_or(|last| last.milestone() != cursor.milestone()) {
            if self.milestones.len() == KEPT_MILESTONES {
                self.milestones.pop_front();
            }
            self.milestones.push_back(cursor);
        }
    }

    pub fn cursor(&self) -> Cursor {
        self.cursors.back().map_or(Cursor::at(self.applied), |it| it.0)
    }

    /// This log's cursor at `index`, and the time there, if they are still known.
    pub fn cursor_at(&self, index: u64) -> Option<(Cursor, LogTime)> {
        let place = self.cursors.binary_search_by_key(&index, |it| it.0.index).ok()?;
        Some(self.cursors[place])
    }

    /// A cursor that is at odds with `other`, if this log had another milestone there.
    pub fn cursor_against(&self, other: Cursor) -> Option<Cursor> {
        let own = self.milestones.iter().rfind(|it| it.index <= other.index)?;
        (own.milestone() != other.milestone()).then_some(Cursor { index: other.index, ..*own })
    }

    /// Keeps the events of the entry that has just been applied, and wakes the servers in them.
    pub fn push(&mut self, events: Vec<Addressed>) {
        let cursor @ Cursor { index, .. } = self.cursor();
        let fresh = events.iter().filter(|it| !it.is_repeat()).map(|it| &it.event);
        let mut last = None;
        for server in fresh.clone().filter_map(Event::server) {
            if last.replace(server) != Some(server)
                && let Some(marks) = self.servers.get_mut(&server)
            {
                marks.add(index);
            }
        }
        let interests = Vec::from_iter(events.iter().map(Addressed::interest));
        // A repeat shares its fingerprints with the event that it repeats.
        let own_bytes = size_of::<Frame>() + size_of_val(&events[..]) + size_of_val(&interests[..]);
        let bytes = own_bytes + fresh.map(|event| size(event) - size_of::<Event>()).sum::<usize>();
        self.bytes += bytes;
        self.frames.push_back(Arc::new(Frame { cursor, now: self.now, events, interests, bytes }));
        while self.bytes > RING_BYTES
            && let Some(oldest) = self.frames.pop_front()
        {
            self.horizon = oldest.cursor.index;
            self.bytes -= oldest.bytes;
        }
    }

    /// Changes with each entry that has an event of `server`'s.
    pub fn listen(&mut self, server: PartyKey) -> watch::Receiver<()> {
        let new = Marks { since: self.applied, recent: VecDeque::new(), news: <_>::default() };
        self.servers.entry(server).or_insert(new).news.subscribe()
    }

    /// One who listens for `server` is about to stop.
    pub fn leave(&mut self, server: PartyKey, _listener: watch::Receiver<()>) {
        if self.servers.get(&server).is_some_and(|marks| marks.news.receiver_count() == 1) {
            self.servers.remove(&server);
        }
    }

    /// The furthest that a reader can go on from `after` without passing an event of `server`'s.
    pub fn skip(&self, after: u64, server: PartyKey) -> u64 {
        let Some(marks) = self.servers.get(&server).filter(|it| it.since <= after) else {
            return after;
        };
        let next = marks.recent.iter().find(|&&index| index > after);
        next.map_or(after.max(self.applied), |index| index - 1)
    }
}

/// The memory that `event` holds, which is also about its size on the wire.
pub(super) fn size(event: &Event) -> usize {
    size_of::<Event>()
        + match event {
            Event::Claimed(claim) => size_of_val(&**claim),
            Event::Noted(notes) => size_of_val(&**notes),
            Event::Asserted { assertion, .. } => size_of_val(&*assertion.dissection),
            _ => 0,
        }
}
