//! The bill ends where the text does: at a stop string, and when a stream is abandoned.

use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream};
use axum::http::Request;
use futures::StreamExt;
use futures::future::{BoxFuture, ready};
use futures::stream::BoxStream;
use serde_json::{Value, json};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tollgate_gateway::buyer::{
    Bought, EarlyEnd, Failure, Listing, Purchase, Route, Service, StopScanner, StopStrings,
};
use tollgate_gateway::openai::Gateway;
use tollgate_model::{Replay, seeded_spelling};
use tollgate_protocol::{
    AnswerRef, BusyCause, Credits, Decline, Delivery, EndPermit, Lengths, LogTime, Order, PartyKey,
    PlacedOrder, Signed, Status, StopRule, StopText, Tariff, Task, Token, TokenKind,
};
use tollgate_server::{Finished, Job, Next, Progress, Server};
use tollgate_wire::market::Seller;
use tollgate_wire::{new_identity, random};
use tower::ServiceExt;

use crate::api::{gateway, post, post_to};
use crate::rogue::Deal;
use crate::selling::Runs;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, TARIFF, eventually, purchase, run};

const LONG: u32 = 200;
const PATIENCE: Duration = Duration::from_secs(60);

fn price(output: usize) -> Credits {
    TARIFF.price(Lengths::plain(PROMPT.len() as u32, output as u32))
}

/// A request for a long answer in letters.
fn letters(extra: Value) -> Value {
    let bias = Value::from_iter((b'a'..=b'z').map(|letter| (letter.to_string(), 100)));
    let mut body = json!({"max_tokens": LONG, "logit_bias": bias});
    body.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
    body
}

/// The parts of a response. A real server declines while its judge is slow, and the client is then told to ask again.
async fn served(gateway: &Router, body: Value) -> Vec<Value> {
    let mut parts = Vec::new();
    eventually("the request is served", async || {
        let reply = post(gateway.clone(), None, body.clone()).await;
        parts = reply.parts;
        parts.iter().filter_map(|it| it.get("error")).for_each(|error| eprintln!("{error}"));
        reply.status != 503
    })
    .await;
    parts
}

/// The whole answer's tokens, and a stop string that spans its third to its fifth.
async fn answer_and_stop(gateway: &Router) -> (Vec<Token>, String) {
    let whole = served(gateway, letters(json!({}))).await.remove(0);
    let tokens: Vec<Token> = serde_json::from_value(whole["receipt"]["tokens"].clone()).unwrap();
    assert_eq!(tokens.len(), LONG as usize);
    let stop = [2, 3, 4].map(|at| seeded_spelling(tokens[at])).concat();
    (tokens, String::from_utf8(stop).unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_token_past_a_stop_string_is_paid_for_and_the_shorter_claim_is_right() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let gateway = gateway(&square, &square.party(PLENTY).await).await;
    let (tokens, stop) = answer_and_stop(&gateway).await;

    for stream in [false, true] {
        let parts = served(&gateway, letters(json!({"stop": stop, "stream": stream}))).await;
        let text =
            String::from_iter(parts.iter().filter_map(|it| it["choices"][0]["text"].as_str()));
        assert_eq!(text.as_bytes(), [0, 1].map(|at| seeded_spelling(tokens[at])).concat());
        let last = parts.iter().find(|it| it["receipt"].is_object()).unwrap();
        assert_eq!(last["choices"][0]["finish_reason"], "stop");
        assert_eq!(last["receipt"]["tokens"], json!(tokens[..5]));

        let id = last["id"].as_str().unwrap().parse().unwrap();
        let receipt = square.client.answer(AnswerRef::Id(id)).await.unwrap().receipt;
        let claimed = square.client.transcripts_of(vec![receipt.answer]).await.remove(0);
        let (engine, alone) = run(&square.model, &claimed.task, &claimed.prompt);
        assert_eq!((receipt.output_len, receipt.root), (5, engine.commit(&alone).root));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_ended_at_a_stop_string_is_given_again_only_to_a_request_with_that_string() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let user = square.party(PLENTY).await;
    let gateway = gateway(&square, &user).await;
    let (_, stop) = answer_and_stop(&gateway).await;
    let ask = |extra| post(gateway.clone(), Some("key"), letters(extra));

    let first = ask(json!({"stop": stop})).await.parts.remove(0);
    assert_eq!(first["usage"]["completion_tokens"], 5);
    let balance = square.funds(&user).await.balance;
    let again = ask(json!({"stop": stop})).await.parts.remove(0);
    assert_eq!((&again["id"], &again["choices"]), (&first["id"], &first["choices"]));
    for other in [json!({}), json!({"stop": "12"}), json!({"stream": true})] {
        assert_eq!(ask(other).await.status, 422);
    }
    assert_eq!(square.funds(&user).await.balance, balance);
}

/// A run that makes a token only when the test says so.
struct Stepped<'a> {
    square: &'a Square,
    job: Job,
    truth: Vec<Token>,
    made: usize,
}

impl<'a> Stepped<'a> {
    fn new(square: &'a Square, job: Job) -> Self {
        let truth = run(&square.model, &job.order.task, &job.prompt).1.output().to_vec();
        Self { square, job, truth, made: 0 }
    }

    fn send(&self, from: usize) {
        self.job
            .progress
            .send(Progress::Tokens(self.truth[from..self.made].to_vec()))
            .ok()
            .unwrap();
    }

    #[allow(dead_code)]
    fn price(&self, output: usize) -> Credits {
        TARIFF.price(Lengths::of(&self.job.order.task, output as u32))
    }

    fn next(&mut self) -> Next {
        self.job.early_end.next(&self.truth[..self.made])
    }

    /// Waits for a permit, sends the tokens from `unsent` on, and ends.
    async fn end_when_permitted(&mut self, unsent: usize) {
        eventually("a permit to end", async || matches!(self.next(), Next::End(_))).await;
        let Next::End(permit) = self.next() else { panic!("it goes on") };
        self.send(unsent);
        self.job.progress.send(Progress::Shortened(permit)).ok().unwrap();
        self.finish(&Task { max_tokens: self.made as u32, ..self.job.order.task.clone() });
    }

    fn finish(&self, task: &Task) {
        let (engine, run) = run(&self.square.model, task, &self.job.prompt);
        let (output, cache_root) = (run.output().to_vec(), engine.commit(&run).cache_root);
        let mut trace = Box::new(Replay::of_run(&engine, run));
        let cache_children = trace.cache_children();
        let finished = Progress::Finished(Finished { output, cache_root, cache_children, trace });
        self.job.progress.send(finished).ok().unwrap();
    }
}

/// Reads the first event of a stream whose run has sent three tokens.
async fn begin_stream<'a>(
    square: &'a Square,
    gateway: &Router,
    runs: &mut Runs,
    key: &str,
) -> (Stepped<'a>, BodyDataStream) {
    let body = json!({"model": "tiny", "prompt": PROMPT, "max_tokens": OUTPUT_LEN, "seed": 7,
        "stream": true});
    let request = Request::post("/v1/completions").header("authorization", "Bearer sk-test");
    let request = request.header("idempotency-key", key).body(Body::from(body.to_string()));
    let response = tokio::spawn(gateway.clone().oneshot(request.unwrap()));
    let mut run = Stepped::new(square, runs.next().await);
    run.made = 3;
    run.send(0);
    let mut events = response.await.unwrap().unwrap().into_body().into_data_stream();
    events.next().await.unwrap().unwrap();
    (run, events)
}

