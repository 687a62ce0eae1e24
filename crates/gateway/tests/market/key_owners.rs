//! A purchase belongs to the API key that made it, though other keys share its user.

use axum::body::{Body, to_bytes};
use axum::http::Request;
use serde_json::{Value, json};
use tollgate_gateway::buyer::Purchase;
use tollgate_gateway::openai::earlier_keyed_nonce;
use tollgate_protocol::Delivery;
use tower::ServiceExt;

use crate::hostile::post;
use crate::square::{PLENTY, PRICE, PROMPT, Square, purchase};
use crate::usage::{buy, get, start, write_secret};

#[tokio::test(flavor = "multi_thread")]
async fn two_api_keys_that_use_one_idempotency_key_make_two_purchases() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let first = buy(&gateway, "free", Some("job-1")).await.1;
    let (status, second) = buy(&gateway, "limited", Some("job-1")).await;
    assert_eq!(status, 200);
    assert_ne!(first["id"], second["id"]);
    for api_key in ["free", "limited"] {
        assert_eq!(get(&gateway, api_key, "/v1/usage").await["spent"], PRICE.0);
    }
}

/// The response to an SDK's try.
async fn try_number(api: axum::Router, api_key: &str, retry_count: u32) -> Value {
    let request = Request::post("/v1/completions")
        .header("authorization", format!("Bearer {api_key}"))
        .header("x-stainless-retry-count", retry_count);
    let body = Body::from(json!({"model": "tiny", "prompt": PROMPT, "max_tokens": 2}).to_string());
    let response = api.oneshot(request.body(body).unwrap()).await.unwrap();
    serde_json::from_slice(&to_bytes(response.into_body(), usize::MAX).await.unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_api_key_can_retry_the_call_of_another() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let api = start(&square, &square.party(PLENTY).await).await.router();
    let first = try_number(api.clone(), "free", 0).await;
    let guess = try_number(api.clone(), "limited", 1).await;
    assert!(guess["id"].is_string() && guess["id"] != first["id"]);
    assert_eq!(try_number(api, "free", 1).await["id"], first["id"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_after_a_faulty_keys_file_does_not_get_an_earlier_calls_answer() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let api = start(&square, &square.party(PLENTY).await).await.router();
    let first = try_number(api.clone(), "free", 0).await;
    let path = square.dir.path().join("keys.json");
    let keys = std::fs::read_to_string(&path).unwrap();
    write_secret(&path, "");
    assert_eq!(try_number(api.clone(), "free", 0).await["error"]["code"], "api_keys_unreadable");
    write_secret(&path, &keys);
    let retry = try_number(api, "free", 1).await;
    assert!(retry["id"].is_string() && retry["id"] != first["id"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_reuses_an_idempotency_key_buys_none_of_its_choices() {
    let square = Square::open().await;
    let server = square.rogue("server", async |deal| match deal.claim(&deal.truth).await {
        Ok(receipt) => vec![deal.says(&deal.truth), Delivery::Receipt(receipt)],
        Err(refusal) => vec![Delivery::Declined(refusal.into())],
    });
    server.await;
    let user = square.party(PLENTY).await;
    let gateway = start(&square, &user).await;
    assert_eq!(buy(&gateway, "free", Some("key")).await.0, 200);
    for stream in [false, true] {
        let other = json!({"prompt": [9], "n": 4, "stream": stream});
        assert_eq!(post(gateway.clone().router(), "free", Some("key"), other).await.0, 422);
        assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_purchase_of_an_earlier_release_is_paid_for_once_and_goes_to_one_key() {
    let square = Square::open().await;
    let server = square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let nonce = earlier_keyed_nonce(&user, b"job-1");
    let earlier = square.buyer.buy(Purchase { nonce, ..purchase(&user, &[&server]) }).await;
    let id = json!(earlier.unwrap().receipt.id);
    let gateway = start(&square, &user).await;
    for _ in 0..2 {
        assert_eq!(buy(&gateway, "free", Some("job-1")).await.1["id"], id);
    }
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
    let (status, other) = buy(&gateway, "limited", Some("job-1")).await;
    assert!(status == 200 && other["id"] != id, "{other}");
}
