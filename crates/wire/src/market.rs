//! Between buyers and servers: the seam, and both ends of its gRPC service.

mod connections;
mod orders;
mod reach;
mod tls;
mod unproven;

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use futures::stream::BoxStream;
use tollgate_protocol::{Delivery, EndPermit, PartyKey, PlacedOrder, Signed, Token};

pub use self::connections::{Connections, Dialler};
pub use self::orders::{MAX_CHECKS, OrderTaker, TakenOrder, serve};
pub use self::reach::{Network, Reach};
pub use self::tls::{acceptor, connector};

/// Hears that an order has never left its buyer.
pub type OnUnsent = Box<dyn FnOnce() + Send>;

/// All that a server offers to buyers.
pub trait Seller: Send + Sync {
    /// What the server sends for `order`. The stream ends early if the server cannot be reached or
    /// hangs up, which does not mean that it will not claim.
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery>;

    /// The same, but calls `on_unsent` if no connection could be made, so that nobody has seen the order.
    fn sell_if_reached(
        &self,
        order: PlacedOrder,
        prompt: Vec<Token>,
        on_unsent: OnUnsent,
    ) -> BoxStream<'static, Delivery> {
        drop(on_unsent);
        self.sell(order, prompt)
    }

    /// Asks for a sale under way to end as soon as `permit` allows, and says whether the server has heard.
    /// Only the sale's deliveries show whether it ends: a server is free to ignore this.
    fn shorten(&self, permit: Signed<EndPermit>) -> BoxFuture<'static, bool> {
        drop(permit);
        ready(true).boxed()
    }
}

/// The way to any server.
pub trait Sellers: Send + Sync {
    /// The `server` at the `endpoint` of its offer. Nothing is sent to whoever else answers there.
    fn at(&self, server: PartyKey, endpoint: &str) -> Arc<dyn Seller>;
}
