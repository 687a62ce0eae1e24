//! How batches share a replica and the log.

use std::sync::atomic::{AtomicUsize, Ordering};

use tollgate_protocol::{Equivocation, Refusal, SignedTokens};
use tollgate_wire::{MAX_CREDIT, MIN_CREDIT};

use super::*;

#[tokio::test(start_paused = true)]
async fn a_flood_gets_an_outcome_for_every_batch_and_a_quiet_party_goes_ahead_of_it() {
    const FLOOD: usize = 1000;
    let bench = Bench::new().await;
    let watcher = bench.test_market.party(&bench.client, 2).await;
    let [leader, ..] = bench.roles();
    let before = leader.reading("batches");
    bench.nodes.iter().for_each(|node| node.log.stall());
    let all = |signer: &_, copies| {
        tokio::spawn(leader.submit(signer, picks(), copies).collect::<Vec<_>>())
    };
    let floods = [all(bench.server.identity(), FLOOD), all(&identity(99), FLOOD)];
    sleep(MOMENT / 2).await;
    assert_eq!(leader.reading("batches") - before, 4, "each has one in hand, and one overdrawn");
    let modest = all(watcher.identity(), 2);
    sleep(MOMENT / 2).await;
    bench.nodes.iter().for_each(|node| node.log.resume());

    let is_applied = |ack: &Ack| matches!(ack.response, Response::Outcomes(_));
    assert!(modest.await.unwrap().iter().all(is_applied));
    assert!(floods.iter().all(|flood| !flood.is_finished()));
    for flood in floods {
        let mut acks = flood.await.unwrap();
        assert!(acks.iter().all(is_applied));
        acks.sort_by_key(|ack| ack.id);
        assert!(acks.iter().map(|ack| ack.id).eq(0..FLOOD as u64));
    }
}

#[tokio::test(start_paused = true)]
async fn none_of_fifty_step_proofs_that_come_after_the_verdict_reaches_the_log() {
    let bench = Bench::new().await;
    let (answer, watcher) = (bench.sell(0).await, bench.test_market.party(&bench.client, 2).await);
    watcher.transact(Transaction::challenge(answer)).await.unwrap();
    let players = [&bench.server, &watcher].into_iter().cycle();
    for (number, player) in players.take(bench.test_market.path.len()).enumerate() {
        player.transact(bench.test_market.reply(answer, number)).await.unwrap();
    }
    watcher.transact(bench.test_market.proof(answer)).await.unwrap();
    let [leader, ..] = bench.roles();
    let before = leader.reading("acts");
    let proofs =
        (0..50).map(|n| leader.submit(&identity(n), vec![bench.test_market.proof(answer)], 1));
    let is_moot = |ack: Ack| match ack.response {
        Response::Outcomes(outcomes) => matches!(outcomes[..], [Err(Refusal::Settled(_))]),
        other => panic!("{other:?}"),
    };
    assert_eq!(stream::select_all(proofs).map(is_moot).collect::<Vec<_>>().await, [true; 50]);
    assert_eq!(leader.reading("acts"), before);
}

/// As many contradictions as fit in a batch, each with a signature that takes a full check to refute.
fn forgeries() -> Vec<Transaction> {
    let excerpt =
        SignedTokens { id: tollgate_protocol::AnswerId([1; 32]), start: 0, tokens: vec![1] };
    let mut excerpt = identity(99).sign(genesis().cluster, excerpt);
    excerpt.body.start = 1;
    let transaction =
        Transaction::Contradict(Equivocation { answer: AnswerNo(0), excerpt, leaf: None }.into());
    vec![transaction.clone(); Batch::ROOM / encode(&transaction).len()]
}

