//! The shipped rule, and the tempting mistakes that the model must catch.

/// How the model drives the gate. All but the first are mistakes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Rule {
    Shipped,
    /// Trust the disk.
    Ungated,
    /// Take the bound from any quorum of open peers.
    AskQuorum,
    /// The same, but their leader must be one of them: Viewstamped Replication's recovery.
    AskQuorumAndLeader,
    /// Take the bound from one full roll call.
    OneCall,
    /// Take it from two, even if a peer restarted between them.
    IgnoreBoots,
    /// Do not raise Raft's term to the bound's.
    KeepTerm,
    /// Stop calling the roll once a bound is known.
    KeepBound,
    /// Know a peer by its address, which a successor under the same host name shares.
    SameName,
    /// Know a peer by its address, which changes with a move and again when that is taken back.
    ByAddress,
    /// Keep the roster in memory alone.
    ForgetRoster,
    /// Learn of a successor only from that process itself.
    NoHearsay,
    /// Count an empty disk in a roll call like any other.
    CountEmptyDisks,
    /// Let the operator vouch for an empty disk.
    VouchForEmptyDisks,
    /// Let a new history take over disks that were emptied after the order.
    NameAnyDisk,
    /// Take a copy of a directory for the original.
    TrustCopies,
    /// Leave a disk marked as restored when it joins by a barrier.
    StayRestored,
    /// Found a judge whenever all disks are empty.
    FoundAgain,
    /// Count whole disks though none holds the log that their history goes on from.
    IgnoreStart,
    /// Take a disk from before a salvage for one from after it.
    MixHistories,
    /// Vote by a bound from before a salvage, though the salvage goes on from a longer log.
    VoteByOldBound,
    /// Vote as soon as the candidate's log reaches the bound, and catch up afterwards.
    VoteEarly,
}
