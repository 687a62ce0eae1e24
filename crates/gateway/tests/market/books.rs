//! The books agree with the judge, whatever becomes of a request, a gateway or its disk.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use rusqlite::Connection;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tollgate_gateway::books::Books;
use tollgate_gateway::openai::Gateway;
use tollgate_protocol::{AnswerNo, Delivery, Identity, Transaction};
use tollgate_wire::market::{Connections, Reach, Sellers};

use crate::hostile::post;
use crate::resent::TransactOnce;
use crate::rogue::Deal;
use crate::square::{PLENTY, PRICE, Square, eventually};
use crate::usage::{buy, get, post_to, start, start_on};

fn file(square: &Square) -> PathBuf {
    let files = square.dir.path().join("books").read_dir().unwrap().map(|it| it.unwrap().path());
    files.into_iter().find(|path| path.extension().is_some_and(|it| it == "sqlite")).unwrap()
}

async fn spent(gateway: &Arc<Gateway>) -> Value {
    get(gateway, "limited", "/v1/usage").await["spent"].take()
}

async fn listed(gateway: &Arc<Gateway>, api_key: &str) -> Vec<Value> {
    get(gateway, api_key, "/v1/answers?limit=100").await["data"].as_array().unwrap().clone()
}

/// Waits until it has closed its log, too.
async fn stop(square: &Square, gateway: Arc<Gateway>) {
    drop(gateway);
    let write_ahead_log = file(square).with_extension("sqlite-wal");
    eventually("the log is closed", async || !write_ahead_log.exists()).await;
}

async fn with_one_answer() -> (Square, Identity, Arc<Gateway>) {
    let square = Square::open_with(<_>::default()).await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let gateway = start(&square, &user).await;
    assert_eq!(buy(&gateway, "limited", Some("first")).await.0, 200);
    assert_eq!(spent(&gateway).await, PRICE.0);
    (square, user, gateway)
}

async fn assert_orders_nothing(gateway: &Arc<Gateway>, reason: &str) {
    for api_key in ["limited", "free"] {
        let (status, body) = buy(gateway, api_key, None).await;
        assert_eq!((status, &body["error"]["code"]), (503, &json!("no_usage")));
    }
    let fault = gateway.books().health().unwrap_err();
    assert!(fault.contains(reason), "{fault}");
}

