//! Gathering three signatures for a receipt.

use tokio::time::Instant;
use tollgate_protocol::{CertifiedReceipt, Effect};

use super::*;

/// What `node` answers to a claim: a receipt that holds, or nothing.
async fn claim_at(bench: &Bench, node: &Node, nonce: u64) -> Option<CertifiedReceipt> {
    let ack = node.submit(bench.server.identity(), bench.claim(nonce), 1).next().await?;
    let Response::Outcomes(mut outcomes) = ack.response else { return None };
    let Some(Ok(Effect::Claimed(receipt))) = outcomes.pop() else { panic!("it was refused") };
    assert!(receipt.holds(&genesis()) && receipt.server == bench.server.key());
    Some(*receipt)
}

fn is_signed_by(receipt: &CertifiedReceipt, node: &Node) -> bool {
    receipt.certificate.iter().any(|it| ReplicaId::from(it.replica) == node.id)
}

#[tokio::test(start_paused = true)]
async fn every_replica_gives_receipts_with_two_others_down() {
    let bench = Bench::new().await;
    let [leader, a, b, down @ ..] = bench.roles();
    down.iter().for_each(|node| node.replica.stop());
    for (nonce, node) in (0..).zip([leader, a, b]) {
        timeout(MOMENT / 10, claim_at(&bench, node, nonce)).await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_receipt_takes_two_and_a_half_round_trips_at_a_follower_and_two_at_the_leader() {
    let (bench, trip) = (Bench::new().await, Duration::from_millis(150));
    bench.spread(trip);
    sleep(7 * SECOND).await;
    let [leader, follower, ..] = bench.roles();
    for (nonce, node, halves) in [(0, follower, 5), (1, leader, 4)] {
        let sent_at = Instant::now();
        claim_at(&bench, node, nonce).await.unwrap();
        assert_eq!(sent_at.elapsed().div_duration_f64(trip / 2) as u32, halves);
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_gives_a_receipt_before_it_has_applied_the_claim_itself() {
    let bench = Bench::new().await;
    let [_, slow, ..] = bench.roles();
    slow.cpu.stall(Pool::Rules);
    let receipt = timeout(MOMENT / 10, claim_at(&bench, slow, 0)).await.unwrap().unwrap();
    assert!(!is_signed_by(&receipt, slow));
}

#[tokio::test(start_paused = true)]
async fn a_claim_whose_signatures_were_lost_with_the_leader_gets_its_receipt_from_a_later_entry() {
    let bench = Bench::new().await;
    let [leader, followers @ ..] = bench.roles();
    followers.iter().for_each(|node| node.cpu.stall(Pool::Rules));
    let acts = leader.reading("acts");
    assert!(timeout(MOMENT, claim_at(&bench, leader, 0)).await.is_err(), "one replica signed");
    assert_eq!(leader.reading("acts"), acts + 1);
    let first_entry = leader.replica.status().applied;
    leader.replica.stop();
    bench.unplug(leader.id);
    followers.iter().for_each(|node| node.cpu.resume());

    let claim = bench.test_market.claim(bench.server.key(), 0);
    let receipt = bench.server.claim(&claim).await.unwrap();
    assert!(receipt.entry > first_entry && receipt.body.answer == AnswerNo(0));
    assert_eq!(bench.client.overview().await.counts.claimed, 1);
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_reaches_only_the_leader_gives_receipts() {
    let bench = Bench::new().await;
    let [&Node { id: leader, .. }, follower, ..] = bench.roles();
    bench.lose(move |packet| packet.from != leader && packet.to != leader);
    timeout(MOMENT, claim_at(&bench, follower, 0)).await.unwrap().unwrap();
}
