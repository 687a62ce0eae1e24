//! What a rejoining replica is told: its peers' reports, and the operator's word for a disk.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{REPLICAS, Signable};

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

/// What a disk is worth as a witness to what was committed. The disk itself keeps this mark.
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
pub enum Disk {
    /// It began empty or as a copy, or another disk has stood in for it, and it has yet to catch up.
    #[default]
    Blank,
    /// It has found that the judge has yet to be founded.
    Founding,
    /// It has held all that its replica had acknowledged, and still does unless it is an old image.
    Whole,
    /// The operator has said that the judge is to go on from it, and too few others are whole yet.
    Source,
}

/// A replica's answer to a roll call.
///
/// It tells only what the replica holds, never its floor. A floor may be an uncommitted entry that
/// has since been lost; passed on, it would outlive its entry and bar every candidate for good.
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
    /// What its disk is worth.
    pub disk: Disk,
    /// The first term after the last restore that its disk has been through, or 0.
    pub restored: u64,
    /// The run that first used its disk, which tells that disk from any later one.
    pub born: Boot,
    /// For a [source](Disk::Source), the five disks that there were when the operator gave the rest
    /// up. A restored one has yet to meet them.
    pub excused: Option<[Boot; REPLICAS]>,
}

/// Says that the replicas which are silent hold nothing that the rest lack.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Vouch {
    /// The one run that it is for. The next may be on another disk, so it must not be replayed there.
    pub boot: Boot,
    /// The operator is not sure of it, so every party is to start again.
    pub accepts_loss: bool,
}

impl Signable for Vouch {
    const PURPOSE: &'static str = "tollgate 1 vouch";
}

/// Gives up whatever was only on disks that are lost.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Salvage {
    /// The one run that it is for, whose disk the judge is to go on from.
    pub boot: Boot,
    /// The first term of a new epoch.
    pub term: u64,
}

impl Signable for Salvage {
    const PURPOSE: &'static str = "tollgate 1 salvage";
}
