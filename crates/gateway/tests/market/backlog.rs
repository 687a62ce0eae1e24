//! A buyer whose reads come faster than the judge answers them.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::{BoxFuture, pending};
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryFutureExt};
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, unconstrained};
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_client::Client;
use tollgate_gateway::buyer::{Buyer, Failure, Listing, Purchase};
use tollgate_protocol::{
    AnswerRef, By, Delivery, GameParams, LogTime, PlacedOrder, Query, Reply, Status, Token, Topics,
};
use tollgate_wire::market::Seller;
use tollgate_wire::{
    Ack, Cluster, Cursor, Dial, EventBatch, Heartbeat, Judge, Pace, ReplicaId, Submission,
    Unavailable, new_identity,
};

use crate::square::{OUTPUT_LEN, PLENTY, Square, eventually, purchase};

/// How many requests a gateway takes at once.
const PLACES: usize = 1024;

/// What each query waits for before it is answered.
type Delay = Arc<dyn Fn() -> BoxFuture<'static, ()> + Send + Sync>;

struct Slow<T>(T, Delay);

impl Square {
    async fn slowed_buyer(&self, delay: Delay) -> Buyer {
        let cluster = self.judge.cluster();
        let client = Client::new(cluster.genesis.clone(), Slow(cluster.clone(), delay), 0);
        client.ready().await;
        Buyer::new(client, self.endpoints.clone(), self.manifest.clone())
    }
}

impl Dial for Slow<Cluster> {
    fn replicas(&self) -> u64 {
        self.0.replicas()
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        let delay = self.1.clone();
        self.0.dial(replica).map_ok(|judge| Arc::new(Slow(judge, delay)) as _).boxed()
    }
}

impl Judge for Slow<Arc<dyn Judge>> {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        self.0.heartbeats(pace)
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        self.0.submit(submissions)
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let judge = self.0.clone();
        (self.1)().then(move |()| judge.query(query)).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        self.0.feed(after, topics)
    }
}

