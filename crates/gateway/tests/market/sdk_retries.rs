//! Requests as OpenAI's SDKs send them, with a count of retries and no `Idempotency-Key`.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use axum::response::Response;
use futures::{FutureExt, stream};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tollgate_gateway::openai::Gateway;
use tollgate_protocol::{Delivery, Identity};
use tower::ServiceExt;

use crate::hostile::gateway;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, eventually};

async fn start(square: &Square, user: &Identity) -> Arc<Gateway> {
    let gateway = gateway(square, &[("sk", user)]).await;
    gateway.remember_in(square.dir.path().join("gateway")).unwrap();
    eventually("a server answers", async || gateway.servers() > 0).await;
    gateway
}

async fn send_body(gateway: &Arc<Gateway>, retry_count: u32, body: Body) -> Response {
    let request = Request::post("/v1/completions")
        .header("authorization", "Bearer sk")
        .header("x-stainless-retry-count", retry_count);
    gateway.clone().router().oneshot(request.body(body).unwrap()).await.unwrap()
}

async fn send(gateway: &Arc<Gateway>, retry_count: u32) -> Response {
    let body =
        json!({"model": "tiny", "prompt": PROMPT, "max_tokens": OUTPUT_LEN, "ignore_eos": true});
    send_body(gateway, retry_count, body.to_string().into()).await
}

/// The id of the answer that is delivered.
async fn buy(gateway: &Arc<Gateway>, retry_count: u32) -> String {
    let body = to_bytes(send(gateway, retry_count).await.into_body(), usize::MAX).await.unwrap();
    let body: Value = serde_json::from_slice(&body).unwrap();
    body["id"].as_str().unwrap_or_else(|| panic!("{body}")).to_owned()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_pays_once_though_a_whole_response_was_lost_and_the_gateway_restarted() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let first = start(&square, &user).await;
    let lost = buy(&first, 0).await;
    assert_eq!(buy(&first, 1).await, lost);
    assert_eq!(buy(&start(&square, &user).await, 2).await, lost);
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_try_gets_a_new_answer_though_a_like_one_was_abandoned() {
    let square = Square::open().await;
    let (keep, mut nonces) = mpsc::unbounded_channel();
    let server = square.rogue("server", move |deal| {
        _ = keep.send(deal.order.body.nonce);
        std::future::pending()
    });
    server.await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let mut abandon = async || {
        tokio::select! {
            nonce = nonces.recv() => nonce.unwrap(),
            response = send(&gateway, 0) => panic!("{response:?}"),
        }
    };
    assert_ne!(abandon().await, abandon().await);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_of_a_try_that_found_the_gateway_full_gets_an_answer_of_its_own() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let other = buy(&gateway, 0).await;
    eventually("its purchase has ended", async || gateway.requests() == 0).await;
    let mut uploads = vec![];
    while gateway.requests() == uploads.len() {
        let endless = Body::from_stream(stream::pending::<Result<Vec<u8>, Infallible>>());
        let mut upload = send_body(&gateway, 0, endless).boxed();
        assert!(futures::poll!(&mut upload).is_pending());
        uploads.push(upload);
    }
    assert_eq!(send(&gateway, 0).await.status(), 503);
    drop(uploads);
    assert_ne!(buy(&gateway, 1).await, other);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_after_an_overturned_answer_buys_another() {
    let square = Square::open().await;
    let liar = square.rogue("liar", async |deal| {
        let receipt = deal.claim(&deal.truth).await.unwrap();
        vec![deal.says(&deal.falsehood()), Delivery::Receipt(receipt)]
    });
    liar.await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    assert_eq!(send(&gateway, 0).await.status(), 502);
    square.plain_server("server").await;
    let mut retry_count = 0;
    eventually("a retry buys an answer", async || {
        retry_count += 1;
        let status = send(&gateway, retry_count).await.status();
        assert_ne!(status, 410, "it was given the overturned answer");
        status == 200
    })
    .await;
}
