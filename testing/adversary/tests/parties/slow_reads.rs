//! An honest server whose reads from the judge are slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::BoxStream;
use tokio::sync::Mutex;
use tokio::time::sleep;
use tollgate_adversary::Assignment;
use tollgate_client::Client;
use tollgate_model::Engine;
use tollgate_player_runtime::PlayerRuntime;
use tollgate_protocol::{
    AnswerNo, Credits, Filing, GameParams, LogTime, Order, Query, Reply, Salt, Sampling, Tariff,
    Task, Topics, Transaction,
};
use tollgate_vm::tokens_root;
use tollgate_wire::{
    Ack, Cluster, Cursor, Dial, EventBatch, Heartbeat, Judge, Pace, ReplicaId, Submission,
    Unavailable, random,
};

use crate::resent::TransactOnce;
use crate::test_market::{TINY, TestMarket, setup};

/// The server claims so many right answers at no price. Steering makes their transcripts long.
async fn claim_long_answers(test_market: &TestMarket, count: usize) -> Vec<AnswerNo> {
    let input = [&[1; 8][..], &[0; 1140]].concat();
    let task = Task {
        prompt_len: 8,
        steering_len: input.len() as u32 - 8,
        prompt_root: tokens_root(&input),
        sampling: Sampling { temperature_q16: 2 << 16, top_p_q16: 65_535, seed: 1 },
        stop: vec![],
        max_tokens: 1,
        salt: Salt::NONE,
    };
    let engine = &Engine::single_threaded(TINY.clone());
    let run = Assignment { engine, task: &task, prompt: &input }.truth();
    let user = test_market.enlist(1).await.remove(0);
    let claim = async |_| {
        let order = Order {
            nonce: random(),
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
            &input,
            &run.output,
            run.cache_root,
        );
        test_market.server.claim(&claim).await.unwrap().body.answer
    };
    join_all((0..count).map(claim)).await
}

/// Waits until the server owes no move, and says how many of its answers have fallen.
async fn overturned_once_it_owes_nothing(test_market: &TestMarket) -> u64 {
    let is_done = async || {
        test_market.client.account(test_market.server.key()).await.unwrap().owed_moves == 0
    };
    test_market.until("the server owed nothing", is_done).await;
    test_market.client.overview().await.counts.overturned
}

type Hindrance = Arc<dyn Fn(ReplicaId, &Reply) -> BoxFuture<'static, ()> + Send + Sync>;

/// A network on which the replies to queries are held up, and nothing else is.
struct Hindered<T>(T, ReplicaId, Hindrance);

impl Dial for Hindered<Cluster> {
    fn replicas(&self) -> u64 {
        self.0.replicas()
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let (dialling, hindrance) = (self.0.dial(replica), self.2.clone());
        async move { Ok(Arc::new(Hindered(dialling.await?, replica, hindrance)) as _) }.boxed()
    }
}

impl Judge for Hindered<Arc<dyn Judge>> {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.0.heartbeats(pace)
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.0.submit(submissions)
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let (asking, replica, hindrance) = (self.0.query(query), self.1, self.2.clone());
        async move {
            let reply = asking.await?;
            hindrance(replica, &reply).await;
            Ok(reply)
        }
        .boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.0.feed(after, topics)
    }
}

fn defend_through(test_market: &TestMarket, hindrance: Hindrance) -> impl Sized + use<> {
    let cluster = test_market.judge.cluster().clone();
    let client = Client::new(cluster.genesis.clone(), Hindered(cluster, 0, hindrance), 1);
    PlayerRuntime::defend(
        &client,
        vec![client.party(test_market.server.identity().clone())],
        setup(),
    )
}

/// The server has 50 s for its move. Its two reads would take 22 s, or none at the leader.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_makes_its_move_though_followers_take_eleven_seconds_over_a_query() {
    let test_market =
        TestMarket::new(GameParams { allowance_ms: 40_000, ..GameParams::default() }, vec![]).await;
    let (answer, leader) =
        (test_market.sell(0..1).await[0].answer, test_market.judge.ready().await);
    let wait = move |replica| Duration::from_secs(if replica == leader { 0 } else { 11 });
    let _server =
        defend_through(&test_market, Arc::new(move |replica, _| sleep(wait(replica)).boxed()));
    test_market.enlist(1).await[0].transact_once(Transaction::challenge(answer)).await.unwrap();
    assert_eq!(overturned_once_it_owes_nothing(&test_market).await, 0);
}

/// Replies share a link of 1 Mbit/s a frame at a time, as in HTTP/2. The transcripts are as long as
/// typical ones, and would all have come in 35 s. The server has over 90 s.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_restarts_in_a_siege_fetches_its_transcripts_over_a_slow_link() {
    let test_market =
        TestMarket::new(GameParams { allowance_ms: 80_000, ..GameParams::default() }, vec![]).await;
    let answers = claim_long_answers(&test_market, 1280).await;
    test_market.enlist(1).await[0]
        .transact_all(answers.into_iter().map(Transaction::challenge).collect())
        .await;

    let (link, frames_sent) = (Arc::new(Mutex::new(())), Arc::new(AtomicU64::new(0)));
    let sent = frames_sent.clone();
    let transmit = move |_, reply: &Reply| {
        let Reply::Transcripts(page) = reply else { return async {}.boxed() };
        let bytes: usize = page.items.iter().map(|it| 3 * it.prompt.len()).sum();
        let (link, sent) = (link.clone(), sent.clone());
        async move {
            for _ in 0..bytes.div_ceil(16_384) {
                let _turn = link.lock().await;
                sleep(Duration::from_millis(131)).await;
                sent.fetch_add(1, Relaxed);
            }
        }
        .boxed()
    };
    let _server = defend_through(&test_market, Arc::new(transmit));
    let overturned = overturned_once_it_owes_nothing(&test_market).await;
    assert_eq!(overturned, 0, "after {} KiB on the link", 16 * frames_sent.load(Relaxed));
}
