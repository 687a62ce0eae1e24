//! What a leader does between giving way and hearing of its heir.

use tokio::task::yield_now;
use tokio::time::{Instant, advance};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);
const ROUND_TRIP: Duration = Duration::from_millis(40);

/// A paused clock moves by itself only while every task waits, so one that spins would hang the
/// test. This moves it by hand, and leaves the tasks a hundred turns in each millisecond.
async fn wind_on(time: Duration) {
    let end = Instant::now() + time;
    while Instant::now() < end {
        for _ in 0..100 {
            yield_now().await;
        }
        advance(MILLISECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_hands_over_with_chores_left_does_not_propose_them_in_a_loop() {
    let settings = GameParams { challenge_window_ms: 2000, ..GameParams::default() };
    let bench = Bench::with(Genesis { settings, ..genesis() }).await;
    // Their payments fall due together, and take many entries.
    let file = |nonce| bench.server.file(bench.test_market.claim(bench.server.key(), nonce));
    assert!(futures::future::join_all((0..6000).map(file)).await.iter().all(Result::is_ok));
    let [leader, heir, ..] = bench.roles();
    let due = leader.now().after(settings.challenge_window_ms);
    // The entry in flight comes back long before the heir's call for votes does.
    bench.spread(ROUND_TRIP / 4);
    bench.delays.lock()[heir.id as usize] = ROUND_TRIP / 2;
    while leader.now() < due {
        sleep(MILLISECOND).await;
    }
    tokio::select! {
        biased;
        next = leader.replica.hand_over(Some(heir.id)) => assert_eq!(next.unwrap(), heir.id),
        () = wind_on(SECOND) => panic!("the heir has not taken over"),
    }
    // Ticks alone would be refused no more than three times in so long.
    let refused = leader.reading("refused_entries");
    assert!((4..=2 * ROUND_TRIP.as_millis() as u64).contains(&refused), "{refused} were refused");
}
