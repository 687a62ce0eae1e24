//! What a replica that cannot rejoin tells the operator. No advice here can lose data unannounced.

use super::gate::{Gate, everyone, has_whole_majority, is_newly_restored, needs_salvage};
use super::restores::{first_term_to_keep, is_of_other_restore};
use crate::consensus::peer::{Disk, Report, others};
use crate::{Position, ReplicaId};

pub const SUPERSEDED: &str = "another process has taken this one's place, so it is shut out; stop \
    it. If it is the one that should run, stop the other, use `tollgate operator replace`, and \
    restart this one with the new cluster file";

pub fn describe(
    id: ReplicaId,
    gate: &Gate,
    own: &Report,
    peers: &[Option<Report>],
    is_other_release: impl Fn(ReplicaId) -> bool,
) -> String {
    let silent =
        others(id).zip(peers).filter_map(|(peer, report)| report.is_none().then_some(peer));
    let silent = Vec::from_iter(silent);
    let foreign = Vec::from_iter(silent.iter().copied().filter(|&peer| is_other_release(peer)));
    // They are not gone, so this is no time to speak of vouching.
    if gate.floor().is_none() && !foreign.is_empty() {
        return format!(
            "another release seems to run at {}, and this one cannot talk to it; keep every disk as \
             it is, and run all five replicas on the release that wrote the judge's",
            list(&foreign)
        );
    }
    let silent = list(&silent);
    let is_founding = everyone(own, peers).any(|report| report.disk == Disk::Founding)
        || everyone(own, peers).all(|it| it.disk == Disk::Blank && it.last == Position::default());
    if silent.is_empty() && !is_founding && needs_salvage(own, peers) {
        return "fewer than three disks are whole, so those that are lost may hold the only copy of \
                something acknowledged; bring one of them back if you can, and otherwise see what \
                `tollgate operator salvage` says would be lost"
            .to_owned();
    }
    match gate.floor() {
        Some(floor) => format!("its log ends at {}, and must reach {}", own.last, floor.last),
        None if silent.is_empty() => "it is calling the roll".to_owned(),
        None => format!(
            "it cannot tell whether its disk is up to date, since {silent} did not answer and the \
             rest have no working leader; bring the missing replicas back with the disks that they \
             have; {}",
            match refusal_to_vouch(own, peers) {
                Some(why) => format!("`tollgate operator vouch` cannot help, since {why}"),
                None =>
                    "if they are gone for good, `tollgate operator vouch --accept-loss` goes on \
                         in a new epoch, and undoes whatever was acknowledged that only they held"
                        .to_owned(),
            }
        ),
    }
}

/// What stands in the way if `peers` are [of another restore](super::restores) than some replica.
pub fn describe_other_restore(peers: &[ReplicaId]) -> String {
    format!(
        "two restores were given one epoch, and the disks at {} are of another restore than the \
         rest. Find out which restore came last. Stop the replicas of the other, move their \
         directories aside and keep them, and start them on empty ones",
        list(peers)
    )
}

fn list(peers: &[ReplicaId]) -> String {
    Vec::from_iter(peers.iter().map(|it| format!("replica {it}"))).join(", ")
}

/// Why the operator's word is not enough. Nobody can vouch for a disk that is known to be lost.
pub fn refusal_to_vouch(own: &Report, peers: &[Option<Report>]) -> Option<&'static str> {
    let unrestored =
        everyone(own, peers).filter(|it| it.disk >= Disk::Whole && !is_newly_restored(it));
    if own.disk < Disk::Whole {
        Some(
            "this replica began on an empty disk, a copy or an outdated one, and has yet to catch up",
        )
    } else if !has_whole_majority(own, peers) {
        Some("fewer than three replicas answer with whole disks")
    } else if is_newly_restored(own) || unrestored.count() <= peers.len() / 2 {
        Some(
            "a restore takes its epoch only once all five replicas have met; start a stand-in on an \
             empty disk for each one that is gone",
        )
    } else {
        None
    }
}

/// Why nobody can tell which of the five `reports` has the log to go on from. Wrong clocks can give a
/// later epoch a lower number, so logs of different epochs have no order.
pub fn refusal_to_salvage(reports: &[(ReplicaId, Report)]) -> Option<String> {
    for (_, one) in reports {
        let kept = first_term_to_keep(one, &[]);
        let others = reports.iter().filter(|(_, it)| is_of_other_restore(it, kept));
        let others = Vec::from_iter(others.map(|&(replica, _)| replica));
        if !others.is_empty() {
            return Some(describe_other_restore(&others));
        }
    }
    let logs = reports.iter().map(|(replica, report)| (replica, report.last));
    let logs = Vec::from_iter(logs.filter(|(_, last)| *last != Position::default()));
    logs.iter().find(|(_, last)| last.epoch() != logs[0].1.epoch())?;
    let describe = |(replica, last): &(_, Position)| {
        format!("replica {replica} at entry {} in epoch {}", last.index, last.epoch())
    };
    Some(format!(
        "the logs end in different epochs: {}. The highest is the latest only if the hosts' clocks \
         were right at each restore and salvage. Find out which epoch the judge last served in. Stop \
         the replicas of every other, move their directories aside and keep them, and start them on \
         empty ones",
        Vec::from_iter(logs.iter().map(describe)).join(", ")
    ))
}
