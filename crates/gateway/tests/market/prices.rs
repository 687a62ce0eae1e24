//! A short balance among servers of several prices, one of which is away.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use serde_json::{Value, json};
use tollgate_gateway::buyer::Listing;
use tollgate_protocol::{Credits, Delivery, Offer, PlacedOrder, Tariff, Token};
use tollgate_wire::market::Seller;

use crate::api::{gateway, post};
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
    let request = json!({"max_tokens": Value::Null, "logit_bias": {"97": 100}, "stop": "a"});
    eventually("it is served", async || {
        post(gateway.clone(), None, request.clone()).await.status == 200
    })
    .await;
}
