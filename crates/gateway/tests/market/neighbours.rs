//! What one key can do to the other keys of its payer, and learn of that payer.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use serde_json::{Value, json};
use tollgate_gateway::buyer::Service;
use tollgate_protocol::{
    AnswerRef, BusyCause, Credits, Decline, Delivery, Lack, Offer, PlacedOrder, Tariff, Token,
};
use tollgate_wire::market::Seller;
use tower::ServiceExt;

use crate::customers::{call, make};
use crate::early_end::rated;
use crate::hostile::post;
use crate::rogue::Counter;
use crate::square::{PLENTY, PRICE, Square, TARIFF, eventually, purchase};
use crate::usage::{buy, get, start, start_apart};

#[tokio::test(flavor = "multi_thread")]
async fn no_key_can_take_every_place_of_its_payer_on_any_route() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let gateway = start_apart(&square, &square.party(PLENTY).await).await;
    let (other, _) = make(&gateway, json!({})).await;
    let mut uploads = vec![];
    let mut most_held = 0;
    for route in ["/v1/completions", "/tokenize", "/v1/messages/count_tokens"] {
        let (hog, _) = make(&gateway, json!({})).await;
        for _ in 0..1100 {
            let body = Body::from_stream(stream::pending::<Result<Vec<u8>, Infallible>>());
            let request = Request::post(route).header("x-api-key", &hog).body(body).unwrap();
            uploads.push(tokio::spawn(gateway.clone().router().oneshot(request)));
        }
        let is_waiting = |upload: &&tokio::task::JoinHandle<_>| !upload.is_finished();
        let are_in = async || uploads.iter().filter(is_waiting).count() <= gateway.requests();
        eventually("each upload has a place or a refusal", are_in).await;
        most_held = most_held.max(gateway.requests());
        assert_eq!(buy(&gateway, &other, None).await.0, 200, "beside {route}");
        assert_eq!(call(&gateway, "boss", "GET /v1/keys", Value::Null).await.0, 200);
    }
    assert!(most_held >= 512, "{most_held}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_list_names_a_limited_keys_payer() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let user = square.party(PLENTY).await;
    let gateway = start(&square, &user).await;
    let (customer, _) = make(&gateway, json!({})).await;
    for key in [&customer, "limited"] {
        let (status, answer) = buy(&gateway, key, None).await;
        assert_eq!(status, 200);
        let listed = get(&gateway, key, "/v1/answers").await;
        assert_eq!(listed["data"][0]["id"], answer["id"]);
        assert!(!format!("{answer} {listed}").contains(&user.key().to_string()), "{listed}");
    }
}

/// The judge's ledger is public, and so is each answer's buyer.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the customer has read its payer's balance")]
async fn an_answers_id_does_not_lead_a_customer_to_its_payers_balance() {
    let square = Square::open().await;
    square.plain_server("server").await;
    let gateway = start(&square, &square.party(PLENTY).await).await;
    let (customer, _) = make(&gateway, json!({})).await;
    let id = buy(&gateway, &customer, None).await.1["id"].as_str().unwrap().parse().unwrap();
    let stranger = square.reader().await;
    let buyer = stranger.answer(AnswerRef::Id(id)).await.unwrap().user;
    let balance = stranger.account(buyer).await.map(|it| it.funds.balance);
    assert!(balance != Some(PLENTY - PRICE), "the customer has read its payer's balance");
}

/// Its part of the limit is set aside at the old price. It then waits behind a peer's request for the balance.
#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_has_the_credits_gets_no_402_when_the_price_rises_while_it_waits() {
    let square = Square::open().await;
    let mut counter = Counter::open(&square, &["server"]).await;
    let user = square.party(PRICE).await;
    let (peer, gateway) = (start(&square, &user).await, start(&square, &user).await);
    let ahead = tokio::spawn(post(peer.router(), "free", None, json!({})));
    let deal = counter.next().await;
    let list_at = async |output_token| {
        let pricing =
            async || get(&gateway, "free", "/v1/models").await["data"][0]["pricing"].take();
        let before = pricing().await;
        let tariff = Tariff { output_token, ..TARIFF };
        let model = square.manifest.root();
        let offer = Offer {
            endpoint: "server".into(),
            name: "server".into(),
            model,
            tariff,
            cache_discount: 0,
        };
        deal.party.offer(Some(offer)).await.unwrap();
        eventually("the gateway has the price", async || pricing().await != before).await;
    };
    list_at(Credits(1)).await;
    let waiting = tokio::spawn(post(gateway.clone().router(), "limited", None, json!({})));
    eventually("it has its part", async || {
        get(&gateway, "limited", "/v1/usage").await["held"] != 0
    })
    .await;
    list_at(TARIFF.output_token).await;
    square.client.party(square.judge.operator().clone()).issue(user.key(), PLENTY).await.unwrap();
    tokio::spawn(async move {
        deal.sell_from(0).await;
        loop {
            counter.next().await.sell_from(0).await;
        }
    });
    let (status, body) =
        tokio::time::timeout(Duration::from_secs(300), waiting).await.unwrap().unwrap();
    assert_eq!(status, 200, "{body}");
    ahead.abort();
}

/// Says at once that every order is too large for its stake.
struct TooPoor;

impl Seller for TooPoor {
    fn sell(&self, _: PlacedOrder, _: Vec<Token>) -> BoxStream<'static, Delivery> {
        stream::iter([Delivery::Declined(Decline::TooLarge(Lack::Stake))]).boxed()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_is_too_large_counts_against_its_server_only_if_the_judge_shows_otherwise() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let poor = square.party(PRICE).await;
    let rich = square.bonded().await;
    for (server, rating) in [(&poor, Service::Excused), (rich.identity(), Service::Declined)] {
        let listing = square.list("server", server, TooPoor);
        // On a busy machine a decline may seem slow, which always counts.
        eventually("it is rated so", async || {
            let ratings = Arc::default();
            square.buyer.buy(rated(purchase(&user, &[&listing]), &ratings)).await.unwrap_err();
            *ratings.lock().unwrap() == [rating]
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_request_orders_nothing_once_its_key_is_revoked_at_another_gateway() {
    let square = Square::open().await;
    let mut counter = Counter::open(&square, &["server"]).await;
    let user = square.party(PLENTY).await;
    let (gateway, peer) = (start(&square, &user).await, start(&square, &user).await);
    let (customer, path) = make(&peer, json!({})).await;
    let waiting = tokio::spawn(async move { buy(&gateway, &customer, None).await });
    let deal = counter.next().await;
    assert_eq!(call(&peer, "boss", &format!("DELETE {path}"), Value::Null).await.0, 200);
    deal.send(Delivery::Declined(Decline::busy(BusyCause::Sales, 250)));
    assert_eq!(counter.with_no_order(waiting).await.unwrap().0, 401);
}
