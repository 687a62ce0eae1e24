//! Requests with no `Idempotency-Key`: no sample reaches two calls, and one that nobody has seen is paid for once.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use axum::response::Response;
use serde_json::{Value, json};
use tokio::sync::mpsc;
use tollgate_gateway::books::{Books, Fault, Folders, Memory, Sql, params};
use tollgate_gateway::openai::Gateway;
use tollgate_protocol::{Delivery, Identity};
use tower::ServiceExt;

use crate::hostile::{gateway_on, peer, unsent};
use crate::rogue::Deal;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, eventually};
use crate::usage::get;

const SAMPLED: Value = Value::Null;

async fn market() -> (Square, Identity, Arc<Gateway>) {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let gateway = start(&square, &user).await;
    (square, user, gateway)
}

async fn start(square: &Square, user: &Identity) -> Arc<Gateway> {
    peer(square, &[("sk", user)]).await
}

async fn start_on(square: &Square, user: &Identity, books: Books) -> Arc<Gateway> {
    let gateway = gateway_on(square, &[("sk", user)], Box::new(|_| {}), books).await;
    eventually("a server answers", async || gateway.servers() > 0).await;
    gateway
}

/// A try with the `extra` fields. OpenAI's SDKs send a `retry_count`.
async fn send(gateway: &Arc<Gateway>, retry_count: Option<u32>, extra: &Value) -> Response {
    let mut body =
        json!({"model": "tiny", "prompt": PROMPT, "max_tokens": OUTPUT_LEN, "ignore_eos": true});
    body.as_object_mut().unwrap().extend(extra.as_object().cloned().unwrap_or_default());
    let request = Request::post("/v1/completions").header("authorization", "Bearer sk");
    let request =
        retry_count.into_iter().fold(request, |it, n| it.header("x-stainless-retry-count", n));
    gateway
        .clone()
        .router()
        .oneshot(request.body(Body::from(body.to_string())).unwrap())
        .await
        .unwrap()
}

/// The id of the answer that is delivered.
async fn buy(gateway: &Arc<Gateway>, retry_count: Option<u32>, extra: &Value) -> String {
    let body = to_bytes(send(gateway, retry_count, extra).await.into_body(), usize::MAX).await;
    let body: Value = serde_json::from_slice(&body.unwrap()).unwrap();
    body["id"].as_str().unwrap_or_else(|| panic!("{body}")).to_owned()
}

/// Buys a sample whose client leaves before any byte of it is written. Gives its id.
async fn leave_unsent(gateway: &Arc<Gateway>) -> String {
    assert_eq!(send(gateway, None, &SAMPLED).await.status(), 200);
    assert_eq!(unsent(gateway).await, 1);
    get(gateway, "sk", "/v1/answers").await["data"][0]["id"].as_str().unwrap().to_owned()
}

/// A market whose server holds each order until the test sells it.
async fn slow_market() -> (Square, Identity, mpsc::UnboundedReceiver<Sale>) {
    let square = Square::open().await;
    let (keep, sales) = mpsc::unbounded_channel();
    let server = square.rogue("server", move |deal| {
        let (go, gate) = tokio::sync::oneshot::channel();
        _ = keep.send(Sale { nonce: deal.order.body.nonce, go });
        async move {
            if gate.await.is_err() {
                std::future::pending::<()>().await;
            }
            sell(deal).await
        }
    });
    server.await;
    let user = square.party(PLENTY).await;
    (square, user, sales)
}

struct Sale {
    nonce: [u8; 16],
    go: tokio::sync::oneshot::Sender<()>,
}

async fn sell(deal: Deal) -> Vec<Delivery> {
    match deal.claim(&deal.truth).await {
        Ok(receipt) => vec![deal.says(&deal.truth), Delivery::Receipt(receipt)],
        Err(refusal) => vec![Delivery::Declined(refusal.into())],
    }
}

