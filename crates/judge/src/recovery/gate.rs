//! The rejoin rule: what a replica may do before it knows that its disk is up to date.
//!
//! Raft assumes that a disk never forgets. A replica that boots cannot know that, so it first finds a
//! [`RecoveryBound`] on what it may have forgotten. It has three ways to one:
//!
//! - A **roll call** asks all four peers for their terms and the ends of their logs.
//! - A **barrier** is an empty entry that a working leader commits without this replica.
//! - A **vouch** is the operator's word for the peers that are silent.

use tollgate_protocol::TERMS_PER_EPOCH;

use super::witnesses::{everyone, has_witnesses};
use crate::consensus::peer::{Disk, Report, Standing};
use crate::position::{Boot, Position};

/// An upper limit on everything that a replica may have forgotten and that can still matter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecoveryBound {
    /// It may have voted in any term up to this one.
    pub term: u64,
    /// A log that ends here or later holds every entry that its acknowledgements helped, or will
    /// yet help, to commit.
    pub last: Position,
}

/// One replica's gate. Every boot starts closed, since an old disk looks like an ordinary restart.
///
/// Whoever drives it must make Raft's own term at least the [bound's](Gate::bound) before acting on
/// a gate that has one. That is what turns away a deposed leader.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Gate {
    /// No bound is known.
    Closed {
        /// The previous roll call.
        roll: Roll,
    },
    /// A bound is known, and this replica's log ends below it.
    Behind {
        /// The previous roll call.
        roll: Roll,
        /// The lowest bound found.
        bound: RecoveryBound,
    },
    /// This replica's log has reached its bound.
    Open {
        /// The bound that it reached.
        bound: RecoveryBound,
    },
}

/// Who answered a roll call: one slot for each peer, always in the same order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Roll {
    boots: Vec<Option<Boot>>,
    /// Whether the peers that were open could elect a leader among themselves.
    open_quorum: bool,
}

impl Default for Gate {
    fn default() -> Self {
        Self::Closed { roll: Roll::default() }
    }
}

impl Gate {
    /// Takes the peers' answers to a roll call that began after the previous one ended.
    ///
    /// When the same runs of all peers answer twice running, they were all alive at one instant
    /// between the calls. A leader still counting a forgotten acknowledgement then holds that entry
    /// itself. An entry whose leader had died was already on a quorum of disks, and not all of
    /// those are lost. One call is not enough: the entry can reach a peer just after it answered,
    /// and leave the leader just before it does.
    ///
    /// This assumes that at most a minority of the disks is lost, which [`has_witnesses`] checks.
    pub fn handle_roll_call(&mut self, own: &Report, peers: &[Option<Report>]) {
        let is_settled = self.is_settled(peers);
        let (Self::Closed { roll } | Self::Behind { roll, .. }) = self else { return };
        *roll = Roll::of(peers);
        if is_settled && has_witnesses(own, peers) {
            self.handle_bound(RecoveryBound::over(own, peers));
        }
    }

    /// Whether all peers have answered, and are the runs that answered the previous roll call.
    fn is_settled(&self, peers: &[Option<Report>]) -> bool {
        let (Self::Closed { roll } | Self::Behind { roll, .. }) = self else { return false };
        peers.iter().all(Option::is_some) && roll.boots == Roll::of(peers).boots
    }

    /// Takes the place of an entry that a leader appended at this run's request, and committed.
    ///
    /// A closed replica acknowledges nothing, so a quorum of its peers hold the entry. They will
    /// refuse every campaign that began before it, and so every campaign that holds a forgotten
    /// vote. That is why asking a quorum where their logs end would not do.
    pub fn handle_barrier(&mut self, barrier: Position) {
        if let Self::Closed { .. } = self {
            self.handle_bound(RecoveryBound { term: barrier.term, last: barrier });
        }
    }

    /// Takes the operator's word that the silent peers hold nothing that the rest of us lack.
    ///
    /// Only whole disks' logs count. Another's may end in entries of a leader that is gone, and it
    /// can neither campaign with those nor be vouched for.
    pub fn handle_vouch(&mut self, own: &Report, peers: &[Option<Report>]) {
        let whole = peers.iter().flatten().filter(|report| report.disk == Disk::Whole);
        let last = whole.map(|report| report.last).fold(own.last, Position::max);
        self.handle_bound(RecoveryBound { last, ..RecoveryBound::over(own, peers) });
    }

    /// Takes the end of this replica's own log.
    pub fn handle_log(&mut self, last: Position) {
        if let Self::Behind { bound, .. } = *self
            && last >= bound.last
        {
            *self = Self::Open { bound };
        }
    }

