//! The rejoin rule: what a replica may do before it knows that its disk is whole.

use tollgate_protocol::TERMS_PER_EPOCH;

use crate::consensus::peer::{Disk, Report, Standing};
use crate::position::{Boot, Position};

/// A bound on everything that a replica may have forgotten and that can still matter.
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
/// Whoever drives it must make Raft's own term at least the [floor's](Gate::floor) before acting on
/// a gate that has one. That is what turns away a deposed leader.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Gate {
    /// No floor is known.
    Closed {
        /// The previous roll call.
        roll: Roll,
    },
    /// A floor is known, and this replica's log ends below it.
    Behind {
        /// The previous roll call.
        roll: Roll,
        /// The lowest floor found.
        floor: RecoveryBound,
    },
    /// This replica's log has reached its floor.
    Open {
        /// The floor that it reached.
        floor: RecoveryBound,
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
    /// That no more than a minority of disks is lost must be [borne out](has_witnesses).
    pub fn handle_roll_call(&mut self, own: &Report, peers: &[Option<Report>]) {
        let is_settled = self.is_settled(peers);
        let (Self::Closed { roll } | Self::Behind { roll, .. }) = self else { return };
        *roll = Roll::of(peers);
        if is_settled && has_witnesses(own, peers) {
            self.handle_floor(RecoveryBound::over(own, peers));
        }
    }

    /// Whether all peers have answered, and are the runs that answered the previous roll call.
    pub fn is_settled(&self, peers: &[Option<Report>]) -> bool {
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
            self.handle_floor(RecoveryBound { term: barrier.term, last: barrier });
        }
    }

    /// Takes the operator's word that the silent peers hold nothing that the rest of us lack.
    ///
    /// Only whole disks' logs count. Another's may end in entries of a leader that is gone, and it
    /// can neither campaign with those nor be vouched for.
    pub fn handle_vouch(&mut self, own: &Report, peers: &[Option<Report>]) {
        let whole = peers.iter().flatten().filter(|report| report.disk >= Disk::Whole);
        let last = whole.map(|report| report.last).fold(own.last, Position::max);
        self.handle_floor(RecoveryBound { last, ..RecoveryBound::over(own, peers) });
    }

    /// Takes the end of this replica's own log.
    pub fn handle_log(&mut self, last: Position) {
        if let Self::Behind { floor, .. } = *self
            && last >= floor.last
        {
            *self = Self::Open { floor };
        }
    }

    /// Each floor is sound by itself, so the lowest may be kept. It must be: an earlier one may be
    /// an uncommitted entry that no disk holds any more.
    fn handle_floor(&mut self, found: RecoveryBound) {
        match self {
            Self::Closed { roll } => {
                *self = Self::Behind { roll: std::mem::take(roll), floor: found };
            }
            Self::Behind { floor, .. } => {
                floor.last = floor.last.min(found.last);
                // A floor that gives entries up holds only in the epoch that says so.
                if found.term / TERMS_PER_EPOCH > floor.term / TERMS_PER_EPOCH {
                    floor.term = found.term;
                }
            }
            Self::Open { .. } => {}
        }
    }

    /// The floor, once one is known.
    pub fn floor(&self) -> Option<RecoveryBound> {
        match self {
            Self::Closed { .. } => None,
            Self::Behind { floor, .. } | Self::Open { floor } => Some(*floor),
        }
    }

    /// Whether to take a leader's entries, heartbeats and snapshots. Above the floor's term an
    /// acknowledgement is simply true, so it may count toward a commit or a read.
    pub fn admits_leader(&self) -> bool {
        self.floor().is_some()
    }

    /// Whether to consider a candidate whose log ends at `last`, in a vote or a pre-vote.
    ///
    /// The floor alone makes a vote safe. Still, a replica that is behind abstains while the others
    /// can do without it; after a power cut they cannot, and there is no leader to catch up from.
    pub fn admits_candidate(&self, last: Position) -> bool {
        match self {
            Self::Closed { .. } => false,
            Self::Behind { roll, floor } => !roll.open_quorum && last >= floor.last,
            Self::Open { .. } => true,
        }
    }

    /// Whether to consider a binding vote in `term`.
    pub fn admits_vote(&self, term: u64, last: Position) -> bool {
        self.admits_candidate(last) && self.floor().is_some_and(|floor| term > floor.term)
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

/// Whether the disks in a roll call hold all that was committed, or all that the operator wants kept.
///
/// Every committed entry is on one of any majority of whole disks. While a disk is being founded
/// nothing may be committed, or the loss of three others would look like a kill during founding.
/// Likewise until a restored disk has met the others.
pub fn has_witnesses(own: &Report, peers: &[Option<Report>]) -> bool {
    let is_beginning = |report: &Report| report.disk == Disk::Founding || is_newly_restored(report);
    !needs_salvage(own, peers) && !everyone(own, peers).any(is_beginning)
}

/// Whether a majority of the disks have been lost, and the operator has yet to give them up.
///
/// The operator's word is for the disks that there were when it was given. Beside its source each of
/// those is as good as whole, since it has lost nothing that it acknowledged afterwards. A later one
/// stands for a later loss, which the source may have been too far away to see.
pub fn needs_salvage(own: &Report, peers: &[Option<Report>]) -> bool {
    let sources = || everyone(own, peers).filter(|report| report.disk == Disk::Source);
    let is_excused = |disk| sources().filter_map(|it| it.excused).flatten().any(|it| it == disk);
    let witnesses = everyone(own, peers).filter(|it| it.disk >= Disk::Whole || is_excused(it.born));
    let replicas = peers.len() + 1;
    witnesses.count() <= replicas / 2 && !sources().any(is_newly_restored)
}

pub fn is_newly_restored(report: &Report) -> bool {
    report.disk == Disk::Source && report.excused.is_none()
}

/// Whether a majority of the whole cluster have answered with whole disks.
pub fn has_whole_majority(own: &Report, peers: &[Option<Report>]) -> bool {
    let replicas = peers.len() + 1;
    everyone(own, peers).filter(|report| report.disk >= Disk::Whole).count() > replicas / 2
}

/// The mark that this replica's disk earns by a roll call. A blank one also becomes whole when its
/// gate opens.
///
/// Founding takes two steps, and no disk takes the second until all have taken the first. So a
/// blank disk beside a whole one has been lost, and was not merely killed early. The first needs
/// a [settled](Gate::is_settled) call, or the five may never have been empty at the same time.
pub fn next_mark(own: &Report, peers: &[Option<Report>], is_settled: bool) -> Disk {
    let disks = || everyone(own, peers).map(|report| report.disk);
    let is_founded = disks().any(|disk| disk >= Disk::Whole);
    let is_new = !is_founded
        && peers.iter().all(Option::is_some)
        && everyone(own, peers).all(|report| report.last == Position::default());
    match own.disk {
        Disk::Blank if is_new && is_settled => Disk::Founding,
        Disk::Founding if is_founded => Disk::Whole,
        Disk::Founding if is_new && disks().all(|disk| disk == Disk::Founding) => Disk::Whole,
        // It takes its epoch once all five have met, unless a judge that needs no restore is there without it.
        // To that judge it is an old copy, which may lack what this replica has acknowledged.
        Disk::Source if is_newly_restored(own) => match needs_no_restore(own, peers) {
            true => Disk::Blank,
            false => Disk::Source,
        },
        Disk::Source if has_whole_majority(own, peers) => Disk::Whole,
        disk => disk,
    }
}

/// Whether a majority of the cluster have whole disks without `own`'s backup, and have got as far as it.
fn needs_no_restore(own: &Report, peers: &[Option<Report>]) -> bool {
    let whole =
        || peers.iter().flatten().filter(|it| it.disk >= Disk::Whole && !is_newly_restored(it));
    whole().count() > peers.len() / 2 && whole().any(|it| it.last >= own.last)
}

/// The mark that this replica's disk earns by having a floor.
///
/// A newly restored disk can get one only by a barrier, and so from a judge that needs no restore.
/// It must then stop being a source, or it would excuse the disks that this judge loses later.
pub fn mark_with_floor(own: &Report, is_open: bool) -> Disk {
    let disk = if is_newly_restored(own) { Disk::Blank } else { own.disk };
    if is_open { disk.max(Disk::Whole) } else { disk }
}

/// The first term after the last restore, if two peers have gone on from that. One might lie, or
/// have been restored by mistake.
pub fn last_restore(peers: &[Option<Report>]) -> Option<u64> {
    let gone_on = peers.iter().flatten().filter(|report| report.last.term >= report.restored);
    let mut terms = Vec::from_iter(gone_on.map(|report| report.restored));
    terms.sort_unstable();
    terms.into_iter().nth_back(1)
}

pub fn everyone<'a>(
    own: &'a Report,
    peers: &'a [Option<Report>],
) -> impl Iterator<Item = &'a Report> {
    peers.iter().flatten().chain([own])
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
        peers.iter().flatten().fold(Self { term: own.term, last: own.last }, |floor, report| Self {
            term: floor.term.max(report.term),
            last: floor.last.max(report.last),
        })
    }
}

#[test]
fn a_vouched_replica_does_not_wait_for_entries_that_only_a_blank_disk_holds() {
    let last = Position { term: 1, index: 1 };
    let standing = Standing::Closed;
    let (boot, disk) = (Boot(0), Disk::Whole);
    let own =
        Report { boot, term: 1, last, standing, disk, restored: 0, born: boot, excused: None };
    let blank = Report { last: Position { index: 2, ..last }, disk: Disk::Blank, ..own };
    let mut gate = Gate::default();
    gate.handle_vouch(&own, &[Some(own), Some(own), Some(blank), None]);
    gate.handle_log(last);
    assert!(gate.is_open());
}
