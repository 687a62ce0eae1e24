//! Servers that want purchases, or want them to fail, before a directory that follows a real judge.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::{self, BoxStream};
use serde_json::json;
use tollgate_gateway::buyer::{Bought, Failure, Listing, Purchase, Route, Service};
use tollgate_gateway::directory::Directory;
use tollgate_protocol::{
    BusyCause, Credits, Decline, Delivery, Identity, Lengths, Offer, PartyKey, PlacedOrder, Tariff,
    Token, Transaction,
};
use tollgate_wire::market::Seller;

use crate::api::{gateway, post};
use crate::resent::TransactOnce;
use crate::square::{OUTPUT_LEN, PLENTY, PRICE, PROMPT, Square, TARIFF, eventually, purchase};

const LENGTHS: Lengths = Lengths::plain(PROMPT.len() as u32, OUTPUT_LEN);

struct Silent;

impl Seller for Silent {
    fn sell(&self, _: PlacedOrder, _: Vec<Token>) -> BoxStream<'static, Delivery> {
        stream::pending().boxed()
    }
}

/// These servers in this order, and what was heard of each.
struct Recorder(Vec<Listing>, Arc<Mutex<Vec<Service>>>);

impl Route for Recorder {
    fn next(&self, tried: &[PartyKey]) -> Option<Listing> {
        self.0.next(tried)
    }

    fn shun(&mut self, server: PartyKey) -> bool {
        self.0.shun(server)
    }

    fn ended(&self, _: PartyKey, service: Service, _: Duration) {
        self.1.lock().unwrap().push(service);
    }
}

fn routed<R>(purchase: Purchase, servers: R) -> Purchase<R> {
    let Purchase {
        user,
        nonce,
        prompt,
        steering,
        logprobs,
        sampling,
        stop,
        max_tokens,
        retry_for,
        stream,
        audit,
        ..
    } = purchase;
    Purchase {
        early_end: Default::default(),
        user,
        nonce,
        prompt,
        steering,
        logprobs,
        sampling,
        stop,
        max_tokens,
        servers,
        retry_for,
        stream,
        audit,
    }
}

impl Square {
    /// Once it has heard from as many servers as will answer.
    async fn directory(&self, answering: usize) -> Directory {
        let directory =
            Directory::open(self.client.clone(), self.buyer.clone(), Some(TARIFF), [0; 32]).await;
        eventually("the servers answer", async || directory.answering() == answering).await;
        directory
    }

    async fn buy_through(&self, directory: &Directory, user: &Identity) -> Result<Bought, Failure> {
        let route = directory.route(None, LENGTHS).unwrap();
        self.buyer.buy(routed(purchase(user, &[]), route)).await
    }

