//! How much of the log goes to acts that the rules refuse.

use tollgate_protocol::{Answers, NodeIndex, StepIndex};

use super::*;
use crate::booth::FORTUNE;

const MIB: u64 = 1 << 20;

/// A full batch of proofs about an answer that does not exist.
fn refused() -> Vec<Act> {
    let (answer, proof) = (AnswerNo(1 << 40), vec![0; 4070].into());
    vec![Act::Prove { answer, node: NodeIndex(0), step: StepIndex(0), proof }; 8]
}

/// How much the log grows in the time that `flood` is given.
async fn growth(node: &Node, time: Duration, flood: impl Future) -> u64 {
    let before = node.reading("log_bytes");
    let _ = timeout(time, flood).await;
    node.reading("log_bytes") - before
}

#[tokio::test(start_paused = true)]
async fn keys_with_no_account_get_one_small_share_of_the_log_and_keep_no_buyer_waiting() {
    let bench = Bench::new().await;
    let (buyer, follower) = (identity(7), bench.roles()[1]);
    bench.booth.fund(buyer.key()).await;
    let sessions = (100..150).map(|key| follower.submit(&identity(key), refused(), 10));
    let flood = stream::select_all(sessions).count();
    let staking = async {
        sleep(5 * SECOND).await;
        let mut acks = follower.submit(&buyer, vec![Act::Stake { total: FORTUNE }], 1);
        timeout(MOMENT, acks.next()).await.expect("it does not wait behind them").unwrap()
    };
    let (bytes, ack) = tokio::join!(growth(follower, 10 * SECOND, flood), staking);
    assert!((2 * MIB..3 * MIB).contains(&bytes), "{bytes}");
    assert!(matches!(ack.response, Response::Outcomes(it) if it[0].is_ok()));
}

#[tokio::test(start_paused = true)]
async fn a_bonded_partys_refused_acts_get_its_guaranteed_rate_and_leave_the_clock_its_pace() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    let before = leader.now();
    let flood = leader.submit(bench.server.identity(), refused(), 1000).count();
    let bytes = growth(leader, 10 * SECOND, flood).await;
    assert!((16 * MIB..19 * MIB).contains(&bytes), "{bytes}");
    assert!(leader.now().since(before) > 9500);
}

#[tokio::test(start_paused = true)]
async fn hanging_up_before_the_refusal_saves_nothing() {
    let bench = Bench::new().await;
    let (buyer, leader) = (identity(7), bench.roles()[0]);
    bench.booth.fund(buyer.key()).await;
    bench.nodes.iter().for_each(|node| *node.log.flush_time.lock() = MOMENT / 30);
    let flood = async {
        for _ in 0..1000 {
            let _ = timeout(MOMENT / 40, leader.submit(&buyer, refused(), 1).next()).await;
        }
    };
    let bytes = growth(leader, 10 * SECOND, flood).await;
    assert!(bytes < 10 * MIB, "{bytes}");
}

#[tokio::test(start_paused = true)]
async fn accepted_acts_are_held_to_no_quota() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    // Each is accepted, as a repeat, and together they count for twice what a party may owe.
    let claims = vec![bench.claim(0).remove(0); 30];
    let acks = leader.submit(bench.server.identity(), claims, 300);
    assert_eq!(timeout(5 * SECOND, acks.count()).await, Ok(300));
}

#[tokio::test(start_paused = true)]
async fn challenges_that_are_refused_one_by_one_count_as_refused() {
    let bench = Bench::new().await;
    let (buyer, leader) = (identity(7), bench.roles()[0]);
    bench.booth.fund(buyer.key()).await;
    let answers = Answers::pack((0..2 * Answers::MOST as u64).map(|it| AnswerNo((1 << 40) + it)));
    let many = |answers| Act::ChallengeMany { answers, refunds: false };
    let acts = Vec::from_iter(answers.into_iter().map(many));
    let room: usize = acts.iter().map(Batch::room_of).sum();
    let acks = leader.submit(&buyer, acts, 1500).take_until(sleep(10 * SECOND));
    let bytes = (acks.count().await * room) as u64;
    assert!((7 * MIB..10 * MIB).contains(&bytes), "{bytes}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "repeats filled the log")]
async fn acts_that_change_nothing_get_a_bounded_share_of_the_log() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    let claims = vec![bench.claim(0).remove(0); 30];
    let acks = leader.submit(bench.server.identity(), claims, 300).take_until(sleep(5 * SECOND));
    assert!(acks.count().await < 300, "repeats filled the log");
}