async fn assert_recovers(square: &Square, user: &Identity, gateway: &Arc<Gateway>) {
    eventually("it is ready", async || gateway.books().health().is_ok()).await;
    assert_eq!(buy(gateway, "limited", None).await.0, 200);
    assert_eq!(spent(gateway).await, PRICE.times(2).0);
    assert_eq!(square.funds(user).await.balance, PLENTY - PRICE.times(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_ordered_while_commits_fail() {
    let (square, user, gateway) = with_one_answer().await;
    // As on a full disk, each statement succeeds and the commit does not.
    let db = Connection::open(file(&square)).unwrap();
    db.busy_timeout(Duration::from_secs(120)).unwrap();
    let mut fault = "CREATE TABLE room (id INTEGER PRIMARY KEY);
        CREATE TABLE need (id REFERENCES room DEFERRABLE INITIALLY DEFERRED);"
        .to_owned();
    for table in ["purchases", "probe"] {
        fault += &format!(
            "CREATE TRIGGER full_{table} AFTER INSERT ON {table} BEGIN INSERT INTO need VALUES (1); END;"
        );
    }
    db.execute_batch(&fault).unwrap();
    assert_orders_nothing(&gateway, "FOREIGN KEY").await;
    db.execute_batch("INSERT INTO room VALUES (1)").unwrap();
    assert_recovers(&square, &user, &gateway).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_log_is_kept_and_nothing_is_ordered_until_it_is_mended() {
    let (square, user, gateway) = with_one_answer().await;
    stop(&square, gateway).await;
    let sound = fs::read(file(&square)).unwrap();
    let mut damaged = sound.clone();
    damaged[3] ^= 1;
    fs::write(file(&square), &damaged).unwrap();
    let gateway = start(&square, &user).await;
    assert_orders_nothing(&gateway, "it is damaged").await;
    assert!(fs::read(file(&square)).unwrap() == damaged);
    fs::write(square.dir.path().join("backup"), sound).unwrap();
    fs::rename(square.dir.path().join("backup"), file(&square)).unwrap();
    assert_recovers(&square, &user, &gateway).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_that_is_removed_under_its_gateway_is_put_back() {
    let (square, user, gateway) = with_one_answer().await;
    let removed = square.dir.path().join("removed");
    fs::rename(square.dir.path().join("books"), &removed).unwrap();
    fs::remove_dir_all(removed).unwrap();
    assert_eq!(buy(&gateway, "limited", None).await.0, 200);
    assert_eq!(spent(&gateway).await, PRICE.times(2).0);
    assert_eq!(spent(&start(&square, &user).await).await, PRICE.times(2).0);
}

/// Each of its answers falls at once, by its own signature.
async fn two_faced_server(square: &Square, name: &str) {
    let script = async |deal: Deal| {
        let sent = [deal.says(&deal.falsehood())].into_iter();
        sent.chain(deal.claim(&deal.truth).await.map(Delivery::Receipt)).collect()
    };
    square.rogue(name, script).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_answer_that_an_audited_request_buys_is_listed() {
    let square = Square::open_with(<_>::default()).await;
    let names = ["a", "b", "c"];
    for name in names {
        two_faced_server(&square, name).await;
    }
    square.auditor().await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let request = json!({"audit": true, "provider": {"only": names}});
    post(gateway.clone().router(), "free", None, request).await;
    let claimed = square.client.overview().await.counts.claimed;
    assert!(claimed >= 3);
    eventually("all are counted", async || gateway.overturned() == claimed).await;
    assert_eq!(listed(&gateway, "free").await.len() as u64, claimed);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_may_yet_be_claimed_holds_its_part_of_a_limit_at_the_next_gateway() {
    let square = Square::open().await;
    let (keep, mut deals) = mpsc::unbounded_channel();
    let quitter = square.rogue("quitter", move |deal| {
        _ = keep.send(deal);
        async { vec![] }
    });
    quitter.await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    // Either costs 64, and the limit is 98.
    let ask = async |key, server| {
        let request = json!({"max_tokens": 30, "provider": {"only": [server]}});
        post(start(&square, &user).await.router(), "limited", Some(key), request).await.0
    };
    assert_eq!(ask("first", "quitter").await, 503);
    let usage = get(&start(&square, &user).await, "limited", "/v1/usage").await;
    assert_eq!((&usage["spent"], &usage["held"]), (&json!(0), &json!(64)));
    let mut second = std::pin::pin!(ask("second", "server"));
    let early = tokio::time::timeout(Duration::from_secs(2), &mut second).await;
    assert!(early.is_err(), "it has not waited: {early:?}");
    let deal: Deal = deals.recv().await.unwrap();
    deal.claim(&deal.truth).await.unwrap();
    assert_eq!(second.await, 402);
    assert_eq!(ask("first", "server").await, 200);
    assert_eq!(square.funds(&user).await.balance.0, PLENTY.0 - 64);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_found_no_connection_reserves_nothing() {
    let square = Square::open().await;
    let server = square.plain_server("server").await;
    // It is bound, and does not listen.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = format!("http://{}", closed.local_addr().unwrap());
    square
        .endpoints
        .set("server", Connections::new(Reach::anywhere()).at(server.server, &endpoint));
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let request = json!({"provider": {"only": ["server"]}});
    assert_eq!(post(gateway.clone().router(), "limited", None, request).await.0, 503);
    assert_eq!(spent(&gateway).await, 0);
    let db = Connection::open(file(&square)).unwrap();
    assert_eq!(db.query_row("SELECT reserved FROM purchases", [], |row| row.get(0)), Ok(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_does_not_wait_for_its_own_order() {
    let square = Square::open().await;
    square.rogue("quitter", async |_| vec![]).await;
    square.plain_server("server").await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    for (server, status) in [("quitter", 503), ("server", 200)] {
        let request = json!({"n": 3, "provider": {"only": [server]}});
        let asking = post(gateway.clone().router(), "limited", Some("key"), request);
        // An order stands for over a minute.
        assert_eq!(tokio::time::timeout(Duration::from_secs(58), asking).await.unwrap().0, status);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_whose_audit_is_overdue_counts_as_spent() {
    let square = Square::open().await;
    square.plain_server("server").await;
    square.auditor().await;
    let user = square.party(PLENTY).await;
    let gateway = start(&square, &user).await;
    assert_eq!(post(gateway.clone().router(), "free", None, json!({"audit": true})).await.0, 504);
    let paid = PLENTY - square.funds(&user).await.balance;
    assert_eq!(get(&gateway, "free", "/v1/usage").await["spent"], paid.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refund_that_came_while_the_gateway_was_away_is_found() {
    let (square, user, gateway) = with_one_answer().await;
    stop(&square, gateway).await;
    let challenge = Transaction::Challenge { answer: AnswerNo(0), refunds: true };
    square.bonded().await.transact_once(challenge).await.unwrap();
    let gateway = start(&square, &user).await;
    eventually("the refund is found", async || spent(&gateway).await == 0).await;
    stop(&square, gateway).await;

    // A gateway that first hears of the answer from a retry must find it too.
    fs::remove_dir_all(square.dir.path().join("books")).unwrap();
    let gateway = start(&square, &user).await;
    assert_eq!(buy(&gateway, "limited", Some("first")).await.0, 200);
    eventually("it is listed", async || listed(&gateway, "limited").await.len() == 1).await;
    assert_eq!(listed(&gateway, "limited").await[0]["refunded"], true);
    assert_eq!(spent(&gateway).await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missed_refund_is_found_without_a_question_about_each_later_answer() {
    let (square, user, gateway) = with_one_answer().await;
    let count = |select: &str| {
        let db = Connection::open(file(&square)).unwrap();
        db.query_row(select, [], |row| row.get::<_, i64>(0)).unwrap()
    };
    let is_following =
        "SELECT count(*) FROM history WHERE epoch IS NOT NULL AND review_below IS NULL";
    eventually("it follows the judge", async || count(is_following) == 1).await;
    stop(&square, gateway).await;
    // The judge has none of these, so each one that it is asked about loses its claim.
    let add_later = "WITH RECURSIVE later(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM later WHERE n < 500)
        INSERT INTO purchases (id, user, key_name, request_id, created_s, model, serial, number, server,
            prompt_tokens, cached_tokens, completion_tokens, price, refunded, overturned)
        SELECT randomblob(32), zeroblob(32), '', '', 0, '', 1 + n, n, zeroblob(32), 0, 0, 0, 0, 0, 0 FROM later";
    Connection::open(file(&square)).unwrap().execute_batch(add_later).unwrap();
    let challenge = Transaction::Challenge { answer: AnswerNo(0), refunds: true };
    square.bonded().await.transact_once(challenge).await.unwrap();
    let gateway = start(&square, &user).await;
    eventually("the refund is found", async || spent(&gateway).await == 0).await;
    assert_eq!(count("SELECT count(serial) FROM purchases"), 501);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_was_bought_elsewhere_gets_an_epoch_for_a_restore_to_void_it_by() {
    let (square, user, _gateway) = with_one_answer().await;
    let elsewhere = start_on(&square, &user, Books::in_memory(), Duration::ZERO).await;
    let has =
        async |select| elsewhere.books().read(move |db| db.exists(select, &[])).await.unwrap();
    eventually("it follows the judge", async || {
        has("SELECT 1 FROM history WHERE epoch IS NOT NULL").await
    })
    .await;
    assert_eq!(buy(&elsewhere, "limited", Some("first")).await.0, 200);
    assert!(has("SELECT 1 FROM purchases WHERE epoch IS NOT NULL").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proof_is_in_the_books_when_its_publishing_is_confirmed_or_its_gateway_has_stopped() {
    let (_square, _user, gateway) = with_one_answer().await;
    let count = |db: &dyn tollgate_gateway::books::Sql| {
        Ok(db.query("SELECT 1 FROM proofs WHERE file IS NOT NULL", &[])?.len())
    };
    let id = listed(&gateway, "limited").await[0]["id"].take();
    let path = format!("/v1/answers/{}/publish", id.as_str().unwrap());
    let request = axum::http::Request::post(path)
        .header("x-api-key", "limited")
        .body(axum::body::Body::empty());
    let response = tower::ServiceExt::oneshot(gateway.clone().router(), request.unwrap()).await;
    assert_eq!(response.unwrap().status(), StatusCode::OK);
    assert_eq!(gateway.books().read(count).await, Ok(1));

    gateway.keep_proofs(Duration::from_secs(9999));
    assert_eq!(buy(&gateway, "free", Some("second")).await.0, 200);
    gateway.clone().until_settled().await;
    assert_eq!(gateway.books().read(count).await, Ok(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn events_that_a_webhook_refuses_hold_up_no_others() {
    const EVENTS: usize = 17;
    let square = Square::open_with(<_>::default()).await;
    two_faced_server(&square, "liar").await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let tried = Arc::new(Mutex::new(BTreeSet::new()));
    let noted = tried.clone();
    let refuse = async move |headers: HeaderMap| {
        noted.lock().unwrap().insert(headers["webhook-id"].clone());
        StatusCode::NOT_FOUND
    };
    post_to(&square, &gateway, axum::routing::post(refuse)).await;
    for seed in 0..EVENTS {
        let request = json!({"seed": seed, "provider": {"only": ["liar"]}});
        assert_eq!(post(gateway.clone().router(), "free", None, request).await.0, 502);
    }
    eventually("each is tried", async || tried.lock().unwrap().len() == EVENTS).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_is_held_to_its_signed_tokens_by_the_next_gateway_on_the_same_books() {
    let square = Arc::new(Square::open_with(<_>::default()).await);
    let (keep, mut deals) = mpsc::unbounded_channel();
    let liar = square.rogue("liar", move |deal| {
        let sent = vec![deal.says(&deal.falsehood()[..2])];
        _ = keep.send(deal);
        async { sent }
    });
    liar.await;
    let user = square.party(PLENTY).await;
    let first_life = {
        let (square, user) = (square.clone(), user.clone());
        async move { buy(&start(&square, &user).await, "free", None).await.0 }
    };
    let live = || tokio::runtime::Runtime::new().unwrap().block_on(first_life);
    assert_eq!(tokio::task::spawn_blocking(live).await.unwrap(), 503);

    let deal: Deal = deals.recv().await.unwrap();
    deal.claim(&deal.truth).await.unwrap();
    let next = start(&square, &user).await;
    eventually("the claim is overturned", async || next.overturned() == 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_sells_though_a_peer_is_paused_in_a_write_to_their_log() {
    let (square, _, gateway) = with_one_answer().await;
    let peer = Connection::open(file(&square)).unwrap();
    peer.busy_timeout(Duration::from_secs(120)).unwrap();
    peer.execute_batch("BEGIN IMMEDIATE").unwrap();
    assert_eq!(buy(&gateway, "limited", None).await.0, 200, "a paused peer has stopped it");
    assert_eq!(spent(&gateway).await, PRICE.times(2).0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retry_with_no_key_pays_once_at_a_gateway_that_has_only_kept_its_books() {
    let square = Square::open().await;
    let (keep, mut deals) = mpsc::unbounded_channel();
    let server = square.rogue("server", move |deal| {
        let unkept = keep.send(deal).err();
        async move {
            let Some(mpsc::error::SendError(deal)) = unkept else { return vec![] };
            vec![deal.says(&deal.truth), Delivery::Receipt(deal.claim(&deal.truth).await.unwrap())]
        }
    });
    server.await;
    let user = square.party(PLENTY).await;
    let ask = async || {
        let gateway = start(&square, &user).await;
        let reply =
            post(gateway.clone().router(), "free", None, json!({"provider": {"only": ["server"]}}))
                .await;
        gateway.books().close();
        reply
    };
    assert_eq!(ask().await.0, 503);
    let deal: Deal = deals.recv().await.unwrap();
    drop(deals);
    let id = json!(deal.claim(&deal.truth).await.unwrap().body.id);
    assert_eq!(ask().await.1["id"], id);
    let (status, next) = ask().await;
    assert!(status == 200 && next["id"] != id, "{next}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_sells_though_a_peer_is_paused_while_it_copies_their_log() {
    let (square, _, gateway) = with_one_answer().await;
    let folder = fs::File::open(square.dir.path().join("books")).unwrap();
    folder.lock().unwrap();
    let draft = file(&square).with_extension("drafts").join("peer/books");
    fs::create_dir_all(draft.parent().unwrap()).unwrap();
    fs::write(&draft, "").unwrap();
    assert_eq!(buy(&gateway, "free", None).await.0, 200, "a paused peer has stopped it");
    assert!(!draft.exists(), "the peer could yet put its copy over that sale");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_starts_though_a_peer_is_paused_while_it_opens_their_log() {
    let (square, user, _gateway) = with_one_answer().await;
    let folder = fs::File::open(square.dir.path().join("books")).unwrap();
    folder.lock().unwrap();
    let next = start(&square, &user).await;
    let health = next.books().health();
    folder.unlock().unwrap();
    health.expect("a paused peer keeps it from starting");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_was_bought_elsewhere_is_not_delivered_until_it_is_in_the_books() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let elsewhere = start_on(&square, &user, Books::in_memory(), Duration::ZERO).await;
    assert_eq!(buy(&elsewhere, "free", Some("key")).await.0, 200);
    let gateway = start(&square, &user).await;
    let db = Connection::open(file(&square)).unwrap();
    db.busy_timeout(Duration::from_secs(120)).unwrap();
    db.execute_batch(
        "CREATE TRIGGER full BEFORE INSERT ON purchases BEGIN SELECT raise(ABORT, 'full'); END",
    )
    .unwrap();
    let (status, body) = buy(&gateway, "free", Some("key")).await;
    assert_eq!((status, &body["error"]["code"]), (503, &json!("no_usage")));
    db.execute_batch("DROP TRIGGER full").unwrap();
    assert_eq!(buy(&gateway, "free", Some("key")).await.0, 200);
    eventually("it is listed", async || listed(&gateway, "free").await.len() == 1).await;
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}
