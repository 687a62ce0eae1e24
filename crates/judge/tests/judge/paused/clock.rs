//! Which queued batches log time waits for, at the leader and at followers.

use tollgate_protocol::{
    AnswerId, AnswerNo, Answers, Credits, Equivocation, Refusal, Salt, SignedBatch, SignedTokens,
};

use super::*;

#[tokio::test(start_paused = true)]
async fn log_time_waits_for_a_move_whose_signature_has_yet_to_be_checked() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    leader.cpu.stall(Pool::Signatures);
    let (sent_at, mut acks) = (leader.now(), leader.submit(bench.server.identity(), picks(), 1));
    assert!(timeout(10 * SECOND, acks.next()).await.is_err());
    assert!(leader.now().since(sent_at) <= 2 * GameParams::default().max_tick_ms);
    leader.cpu.resume();
    assert!(matches!(acks.next().await.unwrap().response, Response::Outcomes(_)));
}

/// The log time that passes while a batch waits for the leader, right after `copies` of another
/// have been answered on its session.
async fn passing_ms(
    bench: &Bench,
    sender: &Identity,
    (earlier, copies): (&SignedBatch, u64),
    batch: &SignedBatch,
) -> u64 {
    let [leader, ..] = bench.roles();
    let (sending, submissions) = futures::channel::mpsc::unbounded();
    let mut acks = leader.replica.as_party(sender.key()).submit(submissions.boxed());
    let send = |id, batch| sending.unbounded_send(Submission::new(id, None, encode(batch).into()));
    for id in 0..copies {
        send(id, earlier).unwrap();
        acks.next().await;
    }
    leader.cpu.stall(Pool::Signatures);
    let sent_at = leader.now();
    send(copies, batch).unwrap();
    assert!(timeout(SECOND, acks.next()).await.is_err());
    let passed_ms = leader.now().since(sent_at);
    leader.cpu.resume();
    acks.next().await.expect("it is answered all the same");
    passed_ms
}

