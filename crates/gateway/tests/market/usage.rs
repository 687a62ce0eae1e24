//! What an API key may spend, and what its holder can learn of its answers.

use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::http::{HeaderMap, Request, StatusCode};
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tollgate_gateway::api_keys::ApiKeys;
use tollgate_gateway::books::{Books, Folders, Webhook};
use tollgate_gateway::openai::{Config, Gateway};
use tollgate_model_import::{Catalog, ModelName};
use tollgate_protocol::{AnswerNo, Delivery, Equivocation, Identity, Transaction};
use tollgate_wire::market::Reach;
use tower::ServiceExt;

use crate::hostile::post;
use crate::rogue::Deal;
use crate::square::{PLENTY, PRICE, Square, eventually};

pub fn write_secret(path: &Path, text: &str) {
    std::fs::write(path, text).unwrap();
    std::fs::set_permissions(path, PermissionsExt::from_mode(0o600)).unwrap();
}

/// One user has three keys. `limited` can pay for three answers and a half.
pub async fn start(square: &Square, user: &Identity) -> Arc<Gateway> {
    start_with(square, user, Duration::from_secs(3)).await
}

pub async fn start_with(square: &Square, user: &Identity, audit_timeout: Duration) -> Arc<Gateway> {
    let dir = square.dir.path();
    let folders = Folders {
        data: dir.join("books"),
        earlier: Some(dir.join("gateways")),
        ..Folders::default()
    };
    let gateway = start_on(
        square,
        user,
        Books::open(folders.clone(), square.client.cluster()).await,
        audit_timeout,
    )
    .await;
    gateway.take_over(&folders).await;
    gateway
}

/// A gateway like that of [`start`], with empty books of its own.
pub async fn start_apart(square: &Square, user: &Identity) -> Arc<Gateway> {
    start_on(square, user, Books::in_memory(), Duration::from_secs(3)).await
}

pub async fn start_on(
    square: &Square,
    user: &Identity,
    books: Books,
    audit_timeout: Duration,
) -> Arc<Gateway> {
    let dir = square.dir.path();
    _ = tollgate_wire::write_key(&dir.join("user.key"), user);
    let boss = json!({"key_file": "user.key", "name": "boss", "manages": true});
    let limited = json!({"key_file": "user.key", "name": "=1+\"ci\"", "limit": PRICE.0 * 7 / 2});
    write_secret(
        &dir.join("keys.json"),
        &json!({"limited": limited, "free": "user.key", "boss": boss}).to_string(),
    );
    let config = Config {
        models: vec![square.offered_with(Catalog::from_env().tokenizer(&ModelName::Tiny).unwrap())],
        books,
        sellers: square.endpoints.clone(),
        users: ApiKeys::open(&dir.join("keys.json")).unwrap(),
        audit_timeout,
        seed: tollgate_wire::random(),
        on_purchase: Box::new(|_| {}),
    };
    Gateway::open(square.client.clone(), config).await
}

async fn get_text(gateway: &Arc<Gateway>, api_key: &str, path: &str) -> String {
    let request = Request::get(path).header("authorization", format!("Bearer {api_key}"));
    let response = gateway.clone().router().oneshot(request.body(Body::empty()).unwrap()).await;
    let body = to_bytes(response.unwrap().into_body(), usize::MAX).await.unwrap();
    String::from_utf8(body.into()).unwrap()
}

pub async fn get(gateway: &Arc<Gateway>, api_key: &str, path: &str) -> Value {
    serde_json::from_str(&get_text(gateway, api_key, path).await).unwrap()
}

