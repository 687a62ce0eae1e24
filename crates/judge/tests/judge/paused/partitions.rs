//! Replicas that are cut off, both ways or one.

use std::sync::atomic::Ordering;

use tollgate_client::Standing;
use tollgate_protocol::{Query, Topics};
use tollgate_wire::Pace;

use super::*;

#[tokio::test(start_paused = true)]
async fn followers_that_hear_the_leader_and_cannot_call_it_are_passed_over_until_they_can() {
    let bench = Bench::new().await;
    // The client tries the followers in this order, so it is the last that works.
    let [_, mute @ .., _] = bench.roles();
    mute.iter().for_each(|node| node.is_mute.store(true, Ordering::Relaxed));
    let errands = async {
        for nonce in 0..8 {
            bench.sell(nonce).await;
            bench.client.overview().await;
        }
    };
    timeout(SECOND, errands).await.unwrap();
    assert!(mute.iter().all(|node| node.replica.status().is_unheard));

    mute.iter().for_each(|node| node.is_mute.store(false, Ordering::Relaxed));
    sleep(2 * SECOND).await;
    assert!(!bench.client.standings().contains(&Standing::Waiting));
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_answers_no_read_and_its_feed_falls_silent() {
    let bench = Bench::new().await;
    let [deposed, ..] = bench.roles();
    let mut feed = deposed.replica.feed(None, Topics::default());
    assert!(feed.next().await.unwrap().gap && !feed.next().await.unwrap().gap);
    bench.unplug(deposed.replica.status().leader.unwrap());
    assert!(deposed.replica.query(Query::Overview).await.is_err());

    let ack = deposed.submit(bench.server.identity(), bench.claim(0), 1).next().await.unwrap();
    assert!(matches!(ack.response, Response::Elsewhere { .. }));
    assert_eq!(bench.sell(1).await, AnswerNo(0));
    assert!(deposed.replica.query(Query::Overview).await.is_err());
    let _ = timeout(MOMENT, feed.next()).await;
    assert!(timeout(10 * SECOND, feed.next()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_follower_that_is_cut_off_together_with_its_leader_says_that_it_lags() {
    let bench = Bench::new().await;
    let leader = bench.roles()[0].replica.status().leader.unwrap();
    let follower = &bench.nodes[(leader as usize + 1) % 5];
    (2..5).for_each(|offset| bench.unplug((leader + offset) % 5));
    sleep(4 * SECOND).await;

    let tolerated_ms = genesis().settings.tolerated_lag_ms();
    let heartbeats: Vec<_> = follower.replica.heartbeats(Pace::Quick).take(100).collect().await;
    assert!(heartbeats.iter().all(|heartbeat| heartbeat.lag_ms > tolerated_ms), "{heartbeats:?}");
}
