//! Raft's log, as it can be read and as it would survive.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use tollgate_judge::Position;
use tollgate_judge::host::{Flushed, LogDisk, LogEntry, LogState, Vote};

use super::Drive;
use crate::rng::SharedRng;

#[derive(Clone, Default)]
pub struct Log {
    visible: Image,
    durable: Image,
    /// What leads from the one to the other.
    unflushed: VecDeque<Write>,
    /// How many writes have become durable.
    flushed: u64,
}

#[derive(Clone, Default)]
struct Image {
    vote: Option<Vote>,
    record: Option<Bytes>,
    purged: Position,
    entries: VecDeque<LogEntry>,
}

#[derive(Clone)]
enum Write {
    Vote(Vote),
    Record(Bytes),
    Append(LogEntry),
    Truncate(u64),
    Purge(Position),
}

impl Log {
    pub fn last_flushed(&self) -> Position {
        self.durable.last()
    }

    pub fn make_durable(&mut self, writes: u64) {
        for write in self.unflushed.drain(..(writes - self.flushed) as usize) {
            self.durable.apply(write);
        }
        self.flushed = writes;
    }

    /// Writes become durable in order, so a crash keeps the first few of them, or none.
    pub fn crash(&mut self, rng: &SharedRng) {
        let kept = if rng.one_in(3) { rng.within(0..=self.unflushed.len() as u64) } else { 0 };
        self.make_durable(self.flushed + kept);
        self.unflushed.clear();
        self.visible = self.durable.clone();
    }
}

impl Image {
    fn last(&self) -> Position {
        self.entries.back().map_or(self.purged, |entry| entry.position)
    }

    fn place(&self, index: u64) -> usize {
        self.entries.partition_point(|entry| entry.position.index < index)
    }

    /// Whether real files would take it.
    fn admits(&self, write: &Write) -> bool {
        match write {
            Write::Vote(vote) => Some(*vote) >= self.vote,
            Write::Append(LogEntry { position, .. }) => {
                *position > self.last() && position.index == self.last().index + 1
            }
            Write::Truncate(index) => *index > self.purged.index,
            Write::Record(_) | Write::Purge(_) => true,
        }
    }

    fn apply(&mut self, write: Write) {
        match write {
            Write::Vote(vote) => self.vote = Some(vote),
            Write::Record(record) => self.record = Some(record),
            Write::Append(entry) => self.entries.push_back(entry),
            Write::Truncate(index) => self.entries.truncate(self.place(index)),
            Write::Purge(last) => {
                self.entries.drain(..self.place(last.index + 1));
                self.purged = self.purged.max(last);
            }
        }
    }
}

impl Drive {
    fn write(&self, write: Write) -> io::Result<()> {
        let log = &mut self.to_write()?.log;
        if !log.visible.admits(&write) {
            return Err(io::Error::other("a write would put the log out of order"));
        }
        log.visible.apply(write.clone());
        log.unflushed.push_back(write);
        Ok(())
    }
}

impl LogDisk for Drive {
    fn state(&self) -> LogState {
        let image = &self.disk().log.visible;
        LogState { vote: image.vote, purged: image.purged, last: image.last() }
    }

    fn size_bytes(&self) -> u64 {
        self.disk().log.visible.entries.iter().map(|entry| entry.commands.len() as u64).sum()
    }

    fn read(&self, indexes: Range<u64>, max_bytes: usize) -> io::Result<Vec<LogEntry>> {
        let (image, mut bytes) = (&self.to_read()?.log.visible, 0);
        let is_wanted = |entry: &&LogEntry| {
            let has_room = bytes < max_bytes;
            bytes += entry.commands.len();
            has_room && entry.position.index < indexes.end
        };
        let from_start = image.entries.range(image.place(indexes.start)..);
        Ok(from_start.take_while(is_wanted).cloned().collect())
    }

    fn save_vote(&self, vote: Vote) -> io::Result<()> {
        self.write(Write::Vote(vote))
    }

    fn record(&self) -> Option<Bytes> {
        self.disk().log.visible.record.clone()
    }

    fn save_record(&self, record: Bytes) -> io::Result<()> {
        self.write(Write::Record(record))
    }

    fn append(&self, entry: LogEntry) -> io::Result<()> {
        self.write(Write::Append(entry))
    }

    fn truncate(&self, index: u64) -> io::Result<()> {
        self.write(Write::Truncate(index))
    }

    fn purge(&self, last: Position) -> io::Result<()> {
        self.write(Write::Purge(last))
    }

    fn flush(&self, flushed: Flushed) -> io::Result<()> {
        let log = &self.disk().log;
        let writes = log.flushed + log.unflushed.len() as u64;
        self.flushes.send((writes, flushed)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }
}