async fn market() -> (Square, tollgate_protocol::Identity, Router, Runs) {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let gateway = gateway(&square, &user).await;
    (square, user, gateway, runs.unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_hangs_up_pays_for_the_tokens_made_by_then_and_never_gets_that_answer_again()
{
    let (square, user, gateway, mut runs) = market().await;
    let (mut run, events) = begin_stream(&square, &gateway, &mut runs, "").await;
    run.made = 5;
    drop(events);

    run.end_when_permitted(3).await;
    let id = run.job.id;
    eventually("the claim", async || square.status(id).await == Some(Status::Pending)).await;
    assert_eq!(square.funds(&user).await.balance, PLENTY - price(5));

    let again = tokio::spawn(post(gateway, None, json!({"stream": true})));
    let job = runs.next().await;
    runs.release(job);
    let parts = again.await.unwrap().parts;
    let last = parts.iter().find(|it| it["receipt"].is_object()).unwrap();
    assert_ne!(last["id"], id.to_string());
    assert_eq!(last["receipt"]["tokens"], json!(run.truth));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_choice_of_a_stream_that_never_began_is_finished_for_its_retry() {
    let (square, user, gateway, mut runs) = market().await;
    let ask = || tokio::spawn(post(gateway.clone(), None, json!({"stream": true, "n": 2})));
    let mut first = ask();
    let mut run = Stepped::new(&square, runs.next().await);
    run.made = 3;
    run.send(0);
    // The other choice fails, since each of its runs is dropped.
    let failed = loop {
        tokio::select! {
            reply = &mut first => break reply.unwrap(),
            _ = runs.next() => {}
        }
    };
    assert_eq!(failed.status, 503);
    square.client.overview().await;
    assert_eq!(run.next(), Next::Run, "the order was shortened");
    run.made = run.truth.len();
    run.send(3);
    run.finish(&run.job.order.task);
    let id = run.job.id;
    eventually("the claim", async || square.status(id).await == Some(Status::Pending)).await;

    let retry = ask();
    let other = runs.next().await;
    runs.release(other);
    let parts = retry.await.unwrap().parts;
    // Either choice may have been ordered first.
    let mut choices = parts.iter().map(|it| &it["choices"][0]);
    let last = choices.find(|it| it["receipt"].is_object() && it["id"] == id.to_string());
    assert_eq!(last.unwrap()["receipt"]["tokens"], json!(run.truth));
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(2));
}

/// Sends a request for a stream, as an SDK does if it has a `retry_count`.
fn send_stream(gateway: &Router, n: u32, retry_count: Option<u32>) -> JoinHandle<BodyDataStream> {
    let body = json!({"model": "tiny", "prompt": PROMPT, "max_tokens": OUTPUT_LEN, "seed": 7,
        "stream": true, "n": n, "logit_bias": {"97": 100}});
    let request = Request::post("/v1/completions").header("authorization", "Bearer sk-test");
    let request = retry_count
        .into_iter()
        .fold(request, |it, count| it.header("x-stainless-retry-count", count));
    let response = gateway.clone().oneshot(request.body(Body::from(body.to_string())).unwrap());
    tokio::spawn(async { response.await.unwrap().into_body().into_data_stream() })
}

async fn read_both_choices(events: &mut BodyDataStream) {
    let mut choices = std::collections::BTreeSet::new();
    while choices.len() < 2 {
        let event = events.next().await.unwrap().unwrap();
        let chunk: Option<Value> =
            event.strip_prefix(b"data: ").and_then(|it| serde_json::from_slice(it).ok());
        choices.extend(chunk.and_then(|it| it["choices"][0]["index"].as_u64()));
    }
}

async fn run_of_three<'a>(square: &'a Square, runs: &mut Runs) -> Stepped<'a> {
    let mut run = Stepped::new(square, runs.next().await);
    run.made = 3;
    run.send(0);
    run
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_of_a_try_that_ordered_nothing_ends_its_run_when_it_is_closed() {
    let square = Square::open().await;
    let mut runs = None;
    square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let user = square.party(Credits(1)).await;
    let [gateway, _] = peers(&square, &user).await.map(Gateway::router);
    let refusal = send_stream(&gateway, 1, Some(0)).await.unwrap().next().await.unwrap().unwrap();
    assert!(String::from_utf8_lossy(&refusal).contains("insufficient_quota"));
    square.client.party(square.judge.operator().clone()).issue(user.key(), PLENTY).await.unwrap();

    let retry = send_stream(&gateway, 1, Some(1));
    let mut run = run_of_three(&square, runs.as_mut().unwrap()).await;
    retry.await.unwrap().next().await.unwrap().unwrap();
    run.made = 5;
    run.end_when_permitted(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_is_closed_at_its_first_event_ends_the_run_of_every_choice() {
    let (square, _, gateway, mut runs) = market().await;
    let response = send_stream(&gateway, 2, None);
    let closed = [run_of_three(&square, &mut runs).await, run_of_three(&square, &mut runs).await];
    response.await.unwrap().next().await.unwrap().unwrap();
    for mut run in closed {
        run.end_when_permitted(3).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_choice_that_fails_in_mid_stream_ends_the_runs_of_the_others_which_nobody_can_get() {
    let (square, _, gateway, mut runs) = market().await;
    let response = send_stream(&gateway, 2, None);
    let mut run = run_of_three(&square, &mut runs).await;
    let failing = run_of_three(&square, &mut runs).await;
    let mut events = response.await.unwrap();
    read_both_choices(&mut events).await;
    drop(failing);
    let mut rest = std::pin::pin!(events.count());
    while tokio::select! { _ = &mut rest => false, _ = runs.next() => true } {}
    run.end_when_permitted(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_comes_before_a_closed_stream_is_claimed_gets_a_new_answer() {
    let (square, user, _, mut runs) = market().await;
    let [gateway, _] = peers(&square, &user).await;
    let first = send_stream(&gateway.clone().router(), 1, None);
    let mut run = run_of_three(&square, &mut runs).await;
    first.await.unwrap().next().await.unwrap().unwrap();

    let mut again = send_stream(&gateway.clone().router(), 1, None);
    let early = tokio::time::timeout(Duration::from_secs(2), &mut again).await;
    assert!(early.is_err(), "it has been sent the start of the closed stream");
    run.made = 5;
    run.end_when_permitted(3).await;
    let job = runs.next().await;
    runs.release(job);
    let last = again.await.unwrap().fold(None, async |_, event| event.ok()).await;
    assert_eq!(last.unwrap(), "data: [DONE]\n\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_after_a_closed_stream_whose_run_has_stalled_is_streamed_and_can_be_closed() {
    let (square, user, _, mut runs) = market().await;
    let [gateway, _] = peers(&square, &user).await;
    let first = send_stream(&gateway.clone().router(), 1, None);
    let _stalled = run_of_three(&square, &mut runs).await;
    first.await.unwrap().next().await.unwrap().unwrap();

    let again = send_stream(&gateway.clone().router(), 1, None);
    let mut run = run_of_three(&square, &mut runs).await;
    let events = tokio::time::timeout(PATIENCE, again).await.expect("the stream is withheld");
    let event = events.unwrap().next().await.unwrap().unwrap();
    assert!(event.starts_with(b"data: "), "the stream is withheld: {event:?}");
    run.end_when_permitted(3).await;
    let id = run.job.id;
    eventually("the claim", async || square.status(id).await.is_some()).await;
    assert_eq!(square.client.answer(AnswerRef::Id(id)).await.unwrap().receipt.output_len, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_marked_retry_of_a_closed_stream_whose_answer_was_made_whole_pays_once() {
    let (square, user, _, mut runs) = market().await;
    let [gateway, peer] = peers(&square, &user).await;
    let first = send_stream(&gateway.clone().router(), 1, Some(0));
    let mut run = run_of_three(&square, &mut runs).await;
    first.await.unwrap().next().await.unwrap().unwrap();
    eventually("a permit to end", async || matches!(run.next(), Next::End(_))).await;
    run.made = run.truth.len();
    run.send(3);

    let retry = send_stream(&peer.router(), 1, Some(1));
    // This is longer than any other request would wait for a peer.
    let early = tokio::time::timeout(Duration::from_secs(5), runs.next()).await;
    assert!(early.is_err(), "it has bought anew before the claim");
    run.finish(&run.job.order.task);
    let events = tokio::select! {
        events = retry => events.unwrap(),
        _ = runs.next() => panic!("it has bought anew"),
    };
    let last = events.fold(None, async |_, event| event.ok()).await;
    assert_eq!(last.unwrap(), "data: [DONE]\n\n");
    assert_eq!(square.client.overview().await.counts.claimed, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_choices_of_a_closed_stream_are_bought_again_all_or_none() {
    let square = Square::open().await;
    let mut runs = None;
    square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let mut runs = runs.unwrap();
    let user = square.party(PRICE.times(2) + Credits(8)).await;
    let [gateway, _] = peers(&square, &user).await;
    let first = send_stream(&gateway.clone().router(), 2, None);
    let closed = [run_of_three(&square, &mut runs).await, run_of_three(&square, &mut runs).await];
    read_both_choices(&mut first.await.unwrap()).await;
    for mut run in closed {
        run.end_when_permitted(3).await;
    }
    eventually("both are paid", async || square.client.overview().await.counts.claimed == 2).await;
    eventually("both have ended", async || gateway.requests() == 0).await;

    let mut refusal = tokio::select! {
        body = send_stream(&gateway.clone().router(), 2, None) => body.unwrap(),
        _ = runs.next() => panic!("a choice is ordered, though the balance does not cover both"),
    };
    let refusal = refusal.next().await.unwrap().unwrap();
    assert!(String::from_utf8_lossy(&refusal).contains("insufficient_quota"), "{refusal:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_that_is_stopping_is_not_settled_until_a_closed_streams_run_may_end() {
    let (square, user, _, mut runs) = market().await;
    let [gateway, _] = peers(&square, &user).await;
    let response = send_stream(&gateway.clone().router(), 1, None);
    let mut run = run_of_three(&square, &mut runs).await;
    let mut events = response.await.unwrap();
    events.next().await.unwrap().unwrap();
    gateway.wind_down();
    drop(events);
    gateway.until_settled().await;
    assert!(matches!(run.next(), Next::End(_)), "the server has no permit");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_late_close_of_a_first_try_does_not_end_its_retrys_run() {
    let (square, user, _, mut runs) = market().await;
    let [first, peer] = peers(&square, &user).await;
    let lost = send_stream(&first.clone().router(), 1, Some(0));
    let mut run = run_of_three(&square, &mut runs).await;
    let mut lost = lost.await.unwrap();
    lost.next().await.unwrap().unwrap();
    let mut retry = send_stream(&peer.router(), 1, Some(1)).await.unwrap();
    retry.next().await.unwrap().unwrap();
    drop(lost);
    first.until_settled().await;
    assert_eq!(run.next(), Next::Run, "the order was shortened");
    drop(retry);
    run.end_when_permitted(3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_with_an_idempotency_key_is_finished_for_its_retry() {
    let (square, user, gateway, mut runs) = market().await;
    let (mut run, events) = begin_stream(&square, &gateway, &mut runs, "key").await;
    drop(events);
    let retry = tokio::spawn(post(gateway, Some("key"), json!({"stream": true})));
    square.client.overview().await;
    run.made = run.truth.len();
    run.send(3);
    run.finish(&run.job.order.task);

    let parts = retry.await.unwrap().parts;
    let last = parts.iter().find(|it| it["receipt"].is_object()).unwrap();
    assert_eq!(last["receipt"]["tokens"], json!(run.truth));
    assert_eq!(run.next(), Next::Run, "the order was shortened");
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_takes_no_permit_that_would_leave_its_run_unpaid() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let server = square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let (seller, cluster) = (square.seller(&server), square.client.cluster());
    let placed = square.order(&user, &server, |_| {});
    let _sale = seller.sell(placed.clone(), PROMPT.to_vec());
    let mut run = Stepped::new(&square, runs.unwrap().next().await);
    run.made = 3;

    let permit = |order| EndPermit { order, least: 3 };
    let full = placed.order.body.clone();
    let free = Tariff { output_token: Credits::ZERO, ..TARIFF };
    let other_task = Task { stop: vec![1], ..full.task.clone() };
    for order in [
        Order { expires_at: LogTime(1), ..full.clone() },
        Order { tariff: free, ..full.clone() },
        Order { audit: true, ..full.clone() },
        Order { task: other_task, ..full.clone() },
        Order { shortened_by: 1, ..full.clone() },
    ] {
        seller.shorten(user.sign(cluster, permit(order))).await;
    }
    let sound = user.sign(cluster, permit(full));
    seller.shorten(Signed { signature: placed.order.signature, ..sound.clone() }).await;
    assert_eq!(run.next(), Next::Run);

    seller.shorten(sound.clone()).await;
    assert_eq!(run.next(), Next::End(sound.into()));
}

/// A purchase whose stop string ends at its fifth token.
async fn purchase_with_a_stop(square: &Square, server: &Listing) -> Purchase {
    let early_end = EarlyEnd {
        stop_strings: Some(Arc::new(Spelling(square.truth()[2..5].to_vec()))),
        ..EarlyEnd::default()
    };
    Purchase { early_end, ..purchase(&square.party(PLENTY).await, &[server]) }
}

/// A link to a server that loses so many calls of `shorten`.
struct Lossy(Arc<dyn Seller>, AtomicI64);

impl Seller for Lossy {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        self.0.sell(order, prompt)
    }

    fn shorten(&self, permit: Signed<EndPermit>) -> BoxFuture<'static, bool> {
        if self.1.fetch_sub(1, Relaxed) > 0 {
            Box::pin(ready(false))
        } else {
            self.0.shorten(permit)
        }
    }
}

fn losing(square: &Square, server: &Listing, calls: i64) -> Listing {
    let link = square.list("lossy", &new_identity(), Lossy(square.seller(server), calls.into()));
    Listing { server: server.server, ..link }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_bill_ends_at_a_stop_string_though_the_server_never_hears_from_the_buyer_again() {
    let square = Square::open().await;
    let server = square.server("server", |_| {}).await;
    let purchase = purchase_with_a_stop(&square, &losing(&square, &server, i64::MAX)).await;
    let bought = square.buyer.buy(Purchase { retry_for: PATIENCE, ..purchase }).await.unwrap();
    assert_eq!((&bought.output[..], bought.receipt.price), (&square.truth()[..5], price(5)));
}

/// Makes `purchase`, and hangs up after its first tokens.
async fn hang_up(square: &Square, mut purchase: Purchase) -> Result<Bought, Failure> {
    let (stream, mut tokens) = mpsc::unbounded_channel();
    let (abandon, is_abandoned) = watch::channel(false);
    purchase.stream = Some(stream);
    purchase.early_end.is_abandoned = Some(is_abandoned);
    purchase.retry_for = PATIENCE;
    let leave = async { abandon.send_replace(tokens.recv().await.is_some()) };
    tokio::join!(square.buyer.buy(purchase), leave).0
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hang_up_ends_an_audited_run_while_the_disk_hangs() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let server = square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let _auditor = square.auditor().await;
    let (store, is_hung) = crate::stores::hanging_store(false);
    let buyer = square.new_buyer().with_store(store, Vec::new);
    let (stream, mut tokens) = mpsc::unbounded_channel();
    let (abandon, is_abandoned) = watch::channel(false);
    let mut purchase = purchase(&user, &[&server]);
    purchase.stream = Some(stream);
    purchase.audit = Some(PATIENCE);
    purchase.early_end.is_abandoned = Some(is_abandoned);
    purchase.retry_for = PATIENCE;
    let plot = async {
        let mut run = run_of_three(&square, runs.as_mut().unwrap()).await;
        tokens.recv().await.unwrap();
        is_hung.send_replace(true);
        run.made = 5;
        run.send(3);
        eventually("a write hangs", async || is_hung.receiver_count() > 0).await;
        abandon.send_replace(true);
        eventually("a permit to end", async || matches!(run.next(), Next::End(_))).await;
    };
    tokio::select! {
        () = plot => {}
        bought = buyer.buy(purchase) => panic!("{bought:?}"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hang_up_is_repeated_until_the_server_has_heard_it() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let server = square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let running = async {
        let mut run = Stepped::new(&square, runs.unwrap().next().await);
        run.made = 3;
        run.send(0);
        run.end_when_permitted(3).await;
    };
    let buying = hang_up(&square, purchase(&user, &[&losing(&square, &server, 2)]));
    assert_eq!(tokio::join!(buying, running).0.unwrap().receipt.price, price(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_at_a_new_price_can_end_the_sale_that_it_joins_and_pays_the_old_one() {
    let square = Square::open().await;
    let provider = square.provider("server").await;
    let mut config = square.config(&provider);
    let mut runs = Runs::hold(&mut config);
    let server = Server::open(config, vec![provider.clone()]).await.unwrap();
    let listing = square.list("server", &provider.identity, server.clone());
    let (user, nonce) = (square.party(PLENTY).await, random());
    let salt = user.salt(square.client.cluster(), nonce);
    let first = square.order(&user, &listing, |it| (it.nonce, it.task.salt) = (nonce, salt));
    drop(server.sell(first, PROMPT.to_vec()));
    let mut run = Stepped::new(&square, runs.next().await);
    run.made = 3;
    run.send(0);

    let dearer = Listing { tariff: Tariff { output_token: Credits(9), ..TARIFF }, ..listing };
    server.reprice(dearer.tariff);
    eventually("the new price", async || square.buyer.probe(&dearer).await).await;
    let retry = hang_up(&square, Purchase { nonce, ..purchase(&user, &[&dearer]) });
    assert_eq!(tokio::join!(retry, run.end_when_permitted(3)).0.unwrap().receipt.price, price(3));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_ends_before_or_after_the_stop_string_is_unpaid_and_the_next_one_serves() {
    let square = Square::open().await;
    let mut servers = vec![];
    for length in [5, 1, 4, 6, OUTPUT_LEN as usize] {
        let script = move |deal: Deal| async move {
            let output = &deal.truth[..length];
            let receipt = deal.claim_as_stopped(output).await.or(deal.claim(output).await);
            [deal.says(output)].into_iter().chain(receipt.map(Delivery::Receipt)).collect()
        };
        servers.push(square.rogue(&format!("ends-at-{length}"), script).await);
    }
    let honest = servers.remove(0);
    for server in servers {
        for (fits_balance, is_retry) in [(false, false), (false, true), (true, false), (true, true)]
        {
            let mut purchase = purchase_with_a_stop(&square, &server).await;
            purchase.early_end.fits_balance = fits_balance;
            purchase.servers.push(honest.clone());
            let user = purchase.user.clone();
            let ratings = Arc::default();
            let bought = match is_retry {
                true => square.buyer.buy_again(rated(purchase, &ratings)).await,
                false => square.buyer.buy(rated(purchase, &ratings)).await,
            };
            assert_eq!(bought.unwrap().server, honest.server);
            assert_eq!(*ratings.lock().unwrap(), [Service::Failed, Service::Sold]);
            assert_eq!(square.funds(&user).await.balance, PLENTY - price(5));
        }
    }
}

/// The stop string that these tokens spell, where each token has a character of its own.
#[derive(Debug)]
struct Spelling(Vec<Token>);

impl StopStrings for Spelling {
    fn rule(&self) -> Option<Arc<StopRule>> {
        let letters = Vec::from_iter(('a'..).take(512).map(String::from));
        let text = StopText::plain([self.0.iter().map(|&it| &*letters[it as usize]).collect()]);
        StopRule::compile(&text, 512, |it| (TokenKind::Text, letters[it as usize].as_bytes()))
            .map(Arc::new)
    }

    fn scanner(&self) -> StopScanner {
        let mut scanner = self.rule().unwrap().scanner();
        Box::new(move |token| scanner.push(token))
    }
}

pub struct Rated(Vec<Listing>, Arc<Mutex<Vec<Service>>>);

impl Route for Rated {
    fn next(&self, tried: &[PartyKey]) -> Option<Listing> {
        Route::next(&self.0, tried)
    }

    fn shun(&mut self, _: PartyKey) -> bool {
        false
    }

    fn ended(&self, _: PartyKey, service: Service, _: Duration) {
        self.1.lock().unwrap().push(service);
    }
}

/// The same, for a request whose rule would be too large.
#[derive(Debug)]
struct Unruled(Spelling);

impl StopStrings for Unruled {
    fn rule(&self) -> Option<Arc<StopRule>> {
        None
    }

    fn scanner(&self) -> StopScanner {
        self.0.scanner()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_runs_far_past_a_stop_string_is_rated_as_failed() {
    let square = Square::open().await;
    // Its order does not have the string. So it is at fault only once it has had a permit, and 2 s to act on that.
    let server = square.rogue("deaf", async |mut deal| {
        deal.send(deal.says(&deal.truth[..2]));
        deal.permitted_len().await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        deal.sell_from(2).await;
        std::future::pending().await
    });
    let server = server.await;
    let (user, ratings) = (square.party(PLENTY).await, Arc::default());
    for max_tokens in [OUTPUT_LEN, LONG] {
        let stop = Unruled(Spelling(square.truth()[..1].to_vec()));
        let early_end = EarlyEnd { stop_strings: Some(Arc::new(stop)), ..EarlyEnd::default() };
        let purchase = Purchase { early_end, max_tokens, ..purchase(&user, &[&server]) };
        square.buyer.buy(rated(purchase, &ratings)).await.unwrap();
    }
    assert_eq!(*ratings.lock().unwrap(), [Service::Sold, Service::Failed]);
}

pub fn rated(purchase: Purchase, ratings: &Arc<Mutex<Vec<Service>>>) -> Purchase<Rated> {
    Purchase {
        servers: Rated(purchase.servers, ratings.clone()),
        early_end: purchase.early_end,
        retry_for: Duration::ZERO,
        logprobs: None,
        stream: None,
        audit: None,
        user: purchase.user,
        nonce: purchase.nonce,
        prompt: purchase.prompt,
        steering: purchase.steering,
        sampling: purchase.sampling,
        stop: purchase.stop,
        max_tokens: purchase.max_tokens,
    }
}

/// Each call has its own server, so only the gateway knows that the two share a balance.
#[tokio::test(flavor = "multi_thread")]
async fn a_chat_with_no_limit_takes_credits_as_it_grows_and_ends_at_the_last_free_one() {
    let square = Square::open().await;
    let mut runs = Vec::new();
    for name in ["first", "second"] {
        square.server(name, |config| runs.push(Runs::hold(config))).await;
    }
    let user = square.party(PRICE + Credits(1400)).await;
    let gateway = gateway(&square, &user).await;
    let stated =
        tokio::spawn(post(gateway.clone(), None, json!({"provider": {"only": ["first"]}})));
    let held = runs[0].next().await;

    let chat = json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}], "ignore_eos": true,
        "provider": {"only": ["second"]}});
    let reply = tokio::spawn(post_to(gateway, "/v1/chat/completions", None, chat));
    let mut run = Stepped::new(&square, runs[1].next().await);
    let affordable = (1400 - run.job.prompt.len()) / 2;
    run.made = affordable - 1;
    run.send(0);
    run.made = affordable;
    // It has leapt past what the server holds for it, and so waits until that has caught up.
    run.end_when_permitted(affordable - 1).await;
    let body = reply.await.unwrap().parts.remove(0);
    assert_eq!(body["usage"]["completion_tokens"], affordable, "{body}");
    assert_eq!(body["choices"][0]["finish_reason"], "length");

    runs[0].release(held);
    assert_eq!(stated.await.unwrap().status, 200);
    assert!(square.funds(&user).await.balance < TARIFF.output_token);
}

fn chat_with_no_limit(stream: bool) -> Value {
    json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}], "ignore_eos": true,
        "stream": stream, "provider": {"only": ["second", "third"]}})
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_whose_run_passes_its_last_credit_and_fails_is_finished_by_the_next_run() {
    let square = Square::open().await;
    let mut runs = Vec::new();
    for name in ["first", "second", "third"] {
        square.server(name, |config| runs.push(Runs::hold(config))).await;
    }
    let gateway = gateway(&square, &square.party(PRICE + Credits(1400)).await).await;
    tokio::spawn(post(gateway.clone(), None, json!({"provider": {"only": ["first"]}})));
    let _held = runs[0].next().await;

    let mut reply =
        tokio::spawn(post_to(gateway, "/v1/chat/completions", None, chat_with_no_limit(true)));
    let [_, second, third] = &mut runs[..] else { unreachable!() };
    let (job, other) = tokio::select! {
        job = second.next() => (job, third),
        job = third.next() => (job, second),
    };
    let mut run = Stepped::new(&square, job);
    let affordable = (1400 - run.job.prompt.len()) / 2;
    run.made = affordable - 1;
    run.send(0);
    run.made = affordable;
    let ends_here = async || matches!(run.next(), Next::End(_));
    eventually("the order is shortened to the last affordable token", ends_here).await;
    run.made = affordable + 1;
    run.send(affordable - 1);
    let truth = run.truth.clone();
    drop(run);
    let again = tokio::select! {
        job = other.next() => job,
        reply = &mut reply => panic!("it has ended with {:?}", reply.unwrap().parts.last()),
    };
    other.release(again);

    let parts = reply.await.unwrap().parts;
    assert_eq!(parts.last().unwrap(), "[DONE]");
    let last = parts.iter().find(|it| it["receipt"].is_object()).unwrap();
    assert_eq!(last["receipt"]["tokens"], json!(truth[..affordable]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_gets_the_answer_that_ended_at_the_last_credit_though_more_have_come_since() {
    let square = Square::open().await;
    for name in ["second", "third"] {
        square.server(name, |_| {}).await;
    }
    for stream in [false, true] {
        let user = square.party(Credits(400)).await;
        let gateway = gateway(&square, &user).await;
        let ask = async || {
            let chat = chat_with_no_limit(stream);
            let reply = post_to(gateway.clone(), "/v1/chat/completions", Some("key"), chat).await;
            assert_eq!(reply.status, 200, "{:?}", reply.parts);
            let last = reply.parts.iter().find(|it| it["receipt"].is_object()).unwrap();
            assert_eq!(last["choices"][0]["finish_reason"], "length");
            (last["id"].clone(), last["receipt"]["tokens"].clone())
        };
        let first = ask().await;
        let operator = square.client.party(square.judge.operator().clone());
        operator.issue(user.key(), PLENTY).await.unwrap();
        let balance = square.funds(&user).await.balance;
        assert_eq!(ask().await, first);
        assert_eq!(square.funds(&user).await.balance, balance);
    }
}

/// Two gateways that share their books.
async fn peers(square: &Square, user: &tollgate_protocol::Identity) -> [Arc<Gateway>; 2] {
    let open = async || crate::hostile::peer(square, &[("sk-test", user)]).await;
    [open().await, open().await]
}

/// An SDK's try at a streamed chat with a seed, no key and no limit.
async fn try_chat(gateway: Router, retry_count: u32) -> BodyDataStream {
    let mut body = chat_with_no_limit(true);
    body["seed"] = 7.into();
    let request = Request::post("/v1/chat/completions").header("authorization", "Bearer sk-test");
    let request = request.header("x-stainless-retry-count", retry_count);
    let response = gateway.oneshot(request.body(Body::from(body.to_string())).unwrap());
    response.await.unwrap().into_body().into_data_stream()
}

/// The stream of its first try, after its first event.
async fn begin_chat(gateway: Router) -> BodyDataStream {
    let mut events = try_chat(gateway, 0).await;
    events.next().await.unwrap().unwrap();
    events
}

/// The event of its retry that has the receipt.
async fn retry_chat(gateway: Arc<Gateway>) -> Value {
    let events: Vec<_> = try_chat(gateway.router(), 1).await.map(Result::unwrap).collect().await;
    let parse = |event: &[u8]| serde_json::from_slice::<Value>(event.strip_prefix(b"data: ")?).ok();
    events.iter().filter_map(|it| parse(it)).find(|it| it["receipt"].is_object()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_with_no_key_that_ended_at_the_last_credit_is_paid_once_though_more_have_come() {
    let square = Square::open().await;
    for name in ["second", "third"] {
        square.server(name, |_| {}).await;
    }
    for retried_at in 0..2 {
        let user = square.party(Credits(400)).await;
        let gateways = peers(&square, &user).await;
        let events = begin_chat(gateways[0].clone().router()).await;
        eventually("the purchase ends", async || gateways[0].requests() == 0).await;
        drop(events);
        let operator = square.client.party(square.judge.operator().clone());
        operator.issue(user.key(), Credits(800)).await.unwrap();
        let balance = square.funds(&user).await.balance;
        let last = retry_chat(gateways[retried_at].clone()).await;
        assert_eq!(last["choices"][0]["finish_reason"], "length");
        assert_eq!(square.funds(&user).await.balance, balance, "the retry has paid again");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chat_with_no_limit_that_its_reader_cut_short_is_not_given_out_by_a_peer_gateway() {
    retry_a_cut_chat_at_a_peer(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chat_that_was_cut_short_is_not_given_out_though_its_hang_up_could_not_be_noted() {
    retry_a_cut_chat_at_a_peer(false).await;
}

async fn retry_a_cut_chat_at_a_peer(is_noted: bool) {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(Credits(400)).await, Vec::new());
    for name in ["second", "third"] {
        square.server(name, |config| runs.push(Runs::hold(config))).await;
    }
    let [second, third] = &mut runs[..] else { unreachable!() };
    let [first, peer] = peers(&square, &user).await;
    let events = tokio::spawn(begin_chat(first.clone().router()));
    let job = tokio::select! { job = second.next() => job, job = third.next() => job };
    let mut run = Stepped::new(&square, job);
    run.made = 30;
    run.send(0);
    let events = events.await.unwrap();
    if !is_noted {
        first.books().close();
    }
    drop(events);
    run.end_when_permitted(30).await;
    eventually("the purchase has ended", async || first.requests() == 0).await;

    let serve_again = async {
        let job = tokio::select! { job = second.next() => job, job = third.next() => job };
        second.release(job);
        std::future::pending().await
    };
    let last = tokio::select! { last = retry_chat(peer) => last, never = serve_again => never };
    assert_ne!(last["id"], run.job.id.to_string());
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "tokens past the hang-up are billed")]
async fn a_server_that_ignores_a_hang_up_is_not_paid_past_it() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let server = square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let running = async {
        let mut run = Stepped::new(&square, runs.unwrap().next().await);
        run.made = 3;
        run.send(0);
        eventually("a permit to end", async || matches!(run.next(), Next::End(_))).await;
        run.made = run.truth.len();
        run.send(3);
        run.finish(&run.job.order.task);
    };
    _ = tokio::join!(hang_up(&square, purchase(&user, &[&server])), running);
    let balance = square.funds(&user).await.balance;
    assert!(balance >= PLENTY - price(3), "tokens past the hang-up are billed");
}

/// Asks again while a slow judge is in the way.
async fn until_served(gateway: &Router, key: &str, extra: Value) -> u16 {
    let mut status = 0;
    eventually("the request is served", async || {
        status = post(gateway.clone(), Some(key), extra.clone()).await.status;
        status != 503
    })
    .await;
    status
}

/// The status of a request with no length limit, whose key has bought an answer that ended at a stop string.
async fn reuse_key_without_stop(is_at_another_gateway: bool) -> u16 {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let user = square.party(PLENTY).await;
    let first = gateway(&square, &user).await;
    let request =
        |stop: &[&str]| json!({"max_tokens": Value::Null, "logit_bias": {"97": 100}, "stop": stop});
    for _retry in 0..2 {
        assert_eq!(until_served(&first, "key", request(&["aaaaa"])).await, 200);
    }
    let second = if is_at_another_gateway { gateway(&square, &user).await } else { first };
    until_served(&second, "key", request(&[])).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_is_reused_without_its_stop_string_is_refused_even_with_no_length_limit() {
    assert_eq!(reuse_key_without_stop(false).await, 422);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_with_other_books_refuses_a_key_that_is_reused_without_its_stop_string() {
    assert_eq!(reuse_key_without_stop(true).await, 422, "the short answer is given out as whole");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_gives_way_is_no_failure_of_its_server_unless_its_limit_was_stated() {
    let square = Square::open().await;
    let server = square.rogue("crowded", async |deal| {
        vec![deal.says(&deal.truth[..1]), Delivery::Declined(Decline::busy(BusyCause::Sales, 250))]
    });
    let server = server.await;
    let user = square.party(PLENTY).await;
    let ratings = Arc::default();
    for max_tokens in [square.manifest.context - PROMPT.len() as u32, OUTPUT_LEN] {
        let purchase =
            Purchase { max_tokens, stop: vec![square.truth()[2]], ..purchase(&user, &[&server]) };
        square.buyer.buy(rated(purchase, &ratings)).await.unwrap_err();
    }
    assert_eq!(*ratings.lock().unwrap(), [Service::Declined, Service::Failed]);
}

/// A string of one token, which this answer has only in its reasoning.
#[derive(Debug)]
struct InReasoning(Token);

impl StopStrings for InReasoning {
    fn rule(&self) -> Option<Arc<StopRule>> {
        Spelling(vec![511]).rule()
    }

    fn scanner(&self) -> StopScanner {
        Box::new(|_| false)
    }

    fn ended_earlier_run(&self, tokens: &[Token]) -> bool {
        tokens.last() == Some(&self.0)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_finds_the_answer_of_a_release_that_made_a_stop_token_of_its_stop_string() {
    let square = Square::open().await;
    let [_, other, last] = square.truth()[..3] else { unreachable!() };
    let asked = purchase(&square.party(PLENTY).await, &[&square.plain_server("server").await]);
    let earlier = Purchase { stop: vec![last], retry_for: PATIENCE, ..asked.clone() };
    let receipt = square.buyer.buy(earlier).await.unwrap().receipt;
    for (stop, expected) in [(last, Some(receipt)), (other, None)] {
        let mut retry = asked.clone();
        retry.early_end.stop_strings = Some(Arc::new(InReasoning(stop)));
        assert_eq!(square.buyer.buy_again(retry).await.ok().map(|it| it.receipt), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_runs_no_order_that_its_stop_rule_would_not_let_it_claim() {
    let square = Square::open().await;
    let server = square.server("server", |_| {}).await;
    let user = square.party(PLENTY).await;
    let [sound, other] = [1, 2].map(|token| Spelling(vec![token]).rule());
    let text = StopText::plain(["a".into()]);
    let partial = StopRule::compile(&text, 256, |_| (TokenKind::Text, b"b")).map(Arc::new);
    for (sealed, sent) in [(&sound, &None), (&sound, &other), (&None, &sound), (&partial, &partial)]
    {
        let seal =
            |it: &mut Order| it.stop_seal = sealed.as_ref().map(|rule| rule.seal(it.task.salt));
        let placed = PlacedOrder { stop_rule: sent.clone(), ..square.order(&user, &server, seal) };
        let first = square.seller(&server).sell(placed, PROMPT.to_vec()).next().await;
        assert!(matches!(first, Some(Delivery::Declined(Decline::Refused(_)))), "{first:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the short answer is given out as whole")]
async fn a_key_of_an_earlier_release_that_is_reused_without_its_stop_string_is_refused() {
    let square = Square::open().await;
    let mut earlier = purchase_with_a_stop(&square, &square.server("server", |_| {}).await).await;
    earlier.retry_for = PATIENCE;
    let user = earlier.user.clone();
    earlier.nonce = tollgate_gateway::openai::earlier_keyed_nonce(&user, b"key");
    earlier.max_tokens = 16;
    square.buyer.buy(earlier).await.unwrap();
    let request = json!({"max_tokens": Value::Null, "ignore_eos": true});
    let status = until_served(&gateway(&square, &user).await, "key", request).await;
    assert_ne!(status, 200, "the short answer is given out as whole");
}

/// A server that hears no permit, and whose link may break as one is sent.
struct Deaf {
    server: Arc<dyn Seller>,
    breaks_link: bool,
    is_cut: watch::Sender<bool>,
}

impl Seller for Deaf {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        let mut is_cut = self.is_cut.subscribe();
        let cut = async move { _ = is_cut.wait_for(|&it| it).await };
        self.server.sell(order, prompt).take_until(cut).boxed()
    }

    fn shorten(&self, _: Signed<EndPermit>) -> BoxFuture<'static, bool> {
        self.is_cut.send_replace(self.breaks_link);
        Box::pin(ready(false))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_stream_whose_server_is_cut_off_is_paid_for_as_far_as_it_was_delivered() {
    for breaks_link in [true, false] {
        let square = Square::open().await;
        let user = square.party(PLENTY).await;
        let mut runs = None;
        let server = square.server("server", |config| runs = Some(Runs::hold(config))).await;
        let deaf = Deaf { server: square.seller(&server), breaks_link, is_cut: <_>::default() };
        square.endpoints.set(&server.endpoint, Arc::new(deaf));
        let [gateway, _] = peers(&square, &user).await;
        let stream = send_stream(&gateway.clone().router(), 1, None);
        let mut run = run_of_three(&square, runs.as_mut().unwrap()).await;
        let mut events = stream.await.unwrap();
        events.next().await.unwrap().unwrap();
        square.plain_server("other").await;
        eventually("both servers answer", async || gateway.servers() == 2).await;
        drop(events);
        eventually("a claim", async || square.status(run.job.id).await.is_some()).await;

        run.made = run.truth.len();
        run.send(3);
        run.finish(&run.job.order.task);
        run.job.progress.closed().await;
        assert_eq!(PLENTY - square.funds(&user).await.balance, run.price(3));
    }
}
