//! Replicas that break the rules. The evidence of each is verified.

use std::collections::BTreeSet;
use std::ops::Range;

use tollgate_protocol::{TERMS_PER_EPOCH, encode};

use super::judge::{Scripted, forged_issue, issue};
use super::{Running, check};
use crate::{Directory, Kind, Rejection, install_upgrade};

fn set(replicas: Range<usize>) -> BTreeSet<usize> {
    replicas.collect()
}

/// A judge three seconds old, and a mirror that has verified them.
async fn followed() -> (Scripted, Running) {
    let judge = Scripted::after(3).await;
    let mirror = Running::start(&judge).await;
    mirror.until_level_with(&judge).await;
    (judge, mirror)
}

/// The deviants issue more than the operator has signed for.
async fn create_credits(judge: &mut Scripted) {
    judge.second_as(issue(100), [issue(100), issue(101)]).await;
}

#[tokio::test]
async fn a_quorum_that_creates_credits_stops_the_mirror_for_good() {
    let (mut judge, mirror) = followed().await;
    let verified = judge.last_index();
    judge.deviants = 0..5;
    create_credits(&mut judge).await;
    let (finding, _) = mirror.evidence().await;
    assert_eq!(
        (finding.kind, finding.at_fault, finding.unless),
        (Kind::WrongResult, set(0..5), set(0..0))
    );

    let mirror = mirror.restart(&judge).await;
    mirror.evidence().await;
    let status = mirror.until(|status| status.stopped).await;
    assert_eq!(status.verified, verified);
    mirror.task.await.unwrap();
}

#[tokio::test]
async fn a_deviation_just_after_an_upgrade_is_proved_from_the_unsigned_rows_and_from_no_others() {
    let mut judge = Scripted::after(3).await;
    let (head, rows) = judge.upgrade().await;
    let data = tempfile::tempdir().unwrap();
    let folder = Directory(data.path().to_owned());
    install_upgrade(&folder, head, 0, Box::new(rows.clone().into_iter().map(Ok))).unwrap();
    let mirror = Running::start_in(data, &judge, None).await;
    judge.second(issue(4)).await;
    mirror.until_level_with(&judge).await;
    let mirror = mirror.restart(&judge).await;
    judge.deviants = 0..5;
    create_credits(&mut judge).await;
    let (finding, file) = mirror.evidence().await;
    assert_eq!((finding.kind, finding.at_fault), (Kind::WrongResult, set(0..5)));

    for row in rows {
        let stored = encode(&(row.table, &row.key[..], &row.value[..]));
        let start = file.windows(stored.len()).position(|it| it == stored).unwrap();
        let mut altered = file.clone();
        altered[start + stored.len() - 1] ^= 1;
        assert!(matches!(check(&judge.genesis, &altered).await, Err(Rejection::Unsound(_))));
    }
}

#[tokio::test]
async fn one_or_two_deviants_are_reported_and_the_mirror_goes_on_with_the_others() {
    for deviants in [0..1, 3..5] {
        let (mut judge, mirror) = followed().await;
        judge.deviants = deviants.clone();
        create_credits(&mut judge).await;
        assert_eq!(mirror.evidence().await.0.at_fault, set(deviants.clone()));
        let mirror = mirror.restart(&judge).await;
        judge.second(issue(200)).await;
        let status = mirror.until_level_with(&judge).await;
        assert_eq!((status.stopped, status.deviants), (false, set(deviants)));
    }
}

#[tokio::test]
async fn two_honest_replicas_are_not_blamed_for_the_other_three() {
    let (mut judge, mirror) = followed().await;
    judge.deviants = 1..4;
    judge.second_as(issue(100), [issue(100), vec![]]).await;
    assert_eq!(mirror.evidence().await.0.at_fault, set(1..4));
    mirror.until(|status| status.stopped).await;
}

#[tokio::test]
async fn a_forged_transaction_is_never_run_and_its_evidence_needs_no_state() {
    let (mut judge, mirror) = followed().await;
    let verified = judge.last_index();
    judge.second_as(forged_issue(100), [issue(100), issue(100)]).await;
    let (finding, file) = mirror.evidence().await;
    assert_eq!((finding.kind, finding.at_fault), (Kind::ForgedEntry, set(0..5)));
    assert!(file.len() < 2000);
    mirror.until(|status| status.stopped).await;
    assert_eq!(mirror.mirror.parts.log_replayer.applied(), verified);
}

