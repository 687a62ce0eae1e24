//! Player runtimes, watchers and adversaries against five real replicas.

mod audits;
mod hardships;
mod listings;
mod order;
mod rate;
#[path = "../../../../crates/gateway/tests/market/resent.rs"]
mod resent;
mod restarts;
mod slow_reads;
mod test_market;

use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};

use tokio::sync::mpsc;
use tollgate_adversary::{Lie, Mob, Play, Plot};
use tollgate_player_runtime::{Notice, PlayerRuntime, Setup, Workers};
use tollgate_protocol::{By, GameParams, Side, Status};

use crate::test_market::{TestMarket, everyone, setup};

const PLOT: Plot = Plot { lie: Lie::Anywhere, play: Play::Prompt };

/// Short enough for stallers to run out of time while a test waits.
const BRISK: GameParams = GameParams {
    arity: 32,
    challenge_window_ms: 3_600_000,
    response_window_ms: 3000,
    allowance_ms: 0,
    max_tick_ms: 40,
    retention_ms: 3_600_000,
    horizon_ms: GameParams::NO_HORIZON_MS,
};

#[tokio::test(flavor = "multi_thread")]
async fn watchers_overturn_every_wrong_answer_from_before_and_after_they_start_and_no_other() {
    let test_market = TestMarket::new(GameParams::default(), vec![PLOT; 60]).await;
    let (server, parties) = (test_market.defend(setup()), test_market.enlist(10).await);
    let mut answers = test_market.sell(0..30).await;
    let notices = Arc::new(Mutex::new(Vec::new()));
    let heard = notices.clone();
    let notify = Arc::new(move |notice| heard.lock().unwrap().push(notice));
    let (watcher, player_runtime) = test_market.watch(&parties, Setup { notify, ..setup() });
    watcher.progress().wait_for(|progress| progress.is_following).await.unwrap();
    answers.extend(test_market.sell(30..80).await);

    let progress = *watcher.progress().wait_for(|it| it.frontier.0 == 80).await.unwrap();
    assert_eq!((progress.checked, progress.wrong, progress.missed), (80, 60, 0));
    test_market.until_games_are_over(60, 60).await;
    let is_tidy =
        async || [server.stats(), player_runtime.stats()].map(|it| it.open_answers) == [0, 0];
    test_market.until("all was tidied away", is_tidy).await;
    for (number, answer) in answers.iter().enumerate() {
        let (view, overturned) = (test_market.view(answer).await, Status::Overturned(By::Step));
        let is_wrong = number < 60;
        assert_eq!(view.status, if is_wrong { overturned } else { Status::Pending });
        assert_eq!(view.games.items.is_empty(), !is_wrong);
        let notice = Notice::Settled(answer.answer, overturned);
        assert_eq!(notices.lock().unwrap().contains(&notice), is_wrong);
    }
    assert_eq!(player_runtime.stats().replays, 0, "the run that found a lie serves all its games");
    assert_eq!(player_runtime.stats().cached_bytes, 0);
}

/// So many workers, whose jobs the test runs itself.
struct ByHand(usize, mpsc::UnboundedSender<Box<dyn FnOnce() + Send>>);

impl Workers for ByHand {
    fn count(&self) -> NonZeroUsize {
        NonZeroUsize::new(self.0).unwrap()
    }

    fn spawn(&self, job: Box<dyn FnOnce() + Send>) {
        _ = self.1.send(job);
    }
}

