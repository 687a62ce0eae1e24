//! When the log is cut short.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;

use super::convert::log_id;
use super::handle::Raft;
use crate::Position;
use crate::halt::Halt;
use crate::host::LogDisk;
use crate::state::ENTRY_OVERHEAD_BYTES;

/// Time for Raft to go from a snapshot to the entries after it, which it then keeps by itself.
const KEPT_AFTER: Duration = Duration::from_secs(2);

/// The indexes of the snapshots that are being sent.
///
/// Raft purges whatever follows a snapshot while it is on its way. One that took longer to send than
/// the log is kept would be out of date on arrival, and so would the next, for ever.
#[derive(Clone, Default)]
pub struct Transfers(Arc<Mutex<Vec<Weak<u64>>>>);

impl Transfers {
    /// Keeps the entries after `index` for as long as `transfer` needs them.
    pub async fn keep_during<T>(
        &self,
        index: u64,
        halt: &Halt,
        transfer: impl Future<Output = T>,
    ) -> T {
        let kept = Arc::new(index);
        self.0.lock().push(Arc::downgrade(&kept));
        let outcome = transfer.await;
        halt.spawn(async move {
            tokio::time::sleep(KEPT_AFTER).await;
            drop(kept);
        });
        outcome
    }

    fn oldest(&self) -> Option<u64> {
        let mut indexes = self.0.lock();
        indexes.retain(|index| index.strong_count() > 0);
        indexes.iter().filter_map(Weak::upgrade).map(|index| *index).min()
    }
}

/// After each checkpoint, purges what a peer would have to be `retention_bytes` behind to need.
pub async fn compact(
    raft: Raft,
    disk: Arc<dyn LogDisk>,
    mut checkpoints: watch::Receiver<Position>,
    transfers: Transfers,
    retention_bytes: u64,
) {
    while checkpoints.changed().await.is_ok() {
        let checkpoint = Some(log_id(*checkpoints.borrow_and_update()));
        // Raft purges only what it knows a snapshot to cover, and any checkpoint can serve as one.
        let mut known = raft.watch_snapshot_progress();
        if raft.trigger().snapshot().await.is_err()
            || known.wait_until_ge(&checkpoint).await.is_err()
        {
            return;
        }
        if let Some(last) = last_to_purge(&*disk, retention_bytes) {
            let _ = raft.trigger().purge_log(last.min(transfers.oldest().unwrap_or(last))).await;
        }
    }
}

/// Takes all entries to be of one size. That is wrong just after a burst, and the next purge makes
/// up for it.
fn last_to_purge(disk: &dyn LogDisk, retention_bytes: u64) -> Option<u64> {
    let state = disk.state();
    let (last, entries) = (state.last.index, state.last.index - state.purged.index);
    let mean_weight = disk.size_bytes().checked_div(entries)? + ENTRY_OVERHEAD_BYTES as u64;
    let kept = retention_bytes / mean_weight;
    (kept < entries).then(|| last - kept)
}
