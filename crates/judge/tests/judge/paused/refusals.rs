//! How much of the log goes to transactions that the rules refuse, or that cost their sender
//! nothing.

use tollgate_protocol::{Answers, AssertionNo, Effect, Speed, StepProof};
use tollgate_wire::MIN_CREDIT;

use super::*;
use crate::test_market::FORTUNE;

const MIB: u64 = 1 << 20;

/// A full batch of proofs about an answer that does not exist.
fn refused() -> Vec<Transaction> {
    let (answer, proof) = (AnswerNo(1 << 40), StepProof::of_no_step(&[0; 3995]).into());
    vec![Transaction::Prove { answer, assertion: AssertionNo(0), proof }; 8]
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
    bench.test_market.fund(buyer.key()).await;
    let sessions = (100..150).map(|key| follower.submit(&identity(key), refused(), 10));
    let flood = stream::select_all(sessions).count();
    let staking = async {
        sleep(5 * SECOND).await;
        let mut acks = follower.submit(&buyer, vec![Transaction::Stake { total: FORTUNE }], 1);
        timeout(MOMENT, acks.next()).await.expect("it does not wait behind them").unwrap()
    };
    let (bytes, ack) = tokio::join!(growth(follower, 10 * SECOND, flood), staking);
    assert!((2 * MIB..3 * MIB).contains(&bytes), "{bytes}");
    assert!(matches!(ack.response, Response::Outcomes(it) if it[0].is_ok()));
}

#[tokio::test(start_paused = true)]
async fn a_bonded_partys_refused_transactions_get_its_guaranteed_rate_and_leave_the_clock_its_pace()
{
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
    bench.test_market.fund(buyer.key()).await;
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
async fn accepted_transactions_are_held_to_no_quota() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    let acks = submit_each(leader, bench.server.identity(), new_claims(&bench).await);
    assert_eq!(timeout(5 * SECOND, acks.filter(has_receipts).count()).await, Ok(300));
}

/// Each payload has 200 KB, so a quota of 8 MiB has room for about 42.
#[tokio::test(start_paused = true)]
async fn a_refused_claims_payload_counts_against_the_quota_and_an_accepted_ones_does_not() {
    let bench = Bench::new().await;
    bench.server.declare(Speed::new(1 << 20)).await.unwrap();
    let filing = |nonce| bench.filing(nonce, 100_000);
    let misfit = |nonce| Filing { payload: filing(nonce + 1).payload, ..filing(nonce) };
    let unfunded = |nonce| {
        let Filing { payload, .. } = filing(nonce);
        let (user, server, task) = (identity(7), bench.server.key(), &payload.context.task);
        bench.test_market.claim_of(&user, server, nonce, task, &payload.prompt, &payload.output)
    };
    let answered = async |node: &Node, batches| {
        submit_each(node, bench.server.identity(), batches).take_until(sleep(SECOND)).count().await
    };
    for (node, refused) in bench.nodes.iter().zip([misfit(1000), unfunded(2000)]) {
        let answered = answered(node, vec![vec![header_of(refused)]; 60]).await;
        assert!((40..46).contains(&answered), "{answered}");
    }
    let accepted = (0..60).map(|nonce| vec![header_of(filing(nonce))]).collect();
    assert_eq!(answered(&bench.nodes[2], accepted).await, 60);
}

#[tokio::test(start_paused = true)]
async fn a_party_of_another_release_is_refused_and_told_what_to_run() {
    let bench = Bench::new().await;
    let ([leader, ..], server) = (bench.roles(), bench.server.identity());
    let submit = async |rules_version, transactions| {
        let batch = encode(&server.sign_batch(genesis().cluster, Batch { transactions })).into();
        let submission = Submission { rules_version, ..Submission::new(0, None, batch) };
        let mut acks =
            leader.replica.as_party(server.key()).submit(stream::iter([submission]).boxed());
        acks.next().await.unwrap().response
    };
    let ours = tollgate_protocol::RULES_VERSION;
    for (version, advice) in [
        (0, "upgrade this program"),
        (ours - 1, "upgrade this program"),
        (ours + 1, "judge's release"),
    ] {
        for risky in [bench.claim(0), vec![Transaction::challenge(AnswerNo(0))]] {
            let Response::Refused(refusal) = submit(version, risky).await else {
                panic!("it was taken")
            };
            assert!(refusal.to_string().ends_with(advice), "{refusal}");
        }
    }
    let withdrawn = submit(ours, vec![Transaction::Offer { version: 9, offer: None }]).await;
    assert_eq!(withdrawn, Response::Outcomes(vec![Ok(Effect::Accepted)]));
}

/// 300 batches, which together count for twice what a party may owe.
async fn new_claims(bench: &Bench) -> Vec<Vec<Transaction>> {
    bench
        .server
        .transact(Transaction::Declare { version: 1, speed: Speed::new(1 << 20) })
        .await
        .unwrap();
    let batch = |at: u64| (0..30).flat_map(|nonce| bench.claim(30 * at + nonce)).collect();
    (0..300).map(batch).collect()
}

fn has_receipts(ack: &Ack) -> impl Future<Output = bool> + use<> {
    let is_receipt = |outcome: &_| matches!(outcome, Ok(Effect::Claimed(_)));
    ready(matches!(&ack.response, Response::Outcomes(it) if it.iter().all(is_receipt)))
}

/// Sends the `batches` on one session.
fn submit_each(
    node: &Node,
    signer: &Identity,
    batches: Vec<Vec<Transaction>>,
) -> BoxStream<'static, Ack> {
    let submission = |(id, transactions): (_, Vec<_>)| {
        let payloads = payloads_of(&transactions);
        let batch = encode(&signer.sign_batch(genesis().cluster, Batch { transactions })).into();
        Submission::new(id, None, batch).with_payloads(payloads)
    };
    let submissions = Vec::from_iter((0..).zip(batches).map(submission));
    node.replica.as_party(signer.key()).submit(stream::iter(submissions).boxed())
}

