//! An overloaded judge takes a key's moves first come, first served, at the guaranteed rate. A deadline
//! allows only for the moves that were demanded before it. So whichever answers an opponent chooses, no
//! later move may be sent ahead of one that is ready.

use std::collections::VecDeque;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};

use futures::future::join_all;
use tollgate_adversary::{Assignment, Play, Plot};
use tollgate_client::{Client, Listener, Party};
use tollgate_model::Engine;
use tollgate_player_runtime::{Courier, Defender, PartyNo, PlayerRuntime, Setup, Threads};
use tollgate_protocol::{
    AnswerNo, Credits, Effect, Filing, GameParams, LogTime, Order, Salt, Sampling, Tariff, Task,
    Transaction,
};
use tollgate_vm::tokens_root;

use crate::resent::TransactOnce;
use crate::test_market::{TINY, TestMarket, setup};

/// The most transactions that a key has on their way.
const WINDOW: usize = 1024;

/// So many answers have even numbers, and as many have odd ones.
const HALF: usize = WINDOW + 200;

/// No deadline passes while a test runs.
const SETTINGS: GameParams =
    GameParams { response_window_ms: 3_000_000, allowance_ms: 0, ..crate::BRISK };

/// The line in front of a judge that takes nothing until it is told to.
#[derive(Default)]
struct Line(Mutex<VecDeque<(Transaction, Arc<dyn Listener>)>>);

impl Courier for Line {
    fn send(&self, _: &Party, transactions: Vec<Transaction>, listener: &Arc<dyn Listener>) {
        self.0
            .lock()
            .unwrap()
            .extend(transactions.into_iter().map(|transaction| (transaction, listener.clone())));
    }
}

impl Line {
    /// Takes transactions one by one until it has had `count`, and gives their answers.
    async fn serve(&self, test_market: &TestMarket, count: usize) -> Vec<AnswerNo> {
        let mut served = Vec::new();
        while served.len() < count {
            test_market.until("an act was sent", async || !self.0.lock().unwrap().is_empty()).await;
            let (transaction, listener) = self.0.lock().unwrap().pop_front().unwrap();
            served.extend(transaction.answer());
            listener.hear(vec![(transaction, Ok(Effect::Accepted))]);
        }
        served
    }

    /// Enough workers for two shards.
    fn setup(self: &Arc<Self>) -> Setup {
        let workers = Arc::new(Threads::new(NonZeroUsize::new(4).unwrap()));
        Setup { workers, courier: self.clone(), ..setup() }
    }
}

/// The server claims one short run many times. Gives the answers with even numbers, and those with odd ones.
async fn claim_many(test_market: &TestMarket) -> [Vec<AnswerNo>; 2] {
    let (user, prompt) = (test_market.enlist(1).await.remove(0), &[1]);
    let task = &Task {
        prompt_len: 1,
        steering_len: 0,
        prompt_root: tokens_root(prompt),
        sampling: Sampling::GREEDY,
        stop: vec![],
        max_tokens: 1,
        salt: Salt::NONE,
    };
    let run = Assignment { engine: &Engine::single_threaded(TINY.clone()), task, prompt }.truth();
    let claim = async |number: usize| {
        let order = Order {
            nonce: (number as u128).to_le_bytes(),
            server: test_market.server.key(),
            model: TINY.root(),
            task: task.clone(),
            tariff: Tariff { prompt_token: Credits(0), output_token: Credits(0) },
            expires_at: LogTime(u64::MAX),
            epoch: 0,
            audit: false,
            shortened_by: 0,
            stop_seal: None,
            replay_price: None,
        };
        let order = user.identity().sign(test_market.client.cluster(), order);
        let claim = Filing::new(
            test_market.client.cluster(),
            &order,
            &crate::test_market::MANIFEST,
            prompt,
            &run.output,
            run.cache_root,
        );
        test_market.server.claim(&claim).await.unwrap().body.answer
    };
    let mut answers = join_all((0..2 * HALF).map(claim)).await;
    answers.sort();
    [0, 1].map(|parity| answers.iter().copied().filter(|it| it.0 % 2 == parity).collect())
}

