//! A judge whose log time moves by more at a tick than a buyer's patience.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_protocol::{Delivery, GameParams, PlacedOrder, Token};
use tollgate_wire::market::Seller;

use crate::square::{PLENTY, Square, purchase};

/// Longer than a buyer goes without a look at the clock.
const HESITATION: Duration = Duration::from_secs(2);

/// Passes each order on just after the next tick.
struct AfterATick(Arc<dyn Seller>, Client);

impl Seller for AfterATick {
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery> {
        let (seller, mut clock) = (self.0.clone(), self.1.clock());
        let ordered_at = self.1.now();
        let selling = async move {
            clock.wait_for(|&now| now > ordered_at).await.map(drop).unwrap();
            sleep(HESITATION).await;
            seller.sell(order, prompt)
        };
        selling.flatten_stream().boxed()
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_is_not_taken_for_silent_because_a_long_tick_falls_into_its_sale() {
    let settings =
        GameParams { max_tick_ms: 30_000, response_window_ms: 300_000, ..GameParams::default() };
    let square = Square::open_with(settings).await;
    let listing = square.server("server", |_| {}).await;
    let seller = AfterATick(square.seller(&listing), square.client.clone());
    square.endpoints.set(&listing.endpoint, Arc::new(seller));
    let user = square.party(PLENTY).await;
    let bought = square.buyer.buy(purchase(&user, &[&listing])).await;
    assert_eq!(bought.err(), None);
}
