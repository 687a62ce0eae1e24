//! What replicas compare, to find one whose state is not the quorum's.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Head, Root};

/// Which hashes are asked for.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Wanted {
    /// The number of a head.
    pub head: u64,
    /// The index of an entry at which the rows were hashed.
    pub rows: Option<u64>,
}

/// Those of them that a replica has.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Made {
    pub head: Option<Head>,
    pub rows: Option<Root>,
}
