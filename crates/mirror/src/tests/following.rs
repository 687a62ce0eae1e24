//! A mirror of an honest judge, with sources that fail or lie.

use tollgate_wire::Dial;

use super::Running;
use super::judge::{Scripted, issue};

#[tokio::test]
async fn nothing_is_verified_until_a_third_replica_has_signed_it() {
    let judge = Scripted::after(2).await;
    judge.edit(|script| script.down = 2..5);
    let mirror = Running::start(&judge).await;
    let mut tally = mirror.mirror.parts.tally.subscribe();
    let last = judge.script.borrow().signed[0].last().cloned();
    let Some(tollgate_wire::LogPart::Heads(last)) = last else { panic!() };
    tally.wait_for(|it| it.signatures_on(&last[0].body).len() == 2).await.unwrap();
    assert_eq!(mirror.mirror.parts.tip().index, 0);
    judge.edit(|script| script.down = 3..5);
    assert_eq!(mirror.until_level_with(&judge).await.deviation, None);
}

#[tokio::test]
async fn entries_and_rows_that_were_not_signed_are_dropped_and_accuse_nobody() {
    let mut judge = Scripted::after(3).await;
    judge.edit(|script| script.garbling = 0..4);
    let from_the_start = Running::start(&judge).await;
    let at = judge.snapshot().await.head.index;
    assert_eq!(from_the_start.until_level_with(&judge).await.skipped, 0);

    judge.edit(|script| script.compacted = at);
    judge.second(issue(100)).await;
    let from_a_snapshot = Running::start(&judge).await;
    for (mirror, skipped) in [(from_the_start, 0), (from_a_snapshot, at)] {
        let status = mirror.until_level_with(&judge).await;
        assert_eq!((status.skipped, status.deviation), (skipped, None));
    }
}

#[tokio::test]
async fn a_mirror_that_the_log_has_left_behind_takes_a_snapshot_and_remembers_the_gap() {
    let mut judge = Scripted::after(2).await;
    let mirror = Running::start(&judge).await;
    let before = mirror.until_level_with(&judge).await.verified;
    judge.edit(|script| script.compacted = u64::MAX);
    judge.second(issue(100)).await;
    let at = judge.snapshot().await.head.index;
    judge.edit(|script| script.compacted = at);
    judge.second(issue(200)).await;
    assert_eq!(mirror.until_level_with(&judge).await.skipped, at - before);

    let mirror = mirror.restart(&judge).await;
    judge.second(issue(300)).await;
    let status = mirror.until_level_with(&judge).await;
    assert_eq!((status.skipped, status.deviation), (at - before, None));
}

#[tokio::test]
async fn a_mirror_that_hears_one_replica_takes_all_from_another_mirror_from_the_start_or_from_its_snapshot()
 {
    let mut judge = Scripted::after(3).await;
    let whole = Running::start(&judge).await;
    whole.until_level_with(&judge).await;
    let at = judge.snapshot().await.head.index;
    whole.until_base_is_at(at).await;
    judge.edit(|script| script.compacted = at);
    let partial = Running::start(&judge).await;
    judge.second(issue(100)).await;
    partial.until_level_with(&judge).await;

    let remote = Scripted::after(1).await;
    remote.edit(|script| (script.down, script.garbling) = (1..5, 0..1));
    for (upstream, skipped) in [(&whole, 0), (&partial, at)] {
        let (data, relay) = (tempfile::tempdir().unwrap(), upstream.mirror.relay());
        let mirror = Running::start_in(data, &remote, Some(relay)).await;
        judge.second(issue(200 + skipped)).await;
        assert_eq!(mirror.until_level_with(&judge).await.skipped, skipped);
    }
}

#[tokio::test]
async fn an_upstream_that_lies_or_withholds_is_left_for_the_judge() {
    let judge = Scripted::after(3).await;
    let (liar, laggard) = (Scripted::after(3).await, Scripted::after(1).await);
    liar.edit(|script| script.garbling = 0..5);
    for upstream in [liar, laggard] {
        let upstream = upstream.network().dial(0).await.ok();
        let mirror = Running::start_in(tempfile::tempdir().unwrap(), &judge, upstream).await;
        let status = mirror.until_level_with(&judge).await;
        assert_eq!((status.skipped, status.deviation), (0, None));
    }
}