/// On one thread, the watcher hands out all that it will before the test looks.
#[tokio::test]
async fn a_watcher_that_is_short_of_memory_checks_every_answer_but_one_at_a_time() {
    let test_market = TestMarket::new(GameParams::default(), vec![]).await;
    let (answers, parties) = (test_market.sell(0..8).await, test_market.enlist(1).await);
    let (sender, mut jobs) = mpsc::unbounded_channel();
    let setup = Setup { workers: Arc::new(ByHand(16, sender)), hand_bytes: 0, ..setup() };
    let (watcher, _player_runtime) = test_market.watch(&parties, setup);
    for _ in &answers {
        let job = jobs.recv().await.unwrap();
        assert!(jobs.is_empty());
        job();
    }
    watcher.progress().wait_for(|progress| progress.checked == 8).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_besieged_server_with_no_memory_for_traces_replays_for_each_move_and_wins() {
    let test_market = TestMarket::new(GameParams::default(), vec![]).await;
    let server = test_market.defend(Setup { cache_bytes: 0, ..setup() });
    let (answers, parties, mob) = (
        test_market.sell(0..8).await,
        test_market.enlist(5).await,
        Mob::new(test_market.cheat.clone()),
    );
    let attackers =
        PlayerRuntime::prosecute(&test_market.client, parties.clone(), mob.setup(setup()));
    for answer in &answers {
        parties.iter().for_each(|party| mob.enrol(party.key(), answer.answer, Play::Scatter));
        attackers.challenge(answer.clone(), everyone(&parties));
    }
    test_market.until_games_are_over(40, 0).await;
    server.idle().await;
    let stats = server.stats();
    assert!(stats.replays >= stats.moves && stats.moves > 8 * 5, "{stats:?}");
    assert_eq!(stats.cached_bytes, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn both_sides_restarted_with_nothing_after_every_round_play_on_to_the_last_step() {
    let test_market = TestMarket::new(GameParams::default(), vec![PLOT; 4]).await;
    let (answers, parties) = (test_market.sell(0..4).await, test_market.enlist(3).await);
    let first_life = test_market.watch(&parties, setup());
    test_market
        .until("all had challenged", async || {
            test_market.client.overview().await.counts.games == 12
        })
        .await;
    drop(first_life);

    // The two are never up together, so each life can make only one round's moves.
    let owes = async |party: &tollgate_client::Party| {
        test_market.client.account(party.key()).await.unwrap().owed_moves > 0
    };
    while test_market.client.overview().await.counts.overturned < 4 {
        let server = test_market.defend(setup());
        test_market.until("the server had moved", async || !owes(&test_market.server).await).await;
        drop(server);
        let _watchers = PlayerRuntime::prosecute(&test_market.client, parties.clone(), setup());
        test_market.until("the first watcher had moved", async || !owes(&parties[0]).await).await;
    }
    for answer in &answers {
        let view = test_market.view(answer).await;
        assert_eq!(view.status, Status::Overturned(By::Step));
        assert!(view.games.items.iter().all(|it| it.verdict.unwrap().winner == Side::Challenger));
        assert!(view.games.items.iter().all(|it| it.serial == 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn games_go_on_when_the_leader_and_another_replica_stop() {
    let mut test_market = TestMarket::new(GameParams::default(), vec![PLOT; 100]).await;
    let (answers, parties) = (test_market.sell(0..100).await, test_market.enlist(5).await);
    let _watchers = test_market.watch(&parties, setup());
    test_market
        .until("games had begun", async || test_market.client.overview().await.counts.games > 0)
        .await;
    let (leader, server) = (test_market.judge.ready().await, test_market.defend(setup()));
    test_market.until("the server was at work", async || server.stats().moves > 0).await;
    tokio::task::block_in_place(|| [leader, (leader + 1) % 5].map(|id| test_market.judge.stop(id)));
    test_market.until_games_are_over(100, 100).await;
    for answer in &answers {
        assert_eq!(test_market.view(answer).await.status, Status::Overturned(By::Step));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn cheats_and_false_challengers_lose_in_every_play() {
    let plots = Play::ALL.map(|play| Plot { play, ..PLOT });
    let test_market = TestMarket::new(BRISK, plots.to_vec()).await;
    let (_server, answers) = (test_market.defend(setup()), test_market.sell(0..8).await);
    let (parties, mob) = (test_market.enlist(7).await, Mob::new(test_market.cheat.clone()));
    let attackers =
        PlayerRuntime::prosecute(&test_market.client, parties.clone(), mob.setup(setup()));
    for answer in &answers {
        (parties.iter().zip(Play::ALL))
            .for_each(|(it, play)| mob.enrol(it.key(), answer.answer, play));
        attackers.challenge(answer.clone(), everyone(&parties));
    }
    let watchers = test_market.enlist(2).await;
    let _watchers = test_market.watch(&watchers, setup());
    test_market.until_games_are_over(7 * 8, 7).await;

    let right = test_market.view(&answers[7]).await;
    assert_eq!((right.status, right.games.items.len()), (Status::Pending, 7));
    for watcher in &watchers {
        let record = test_market.client.account(watcher.key()).await.unwrap().record;
        assert_eq!(record.challenges_lost, 0);
    }
    let garbage = plots.iter().position(|plot| plot.play == Play::Garbage).unwrap();
    assert_eq!(test_market.view(&answers[garbage]).await.status, Status::Overturned(By::Timeout));
}
