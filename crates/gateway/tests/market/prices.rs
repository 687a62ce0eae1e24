//! A short balance or limit, while prices differ or change.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use serde_json::json;
use tokio::sync::{mpsc, watch};
use tollgate_gateway::buyer::Listing;
use tollgate_gateway::directory::Directory;
use tollgate_protocol::{
    BusyCause, Credits, Decline, Delivery, Lengths, Offer, PlacedOrder, Refusal, Tariff, Token,
    Transaction,
};
use tollgate_wire::market::Seller;

use crate::api::{gateway, post, post_to};
use crate::rogue::Deal;
use crate::square::{PLENTY, PRICE, Square, TARIFF, eventually, purchase};

struct Dead;

impl Seller for Dead {
    fn sell(&self, _: PlacedOrder, _: Vec<Token>) -> BoxStream<'static, Delivery> {
        stream::empty().boxed()
    }
}

async fn list_at(deal: &Deal, name: &str, output_token: Credits) {
    let tariff = Tariff { output_token, ..TARIFF };
    let model = deal.order.body.model;
    let offer =
        Offer { endpoint: name.into(), name: name.into(), model, tariff, cache_discount: 0 };
    deal.party.offer(Some(offer)).await.unwrap();
}

async fn sell(deal: &Deal, output: &[Token]) -> Vec<Delivery> {
    vec![deal.says(output), Delivery::Receipt(deal.claim(output).await.unwrap())]
}

/// A server that lists one credit for a token of output. `script` gets each order, and its number.
async fn cheap_server<F>(
    square: &Square,
    script: impl Fn(u32, Deal) -> F + Clone + Send + Sync + 'static,
) where
    F: Future<Output = Vec<Delivery>> + Send + 'static,
{
    let orders = AtomicU32::new(0);
    let listing = square.rogue("cheap", move |deal| {
        let number = orders.fetch_add(1, Relaxed);
        let script = script.clone();
        async move {
            if number > 0 {
                return script(number, deal).await;
            }
            list_at(&deal, "cheap", Credits(1)).await;
            sell(&deal, &deal.truth).await
        }
    });
    let listing = listing.await;
    square.buyer.buy(purchase(&square.party(PLENTY).await, &[&listing])).await.unwrap();
}

