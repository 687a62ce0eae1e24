//! What replicas compare, to find one whose state is not the quorum's.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Head, Root};

use crate::Position;
use crate::host::Anchor;

/// Which hashes are asked for.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Wanted {
    /// The number of a head.
    pub head: u64,
    /// The index of an entry at which the rows were hashed.
    pub rows: Option<u64>,
    /// The index of a checkpoint that every replica makes.
    pub checkpoint: Option<u64>,
}

/// Those of the wanted hashes that a replica has.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Made {
    pub head: Option<Head>,
    pub rows: Option<Root>,
    /// That checkpoint and a few before it, since no two replicas need have come equally far.
    pub checkpoints: Vec<Anchor>,
}

/// What a leader must know of a replica to choose the rows of a snapshot.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Footing {
    /// The earliest entry at which both it and the peers that it has asked can hash their rows.
    pub earliest: Position,
    /// The end of its log.
    pub last: Position,
    pub admits_leader: bool,
    /// Whether any witness held the entry of the snapshot that it has just refused.
    pub has_witness: Option<bool>,
}

/// What a replica can say of the rows at one entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Testimony {
    Hash(Root),
    /// It is making their hash.
    Working,
    /// It can hash its rows at this later entry, and at none before.
    Past(Position),
    /// Its state has just passed that entry, or its log has another there.
    Unable,
    /// Its log ends at `last`, short of that entry. It `is_open` if it has rejoined.
    Lacks {
        last: Position,
        is_open: bool,
    },
}
