//! A mirror whose own disk is damaged, or that has missed a restore.
//!
//! `DAMAGES=1000 cargo test -p tollgate-mirror --lib random_damage -- --nocapture` tries more.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use tempfile::TempDir;
use tokio::time::timeout;
use tollgate_archive::Archive;
use tollgate_protocol::{Head, RowHasher, TERMS_PER_EPOCH, encode};
use tollgate_wire::{Dial, Judge, LogPart};

use super::judge::{Script, Scripted, filler, issue, issue_to, issue_to_each, party, sign};
use super::{Running, copy_of};
use crate::quorum::QUORUM;
use crate::reader::MAX_STRETCH_BYTES;
use crate::sources::SILENCE;
use crate::tally::{HEADS_PER_SOURCE, Tally, Vote};
use crate::{Kind, Status};

/// A mirror that has a base, and entries after it.
async fn based() -> (Scripted, Running) {
    let mut judge = Scripted::after(3).await;
    let mirror = Running::start(&judge).await;
    mirror.until_level_with(&judge).await;
    let at = judge.snapshot().await.head.index;
    mirror.until_base_is_at(at).await;
    judge.second(issue(100)).await;
    mirror.until_level_with(&judge).await;
    (judge, mirror)
}

fn flip(file: &Path, at: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[at] ^= 0x10;
    fs::write(file, bytes).unwrap();
}

#[tokio::test]
async fn a_mirror_does_not_start_on_a_damaged_base() {
    let (judge, mirror) = based().await;
    let data = mirror.kill().await;
    for (name, at) in [("base", 23), ("base-1.rows", 60)] {
        let copy = copy_of(&data);
        flip(&copy.path().join(name), at);
        let refusal = Running::try_in(copy, &judge, None).await.err().expect(name).to_string();
        assert!(refusal.contains("the disk has failed") && refusal.contains(name), "{refusal}");
    }
}

#[tokio::test]
async fn a_mirror_whose_disk_is_damaged_while_it_runs_accuses_nobody() {
    let (mut judge, mirror) = based().await;
    flip(&mirror.data.path().join("base-1.rows"), 60);
    judge.deviants = 0..5;
    judge.second_as(issue(200), [issue(200), issue(201)]).await;
    let failure = mirror.task.await.expect_err("it ends in an error").to_string();
    assert!(failure.contains("DiskFailed") && failure.contains("base-1.rows"), "{failure}");
    assert_eq!(mirror.mirror.status().borrow().deviation, None);
}

#[tokio::test]
async fn a_mirror_does_not_start_on_a_finding_that_names_another_replica() {
    let (mut judge, mirror) = based().await;
    judge.deviants = 0..1;
    judge.second_as(issue(200), [issue(200), issue(201)]).await;
    mirror.evidence().await;
    let data = mirror.kill().await;
    let file = data.path().join("deviation.json");
    let text = fs::read_to_string(&file).unwrap();
    let (before, deviants) = text.split_once("deviants").unwrap();
    fs::write(file, format!("{before}deviants{}", deviants.replacen('0', "1", 1))).unwrap();
    let refusal = Running::try_in(data, &judge, None).await.err().expect("it starts").to_string();
    assert!(refusal.contains("the disk has failed") && refusal.contains("deviation"), "{refusal}");
}

/// A judge that went back to its first second, in a new epoch, and has since outrun the old one.
/// Its heads from those seconds are forgotten.
async fn restored() -> Scripted {
    let mut judge = Scripted::after(1).await;
    judge.term = TERMS_PER_EPOCH;
    for total in 200..208 {
        judge.second(issue(total)).await;
    }
    judge.edit(|script| script.signed = Default::default());
    judge.snapshot().await;
    judge
}

#[tokio::test]
async fn a_mirror_that_was_away_during_a_restore_stops_and_says_so() {
    let away = async |has_entries: bool| {
        let (data, judge) = (based().await.1.kill().await, restored().await);
        let last = judge.last_index();
        judge.edit(|script| script.compacted = if has_entries { 0 } else { last });
        let mirror = Running::start_in(data, &judge, None).await;
        let status = mirror.until(|it| it.stopped || it.verified == last).await;
        assert!(status.restored && status.skipped == 0 && status.deviants.is_empty(), "{status:?}");
        assert!(mirror.restart(&judge).await.mirror.status().borrow().stopped);
        assert!(!Running::start(&judge).await.until_level_with(&judge).await.stopped);
    };
    tokio::join!(away(false), away(true));
}

#[tokio::test]
async fn a_mirror_follows_a_new_epoch_that_goes_on_from_its_own_log() {
    let (mut judge, mirror) = based().await;
    let data = mirror.kill().await;
    judge.term = TERMS_PER_EPOCH;
    judge.second(issue(200)).await;
    assert!(!Running::start_in(data, &judge, None).await.until_level_with(&judge).await.stopped);
}

