//! Hashing all the rows as they are after one entry, which makes a [`Snapshot`] that can be signed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep};
use tollgate_protocol::{Head, Root, RowHasher, Snapshot};

use super::Machine;
use crate::host::{Export, Pool};

/// A key file can order one a second, and a backup asks for its own once it has been copied.
const KEPT_SNAPSHOTS: usize = 8192;
/// How much is hashed in one job, so that checkpoints get a turn in between.
const HASHED_AT_ONCE_BYTES: u64 = 1 << 20;
/// Many times the longest step of making a hash, which is a checkpoint in a storm.
const HUNG: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Hashes {
    /// The latest by index, with no value while one is being made.
    pub snapshots: BTreeMap<u64, Option<Snapshot>>,
    /// The last one that this run has finished.
    pub last: Option<Hashing>,
}

/// What it took to make a snapshot.
#[derive(Clone, Copy)]
pub struct Hashing {
    pub began_at: Instant,
    pub took: Duration,
    pub state_bytes: u64,
    /// What the meter of the log's bytes read at the beginning.
    pub log_bytes: u64,
}

impl Machine {
    /// Follows the hashes of recent snapshots.
    pub fn hashes(&self) -> watch::Receiver<Hashes> {
        self.hashes.subscribe()
    }

    /// The making of a hash has begun, or has come a step further.
    pub fn note_hashing(&self) {
        *self.hashed_at.lock() = Instant::now();
    }

    /// Means something only while a hash, or the rows for one, are being made.
    pub fn is_hashing_hung(&self) -> bool {
        self.hashed_at.lock().elapsed() >= HUNG
    }

    /// The hash made at `index`, once it is there.
    pub async fn hash_at(&self, index: u64) -> io::Result<Root> {
        let _ = self.progress().wait_for(|progress| progress.applied.index >= index).await;
        let mut hashes = self.hashes();
        let hashes = hashes.wait_for(|hashes| hashes.snapshots.get(&index) != Some(&None)).await;
        let snapshot = hashes.ok().and_then(|hashes| *hashes.snapshots.get(&index)?);
        snapshot.map(|snapshot| snapshot.rows).ok_or_else(|| {
            io::Error::other("this replica restarted or took a snapshot meanwhile; hash again")
        })
    }

    /// The rows that are hashed next, and their head.
    pub fn next_hashed_rows(&self) -> oneshot::Receiver<(Head, Export)> {
        let (reader, rows) = oneshot::channel();
        let mut readers = self.readers.lock();
        readers.retain(|reader| !reader.is_closed());
        readers.push(reader);
        rows
    }

    /// The rows of the last checkpoint, which is at `head`, for the hasher and for each reader. Blocks.
    pub(super) fn export_hashed_rows(&self, head: Head) -> io::Result<Export> {
        let readers = std::mem::take(&mut *self.readers.lock());
        for reader in readers {
            let _ = reader.send((head, self.host.state.export()?));
        }
        self.host.state.export()
    }

    pub(super) async fn hash(self: Arc<Self>, head: Head, export: Export) {
        let began_at = Instant::now();
        let log_bytes = self.meters.log_bytes.get();
        let Some((rows, state_bytes)) = self.hash_rows(export).await else { return };
        let last = Hashing { began_at, took: began_at.elapsed(), state_bytes, log_bytes };
        self.hashes.send_modify(|hashes| hashes.last = Some(last));
        self.record_snapshot(head.index, Some(Snapshot { head, rows }));
    }

    /// Also says how many bytes they have. Gives nothing if the replica stops.
    pub async fn hash_rows(&self, mut export: Export) -> Option<(Root, u64)> {
        let mut hasher = RowHasher::default();
        let mut state_bytes = 0;
        loop {
            let asked_at = Instant::now();
            let absorb = move || absorb(&mut export, &mut hasher).map(|it| (export, hasher, it));
            let absorbed =
                self.halt.disk(self.host.cpu.run(Pool::Disk, absorb).await.ok()?).ok()?;
            let bytes;
            (export, hasher, bytes) = absorbed;
            self.note_hashing();
            state_bytes += bytes;
            if bytes < HASHED_AT_ONCE_BYTES {
                return Some((hasher.finish(), state_bytes));
            }
            // A large state takes a while, and parties need the cores meanwhile.
            sleep(asked_at.elapsed()).await;
        }
    }

    pub(super) fn record_snapshot(&self, index: u64, snapshot: Option<Snapshot>) {
        self.note_hashing();
        self.hashes.send_modify(|hashes| {
            hashes.snapshots.insert(index, snapshot);
            if hashes.snapshots.len() > KEPT_SNAPSHOTS {
                hashes.snapshots.pop_first();
            }
        });
    }
}

/// Hashes some rows, and says how many bytes they had. Too few mean that there are no more.
fn absorb(export: &mut Export, hasher: &mut RowHasher) -> io::Result<u64> {
    let mut bytes = 0;
    while bytes < HASHED_AT_ONCE_BYTES
        && let Some(row) = export.rows.next().transpose()?
    {
        hasher.add(row.table, &row.key, &row.value);
        bytes += (row.key.len() + row.value.len()) as u64;
    }
    Ok(bytes)
}