pub async fn buy(
    gateway: &Arc<Gateway>,
    api_key: &str,
    idempotency_key: Option<&str>,
) -> (u16, Value) {
    post(gateway.clone().router(), api_key, idempotency_key, json!({})).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_spends_no_more_than_its_limit_through_a_crowd_a_retry_and_a_restart() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let gateway = start(&square, &user).await;
    for _ in 0..2 {
        assert_eq!(buy(&gateway, "limited", Some("first")).await.0, 200);
    }
    let crowd = futures::future::join_all((0..10).map(|_| buy(&gateway, "limited", None))).await;
    assert!(crowd.iter().all(|(status, _)| [200, 402].contains(status)), "{crowd:?}");
    assert_eq!(get(&gateway, "limited", "/v1/usage").await["spent"], PRICE.times(3).0);
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(3));

    let next = start(&square, &user).await;
    let (status, refusal) = buy(&next, "limited", None).await;
    assert_eq!((status, &refusal["error"]["code"]), (402, &json!("insufficient_quota")));
    assert_eq!(buy(&next, "limited", Some("first")).await.0, 200, "it has paid for that");
    assert_eq!(buy(&next, "free", None).await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_default_length_limit_gives_way_to_a_keys_limit() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let gateway = start(&square, &user).await;
    let ask =
        |key| post(gateway.clone().router(), "limited", Some(key), json!({"max_tokens": null}));
    // A text's default of 16 tokens costs 36, and the limit is 98.
    for (key, tokens) in [("first", 16), ("second", 16), ("third", 11), ("third", 11)] {
        let (_, body) = ask(key).await;
        assert_eq!(body["usage"]["completion_tokens"], tokens, "{body}");
    }
    assert_eq!(ask("fourth").await.0, 402);
    assert_eq!(square.funds(&user).await.balance.0, PLENTY.0 - 98);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_choice_is_bought_unless_a_keys_limit_covers_them_all() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let gateway = start(&square, &user).await;
    let ask = |n| post(gateway.clone().router(), "limited", None, json!({"n": n}));
    assert_eq!(ask(4).await.0, 402);
    let crowd = futures::future::join_all([2; 6].map(ask)).await;
    assert_eq!(crowd.iter().filter(|(status, _)| *status == 200).count(), 1, "{crowd:?}");
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_lists_and_exports_its_own_answers_and_no_others() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let other = buy(&gateway, "free", None).await.1["id"].take();
    let mut ids = vec![];
    for _ in 0..3 {
        ids.insert(0, buy(&gateway, "limited", None).await.1["id"].as_str().unwrap().to_owned());
    }
    let list = async |query: &str| get(&gateway, "limited", &format!("/v1/answers?{query}")).await;
    let first = list("limit=2").await;
    assert_eq!([&first["first_id"], &first["last_id"]], [&ids[0], &ids[1]]);
    assert_eq!([&first["has_more"], &first["data"][0]["price"]], [&json!(true), &json!(PRICE)]);
    let second = list(&format!("limit=2&after={}", ids[1])).await;
    assert_eq!([&second["last_id"], &second["has_more"]], [&json!(ids[2]), &json!(false)]);
    assert_eq!(list("status=overturned").await["data"], json!([]));
    let foreign = format!("after={}", other.as_str().unwrap());
    for query in ["limit=0", "limit=x", "status=lost", "after=7", "limt=2", &foreign] {
        assert_eq!(list(query).await["error"]["code"], "invalid_value", "{query}");
    }

    let csv = get_text(&gateway, "limited", "/v1/usage.csv").await;
    let rows = Vec::from_iter(csv.lines().skip(1).map(|line| Vec::from_iter(line.split(','))));
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row[0])), ids);
    assert_eq!(rows[0][2], r#""'=1+""ci""""#);
    assert_eq!(rows[0][5..], ["4", "12", "28", "false", "false", "\"tiny\"", "0"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_is_claimed_after_its_request_has_failed_is_listed_and_can_be_fetched() {
    let square = Square::open().await;
    let (keep, mut deals) = mpsc::unbounded_channel();
    let quitter = square.rogue("server", move |deal| {
        _ = keep.send(deal);
        async { vec![] }
    });
    quitter.await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    assert_eq!(buy(&gateway, "limited", None).await.0, 503);
    let deal = deals.recv().await.unwrap();
    let id = deal.claim(&deal.truth).await.unwrap().body.id.to_string();
    let is_listed = async || get(&gateway, "limited", "/v1/answers").await["first_id"] == id;
    eventually("the answer is listed", is_listed).await;
    assert_eq!(get(&gateway, "limited", "/v1/usage").await["spent"], PRICE.0);
    let content = get(&gateway, "limited", &format!("/v1/answers/{id}/content")).await;
    assert_eq!(content["tokens"], json!(deal.truth));
    assert!(content["text"].is_string());
}

/// Buys an answer, and gives what it takes to have that overturned later.
async fn buy_from_a_liar(square: &Square, user: &Identity) -> (Arc<Gateway>, Value, Deal) {
    let (keep, mut deals) = mpsc::unbounded_channel();
    let server = square.rogue("server", move |deal| {
        let keep = keep.clone();
        async move {
            let receipt = deal.claim(&deal.truth).await.unwrap();
            let sent = vec![deal.says(&deal.truth), Delivery::Receipt(receipt)];
            _ = keep.send(deal);
            sent
        }
    });
    server.await;
    let gateway = start(square, user).await;
    let id = buy(&gateway, "limited", None).await.1["id"].take();
    (gateway, id, deals.recv().await.unwrap())
}

/// Gives the gateway a webhook on loopback.
pub async fn post_to(square: &Square, gateway: &Gateway, receive: axum::routing::MethodRouter) {
    let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/hook", socket.local_addr().unwrap());
    tokio::spawn(axum::serve(socket, Router::new().route("/hook", receive)).into_future());
    let secret = square.dir.path().join("secret");
    write_secret(&secret, &"A".repeat(32));
    gateway.notify(Webhook::new(url.parse().unwrap(), &secret, Reach::anywhere()).unwrap());
}

async fn overturn(square: &Square, user: &Identity, deal: &Deal) {
    let lie = deal.excerpt(0, &deal.falsehood());
    let proof =
        Equivocation::find(AnswerNo(0), &lie, &deal.truth, deal.order.body.task.salt).unwrap();
    _ = square.client.party(user.clone()).transact(Transaction::Contradict(proof.into())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overturned_answer_is_listed_counted_and_posted_until_that_is_accepted() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let (gateway, id, deal) = buy_from_a_liar(&square, &user).await;
    let (report, mut posts) = mpsc::unbounded_channel();
    let statuses = Arc::new(std::sync::Mutex::new(vec![StatusCode::OK, StatusCode::BAD_GATEWAY]));
    let receive = async move |headers: HeaderMap, body: String| {
        report.send((headers, body)).unwrap();
        statuses.lock().unwrap().pop().expect("it was accepted")
    };
    post_to(&square, &gateway, axum::routing::post(receive)).await;

    overturn(&square, &user, &deal).await;
    for _refused_and_accepted in 0..2 {
        let (headers, body) = posts.recv().await.unwrap();
        let event: Value = serde_json::from_str(&body).unwrap();
        assert_eq!([&event["type"], &event["data"]["id"]], [&json!("answer.overturned"), &id]);
        assert_eq!(headers["webhook-id"], event["id"].as_str().unwrap());
        assert!(headers["webhook-signature"].as_bytes().starts_with(b"v1,"));
    }
    assert_eq!(get(&gateway, "limited", "/v1/answers?status=overturned").await["first_id"], id);
    assert_eq!(get(&gateway, "limited", "/v1/usage").await["spent"], 0);
    assert_eq!(gateway.overturned(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_fell_while_its_gateway_was_away_is_found_at_the_next_start() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let (gateway, id, deal) = buy_from_a_liar(&square, &user).await;
    assert_eq!(get(&gateway, "limited", "/v1/answers").await["first_id"], id);
    let last = Arc::downgrade(&gateway);
    drop(gateway);
    eventually("the gateway has gone", async || last.strong_count() == 0).await;
    overturn(&square, &user, &deal).await;
    let next = start(&square, &user).await;
    eventually("the verdict is found", async || next.overturned() == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_key_reads_or_publishes_an_answer_whose_owner_the_gateway_does_not_know() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let id = buy(&start(&square, &user).await, "free", None).await.1["id"].take();
    let other = crate::hostile::gateway(&square, &[("guest", &user)]).await;
    for (method, route) in [("GET", "content"), ("POST", "publish")] {
        let path = format!("/v1/answers/{}/{route}", id.as_str().unwrap());
        let request = Request::builder().method(method).uri(path);
        let request = request.header("authorization", "Bearer guest").body(Body::empty());
        let response = other.clone().router().oneshot(request.unwrap()).await;
        assert_eq!(response.unwrap().status(), 404, "{route}");
    }
}