fn spawn_buying(
    gateway: &Arc<Gateway>,
    retry_count: Option<u32>,
) -> tokio::task::JoinHandle<String> {
    let gateway = gateway.clone();
    tokio::spawn(async move { buy(&gateway, retry_count, &SAMPLED).await })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_marked_retry_of_a_fixed_text_pays_once_though_its_response_was_lost() {
    let (square, user, first) = market().await;
    for fixed in [json!({"seed": 7}), json!({"temperature": 0})] {
        let lost = buy(&first, Some(0), &fixed).await;
        assert_eq!(buy(&first, Some(1), &fixed).await, lost);
        assert_eq!(buy(&start(&square, &user).await, Some(2), &fixed).await, lost);
        for new_call in [Some(0), None] {
            assert_ne!(buy(&first, new_call, &fixed).await, lost);
        }
    }
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(6));
}

/// Each of these retries may be another call's, whose first try never arrived.
#[tokio::test(flavor = "multi_thread")]
async fn a_sample_that_has_gone_out_goes_to_no_retry_at_any_gateway() {
    let (square, user, first) = market().await;
    let other = start(&square, &user).await;
    for sampled in [SAMPLED, json!({"seed": -1})] {
        let mut ids = std::collections::BTreeSet::new();
        for (gateway, count) in
            [(&first, Some(0)), (&first, Some(1)), (&other, Some(1)), (&other, None)]
        {
            assert!(ids.insert(buy(gateway, count, &sampled).await), "two calls have one answer");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sample_is_sent_for_good_though_the_power_fails_as_its_first_byte_is_written() {
    let (square, user, _) = market().await;
    let memory = Memory::new(|| 1 << 30);
    let first = start_on(&square, &user, memory.books(1)).await;
    let in_the_socket = send(&first, None, &SAMPLED).await;
    assert_eq!(in_the_socket.status(), 200);
    memory.cut_power();
    // This process goes on renewing the first gateway's lease, so its rows pass to one that has none.
    let kill = |db: &dyn Sql| {
        db.execute("UPDATE keyless SET gateway = 9", params![])?;
        db.execute("UPDATE keyless_holders SET gateway = 9", params![])
    };
    first.books().write(kill).await.unwrap();
    let next = start_on(&square, &user, memory.books(2)).await;
    buy(&next, None, &SAMPLED).await;
    assert_eq!(
        square.funds(&user).await.balance,
        PLENTY - PRICE.times(2),
        "two calls have one answer"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_nobody_has_seen_goes_to_just_one_like_request() {
    let (square, user, first) = market().await;
    let other = start(&square, &user).await;
    for count in [None, Some(0), Some(1)] {
        let id = leave_unsent(&first).await;
        let ids = tokio::join!(buy(&first, count, &SAMPLED), buy(&other, count, &SAMPLED));
        assert!((ids.0 == id) != (ids.1 == id), "{ids:?} after {id}");
    }
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(6));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_that_has_been_fetched_by_its_id_goes_to_no_other_request() {
    let (_square, _, gateway) = market().await;
    let id = leave_unsent(&gateway).await;
    assert_eq!(get(&gateway, "sk", &format!("/v1/answers/{id}/content")).await["id"], id);
    assert_ne!(buy(&gateway, Some(1), &SAMPLED).await, id);
}

#[tokio::test(flavor = "multi_thread")]
async fn books_that_have_been_copied_offer_no_answer() {
    let (square, user, original) = market().await;
    let id = leave_unsent(&original).await;
    original.books().close();
    let data = square.dir.path().join("copy");
    let mut copy = std::process::Command::new("cp");
    assert!(
        copy.arg("-r").arg(square.dir.path().join("books")).arg(&data).status().unwrap().success()
    );
    assert_eq!(buy(&start(&square, &user).await, None, &SAMPLED).await, id);

    let books = Books::open(Folders { data, ..Folders::default() }, square.client.cluster()).await;
    let restored = start_on(&square, &user, books).await;
    assert_eq!(get(&restored, "sk", "/v1/answers").await["data"][0]["id"], id);
    assert_ne!(buy(&restored, Some(1), &SAMPLED).await, id);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_byte_of_an_answer_goes_out_while_the_books_cannot_mark_it_as_sent() {
    let square = Square::open().await;
    square.plain_server("server").await;
    for fault in [Fault::Refuse, Fault::LoseAcknowledgement] {
        let user = square.party(PLENTY).await;
        let memory = Memory::new(|| 1 << 30);
        let is_first = std::sync::Once::new();
        let failing = memory.clone();
        // Other writes may come in between, so there are more faults than one.
        let break_books =
            move |_: &_| is_first.call_once(|| (0..16).for_each(|_| failing.fail_next(fault)));
        let gateway =
            gateway_on(&square, &[("sk", &user)], Box::new(break_books), memory.books(1)).await;
        eventually("the server answers", async || gateway.servers() > 0).await;
        assert_eq!(send(&gateway, None, &SAMPLED).await.status(), 503);
        eventually("the answer is free once the books recover", async || {
            unsent(&gateway).await == 1
        })
        .await;
        eventually("a retry gets it", async || {
            send(&gateway, None, &SAMPLED).await.status() == 200
        })
        .await;
        assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
    }
}

/// A proxy keeps the first try's connection open, and closes it before the answer is ready.
#[tokio::test(flavor = "multi_thread")]
async fn a_marked_retry_pays_once_though_its_first_try_is_still_under_way() {
    let (square, user, mut sales) = slow_market().await;
    let gateway = start(&square, &user).await;
    let first = spawn_buying(&gateway, Some(0));
    let ordered = sales.recv().await.unwrap();
    let retry = spawn_buying(&gateway, Some(1));
    let early = tokio::time::timeout(std::time::Duration::from_secs(2), sales.recv()).await;
    assert!(early.is_err(), "the retry has ordered beside its first try");
    first.abort();
    let ordered_again = sales.recv().await.unwrap();
    assert_eq!(ordered_again.nonce, ordered.nonce, "the retry is another purchase");
    ordered_again.go.send(()).unwrap();
    retry.await.unwrap();
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

/// A peer has taken the first request's gateway for dead, and so has freed its purchase.
async fn free_held_purchases(gateway: &Gateway) {
    let free = |db: &dyn Sql| {
        db.execute("DELETE FROM keyless_holders", params![])?;
        db.execute("UPDATE keyless SET gateway = 0", params![])
    };
    gateway.books().write(free).await.unwrap();
}

/// The winner may be its own retry, so a second answer might be read by nobody.
#[tokio::test(flavor = "multi_thread")]
async fn an_sdks_try_that_has_lost_its_sample_to_a_like_request_is_refused_and_buys_no_other() {
    let (square, user, mut sales) = slow_market().await;
    let gateway = start(&square, &user).await;
    let asked = gateway.clone();
    let first = tokio::spawn(async move { send(&asked, Some(0), &SAMPLED).await.status() });
    let ordered = sales.recv().await.unwrap();
    free_held_purchases(&gateway).await;
    let retry = spawn_buying(&gateway, Some(1));
    sales.recv().await.unwrap().go.send(()).unwrap();
    retry.await.unwrap();
    ordered.go.send(()).unwrap();
    tokio::select! {
        status = first => assert_eq!(status.unwrap(), 503),
        _ = sales.recv() => panic!("it has ordered another answer"),
    }
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

/// The retry is of another call, whose first try never arrived.
#[tokio::test(flavor = "multi_thread")]
async fn of_two_requests_that_hold_one_sample_the_later_to_send_buys_anew() {
    let (square, user, mut sales) = slow_market().await;
    let gateway = start(&square, &user).await;
    let first = spawn_buying(&gateway, None);
    let ordered = sales.recv().await.unwrap();
    free_held_purchases(&gateway).await;
    let retry = spawn_buying(&gateway, Some(1));
    let joined = sales.recv().await.unwrap();
    assert_eq!(joined.nonce, ordered.nonce);
    joined.go.send(()).unwrap();
    let id = retry.await.unwrap();
    ordered.go.send(()).unwrap();
    tokio::spawn(async move {
        while let Some(sale) = sales.recv().await {
            _ = sale.go.send(());
        }
    });
    assert_ne!(first.await.unwrap(), id, "two calls have one answer");
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(2));
}

/// A kill ends no lease, so the peer can tell only from the silence.
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_at_a_peer_pays_once_though_the_first_gateway_was_killed() {
    let (square, user, mut sales) = slow_market().await;
    let first = start(&square, &user).await;
    let other = start(&square, &user).await;
    let _cut_off = spawn_buying(&first, None);
    let ordered = sales.recv().await.unwrap();
    first.books().close();
    let killed = first.books().gateway();
    let keep_lease = move |db: &dyn Sql| tollgate_gateway::books::leases::renew(db, killed);
    other.books().write(keep_lease).await.unwrap();
    let _retry = spawn_buying(&other, None);
    assert_eq!(sales.recv().await.unwrap().nonce, ordered.nonce, "the retry is another purchase");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_takes_up_an_overturned_answer_buys_another() {
    let square = Square::open().await;
    let liar = square.rogue("liar", async |deal| {
        let receipt = deal.claim(&deal.truth).await.unwrap();
        vec![deal.says(&deal.falsehood()), Delivery::Receipt(receipt)]
    });
    liar.await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    assert_eq!(send(&gateway, Some(0), &SAMPLED).await.status(), 502);
    square.plain_server("server").await;
    eventually("a retry buys an answer", async || {
        let status = send(&gateway, Some(1), &SAMPLED).await.status();
        assert_ne!(status, 410, "it was given the overturned answer");
        status == 200
    })
    .await;
}

/// The last release listed its unfinished purchases, and not whether they had gone out.
#[tokio::test(flavor = "multi_thread")]
async fn an_unfinished_purchase_of_the_last_release_is_offered_only_if_it_had_no_claim() {
    for is_claimed in [false, true] {
        let (square, user, mut sales) = slow_market().await;
        let gateway = start(&square, &user).await;
        let first = spawn_buying(&gateway, None);
        let Sale { nonce, go } = sales.recv().await.unwrap();
        if is_claimed {
            go.send(()).unwrap();
            first.await.unwrap();
        } else {
            first.abort();
        }
        let payer = user.key().0;
        let as_it_was = move |db: &dyn Sql| {
            db.execute(
                "INSERT INTO unfinished SELECT nonce, '', ?1, fingerprint, 0 FROM keyless",
                params![payer],
            )?;
            db.query("DELETE FROM keyless RETURNING 1", params![]).map(|it| it.len())
        };
        assert_eq!(gateway.books().write(as_it_was).await, Ok(1));
        gateway
            .take_over(&Folders { data: square.dir.path().join("books"), ..Folders::default() })
            .await;
        let _retry = spawn_buying(&gateway, Some(1));
        assert_eq!(sales.recv().await.unwrap().nonce == nonce, !is_claimed);
    }
}

/// Their first tries have ordered nothing.
#[tokio::test(flavor = "multi_thread")]
async fn two_marked_retries_of_several_choices_do_not_wait_for_each_other() {
    let (square, user, first) = market().await;
    let other = start(&square, &user).await;
    for round in 0..20 {
        let extra = json!({"n": 8, "max_tokens": 1, "user": round.to_string()});
        let both =
            futures::future::join(buy(&first, Some(1), &extra), buy(&other, Some(1), &extra));
        // Each would wait ten minutes for the other's choices.
        let ended = tokio::time::timeout(std::time::Duration::from_secs(300), both).await;
        assert!(ended.is_ok_and(|(a, b)| a != b), "round {round}");
    }
}