async fn dead_server(square: &Square, output_token: Credits) -> Listing {
    let identity = square.party(PLENTY).await;
    let party = square.client.party(identity.clone());
    party.stake(PLENTY).await.unwrap();
    let tariff = Tariff { output_token, ..TARIFF };
    let offer = Offer {
        endpoint: "dead".into(),
        name: "dead".into(),
        model: square.manifest.root(),
        tariff,
        cache_discount: 0,
    };
    party.offer(Some(offer)).await.unwrap();
    Listing { tariff, ..square.list("dead", &identity, Dead) }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_limit_that_was_lowered_for_a_dear_server_rises_again_at_a_cheaper_one() {
    let square = Square::open().await;
    let servers = [&dead_server(&square, Credits(8)).await, &square.plain_server("cheap").await];
    let mut purchase = purchase(&square.party(PRICE).await, &servers);
    purchase.early_end.fits_balance = true;
    purchase.early_end.share = Some(PRICE - TARIFF.output_token);
    purchase.retry_for = Duration::from_secs(60);
    assert_eq!(
        square.buyer.buy(purchase).await.unwrap().receipt.price,
        PRICE - TARIFF.output_token
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_user_who_could_afford_a_whole_context_only_at_a_dead_server_is_served_by_a_live_one() {
    let square = Square::open().await;
    dead_server(&square, Credits(1)).await;
    square.plain_server("dear").await;
    let user = square.party(Credits(u64::from(square.manifest.context) * 3 / 2)).await;
    let gateway = gateway(&square, &user).await;
    let request = json!({"model": "tiny", "messages": [{"role": "user", "content": "hi"}],
        "structured_outputs": {"choice": ["a"]}});
    eventually("it is served", async || {
        post_to(gateway.clone(), "/v1/chat/completions", None, request.clone()).await.status == 200
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_that_wait_for_their_keys_limit_through_a_rise_in_price_take_turns_at_the_new_one()
{
    let square = Square::open().await;
    let (open, is_open) = watch::channel(true);
    let (seller, mut sellers) = mpsc::unbounded_channel();
    let script = move |deal: crate::rogue::Deal| {
        _ = seller.send(deal.party.clone());
        let mut is_open = is_open.clone();
        async move {
            _ = is_open.wait_for(|&it| it).await;
            vec![deal.says(&[97]), Delivery::Receipt(deal.claim(&[97]).await.unwrap())]
        }
    };
    square.rogue("server", script).await;
    let gateway = crate::usage::start(&square, &square.party(PLENTY).await).await;
    // The limit has room for two of these at the low price, and for one at the high.
    let buy = |key| {
        crate::hostile::post(
            gateway.clone().router(),
            key,
            None,
            json!({"max_tokens": 32, "stop": "a"}),
        )
    };
    assert_eq!(buy("free").await.0, 200);
    let server = sellers.recv().await.unwrap();
    let reprice = async |output_token| {
        let pricing = async || {
            crate::usage::get(&gateway, "free", "/v1/models").await["data"][0]["pricing"].take()
        };
        let before = pricing().await;
        let tariff = Tariff { output_token, ..TARIFF };
        let offer = Offer {
            endpoint: "server".into(),
            name: "server".into(),
            model: square.manifest.root(),
            tariff,
            cache_discount: 0,
        };
        server.offer(Some(offer)).await.unwrap();
        eventually("the new price", async || pricing().await != before).await;
    };

    reprice(Credits(1)).await;
    open.send_replace(false);
    let calls = [(); 4].map(|()| tokio::spawn(buy("limited")));
    eventually("two are ordered", async || sellers.len() >= 2 && gateway.requests() == 4).await;
    reprice(TARIFF.output_token).await;
    open.send_replace(true);
    for call in calls {
        let (status, body) = call.await.unwrap();
        assert_ne!(status, 429, "{body}");
    }
    assert!(sellers.len() >= 4, "a request was never ordered");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_request_that_finds_the_only_affordable_server_dead_gets_a_lower_limit_at_another() {
    let square = Square::open().await;
    cheap_server(&square, async |_, _| vec![]).await;
    square.plain_server("dear").await;
    let gateway = gateway(&square, &square.party(Credits(20)).await).await;
    let reply = post(gateway, None, json!({"max_tokens": null, "ignore_eos": true})).await;
    assert_eq!(reply.parts[0]["usage"]["completion_tokens"], 8, "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_is_declined_for_an_old_price_is_ordered_at_the_one_that_the_judge_lists() {
    let square = Square::open().await;
    cheap_server(&square, async |_, deal: Deal| {
        if deal.order.body.tariff == TARIFF {
            return sell(&deal, &deal.truth).await;
        }
        list_at(&deal, "cheap", TARIFF.output_token).await;
        vec![Delivery::Declined(Decline::WrongTariff { tariff: TARIFF })]
    })
    .await;
    let gateway = gateway(&square, &square.party(PLENTY).await).await;
    let reply = post(gateway, None, json!({"ignore_eos": true})).await;
    assert_eq!(reply.parts[0]["receipt"]["price"], PRICE.0, "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_changes_its_price_at_every_order_does_not_hold_a_request_for_ever() {
    let square = Square::open().await;
    cheap_server(&square, async |_, deal: Deal| {
        let output_token = Credits(3) - deal.order.body.tariff.output_token;
        list_at(&deal, "cheap", output_token).await;
        vec![Delivery::Declined(Decline::WrongTariff { tariff: Tariff { output_token, ..TARIFF } })]
    })
    .await;
    let gateway = gateway(&square, &square.party(PLENTY).await).await;
    assert_eq!(post(gateway, None, json!({})).await.status, 503);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_that_was_ordered_before_a_rise_in_price_waits_for_its_keys_limit() {
    let square = Square::open().await;
    let (open, is_open) = watch::channel(false);
    let (ordered, mut orders) = mpsc::unbounded_channel();
    cheap_server(&square, move |number, deal: Deal| {
        _ = ordered.send(());
        let mut is_open = is_open.clone();
        async move {
            if number == 1 || deal.order.body.tariff == TARIFF {
                _ = is_open.wait_for(|&it| it).await;
                return sell(&deal, &[97]).await;
            }
            list_at(&deal, "cheap", TARIFF.output_token).await;
            vec![Delivery::Declined(Decline::busy(BusyCause::Sales, 250))]
        }
    })
    .await;
    let gateway = crate::usage::start(&square, &square.party(PLENTY).await).await;
    // The limit has room for two of these at the low price, and for one at the high.
    let buy = || {
        let request = json!({"max_tokens": 32, "stop": "a"});
        tokio::spawn(crate::hostile::post(gateway.clone().router(), "limited", None, request))
    };
    let pricing = async || {
        crate::usage::get(&gateway, "free", "/v1/models").await["data"][0]["pricing"].take()
    };
    let before = pricing().await;
    let first = buy();
    orders.recv().await;
    let mut second = buy();
    eventually("the new price", async || pricing().await != before).await;
    let early = tokio::time::timeout(Duration::from_secs(2), &mut second).await;
    assert!(early.is_err(), "it has not waited: {early:?}");
    open.send_replace(true);
    for call in [first, second] {
        let (status, body) = call.await.unwrap();
        assert_eq!(status, 200, "{body}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_default_limit_on_prices_follows_the_operators_terms() {
    let square = Square::open().await;
    let directory =
        Directory::open(square.client.clone(), square.buyer.clone(), None, [0; 32]).await;
    let limit = || directory.highest_price(Lengths::plain(1, 1));
    let before = limit();
    let mut terms = square.client.overview().await.terms;
    terms.replay_per_work_s = terms.replay_per_work_s.times(1000);
    let operator = square.client.party(square.judge.operator().clone());
    let outcome = operator.transact(Transaction::Amend { version: 1, terms: terms.into() }).await;
    assert!(matches!(outcome, Ok(_) | Err(Refusal::Repeated)), "{outcome:?}");
    eventually("the limit rises", async || limit() > before).await;
}
