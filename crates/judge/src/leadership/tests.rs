//! The decision alone, and real replicas. Tests on a paused clock are in the crate's `tests` folder.

use std::time::{Duration, Instant};

use tempfile::TempDir;
use tollgate_wire::REPLICAS;

use super::Monitor;
use super::fitness::{Action, Facts, Fitness, Weakness};
use super::links::{Answer, LinkTable, PING_PAUSE};
use crate::consensus::raft::{VoteStore, Wire};
use crate::proto::{Succession, Vote};
use crate::{LocalJudge, ReplicaId};

const MS: Duration = Duration::from_millis(1);

/// How many decisions, each `gap` after the last, it takes until `holds`. Nothing changes meanwhile.
fn decisions_until(
    gap: Duration,
    facts: Facts,
    holds: impl Fn(&Fitness, &LinkTable, bool) -> bool,
) -> Option<u32> {
    let start = Instant::now();
    let mut fitness = Fitness::new(1, start);
    let mut links = LinkTable::default();
    links.handle_ping(0, Some(10 * MS));
    links.handle_leader_pinged(start, 0);
    (1..1000).find(|&count| {
        let decision = fitness.decide(start + gap * count, facts, &links);
        holds(&fitness, &links, decision.is_silent)
    })
}

#[test]
fn a_replica_falls_silent_after_running_for_two_seconds_without_applying_what_is_committed() {
    let until_silent = |gap, committed| {
        decisions_until(gap, Facts { committed, ..Facts::default() }, |_, _, is_silent| is_silent)
    };
    assert_eq!(until_silent(25 * MS, 1), Some(80));
    assert_eq!(until_silent(10_000 * MS, 1), Some(20), "a pause of the process counts as 100 ms");
    assert_eq!(until_silent(25 * MS, 0), None);
}

#[test]
fn a_leader_is_gone_once_a_running_follower_has_had_neither_an_answer_nor_a_heartbeat() {
    let until_gone = |gap, silence| {
        let facts = Facts { leader_contact: Some((Vote::default(), silence)), ..Facts::default() };
        decisions_until(gap, facts, |fitness, links, _| fitness.lost_leader(facts, links).is_some())
    };
    // The timeout is 125 ms and two round trips.
    assert_eq!(until_gone(MS, 240 * MS), Some(145));
    assert_eq!(until_gone(10_000 * MS, 240 * MS), Some(6), "a pause counts as 25 ms");
    assert_eq!(until_gone(MS, 239 * MS), None);
}

#[test]
fn long_rests_after_slow_flushes_delay_no_offer_for_a_hung_flush_or_a_blocked_port() {
    let mut now = Instant::now();
    let mut fitness = Fitness::new(0, now);
    let mut links = LinkTable::default();
    // How long it takes until the lead is offered for `weakness`. Every peer's disk is quick.
    let mut wait_for = |weakness, facts| {
        let began_at = now;
        loop {
            now += 100 * MS;
            let decision = fitness.decide(now, facts, &links);
            links.keep_answers(&[]);
            for probe in decision.probes {
                links.handle_answer(now, probe, Answer::FlushWait(MS));
            }
            if matches!(decision.action, Some(Action::Transfer(_, it)) if it == weakness) {
                return now - began_at;
            }
            assert!(now - began_at < 400_000 * MS, "no offer for {weakness:?}");
        }
    };
    let mut slow = Facts { leads: true, ..Facts::default() };
    slow.flushes.usual = Some(1500 * MS);
    let rests = Vec::from_iter((0..8).map(|_| wait_for(Weakness::SlowFlushes, slow)));
    assert!(rests[7] >= 256_000 * MS, "{rests:?}");
    let mut hung = slow;
    hung.flushes.awaited = Some(0);
    assert!(wait_for(Weakness::HungFlush, hung) < 4000 * MS);
    let blocked = Facts { unblocked_peers: [true; REPLICAS], ..slow };
    assert_eq!(wait_for(Weakness::BlockedPort, blocked), 100 * MS);
}

