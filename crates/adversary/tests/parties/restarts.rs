//! A watcher that is restarted does not do again what has been done.

use std::sync::Arc;

use tokio::sync::mpsc;
use tollgate_advocate::{Advocate, Notice, Setup};
use tollgate_protocol::{Act, Settings};
use tollgate_watcher::{Checked, Watcher};

use crate::resent::ActOnce;
use crate::town::{Town, setup};
use crate::{BRISK, PLOT};

/// A server that stays silent does not lose while a test runs.
const UNHURRIED: Settings = Settings { response_window_ms: 600_000, ..BRISK };

/// How many answers it has checked, and how many of them were wrong, when it has dealt with `count`.
async fn work_of(watcher: &Watcher, count: u64) -> (u64, u64) {
    let progress = *watcher.progress().wait_for(|it| it.frontier.0 == count).await.unwrap();
    assert_eq!(progress.missed, 0);
    (progress.checked, progress.wrong)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_with_an_empty_disk_replays_no_answer_that_is_overturned_already() {
    let town = Town::new(Settings::default(), vec![PLOT; 6]).await;
    let (_server, parties) = (town.defend(setup()), town.enlist(1).await);
    town.sell(0..10).await;
    let first_life = town.watch(&parties, setup());
    town.until_games_are_over(6, 6).await;
    drop(first_life);
    let (watcher, _advocate) = town.watch(&parties, setup());
    assert_eq!(work_of(&watcher, 10).await, (4, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_watcher_finds_again_only_the_lies_that_the_judge_has_not_heard_of() {
    let town = Town::new(UNHURRIED, vec![PLOT; 3]).await;
    let (lies, parties) = (town.sell(0..3).await, town.enlist(1).await);
    parties[0].act_once(Act::challenge(lies[1].answer)).await.unwrap();
    let (sender, mut notices) = mpsc::unbounded_channel();
    let notify = Arc::new(move |notice| _ = sender.send(notice));
    let advocate = Advocate::prosecute(&town.client, parties.clone(), Setup { notify, ..setup() });
    assert_eq!(notices.recv().await, Some(Notice::Inherited(lies[1].answer)));
    let watcher = town.resume(&parties, &advocate, Checked::default());
    assert_eq!(work_of(&watcher, 3).await.1, 2);
    town.until("all were in play", async || town.client.overview().await.counts.games == 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_hands_on_the_right_answers_that_it_has_checked_and_no_wrong_one() {
    let town = Town::new(UNHURRIED, vec![PLOT; 2]).await;
    let (checked, lives) = (Checked::default(), town.enlist(2).await);
    town.sell(0..10).await;
    // The second life has another key, as if the first one's challenges had never left.
    for (party, work) in lives.chunks(1).zip([(10, 2), (2, 2)]) {
        let advocate = Advocate::prosecute(&town.client, party.to_vec(), setup());
        let watcher = town.resume(party, &advocate, checked.clone());
        assert_eq!(work_of(&watcher, 10).await, work);
    }
}