#[tokio::test(start_paused = true)]
async fn claims_that_are_all_retried_at_a_new_leader_are_held_to_no_quota() {
    let bench = Bench::new().await;
    let ([old, new, ..], server) = (bench.roles(), bench.server.identity());
    let claims = new_claims(&bench).await;
    submit_each(old, server, claims.clone()).count().await;
    old.replica.hand_over(Some(new.id)).await.unwrap();
    sleep(SECOND).await;
    let acks = submit_each(new, server, claims);
    assert_eq!(timeout(5 * SECOND, acks.filter(has_receipts).count()).await, Ok(300));
}

#[tokio::test(start_paused = true)]
async fn changes_that_cost_nothing_get_a_bounded_share_of_the_log_and_hold_up_no_other_signer() {
    let bench = Bench::new().await;
    let ([leader, ..], server) = (bench.roles(), bench.server.identity());
    let declare = |version| Transaction::Declare { version, speed: Speed::new(1 << 20) };
    let batches = (0..600).map(|at| (1..=500).map(|it| declare(500 * at + it)).collect()).collect();
    let acks = submit_each(leader, server, batches).take_until(sleep(5 * SECOND));
    let answered = acks.count().await;
    assert!((200..300).contains(&answered), "{answered}");

    let other = identity(7);
    bench.test_market.fund(other.key()).await;
    let batch = Batch { transactions: vec![declare(1)] };
    let batch = encode(&other.sign_batch(genesis().cluster, batch)).into();
    let submissions = stream::iter([Submission::new(0, None, batch)]).boxed();
    let mut acks = leader.replica.as_party(server.key()).submit(submissions);
    assert!(timeout(MOMENT, acks.next()).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn challenges_that_are_refused_one_by_one_count_as_refused() {
    let bench = Bench::new().await;
    let (buyer, leader) = (identity(7), bench.roles()[0]);
    bench.test_market.fund(buyer.key()).await;
    let answers = Answers::pack((0..2 * Answers::MOST as u64).map(|it| AnswerNo((1 << 40) + it)));
    let many = |answers| Transaction::ChallengeMany { answers, refunds: false };
    let transactions = Vec::from_iter(answers.into_iter().map(many));
    let room: usize = transactions.iter().map(Batch::room_of).sum();
    let acks = leader.submit(&buyer, transactions, 1500).take_until(sleep(10 * SECOND));
    let bytes = (acks.count().await * room) as u64;
    assert!((7 * MIB..10 * MIB).contains(&bytes), "{bytes}");
}

#[tokio::test(start_paused = true)]
async fn transactions_that_change_nothing_get_a_bounded_share_of_the_log() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    let claims = vec![bench.claim(0).remove(0); 30];
    let acks = leader.submit(bench.server.identity(), claims, 300).take_until(sleep(5 * SECOND));
    assert!(acks.count().await < 300, "repeats filled the log");
}

/// What has been sent cannot be taken back, so credit must not outgrow the quota.
#[tokio::test(start_paused = true)]
async fn a_flooder_that_keeps_to_its_credit_is_answered_soon_after_it_stops() {
    let bench = Bench::new().await;
    let server = bench.server.identity();
    let flood = server.sign_batch(genesis().cluster, Batch { transactions: refused() });
    let (cost, batch) = (flood.body.cost(), Bytes::from(encode(&flood)));
    for node in &bench.roles()[..2] {
        let (sender, submissions) = futures::channel::mpsc::unbounded();
        let mut acks = node.replica.as_party(server.key()).submit(submissions.boxed());
        let (mut credit, mut sent_at) = (MIN_CREDIT, std::collections::BTreeMap::new());
        for id in 0..600 {
            while sent_at.len() as u64 * cost >= credit {
                let ack = acks.next().await.unwrap();
                let waited =
                    sent_at.remove(&ack.id).map(|at: tokio::time::Instant| at.elapsed()).unwrap();
                assert!(waited < SECOND, "batch {} waited {waited:?}", ack.id);
                credit = ack.credit.unwrap();
            }
            sent_at.insert(id, tokio::time::Instant::now());
            sender.unbounded_send(Submission::new(id, None, batch.clone())).unwrap();
        }
        drop(sender);
        assert_eq!(timeout(SECOND, acks.count()).await, Ok(sent_at.len()));
    }
}

/// Credit is only advice. Whoever gets past it, by any mix of batches, waits for the quota all the same.
#[tokio::test(start_paused = true)]
async fn a_flooder_that_is_past_its_credit_on_many_sessions_delays_only_itself() {
    let bench = Bench::new().await;
    let flooder = bench.test_market.party(&bench.client, 2).await;
    for (nonce, node) in (0..).zip(&bench.roles()[..2]) {
        let before = node.now();
        let sessions = (0..8).map(|_| node.submit(flooder.identity(), refused(), 500));
        let selling = async {
            sleep(5 * SECOND).await;
            let mut acks = node.submit(bench.server.identity(), bench.claim(nonce), 1);
            timeout(MOMENT, acks.next()).await.expect("it does not wait behind them").unwrap()
        };
        let flood = stream::select_all(sessions).count();
        let (bytes, ack) = tokio::join!(growth(node, 10 * SECOND, flood), selling);
        assert!(bytes < 19 * MIB && has_receipts(&ack).await, "{bytes}");
        assert!(node.now().since(before) > 9500);
    }
}
