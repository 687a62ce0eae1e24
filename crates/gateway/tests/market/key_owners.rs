//! A purchase belongs to the API key that made it, though other keys share its user.

use axum::body::{Body, to_bytes};
use axum::http::Request;
use serde_json::{Value, json};
use tollgate_gateway::buyer::Purchase;
use tollgate_gateway::openai::earlier_keyed_nonce;
use tollgate_protocol::{Delivery, Refusal};
use tower::ServiceExt;

use crate::hostile::post;
use crate::selling::Runs;
use crate::square::{PLENTY, PRICE, PROMPT, Square, eventually, purchase};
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
    try_with_seed(api, api_key, retry_count, None).await
}

async fn try_with_seed(
    api: axum::Router,
    api_key: &str,
    retry_count: u32,
    seed: Option<u64>,
) -> Value {
    let request = Request::post("/v1/completions")
        .header("authorization", format!("Bearer {api_key}"))
        .header("x-stainless-retry-count", retry_count);
    let body = Body::from(
        json!({"model": "tiny", "prompt": PROMPT, "max_tokens": 2, "seed": seed}).to_string(),
    );
    let response = api.oneshot(request.body(body).unwrap()).await.unwrap();
    serde_json::from_slice(&to_bytes(response.into_body(), usize::MAX).await.unwrap()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn no_api_key_can_retry_the_call_of_another() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let api = start(&square, &square.party(PLENTY).await).await.router();
    let first = try_with_seed(api.clone(), "free", 0, Some(7)).await;
    let guess = try_with_seed(api.clone(), "limited", 1, Some(7)).await;
    assert!(guess["id"].is_string() && guess["id"] != first["id"]);
    assert_eq!(try_with_seed(api, "free", 1, Some(7)).await["id"], first["id"]);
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
    // Another key's order under that nonce must make neither the answer nor the purchase its own.
    post(gateway.clone().router(), "limited", Some("job-1"), json!({"prompt": [9]})).await;
    let content = format!("/v1/answers/{}/content", id.as_str().unwrap());
    assert_eq!(get(&gateway, "limited", &content).await["error"]["code"], "answer_not_found");
    for _ in 0..2 {
        assert_eq!(buy(&gateway, "free", Some("job-1")).await.1["id"], id);
    }
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
    let (status, other) = buy(&gateway, "limited", Some("job-1")).await;
    assert!(status == 200 && other["id"] != id, "{other}");
}

#[tokio::test(flavor = "multi_thread")]
async fn only_requests_with_one_api_key_and_cache_salt_share_prefixes() {
    let square = Square::open().await;
    let mut runs = None;
    square.server("server", |config| runs = Some(Runs::hold(config))).await;
    let mut runs = runs.unwrap();
    let api = start(&square, &square.party(PLENTY).await).await.router();
    let mut salts = Vec::new();
    for (api_key, salt) in [("free", None), ("free", None), ("limited", None), ("free", Some("a"))]
    {
        let mut seen = None;
        let serving = async {
            loop {
                let job = runs.next().await;
                seen = job.cache_salt;
                runs.release(job);
            }
        };
        // A real server declines whenever the judge is slow.
        let buying = async {
            while post(api.clone(), api_key, None, json!({"cache_salt": salt})).await.0 == 503 {}
        };
        tokio::select! {
            () = buying => {}
            () = serving => {}
        }
        salts.push(seen.unwrap());
    }
    assert_eq!(Vec::from_iter(salts.iter().map(|it| *it == salts[0])), [true, true, false, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_whose_first_try_never_arrived_gets_an_answer_of_its_own() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let api = start(&square, &square.party(PLENTY).await).await.router();
    let first = try_number(api.clone(), "free", 0).await;
    assert!(first["id"].is_string());
    assert_ne!(try_number(api, "free", 1).await["id"], first["id"], "two calls have one answer");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_request_gets_past_a_purchase_that_its_only_server_cannot_claim() {
    let stop_rule = tollgate_protocol::BadPayload::StopRule.into();
    let refusals = [Refusal::WrongRoot, Refusal::Oversized, stop_rule];
    let square = Square::open().await;
    let names = ["a", "b", "c"];
    for (name, refusal) in names.into_iter().zip(refusals) {
        list_with_first_claim_refused(&square, name, refusal).await;
    }
    let api = start(&square, &square.party(PLENTY).await).await.router();
    let get_past = async |name| {
        let ask = || post(api.clone(), "free", None, json!({"provider": {"only": [name]}}));
        for _ in 0..3 {
            assert_eq!(ask().await.1["error"]["code"], "rejected", "its order still stands");
        }
        eventually("it is a new purchase", async || ask().await.0 == 200).await;
    };
    futures::future::join_all(names.map(get_past)).await;
}

async fn list_with_first_claim_refused(square: &Square, name: &str, refusal: Refusal) {
    let stuck = std::sync::OnceLock::new();
    let server = square.rogue(name, move |deal| {
        let is_stuck = *stuck.get_or_init(|| deal.order.body.nonce) == deal.order.body.nonce;
        let refusal = refusal.clone();
        async move {
            if is_stuck {
                return vec![Delivery::Declined(refusal.into())];
            }
            vec![deal.says(&deal.truth), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
        }
    });
    server.await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_claims_are_refused_does_not_shut_out_another_that_is_named() {
    let square = Square::open().await;
    square.rogue("unsound", async |_| vec![Delivery::Declined(Refusal::WrongRoot.into())]).await;
    let (is_back, gate) = tokio::sync::watch::channel(false);
    let honest = square.rogue("honest", move |deal| {
        let is_back = *gate.borrow();
        async move {
            if !is_back {
                return vec![];
            }
            vec![deal.says(&deal.truth), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
        }
    });
    honest.await;
    let api = start(&square, &square.party(PLENTY).await).await.router();
    let ask =
        || post(api.clone(), "free", None, json!({"provider": {"only": ["unsound", "honest"]}}));
    for _ in 0..2 {
        assert_eq!(ask().await.0, 503);
    }
    is_back.send_replace(true);
    eventually("it is sold", async || {
        let (status, reply) = ask().await;
        assert!(!reply.to_string().contains("once its order has expired"), "{reply}");
        status == 200
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_further_choice_is_bought_while_an_open_order_has_the_idempotency_key() {
    let square = Square::open().await;
    let first = std::sync::OnceLock::new();
    let server = square.rogue("server", move |deal| {
        let is_later = *first.get_or_init(|| deal.order.body.nonce) != deal.order.body.nonce;
        async move {
            if is_later {
                _ = deal.claim(&deal.truth).await;
            }
            vec![]
        }
    });
    server.await;
    let user = square.party(PLENTY).await;
    let api = start(&square, &user).await.router();
    for n in [1, 4] {
        let request = json!({"prompt": [n], "n": n, "provider": {"only": ["server"]}});
        assert_eq!(post(api.clone(), "free", Some("key"), request).await.0, 503);
    }
    assert_eq!(square.funds(&user).await.balance, PLENTY);
}