#[tokio::test]
async fn a_mirror_that_is_new_since_a_restore_takes_nothing_from_an_upstream_that_is_not() {
    let born = async |has_entries: bool| {
        let (mut lost, judge) = (Scripted::after(3).await, restored().await);
        let at = lost.snapshot().await.head.index;
        let last = judge.last_index();
        judge.edit(|script| script.compacted = last);
        lost.edit(|script| script.compacted = if has_entries { 0 } else { at });
        let stale = Running::start(&lost).await;
        stale.until_base_is_at(at).await;
        let upstream = Some(stale.mirror.relay());
        let mirror = Running::start_in(tempfile::tempdir().unwrap(), &judge, upstream).await;
        let status = mirror.until(|it| it.stopped || it.verified == last).await;
        assert!(!status.stopped && status.skipped == last, "{status:?}");
    };
    tokio::join!(born(false), born(true));
}

/// The judge has been restored, and has not yet made a head.
#[tokio::test]
async fn a_new_mirror_takes_nothing_from_a_stale_upstream_before_the_new_epoch_has_a_head() {
    let (lost, mut judge) = (Scripted::after(3).await, Scripted::after(1).await);
    let stale = Running::start(&lost).await;
    stale.until_level_with(&lost).await;
    judge.edit(|script| script.pulsed_term = Some(TERMS_PER_EPOCH));
    let (data, relay) = (tempfile::tempdir().unwrap(), stale.mirror.relay());
    let mirror = Running::start_in(data, &judge, Some(relay)).await;
    let taken =
        tokio::time::timeout(Duration::from_secs(3), mirror.until(|it| it.verified > 0)).await;
    assert!(taken.is_err(), "it has taken the undone log");

    judge.term = TERMS_PER_EPOCH;
    judge.second(issue(200)).await;
    assert!(!mirror.until_level_with(&judge).await.stopped);
}

#[tokio::test]
async fn a_new_mirror_takes_the_whole_log_from_an_upstream_that_has_gone_on_into_the_new_epoch() {
    let mut judge = Scripted::after(3).await;
    let whole = Running::start(&judge).await;
    judge.term = TERMS_PER_EPOCH;
    judge.second(issue(200)).await;
    whole.until_level_with(&judge).await;
    judge.edit(|script| script.compacted = u64::MAX);
    let (data, relay) = (tempfile::tempdir().unwrap(), whole.mirror.relay());
    let mirror = Running::start_in(data, &judge, Some(relay)).await;
    assert_eq!(mirror.until_level_with(&judge).await.skipped, 0);
}

/// The upstream has signatures on more heads of the old epoch than a mirror keeps from one source.
#[tokio::test]
async fn a_new_mirror_passes_over_a_stale_upstream_however_long_the_old_epoch_was() {
    let mut judge = Scripted::after(3).await;
    let old = judge.second(issue(100)).await;
    judge.term = TERMS_PER_EPOCH;
    judge.second(issue(200)).await;
    let heads = (0..=HEADS_PER_SOURCE as u64).map(|it| Head { number: old.number + it, ..old });
    let mut script = judge.script.borrow().clone();
    script.signed[0].insert(0, LogPart::Heads(heads.map(|it| sign(0, it)).collect()));
    let upstream = Scripted::new().await;
    upstream.script.send_replace(script);
    // Only the upstream has the first entries, and the third signature on the new epoch's head.
    judge.edit(|script| {
        (script.compacted, script.pulsed_term) = (u64::MAX, Some(TERMS_PER_EPOCH));
        script.signed[0].pop();
        script.down = 3..5;
    });
    let (data, relay) = (tempfile::tempdir().unwrap(), upstream.network().dial(0).await.unwrap());
    let mirror = Running::start_in(data, &judge, Some(relay)).await;
    assert_eq!(mirror.until_level_with(&judge).await.skipped, 0);
}

/// What a judge was, and what it is since it went back to its third second in a new epoch. It has
/// forgotten all its heads but the last.
async fn salvaged() -> (Scripted, Scripted) {
    let (lost, mut judge) = (Scripted::after(9).await, Scripted::after(3).await);
    judge.term = TERMS_PER_EPOCH;
    for total in 200..203 {
        judge.second(issue(total)).await;
    }
    judge.edit(|script| script.signed.iter_mut().for_each(|it| drop(it.drain(..it.len() - 1))));
    judge.edit(|script| script.pulsed_term = Some(TERMS_PER_EPOCH));
    (lost, judge)
}

/// What an upstream serves that has stopped at the end of `lost`.
fn stale(lost: &Scripted) -> Script {
    let mut script = lost.script.borrow().clone();
    let heads = script.signed[0].iter().flat_map(|part| match part {
        LogPart::Heads(heads) => (0..QUORUM).map(|replica| sign(replica, heads[0].body)),
        _ => unreachable!("it has made no snapshot"),
    });
    script.signed[0] = vec![LogPart::Heads(heads.collect())];
    script
}

async fn upstream_with(script: Script) -> (Scripted, Option<Arc<dyn Judge>>) {
    let upstream = Scripted::new().await;
    upstream.script.send_replace(script);
    let line = upstream.network().dial(0).await.ok();
    (upstream, line)
}

