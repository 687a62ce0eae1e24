//! The keys that a managing key makes for its customers.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::SeqCst};
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use serde_json::{Value, json};
use tollgate_gateway::books::Memory;
use tollgate_gateway::openai::Gateway;
use tollgate_protocol::Credits;
use tower::ServiceExt;

use crate::square::{PLENTY, PRICE, Square};
use crate::usage::{buy, get, start, start_on, write_secret};

fn unix_s() -> i64 {
    jiff::Timestamp::now().as_second()
}

pub async fn call(gateway: &Arc<Gateway>, api_key: &str, route: &str, body: Value) -> (u16, Value) {
    let (method, path) = route.split_once(' ').unwrap();
    let request = Request::builder().method(method).uri(path).header("x-api-key", api_key);
    let request = request.body(Body::from(body.to_string())).unwrap();
    let (head, body) = gateway.clone().router().oneshot(request).await.unwrap().into_parts();
    (
        head.status.as_u16(),
        serde_json::from_slice(&to_bytes(body, usize::MAX).await.unwrap()).unwrap(),
    )
}

/// The secret of a new key, and its path.
pub async fn make(gateway: &Arc<Gateway>, terms: Value) -> (String, String) {
    let (status, made) = call(gateway, "boss", "POST /v1/keys", terms).await;
    assert_eq!(status, 200, "{made}");
    (made["key"].as_str().unwrap().to_owned(), format!("/v1/keys/{}", made["id"].as_str().unwrap()))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_customers_limit_rate_and_expiry_hold_across_gateways_and_follow_the_clock() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let now = Arc::new(AtomicI64::new(unix_s()));
    let clock = now.clone();
    let memory = Memory::new(move || clock.load(SeqCst));
    let start = |number| start_on(&square, &user, memory.books(number), Duration::ZERO);
    let (first, second) = (start(1).await, start(2).await);
    let day_s = 24 * 3600;
    let terms =
        json!({"limit": PRICE.0 * 2, "limit_reset": "daily", "expires_at": unix_s() + 2 * day_s});
    let (daily, path) = make(&first, terms).await;
    let (slow, _) = make(&first, json!({"requests_per_minute": 2})).await;
    let statuses = async |key: &str| {
        [
            buy(&first, key, None).await.0,
            buy(&second, key, None).await.0,
            buy(&first, key, None).await.0,
        ]
    };
    for days in 1..=2 {
        assert_eq!(statuses(&daily).await, [200, 200, 402]);
        assert_eq!(statuses(&slow).await, [200, 200, 429]);
        assert_eq!(get(&second, &daily, "/v1/usage").await["spent"], PRICE.0 * 2);
        now.fetch_add(day_s + 100, SeqCst);
        let shown = get(&second, "boss", &path).await;
        assert_eq!([&shown["spent"], &shown["spent_ever"]], [0, PRICE.0 * 2 * days]);
    }
    assert_eq!(statuses(&daily).await, [401; 3]);
    assert_eq!(get(&first, "boss", &path).await["status"], "expired");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_customers_key_is_stored_nowhere_manages_nothing_and_ends_with_its_revocation_or_its_maker()
 {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(Credits(99)).await;
    let (first, second) = (start(&square, &user).await, start(&square, &user).await);
    let (key, path) = make(&first, json!({"name": "ann", "models": ["tiny"]})).await;
    let (other, _) = make(&first, json!({"models": []})).await;
    let answer =
        format!("/v1/answers/{}", buy(&second, &key, None).await.1["id"].as_str().unwrap());
    assert_eq!(get(&second, &key, &answer).await["price"], PRICE.0);
    assert_eq!(get(&second, &other, &answer).await["error"]["code"], "answer_not_found");
    assert_eq!(buy(&second, &other, None).await.0, 403);
    assert_eq!(get(&second, &other, "/v1/models").await["data"], json!([]));
    assert_eq!(get(&second, &other, "/v1/answers").await["data"], json!([]));
    for file in std::fs::read_dir(square.dir.path().join("books")).unwrap() {
        let bytes = std::fs::read(file.unwrap().path()).unwrap_or_default();
        assert!(!String::from_utf8_lossy(&bytes).contains(&key[6..]));
    }

    assert_eq!(get(&first, "boss", "/v1/credits").await["balance"], 71);
    assert_eq!(get(&first, "limited", "/v1/credits").await["balance"], 98);
    assert_eq!(get(&first, &key, "/v1/credits").await["balance"], Value::Null);
    let dear = json!({"model": "tiny", "prompt": [1], "max_tokens": 500});
    let (status, refusal) = call(&first, &key, "POST /v1/completions", dear).await;
    assert!(status == 402 && !refusal.to_string().contains("71"), "{refusal}");

    let revocation = format!("DELETE {path}");
    for route in ["POST /v1/keys", "GET /v1/keys", &revocation] {
        for key in ["free", "limited", &key] {
            assert_eq!(call(&first, key, route, json!({})).await.0, 403);
        }
    }
    for terms in [
        json!({"limt": 1}),
        json!({"limit": -1}),
        json!({"expires_at": 5}),
        json!({"expires_at": 1000 * unix_s()}),
        json!({"models": ["x"]}),
    ] {
        assert_eq!(call(&first, "boss", "POST /v1/keys", terms).await.0, 400);
    }
    assert_eq!(call(&first, "boss", &revocation, Value::Null).await.1["status"], "revoked");
    assert_eq!(buy(&second, &key, None).await.0, 401);
    assert_eq!(get(&second, "boss", "/v1/keys").await["data"].as_array().unwrap().len(), 2);

    write_secret(
        &square.dir.path().join("keys.json"),
        r#"{"another": {"key_file": "user.key", "name": "boss", "manages": true}}"#,
    );
    assert_eq!(buy(&second, &other, None).await.0, 401);
    assert_eq!(get(&second, "another", "/v1/keys").await["data"], json!([]));
    assert_eq!(call(&second, "another", &revocation, Value::Null).await.0, 404);
}