    /// Each bound is sound by itself, so the lowest may be kept. It must be: an earlier one may be
    /// an uncommitted entry that no disk holds any more.
    fn handle_bound(&mut self, found: RecoveryBound) {
        match self {
            Self::Closed { roll } => {
                *self = Self::Behind { roll: std::mem::take(roll), bound: found };
            }
            Self::Behind { bound, .. } => {
                bound.last = bound.last.min(found.last);
                // A bound that gives entries up holds only in the epoch that says so.
                if found.term / TERMS_PER_EPOCH > bound.term / TERMS_PER_EPOCH {
                    bound.term = found.term;
                }
            }
            Self::Open { .. } => {}
        }
    }

    /// The bound, once one is known.
    pub fn bound(&self) -> Option<RecoveryBound> {
        match self {
            Self::Closed { .. } => None,
            Self::Behind { bound, .. } | Self::Open { bound } => Some(*bound),
        }
    }

    /// Whether to take a leader's entries, heartbeats and snapshots. Above the bound's term an
    /// acknowledgement is simply true, so it may count toward a commit or a read.
    pub fn admits_leader(&self) -> bool {
        self.bound().is_some()
    }

    /// Whether to consider a candidate whose log ends at `last`, in a vote or a pre-vote.
    ///
    /// The bound alone makes a vote safe. Still, a replica that is behind abstains while the others
    /// can do without it. After a power cut they cannot, and there is no leader to catch up from. It then
    /// holds its ballot back until the candidate has sent it the log.
    pub fn admits_candidate(&self, last: Position) -> bool {
        match self {
            Self::Closed { .. } => false,
            Self::Behind { roll, bound } => !roll.open_quorum && last >= bound.last,
            Self::Open { .. } => true,
        }
    }

    /// Whether to consider a binding vote in `term`.
    pub fn admits_vote(&self, term: u64, last: Position) -> bool {
        self.admits_candidate(last) && self.bound().is_some_and(|bound| term > bound.term)
    }

    /// Whether this replica may campaign.
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open { .. })
    }

    /// What to tell a roll call, given whether Raft has this replica leading.
    pub fn standing(&self, leading: bool) -> Standing {
        match self {
            Self::Closed { .. } => Standing::Closed,
            Self::Behind { .. } => Standing::Behind,
            Self::Open { .. } if leading => Standing::Leading,
            Self::Open { .. } => Standing::Open,
        }
    }
}

/// The slot of the peer to ask for a barrier, if the peers look able to commit one.
pub fn barrier_leader(peers: &[Option<Report>]) -> Option<usize> {
    latest_leader(peers).filter(|_| has_quorum(peers, Standing::Behind))
}

/// The slot of the peer that believes that it leads, in the latest term.
pub fn latest_leader(peers: &[Option<Report>]) -> Option<usize> {
    let reports = peers.iter().enumerate().filter_map(|(slot, peer)| Some((slot, (*peer)?)));
    let leaders = reports.filter(|(_, report)| report.standing == Standing::Leading);
    leaders.max_by_key(|(_, report)| report.term).map(|(slot, _)| slot)
}

/// Whether the peers that stand at least at `least` are a majority of the whole cluster.
fn has_quorum(peers: &[Option<Report>], least: Standing) -> bool {
    let replicas = peers.len() + 1;
    peers.iter().flatten().filter(|report| report.standing >= least).count() > replicas / 2
}

impl Roll {
    fn of(peers: &[Option<Report>]) -> Self {
        Self {
            boots: peers.iter().map(|peer| peer.map(|report| report.boot)).collect(),
            open_quorum: has_quorum(peers, Standing::Open),
        }
    }
}

impl RecoveryBound {
    fn over(own: &Report, peers: &[Option<Report>]) -> Self {
        Self {
            term: everyone(own, peers).map(Report::highest_term).fold(0, u64::max),
            last: everyone(own, peers).map(|report| report.last).fold(own.last, Position::max),
        }
    }
}

#[test]
fn a_vouched_replica_does_not_wait_for_entries_that_only_a_blank_disk_holds() {
    let last = Position { term: 1, index: 1 };
    let standing = Standing::Closed;
    let (boot, disk) = (Boot(0), Disk::Whole);
    let own = Report { boot, term: 1, last, standing, disk, born: boot, history: None };
    let blank = Report { last: Position { index: 2, ..last }, disk: Disk::Blank, ..own };
    let mut gate = Gate::default();
    gate.handle_vouch(&own, &[Some(own), Some(own), Some(blank), None]);
    gate.handle_log(last);
    assert!(gate.is_open());
}