#[tokio::test(start_paused = true)]
async fn ticks_wait_for_the_moves_of_a_watcher_that_keeps_challenging_more_than_it_can_afford() {
    let (bench, watcher) = (Bench::new().await, identity(2));
    let (party, terms) = (bench.client.party(watcher.clone()), Economics::default());
    bench.test_market.fund(party.key()).await;
    party.stake(terms.min_stake + terms.bond.times(10)).await.unwrap();
    let mut unfunded = vec![];
    for nonce in 0..200 {
        let challenge = Transaction::challenge(bench.sell(nonce).await);
        if let Err(Refusal::Unfunded { .. }) = party.transact(challenge.clone()).await {
            unfunded.push(challenge);
        }
    }
    let sign = |transactions| watcher.sign_batch(genesis().cluster, Batch { transactions });
    let (challenges, moves) = (sign(unfunded.clone()), sign(picks()));
    let settings = GameParams::default();
    assert!(
        passing_ms(&bench, &watcher, (&challenges, 200), &moves).await <= 2 * settings.max_tick_ms
    );

    // Its refused challenges hold the clock for no more than their own guarantee.
    let challenges = sign(unfunded.into_iter().cycle().take(picks().len()).collect());
    let paid_ms = settings.service_time(challenges.body.cost()).ms();
    let passed_ms = passing_ms(&bench, &watcher, (&challenges, 1), &challenges).await;
    assert!(paid_ms > 3 * settings.max_tick_ms, "{paid_ms} ms is too little to tell");
    assert!(passed_ms.abs_diff(paid_ms) <= 2 * settings.max_tick_ms, "{passed_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn ticks_wait_for_no_more_challenges_when_one_transaction_names_many_answers() {
    let (bench, settings) = (Bench::new().await, GameParams::default());
    let answers = || (0..2 * Answers::MOST as u64).map(AnswerNo);
    let singly = Batch { transactions: answers().map(Transaction::challenge).collect() };
    let many = |answers| Transaction::ChallengeMany { answers, refunds: true };
    let packed = Batch { transactions: Answers::pack(answers()).into_iter().map(many).collect() };
    let packed = bench.server.identity().sign_batch(genesis().cluster, packed);
    let paid_ms = settings.service_time(singly.cost()).ms();
    let passed_ms = passing_ms(&bench, bench.server.identity(), (&packed, 1), &packed).await;
    assert!(passed_ms.abs_diff(paid_ms) <= 2 * settings.max_tick_ms, "{passed_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn ticks_wait_for_no_stranger_or_forger_and_for_a_bonded_party_only_at_the_guaranteed_rate() {
    let (bench, settings) = (Bench::new().await, GameParams::default());
    let sign =
        |signer: &Identity| signer.sign_batch(genesis().cluster, Batch { transactions: picks() });
    let (bonded, stranger) = (sign(bench.server.identity()), sign(&identity(99)));
    let forged = SignedBatch { signer: bonded.signer, ..stranger.clone() };
    assert!(passing_ms(&bench, &identity(99), (&stranger, 1), &stranger).await > 900);
    assert!(passing_ms(&bench, &identity(99), (&forged, 1), &forged).await > 900);
    // Carrying a bonded party's own batches does not make a connection that party's.
    assert!(passing_ms(&bench, &identity(99), (&bonded, 1), &bonded).await > 900);
    let paid_ms = settings.service_time(bonded.body.cost()).ms();
    for copies in [1, 20, 100] {
        let passed_ms =
            passing_ms(&bench, bench.server.identity(), (&bonded, copies), &bonded).await;
        assert!(passed_ms.abs_diff(paid_ms) <= 2 * settings.max_tick_ms, "{passed_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_partys_connections_have_one_guarantee_between_them_and_log_time_keeps_to_it() {
    let (bench, settings) = (Bench::new().await, GameParams::default());
    let [leader, ..] = bench.roles();
    let flood = (0..30).map(|_| leader.submit(bench.server.identity(), picks(), 100_000));
    tokio::spawn(stream::select_all(flood).count());
    sleep(MOMENT / 10).await;
    leader.cpu.stall(Pool::Signatures);
    sleep(2 * SECOND).await;
    assert!(leader.reading("queue_depth") >= 30);
    let (stopped_at, paid) =
        (leader.now(), settings.service_time(Batch { transactions: picks() }.cost()));
    for _ in 0..10 {
        leader.cpu.run_stalled(1);
        sleep(2 * SECOND).await;
    }
    let passed_ms = leader.now().since(stopped_at);
    assert!(passed_ms.abs_diff(10 * paid.ms()) <= 2 * settings.max_tick_ms, "{passed_ms} ms");
}

/// A party that cannot reach the leader has no other way in.
#[tokio::test(start_paused = true)]
async fn log_time_waits_for_the_moves_of_a_party_that_reaches_only_followers() {
    let bench = Bench::new().await;
    let [leader, followers @ ..] = bench.roles();
    let busy = followers.map(|follower| {
        follower.cpu.stall(Pool::Signatures);
        follower.submit(bench.server.identity(), picks(), 1)
    });
    let sent_at = leader.now();
    assert!(timeout(10 * SECOND, stream::select_all(busy).next()).await.is_err());
    assert!(
        leader.now().since(sent_at) < 5000,
        "log time ran while a bonded party's moves waited at the followers"
    );
}

fn one_pick() -> Vec<Transaction> {
    picks()[..1].to_vec()
}

/// The log time that passes while a follower takes `period` for each of 100 moves, of which one
/// is guaranteed in each tick. As many have gone before.
async fn passing_ms_at_a_slow_follower(period: Duration) -> u64 {
    let bench = Bench::new().await;
    let [leader, follower, ..] = bench.roles();
    follower.cpu.stall(Pool::Signatures);
    tokio::spawn(follower.submit(bench.server.identity(), one_pick(), 1000).count());
    let mut times = vec![];
    for _ in 0..200 {
        sleep(period).await;
        follower.cpu.run_stalled(1);
        times.push(leader.now());
    }
    times[199].since(times[99])
}

#[tokio::test(start_paused = true)]
async fn log_time_keeps_to_the_guaranteed_rate_at_one_follower_that_is_overloaded() {
    let passed_ms = passing_ms_at_a_slow_follower(SECOND / 5).await;
    assert!(passed_ms.abs_diff(100 * GameParams::default().max_tick_ms) < 500, "{passed_ms} ms");
}

#[tokio::test(start_paused = true)]
async fn one_follower_slows_log_time_to_a_tenth_at_most() {
    let passed_ms = passing_ms_at_a_slow_follower(SECOND * 4 / 5).await;
    assert!((8000..10_000).contains(&passed_ms), "{passed_ms} ms in 80 s");
}

/// A known limit: a follower that is faulty or lying reports just the same, and must not be able to
/// slow the clock below a tenth.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "log time outran the guaranteed rate")]
async fn log_time_keeps_to_the_guaranteed_rate_however_slow_the_one_follower_is() {
    let passed_ms = passing_ms_at_a_slow_follower(SECOND * 4 / 5).await;
    assert!(passed_ms < 4500, "log time outran the guaranteed rate");
}

/// The server as it is shipped, and the replicas that it reaches, which are at first only `follower`.
fn server_behind(bench: &Bench, follower: &Node) -> (Party, Switch) {
    let reached = Switch::default();
    reached.send_modify(|it| _ = it.insert(follower.id, follower.replica.clone()));
    let client = Client::new(genesis(), Dialer(reached.clone()), 0);
    (client.party(bench.server.identity().clone()), reached)
}

#[tokio::test(start_paused = true)]
async fn a_shipped_party_behind_a_very_slow_follower_merges_its_moves_and_keeps_up() {
    let bench = Bench::new().await;
    let [leader, follower, ..] = bench.roles();
    let ((server, _), cpu) = (server_behind(&bench, follower), follower.cpu.clone());
    cpu.stall(Pool::Signatures);
    tokio::spawn(async move {
        loop {
            sleep(SECOND * 4 / 5).await;
            cpu.run_stalled(1);
        }
    });
    let take_ms = async |number: u32| {
        sleep(number * SECOND * 2 / 5).await;
        let sent_at = leader.now();
        _ = server.transact(one_pick().remove(0)).await;
        leader.now().since(sent_at)
    };
    let longest_ms = futures::future::join_all((0..200).map(take_ms)).await.into_iter().max();
    assert!(
        longest_ms.unwrap() < GameParams::default().response_window_ms / 2,
        "{longest_ms:?} ms"
    );
}

#[tokio::test(start_paused = true)]
async fn a_party_behind_a_stuck_follower_moves_as_soon_as_it_can_reach_another_replica() {
    for opening in [0, 2] {
        let bench = Bench::new().await;
        let roles @ [_, follower, ..] = bench.roles();
        let (server, reached) = server_behind(&bench, follower);
        follower.cpu.stall(Pool::Signatures);
        let mut moving = Box::pin(server.transact(one_pick().remove(0)));
        assert!(timeout(60 * SECOND, &mut moving).await.is_err());
        let Node { id, replica, .. } = roles[opening];
        reached.send_modify(|it| _ = it.insert(*id, replica.clone()));
        assert!(timeout(2 * SECOND, moving).await.is_ok(), "it stayed with the follower");
    }
}

#[tokio::test(start_paused = true)]
async fn waits_at_a_follower_add_up_though_none_is_long_and_there_are_pauses_between_them() {
    let bench = Bench::new().await;
    let [leader, follower, ..] = bench.roles();
    let began_at = leader.now();
    for _ in 0..100 {
        follower.cpu.stall(Pool::Signatures);
        let acks = tokio::spawn(follower.submit(bench.server.identity(), one_pick(), 1).count());
        sleep(MOMENT).await;
        follower.cpu.resume();
        acks.await.unwrap();
        sleep(MOMENT / 30).await;
    }
    let passed_ms = leader.now().since(began_at);
    assert!(passed_ms < 7000, "{passed_ms} ms for 100 moves");
}

/// Clients count in log time how long they wait before they go another way.
#[tokio::test(start_paused = true)]
async fn log_time_does_not_wait_for_two_followers_that_are_stuck() {
    let bench = Bench::new().await;
    let [leader, first, second, ..] = bench.roles();
    for follower in [first, second] {
        follower.submit(bench.server.identity(), one_pick(), 1).next().await;
        follower.cpu.stall(Pool::Signatures);
        tokio::spawn(follower.submit(bench.server.identity(), one_pick(), 1).count());
    }
    let stuck_at = leader.now();
    sleep(20 * SECOND).await;
    assert!(leader.now().since(stuck_at) > 19_000);
}

#[tokio::test(start_paused = true)]
async fn log_time_waits_for_three_stuck_followers_until_they_catch_up_and_never_for_a_stranger() {
    let bench = Bench::new().await;
    let [leader, _, followers @ ..] = bench.roles();
    for (sender, least_ms, most_ms) in
        [(bench.server.identity(), 0, 1000), (&identity(99), 19_000, 20_100)]
    {
        for follower in followers {
            follower.cpu.stall(Pool::Signatures);
            tokio::spawn(follower.submit(sender, one_pick(), 1).count());
        }
        let stuck_at = leader.now();
        sleep(20 * SECOND).await;
        let passed_ms = leader.now().since(stuck_at);
        assert!((least_ms..most_ms).contains(&passed_ms), "{passed_ms} ms");
        followers.iter().for_each(|follower| follower.cpu.resume());
        sleep(SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_that_floods_the_followers_past_its_quota_does_not_slow_the_clock() {
    let bench = Bench::new().await;
    let [leader, _, followers @ ..] = bench.roles();
    for follower in followers {
        let flood = (0..10).map(|_| follower.submit(bench.server.identity(), picks(), 100_000));
        tokio::spawn(stream::select_all(flood).count());
    }
    let before = leader.now();
    sleep(3 * SECOND).await;
    assert!(leader.now().since(before) > 2900);
    assert_eq!(leader.reading("backlog_holds"), 0);
}

#[tokio::test(start_paused = true)]
async fn a_party_that_reads_no_acknowledgements_does_not_hold_the_clock() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    let mut acks = leader.submit(bench.server.identity(), picks(), 100_000);
    acks.next().await;
    let stopped_at = leader.now();
    sleep(2 * SECOND).await;
    assert!(leader.now().since(stopped_at) > 1900);
}

/// A buyer is not bonded, and the window of a lie must not run out while its proof waits.
#[tokio::test(start_paused = true)]
async fn log_time_waits_for_the_contradiction_of_a_buyer_that_has_an_account() {
    let (bench, buyer) = (Bench::new().await, identity(99));
    let [leader, ..] = bench.roles();
    let issue = Transaction::Issue { to: buyer.key(), total: Credits(1000) };
    leader.submit(&identity(0), vec![issue], 1).next().await.unwrap();
    let excerpt = SignedTokens { id: AnswerId([0; 32]), start: 0, tokens: vec![1] };
    let excerpt = bench.server.identity().sign(genesis().cluster, excerpt);
    let contradiction = Equivocation::find(AnswerNo(0), &excerpt, &[2], Salt::NONE).unwrap();
    let transactions = vec![Transaction::Contradict(contradiction.into())];
    let batch = buyer.sign_batch(genesis().cluster, Batch { transactions });
    let passed_ms = passing_ms(&bench, &buyer, (&batch, 0), &batch).await;
    assert!(passed_ms < 500, "log time ran while a buyer's contradiction waited");
}

/// A buyer with an account, and a batch of its own with `count` contradictions that will be refused.
async fn buyer_with_junk(bench: &Bench, count: usize) -> (Identity, SignedBatch) {
    let ([leader, ..], buyer) = (bench.roles(), identity(99));
    let issue = Transaction::Issue { to: buyer.key(), total: Credits(1000) };
    leader.submit(&identity(0), vec![issue], 1).next().await.unwrap();
    let excerpt = SignedTokens { id: AnswerId([0; 32]), start: 0, tokens: vec![1] };
    let excerpt = bench.server.identity().sign(genesis().cluster, excerpt);
    let contradiction = Equivocation::find(AnswerNo(0), &excerpt, &[2], Salt::NONE).unwrap();
    let transactions = vec![Transaction::Contradict(contradiction.into()); count];
    let batch = buyer.sign_batch(genesis().cluster, Batch { transactions });
    (buyer, batch)
}

#[tokio::test(start_paused = true)]
async fn log_time_waits_for_a_buyers_proofs_at_a_tenth_of_a_partys_rate_and_for_nothing_else_of_its()
 {
    let (bench, settings) = (Bench::new().await, GameParams::default());
    let (buyer, junk) = buyer_with_junk(&bench, 1).await;
    let passed_ms = passing_ms(&bench, &buyer, (&junk, 1), &junk).await;
    let paid_ms = 10 * settings.service_time(junk.body.cost()).ms();
    assert!(passed_ms.abs_diff(paid_ms) <= 2 * settings.max_tick_ms, "{passed_ms} ms");

    sleep(SECOND).await;
    let transactions =
        [junk.body.transactions.clone(), vec![Transaction::challenge(AnswerNo(0))]].concat();
    let mixed = buyer.sign_batch(genesis().cluster, Batch { transactions });
    assert!(passing_ms(&bench, &buyer, (&mixed, 0), &mixed).await > 900);
    assert!(passing_ms(&bench, &identity(98), (&junk, 0), &junk).await > 900);
}

#[tokio::test(start_paused = true)]
async fn a_buyer_that_floods_the_leader_with_refused_contradictions_does_not_slow_the_clock() {
    let bench = Bench::new().await;
    let ([leader, ..], (buyer, junk)) = (bench.roles(), buyer_with_junk(&bench, 50).await);
    let flood = (0..30).map(|_| leader.submit(&buyer, junk.body.transactions.clone(), 100_000));
    tokio::spawn(stream::select_all(flood).count());
    sleep(2 * SECOND).await;
    let before = leader.now();
    sleep(20 * SECOND).await;
    assert!(leader.now().since(before) > 19_000);
}

/// The log time that passes in ten seconds, while each follower checks 200 batches a second.
async fn passing_ms_at_busy_followers(bench: &Bench) -> u64 {
    let [leader, followers @ ..] = bench.roles();
    let before = leader.now();
    for _ in 0..2000 {
        sleep(SECOND / 200).await;
        followers.iter().for_each(|follower| follower.cpu.run_stalled(1));
    }
    leader.now().since(before)
}

#[tokio::test(start_paused = true)]
async fn strangers_a_buyer_and_a_party_that_flood_every_follower_do_not_slow_the_clock() {
    let bench = Bench::new().await;
    let (buyer, junk) = buyer_with_junk(&bench, 1).await;
    let [leader, followers @ ..] = bench.roles();
    sleep(SECOND).await;
    for follower in followers {
        follower.cpu.stall(Pool::Signatures);
        for key in 100..150 {
            tokio::spawn(follower.submit(&identity(key), one_pick(), 10_000).count());
        }
        tokio::spawn(follower.submit(&buyer, junk.body.transactions.clone(), 10_000).count());
        tokio::spawn(follower.submit(bench.server.identity(), one_pick(), 10_000).count());
    }
    let passed_ms = passing_ms_at_busy_followers(&bench).await;
    assert!(passed_ms > 9500, "{passed_ms} ms");
    assert_eq!(leader.reading("backlog_holds"), 0);
}

/// If a batch that is withdrawn counted as served, the follower would seem only busy.
#[tokio::test(start_paused = true)]
async fn a_buyer_that_keeps_hanging_up_does_not_make_log_time_wait_for_a_stuck_follower() {
    let bench = Bench::new().await;
    let (buyer, junk) = buyer_with_junk(&bench, 1).await;
    let [leader, follower, ..] = bench.roles();
    sleep(SECOND).await;
    follower.cpu.stall(Pool::Signatures);
    tokio::spawn(follower.submit(bench.server.identity(), one_pick(), 1).count());
    let stuck_at = leader.now();
    for _ in 0..40 {
        let _ =
            timeout(SECOND / 2, follower.submit(&buyer, junk.body.transactions.clone(), 1).next())
                .await;
    }
    let passed_ms = leader.now().since(stuck_at);
    assert!(passed_ms > 19_000, "log time waited for a follower that is stuck: {passed_ms} ms");
}
