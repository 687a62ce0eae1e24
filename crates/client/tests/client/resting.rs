//! A client keeps only the connections that it needs, and still notices a replica that fails.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tollgate_client::Party;
use tollgate_protocol::{Credits, Topics};
use tollgate_wire::Pace;

use crate::stage::{ROUND_TRIP, Stage, pick};

const MINUTE: Duration = Duration::from_secs(60);

/// A party that has nothing left open but its home, which is replica 1.
async fn rested() -> (Stage, Party) {
    let (stage, party) = Stage::open().await;
    sleep(MINUTE).await;
    assert_eq!(stage.open_lines(), [1]);
    (stage, party)
}

#[tokio::test(start_paused = true)]
async fn a_party_that_is_idle_or_promptly_served_keeps_one_resting_connection() {
    let (stage, party) = rested().await;
    let _feed = party.client().feed(Topics { claims: true, ..Topics::default() });
    for total in 1..=100 {
        party.stake(Credits(total)).await.unwrap();
        sleep(Duration::from_millis(total * 7)).await;
    }
    assert_eq!((stage.open_lines(), stage.dials()), (vec![1], 2));
    assert_eq!(stage.seen.lock().unwrap().paces, [Pace::Resting; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_first_move_waits_for_no_connection_and_later_ones_go_to_the_leader() {
    let (stage, party) = rested().await;
    for answer in 0..3 {
        party.transact(pick(answer)).await.unwrap();
    }
    party.stake(Credits(1)).await.unwrap();
    assert_eq!(stage.replicas_sent_to(), [1, 0, 0, 1]);
    sleep(MINUTE).await;
    assert_eq!(stage.open_lines(), [1]);
}

#[tokio::test(start_paused = true)]
async fn a_busy_party_uses_every_follower_until_it_is_no_longer_busy() {
    let (stage, party) = rested().await;
    join_all((0..200).map(|_| party.client().models())).await;
    sleep(ROUND_TRIP).await;
    for total in 1..=4 {
        party.stake(Credits(total)).await.unwrap();
    }
    let mut used = stage.replicas_sent_to();
    used.sort();
    assert_eq!(used, [1, 2, 3, 4]);
    sleep(MINUTE).await;
    assert_eq!(stage.open_lines(), [1]);
}

#[tokio::test(start_paused = true)]
async fn an_idle_party_leaves_a_home_that_is_paused_or_lags_well_inside_a_window() {
    for (frozen, lagging) in [(vec![1], vec![]), (vec![], vec![1]), (vec![1], vec![2])] {
        let (stage, party) = rested().await;
        let _feed = party.client().feed(Topics { claims: true, ..Topics::default() });
        sleep(ROUND_TRIP).await;
        let since = stage.now();
        stage.edit(|script| (script.frozen, script.lagging) = (frozen, lagging));
        while stage.seen.lock().unwrap().feeds.last() == Some(&1) {
            sleep(ROUND_TRIP).await;
        }
        assert!(stage.now().since(since) < 2000 / 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_party_goes_back_to_its_own_follower_so_that_parties_stay_spread() {
    let (stage, _party) = rested().await;
    stage.edit(|script| script.frozen = vec![1]);
    sleep(MINUTE / 6).await;
    assert_eq!(stage.open_lines(), [2]);
    stage.edit(|script| script.frozen.clear());
    sleep(2 * MINUTE).await;
    assert_eq!(stage.open_lines(), [1]);
}

#[tokio::test(start_paused = true)]
async fn an_election_costs_no_connection_but_to_those_whose_home_wins_it() {
    let (stage, _party) = rested().await;
    stage.edit(|script| (script.term, script.leader) = (1, 3));
    sleep(MINUTE / 6).await;
    assert_eq!((stage.open_lines(), stage.dials()), (vec![1], 2));
    stage.edit(|script| (script.term, script.leader) = (2, 1));
    sleep(MINUTE / 6).await;
    assert_eq!(stage.open_lines(), [0]);
}

#[tokio::test(start_paused = true)]
async fn heartbeats_are_quick_only_while_somebody_follows_the_clock() {
    let (stage, party) = rested().await;
    let mut clock = party.client().clock();
    sleep(ROUND_TRIP).await;
    clock.changed().await.unwrap();
    drop(clock);
    sleep(MINUTE / 60).await;
    stage.seen.lock().unwrap().heartbeats = 0;
    sleep(MINUTE).await;
    let seen = stage.seen.lock().unwrap();
    assert_eq!((&seen.paces[2..], seen.heartbeats), (&[Pace::Quick][..], 300));
}

#[tokio::test(start_paused = true)]
async fn a_judge_that_is_slow_for_good_is_asked_for_nothing_more() {
    let (stage, party) = rested().await;
    stage.edit(|script| script.delay = Duration::from_millis(1500));
    for total in 1..=20 {
        party.stake(Credits(total)).await.unwrap();
    }
    assert_eq!(stage.dials(), 2);
    assert_eq!(stage.seen.lock().unwrap().paces[2..], [Pace::Quick]);
}

#[tokio::test(start_paused = true)]
async fn a_connection_whose_first_streams_are_dead_is_replaced_though_new_ones_work() {
    let (stage, party) = rested().await;
    stage.edit(|script| script.boots += 1);
    let _clock = party.client().clock();
    sleep(MINUTE / 60).await;
    assert!(stage.dials() > 2);
}