#[tokio::test]
async fn a_wrong_result_is_proved_from_the_last_signed_snapshot() {
    let (mut judge, mirror) = followed().await;
    let at = judge.snapshot().await.head.index;
    mirror.until_base_is_at(at).await;
    judge.deviants = 0..5;
    create_credits(&mut judge).await;
    assert_eq!(mirror.evidence().await.0.at_fault, set(0..5));
}

#[tokio::test]
async fn a_snapshot_with_other_rows_is_caught_though_every_head_is_right() {
    for deviants in [4..5, 0..5] {
        let (mut judge, mirror) = followed().await;
        judge.deviants = deviants.clone();
        judge.snapshot().await;
        let (finding, _) = mirror.evidence().await;
        assert_eq!((finding.kind, finding.at_fault), (Kind::WrongState, set(deviants)));
    }
}

/// Has `replicas` serve what they have signed in `other` from now on.
fn switch(judge: &Scripted, replicas: Range<usize>, other: &Scripted) {
    let other = other.script.borrow();
    judge.edit(|script| {
        script.signed[replicas.clone()].clone_from_slice(&other.signed[replicas]);
        script.boots += 1;
    });
}

#[tokio::test]
async fn a_rollback_is_caught_at_its_first_head() {
    for (term, kind) in [(1, Kind::Fork), (2, Kind::Fork), (TERMS_PER_EPOCH, Kind::Restore)] {
        let (judge, mirror) = followed().await;
        let mut again = Scripted::after(1).await;
        again.term = term;
        again.second(issue(100)).await;
        switch(&judge, 0..5, &again);
        let (finding, _) = mirror.evidence().await;
        let (named, empty) = match kind {
            Kind::Restore => (finding.signers, finding.at_fault),
            _ => (finding.at_fault, finding.signers),
        };
        assert!(finding.kind == kind && named.len() >= 3);
        assert!(empty.is_empty() && finding.unless.is_empty());
        mirror.until(|status| status.stopped).await;
    }
}

#[tokio::test]
async fn a_fork_between_two_quorums_names_the_replica_that_is_in_both() {
    let (judge, mut other) = (Scripted::after(3).await, Scripted::after(2).await);
    other.second(issue(100)).await;
    judge.edit(|script| script.down = 3..5);
    let mirror = Running::start(&judge).await;
    mirror.until_level_with(&judge).await;
    judge.edit(|script| script.down = 0..0);
    switch(&judge, 2..5, &other);
    mirror.until(|status| status.stopped).await;
    let (finding, _) = mirror.evidence().await;
    assert_eq!((finding.kind, finding.at_fault), (Kind::Fork, set(2..3)));
}

#[tokio::test]
async fn a_replica_that_signs_a_log_of_its_own_has_its_word_set_against_a_quorums() {
    let (mut judge, mut other) = (Scripted::after(3).await, Scripted::after(2).await);
    other.second(issue(100)).await;
    switch(&judge, 4..5, &other);
    let mirror = Running::start(&judge).await;
    let (finding, _) = mirror.evidence().await;
    assert!(finding.at_fault == set(4..5) && finding.unless.len() >= 3);
    judge.second(issue(200)).await;
    assert!(!mirror.until_level_with(&judge).await.stopped);
}

#[tokio::test]
async fn a_rollback_is_caught_by_a_mirror_that_has_nothing_but_a_snapshot() {
    for (term, kind) in [(2, Kind::Fork), (TERMS_PER_EPOCH, Kind::Restore)] {
        let (mut judge, mut rolled_back) = (Scripted::after(3).await, Scripted::after(1).await);
        let at = judge.snapshot().await.head.index;
        judge.edit(|script| script.compacted = at);
        let mirror = Running::start(&judge).await;
        assert_eq!(mirror.until_level_with(&judge).await.deviation, None);

        rolled_back.term = term;
        rolled_back.second(issue(200)).await;
        switch(&judge, 0..5, &rolled_back);
        assert_eq!(mirror.evidence().await.0.kind, kind);
        mirror.until(|status| status.stopped).await;
    }
}
