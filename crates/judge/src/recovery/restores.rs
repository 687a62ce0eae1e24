//! Telling apart two restores that wrong clocks have given one epoch.
//!
//! Their logs would use the same terms for other entries, and Raft would put one on top of the other.
//! So a restore begins at a term of its epoch that depends on the five disks that met for it. Every
//! disk that joins the judge keeps that term. A roll call counts the disks of one such restore as
//! silent beside those of the other, so neither gets a floor from the other.
//!
//! That only takes answers away, as a cut would. Nobody here knows which restore came last.

use tollgate_protocol::{REPLICAS, TERMS_PER_EPOCH, encode};

use super::gate::{everyone, is_newly_restored};
use crate::Boot;
use crate::consensus::peer::{Report, Standing};

/// The term at which a restore into `epoch` begins. It is the same on each of `disks` that was restored.
pub fn first_term(epoch: u64, mut disks: [Boot; REPLICAS]) -> u64 {
    disks.sort_unstable();
    let hash = blake3::hash(&encode(&disks));
    let offset = u16::from_le_bytes(*hash.as_bytes().first_chunk().expect("it is longer"));
    epoch.saturating_mul(TERMS_PER_EPOCH).saturating_add(offset.into())
}

/// `epoch`, or the next if one of `peers` has gone on from an earlier restore into it. All five would keep that
/// disk's first term.
pub fn unused_epoch(epoch: u64, peers: &[Option<Report>]) -> u64 {
    let has_used_it = |it: &Report| has_gone_on(it) && it.restored / TERMS_PER_EPOCH == epoch;
    epoch.saturating_add(peers.iter().flatten().any(has_used_it).into())
}

/// The first term of the restore whose disks a roll call counts. It is this disk's, or else the
/// leader's, so one peer that lies about its restore silences only itself.
pub fn first_term_to_keep(own: &Report, peers: &[Option<Report>]) -> Option<u64> {
    let best = everyone(own, peers).filter(|it| has_gone_on(it));
    best.max_by_key(|it| (std::ptr::eq(*it, own), it.standing, it.term)).map(|it| it.restored)
}

/// Whether `report` is of another restore into the epoch of the one that began at `kept`.
pub fn is_of_other_restore(report: &Report, kept: Option<u64>) -> bool {
    let is_other = |kept| kept != report.restored && is_one_epoch(kept, report.restored);
    has_gone_on(report) && kept.is_some_and(is_other)
}

/// The first term after the restore from which the judge goes on. Nobody goes on from a newly
/// restored disk, and nobody may ever. Within an epoch, a higher term is no sign of a later restore.
pub fn restore_to_join(own: &Report, peers: &[Option<Report>]) -> u64 {
    let reports = everyone(own, peers).filter(|report| !is_newly_restored(report));
    let highest = reports.map(|report| report.restored).max().unwrap_or_default();
    first_term_to_keep(own, peers).filter(|&kept| is_one_epoch(kept, highest)).unwrap_or(highest)
}

/// Whether the disk has been through a restore, and has a floor or an entry from after that.
fn has_gone_on(report: &Report) -> bool {
    report.restored > 0
        && (report.last.term >= report.restored || report.standing > Standing::Closed)
}

fn is_one_epoch(term: u64, other_term: u64) -> bool {
    term / TERMS_PER_EPOCH == other_term / TERMS_PER_EPOCH
}

#[test]
fn one_peer_that_names_another_restore_does_not_part_a_replica_from_the_rest() {
    use crate::Position;
    use crate::consensus::peer::Disk;

    let (restored, boot) = (TERMS_PER_EPOCH + 5, Boot(0));
    let leader = Report {
        boot,
        term: restored + 1,
        last: Position { term: restored + 1, index: 9 },
        standing: Standing::Leading,
        disk: Disk::Whole,
        restored,
        born: boot,
        excused: None,
    };
    let restarted = Report { standing: Standing::Closed, ..leader };
    let empty = Report { term: 0, last: Position::default(), restored: 0, ..restarted };
    let with_floor = Report { standing: Standing::Behind, restored, ..empty };
    for term in [0, restored + 9] {
        let last = Position { term, index: 99 };
        let odd = Report { term, last, restored: restored + 9, ..restarted };
        for (own, peer) in [(restarted, None), (with_floor, None), (empty, Some(leader))] {
            let peers = [peer, Some(odd)];
            assert_eq!(restore_to_join(&own, &peers), restored);
            assert!(!is_of_other_restore(&leader, first_term_to_keep(&own, &peers)));
        }
    }
}
