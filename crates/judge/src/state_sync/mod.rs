//! Checking this replica's state, and any snapshot, against a quorum's hashes.

pub(crate) mod hash_check;
pub(crate) mod snapshot_quorum;
