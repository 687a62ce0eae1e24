//! Whether the disks in a roll call hold all that was committed, and what is needed if they do not.
//!
//! Every committed entry, and each of its payloads, is on one of any three [whole](Disk::Whole) disks of its history. A disk becomes
//! whole in two ways: it catches up, or the operator names it in a new history, in which it has yet to
//! acknowledge anything. Replicas never make a disk whole because its peers are empty too, so five empty
//! directories wait.

use crate::consensus::peer::{Disk, HistoryStart, Report, Standing, are_different};
use crate::{Position, ReplicaId};

/// The reports of a roll call: those of the peers that answered, and the caller's own.
pub fn everyone<'a>(
    own: &'a Report,
    peers: &'a [Option<Report>],
) -> impl Iterator<Item = &'a Report> + Clone {
    peers.iter().flatten().chain([own])
}

/// Whether a replica may take its bound from these reports.
///
/// A restored disk prevents that until it has found itself [unneeded](mark_after_roll_call). Its backup
/// may be ahead of the others, and only a new history may go on from there.
pub fn has_witnesses(own: &Report, peers: &[Option<Report>]) -> bool {
    has_whole_majority(own, peers) && everyone(own, peers).all(|it| it.disk != Disk::Restored)
}

/// Whether a majority of the cluster have answered with whole disks, and one of those holds the log
/// that their history goes on from. At first only one disk may hold that log.
pub fn has_whole_majority(own: &Report, peers: &[Option<Report>]) -> bool {
    let mut whole = everyone(own, peers).filter(|it| it.disk == Disk::Whole);
    let replicas = peers.len() + 1;
    whole.clone().count() > replicas / 2 && whole.any(|it| reaches_start(it.history, it.last))
}

/// Whether a log that ends at `last` holds the log that `history` goes on from.
///
/// A voter asks this of every candidate. Its own bound may be from before that history, and lower.
pub fn reaches_start(history: Option<HistoryStart>, last: Position) -> bool {
    history.is_none_or(|history| last >= history.from)
}

/// The mark on this replica's disk after a roll call.
///
/// A restored disk is only an old copy to a judge that has got as far as its backup without it.
pub fn mark_after_roll_call(own: &Report, peers: &[Option<Report>]) -> Disk {
    let is_passed = peers.iter().flatten().any(|it| it.disk == Disk::Whole && it.last >= own.last);
    match own.disk {
        Disk::Restored if is_passed && has_whole_majority(own, peers) => Disk::Blank,
        disk => disk,
    }
}

/// The mark on a disk whose replica has a bound. It `is_refilled` once it has the log up to there, and
/// the payloads of the live answers.
///
/// A restored disk gets a bound only from a judge that works without it, so it too is an old copy.
pub fn mark_with_bound(disk: Disk, is_refilled: bool) -> Disk {
    if is_refilled || disk == Disk::Whole { Disk::Whole } else { Disk::Blank }
}

/// Whether a peer can be trusted to remember that a replica has moved to another disk.
///
/// A blank disk with no bound cannot. It has announced nothing itself, so its replica's old directory
/// may still come back and pass for whole, knowing of neither move.
pub fn keeps_announcements(peer: &Report) -> bool {
    peer.disk == Disk::Whole || peer.standing > Standing::Closed
}

/// What only the operator can do for the judge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// The replicas recover by themselves.
    Nothing,
    /// Every disk is empty.
    Founding,
    /// A disk holds a backup, and the others cannot go on without it.
    Restore,
    /// Too few disks are whole.
    Salvage,
    /// The disks are in different histories, and those of all but one must be moved aside.
    OneHistory,
}

/// What the judge needs, given the `reports` of all its replicas in order.
pub fn need(reports: &[Report]) -> Need {
    let histories = || reports.iter().filter_map(|it| it.history);
    let is_about_to_move = |(replica, it): (ReplicaId, &Report)| {
        histories().any(|history| history.takes_over(replica, it.born, it.history))
    };
    let peers_of = |own: usize| {
        let others = reports.iter().enumerate().filter(|&(replica, _)| replica != own);
        Vec::from_iter(others.map(|(_, &it)| Some(it)))
    };
    let is_backup_needed = |(own, report): (usize, &Report)| {
        mark_after_roll_call(report, &peers_of(own)) == Disk::Restored
    };
    if (0..).zip(reports).any(is_about_to_move) {
        Need::Nothing
    } else if histories().any(|it| are_different(Some(it), histories().next())) {
        Need::OneHistory
    } else if reports.iter().enumerate().any(is_backup_needed) {
        Need::Restore
    } else if reports.iter().all(Report::is_empty) {
        Need::Founding
    } else if has_whole_majority(&reports[0], &peers_of(0)) {
        Need::Nothing
    } else {
        Need::Salvage
    }
}

/// The replica with the longest log among `reports`, and the end of that log.
pub fn longest_log(reports: &[Report]) -> (ReplicaId, Position) {
    let logs = (0..).zip(reports).map(|(replica, it)| (replica, it.last));
    logs.max_by_key(|&(_, last)| last).unwrap_or_default()
}
