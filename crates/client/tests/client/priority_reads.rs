//! Reads that a deadline hangs on, among many that none does.

use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::Client;
use tollgate_wire::MAX_QUERIES;

use crate::stage::Stage;

const DELAY: Duration = Duration::from_millis(100);

fn crowd(client: &Client, reads: usize) -> JoinSet<()> {
    let read = |client: Client| async move { drop(client.models().await) };
    std::iter::repeat_n(client.clone(), reads).map(read).collect()
}

#[tokio::test(start_paused = true)]
async fn an_owed_read_passes_all_that_wait_in_the_client() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.query_delay = DELAY);
    let (client, began) = (party.client(), Instant::now());
    let _crowd = crowd(client, 8 * MAX_QUERIES);
    sleep(DELAY / 2).await;
    client.owed(100 * DELAY, client.models()).await;
    assert!(began.elapsed() < 3 * DELAY, "it took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn late_work_lets_few_other_reads_by_until_it_is_done_or_given_up() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.query_delay = DELAY);
    let (client, sent) = (party.client(), || stage.seen.lock().unwrap().queries);
    let watch = async {
        sleep(2 * DELAY).await;
        let crowd = crowd(client, MAX_QUERIES);
        sleep(DELAY * 3 / 2).await;
        assert_eq!(sent(), 2 * 16);
        crowd
    };
    let _crowd = tokio::select! {
        () = client.owed(DELAY, std::future::pending()) => unreachable!(),
        crowd = watch => crowd,
    };
    sleep(DELAY / 4).await;
    assert_eq!(sent(), MAX_QUERIES);
}

/// Looks may be as many as a gateway's places.
#[tokio::test(start_paused = true)]
async fn an_owed_read_passes_a_crowd_of_late_looks_and_they_hold_up_no_new_work() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.query_delay = DELAY);
    let (client, sent) = (party.client(), || stage.seen.lock().unwrap().queries);
    let look = |client: Client| async move { drop(client.look(DELAY / 2, client.models()).await) };
    let _looks: JoinSet<()> =
        std::iter::repeat_n(client.clone(), 2 * MAX_QUERIES).map(look).collect();
    sleep(DELAY * 3 / 2).await;
    assert_eq!(sent(), MAX_QUERIES + 16);

    let began = Instant::now();
    client.keeping_up().await;
    client.owed(100 * DELAY, client.models()).await;
    assert!(began.elapsed() < 2 * DELAY, "it took {:?}", began.elapsed());
}

/// Otherwise a late look would make a queue in which the next was late too, for ever.
#[tokio::test(start_paused = true)]
async fn a_look_does_not_wait_behind_the_reads_that_late_work_holds_back() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.query_delay = DELAY);
    let client = party.client();
    let watch = async {
        sleep(2 * DELAY).await;
        let _crowd = crowd(client, 8 * MAX_QUERIES);
        sleep(DELAY / 2).await;
        let began = Instant::now();
        client.look(DELAY, client.models()).await;
        began.elapsed()
    };
    tokio::select! {
        () = client.look(DELAY, std::future::pending()) => unreachable!(),
        took = watch => assert!(took < 2 * DELAY, "it took {took:?}"),
    }
}

/// Each that gave up used to let the next be sent, which then gave up too.
#[tokio::test(start_paused = true)]
async fn reads_that_are_given_up_one_after_another_do_not_fill_the_queue_beside_late_work() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.query_delay = 10 * DELAY);
    let (client, sent) = (party.client(), || stage.seen.lock().unwrap().queries);
    let watch = async {
        sleep(2 * DELAY).await;
        let read = |(ms, client): (u64, Client)| async move {
            drop(timeout(Duration::from_millis(ms), client.models()).await)
        };
        let reads: JoinSet<()> =
            (100..600).zip(std::iter::repeat(client.clone())).map(read).collect();
        reads.join_all().await;
    };
    tokio::select! {
        () = client.owed(DELAY, std::future::pending()) => unreachable!(),
        () = watch => assert_eq!(sent(), 16),
    }
}

#[tokio::test(start_paused = true)]
async fn an_election_does_not_send_the_whole_queue_again_beside_late_work() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.query_delay = 100 * DELAY);
    let (client, sent) = (party.client(), || stage.seen.lock().unwrap().queries);
    let _crowd = crowd(client, MAX_QUERIES);
    let watch = async {
        sleep(2 * DELAY).await;
        stage.edit(|script| (script.term, script.leader) = (script.term + 1, script.leader + 1));
        sleep(30 * DELAY).await;
    };
    tokio::select! {
        () = client.owed(DELAY, std::future::pending()) => unreachable!(),
        () = watch => assert!((1..64).contains(&(sent() - MAX_QUERIES)), "it sent {}", sent()),
    }
}