/// A mirror that has the first second of any of these judges.
async fn early(upstream: Option<Arc<dyn Judge>>) -> (Scripted, Running) {
    let judge = Scripted::after(1).await;
    let mirror = Running::start_in(tempfile::tempdir().unwrap(), &judge, upstream).await;
    mirror.until_level_with(&judge).await;
    (judge, mirror)
}

async fn assert_follows(mirror: &Running, judge: &Scripted) {
    // Each second of the scripted log has two entries, and three seconds are common to both.
    mirror.until(|it| it.stopped || it.verified > 6).await;
    let tip = mirror.mirror.parts.tip();
    assert_eq!((tip.epoch(), tip.index), (1, judge.last_index()), "it has taken the undone log");
}

#[tokio::test]
async fn a_mirror_that_was_away_takes_no_undone_entry_from_its_upstream() {
    let (lost, judge) = salvaged().await;
    let (_stale, upstream) = upstream_with(stale(&lost)).await;
    let data = early(None).await.1.kill().await;
    assert_follows(&Running::start_in(data, &judge, upstream).await, &judge).await;
}

/// The upstream's heads come first, and the mirror has not been restarted.
#[tokio::test]
async fn a_mirror_that_was_cut_off_takes_no_undone_entry() {
    let (lost, judge) = salvaged().await;
    let (upstream, line) = upstream_with(stale(&Scripted::after(1).await)).await;
    let (seen, mirror) = early(line).await;
    upstream.script.send_replace(Script { boots: 1, ..stale(&lost) });
    seen.script.send_replace(Script { boots: 1, ..judge.script.borrow().clone() });
    assert_follows(&mirror, &judge).await;
}

/// The upstream's connection lasts, and what it has sent is the first thing that the mirror reads.
#[tokio::test]
async fn a_mirror_that_was_paused_takes_no_undone_entry() {
    let (lost, judge) = salvaged().await;
    let (upstream, line) = upstream_with(stale(&Scripted::after(1).await)).await;
    let (seen, mirror) = early(line).await;
    upstream.edit(|script| script.signed[0].append(&mut stale(&lost).signed[0]));
    upstream.edit(|script| script.records = stale(&lost).records);
    seen.script.send_replace(Script { boots: 1, ..judge.script.borrow().clone() });
    // The mirror's tasks run on this thread.
    std::thread::sleep(SILENCE);
    assert_follows(&mirror, &judge).await;
}

/// A mirror is back after the salvage, and cannot reach these replicas until it has tried its upstream.
async fn assert_follows_though_it_missed(down: Range<usize>) {
    assert_follows_though_it_met(down, 0..0).await;
}

async fn assert_follows_though_it_met(down: Range<usize>, rejoining: Range<usize>) {
    let (lost, judge) = salvaged().await;
    let (_stale, upstream) = upstream_with(stale(&lost)).await;
    let data = early(None).await.1.kill().await;
    let is_any_serving = down.len() + rejoining.len() < 5;
    judge.edit(|script| (script.down, script.rejoining) = (down, rejoining));
    let mirror = Running::start_in(data, &judge, upstream).await;
    let mut tally = mirror.mirror.parts.tally.subscribe();
    // One that hears no replica serve learns of no epoch, and has only its upstream's heads.
    let has_heard = |tally: &Tally| match is_any_serving {
        true => tally.least_epoch() == 1,
        false => tally.signatures_on(&lost.last_head()).len() >= QUORUM,
    };
    tokio::select! {
        _ = mirror.until(|it| it.verified > 6) => {}
        _ = tally.wait_for(has_heard) => {}
    }
    // It must go on refusing while it waits for them.
    let _ = timeout(3 * SILENCE, mirror.until(|it| it.verified > 6)).await;
    judge.edit(|script| (script.down, script.rejoining) = (0..0, 0..0));
    assert_follows(&mirror, &judge).await;
}

#[tokio::test]
async fn a_mirror_that_reaches_only_two_replicas_takes_no_undone_entry() {
    tokio::join!(assert_follows_though_it_missed(0..3), assert_follows_though_it_missed(0..4));
}

#[tokio::test]
async fn a_mirror_that_reaches_only_rejoining_replicas_takes_no_undone_entry() {
    tokio::join!(
        assert_follows_though_it_met(0..3, 3..5),
        assert_follows_though_it_met(0..0, 0..5)
    );
}

/// The download lasts until the upstream sends two more signatures.
#[tokio::test]
async fn a_mirror_takes_no_snapshot_that_was_undone_on_its_way() {
    let (mut lost, judge) = salvaged().await;
    let script = stale(&lost);
    let undone = lost.snapshot().await;
    let snapshot = lost.script.borrow().snapshot.clone();
    let (upstream, line) = upstream_with(Script { compacted: u64::MAX, snapshot, ..script }).await;
    let seen = Scripted::after(3).await;
    seen.edit(|script| (script.compacted, script.pulsed_term) = (u64::MAX, Some(1)));
    let mirror = Running::start_in(tempfile::tempdir().unwrap(), &seen, line).await;
    let mut tally = mirror.mirror.parts.tally.subscribe();
    tally.wait_for(|it| !it.snapshots(|it| *it == undone).is_empty()).await.map(drop).unwrap();
    seen.script.send_replace(Script { boots: 1, ..judge.script.borrow().clone() });
    let signatures = (1..QUORUM).map(|replica| LogPart::Snapshot(sign(replica, undone).into()));
    upstream.edit(|script| script.signed[0].extend(signatures));
    assert_follows(&mirror, &judge).await;
}