/// The even answers are challenged, and then the odd ones. Gives the order in which their moves arrive.
async fn besiege(
    test_market: &TestMarket,
    line: &Line,
    player_runtime: PlayerRuntime<Defender>,
) -> Vec<AnswerNo> {
    let challenger = test_market.enlist(1).await.remove(0);
    for (answers, owed) in claim_many(test_market).await.into_iter().zip([HALF, 2 * HALF]) {
        let outcomes = challenger
            .transact_all(answers.into_iter().map(Transaction::challenge).collect())
            .await;
        assert!(outcomes.iter().all(Result::is_ok));
        test_market
            .until("the moves were worked out", async || {
                player_runtime.stats().moves == owed as u64
            })
            .await;
        player_runtime.idle().await;
    }
    line.serve(test_market, 2 * HALF).await
}

fn assert_the_even_ones_come_first(order: &[AnswerNo]) {
    let overtaking = order[..HALF].iter().filter(|answer| answer.0 % 2 == 1).count();
    assert_eq!(overtaking, 0, "later moves have gone ahead of earlier ones");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_sends_its_moves_in_one_order_when_every_other_answer_is_challenged_first() {
    let (test_market, line) = (TestMarket::new(SETTINGS, vec![]).await, Arc::<Line>::default());
    let server =
        PlayerRuntime::defend(&test_market.client, vec![test_market.server.clone()], line.setup());
    assert_the_even_ones_come_first(&besiege(&test_market, &line, server).await);
}

/// A standby sends nothing until its server is late, so here deadlines do pass.
#[tokio::test(flavor = "multi_thread")]
async fn a_standby_sends_in_one_order_whatever_the_numbers_of_the_answers() {
    let test_market = TestMarket::new(crate::BRISK, vec![]).await;
    let line = Arc::<Line>::default();
    let Ok([standby, challenger]) = <[Party; 2]>::try_from(test_market.enlist(2).await) else {
        unreachable!()
    };
    let servers = [test_market.server.key()];
    let _standby = PlayerRuntime::stand_by(&test_market.client, standby, &servers, line.setup());
    let answers = claim_many(&test_market).await.concat();
    challenger.transact_all(answers.into_iter().map(Transaction::challenge).collect()).await;
    test_market.until_games_are_over(2 * HALF as u64, 2 * HALF as u64).await;
    assert_eq!(line.0.lock().unwrap().len(), WINDOW, "no other line shares the key's rate");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watcher_sends_in_one_order_whatever_the_numbers_of_the_answers() {
    let (test_market, line) = (TestMarket::new(SETTINGS, vec![]).await, Arc::<Line>::default());
    let watcher =
        PlayerRuntime::prosecute(&test_market.client, test_market.enlist(1).await, line.setup());
    for answers in claim_many(&test_market).await {
        for transcript in test_market.client.transcripts_of(answers).await {
            watcher.challenge(Arc::new(transcript), vec![PartyNo(0)]);
        }
    }
    let has_them = async || watcher.stats().open_answers == 2 * HALF;
    test_market.until("it had taken up every answer", has_them).await;
    let count = |(transaction, _): &(Transaction, _)| match transaction {
        Transaction::ChallengeMany { answers, .. } => answers.count(),
        _ => 1,
    };
    let sent: usize = line.0.lock().unwrap().iter().map(count).sum();
    assert_eq!(sent, WINDOW, "no other line shares the key's rate");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cheater_with_a_drain_sends_no_garbage_on_the_connection_of_its_defence() {
    let test_market =
        TestMarket::new(SETTINGS, vec![Plot { play: Play::Garbage, ..crate::PLOT }]).await;
    let answer = test_market.sell(0..1).await[0].answer;
    let [own, drain] = [(); 2].map(|()| Client::connect(test_market.judge.cluster()));
    let setup = test_market.cheat.setup_with_drain(setup(), Some(drain.clone()));
    let _server =
        PlayerRuntime::defend(&own, vec![own.party(test_market.server.identity().clone())], setup);
    test_market.enlist(1).await[0].transact_once(Transaction::challenge(answer)).await.unwrap();
    test_market
        .until("it sent garbage", async || own.stats().batches + drain.stats().batches > 0)
        .await;
    assert_eq!(own.stats().batches, 0);
}