    /// Posts a free offer with a full stake behind it.
    async fn free_offer(&self, endpoint: &str) -> Identity {
        self.allow_free_offers().await;
        let party = self.client.party(self.party(PLENTY).await);
        party.stake(PLENTY).await.unwrap();
        let tariff = Tariff { prompt_token: Credits::ZERO, output_token: Credits::ZERO };
        let (name, endpoint) = ("free".to_owned(), endpoint.to_owned());
        party
            .offer(Some(Offer {
                name,
                endpoint,
                model: self.manifest.root(),
                tariff,
                cache_discount: 0,
            }))
            .await
            .unwrap();
        party.identity().clone()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn free_offers_that_are_silent_unstaked_or_at_a_rivals_endpoint_get_no_order() {
    let square = Square::open().await;
    let (user, honest) = (square.party(PLENTY).await, square.server("honest", |_| {}).await);
    let silent = join_all((0..32).map(|_| square.free_offer("silent"))).await;
    square.list("silent", &silent[0], Silent);
    for identity in &silent[16..] {
        square.client.party(identity.clone()).unstake(PLENTY).await.unwrap();
    }
    square.free_offer("honest").await;
    assert_eq!(square.client.offers().await.len(), 1 + 16 + 1);

    let directory = square.directory(1).await;
    for bought in join_all((0..120).map(|_| square.buy_through(&directory, &user))).await {
        assert_eq!(bought.unwrap().server, honest.server);
    }
    let route = directory.route(None, LENGTHS).unwrap();
    assert_eq!(route.next(&[honest.server]), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_loses_its_share_when_it_is_challenged_and_its_place_when_it_is_overturned() {
    let square = Square::open().await;
    let (user, honest) = (square.party(PLENTY).await, square.server("honest", |_| {}).await);
    let liar = square.rogue("liar", async |deal| {
        let lie = deal.falsehood();
        vec![deal.says(&lie), Delivery::Receipt(deal.claim(&lie).await.unwrap())]
    });
    let liar = liar.await;
    let answer = square.buyer.buy(purchase(&user, &[&liar])).await.unwrap().receipt.answer;
    let watcher = square.client.party(square.party(PLENTY).await);
    watcher.stake(PLENTY).await.unwrap();
    watcher.transact_once(Transaction::challenge(answer)).await.unwrap();

    let directory = square.directory(2).await;
    let first_choice = |_| {
        let route = directory.route(None, LENGTHS).unwrap();
        let server = route.next(&[]).unwrap().server;
        route.ended(server, Service::Sold, Duration::ZERO);
        server
    };
    let share = (0..1000).map(first_choice).filter(|&server| server == liar.server).count();
    assert!((1..40).contains(&share), "{share}");

    let turncoat = square.rogue("turncoat", async |deal| {
        vec![
            deal.says(&deal.falsehood()),
            Delivery::Receipt(deal.claim(&deal.truth).await.unwrap()),
        ]
    });
    let turncoat = turncoat.await;
    eventually("it is listed", async || directory.answering() == 3).await;
    assert_eq!(square.buyer.buy(purchase(&user, &[&turncoat])).await, Err(Failure::Contradicted));
    let last_resort =
        || directory.route(None, LENGTHS).unwrap().next(&[honest.server, liar.server]);
    eventually("it is shunned", async || last_resort().is_none()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_server_that_lets_a_purchase_down_is_blamed() {
    use Service::{Declined, Excused, Failed, Sold};
    let square = Square::open().await;
    let (user, honest) = (square.party(PLENTY).await, square.server("honest", |_| {}).await);
    let full = square.server("full", |config| config.limits.sales = 0).await;
    let liar = square.rogue("liar", async |deal| {
        vec![
            deal.says(&deal.falsehood()[..3]),
            Delivery::Declined(Decline::busy(BusyCause::Other, 1)),
        ]
    });
    let liar = liar.await;
    let heard = async |purchase: Purchase, is_retry: bool| {
        let heard = Arc::<Mutex<Vec<_>>>::default();
        let route = Recorder(purchase.servers.clone(), heard.clone());
        let (buyer, purchase) = (&square.buyer, routed(purchase, route));
        let _ = if is_retry { buyer.buy_again(purchase).await } else { buyer.buy(purchase).await };
        heard.lock().unwrap().clone()
    };

    let first = purchase(&user, &[&full, &liar, &honest]);
    assert_eq!(heard(first.clone(), false).await, [Declined, Failed, Sold]);
    assert_eq!(heard(first.clone(), true).await, []);
    assert_eq!(heard(Purchase { servers: vec![honest.clone()], ..first }, false).await, [Excused]);
    let poor = square.party(PRICE - Credits(1)).await;
    assert_eq!(heard(purchase(&poor, &[&honest]), false).await, [Excused]);
    let stream = Some(tokio::sync::mpsc::unbounded_channel().0);
    let diverging = Purchase { stream, ..purchase(&user, &[&liar, &honest]) };
    assert_eq!(heard(diverging, false).await, [Failed, Excused]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_goes_to_the_first_server_of_its_order() {
    let square = Square::open().await;
    for name in ["first", "second", "third"] {
        square.server(name, |_| {}).await;
    }
    let api = gateway(&square, &square.party(PLENTY).await).await;
    let seller = async |provider| {
        post(api.clone(), None, json!({"provider": provider})).await.parts[0]["provider"].take()
    };
    for name in ["first", "second", "third"] {
        assert_eq!(seller(json!({"only": [name]})).await, name);
    }
    for _ in 0..10 {
        assert_eq!(seller(json!({"order": ["second", "first"]})).await, "second");
    }
}
