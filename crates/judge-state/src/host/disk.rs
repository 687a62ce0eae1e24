//! A replica's two stores. Any error from either stops the replica.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::io;
use std::ops::{Deref, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::sync::oneshot;
pub use tollgate_wire::Row;

use crate::{Position, ReplicaId};

/// Whom a replica supports, and in which term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The highest term seen.
    pub term: u64,
    /// The candidate.
    pub replica: ReplicaId,
    /// Whether a quorum has granted it.
    pub elected: bool,
}

/// The order in which votes may replace one another.
impl PartialOrd for Vote {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        match (self.term, self.elected).cmp(&(other.term, other.elected)) {
            Ordering::Equal if self.replica != other.replica => None,
            order => Some(order),
        }
    }
}

/// One entry of Raft's log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEntry {
    /// Its place.
    pub position: Position,
    /// What it holds.
    pub commands: Bytes,
}

/// A log's vote and bounds, flushed or not. An empty disk has the default: every log starts after
/// a founding entry that is stored nowhere, at the default position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogState {
    /// The last vote saved.
    pub vote: Option<Vote>,
    /// The last entry that has been purged.
    pub purged: Position,
    /// The last entry, purged or not.
    pub last: Position,
}

/// Told when a flush has ended.
pub type Flushed = Box<dyn FnOnce(io::Result<()>) + Send>;

/// Raft's log. Writes are visible at once, do not wait for the disk, and become durable in order.
pub trait LogDisk: Send + Sync + 'static {
    /// The vote and the bounds.
    fn state(&self) -> LogState;

    /// The space that it takes up.
    fn size_bytes(&self) -> u64;

    /// The entries in `indexes` that the log holds, stopping once they pass `max_bytes`.
    fn read(&self, indexes: Range<u64>, max_bytes: usize) -> io::Result<Vec<LogEntry>>;

    /// Waits for the disk to deliver the entries from `index` on, so that a [`read`](Self::read),
    /// which may hold up writes, need not.
    fn read_ahead(&self, _index: u64) {}

    /// Replaces the vote.
    fn save_vote(&self, vote: Vote) -> io::Result<()>;

    /// The last record saved.
    fn record(&self) -> Option<Bytes>;

    /// Replaces the record, a few hundred bytes in which a replica keeps what Raft knows nothing of.
    fn save_record(&self, record: Bytes) -> io::Result<()>;

    /// Adds an entry at the end.
    fn append(&self, entry: LogEntry) -> io::Result<()>;

    /// Removes the entries from `index` on.
    fn truncate(&self, index: u64) -> io::Result<()>;

    /// Removes the entries up to and including `last`, which may be past the end.
    fn purge(&self, last: Position) -> io::Result<()>;

    /// Calls `flushed` once all earlier writes would survive a power cut.
    fn flush(&self, flushed: Flushed) -> io::Result<()>;
}

impl dyn LogDisk {
    /// Waits until all earlier writes would survive a power cut.
    pub async fn sync(&self) -> io::Result<()> {
        let (flushed, result) = oneshot::channel();
        self.flush(Box::new(move |result| drop(flushed.send(result))))?;
        result.await.map_err(|_| io::Error::other("the log's writer has stopped"))?
    }
}

/// A table's place among the rules' tables.
pub type TableNo = u8;

/// For each table, the rows to write and (with no value) those to delete.
pub type Changes = Vec<BTreeMap<Key, Option<Bytes>>>;

/// A row's key, in the order of its bytes. It is held in place and compared as three numbers: a move
/// searches for a few rows, and following a pointer at each comparison was most of what that cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    padded: [[u8; 16]; 3],
    len: u8,
}

impl Key {
    /// No table has longer ones.
    pub const MAX_BYTES: usize = tollgate_rules::MAX_KEY_BYTES;

    /// # Panics
    /// If there are more than [`MAX_BYTES`](Self::MAX_BYTES).
    pub fn new(bytes: &[u8]) -> Self {
        let mut padded = [[0; 16]; 3];
        padded.as_flattened_mut()[..bytes.len()].copy_from_slice(bytes);
        Self { padded, len: bytes.len() as u8 }
    }
}

impl Deref for Key {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.padded.as_flattened()[..self.len.into()]
    }
}

impl Ord for Key {
    fn cmp(&self, other: &Self) -> Ordering {
        let part = |key: &Self, place: usize| u128::from_be_bytes(key.padded[place]);
        let parts = |place| part(self, place).cmp(&part(other, place));
        parts(0).then_with(|| parts(1)).then_with(|| parts(2)).then(self.len.cmp(&other.len))
    }
}

impl PartialOrd for Key {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Rows in order of table and key.
pub type Rows = Box<dyn Iterator<Item = io::Result<Row>> + Send>;

/// The whole state at one checkpoint, whatever is written later.
pub struct Export {
    /// The checkpoint.
    pub position: Position,
    /// All its rows.
    pub rows: Rows,
}

/// A checkpoint to which the rows can be taken back: the last that a quorum is known to have had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    /// Its entry.
    pub position: Position,
    /// What [`StateDisk::digest`] was there.
    pub digest: u64,
}

/// The rules' rows, as of the last checkpoint. Every method may block.
pub trait StateDisk: Send + Sync + 'static {
    /// The last entry that the rows reflect.
    fn position(&self) -> io::Result<Position>;

    /// One row's value.
    fn get(&self, table: TableNo, key: &[u8]) -> io::Result<Option<Bytes>>;

    /// Visits a table's values, in the order of their keys.
    fn scan(&self, table: TableNo, visit: &mut dyn FnMut(&[u8])) -> io::Result<()>;

    /// Makes `changes` and `position` durable, both or neither.
    fn checkpoint(&self, changes: &Changes, position: Position) -> io::Result<()>;

    /// All the rows.
    fn export(&self) -> io::Result<Export>;

    /// Leaves out those of a whole state's `rows` that an export of it would.
    fn without_pruned(&self, rows: Rows) -> Rows {
        rows
    }

    /// Is the same on all replicas that have the same rows. It finds accidents, and not forgeries.
    fn digest(&self) -> io::Result<u64>;

    /// The last that was set since a snapshot was installed.
    fn anchor(&self) -> io::Result<Option<Anchor>>;

    /// Durably sets it, to the last checkpoint or to one since the present anchor. A store that has an
    /// anchor keeps what each later checkpoint writes over.
    fn set_anchor(&self, anchor: Anchor) -> io::Result<()>;

    /// All the rows as they were at the anchor. Nothing has held them against its digest.
    fn export_anchor(&self) -> io::Result<Rows>;

    /// Starts an empty state beside this one.
    fn stage(&self) -> io::Result<Box<dyn Staged>>;

    /// Has a store that outlives its process refuse to open again, and say `why`.
    fn condemn(&self, _why: &str) -> io::Result<()> {
        Ok(())
    }
}

/// A snapshot on its way in. Until it is installed, a drop or a crash leaves no trace of it.
pub trait Staged: Send + 'static {
    /// Adds rows, which must go on in order of table and key.
    fn extend(&mut self, rows: Vec<Row>) -> io::Result<()>;

    /// What [`StateDisk::digest`] will be once they are installed.
    fn digest(&self) -> u64;

    /// Durably puts these rows, as a checkpoint at `position`, in the place of all others.
    fn install(self: Box<Self>, position: Position) -> io::Result<()>;
}
