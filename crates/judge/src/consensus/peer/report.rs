//! What a rejoining replica is told: its peers' reports, and the operator's word for a disk.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::Signable;

use super::history::HistoryStart;
use crate::position::{Boot, Position};

/// How far a replica has come since it booted.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum Standing {
    /// It takes no part in Raft.
    Closed,
    /// It follows a leader, and may still lack entries that it once acknowledged.
    Behind,
    /// It holds all that it ever acknowledged.
    Open,
    /// It is open, and believes that it leads.
    Leading,
}

/// Whether a disk can bear witness to what was committed. The disk itself keeps this mark.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Disk {
    /// It may lack entries that its replica has acknowledged. It began empty or as a copy, or another
    /// disk has been used in its place, and it has yet to catch up.
    #[default]
    Blank,
    /// It holds a backup, and waits for the operator to begin a history from that.
    Restored,
    /// It holds all that its replica has acknowledged in its history, unless it is an old image of a
    /// whole file system.
    Whole,
}

/// A replica's answer to a roll call.
///
/// It tells only what the replica holds, never its recovery bound. A bound may be an uncommitted entry
/// that has since been lost. If it were passed on, it would bar every candidate for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The run that answered.
    pub boot: Boot,
    /// The highest term that it has seen.
    pub term: u64,
    /// The end of its log.
    pub last: Position,
    /// How far it has rejoined.
    pub standing: Standing,
    /// The mark on its disk.
    pub disk: Disk,
    /// Names its disk: the run that first used that disk.
    pub born: Boot,
    /// The history that its disk is in. An empty or restored disk is in none.
    pub history: Option<HistoryStart>,
}

impl Report {
    /// Its term, or its history's first if Raft has yet to reach that.
    pub fn highest_term(&self) -> u64 {
        self.history.map_or(self.term, |it| it.term.max(self.term))
    }

    /// Whether its disk has never been part of a judge, and holds no backup.
    pub fn is_empty(&self) -> bool {
        self.history.is_none() && self.last == Position::default()
    }
}

/// Says that the replicas which are silent hold nothing that the rest lack.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Vouch {
    /// The one run that it is for. The next may be on another disk, so it must not be replayed there.
    pub boot: Boot,
    /// The operator is not sure of it, so every party is to start again.
    pub accepts_loss: bool,
    /// An epoch that the operator knows of, though perhaps no disk that answers does.
    pub known_epoch: u64,
}

impl Signable for Vouch {
    const PURPOSE: &'static str = "tollgate 1 vouch";
}
