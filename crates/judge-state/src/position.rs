//! Names for a place in the log, and for a run of a replica.

use borsh::{BorshDeserialize, BorshSerialize};
pub use tollgate_wire::Position;

/// Tells one run of a replica's process from every other.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Boot(pub u64);
