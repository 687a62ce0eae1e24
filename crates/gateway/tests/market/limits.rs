//! A spending limit among servers with different prices.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tollgate_gateway::buyer::{Failure, Listing, OrderBook, Unrecorded};
use tollgate_protocol::{AnswerId, Credits, LogTime, Tariff};
use tollgate_wire::market::OnUnsent;

use crate::square::{PLENTY, PRICE, Square, TARIFF, purchase};

struct Limit(Credits);

impl OrderBook for Limit {
    fn record(
        &self,
        _: AnswerId,
        most: Credits,
        _: LogTime,
    ) -> BoxFuture<'_, Result<OnUnsent, Unrecorded>> {
        ready(if most <= self.0 {
            Ok(Box::new(|| {}) as OnUnsent)
        } else {
            Err(Unrecorded::OverLimit)
        })
        .boxed()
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
