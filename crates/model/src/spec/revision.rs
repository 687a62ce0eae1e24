//! Which routines a model's program has.

use borsh::{BorshDeserialize, BorshSerialize};

/// A model's root binds its program, and a judge keeps a root for good. So a routine never changes: the
/// weights name the revision that they are run by, and a new feature is a new revision.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Revision {
    /// It is stored as a zero, which is what files that predate revisions have in its place.
    First,
    /// The steering's [automaton](super::automaton) has a counter.
    Second,
}

impl Revision {
    /// From the oldest.
    pub const ALL: [Self; 2] = [Self::First, Self::Second];

    /// The one that a new import gets.
    pub const LATEST: Self = Self::Second;

    /// Whether the steering's automaton can count.
    pub fn has_counter(self) -> bool {
        self >= Self::Second
    }
}