/// The upstream has a base after the mirror's last entry, and all the log since.
#[tokio::test]
async fn a_mirror_that_reaches_two_replicas_goes_on_from_a_base_that_a_new_epoch_has_kept() {
    let takes_base_in = async |term| {
        let (data, mut judge) = (early(None).await.1.kill().await, Scripted::after(3).await);
        let at = judge.snapshot().await.head.index;
        judge.edit(|script| script.compacted = at);
        let upstream = Running::start(&judge).await;
        upstream.until_level_with(&judge).await;
        judge.term = term;
        judge.second(issue(200)).await;
        upstream.until_level_with(&judge).await;
        let mut requests = judge.script.borrow().snapshot_requests.subscribe();
        judge.edit(|script| (script.pulsed_term, script.down) = (Some(term), 2..5));
        let mirror = Running::start_in(data, &judge, Some(upstream.mirror.relay())).await;
        // It asks the replicas for a snapshot only after its upstream.
        tokio::select! {
            _ = mirror.until_level_with(&judge) => true,
            _ = requests.changed() => false,
        }
    };
    let (control, outcome) = tokio::join!(takes_base_in(1), takes_base_in(TERMS_PER_EPOCH));
    assert!(control, "it takes none within an epoch either");
    assert!(outcome, "it has refused a sound base");
}

/// It hears just what it would if there had been no salvage.
#[tokio::test]
async fn a_mirror_that_reaches_no_replica_takes_no_undone_entry() {
    assert_follows_though_it_missed(0..5).await;
}

#[tokio::test]
async fn a_replica_that_names_a_false_epoch_holds_a_mirror_up_only_until_three_agree() {
    let mut judge = Scripted::after(3).await;
    judge.edit(|script| (script.pulsed_term, script.boasting, script.down) = (Some(1), 0..1, 2..5));
    let (_upstream, line) = upstream_with(stale(&judge)).await;
    let mirror = Running::start_in(tempfile::tempdir().unwrap(), &judge, line).await;
    let mut tally = mirror.mirror.parts.tally.subscribe();
    let held_up = timeout(24 * SILENCE, tally.wait_for(|it| it.least_epoch() == 1)).await;
    assert!(held_up.map(drop).is_ok(), "it has not heeded the replica");
    judge.edit(|script| script.down = 0..0);
    judge.second(issue(100)).await;
    assert!(!mirror.until_level_with(&judge).await.stopped);
}

/// The mirror has its upstream's heads, and the entries are on their way.
#[tokio::test]
async fn a_mirror_that_is_behind_its_upstream_at_a_salvage_takes_no_undone_entry() {
    // A mirror that a busy machine holds up asks for the epoch, and is right by chance.
    for _ in 0..10 {
        let (lost, judge) = salvaged().await;
        let (upstream, line) = upstream_with(stale(&Scripted::after(1).await)).await;
        let (seen, mirror) = early(line).await;
        upstream.edit(|script| script.signed[0].append(&mut stale(&lost).signed[0]));
        let (mut tally, last) = (mirror.mirror.parts.tally.subscribe(), lost.last_head());
        tally.wait_for(|it| it.signatures_on(&last).len() >= QUORUM).await.map(drop).unwrap();
        seen.script.send_replace(Script { boots: 1, ..judge.script.borrow().clone() });
        upstream.edit(|script| script.records = stale(&lost).records);
        assert_follows(&mirror, &judge).await;
    }
}

/// The replicas keep their connections, as at a vouch, and so only their heartbeats tell.
#[tokio::test]
async fn a_mirror_that_is_behind_its_upstream_at_a_vouch_takes_no_undone_entry() {
    let (lost, judge) = salvaged().await;
    let (upstream, line) = upstream_with(stale(&Scripted::after(1).await)).await;
    let (seen, mirror) = early(line).await;
    upstream.edit(|script| script.signed[0].append(&mut stale(&lost).signed[0]));
    let (mut tally, last) = (mirror.mirror.parts.tally.subscribe(), lost.last_head());
    tally.wait_for(|it| it.signatures_on(&last).len() >= QUORUM).await.map(drop).unwrap();
    let mut next = judge.script.borrow().clone();
    for (replica, signed) in next.signed.iter_mut().enumerate() {
        signed.splice(..0, seen.script.borrow().signed[replica].clone());
    }
    seen.script.send_replace(next);
    upstream.edit(|script| script.records = stale(&lost).records);
    assert_follows(&mirror, &judge).await;
}

