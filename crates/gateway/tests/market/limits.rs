//! A spending limit among servers with different prices.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tollgate_gateway::buyer::{Failure, Intent, Listing, OrderBook, Recorded, Unrecorded};
use tollgate_protocol::{Credits, Tariff};

use crate::square::{PLENTY, PRICE, Square, TARIFF, purchase};

struct Limit(Credits);

impl OrderBook for Limit {
    fn record(&self, intent: Intent) -> BoxFuture<'_, Result<Recorded, Unrecorded>> {
        let recorded = Recorded { sent_elsewhere: 0, on_unsent: Box::new(|| {}) };
        ready(if intent.most <= self.0 { Ok(recorded) } else { Err(Unrecorded::OverLimit) }).boxed()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_has_grown_too_dear_for_the_limit_is_passed_over() {
    let square = Square::open().await;
    let user = square.party(PLENTY).await;
    let cheap = square.server("cheap", |_| {}).await;
    let tariff = Tariff { output_token: Credits(3), ..TARIFF };
    let dear = Listing { tariff, ..square.server("dear", |_| {}).await };
    let buyer = square.new_buyer().with_order_book(Arc::new(Limit(PRICE)));
    assert_eq!(buyer.buy(purchase(&user, &[&dear, &cheap])).await.unwrap().server, cheap.server);
    let alone = buyer.buy(purchase(&user, &[&dear])).await;
    assert_eq!(alone.unwrap_err(), Failure::Unrecorded(Unrecorded::OverLimit));
}
