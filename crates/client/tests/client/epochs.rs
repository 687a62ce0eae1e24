//! A judge that is restored under a running client.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::{sleep, timeout};
use tollgate_client::{Client, News};
use tollgate_protocol::{LogTime, Root, TERMS_PER_EPOCH, Topics};

use crate::stage::{Stage, claim, pick};

const MINUTE: Duration = Duration::from_secs(60);
const WINDOW: Duration = Duration::from_secs(2);

#[tokio::test(start_paused = true)]
async fn after_a_restore_the_clock_goes_back_and_the_feed_tells_of_a_gap() {
    let (stage, party) = Stage::open().await;
    let mut feed = party.client().feed(Topics { claims: true, ..Topics::default() });
    let _ = timeout(MINUTE, async {
        loop {
            feed.next().await;
        }
    })
    .await;
    stage.restore();
    let gap = async { while !matches!(feed.next().await, News::Gap { .. }) {} };
    timeout(WINDOW, gap).await.unwrap();
    assert!(party.client().now() <= stage.now());
    timeout(WINDOW, party.transact(pick(0))).await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_that_keeps_to_its_epoch_is_told_and_sends_nothing_to_the_next() {
    let (stage, party) = Stage::open().await;
    let restored = party.client().keep_to_epoch();
    sleep(MINUTE).await;
    stage.restore();
    timeout(WINDOW, restored).await.unwrap();
    assert!(timeout(MINUTE, party.transact(pick(0))).await.is_err());
    assert!(stage.replicas_sent_to().is_empty() && !party.client().is_ready());
}

#[tokio::test(start_paused = true)]
async fn one_replica_that_tells_of_a_new_epoch_is_only_left() {
    let (stage, party) = Stage::open().await;
    let restored = party.client().keep_to_epoch();
    stage.edit(|script| script.in_next_epoch = vec![1]);
    sleep(2 * MINUTE).await;
    timeout(WINDOW, party.transact(pick(0))).await.unwrap().unwrap();
    assert!(restored.now_or_never().is_none() && !stage.replicas_sent_to().contains(&1));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_reaches_only_one_replica_learns_of_a_restore_too() {
    for reached in 0..5 {
        let (stage, party) = Stage::open().await;
        let restored = party.client().keep_to_epoch();
        stage.edit(|script| script.frozen = (0..5).filter(|&it| it != reached).collect());
        sleep(MINUTE).await;
        stage.restore();
        timeout(2 * WINDOW, restored).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_learns_of_a_restore_into_a_lower_epoch_however_few_replicas_it_reaches() {
    for reached in (1..=5).rev() {
        let (stage, party) = Stage::open().await;
        stage.restore();
        // The client is never in the epoch that it skips here.
        stage.edit(|script| script.term += TERMS_PER_EPOCH);
        sleep(MINUTE).await;
        let restored = party.client().keep_to_epoch();
        stage.edit(|script| script.frozen = (reached..5).collect());
        sleep(MINUTE).await;
        stage.edit(|script| script.term -= TERMS_PER_EPOCH);
        assert!(timeout(2 * WINDOW, restored).await.is_ok(), "it reaches {reached}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_client_goes_back_to_an_epoch_that_was_given_up_unless_all_five_replicas_do() {
    for reached in 1..=5 {
        let (stage, party) = Stage::open().await;
        stage.restore();
        sleep(MINUTE).await;
        stage.edit(|script| script.frozen = (reached..5).collect());
        sleep(MINUTE).await;
        stage.edit(|script| script.term -= TERMS_PER_EPOCH);
        let restarted = Client::new(party.client().genesis().clone(), stage.clone(), 0);
        sleep(MINUTE).await;
        for client in [party.client(), &restarted] {
            assert_eq!(client.is_ready(), reached == 5, "it reaches {reached}");
        }
    }
}

/// The term and the clock go on as if nothing had happened. Only the last of three power cuts changes the log.
#[tokio::test(start_paused = true)]
async fn a_client_is_told_if_a_number_has_gone_to_another_claim_while_its_connections_were_down() {
    let claim = |root, closes_at| Some(claim(Root::from([root; 32]), LogTime(closes_at)));
    for (found, is_lost) in
        [(claim(1, 1), false), (claim(2, 1), true), (claim(1, 2), true), (None, true)]
    {
        let (stage, party) = Stage::open().await;
        let restored = tokio::spawn(party.client().keep_to_epoch());
        stage.edit(|script| script.claim = claim(1, 1));
        let mut feed = party.client().feed(Topics { claims: true, ..Topics::default() });
        while matches!(feed.next().await, News::Gap { .. }) {}
        drop(feed);
        for claim in [claim(1, 1), claim(1, 1), found] {
            assert!(!restored.is_finished());
            stage.edit(|script| (script.boots, script.claim) = (script.boots + 1, claim));
            sleep(MINUTE).await;
        }
        assert_eq!((restored.is_finished(), party.client().is_ready()), (is_lost, !is_lost));
    }
}