/// Only the upstream has the entries.
#[tokio::test]
async fn a_backlog_of_any_length_leads_a_mirror_into_a_new_epoch() {
    let data = early(None).await.1.kill().await;
    let mut judge = Scripted::after(1).await;
    for _ in 0..=MAX_STRETCH_BYTES >> 21 {
        // Only the fetching is tested, and to run so much would be slow.
        judge.second_as(filler(2 << 20), [vec![], vec![]]).await;
    }
    judge.term = TERMS_PER_EPOCH;
    judge.second(issue(200)).await;
    let (_upstream, line) = upstream_with(stale(&judge)).await;
    judge.edit(|script| script.compacted = u64::MAX);
    let mirror = Running::start_in(data, &judge, line).await;
    let mut tip = mirror.mirror.parts.tip.subscribe();
    tokio::select! {
        biased;
        _ = tip.wait_for(|it| it.index == judge.last_index()) => {}
        status = mirror.until(|it| it.stopped) => panic!("it has stopped: {status:?}"),
    }
}

/// The mirror has two seconds of term 1. The entries that follow are gone, and so are the heads that would prove a fork.
#[tokio::test]
async fn a_snapshot_leads_a_mirror_on_only_if_three_replicas_have_kept_its_log() {
    let goes_on_after = async |kept_seconds, terms: &[u64]| {
        let seen = Scripted::after(2).await;
        let mirror = Running::start(&seen).await;
        mirror.until_level_with(&seen).await;
        let data = mirror.kill().await;
        let mut judge = Scripted::after(kept_seconds).await;
        for &term in terms {
            judge.term = term;
            judge.second(issue(200)).await;
            judge.second(issue(201)).await;
        }
        judge.edit(|script| script.signed = Default::default());
        let last = judge.snapshot().await.head.index;
        judge.edit(|script| script.compacted = last);
        let mirror = Running::start_in(data, &judge, None).await;
        let status = mirror.until(|it| it.stopped || it.verified == last).await;
        assert_eq!(status.skipped, if status.restored { 0 } else { last - seen.last_index() });
        !status.restored
    };
    let outcomes = tokio::join!(
        goes_on_after(2, &[TERMS_PER_EPOCH]),
        goes_on_after(1, &[TERMS_PER_EPOCH]),
        goes_on_after(1, &[2, TERMS_PER_EPOCH]),
        goes_on_after(1, &[2]),
    );
    assert_eq!(outcomes, (true, false, false, false));
}

#[tokio::test]
async fn a_mirror_that_is_a_change_of_leader_behind_a_purged_log_goes_on_into_a_new_epoch() {
    assert_goes_on_after_missing(2).await;
}

#[tokio::test]
async fn a_mirror_that_is_two_vouches_behind_a_purged_log_goes_on() {
    assert_goes_on_after_missing(TERMS_PER_EPOCH).await;
}

/// The mirror misses a whole `term` and the start of the next epoch, and their entries are purged.
async fn assert_goes_on_after_missing(term: u64) {
    let (mut judge, mirror) = based().await;
    let data = mirror.kill().await;
    judge.term = term;
    judge.second(issue(200)).await;
    judge.term = (term + 1).next_multiple_of(TERMS_PER_EPOCH);
    let last = judge.snapshot().await.head.index;
    judge.edit(|script| {
        script.compacted = last;
        script.pulsed_term = Some(judge.term);
    });
    let mirror = Running::start_in(data, &judge, None).await;
    let status = mirror.until(|it| it.stopped || it.verified == last).await;
    assert!(!status.restored, "it has stopped, though nothing was undone");
}

#[tokio::test]
async fn a_mirror_that_was_away_still_proves_a_fork_in_the_epoch_that_it_was_in() {
    let data = early(None).await.1.kill().await;
    let mut judge = Scripted::new().await;
    judge.second(issue(100)).await;
    judge.term = TERMS_PER_EPOCH;
    judge.second(issue(200)).await;
    let upstream = Some(judge.network().dial(0).await.unwrap());
    let (finding, _) = Running::start_in(data, &judge, upstream).await.evidence().await;
    assert_eq!(finding.kind, Kind::Fork);

    // It makes no difference whether such a head is heard before the epoch is, or after.
    let (mut tally, head) = (Tally::default(), Scripted::after(1).await.last_head());
    let vote = |replica| Vote { replica, signed: sign(replica, head) };
    tally.add_head(0, vote(0));
    tally.go_on_in(1, &head);
    tally.add_head(1, vote(1));
    assert_eq!(tally.take_up_to(head.number).len(), 2);
}

