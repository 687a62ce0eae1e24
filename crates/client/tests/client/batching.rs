use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::*;
use tollgate_wire::MIN_CREDIT;

use crate::stage::{ROUND_TRIP, Stage, pick, piece, send_all};

fn picks_per_batch() -> usize {
    Batch::ROOM / Batch::room_for(encoded_len(&pick(0)))
}

#[tokio::test(start_paused = true)]
async fn a_transaction_in_an_idle_class_waits_for_nothing_and_those_behind_it_share_a_batch() {
    let (stage, party) = Stage::open().await;
    let started = Instant::now();
    let first = async { party.transact(pick(0)).await.map(|_| started.elapsed()) };
    let later = |answer| {
        let party = &party;
        async move {
            sleep(ROUND_TRIP / 10 * answer as u32).await;
            party.transact(pick(answer)).await.unwrap()
        }
    };
    assert_eq!(tokio::join!(first, later(2), later(5)).0, Ok(ROUND_TRIP));
    let batches = [(0, vec![pick(0)]), (0, vec![pick(2), pick(5)])];
    assert_eq!(stage.seen.lock().unwrap().batches, batches);
}

#[tokio::test(start_paused = true)]
async fn a_flood_goes_in_full_batches_with_many_in_flight() {
    let (stage, party) = Stage::open().await;
    assert_eq!(send_all(&party, (0..20_000).map(pick)).await.len(), 20_000);
    let seen = stage.seen.lock().unwrap();
    assert_eq!(seen.batches.len(), 20_000usize.div_ceil(picks_per_batch()));
    assert!(seen.most_in_flight > 8);
}

#[tokio::test(start_paused = true)]
async fn the_least_credit_is_kept_to_and_still_carries_every_move_once_in_its_delivery_time() {
    let dissection = |answer| crate::stage::reply(answer, 31);
    for transactions in
        [pick, dissection].map(|transaction| Vec::from_iter((0..20_000).map(transaction)))
    {
        let (stage, party) = Stage::open().await;
        stage.edit(|script| script.credit = Some(MIN_CREDIT));
        let started = Instant::now();
        let mut heard = send_all(&party, transactions.clone()).await;
        heard.sort_by_key(Transaction::answer);
        assert_eq!(heard, transactions);
        assert!(stage.seen.lock().unwrap().most_unanswered < MIN_CREDIT);
        // An overloaded judge lets two ticks pass in a round trip.
        let settings =
            GameParams { max_tick_ms: ROUND_TRIP.as_millis() as u64 / 2, ..GameParams::default() };
        let delivery = Duration::from_micros(settings.delivery(encoded_len(&transactions[0])).0);
        assert!(started.elapsed() <= ROUND_TRIP + delivery * transactions.len() as u32);
    }
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_the_rules_have_no_room_for_is_sent_again() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.is_busy = true);
    let relief = async {
        sleep(Duration::from_secs(1)).await;
        stage.edit(|script| script.is_busy = false);
    };
    assert_eq!(tokio::join!(party.transact(piece(&party)), relief).0, Ok(Effect::Accepted));
    assert!(party.client().stats().busy(TrafficClass::Claims) > 0);
}

#[tokio::test(start_paused = true)]
async fn a_challenge_is_not_starved_by_its_partys_moves() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.credit = Some(MIN_CREDIT));
    let challenge = Transaction::challenge(AnswerNo(0));
    let heard = send_all(&party, (0..20_000).map(pick).chain([challenge.clone()])).await;
    assert!(heard[..5_000].contains(&challenge));
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_nobody_waits_for_is_not_sent_again() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.is_busy = true);
    assert!(timeout(2 * ROUND_TRIP, party.transact(pick(0))).await.is_err());
    stage.edit(|script| script.is_busy = false);
    party.transact(pick(1)).await.unwrap();
    assert_eq!(stage.seen.lock().unwrap().batches, [(0, vec![pick(0)]), (0, vec![pick(1)])]);
}

#[tokio::test(start_paused = true)]
async fn a_change_of_leader_repeats_only_a_megabyte_of_a_surge_of_claims_and_holds_up_no_move() {
    const EACH: usize = 2000;
    let (stage, party) = Stage::open().await;
    let delay = Duration::from_millis(500);
    stage.edit(|script| script.delay = delay);
    let servers =
        [3, 4, 5, 6].map(|secret| party.client().party(Identity::from_secret([secret; 32])));
    let surge = join_all(servers.iter().map(|it| send_all(it, vec![piece(it); EACH])));
    let meanwhile = async {
        sleep(delay / 2).await;
        stage.edit(|script| (script.term, script.leader) = (1, 1));
        sleep(delay / 2).await;
        timeout(delay + 2 * ROUND_TRIP, servers[0].transact(pick(0))).await
    };
    let (heard, picked) = tokio::join!(surge, meanwhile);
    assert!(heard.iter().all(|transactions| transactions.len() == EACH) && picked.is_ok());

    let sent: usize = stage.seen.lock().unwrap().batches.iter().map(|it| it.1.len()).sum();
    let repeated_bytes = (sent - 1 - servers.len() * EACH) * encoded_len(&piece(&party));
    assert!((1..=1 << 20).contains(&repeated_bytes), "{repeated_bytes} bytes went twice");
}
