//! A running Raft.

use openraft::async_runtime::WatchReceiver;

use super::applier::Applier;
use super::types::Types;

pub(crate) type Raft = openraft::Raft<Types, Applier>;

/// The index of the last entry that this replica knows to be committed.
pub(crate) fn committed(raft: &Raft) -> u64 {
    raft.metrics().borrow_watched().local_committed.map_or(0, |id| id.index)
}
