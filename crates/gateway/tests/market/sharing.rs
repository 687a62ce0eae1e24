//! Several requests that make one purchase, by an `Idempotency-Key` or by their body.

use std::sync::Arc;

use axum::body::{Body, BodyDataStream};
use axum::http::Request;
use futures::StreamExt;
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tollgate_gateway::books::{Books, Sql, keyless, params};
use tollgate_gateway::openai::Gateway;
use tollgate_protocol::{Decline, Delivery, Identity, Logprob, Refusal};
use tower::ServiceExt;

use crate::hostile::post;
use crate::rogue::{Counter, Deal};
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, eventually};
use crate::usage::{get, start, start_apart};

async fn market(servers: &[&str]) -> (Square, Identity, Counter, Arc<Gateway>) {
    let square = Square::open().await;
    let counter = Counter::open(&square, servers).await;
    let user = square.party(PLENTY).await;
    let gateway = start(&square, &user).await;
    eventually("the servers answer", async || gateway.servers() == servers.len()).await;
    (square, user, counter, gateway)
}

fn keyed(gateway: &Arc<Gateway>, extra: Value) -> JoinHandle<(u16, Value)> {
    tokio::spawn(post(gateway.clone().router(), "free", Some("key"), extra))
}

/// A try of an SDK's call that has no key. Gives its status and its body.
fn keyless(gateway: &Arc<Gateway>, count: u32, extra: Value) -> JoinHandle<(u16, BodyDataStream)> {
    let mut body =
        json!({"model": "tiny", "prompt": PROMPT, "max_tokens": OUTPUT_LEN, "ignore_eos": true});
    body.as_object_mut().unwrap().extend(extra.as_object().unwrap().clone());
    let request = Request::post("/v1/completions")
        .header("authorization", "Bearer free")
        .header("x-stainless-retry-count", count);
    let asking =
        gateway.clone().router().oneshot(request.body(Body::from(body.to_string())).unwrap());
    tokio::spawn(async {
        let response = asking.await.unwrap();
        (response.status().as_u16(), response.into_body().into_data_stream())
    })
}

fn at(server: &str) -> Value {
    json!({"only": [server]})
}

/// It is a refusal after which a gateway does not try that server again.
fn refuse(deal: &Deal) {
    deal.send(Delivery::Declined(Decline::Refused(Refusal::Malformed("no".into()))));
}

