//! A server that takes minutes, seen by a buyer whose log time runs ten times too fast.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_gateway::buyer::{Buyer, Failure, Purchase};
use tollgate_protocol::{
    Delivery, GameParams, Identity, LogTime, PlacedOrder, Query, Reply, SignedTokens, Token, Topics,
};
use tollgate_wire::market::Seller;
use tollgate_wire::{
    Ack, Cluster, Cursor, Dial, EventBatch, Heartbeat, Judge, Pace, ReplicaId, Submission,
    Unavailable, new_identity,
};

use crate::square::{OUTPUT_LEN, PLENTY, Square, purchase};

struct Hasty<T>(T);

impl Dial for Hasty<Cluster> {
    fn replicas(&self) -> u64 {
        self.0.replicas()
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        self.0.dial(replica).map_ok(|judge| Arc::new(Hasty(judge)) as _).boxed()
    }
}

impl Judge for Hasty<Arc<dyn Judge>> {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.0
            .heartbeats(pace)
            .map(|heartbeat| Heartbeat { now: LogTime(10 * heartbeat.now.0), ..heartbeat })
            .boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.0.submit(submissions)
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        self.0.query(query)
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.0.feed(after, topics)
    }
}

/// Sends a token every five seconds, and so is never silent for too long.
struct Dawdler(Identity, Client);

impl Seller for Dawdler {
    fn sell(
        &self,
        PlacedOrder { order, .. }: PlacedOrder,
        _: Vec<Token>,
    ) -> BoxStream<'static, Delivery> {
        let (identity, client) = (self.0.clone(), self.1.clone());
        let drip = move |start| {
            let excerpt = SignedTokens { id: order.id(client.cluster()), start, tokens: vec![1] };
            let signed = identity.sign(client.cluster(), excerpt);
            let (mut clock, due) = (client.clock(), client.now().after(5000));
            async move {
                clock.wait_for(|now| *now >= due).await.unwrap();
                Delivery::Excerpt(signed)
            }
        };
        stream::iter(0..).then(drip).boxed()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_drips_its_tokens_is_left_once_its_order_has_expired() {
    const LIMIT: u32 = 30;
    let square = Square::open().await;
    let (cluster, server) = (square.judge.cluster(), new_identity());
    let client = Client::new(cluster.genesis.clone(), Hasty(cluster.clone()), 0);
    let dawdler = square.list("dawdler", &server, Dawdler(server.clone(), client.clone()));
    let buyer = Buyer::new(client, square.endpoints.clone(), square.manifest.clone());
    let (sender, tokens) = mpsc::unbounded_channel();
    let short = purchase(&square.party(PLENTY).await, &[&dawdler]);

    let result = buyer.buy(Purchase { max_tokens: LIMIT, stream: Some(sender), ..short }).await;
    assert_eq!(result, Err(Failure::Unserved));
    assert!(tokens.len() < LIMIT as usize / 2, "it waited for {} tokens", tokens.len());
}

/// Its order is for the whole context, and so has far longer to live.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_drips_a_long_answer_is_left_once_it_is_behind_the_pace() {
    let square = Square::open().await;
    let (cluster, server) = (square.judge.cluster(), new_identity());
    let client = Client::new(cluster.genesis.clone(), Hasty(cluster.clone()), 0);
    let dawdler = square.list("dawdler", &server, Dawdler(server.clone(), client.clone()));
    let mut manifest = square.manifest.clone();
    manifest.floor.decode_ns = 10_000_000;
    let max_tokens = manifest.context - 4;
    let buyer = Buyer::new(client, square.endpoints.clone(), manifest);
    let (sender, tokens) = mpsc::unbounded_channel();
    let short = purchase(&square.party(PLENTY).await, &[&dawdler]);

    let result = buyer.buy(Purchase { max_tokens, stream: Some(sender), ..short }).await;
    assert_eq!(result, Err(Failure::Unserved));
    assert!(tokens.len() < 20, "it waited for {} tokens", tokens.len());
}

/// Passes on another's messages, one every three seconds.
struct Drip(Arc<dyn Seller>);

impl Seller for Drip {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        self.0.sell(order, prompt).then(|it| sleep(Duration::from_secs(3)).map(|()| it)).boxed()
    }
}

/// It claims at once, and would still be streaming when the window closes.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_cannot_outlast_its_claims_window_by_dripping_its_tokens() {
    let settings = GameParams { challenge_window_ms: 30_000, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    let buy_with_lie_at = async |place: usize| {
        let user = square.party(PLENTY).await;
        let name = format!("liar-{place}");
        let liar = square.rogue(&name, move |deal| async move {
            deal.claim(&deal.truth).await.unwrap();
            let mut tokens = deal.truth.clone();
            tokens[place] ^= 1;
            let say = |(start, token)| Delivery::Excerpt(deal.excerpt(start, &[token]));
            (0..).zip(tokens).map(say).collect()
        });
        let mut liar = liar.await;
        let drip = Drip(square.seller(&liar));
        liar.endpoint = square.list(&format!("drip-{place}"), &user, drip).endpoint;
        let (sender, mut tokens) = mpsc::unbounded_channel();
        let purchase = Purchase { stream: Some(sender), ..purchase(&user, &[&liar]) };
        let bought = square.buyer.buy(purchase).await.map(|it| it.output);
        (bought, Vec::from_iter(std::iter::from_fn(|| tokens.try_recv().ok()).flatten()))
    };
    let (early, late) = tokio::join!(buy_with_lie_at(0), buy_with_lie_at(OUTPUT_LEN as usize - 1));
    assert_eq!((early.0, late.0), (Err(Failure::Contradicted), Ok(square.truth())));
    assert_eq!(late.1, square.truth());
}
