//! The bill ends where the text does: at a stop string, and when a stream is abandoned.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream};
use axum::http::Request;
use futures::StreamExt;
use serde_json::{Value, json};
use tokio::time::Instant;
use tollgate_gateway::buyer::{
    EarlyEnd, Listing, Purchase, Route, Service, StopScanner, StopStrings,
};
use tollgate_gateway::openai::Gateway;
use tollgate_model::{Replay, seeded_spelling};
use tollgate_protocol::{
    AnswerRef, Credits, Delivery, Lengths, LogTime, Order, PartyKey, Status, Task, Token,
};
use tollgate_server::{Finished, Job, Next, Progress};
use tower::ServiceExt;

use crate::api::{gateway, post, post_to};
use crate::selling::Runs;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, TARIFF, eventually, purchase, run};

const LONG: u32 = 200;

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

/// The whole answer's tokens, and a stop string that spans its third to its fifth.
async fn answer_and_stop(gateway: &Router) -> (Vec<Token>, String) {
    let whole = post(gateway.clone(), None, letters(json!({}))).await.parts.remove(0);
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
        let reply = post(gateway.clone(), None, letters(json!({"stop": stop, "stream": stream})));
        let parts = reply.await.parts;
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

    /// Time stands still for it, so no wait runs out.
    fn next(&mut self, now: Instant) -> Next {
        let spellings = self.square.model.weights().spellings();
        self.job.early_end.next(spellings, &self.truth[..self.made], now)
    }

    async fn until_not(&mut self, next: Next, now: Instant) -> Next {
        eventually("the order is shortened", async || self.next(now) != next).await;
        self.next(now)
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

    let now = Instant::now();
    assert_eq!(run.until_not(Next::Run, now).await, Next::Wait);
    run.send(3);
    let Next::End(order) = run.until_not(Next::Wait, now).await else { panic!("it runs on") };
    let task = order.body.task.clone();
    run.job.progress.send(Progress::Shortened(order)).ok().unwrap();
    run.finish(&task);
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
    assert_eq!(run.next(Instant::now()), Next::Run, "the order was shortened");
    run.made = run.truth.len();
    run.send(3);
    run.finish(&run.job.order.task);
    let id = run.job.id;
    eventually("the claim", async || square.status(id).await == Some(Status::Pending)).await;

    let retry = ask();
    let other = runs.next().await;
    runs.release(other);
    let parts = retry.await.unwrap().parts;
    let last = parts.iter().find(|it| it["receipt"].is_object() && it["id"] == id.to_string());
    assert_eq!(last.unwrap()["receipt"]["tokens"], json!(run.truth));
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(2));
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
    assert_eq!(run.next(Instant::now()), Next::Run, "the order was shortened");
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_takes_no_shorter_order_that_would_leave_its_run_unpaid() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(PLENTY).await, None);
    let server = square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let (seller, cluster) = (square.seller(&server), square.client.cluster());
    let placed = square.order(&user, &server, |_| {});
    let _sale = seller.sell(placed.clone(), PROMPT.to_vec());
    let mut run = Stepped::new(&square, runs.unwrap().next().await);
    run.made = 3;

    let short = placed.order.body.shortened_to(3).unwrap();
    let free = tollgate_protocol::Tariff { output_token: Credits::ZERO, ..TARIFF };
    let other_task = Task { stop: vec![1], ..short.task.clone() };
    for order in [
        Order { expires_at: LogTime(1), ..short.clone() },
        Order { tariff: free, ..short.clone() },
        Order { audit: true, ..short.clone() },
        Order { task: other_task, ..short.clone() },
        Order { shortened_by: 0, ..short.clone() },
    ] {
        seller.shorten(user.sign(cluster, order)).await;
    }
    seller.shorten(tollgate_protocol::Signed { body: short.clone(), ..placed.order }).await;
    assert_eq!(run.next(Instant::now()), Next::Run);

    let short = user.sign(cluster, short);
    seller.shorten(short.clone()).await;
    assert_eq!(run.next(Instant::now()), Next::End(short.into()));
}

/// Fires at the first token.
#[derive(Debug)]
struct AtOnce {
    is_visible: bool,
}

impl StopStrings for AtOnce {
    fn bytes(&self) -> Vec<Vec<u8>> {
        (0..16).map(|byte| vec![byte]).collect()
    }

    fn scanner(&self) -> StopScanner {
        Box::new(|_| true)
    }

    fn is_visible_in(&self, _: &[Token]) -> bool {
        self.is_visible
    }
}

struct Rated(Listing, Arc<Mutex<Vec<Service>>>);

impl Route for Rated {
    fn next(&self, tried: &[PartyKey]) -> Option<Listing> {
        tried.is_empty().then(|| self.0.clone())
    }

    fn shun(&mut self, _: PartyKey) -> bool {
        false
    }

