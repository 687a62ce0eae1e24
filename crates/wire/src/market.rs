//! Between buyers and servers: the seam, and both ends of its gRPC service.

mod connections;
mod reach;

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::BoxStream;
use tollgate_protocol::{Delivery, Order, Signed, Token};
use tonic::{Request, Response, Status};

pub use self::connections::Connections;
pub use self::reach::{Network, Reach};
use crate::convert::Convert;
use crate::proto::seller_server::{self, SellerServer};
use crate::proto::{self, SellRequest};

/// Room for the longest prompt.
const MAX_REQUEST_BYTES: usize = 1 << 20;

/// All that a server offers to buyers.
pub trait Seller: Send + Sync {
    /// What the server sends for `order`. The stream ends early if the server cannot be reached or
    /// hangs up, which does not mean that it will not claim.
    fn sell(&self, order: Signed<Order>, prompt: Vec<Token>) -> BoxStream<'static, Delivery>;
}

/// The way to any server.
pub trait Sellers: Send + Sync {
    /// The server at the `endpoint` of an offer.
    fn at(&self, endpoint: &str) -> Arc<dyn Seller>;
}

/// `seller` as a service to add to a [`server`](crate::server).
pub fn service(seller: Arc<dyn Seller>) -> SellerServer<Edge> {
    SellerServer::new(Edge(seller)).max_decoding_message_size(MAX_REQUEST_BYTES)
}

/// Translates between protobuf and a [`Seller`].
pub struct Edge(Arc<dyn Seller>);

#[tonic::async_trait]
impl seller_server::Seller for Edge {
    type SellStream = BoxStream<'static, Result<proto::Delivery, Status>>;

    async fn sell(
        &self,
        request: Request<SellRequest>,
    ) -> Result<Response<Self::SellStream>, Status> {
        let SellRequest { order, prompt } = request.into_inner();
        let order = borsh::from_slice(&order)
            .map_err(|_| Status::invalid_argument("`order` is not a signed order in Borsh"))?;
        Ok(Response::new(
            self.0.sell(order, prompt).map(|delivery| Ok(delivery.to_proto())).boxed(),
        ))
    }
}