#[tokio::test(start_paused = true)]
async fn a_challenge_goes_ahead_of_strangers_forgeries_and_hanging_up_leaves_none_behind() {
    let bench = Bench::new().await;
    let (answer, watcher) = (bench.sell(0).await, bench.test_market.party(&bench.client, 2).await);
    let [leader, ..] = bench.roles();
    watcher.transact(picks().remove(0)).await.unwrap_err();
    leader.cpu.stall(Pool::Signatures);
    let flood =
        || stream::select_all((0..50).map(|_| leader.submit(&identity(99), forgeries(), 8)));
    let (mut staying, mut leaving) = (flood(), flood());
    assert!(timeout(MOMENT, stream::select(&mut staying, &mut leaving).next()).await.is_err());
    assert_eq!(leader.reading("queue_depth"), 100);
    assert!(leader.reading("queue_age_ms") >= MOMENT.as_millis() as u64);
    drop(leaving);
    let mut challenge = Box::pin(watcher.transact(Transaction::challenge(answer)));
    assert!(timeout(MOMENT, &mut challenge).await.is_err());
    assert_eq!(leader.reading("queue_depth"), 51);

    // One forgery may be checked first.
    leader.cpu.run_stalled(2);
    timeout(MOMENT, challenge).await.expect("it has had its turn").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_batch_from_an_earlier_term_is_turned_away_wherever_it_is() {
    let bench = Bench::new().await;
    let [old, heir, ..] = bench.roles();
    let term = Some(old.replica.status().term);
    let batch =
        bench.server.identity().sign_batch(genesis().cluster, Batch { transactions: picks() });
    let submission = Submission::new(0, term, encode(&batch).into());
    let send = || old.replica.submit(stream::iter([submission.clone()]).boxed());
    let before = heir.reading("acts");
    old.cpu.stall(Pool::Signatures);
    let mut waiting = send();
    assert!(timeout(MOMENT, waiting.next()).await.is_err());
    old.replica.hand_over(Some(heir.id)).await.unwrap();

    let late = timeout(MOMENT, send().next()).await.expect("it needs no signature check");
    old.cpu.resume();
    for ack in [late, waiting.next().await] {
        assert_eq!(ack.unwrap().response, Response::Elsewhere { leader: Some(heir.id) });
    }
    assert_eq!(heir.reading("acts"), before);
}

#[tokio::test(start_paused = true)]
async fn credit_grows_by_being_served_and_not_by_being_sent_elsewhere() {
    let bench = Bench::new().await;
    let [leader, alone, ..] = bench.roles();
    bench.unplug(alone.id);
    sleep(2 * SECOND).await;
    for (node, credit) in [(leader, MAX_CREDIT), (alone, MIN_CREDIT)] {
        let acks: Vec<_> = node.submit(bench.server.identity(), picks(), 50).collect().await;
        assert_eq!(acks.last().unwrap().credit, Some(credit));
    }
}

#[tokio::test(start_paused = true)]
async fn full_batches_of_claims_get_little_more_of_a_busy_replica_than_lone_claims_do() {
    let bench = Bench::new().await;
    let other = bench.test_market.party(&bench.client, 2).await;
    let [_, follower, ..] = bench.roles();
    let full = Batch::ROOM / encode(&bench.claim(0)[0]).len();
    let flood = |server: &Party, claims: usize| {
        let transactions = vec![header_of(bench.test_market.claim(server.key(), 0)); claims];
        let served = Arc::new(AtomicUsize::new(0));
        let (counted, acks) =
            (served.clone(), follower.submit(server.identity(), transactions, 10_000));
        tokio::spawn(acks.map(move |_| counted.fetch_add(claims, Ordering::Relaxed)).count());
        served
    };
    follower.cpu.stall(Pool::Signatures);
    let served = [flood(&bench.server, full), flood(&other, 1)];
    for _ in 0..1000 {
        sleep(MOMENT / 30).await;
        follower.cpu.run_stalled(1);
    }
    let [in_full_batches, alone] = served.map(|it| it.load(Ordering::Relaxed));
    assert!((alone..=4 * alone).contains(&in_full_batches), "{in_full_batches} against {alone}");
}

#[tokio::test(start_paused = true)]
async fn a_stream_of_empty_submissions_lets_other_work_run() {
    let bench = Bench::new().await;
    let empty = stream::repeat(Submission::new(0, None, Bytes::new()));
    let acks = bench.nodes[0].replica.submit(empty.take(10_000).boxed());
    let in_one_poll = acks.ready_chunks(10_000).next().await.unwrap().len();
    assert!(in_one_poll <= 256, "{in_one_poll} refusals in one poll");
}
