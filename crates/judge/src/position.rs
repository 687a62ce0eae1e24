//! Names for a place in the log, and for a run of a replica.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

/// Where a log ends. The order is Raft's: of two logs, the greater is the more up to date.
///
/// The default is the founding entry, with which every log begins.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct Position {
    /// The term in which the last entry was proposed.
    pub term: u64,
    /// The last entry's index.
    pub index: u64,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "entry {} of term {}", self.index, self.term)
    }
}

/// Tells one run of a replica's process from every other.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Boot(pub u64);
