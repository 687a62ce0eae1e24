//! What a retry gets besides its answer's text, and what a request does while it waits.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, BodyDataStream};
use axum::http::Request;
use futures::StreamExt;
use futures::future::join_all;
use serde_json::json;
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;
use tollgate_gateway::books::{Sql, params};
use tollgate_protocol::{BusyCause, Decline, Delivery, Equivocation, Transaction};
use tower::ServiceExt;

use crate::hostile::{gateway, peer, post, send};
use crate::square::{PLENTY, PRICE, Square, eventually};

/// Shorter than the silence at which nginx cuts a connection, and than any wait at which a gateway gives a purchase up.
const PATIENCE: Duration = Duration::from_secs(55);

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_keeps_its_log_probabilities_or_fails() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let user = square.party(PLENTY).await;
    let users = [("sk", &user)];
    let ask = async |api, rivals| {
        post(api, "sk", Some("key"), json!({"logprobs": rivals, "echo": true})).await
    };
    let (status, first) = ask(peer(&square, &users).await.router(), 2).await;
    assert!(status == 200 && first["choices"][0]["logprobs"].is_object(), "{first}");
    let next = peer(&square, &users).await.router();
    assert_eq!(ask(next.clone(), 2).await.1["choices"], first["choices"]);

    let with_other_books = gateway(&square, &users).await.router();
    for (api, rivals) in [(next, 5), (with_other_books, 2)] {
        let (status, body) = ask(api, rivals).await;
        assert_eq!((status, &body["error"]["code"]), (410, &json!("logprobs_lost")));
    }
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

async fn begin_stream(api: Router, api_key: &str, route: &str) -> BodyDataStream {
    let hi = json!([{"role": "user", "content": route}]);
    let mut body = match route {
        "completions" => json!({"prompt": "hi", "max_tokens": 4, "n": 2}),
        "responses" => json!({"input": hi, "max_output_tokens": 16}),
        _ => json!({"messages": hi, "max_tokens": 4}),
    };
    body["model"] = "tiny".into();
    body["stream"] = true.into();
    let request =
        Request::post(format!("/v1/{route}")).header("authorization", format!("Bearer {api_key}"));
    let request = request.header("x-stainless-retry-count", 0).body(Body::from(body.to_string()));
    let response =
        timeout(PATIENCE, api.oneshot(request.unwrap())).await.expect("no byte has come").unwrap();
    assert_eq!(response.headers()["content-type"], "text/event-stream");
    response.into_body().into_data_stream()
}

async fn text_of(events: BodyDataStream) -> String {
    events.map(|it| String::from_utf8(it.unwrap().into()).unwrap()).collect().await
}

