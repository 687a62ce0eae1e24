//! A running Raft.

use openraft::async_runtime::WatchReceiver;

use super::applier::Applier;
use super::types::Types;

pub(crate) type Raft = openraft::Raft<Types, Applier>;

/// The index of the last entry that this replica knows to be committed.
pub(crate) fn committed(raft: &Raft) -> u64 {
    raft.metrics().borrow_watched().local_committed.map_or(0, |id| id.index)
}

/// Whether the log has an entry that is yet to be applied.
pub(crate) fn is_replicating(raft: &Raft) -> bool {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    metrics.last_log_index > metrics.last_applied.map(|id| id.index)
}