/// The line takes 8 s, and a contradiction needs four reads in a row.
#[tokio::test(flavor = "multi_thread")]
async fn a_contradiction_does_not_wait_behind_the_reads_of_a_full_gateway() {
    let settings = GameParams { challenge_window_ms: 28_000, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    let user = square.party(PLENTY).await;
    let liar = square.rogue("liar", async |deal| {
        deal.claim(&deal.truth).await.unwrap();
        vec![deal.says(&deal.falsehood())]
    });
    let (stream, _tokens) = mpsc::unbounded_channel();
    let lie = Purchase { stream: Some(stream), ..purchase(&user, &[&liar.await]) };

    // A read that is given up keeps its place, so a buyer gains nothing by sending it again.
    // But each leader begins with an empty line.
    let replicas = Vec::from_iter((0..5).map(|id| square.judge.replica(id).unwrap().clone()));
    let (line, asked) = (Mutex::new((None, LogTime(0))), Arc::new(AtomicUsize::new(0)));
    let (counted, client) = (asked.clone(), square.client.clone());
    let in_turn = move || {
        counted.fetch_add(1, Relaxed);
        let mut line = line.lock().unwrap();
        let term = replicas.iter().map(|it| it.status().term).max();
        let free_at = if line.0 == term { client.now().max(line.1) } else { client.now() };
        *line = (term, free_at.after(8));
        until_log_time(client.clone(), line.1).boxed()
    };
    let buyer = square.slowed_buyer(Arc::new(in_turn)).await;
    let retry = |_| {
        let (buyer, user) = (buyer.clone(), user.clone());
        async move {
            loop {
                _ = buyer.buy_again(purchase(&user, &[])).await;
            }
        }
    };
    let _others: JoinSet<()> = (1..PLACES).map(retry).collect();
    eventually("the line is full", async || asked.load(Relaxed) >= PLACES).await;

    let id = buyer.id(&lie);
    assert!(buyer.buy(lie).await.is_err());
    eventually("the claim is settled", async || square.status(id).await != Some(Status::Pending))
        .await;
    assert_eq!(square.status(id).await, Some(Status::Overturned(By::Contradiction)));
}

/// Streams a lie to a buyer whose reads are delayed, and passes the purchase's failure to `then`.
async fn assert_streamed_lie_is_refunded(
    square: &Square,
    delay: Delay,
    then: impl FnOnce(Failure),
) {
    let user = square.party(PLENTY).await;
    let liar = square.rogue("liar", async |deal| {
        deal.claim(&deal.truth).await.unwrap();
        vec![deal.says(&deal.falsehood())]
    });
    let (stream, _tokens) = mpsc::unbounded_channel();
    let lie = Purchase { stream: Some(stream), ..purchase(&user, &[&liar.await]) };
    let buyer = square.slowed_buyer(delay).await;

    let id = buyer.id(&lie);
    let Err(failure) = buyer.buy(lie).await else { panic!("a lie has passed for the answer") };
    then(failure);
    let view = async || square.client.answer(AnswerRef::Id(id)).await.unwrap();
    // A purchase that has run out of patience goes on with its proof in the background.
    eventually("the lie is refunded", async || view().await.is_refunded()).await;
    let view = view().await;
    assert_eq!((view.status, view.refunded_by), (Status::Final, Some(view.server)));
    let funds = square.client.account(user.key()).await.unwrap().funds;
    assert_eq!(funds.balance, funds.total_issued, "the user has paid for a streamed lie");
}

/// Each read takes half of the window, as on a link that is full.
#[tokio::test(flavor = "multi_thread")]
async fn a_streamed_lie_is_refunded_however_slow_the_link_to_the_judge_is() {
    let settings = GameParams { challenge_window_ms: 8000, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    let client = square.client.clone();
    let slowly = move || until_log_time(client.clone(), client.now().after(4000)).boxed();
    assert_streamed_lie_is_refunded(&square, Arc::new(slowly), drop).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_streamed_lie_is_refunded_though_its_purchase_has_given_up_on_the_judge() {
    let settings = GameParams { challenge_window_ms: 2000, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    let (give_up, has_given_up) = watch::channel(false);
    let client = square.client.clone();
    let held = move || {
        let mut has_given_up = has_given_up.clone();
        let window_is_over = until_log_time(client.clone(), client.now().after(4000));
        window_is_over.then(async move |()| drop(has_given_up.wait_for(|&it| it).await)).boxed()
    };
    let then = |failure| {
        assert!(matches!(failure, Failure::JudgeAway), "{failure:?}");
        give_up.send_replace(true);
    };
    assert_streamed_lie_is_refunded(&square, Arc::new(held), then).await;
}

/// A purchase that gives up frees its place, and goes on reading. So places do not bound the line.
#[tokio::test(flavor = "multi_thread")]
async fn a_buyer_that_is_behind_with_its_evidence_orders_nothing_until_it_has_caught_up() {
    let settings = GameParams { challenge_window_ms: 8000, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    let (user, orders) = (square.party(PLENTY).await, Arc::new(AtomicUsize::new(0)));
    let counted = orders.clone();
    let quitter = square.rogue("quitter", move |deal| {
        counted.fetch_add(1, Relaxed);
        let sent = vec![deal.says(&deal.truth[..3])];
        async { sent }
    });
    let (quitter, (answering, answers)) = (quitter.await, watch::channel(false));
    let held = move || {
        let mut answers = answers.clone();
        async move {
            if answers.wait_for(|&it| it).await.is_err() {
                pending().await
            }
        }
        .boxed()
    };
    let buyer = square.slowed_buyer(Arc::new(held)).await;

    let mut purchases = JoinSet::new();
    eventually("a purchase waits", async || {
        assert!(purchases.len() < PLACES, "it orders on, though no read is answered");
        let (buyer, purchase) = (buyer.clone(), purchase(&user, &[&quitter]));
        let mut buying = async move { buyer.buy(purchase).await }.boxed();
        assert!(unconstrained(&mut buying).now_or_never().is_none());
        purchases.spawn(buying);
        orders.load(Relaxed) < purchases.len()
    })
    .await;

    answering.send_replace(true);
    let made = purchases.len();
    let ends = purchases.join_all().await;
    assert!(ends.iter().all(|end| matches!(end, Err(Failure::Unserved | Failure::JudgeAway))));
    assert_eq!(orders.load(Relaxed), made);
}

/// Each purchase needs two reads in a row, which take 41 s in all. Its patience is 30.
#[tokio::test(flavor = "multi_thread")]
async fn no_purchase_takes_a_judge_that_is_answering_a_long_line_for_one_that_is_away() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let free_at = Mutex::new(Instant::now());
    let in_turn = move || {
        let mut free_at = free_at.lock().unwrap();
        *free_at = Instant::now().max(*free_at) + Duration::from_millis(5);
        sleep_until(*free_at).boxed()
    };
    let buyer = square.slowed_buyer(Arc::new(in_turn)).await;
    let retry = |_| {
        let (buyer, purchase) = (buyer.clone(), purchase(&user, &[]));
        async move { buyer.buy_again(purchase).await }
    };
    let purchases: JoinSet<_> = (0..4 * PLACES).map(retry).collect();
    for end in purchases.join_all().await {
        assert_eq!(end, Err(Failure::Unserved));
    }
}

async fn until_log_time(client: Client, time: LogTime) {
    while client.now() < time {
        sleep(Duration::from_millis(time.since(client.now()).max(50))).await;
    }
}

/// Passes on another's messages, one every three seconds of log time.
struct Drip(Arc<dyn Seller>, Client);

impl Seller for Drip {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        let client = self.1.clone();
        let hold = move |it| until_log_time(client.clone(), client.now().after(3000)).map(|()| it);
        self.0.sell(order, prompt).then(hold).boxed()
    }
}

/// The line takes 12 s, so the buyer has time to wait in it only once.
/// The line and the drip run in log time, as the window does, so a busy machine cannot help the buyer.
#[tokio::test(flavor = "multi_thread")]
async fn a_full_gateway_proves_a_lie_that_is_dripped() {
    let status = drip_to_a_full_gateway(0, OUTPUT_LEN as usize).await;
    assert_eq!(
        status,
        Some(Status::Overturned(By::Contradiction)),
        "the dripped lie has become final"
    );
}

/// Claims the truth at once. Then it drips `count` messages, in which the token at `place` is false.
async fn dripping_liar(square: &Square, place: u32, count: usize) -> Listing {
    let liar = square.rogue("liar", move |deal| async move {
        deal.claim(&deal.truth).await.unwrap();
        let say = |(start, token): (u32, &Token)| {
            Delivery::Excerpt(deal.excerpt(start, &[token ^ Token::from(start == place)]))
        };
        (0..).zip(&deal.truth).map(say).take(count).collect()
    });
    let liar = liar.await;
    let drip = Drip(square.seller(&liar), square.client.clone());
    Listing { endpoint: square.list("drip", &new_identity(), drip).endpoint, ..liar }
}

/// A buyer whose reads take 12 ms of log time each, one after another, and how many it has sent. One that is
/// given up leaves the line, as at a replica. Otherwise an election, at which all are sent again, would double it.
async fn buyer_in_line(square: &Square) -> (Buyer, Arc<AtomicUsize>) {
    let free_at = Arc::new(tokio::sync::Mutex::new(LogTime(0)));
    let asked = Arc::new(AtomicUsize::new(0));
    let (counted, client) = (asked.clone(), square.client.clone());
    let in_turn = move || {
        counted.fetch_add(1, Relaxed);
        let (free_at, client, came_at) = (free_at.clone(), client.clone(), client.now());
        async move {
            let mut free_at = free_at.lock().await;
            *free_at = came_at.max(*free_at).after(12);
            until_log_time(client, *free_at).await;
        }
        .boxed()
    };
    (square.slowed_buyer(Arc::new(in_turn)).await, asked)
}

/// What becomes of the claim of a [`dripping_liar`], while all the other places hold retries.
async fn drip_to_a_full_gateway(place: u32, count: usize) -> Option<Status> {
    let settings = GameParams { challenge_window_ms: 28_000, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    let user = square.party(PLENTY).await;
    let liar = dripping_liar(&square, place, count).await;
    let (stream, _tokens) = mpsc::unbounded_channel();
    let lie = Purchase { stream: Some(stream), ..purchase(&user, &[&liar]) };

    let (buyer, asked) = buyer_in_line(&square).await;
    let retry = |_| {
        let (buyer, user) = (buyer.clone(), user.clone());
        async move {
            loop {
                _ = buyer.buy_again(purchase(&user, &[])).await;
            }
        }
    };
    let mut purchases: JoinSet<()> = (1..PLACES).map(retry).collect();
    eventually("the line is full", async || asked.load(Relaxed) >= PLACES).await;

    let id = buyer.id(&lie);
    purchases.spawn(async move { drop(buyer.buy(lie).await) });
    until_log_time(square.client.clone(), square.client.now().after(28_000)).await;
    let is_settled = async || square.status(id).await.is_some_and(|it| it != Status::Pending);
    eventually("the claim is settled", is_settled).await;
    square.status(id).await
}

/// It hangs up after 15 s, when reads that began afresh would come too late.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_hangs_up_does_not_restart_the_look_for_its_claim() {
    assert_eq!(drip_to_a_full_gateway(0, 5).await, Some(Status::Overturned(By::Contradiction)));
}

/// The judge answers no read until the window has closed, and the false token comes after a look was due.
#[tokio::test(flavor = "multi_thread")]
async fn no_token_is_streamed_while_a_look_is_overdue_and_the_user_gets_the_claim() {
    let settings = GameParams { challenge_window_ms: 8000, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    let user = square.party(PLENTY).await;
    let liar = dripping_liar(&square, 1, OUTPUT_LEN as usize).await;
    let (stream, mut tokens) = mpsc::unbounded_channel();
    let lie = Purchase { stream: Some(stream), ..purchase(&user, &[&liar]) };
    let (answering, answers) = watch::channel(false);
    let held = move || {
        let mut answers = answers.clone();
        async move { drop(answers.wait_for(|&it| it).await) }.boxed()
    };
    let buyer = square.slowed_buyer(Arc::new(held)).await;

    let id = buyer.id(&lie);
    let answer_too_late = async {
        let is_final = async || square.status(id).await == Some(Status::Final);
        eventually("the claim is final", is_final).await;
        answering.send_replace(true);
    };
    let (bought, ()) = tokio::join!(buyer.buy(lie), answer_too_late);
    let streamed = Vec::from_iter(std::iter::from_fn(|| tokens.try_recv().ok()).flatten());
    assert_eq!(streamed, square.truth());
    assert_eq!(bought.map(|it| it.output), Ok(square.truth()));
}

/// An honest server's tokens are held back only for a time.
#[tokio::test(flavor = "multi_thread")]
async fn tokens_that_were_held_back_are_streamed_with_the_receipt() {
    let settings = GameParams { challenge_window_ms: 8000, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    let user = square.party(PLENTY).await;
    let honest = square.server("honest", |_| {}).await;
    let (asking, asked) = watch::channel(0);
    let drip = Gated(square.seller(&honest), asked);
    let honest = Listing { endpoint: square.list("gated", &user, drip).endpoint, ..honest };
    // The first read is the look's. So that is never answered, and the receipt's second word is.
    let held = move || {
        asking.send_modify(|count| *count += 1);
        if *asking.borrow() == 1 { pending().boxed() } else { async {}.boxed() }
    };
    let buyer = square.slowed_buyer(Arc::new(held)).await;
    let (stream, mut tokens) = mpsc::unbounded_channel();

    let bought = buyer.buy(Purchase { stream: Some(stream), ..purchase(&user, &[&honest]) }).await;
    assert!(bought.unwrap().signed.is_some());
    let streamed = Vec::from_iter(std::iter::from_fn(|| tokens.try_recv().ok()).flatten());
    assert_eq!(streamed, square.truth());
}

/// Passes on another's messages once the buyer has sent a read.
struct Gated(Arc<dyn Seller>, watch::Receiver<usize>);

impl Seller for Gated {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        let (seller, mut asked) = (self.0.clone(), self.1.clone());
        let open = async move {
            _ = asked.wait_for(|&count| count > 0).await;
            seller.sell(order, prompt)
        };
        open.flatten_stream().boxed()
    }
}