/// The mirror hears its upstream before it hears any replica.
#[tokio::test]
async fn what_was_signed_and_undone_does_not_count_as_lag() {
    let (lost, judge) = salvaged().await;
    let (_stale, upstream) = upstream_with(stale(&lost)).await;
    let first = Running::start(&judge).await;
    first.until_level_with(&judge).await;
    let data = first.kill().await;
    judge.edit(|script| script.down = 0..5);
    let mirror = Running::start_in(data, &judge, upstream).await;
    let mut tally = mirror.mirror.parts.tally.subscribe();
    let last = lost.last_head();
    tally.wait_for(|it| it.signatures_on(&last).len() >= QUORUM).await.map(drop).unwrap();
    assert_eq!(mirror.mirror.status().borrow().lag_ms(), 0);

    // A new mirror cannot know better until it hears the replicas.
    let mut tally = Tally::default();
    let mut hear = |head: Head| {
        let votes = (0..QUORUM).map(|replica| Vote { replica, signed: sign(replica, head) });
        votes.filter(|vote| tally.add_head(0, vote.clone())).count() > 0
    };
    assert_eq!([last, judge.last_head(), last].map(&mut hear), [true, true, false]);
}

/// A judge that was restored by clocks that were behind, and what it was before.
async fn restored_into_a_lower_epoch() -> (Scripted, Scripted) {
    let (mut lost, judge) = (Scripted::after(1).await, restored().await);
    lost.term = 2 * TERMS_PER_EPOCH;
    lost.second(issue(100)).await;
    judge.edit(|script| (script.pulsed_term, script.leader) = (Some(judge.term), Some(0)));
    (judge, lost)
}

#[tokio::test]
async fn a_mirror_stops_and_says_so_when_the_judge_works_in_a_lower_epoch() {
    let (judge, lost) = restored_into_a_lower_epoch().await;
    let mirror = Running::start(&lost).await;
    mirror.until_level_with(&lost).await;
    lost.script.send_replace(Script { boots: 1, ..judge.script.borrow().clone() });
    let status = mirror.until(|it| it.stopped).await;
    assert!(status.restored && status.deviants.is_empty(), "{status:?}");
}

#[tokio::test]
async fn a_new_mirror_takes_nothing_from_an_upstream_that_stopped_in_a_higher_epoch() {
    let (judge, lost) = restored_into_a_lower_epoch().await;
    let stale = Running::start(&lost).await;
    stale.until_level_with(&lost).await;
    let (data, relay) = (tempfile::tempdir().unwrap(), stale.mirror.relay());
    let mirror = Running::start_in(data, &judge, Some(relay)).await;
    let status = mirror.until(|it| it.verified > 0).await;
    assert_eq!(status.verified, judge.last_index(), "it has taken the undone log");
}

/// The mirror hears its upstream's heads while it reaches two replicas, and gets no entry from it.
#[tokio::test]
async fn what_was_signed_in_a_higher_epoch_does_not_hide_lag() {
    let (mut judge, lost) = restored_into_a_lower_epoch().await;
    let (upstream, line) = upstream_with(Script { records: vec![], ..stale(&lost) }).await;
    judge.edit(|script| script.down = 2..5);
    let mirror = Running::start_in(tempfile::tempdir().unwrap(), &judge, line).await;
    mirror.until(|it| it.signed == lost.last_index()).await;
    upstream.edit(|script| script.boots += 1);
    judge.edit(|script| script.down = 0..0);
    mirror.until_level_with(&judge).await;
    for total in 300..360 {
        judge.second(issue(total)).await;
        let counted = mirror.until(|it| it.signed > lost.last_index());
        if timeout(Duration::from_secs(1), counted).await.is_ok() {
            return;
        }
    }
    panic!("an undone head is still the latest");
}

/// It hears just what it would if the upstream's epoch were the present one.
#[tokio::test]
async fn a_mirror_that_starts_while_no_replica_answers_takes_nothing_from_a_higher_epoch() {
    let (judge, lost) = restored_into_a_lower_epoch().await;
    let (_stale, upstream) = upstream_with(stale(&lost)).await;
    judge.edit(|script| script.down = 0..5);
    let mirror = Running::start_in(tempfile::tempdir().unwrap(), &judge, upstream).await;
    let _ = timeout(20 * SILENCE, mirror.until(|it| it.verified > 0)).await;
    assert_eq!(mirror.mirror.parts.tip().index, 0, "it has taken the undone log");
    judge.edit(|script| script.down = 0..0);
    let status = mirror.until(|it| it.stopped || it.verified == judge.last_index()).await;
    assert!(!status.stopped, "it has taken the undone log once the replicas were back");
}

/// The mirror begins from a snapshot, and is restarted.
#[tokio::test]
async fn an_upstream_in_a_higher_epoch_stops_a_mirror_only_if_it_goes_on() {
    let (mut judge, mut lost) = restored_into_a_lower_epoch().await;
    let stale = Running::start(&lost).await;
    stale.until_level_with(&lost).await;
    let at = lost.snapshot().await.head.index;
    stale.until_base_is_at(at).await;
    judge.edit(|script| script.compacted = script.records.len() as u64);
    let mut data = tempfile::tempdir().unwrap();
    for total in [300, 301] {
        let mirror = Running::start_in(data, &judge, Some(stale.mirror.relay())).await;
        judge.second(issue(total)).await;
        let status = mirror.until(|it| it.stopped || it.verified == judge.last_index()).await;
        assert!(!status.stopped && status.signed == status.verified, "{status:?}");
        data = mirror.kill().await;
    }

    // Then it is the replicas that have been given up.
    let mirror = Running::start_in(data, &judge, Some(stale.mirror.relay())).await;
    let mut status = mirror.mirror.status();
    for total in 101..221 {
        lost.second(issue(total)).await;
        if timeout(Duration::from_secs(1), status.wait_for(|it| it.stopped)).await.is_ok() {
            break;
        }
    }
    assert!(status.borrow().stopped, "the later epoch is hidden from it");
}

