//! The name of a history: one unbroken line of the judge's log.
//!
//! Founding, a restore and a salvage each begin a history. Only the operator can, by signing a
//! [`HistoryStart`]. Logs of two histories may use the same term and index for different entries, so
//! replicas of different histories never compare logs: see [`fencing`](crate::recovery::fencing).

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{REPLICAS, Signable, TERMS_PER_EPOCH};

use crate::{Boot, Position, ReplicaId};

/// Drawn at random by the operator, for each history.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct HistoryId(pub u64);

impl fmt::Display for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// The operator's order to begin a history.
///
/// It names five disks and does nothing to any other. So an order that is kept, or sent again, cannot
/// found a judge on directories that have been emptied since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct HistoryStart {
    /// Tells the history from every other.
    pub id: HistoryId,
    /// The history that it takes the place of, if the operator knows which that is.
    pub replaces: Option<HistoryId>,
    /// The first term of its first epoch. It is 0 for a founding.
    pub term: u64,
    /// The end of the log that it goes on from.
    pub from: Position,
    /// Each replica's [disk](super::Report::born) when the order was given.
    pub disks: Option<[Boot; REPLICAS]>,
}

impl Signable for HistoryStart {
    const PURPOSE: &'static str = "tollgate 1 history";
}

impl HistoryStart {
    /// The history of a judge that was upgraded from a release which named none. It needs no
    /// signature, since it names no disk and replaces no other history.
    pub const INHERITED: Self = Self {
        id: HistoryId(0),
        replaces: None,
        term: 0,
        from: Position { term: 0, index: 0 },
        disks: None,
    };

    /// Its first epoch.
    pub fn epoch(&self) -> u64 {
        self.term / TERMS_PER_EPOCH
    }

    /// The disk with which `replica` began this history.
    pub fn first_disk(&self, replica: ReplicaId) -> Option<Boot> {
        self.disks?.get(replica as usize).copied()
    }

    /// Whether this history is certain to have begun after `other`, whatever the clocks said.
    pub fn is_sure_to_follow(&self, other: Self) -> bool {
        self.term > other.term && (self.replaces == Some(other.id) || other.term == 0)
    }

    /// Whether `disk` of `replica`, which is in the history `current`, must now move into this one.
    pub fn takes_over(&self, replica: ReplicaId, disk: Boot, current: Option<Self>) -> bool {
        self.first_disk(replica) == Some(disk) && current.is_none_or(|it| it.term < self.term)
    }
}

/// Whether two disks are in different histories. A disk that is in none yet differs from nobody.
pub fn are_different(one: Option<HistoryStart>, other: Option<HistoryStart>) -> bool {
    one.zip(other).is_some_and(|(one, other)| one != other)
}