async fn count(books: &Books, select: &'static str) -> usize {
    books.read(move |db: &dyn Sql| Ok(db.query(select, params![])?.len())).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn another_request_under_a_key_orders_nothing_before_or_after_the_firsts_claim() {
    let (square, user, mut counter, gateway) = market(&["one", "two"]).await;
    let long = keyed(&gateway, json!({"provider": at("one")}));
    let deal = counter.next().await;
    let short = || keyed(&gateway, json!({"max_tokens": 1, "provider": at("two")}));
    assert_eq!(counter.with_no_order(short()).await.unwrap().0, 503);
    deal.sell_from(0).await;
    assert_eq!(long.await.unwrap().0, 200);
    // A server holds an order with a spent nonce against its payer.
    assert_eq!(counter.with_no_order(short()).await.unwrap().0, 422);
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn like_requests_at_any_gateway_follow_the_first_to_its_server_or_else_wait_for_its_claim() {
    let (square, user, mut counter, gateway) = market(&["one", "two"]).await;
    let peer = start(&square, &user).await;
    eventually("the servers answer", async || peer.servers() == 2).await;
    let mut tries = vec![keyed(&gateway, json!({"provider": at("one")}))];
    let mut deals = vec![counter.next().await];
    tries.push(keyed(&peer, json!({"provider": at("two")})));
    for gateway in [&gateway, &peer].repeat(3) {
        tries.push(keyed(gateway, json!({"provider": {"order": ["two"]}})));
        deals.push(counter.next().await);
    }
    let server = deals[0].order.body.server;
    assert!(deals.iter().all(|it| it.order.body.server == server), "two servers make one answer");
    for deal in &deals {
        deal.sell_from(0).await;
    }
    for (status, body) in counter.with_no_order(futures::future::try_join_all(tries)).await.unwrap()
    {
        assert_eq!((status, &body["provider"]), (200, &json!("one")), "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_try_is_not_held_to_a_failing_server_by_another_that_still_waits_there() {
    let (_square, _, mut counter, gateway) = market(&["one", "two"]).await;
    let ordered = json!({"provider": {"order": ["one", "two"]}});
    let first = keyed(&gateway, ordered.clone());
    let failing = counter.next().await;
    let _second = keyed(&gateway, ordered);
    let _waiting = counter.next().await;
    refuse(&failing);
    let next = counter.next().await;
    assert_ne!(next.order.body.server, failing.order.body.server);
    next.sell_from(0).await;
    assert_eq!(first.await.unwrap().0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn orders_that_stand_together_agree_on_their_audit_and_on_their_stop_rule() {
    let stops = ["<1>", "<2>", "<3>", "<4>", "<5>"];
    let reversed = Vec::from_iter(stops.into_iter().rev());
    for (first, second) in [
        (json!({"audit": true}), json!({})),
        (json!({}), json!({"audit": true})),
        (json!({"stop": stops}), json!({"stop": reversed})),
    ] {
        let (square, _, mut counter, gateway) = market(&["one"]).await;
        let _auditor = square.auditor().await;
        let first = keyed(&gateway, first);
        refuse(&counter.next().await);
        assert_eq!(first.await.unwrap().0, 503);
        assert_eq!(counter.with_no_order(keyed(&gateway, second)).await.unwrap().0, 503);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_is_charged_for_an_audit_though_a_request_with_none_gets_the_answer_first() {
    let (square, user, mut counter, gateway) = market(&["one"]).await;
    let _silent_auditor = square.auditor().await;
    let audited = keyed(&gateway, json!({"audit": true}));
    let deal = counter.next().await;
    let plain = keyed(&gateway, json!({}));
    // A server would join its order to the first, and send it that receipt.
    let second_order =
        tokio::time::timeout(std::time::Duration::from_secs(2), counter.next()).await;
    assert!(second_order.is_err(), "an order with no audit stands beside one with");
    deal.sell_from(0).await;
    assert_eq!(plain.await.unwrap().0, 200);
    assert_eq!(audited.await.unwrap().0, 504);
    let taken = PLENTY - square.funds(&user).await.balance;
    assert!(taken > PRICE);
    eventually("the key is charged", async || {
        get(&gateway, "free", "/v1/usage").await["spent"] == taken.0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_retry_permits_no_end_before_the_tokens_that_an_earlier_try_has_streamed() {
    let (_square, _, mut counter, gateway) = market(&["one"]).await;
    let fixed = json!({"seed": 7, "stream": true});
    let first = keyless(&gateway, 0, fixed.clone());
    let deal = counter.next().await;
    deal.send(deal.says(&deal.truth[..9]));
    let (_, events) = first.await.unwrap();
    refuse(&deal);
    events.count().await;

    let retry = keyless(&gateway, 1, fixed);
    let mut again = counter.next().await;
    assert_eq!(again.order.body.nonce, deal.order.body.nonce);
    again.send(again.says(&again.truth[..4]));
    let (_, mut events) = retry.await.unwrap();
    events.next().await;
    drop(events);
    assert_eq!(again.permitted_len().await, 9);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_whose_row_has_gone_from_the_books_buys_no_second_answer() {
    let (square, user, mut counter, gateway) = market(&["one"]).await;
    // Lost books may have given a sample to another call. A fixed text is the same for all.
    for (extra, status) in [(json!({}), 503), (json!({"seed": 7}), 200)] {
        let asking = keyless(&gateway, 0, extra);
        let deal = counter.next().await;
        gateway.books().write(keyless::forget_all).await.unwrap();
        deal.sell_from(0).await;
        assert_eq!(counter.with_no_order(asking).await.unwrap().0, status);
    }
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(2));
}

/// A proxy keeps the first tries' connections open until both retries have come.
#[tokio::test(flavor = "multi_thread")]
async fn like_calls_pay_once_each_though_their_retries_overtake_them() {
    let (square, user, mut counter, gateway) = market(&["one"]).await;
    let tries = [0, 0].map(|count| keyless(&gateway, count, json!({})));
    let deals = [counter.next().await, counter.next().await];
    let retries = [1, 1].map(|count| keyless(&gateway, count, json!({})));
    counter.with_no_order(tokio::time::sleep(std::time::Duration::from_secs(2))).await;
    tries.iter().for_each(JoinHandle::abort);
    for _ in 0..2 {
        let again = counter.next().await;
        assert!(deals.iter().any(|it| it.order.body.nonce == again.order.body.nonce));
        again.sell_from(0).await;
    }
    for retry in retries {
        assert_eq!(retry.await.unwrap().0, 200);
    }
    assert_eq!(count(gateway.books(), "SELECT 1 FROM purchases").await, 2);
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE.times(2));
}

/// The last gateway is alive, and stuck with a response that it has not sent.
#[tokio::test(flavor = "multi_thread")]
async fn a_retry_with_no_key_pays_once_though_the_last_gateway_is_stuck_with_its_purchase() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let (last, next) = (start(&square, &user).await, start(&square, &user).await);
    eventually("the server answers", async || last.servers() + next.servers() == 2).await;
    let unsent = crate::hostile::send(last.clone().router(), "free", None, json!({})).await;
    assert_eq!(unsent.status(), 200);
    let (status, body) = post(next.clone().router(), "free", None, json!({})).await;
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE, "the retry has paid again");
    assert_eq!(status, 503, "{body}");

    drop(unsent);
    assert_eq!(post(next.router(), "free", None, json!({})).await.0, 200);
    assert_eq!(square.funds(&user).await.balance, PLENTY - PRICE);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_probabilities_of_an_answer_are_kept_though_its_audit_times_out() {
    let square = Square::open().await;
    square.server("server", |_| {}).await;
    let _silent_auditor = square.auditor().await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let audited = async || keyed(&gateway, json!({"audit": true, "logprobs": 2})).await.unwrap().0;
    eventually("the audit times out", async || audited().await == 504).await;
    let (status, body) = keyed(&gateway, json!({"logprobs": 2})).await.unwrap();
    assert_eq!(status, 200, "{body}");
    assert_eq!(
        body["choices"][0]["logprobs"]["tokens"].as_array().unwrap().len(),
        OUTPUT_LEN as usize
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn log_probabilities_that_have_come_are_kept_though_the_link_breaks_before_the_receipt() {
    let square = Square::open().await;
    let server = square.rogue("server", async |deal| {
        let lists = deal.truth.iter().map(|&token| vec![Logprob { token, surprise_q16: 1 }]);
        deal.claim(&deal.truth).await.unwrap();
        vec![deal.says(&deal.truth), Delivery::Logprobs(lists.collect())]
    });
    server.await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    for _ in 0..2 {
        let (status, body) = keyed(&gateway, json!({"logprobs": 0})).await.unwrap();
        assert_eq!(status, 200, "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "another order has gone out")]
async fn another_request_under_a_key_orders_nothing_at_a_gateway_with_other_books() {
    let (square, user, mut counter, gateway) = market(&["one", "two"]).await;
    let apart = start_apart(&square, &user).await;
    eventually("the servers answer", async || apart.servers() == 2).await;
    let _long = keyed(&gateway, json!({"provider": at("one")}));
    let _deal = counter.next().await;
    let short = keyed(&apart, json!({"max_tokens": 1, "provider": at("two")}));
    assert_eq!(counter.with_no_order(short).await.unwrap().0, 503);
}
