//! A mirror has the rows of a snapshot, and too few signatures on them.

use std::ops::Range;
use std::time::Duration;

use tokio::time::timeout;
use tollgate_protocol::Snapshot;
use tollgate_wire::LogPart;

use super::Running;
use super::judge::{Scripted, issue, sign};
use crate::tally::{Tally, Vote};

/// Half of what a mirror gives any snapshot's signatures.
const SOON: Duration = Duration::from_secs(60);

/// A mirror that has taken a snapshot which only two replicas have signed, and has asked for another.
async fn waiting_mirror() -> (Scripted, Running, Snapshot) {
    let mut judge = Scripted::after(3).await;
    let snapshot = judge.snapshot().await;
    judge.edit(|script| {
        script.compacted = snapshot.head.index;
        script.signed[2..].iter_mut().for_each(|signed| drop(signed.pop()));
    });
    judge.second(issue(100)).await;
    let mirror = Running::start(&judge).await;
    let mut requests = judge.script.borrow().snapshot_requests.subscribe();
    let asking = timeout(SOON, requests.wait_for(|&count| count > 1));
    assert!(asking.await.is_ok(), "the mirror only waits");
    (judge, mirror, snapshot)
}

#[tokio::test]
async fn a_snapshot_that_three_replicas_have_forgotten_is_left_for_a_later_one() {
    let (mut judge, mirror, _) = waiting_mirror().await;
    let later = judge.snapshot().await;
    let status = timeout(SOON, mirror.until_level_with(&judge)).await.expect("it still waits");
    assert_eq!((status.skipped, status.deviation), (later.head.index, None));
}

#[tokio::test]
async fn a_snapshot_that_three_replicas_are_slow_to_hash_is_kept() {
    let (judge, mirror, snapshot) = waiting_mirror().await;
    judge.edit(|script| {
        // A mirror that had let go of the rows would not get them again.
        script.snapshot = None;
        script.signed[4].push(LogPart::Snapshot(sign(4, snapshot).into()));
    });
    assert_eq!(mirror.until_level_with(&judge).await.skipped, snapshot.head.index);
}

#[tokio::test]
async fn a_snapshot_is_passed_over_only_if_a_later_one_has_the_better_chance() {
    let mut judge = Scripted::after(1).await;
    let snapshots = [judge.snapshot().await, judge.snapshot().await];
    let is_passed_over = |signers: [Range<usize>; 2], connected: Range<usize>| {
        let mut tally = Tally::default();
        for (snapshot, replicas) in snapshots.into_iter().zip(signers) {
            for replica in replicas {
                tally.add_snapshot(replica, Vote { replica, signed: sign(replica, snapshot) });
            }
        }
        tally.is_passed_over(&snapshots[0], connected)
    };
    assert!(is_passed_over([0..2, 0..5], 0..5), "three have restarted");
    assert!(is_passed_over([0..2, 0..3], 0..3), "one has restarted, and two are down");
    assert!(!is_passed_over([0..2, 0..2], 0..5), "three are slow");
    assert!(!is_passed_over([0..2, 0..2], 0..2), "three are cut off");
    assert!(!is_passed_over([0..1, 0..3], 0..5), "two withhold, and two are slow");
}