    fn ended(&self, _: PartyKey, service: Service, _: Duration) {
        self.1.lock().unwrap().push(service);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_runs_far_past_a_stop_string_is_rated_as_failed() {
    let square = Square::open().await;
    let server = square.rogue("deaf", async |deal| {
        vec![deal.says(&deal.truth), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
    });
    let (server, user, ratings) = (server.await, square.party(PLENTY).await, Arc::default());
    for (max_tokens, is_visible) in [(OUTPUT_LEN, true), (LONG, true), (LONG, false)] {
        let Purchase { user, nonce, prompt, steering, sampling, stop, .. } = purchase(&user, &[]);
        let purchase = Purchase {
            early_end: EarlyEnd {
                stop_strings: Some(Arc::new(AtOnce { is_visible })),
                ..EarlyEnd::default()
            },
            servers: Rated(server.clone(), Arc::clone(&ratings)),
            retry_for: Duration::ZERO,
            logprobs: None,
            stream: None,
            audit: None,
            user,
            nonce,
            prompt,
            steering,
            sampling,
            stop,
            max_tokens,
        };
        square.buyer.buy(purchase).await.unwrap();
    }
    assert_eq!(*ratings.lock().unwrap(), [Service::Sold, Service::Failed, Service::Sold]);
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
    let ends_here = async || matches!(run.next(Instant::now()), Next::End(_));
    eventually("the order is shortened to the last affordable token", ends_here).await;
    let Next::End(order) = run.next(Instant::now()) else { panic!("it goes on") };
    run.send(affordable - 1);
    run.job.progress.send(Progress::Shortened(order.clone())).ok().unwrap();
    run.finish(&order.body.task);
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
    let ends_here = async || matches!(run.next(Instant::now()), Next::End(_));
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

/// Two gateways that share a cache.
async fn peers(square: &Square, user: &tollgate_protocol::Identity) -> [Arc<Gateway>; 2] {
    let open = async |name| {
        let gateway = crate::hostile::gateway(square, &[("sk-test", user)]).await;
        gateway.remember_in(square.dir.path().join("gateways").join(name)).unwrap();
        gateway
    };
    [open("first").await, open("second").await]
}

/// The stream of a chat with no key and no limit, after its first event.
async fn begin_chat(gateway: Router) -> BodyDataStream {
    let request = Request::post("/v1/chat/completions").header("authorization", "Bearer sk-test");
    let request = request.body(Body::from(chat_with_no_limit(true).to_string())).unwrap();
    let mut events = gateway.oneshot(request).await.unwrap().into_body().into_data_stream();
    events.next().await.unwrap().unwrap();
    events
}

/// Sends that chat again, once the first gateway has left it for a retry. Gives its last event.
async fn retry_chat(square: &Square, gateway: Arc<Gateway>) -> Value {
    let folder = square.dir.path().join("gateways/first");
    let is_free = |file: std::fs::DirEntry| {
        file.path().extension().is_none()
            && std::fs::File::open(file.path()).is_ok_and(|it| it.try_lock_shared().is_ok())
    };
    eventually("it is left", async || folder.read_dir().unwrap().flatten().any(is_free)).await;
    let reply = post_to(gateway.router(), "/v1/chat/completions", None, chat_with_no_limit(true));
    reply.await.parts.into_iter().find(|it| it["receipt"].is_object()).unwrap()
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
        let last = retry_chat(&square, gateways[retried_at].clone()).await;
        assert_eq!(last["choices"][0]["finish_reason"], "length");
        assert_eq!(square.funds(&user).await.balance, balance, "the retry has paid again");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_chat_with_no_limit_that_its_reader_cut_short_is_not_given_out_by_a_peer_gateway() {
    let square = Square::open().await;
    let (user, mut runs) = (square.party(Credits(400)).await, Vec::new());
    for name in ["second", "third"] {
        square.server(name, |config| runs.push(Runs::hold(config))).await;
    }
    let [second, third] = &mut runs[..] else { unreachable!() };
    let [first, peer] = peers(&square, &user).await;
    let events = tokio::spawn(begin_chat(first.router()));
    let job = tokio::select! { job = second.next() => job, job = third.next() => job };
    let mut run = Stepped::new(&square, job);
    run.made = 30;
    run.send(0);
    drop(events.await.unwrap());
    let Next::End(order) = run.until_not(Next::Run, Instant::now()).await else {
        panic!("it runs on")
    };
    run.job.progress.send(Progress::Shortened(order.clone())).ok().unwrap();
    run.finish(&order.body.task);

    let serve_again = async {
        let job = tokio::select! { job = second.next() => job, job = third.next() => job };
        second.release(job);
        std::future::pending().await
    };
    let last =
        tokio::select! { last = retry_chat(&square, peer) => last, never = serve_again => never };
    assert_ne!(last["id"], run.job.id.to_string());
}