/// Purchases come ten times as fast as 16 reads at a time could serve them, and a look is late for a while.
#[tokio::test(start_paused = true)]
async fn a_late_look_does_not_keep_later_ones_late_for_ever() {
    let (stage, party) = Stage::open().await;
    stage.edit(|script| script.query_delay = DELAY);
    let (client, mut looks) = (party.client().clone(), JoinSet::new());
    let stuck = client.clone();
    tokio::spawn(async move { stuck.look(DELAY, sleep(10 * DELAY)).await });
    let look = |client: Client| async move {
        let began = Instant::now();
        client.look(2 * DELAY, client.models()).await;
        began.elapsed()
    };
    for _ in 0..100 {
        (0..160).for_each(|_| drop(looks.spawn(look(client.clone()))));
        sleep(DELAY).await;
    }
    let took = look(client).await;
    assert!(took < 2 * DELAY, "it took {took:?}");
}

/// The queue must still be short for the late work.
#[tokio::test(start_paused = true)]
async fn a_lane_that_has_widened_narrows_when_replies_are_slow_and_when_work_is_late_anew() {
    let (stage, party) = Stage::open().await;
    let (client, sent) = (party.client(), || stage.seen.lock().unwrap().queries);
    let slow = Duration::from_millis(client.genesis().settings.challenge_window_ms / 31);
    let in_one_round = async |delay: Duration, after_rounds: u32| {
        stage.edit(|script| script.query_delay = delay);
        sleep(after_rounds * delay).await;
        let before = sent();
        sleep(delay).await;
        sent() - before
    };
    let late = || client.owed(DELAY, std::future::pending());
    let widen = async || {
        sleep(2 * DELAY).await;
        let crowd = crowd(client, 4 * MAX_QUERIES);
        sleep(DELAY / 2).await;
        assert_eq!(in_one_round(DELAY, 0).await, 16);
        assert!(in_one_round(DELAY, 16).await > 64);
        crowd
    };
    stage.edit(|script| script.query_delay = DELAY);
    let crowd = tokio::select! { () = late() => unreachable!(), crowd = widen() => crowd };
    crowd.join_all().await;
    let narrow = async {
        let _crowd = widen().await;
        // A few of those that are so late go another way too.
        assert!(in_one_round(slow, 2).await < 32);
    };
    tokio::select! { () = late() => unreachable!(), () = narrow => {} }
}

const TRIP: Duration = Duration::from_millis(300);

/// A judge with no queue, whose every reply takes more than a thirty-second of the window.
async fn far_judge() -> (Stage, Client) {
    let stage = Stage::default();
    stage.edit(|it| {
        (it.slow_trip, it.query_delay, it.challenge_window_ms) = (TRIP, TRIP, Some(4000))
    });
    let (stage, party) = stage.begin().await;
    (stage, party.client().clone())
}

/// Looks that waited for each other came too late to overturn a claim.
#[tokio::test(start_paused = true)]
async fn a_look_is_not_late_for_the_length_of_its_link() {
    let (_stage, client) = far_judge().await;
    let look = |client: Client| async move {
        let began = Instant::now();
        let reads = async {
            for _ in 0..6 {
                client.models().await;
            }
        };
        client.look(Duration::from_millis(250), reads).await;
        began.elapsed()
    };
    let looks: JoinSet<_> = std::iter::repeat_n(client, 256).map(look).collect();
    let longest = looks.join_all().await.into_iter().max().unwrap();
    assert!(longest < 7 * TRIP, "it took {longest:?}");
}

#[tokio::test(start_paused = true)]
async fn a_long_link_does_not_keep_a_lane_narrow() {
    let (_stage, client) = far_judge().await;
    let watch = async {
        sleep(10 * TRIP).await;
        let began = Instant::now();
        crowd(&client, MAX_QUERIES).join_all().await;
        began.elapsed()
    };
    tokio::select! {
        () = client.owed(DELAY, std::future::pending()) => unreachable!(),
        took = watch => assert!(took < 32 * TRIP, "it took {took:?}"),
    }
}