/// The server is full until it opens. It then serves one user, and hangs up on the other. The third user's stream is cut
/// while it waits, and the server claims an order that it had declined.
#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_waits_is_kept_alive_on_every_route_and_nothing_counts_as_sent() {
    const ROUTES: [&str; 4] = ["chat/completions", "completions", "responses", "messages"];
    let square = Square::open().await;
    let [served, failed, cut] =
        [square.party(PLENTY).await, square.party(PLENTY).await, square.party(PLENTY).await];
    let (open, is_open) = watch::channel(false);
    let (keep, mut declined) = mpsc::unbounded_channel();
    let [failed_key, cut_key] = [failed.key(), cut.key()];
    let server = square.rogue("server", move |deal| {
        let is_open = *is_open.borrow();
        let keep = keep.clone();
        async move {
            let user = deal.order.signer;
            if !is_open {
                if user == cut_key {
                    _ = keep.send(deal);
                }
                return vec![Delivery::Declined(Decline::busy(BusyCause::Sales, 250))];
            }
            if user == failed_key {
                return vec![];
            }
            vec![deal.says(&deal.truth), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
        }
    });
    server.await;
    let api =
        peer(&square, &[("served", &served), ("failed", &failed), ("cut", &cut)]).await.router();
    let other_api = peer(&square, &[("failed", &failed)]).await.router();
    let wait = async |api: &Router, api_key, route| {
        let mut events = begin_stream(api.clone(), api_key, route).await;
        assert_eq!(events.next().await.unwrap().unwrap(), ": keep-alive\n\n");
        events
    };
    let (to_serve, to_fail, to_cut) = tokio::join!(
        join_all(ROUTES.map(|route| wait(&api, "served", route))),
        join_all(ROUTES.map(|route| wait(&other_api, "failed", route))),
        wait(&api, "cut", ROUTES[0]),
    );
    drop(to_cut);
    let deal = declined.recv().await.unwrap();
    let id = deal.claim(&deal.truth).await.unwrap().body.id.to_string();
    let balance = square.funds(&cut).await.balance;
    open.send_replace(true);

    for text in join_all(to_serve.into_iter().map(text_of)).await {
        assert!(text.contains(r#""receipt""#) && !text.contains(r#""type":"error""#), "{text}");
    }
    assert!(text_of(begin_stream(api, "cut", ROUTES[0]).await).await.contains(&id));
    assert_eq!(square.funds(&cut).await.balance, balance, "the cut stream is paid for twice");
    for (text, route) in join_all(to_fail.into_iter().map(text_of)).await.iter().zip(ROUTES) {
        assert!(text.contains(r#""type":"error""#), "{text}");
        assert_eq!(text.contains("event: error"), !route.ends_with("completions"), "{text}");
    }
}

/// Another request holds the credits at the first gateway, for as long as its server says that it is full.
#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_retry_that_waits_for_credits_finds_that_its_twin_has_bought_the_answer() {
    let square = Square::open().await;
    let (note, mut orders) = mpsc::unbounded_channel();
    let full = square.rogue("full", move |deal| {
        _ = note.send(deal.order.signer);
        async { vec![Delivery::Declined(Decline::busy(BusyCause::Sales, 250))] }
    });
    full.await;
    square.plain_server("server").await;
    for n in [1, 2] {
        let user = square.party(PRICE.times(n)).await;
        let start = async || {
            let gateway = gateway(&square, &[("sk", &user)]).await;
            eventually("the servers answer", async || gateway.servers() == 2).await;
            gateway
        };
        let [first, twin] = [start().await, start().await];
        let holder = json!({"provider": {"only": ["full"]}});
        let holder = tokio::spawn(post(first.clone().router(), "sk", None, holder));
        while orders.recv().await != Some(user.key()) {}
        let request = json!({"n": n, "provider": {"only": ["server"]}});
        let waiting =
            tokio::spawn(post(first.clone().router(), "sk", Some("key"), request.clone()));
        eventually("it has come", async || first.requests() as u64 == 1 + n).await;
        let (status, bought) = post(twin.router(), "sk", Some("key"), request).await;
        assert_eq!(status, 200, "{bought}");
        let (_, found) = timeout(PATIENCE, waiting).await.expect("it is still waiting").unwrap();
        assert_eq!(found["id"], bought["id"], "{found}");
        holder.abort();
    }
}

/// The first order is claimed and overturned before its server says a word.
#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_choice_that_falls_during_its_request_is_replaced_even_in_an_audited_stream() {
    for is_audited_stream in [false, true] {
        let square = Square::open().await;
        let user = square.party(PLENTY).await;
        let _auditor = square.auditor().await;
        let has_lied = Arc::new(AtomicBool::new(false));
        for name in ["a", "b"] {
            let buyer = square.client.party(user.clone());
            let has_lied = has_lied.clone();
            let server = square.rogue(name, move |deal| {
                let buyer = buyer.clone();
                let is_honest = has_lied.swap(true, Ordering::Relaxed);
                async move {
                    let Ok(receipt) = deal.claim(&deal.truth).await else { return vec![] };
                    if is_honest {
                        return vec![deal.says(&deal.truth), Delivery::Receipt(receipt)];
                    }
                    let lie = deal.excerpt(0, &deal.falsehood());
                    let salt = deal.order.body.task.salt;
                    let evidence = Equivocation::find(receipt.body.answer, &lie, &deal.truth, salt);
                    // The outcome may be that of a repeat, if the judge is slow.
                    _ = buyer.transact(Transaction::Contradict(evidence.unwrap().into())).await;
                    vec![]
                }
            });
            server.await;
        }
        let gateway = gateway(&square, &[("sk", &user)]).await;
        eventually("the servers answer", async || gateway.servers() == 2).await;
        let request = json!({"n": 2, "audit": is_audited_stream, "stream": is_audited_stream});
        for _retry in 0..2 {
            eventually("it gets its choices", async || {
                let status = send(gateway.clone().router(), "sk", Some("key"), request.clone())
                    .await
                    .status();
                assert_ne!(status, 410, "the other choice is paid for in vain");
                status == 200
            })
            .await;
        }
        eventually("the purchases have ended", async || gateway.requests() == 0).await;
        assert_eq!(square.client.overview().await.counts.claimed, 3);
    }
}

/// To give one request the hash of another is to have a release make another prompt of the same body.
#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_retry_is_known_by_its_hash_though_its_prompt_has_changed() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let gateway = peer(&square, &[("sk", &square.party(PLENTY).await)]).await;
    let ask = async |key, prompt| {
        post(gateway.clone().router(), "sk", Some(key), json!({"prompt": [prompt]})).await
    };
    let old = ask("key", 1).await.1["id"].clone();
    let new: tollgate_protocol::AnswerId =
        ask("other", 2).await.1["id"].as_str().unwrap().parse().unwrap();
    assert_eq!(ask("key", 2).await.0, 422);
    let same_body = "UPDATE requests SET hash = (SELECT hash FROM requests WHERE id = ?1)";
    gateway.books().write(move |db: &dyn Sql| db.execute(same_body, params![new.0])).await.unwrap();
    assert_eq!(ask("key", 2).await.1["id"], old);
}
