//! Whom log time waits for.

use tollgate_protocol::{Refusal, Signed};

use super::*;

#[tokio::test(start_paused = true)]
async fn log_time_waits_for_a_move_whose_signature_has_yet_to_be_checked() {
    let bench = Bench::new().await;
    let [leader, ..] = bench.roles();
    leader.cpu.stall(Pool::Signatures);
    let (sent_at, mut acks) = (leader.now(), leader.submit(bench.server.identity(), picks(), 1));
    assert!(timeout(10 * SECOND, acks.next()).await.is_err());
    assert!(leader.now().since(sent_at) <= 2 * Settings::default().max_tick_ms);
    leader.cpu.resume();
    assert!(matches!(acks.next().await.unwrap().response, Response::Outcomes(_)));
}

/// Whether ticks wait for a batch, once `copies` of it have been answered on its session.
async fn holds_the_clock(bench: &Bench, batch: &Signed<Batch>, copies: u64) -> bool {
    holds_the_clock_after(bench, (batch, copies), batch).await
}

async fn holds_the_clock_after(
    bench: &Bench,
    (earlier, copies): (&Signed<Batch>, u64),
    batch: &Signed<Batch>,
) -> bool {
    let [leader, ..] = bench.roles();
    let (sending, submissions) = futures::channel::mpsc::unbounded();
    let mut acks = leader.replica.submit(submissions.boxed());
    let send = |id, batch| sending.unbounded_send(Submission { id, batch: encode(batch).into() });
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
    passed_ms < 500
}

#[tokio::test(start_paused = true)]
async fn ticks_wait_for_the_moves_of_a_watcher_that_keeps_challenging_more_than_it_can_afford() {
    let (bench, watcher) = (Bench::new().await, identity(2));
    let (party, terms) = (bench.client.party(watcher.clone()), Terms::default());
    bench.booth.fund(party.key()).await;
    party.stake(terms.min_stake + terms.bond.times(10)).await.unwrap();
    let mut unfunded = vec![];
    for nonce in 0..200 {
        let challenge = Act::Challenge { answer: bench.sell(nonce).await };
        if let Err(Refusal::Unfunded { .. }) = party.act(challenge.clone()).await {
            unfunded.push(challenge);
        }
    }
    let sign = |acts| watcher.sign(genesis().cluster, Batch { acts });
    let (challenges, moves) = (sign(unfunded), sign(picks()));
    assert!(holds_the_clock_after(&bench, (&challenges, 200), &moves).await);
    assert!(!holds_the_clock(&bench, &challenges, 1).await);
}

#[tokio::test(start_paused = true)]
async fn ticks_do_not_wait_for_strangers_forgers_or_parties_that_keep_being_refused() {
    let bench = Bench::new().await;
    let sign = |signer: &Identity| signer.sign(genesis().cluster, Batch { acts: picks() });
    let (bonded, stranger) = (sign(bench.server.identity()), sign(&identity(99)));
    let forged = Signed { signer: bonded.signer, ..stranger.clone() };
    assert!(!holds_the_clock(&bench, &stranger, 1).await);
    assert!(!holds_the_clock(&bench, &forged, 100).await);
    assert!(holds_the_clock(&bench, &bonded, 20).await);
    assert!(!holds_the_clock(&bench, &bonded, 100).await);
    sleep(20 * SECOND).await;
    assert!(holds_the_clock(&bench, &bonded, 1).await);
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
