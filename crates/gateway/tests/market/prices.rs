//! A short balance or limit, while prices differ or change.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use serde_json::json;
use tokio::sync::{mpsc, watch};
use tollgate_gateway::buyer::Listing;
use tollgate_protocol::{Credits, Delivery, Offer, PlacedOrder, Tariff, Token};
use tollgate_wire::market::Seller;

use crate::api::{gateway, post_to};
use crate::square::{PLENTY, PRICE, Square, TARIFF, eventually, purchase};

struct Dead;

impl Seller for Dead {
    fn sell(&self, _: PlacedOrder, _: Vec<Token>) -> BoxStream<'static, Delivery> {
        stream::empty().boxed()
    }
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
