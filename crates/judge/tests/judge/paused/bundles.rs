//! Batches that come close together share their checks, messages and flushes.

use tokio::time::Instant;
use tollgate_judge::Request;
use tollgate_judge::host::{Caller, LogDisk};
use tollgate_judge::proto::{Bundle, request};
use tollgate_protocol::{Effect, Refusal, SignedBatch};

use super::*;

const MS: Duration = Duration::from_millis(1);

fn is_claimed(ack: &Ack) -> bool {
    matches!(&ack.response, Response::Outcomes(it) if matches!(it[..], [Ok(Effect::Claimed(_))]))
}

#[tokio::test(start_paused = true)]
async fn the_claims_of_a_quiet_judge_wait_for_no_beat() {
    let bench = Bench::new().await;
    let [_, follower, ..] = bench.roles();
    let mut waited = Duration::ZERO;
    for nonce in 0..20 {
        // `openraft` puts off the news of a flush that ends in the same microsecond as the last.
        sleep(MS).await;
        let sent_at = Instant::now();
        let ack = follower.submit(bench.server.identity(), bench.claim(nonce), 1).next().await;
        assert!(is_claimed(&ack.unwrap()));
        waited += sent_at.elapsed();
    }
    assert!(waited <= 2 * MS, "{waited:?}, and only two ticks can have come between them");
}

#[tokio::test(start_paused = true)]
async fn a_busy_judge_makes_one_entry_and_one_flush_a_beat_and_no_move_waits_for_that() {
    const CLAIMS_PER_MS: u64 = 3;
    const WARMING_MS: u32 = 250;
    const COUNTED_MS: u32 = 200;
    let bench = Bench::new().await;
    let [leader, followers @ ..] = bench.roles();
    let claim = async |nonce: u64| {
        sleep((nonce / CLAIMS_PER_MS) as u32 * MS).await;
        let taker = followers[nonce as usize % followers.len()];
        taker.submit(bench.server.identity(), bench.claim(nonce), 1).next().await.unwrap()
    };
    let counts = || {
        let flushes = bench.nodes.iter().map(|it| it.reading("payload_flushes"));
        Vec::from_iter(flushes.chain([leader.log.state().last.index]))
    };
    let watch = async {
        sleep(WARMING_MS * MS).await;
        let before = counts();
        sleep(COUNTED_MS * MS).await;
        let made = Vec::from_iter(counts().into_iter().zip(before).map(|(now, then)| now - then));
        assert!(made.iter().all(|&count| count <= u64::from(COUNTED_MS) / 8 + 1), "{made:?}");
        for _ in 0..10 {
            let sent_at = Instant::now();
            followers[0].submit(bench.server.identity(), picks(), 1).next().await.unwrap();
            assert!(sent_at.elapsed() <= 2 * MS, "{:?}", sent_at.elapsed());
            sleep(MS).await;
        }
    };
    let claims = (0..CLAIMS_PER_MS * u64::from(WARMING_MS + COUNTED_MS + 20)).map(claim);
    assert!(tokio::join!(futures::future::join_all(claims), watch).0.iter().all(is_claimed));
    assert!(bench.nodes.iter().all(|node| node.reading("payloads_fetched") == 0));
}

#[tokio::test(start_paused = true)]
async fn each_batch_of_a_turn_gets_the_verdicts_of_its_own_signatures() {
    let bench = Bench::new().await;
    let [_, follower, ..] = bench.roles();
    let is_forged = |id| [1, 2, 5].contains(&id);
    let submissions = Vec::from_iter((0..8).map(|id| {
        let transactions = bench.claim(id);
        let payloads = payloads_of(&transactions);
        let signer = if is_forged(id) { &identity(99) } else { bench.server.identity() };
        let batch = signer.sign_batch(genesis().cluster, Batch { transactions });
        let batch = SignedBatch { signer: bench.server.key(), ..batch };
        Submission::new(id, None, encode(&batch).into()).with_payloads(payloads)
    }));
    sleep(MOMENT).await;
    follower.cpu.stall(Pool::Signatures);
    let replica = follower.replica.as_party(bench.server.key());
    let sessions = submissions.into_iter().map(|it| replica.submit(stream::iter([it]).boxed()));
    let acks = tokio::spawn(stream::select_all(sessions).collect::<Vec<_>>());
    sleep(MOMENT).await;
    follower.cpu.run_stalled(1);
    for ack in timeout(MOMENT, acks).await.expect("one turn checks them all").unwrap() {
        assert_eq!(ack.response == Response::Refused(Refusal::BadSignature), is_forged(ack.id));
        assert_eq!(is_claimed(&ack), !is_forged(ack.id));
    }
}

#[tokio::test(start_paused = true)]
async fn a_move_passes_the_claims_that_have_filled_their_followers_window() {
    let bench = Bench::new().await;
    let other = bench.test_market.party(&bench.client, 2).await;
    let [leader, follower, ..] = bench.roles();
    leader.cpu.stall(Pool::Payloads);
    // One owner's quota may be no larger than the window.
    let claims = (0..48).map(|nonce| {
        let server = [&bench.server, &other][nonce as usize % 2];
        let prompt = &bench.filing(nonce, 120_000).payload.prompt;
        let claim = header_of(bench.test_market.claim_on(server.key(), nonce, prompt));
        follower.submit(server.identity(), vec![claim], 1)
    });
    tokio::spawn(stream::select_all(claims).count());
    sleep(MOMENT).await;
    assert!(follower.reading("queue_depth") > 0, "the window has room");
    let mut moved = follower.submit(bench.server.identity(), picks(), 1);
    assert!(timeout(MOMENT / 10, moved.next()).await.unwrap().unwrap().entry.is_some());
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_sends_past_its_windows_loses_its_call_and_leaves_nothing_behind() {
    let bench = Bench::new().await;
    let [leader, thief, ..] = bench.roles();
    leader.cpu.stall(Pool::Signatures);
    // A stranger's flow, a cost, a count of transactions, a command and a secret.
    let batch = Bytes::from(encode(&((1u8, 0u64), 0u64, 0u64, vec![0u8; 1], [0u8; 16])));
    let kind = Some(request::Kind::Bundle(Bundle { batches: vec![batch; 1000] }));
    let bundles = stream::repeat(Request { kind, ..Request::default() }).take(100);
    let mut responses = leader.replica.exchange(Caller::Replica(thief.id), bundles.boxed());
    assert!(timeout(MOMENT, responses.next()).await.unwrap().unwrap().is_err());
    assert_eq!(leader.reading("queue_depth"), 0);
}

/// A reply on that call could otherwise tell a peer of a process that it had never heard of.
#[tokio::test(start_paused = true)]
async fn an_idle_call_of_pushes_ends_when_its_receiver_stops() {
    let bench = Bench::new().await;
    let [sender, receiver, ..] = bench.roles();
    let push = Request { kind: Some(request::Kind::Push(<_>::default())), ..Request::default() };
    let pushes = stream::iter([push]).chain(stream::pending()).boxed();
    let mut responses = receiver.replica.exchange(Caller::Replica(sender.id), pushes);
    assert!(timeout(MOMENT, responses.next()).await.is_err());
    receiver.replica.stop();
    assert!(timeout(MOMENT, responses.next()).await.expect("the call is open").is_none());
}
