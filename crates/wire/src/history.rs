//! Places in the log, by which a party can tell whether the judge still has what it has been told.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::TERMS_PER_EPOCH;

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

impl Position {
    /// The epoch of its term.
    pub fn epoch(self) -> u64 {
        self.term / TERMS_PER_EPOCH
    }

    /// Whether no log can hold both. Terms never fall along a log.
    pub fn is_at_odds_with(self, other: Self) -> bool {
        self.index <= other.index && self.term > other.term
            || other.index <= self.index && other.term > self.term
    }
}

/// Three entries of the log that a replica has applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct History {
    /// The last.
    pub applied: Position,
    /// The last before that one's term, if this run of the replica has applied the next.
    pub before_term: Option<Position>,
    /// Likewise the last before that one's epoch.
    pub before_epoch: Option<Position>,
}

impl History {
    /// That of a replica which knows only where it stands.
    pub fn at(applied: Position) -> Self {
        Self { applied, ..Self::default() }
    }

    /// What it becomes once the next entry, `applied`, has been.
    #[must_use]
    pub fn then(self, applied: Position) -> Self {
        let last = Some(self.applied).filter(|it| it.index + 1 == applied.index);
        let is_same_epoch = applied.epoch() == self.applied.epoch();
        Self {
            applied,
            before_term: if applied.term == self.applied.term { self.before_term } else { last },
            before_epoch: if is_same_epoch { self.before_epoch } else { last },
        }
    }

    /// Whether this log is sure not to hold `entry`, now or later.
    pub fn rules_out(&self, entry: Position) -> bool {
        let known = [Some(self.applied), self.before_term, self.before_epoch];
        let is_beyond = |last: Option<Position>| last.is_some_and(|last| entry > last);
        known.into_iter().flatten().any(|it| it.is_at_odds_with(entry))
            || entry.term < self.applied.term && is_beyond(self.before_term)
            || entry.epoch() < self.applied.epoch() && is_beyond(self.before_epoch)
    }
}
