//! The mirror's copy of the log, with the signatures that vouch for it.
//!
//! A *stretch* is the entries up to the next one that has signatures. Those are added only once the
//! stretch is known to have their hash. So the log is the judge's up to its last signed entry, and
//! whatever follows that can be dropped.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use tollgate_judge_state::Position;
use tollgate_judge_state::host::{LogDisk, LogEntry};
use tollgate_protocol::{Head, Signed, encode};
use tollgate_wire::Record;

use crate::frames::FRAME_BYTES;

/// Several replicas' signatures on one point of one log. Their results may differ.
pub type Signatures = Vec<Signed<Head>>;

/// How much is kept from before the base, for other mirrors that are behind.
const RETENTION_BYTES: u64 = 512 << 20;
/// An idle judge's entries are tiny, but each is indexed in memory.
const RETENTION_ENTRIES: u64 = 1 << 18;

pub struct Stored {
    pub record: Record,
    /// Empty unless it ends a stretch.
    pub signatures: Signatures,
}

/// Reads may block.
#[derive(Clone)]
pub struct Log(pub Arc<dyn LogDisk>);

/// The store demands rising terms, and a source may claim any. So the true ones are kept inside.
fn position(index: u64) -> Position {
    Position { term: 1, index }
}

impl Log {
    /// The index of the last entry that is no longer kept.
    pub fn purged(&self) -> u64 {
        self.0.state().purged.index
    }

    pub fn append(&self, record: &Record, signatures: &[Signed<Head>]) -> io::Result<()> {
        let commands = [&encode(&(record.term, signatures))[..], &record.commands].concat().into();
        self.0.append(LogEntry { position: position(record.index), commands })
    }

    /// Drops whatever follows entry `index`.
    pub fn cut_after(&self, index: u64) -> io::Result<()> {
        if self.0.state().last.index > index { self.0.truncate(index + 1) } else { Ok(()) }
    }

    /// Makes entry `index`, which is past its end, the last that it has purged.
    pub fn skip_to(&self, index: u64) -> io::Result<()> {
        self.0.purge(position(index))
    }

    /// Drops the oldest entries, but none after `index`.
    pub fn trim(&self, index: u64) -> io::Result<()> {
        let last = self.0.state().last.index;
        let mean_bytes = self.0.size_bytes() / (last - self.purged()).max(1);
        let kept = RETENTION_ENTRIES.min(RETENTION_BYTES / mean_bytes.max(1));
        match index.min(last.saturating_sub(kept)) {
            index if index > self.purged() => self.0.purge(position(index)),
            _ => Ok(()),
        }
    }

    /// Some of the entries that follow `after`, up to `last`. None if the first is not kept.
    pub fn read(&self, after: u64, last: u64) -> io::Result<Vec<Stored>> {
        let entries = self.0.read(after + 1..last + 1, FRAME_BYTES)?;
        let follows = entries.first().is_some_and(|first| first.position.index == after + 1);
        entries.into_iter().filter(|_| follows).map(decode).collect()
    }

    /// The last signatures on an entry up to `index`.
    pub fn signed_up_to(&self, index: u64) -> io::Result<Option<Signatures>> {
        for after in (self.purged()..index.min(self.0.state().last.index)).rev() {
            let signatures = self.read(after, after + 1)?.pop().map(|it| it.signatures);
            if signatures.as_ref().is_some_and(|it| !it.is_empty()) {
                return Ok(signatures);
            }
        }
        Ok(None)
    }

    /// The first signatures on an entry that follows `after`, up to `last`.
    pub fn signed_after(&self, mut after: u64, last: u64) -> io::Result<Option<Signatures>> {
        loop {
            // Few at a time, since an idle judge's stretches are short.
            let entries = self.read(after, last.min(after + 64))?;
            after += entries.len() as u64;
            if entries.is_empty() {
                return Ok(None);
            } else if let Some(found) = entries.into_iter().find(|it| !it.signatures.is_empty()) {
                return Ok(Some(found.signatures));
            }
        }
    }

    /// The first signatures, up to entry `last`, on a head with this number or a higher one.
    pub fn signed_from(&self, number: u64, last: u64) -> io::Result<Option<Signatures>> {
        let (mut low, mut high) = (self.purged(), last);
        let mut best = None;
        while low < high {
            let middle = low.midpoint(high);
            match self.signed_after(middle, high)? {
                Some(found) if found[0].body.number < number => low = found[0].body.index,
                found => (high, best) = (middle, found.or(best)),
            }
        }
        Ok(best)
    }
}

fn decode(LogEntry { position, commands }: LogEntry) -> io::Result<Stored> {
    let mut rest = &commands[..];
    let (term, signatures) = BorshDeserialize::deserialize(&mut rest)?;
    let record = Record { term, index: position.index, commands: commands.slice_ref(rest) };
    Ok(Stored { record, signatures })
}