#[tokio::test]
async fn an_archive_that_is_made_anew_still_says_why_its_mirror_has_stopped() {
    let (mut judge, mirror) = based().await;
    judge.deviants = 0..5;
    judge.second_as(issue(200), [issue(200), issue(201)]).await;
    mirror.until(|it| it.stopped).await;
    let data = mirror.kill().await;
    let notice = |data: &TempDir| Archive::open(data.path()).unwrap().head.deviation;
    let before = notice(&data).expect("it has been told");
    remove_archive(&data);
    let mirror = Running::start_in(data, &judge, None).await;
    assert_eq!(notice(&mirror.data), Some(before));
}

/// The state's last checkpoint is older than that.
#[tokio::test]
async fn an_archive_that_is_made_anew_has_all_that_its_stopped_mirror_had_verified() {
    let (mut judge, mirror) = based().await;
    judge.deviants = 0..5;
    judge.second_as(issue(200), [issue(200), issue(201)]).await;
    let before = mirror.until(|it| it.stopped).await;
    let data = mirror.kill().await;
    remove_archive(&data);
    let mut mirror = Running::start_in(data, &judge, None).await;
    (&mut mirror.task).await.unwrap();
    assert_eq!(Archive::open(mirror.data.path()).unwrap().head.last_entry, before.verified);
    assert_eq!(mirror.mirror.status().borrow().verified, before.verified);
}

/// The mirror hears of the fork while it runs its log again from the last checkpoint.
#[tokio::test]
async fn a_new_archive_is_complete_though_its_mirror_was_down_during_the_restore() {
    let (lost, mut judge) = (Scripted::after(40).await, Scripted::after(1).await);
    let mirror = Running::start(&lost).await;
    let before = mirror.until_level_with(&lost).await;
    let data = mirror.kill().await;
    judge.term = TERMS_PER_EPOCH;
    judge.second(issue(200)).await;
    let mirror = Running::start_in(data, &judge, None).await;
    assert_eq!(mirror.until(|it| it.stopped).await.verified, before.verified);
    mirror.evidence().await;
    let data = mirror.kill().await;
    remove_archive(&data);
    let mut mirror = Running::start_in(data, &judge, None).await;
    (&mut mirror.task).await.unwrap();
    assert_eq!(Archive::open(mirror.data.path()).unwrap().head.last_entry, before.verified);
}

#[tokio::test]
async fn a_new_archive_has_every_account_though_they_take_several_flushes() {
    let (mut judge, parties) = (Scripted::new().await, 30_000);
    let mirror = Running::start(&judge).await;
    for first in (0..parties).step_by(10_000) {
        judge.second(issue_to_each(first..first + 10_000)).await;
    }
    mirror.until_level_with(&judge).await;
    let at = judge.snapshot().await.head.index;
    mirror.until_base_is_at(at).await;
    judge.deviants = 0..5;
    judge.second_as(issue(200), [issue(200), issue(201)]).await;
    mirror.until(|it| it.stopped).await;
    let data = mirror.kill().await;
    remove_archive(&data);
    let mut mirror = Running::start_in(data, &judge, None).await;
    (&mut mirror.task).await.unwrap();
    let archive = Archive::open(mirror.data.path()).unwrap();
    let missing = (0..parties).filter(|&no| archive.account(party(no)).unwrap().is_none());
    assert_eq!(missing.count(), 0);
}

fn remove_archive(data: &TempDir) {
    let is_archive =
        |it: &PathBuf| it.file_name().unwrap().to_str().unwrap().starts_with("archive");
    files_under(data.path()).into_iter().filter(is_archive).try_for_each(fs::remove_file).unwrap();
}

