//! A watcher that is restarted does not do again what has been done.

use std::sync::Arc;

use tokio::sync::mpsc;
use tollgate_player_runtime::{Notice, PlayerRuntime, Setup};
use tollgate_protocol::{GameParams, Transaction};
use tollgate_watcher::{Checked, Watcher};

use crate::resent::TransactOnce;
use crate::test_market::{TestMarket, setup};
use crate::{BRISK, PLOT};

/// A server that stays silent does not lose while a test runs.
const UNHURRIED: GameParams = GameParams { response_window_ms: 600_000, ..BRISK };

/// How many answers it has checked, and how many of them were wrong, when it has dealt with `count`.
async fn work_of(watcher: &Watcher, count: u64) -> (u64, u64) {
    let progress = *watcher.progress().wait_for(|it| it.frontier.0 == count).await.unwrap();
    assert_eq!(progress.missed, 0);
    (progress.checked, progress.wrong)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_with_an_empty_disk_replays_no_answer_that_is_overturned_already() {
    let test_market = TestMarket::new(GameParams::default(), vec![PLOT; 6]).await;
    let (_server, parties) = (test_market.defend(setup()), test_market.enlist(1).await);
    test_market.sell(0..10).await;
    let first_life = test_market.watch(&parties, setup());
    test_market.until_games_are_over(6, 6).await;
    drop(first_life);
    let (watcher, _player_runtime) = test_market.watch(&parties, setup());
    assert_eq!(work_of(&watcher, 10).await, (4, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_watcher_finds_again_only_the_lies_that_the_judge_has_not_heard_of() {
    let test_market = TestMarket::new(UNHURRIED, vec![PLOT; 3]).await;
    let (lies, parties) = (test_market.sell(0..3).await, test_market.enlist(1).await);
    parties[0].transact_once(Transaction::challenge(lies[1].answer)).await.unwrap();
    let (sender, mut notices) = mpsc::unbounded_channel();
    let notify = Arc::new(move |notice| _ = sender.send(notice));
    let player_runtime =
        PlayerRuntime::prosecute(&test_market.client, parties.clone(), Setup { notify, ..setup() });
    assert_eq!(notices.recv().await, Some(Notice::Inherited(lies[1].answer)));
    let watcher = test_market.resume(&parties, &player_runtime, Checked::default());
    assert_eq!(work_of(&watcher, 3).await.1, 2);
    test_market
        .until("all were in play", async || test_market.client.overview().await.counts.games == 3)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_hands_on_the_right_answers_that_it_has_checked_and_no_wrong_one() {
    let test_market = TestMarket::new(UNHURRIED, vec![PLOT; 2]).await;
    let (checked, lives) = (Checked::default(), test_market.enlist(2).await);
    test_market.sell(0..10).await;
    // The second life has another key, as if the first one's challenges had never left.
    for (party, work) in lives.chunks(1).zip([(10, 2), (2, 2)]) {
        let player_runtime = PlayerRuntime::prosecute(&test_market.client, party.to_vec(), setup());
        let watcher = test_market.resume(party, &player_runtime, checked.clone());
        assert_eq!(work_of(&watcher, 10).await, work);
    }
}