#[test]
fn after_a_vote_distant_replicas_campaign_by_turns_and_near_ones_at_once() {
    let wait_ms = |id, round_trip_ms: u32| {
        let now = Instant::now();
        let mut fitness = Fitness::new(id, now);
        let mut links = LinkTable::default();
        links.handle_ping(4, Some(round_trip_ms * MS));
        fitness.decide(now, Facts::default(), &links);
        fitness.handle_vote_flush(now, Duration::ZERO);
        (0..2000).find(|&waited_ms| fitness.may_campaign(now + waited_ms * MS))
    };
    assert_eq!([0, 1, 3].map(|id| wait_ms(id, 150)), [0, 300, 900].map(Some));
    assert_eq!([0, 1, 3].map(|id| wait_ms(id, 300)), [0, 400, 1200].map(Some));
    assert_eq!(wait_ms(3, 50), Some(0));
}

/// The judge, the replica so many `places` after its leader, and its folder.
async fn start(places: ReplicaId) -> (LocalJudge, ReplicaId, TempDir) {
    let directory = TempDir::new().unwrap();
    let judge = LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
    let id = (judge.ready().await + places) % REPLICAS as ReplicaId;
    (judge, id, directory)
}

async fn until(holds: impl Fn() -> bool) {
    let waiting = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), waiting).await.expect("it never came about");
}

#[tokio::test]
async fn a_follower_that_has_stopped_pinging_lags() {
    let (judge, id, _directory) = start(1).await;
    let follower = judge.replica(id).unwrap();
    let votes = VoteStore::new(follower.host.log.clone(), follower.halt.clone());
    let monitor = Monitor::new(id, follower.machine.clone(), votes);
    tokio::select! {
        () = monitor.clone().ping(follower.leader_transfer.clone(), drop) => {}
        () = until(|| !monitor.links.lock().answering().is_empty()) => {}
    }
    until(|| monitor.lag() > 10 * PING_PAUSE).await;
}

#[tokio::test]
async fn a_replica_whose_raft_hangs_on_its_disk_names_no_leader() {
    for places in [0, 1] {
        let (judge, id, _directory) = start(places).await;
        let hung = judge.replica(id).unwrap();
        let (_hanging, ended) = crossbeam_channel::bounded::<()>(0);
        for _ in 0..hung.host.consensus.metrics().num_workers() {
            let ended = ended.clone();
            hung.host.consensus.spawn(async move { ended.recv() });
        }
        until(|| hung.status().leader.is_none()).await;
    }
}

/// Its disk holds the leader's vote, so Raft alone would find the request in order.
#[tokio::test]
async fn a_successor_that_has_restarted_since_it_was_chosen_does_not_campaign() {
    let (mut judge, heir, _directory) = start(1).await;
    (0..REPLICAS as ReplicaId).for_each(|replica| judge.stop(replica));
    judge.restart(heir).unwrap();
    let replica = judge.replica(heir).unwrap();
    let vote = async || replica.raft.with_raft_state(|it| *it.vote_ref()).await.unwrap();

    let before = vote().await;
    let succession = Succession { vote: Some(before.encode()), heir, last: None };
    let refusal = replica.leader_transfer.take_over(succession).await.unwrap_err();
    assert!(refusal.to_string().contains("rejoining"));
    assert_eq!(vote().await, before);
}

#[test]
fn a_replica_that_is_far_behind_still_lags_after_it_has_lost_its_leader_for_a_moment() {
    let start = Instant::now();
    let later = start + 30_000 * MS;
    let mut links = LinkTable::default();
    links.handle_new_leader(start, 1, Some(0));
    links.handle_leader_answer(start, Some(500));
    links.handle_new_leader(later, 1, None);
    links.handle_new_leader(later, 1, Some(0));
    assert_eq!(links.lag_under_any_leader(later, 100), 30_000 * MS);
    links.handle_leader_answer(later, Some(200));
    assert_eq!(links.lag_under_any_leader(later, 200), Duration::ZERO, "a salvage undid the rest");
}
