//! What a replica that cannot rejoin tells the operator. No advice here can lose data unannounced.

use super::gate::Gate;
use super::roll_call::{Refusal, RollCall, list};
use super::witnesses::{Need, everyone, has_whole_majority, need};
use crate::consensus::peer::{Disk, Report, others};
use crate::{Position, ReplicaId};

pub const SUPERSEDED: &str = "another process has taken this one's place, so it is shut out; stop \
    it. If it is the one that should run, stop the other, use `tollgate operator replace`, and \
    restart this one with the new cluster file";

const ALL_EMPTY: &str = "all five data directories are empty, and only the operator founds a judge. \
    If this cluster is new, run `tollgate operator wait`. If it has served before, its data is \
    missing: check each replica's --data and its volume, or restore a backup";

const RESTORED: &str = "a backup has been restored, and the judge goes on from it only at the \
    operator's order; run `tollgate operator wait`, with the directory that has operator.key";

const TOO_FEW_WHOLE: &str = "fewer than three disks are whole, so those that are lost may hold the \
    only copy of something acknowledged; bring one of them back if you can, and otherwise see what \
    `tollgate operator salvage` says would be lost";

/// What replica `id` waits for.
pub fn describe(id: ReplicaId, gate: &Gate, call: &RollCall) -> String {
    let RollCall { own, peers, .. } = call;
    match call.all(id).map(|reports| need(&reports)) {
        Some(Need::Founding) => return ALL_EMPTY.to_owned(),
        Some(Need::Restore) => return RESTORED.to_owned(),
        Some(Need::Salvage) => return TOO_FEW_WHOLE.to_owned(),
        _ => {}
    }
    if let Some(bound) = gate.bound() {
        return format!("its log ends at {}, and must reach {}", own.last, bound.last);
    }
    // Peers that refuse are not gone, so this is no time to speak of vouching.
    if let Some(peers) = call.refusers(Refusal::OtherRelease) {
        return format!(
            "another release seems to run at {peers}, and this one cannot talk to it; keep every \
             disk as it is, and run all five replicas on the release that wrote the judge's"
        );
    }
    if let Some(peers) = call.refusers(Refusal::OtherHistory) {
        return describe_other_history(&peers);
    }
    if let Some(peers) = call.refusers(Refusal::NoCallBack) {
        return format!(
            "{peers} answered, but cannot call this replica back at its address in the cluster \
             file; check this replica's --bind, its host's name and its firewall"
        );
    }
    let silent = list(others(id).zip(peers).filter(|(_, it)| it.is_none()).map(|(peer, _)| peer));
    if silent.is_empty() {
        return "it is calling the roll".to_owned();
    }
    if everyone(own, peers).all(Report::is_empty) {
        return format!(
            "its data directory is empty, no peer that answers has a judge on its disk, and \
             {silent} did not answer; start all five replicas, with the disks that they have"
        );
    }
    let vouching = match refusal_to_vouch(own, peers) {
        Some(why) => format!("`tollgate operator vouch` cannot help, since {why}"),
        None => "if they are gone for good, `tollgate operator vouch --accept-loss` goes on in a \
                 new epoch, and undoes whatever was acknowledged that only they held"
            .to_owned(),
    };
    format!(
        "it cannot tell whether its disk is up to date, since {silent} did not answer and the rest \
         have no working leader; bring the missing replicas back with the disks that they have; \
         {vouching}"
    )
}

pub fn describe_other_history(peers: &str) -> String {
    format!(
        "the disks at {peers} are in another history than the rest, since a founding, a restore or \
         a salvage came between them. Find out which history the judge last served in: `tollgate \
         operator status` names each replica's. Stop the replicas of the other, move their \
         directories aside and keep them, and start them on empty ones"
    )
}

pub fn describe_unknown_epoch(epoch: u64) -> String {
    format!(
        "the operator has begun epoch {epoch}, and no replica that answers knows of it. If the judge \
         served in that epoch, one of these disks is an old image. Bring a missing replica back, or \
         add --accept-loss to undo whatever only those hold"
    )
}

/// Why the operator's word is not enough. Nobody can vouch for a disk that is known to be lost.
pub fn refusal_to_vouch(own: &Report, peers: &[Option<Report>]) -> Option<&'static str> {
    let has_majority = has_whole_majority(own, peers);
    if !has_majority && everyone(own, peers).any(|it| it.disk == Disk::Restored) {
        Some(
            "a restore goes on only once all five replicas have met; start a stand-in on an empty \
             disk for each one that is gone",
        )
    } else if own.disk != Disk::Whole {
        Some(
            "this replica began on an empty disk, a copy or an outdated one, and has yet to catch up",
        )
    } else if !has_majority {
        Some("fewer than three replicas answer with whole disks")
    } else {
        None
    }
}

/// Why nobody can tell which of the five `reports` has the log to go on from.
///
/// A `vouch` begins an epoch without the missing replicas, and they may have been in a higher one. So
/// logs that end in different epochs have no order.
pub fn refusal_to_salvage(reports: &[Report]) -> Option<String> {
    let logs = (0..).zip(reports).map(|(replica, report)| (replica, report.last));
    let logs = Vec::from_iter(logs.filter(|(_, last)| *last != Position::default()));
    logs.iter().find(|(_, last)| last.epoch() != logs[0].1.epoch())?;
    let describe = |(replica, last): &(ReplicaId, Position)| {
        format!("replica {replica} at entry {} in epoch {}", last.index, last.epoch())
    };
    Some(format!(
        "the logs end in different epochs: {}. The highest need not be the latest. Find out which \
         epoch the judge last served in. Stop the replicas of every other, move their directories \
         aside and keep them, and start them on empty ones",
        Vec::from_iter(logs.iter().map(describe)).join(", ")
    ))
}

#[test]
fn a_salvage_does_not_choose_among_logs_that_end_in_different_epochs() {
    let ending_in = |epoch| Report {
        boot: crate::Boot(0),
        term: 0,
        last: Position { term: epoch * tollgate_protocol::TERMS_PER_EPOCH + 1, index: 9 },
        standing: crate::Standing::Closed,
        disk: Disk::Whole,
        born: crate::Boot(0),
        history: Some(crate::HistoryStart::INHERITED),
    };
    let empty = Report { last: Position::default(), ..ending_in(0) };
    assert_eq!(refusal_to_salvage(&[ending_in(2), empty, ending_in(2)]), None);
    let refusal = refusal_to_salvage(&[ending_in(2), empty, ending_in(1)]).unwrap();
    assert!(refusal.contains("replica 2 at entry 9 in epoch 1"), "{refusal}");
}