fn files_under(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

/// Damages a file of `part` as `seed` decides, and says how.
fn damage(data: &TempDir, part: &str, seed: u64) -> String {
    damage_any(data, |path| path.starts_with(part), seed)
}

/// The same for a file whose path within `data` is `chosen`.
fn damage_any(data: &TempDir, chosen: impl Fn(&str) -> bool, seed: u64) -> String {
    let draw = |nth: u8, below: usize| {
        let mut hasher = RowHasher::default();
        hasher.add(nth, &[], &encode(&seed));
        u32::from_le_bytes(encode(&hasher.finish())[..4].try_into().unwrap()) as usize % below
    };
    let mut files = files_under(data.path());
    files.retain(|file| chosen(file.strip_prefix(data).unwrap().to_str().unwrap()));
    files.sort();
    let file = &files[draw(0, files.len())];
    let mut bytes = fs::read(file).unwrap();
    // A journal is made long, and ends in zeros.
    let written = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    let at = draw(1, written.max(1));
    let how = if written == 0 { 3 } else { draw(2, 5) };
    match how {
        0 => bytes[at] ^= 1 << draw(3, 8),
        1 => bytes.chunks_mut(512).nth(at / 512).unwrap().fill(0),
        _ => bytes.truncate(at),
    }
    match (how, file.parent().unwrap()) {
        (0..=2, _) => fs::write(file, &bytes[..bytes.len().min(written + 512)]).unwrap(),
        (4, folder) if folder != data.path() => fs::remove_dir_all(folder).unwrap(),
        _ => fs::remove_file(file).unwrap(),
    }
    format!("damage {how} at byte {at} of {}, seed {seed}", file.display())
}

#[tokio::test]
async fn random_damage_stops_a_mirror_or_does_no_harm_and_never_makes_it_accuse() {
    let (mut judge, mirror) = based().await;
    let data = mirror.kill().await;
    let signed = judge.snapshot().await;
    judge.second(issue(200)).await;
    let mut outcomes = BTreeMap::<_, usize>::new();
    let count = std::env::var("DAMAGES").map_or(24, |count| count.parse().unwrap());
    for (seed, part) in (0..count).zip(["state", "state/0/0.jnl", "log", "base"].iter().cycle()) {
        let copy = copy_of(&data);
        let what = damage(&copy, part, seed);
        let mirror = Running::try_in(copy, &judge, None).await;
        *outcomes.entry((part, mirror.is_ok())).or_default() += 1;
        let Ok(mirror) = mirror else { continue };
        let status = mirror.until(|it| it.stopped || it.verified == judge.last_index()).await;
        assert_eq!((status.deviation, status.stopped), (None, false), "{what}");
        let own = mirror.mirror.parts.log_replayer.finished_snapshot(signed.head.index).await;
        assert_eq!(own, Some(signed), "{what}");
        mirror.kill().await;
    }
    println!("whether it started: {outcomes:?}");
}

/// Every file in a mirror's directory is of one of these kinds: the first whose text its path has.
/// Keyspaces 1 and 2 are the tables that have rows here.
const KINDS: [&str; 10] = [
    ".jnl",
    "/keyspaces/0/",
    "/tables/",
    "/keyspaces/1/",
    "/keyspaces/2/",
    "/keyspaces/",
    "log/",
    "base",
    "archive",
    "",
];

/// A state that came as a snapshot has its rows in tables' files, and those since in its journal.
#[tokio::test]
async fn random_damage_to_any_file_of_a_mirror_that_began_from_a_snapshot_makes_no_accusation() {
    let mut judge = Scripted::after(3).await;
    judge.second(issue_to(21, 7)).await;
    let first = judge.snapshot().await.head.index;
    judge.edit(|script| script.compacted = first);
    judge.second(issue(50)).await;
    let mirror = Running::start(&judge).await;
    assert_eq!(mirror.until_level_with(&judge).await.skipped, first);
    let second = judge.snapshot().await.head.index;
    mirror.until_base_is_at(second).await;
    judge.second(issue(100)).await;
    mirror.until_level_with(&judge).await;
    let data = mirror.kill().await;
    judge.edit(|script| script.compacted = 0);
    let signed = judge.snapshot().await;
    judge.second(issue(200)).await;

    let mut outcomes = BTreeMap::<_, usize>::new();
    let count = std::env::var("DAMAGES").map_or(100, |count| count.parse().unwrap());
    for (seed, kind) in (0..count).zip(KINDS.iter().cycle()) {
        let copy = copy_of(&data);
        let what = damage_any(
            &copy,
            |path| KINDS.iter().find(|it| path.contains(*it)) == Some(kind),
            seed,
        );
        let Ok(mut mirror) = Running::try_in(copy, &judge, None).await else {
            *outcomes.entry((kind, "did not start")).or_default() += 1;
            continue;
        };
        let mut status = mirror.mirror.status();
        let has_ended =
            |it: &Status| it.deviation.is_some() || it.stopped || it.verified == judge.last_index();
        let has_failed = tokio::select! {
            biased;
            failure = &mut mirror.task => {
                let failure = failure.expect_err(&what).to_string();
                assert!(failure.contains("DiskFailed"), "{what}: {failure}");
                true
            }
            ended = timeout(Duration::from_secs(120), status.wait_for(has_ended)) => {
                ended.map(|_| false).expect(&what)
            }
        };
        let Status { deviation, stopped, .. } = status.borrow().clone();
        assert_eq!((deviation, stopped), (None, false), "{what}");
        *outcomes.entry((kind, if has_failed { "failed" } else { "unharmed" })).or_default() += 1;
        if !has_failed {
            let own = mirror.mirror.parts.log_replayer.finished_snapshot(signed.head.index).await;
            assert_eq!(own, Some(signed), "{what}");
            mirror.kill().await;
        }
    }
    println!("{outcomes:?}");
}
