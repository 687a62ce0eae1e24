//! A cheater chooses the order of its moves, and cannot choose the order of a watcher's work.

use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use tollgate_adversary::{Rng, made_up_reply};
use tollgate_player::{Honest, Strategy, Trace};
use tollgate_player_runtime::{Challenger, Notice, PartyNo, PlayerRuntime, Setup, Threads};
use tollgate_protocol::{
    AnswerNo, Bisection, Credits, Economics, GameParams, Scope, Transaction, Transcript,
};

use crate::PLOT;
use crate::resent::TransactOnce;
use crate::test_market::{TINY, TestMarket, setup};

/// Plays honestly, and notes each answer that it replays.
#[derive(Default)]
struct Recorder {
    replayed: Mutex<Vec<u64>>,
    refusals: AtomicUsize,
}

impl Strategy for Recorder {
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        self.replayed.lock().unwrap().push(transcript.answer.0);
        Honest::single_threaded(TINY.clone()).trace(transcript)
    }
}

struct Scene {
    test_market: TestMarket,
    answers: Vec<Arc<Transcript>>,
    watcher: PlayerRuntime<Challenger>,
    watchers_party: tollgate_client::Party,
    recorder: Arc<Recorder>,
}

impl Scene {
    /// Six wrong answers, and a watcher with one worker and no cache.
    async fn new() -> Self {
        let test_market = TestMarket::new(GameParams::default(), vec![PLOT; 6]).await;
        let mut answers = test_market.sell(0..6).await;
        answers.sort_by_key(|it| it.answer);
        let recorder = Arc::<Recorder>::default();
        let listener = recorder.clone();
        let setup = Setup {
            strategy: recorder.clone(),
            workers: Arc::new(Threads::new(NonZeroUsize::MIN)),
            cache_bytes: 0,
            notify: Arc::new(move |notice| {
                let is_refusal = matches!(notice, Notice::Refused(..));
                listener.refusals.fetch_add(is_refusal.into(), Ordering::Relaxed);
            }),
            ..setup()
        };
        let watchers_party = test_market.enlist(1).await.remove(0);
        let watcher =
            PlayerRuntime::prosecute(&test_market.client, vec![watchers_party.clone()], setup);
        Self { test_market, answers, watcher, watchers_party, recorder }
    }

    fn challenge(&self, answers: &[usize]) {
        for &answer in answers {
            self.watcher.challenge(self.answers[answer].clone(), vec![PartyNo(0)]);
        }
    }

    async fn until_games(&self, games: u64) {
        let have_begun = async || self.test_market.client.overview().await.counts.games == games;
        self.test_market.until("the games had begun", have_begun).await;
    }

    /// The server's first moves, in one entry of the log, with fingerprints that mean nothing.
    async fn dissect(&self, answers: &[usize]) {
        let bisection = Bisection::new(TINY.graph(), GameParams::default().arity);
        let server = self.test_market.server.key();
        let owed = self.test_market.client.pending_moves(server, Scope::From(AnswerNo(0))).await;
        let transaction = |&answer: &usize| {
            let owed = owed.iter().find(|owed| owed.answer == self.answers[answer].answer);
            made_up_reply(bisection, owed.unwrap(), &mut Rng::new(0, &[]))
        };
        let outcomes =
            self.test_market.server.transact_all(answers.iter().map(transaction).collect()).await;
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    }

    async fn replayed_by_pick_on(&self, answer: usize) -> Vec<u64> {
        let has_picked = async || {
            let games = self.test_market.view(&self.answers[answer]).await.games.items;
            games.iter().any(|game| game.moves > 1)
        };
        self.test_market.until("the watcher had picked", has_picked).await;
        self.recorder.replayed.lock().unwrap().clone()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_works_out_the_picks_of_one_entry_in_the_order_of_their_dissections() {
    let scene = Scene::new().await;
    scene.challenge(&[0, 1, 2, 3, 4, 5]);
    scene.until_games(6).await;
    // The watcher has had every acknowledgement by the time that it has picked on the last.
    scene.dissect(&[5]).await;
    scene.replayed_by_pick_on(5).await;
    scene.dissect(&[4, 3, 0, 2, 1]).await;
    assert_eq!(scene.replayed_by_pick_on(1).await, [5, 4, 3, 0, 2, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_does_no_work_on_games_that_it_could_not_afford_to_start() {
    let scene = Scene::new().await;
    let accomplice = scene.test_market.enlist(1).await.remove(0);
    let decoys = scene.answers[..5].iter().map(|it| Transaction::challenge(it.answer));
    accomplice.transact_all(decoys.collect()).await;
    scene.challenge(&[5]);
    scene.until_games(6).await;
    // It keeps half of what one more challenge would take.
    let terms = Box::new(Economics { min_stake: Credits(1), ..Economics::default() });
    scene
        .test_market
        .operator
        .transact_once(Transaction::Amend { version: 1, terms })
        .await
        .unwrap();
    let kept = scene.test_market.view(&scene.answers[0]).await.challenge_locks.percent(50);
    let account = scene.test_market.client.account(scene.watchers_party.key()).await.unwrap();
    let total = account.funds.stake - kept;
    scene.watchers_party.transact_once(Transaction::Unstake { total }).await.unwrap();
    scene.challenge(&[0, 1, 2, 3, 4]);
    let was_refused = async || scene.recorder.refusals.load(Ordering::Relaxed) >= 5;
    scene.test_market.until("the challenges were refused", was_refused).await;

    scene.dissect(&[0, 1, 2, 3, 4, 5]).await;
    assert_eq!(scene.replayed_by_pick_on(5).await, [5]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_worker_leaves_spare_work_for_a_move_and_then_comes_back_to_it() {
    let scene = Scene::new().await;
    let (recorder, is_done) = (scene.recorder.clone(), Arc::new(AtomicBool::new(false)));
    let done = is_done.clone();
    let _work = scene.watcher.spare(move || {
        let has_moved = !recorder.replayed.lock().unwrap().is_empty();
        done.store(has_moved, Ordering::Relaxed);
        std::thread::yield_now();
        !has_moved
    });
    scene.challenge(&[0]);
    scene.until_games(1).await;
    scene.dissect(&[0]).await;
    scene
        .test_market
        .until("the spare work was done", async || is_done.load(Ordering::Relaxed))
        .await;
}
