//! Between buyers and servers: the seam, and both ends of its gRPC service.

mod connections;
mod orders;
mod reach;

use std::sync::Arc;

use futures::stream::BoxStream;
use tollgate_protocol::{Delivery, PlacedOrder, Token};

pub use self::connections::Connections;
pub use self::orders::{MAX_CHECKS, OrderTaker, TakenOrder, serve};
pub use self::reach::{Network, Reach};

/// All that a server offers to buyers.
pub trait Seller: Send + Sync {
    /// What the server sends for `order`. The stream ends early if the server cannot be reached or
    /// hangs up, which does not mean that it will not claim.
    fn sell(&self, order: PlacedOrder, prompt: Vec<Token>) -> BoxStream<'static, Delivery>;
}

/// The way to any server.
pub trait Sellers: Send + Sync {
    /// The server at the `endpoint` of an offer.
    fn at(&self, endpoint: &str) -> Arc<dyn Seller>;
}
