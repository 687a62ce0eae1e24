//! The server's end: the port at which anyone may send orders.
//!
//! A signature, and a query for the signer's balance, are all that tell a customer from a flood. So
//! orders take turns at those checks, and a connection that has brought a funded order belongs to
//! that user from then on.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tollgate_listener::grpc::Requests;
use tollgate_listener::{FairSemaphore, Listener, Owner, Usage, http2};
use tollgate_protocol::{
    BusyCause, Decline, Delivery, Order, PartyKey, PlacedOrder, Signed, Token, WantedLogprobs,
};
use tonic::{Request, Response, Status};

use crate::convert::Convert;
use crate::footprint::list_bytes;
use crate::proto::seller_server::{self, SellerServer};
use crate::proto::{self, Nothing, SellRequest, ShortenRequest};

/// Room for the longest prompt.
const MAX_REQUEST_BYTES: usize = 1 << 20;
const REQUESTS: Requests = Requests {
    max_bytes: MAX_REQUEST_BYTES,
    list_bytes: |_, message| list_bytes::<SellRequest>(message),
};
/// The most orders that are being checked at once. Strangers have a third of these places.
pub const MAX_CHECKS: usize = 384;
/// The most of them for one user, or for one stranger's address.
const CHECKS_PER_OWNER: usize = 64;
/// How long an order may wait for a place.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
const BUSY: Decline = Decline::busy(BusyCause::Other, 1000);

/// A server, as its port sees it.
pub trait OrderTaker: Send + Sync {
    /// Starts on `order`. Its `sponsor` is the last user who was good for an order on the same connection.
    fn take(&self, order: PlacedOrder, prompt: Vec<Token>, sponsor: Option<PartyKey>)
    -> TakenOrder;

    /// Hears that a user wants a sale under way to end early. The signature has not been checked.
    fn take_shorter(&self, order: Signed<Order>);
}

/// An order that a server has started on.
pub struct TakenOrder {
    /// Resolves when the checks are over, with whether the order is new and its user can pay.
    pub is_funded: BoxFuture<'static, bool>,
    /// What the buyer is sent.
    pub deliveries: BoxStream<'static, Delivery>,
}

/// Takes orders until `stop` resolves, and then until their buyers have been answered.
pub async fn serve(
    listener: Listener,
    tls: TlsAcceptor,
    server: Arc<dyn OrderTaker>,
    stop: impl Future<Output = ()>,
) {
    let checks = FairSemaphore::new(CHECKS_PER_OWNER, MAX_CHECKS / 3, MAX_CHECKS / 3 * 2);
    let service =
        SellerServer::new(Edge { server, checks }).max_decoding_message_size(MAX_REQUEST_BYTES);
    http2::serve_tls(listener, tls, service, REQUESTS, stop).await;
}

/// Translates between protobuf and an [`OrderTaker`].
struct Edge {
    server: Arc<dyn OrderTaker>,
    checks: FairSemaphore,
}

#[tonic::async_trait]
impl seller_server::Seller for Edge {
    type SellStream = BoxStream<'static, Result<proto::Delivery, Status>>;

    async fn sell(
        &self,
        request: Request<SellRequest>,
    ) -> Result<Response<Self::SellStream>, Status> {
        let tab = Usage::of(request.extensions()).clone();
        let SellRequest { order, prompt, placing, logprobs, stop_strings, is_fresh, is_streamed } =
            request.into_inner();
        let logprobs =
            logprobs.map(|it| WantedLogprobs { rivals: it.rivals, with_prompt: it.with_prompt });
        let order = decode_order(&order)?;
        let stop_strings = stop_strings.into_iter().map(Vec::from).collect();
        let signature = placing[..].try_into();
        let signature =
            signature.map_err(|_| Status::invalid_argument("`placing` is not 64 bytes"))?;
        let owner = tab.owner().ok_or_else(|| Status::cancelled("the connection has ended"))?;

        let deliveries = match timeout(QUEUE_TIMEOUT, self.checks.take(owner)).await {
            Err(_) => stream::iter([Delivery::Declined(BUSY)]).boxed(),
            Ok(place) => {
                let user = Owner::Party(order.signer);
                let order =
                    PlacedOrder { order, signature, logprobs, stop_strings, is_fresh, is_streamed };
                let sponsor = if let Owner::Party(key) = owner { Some(key) } else { None };
                let TakenOrder { is_funded, deliveries } = self.server.take(order, prompt, sponsor);
                // The checks go on if the caller hangs up, so they keep their place.
                tokio::spawn(async move {
                    if is_funded.await {
                        tab.identify(user);
                    }
                    drop(place);
                });
                deliveries
            }
        };
        Ok(Response::new(deliveries.map(|delivery| Ok(delivery.to_proto())).boxed()))
    }

    async fn shorten(&self, request: Request<ShortenRequest>) -> Result<Response<Nothing>, Status> {
        self.server.take_shorter(decode_order(&request.get_ref().order)?);
        Ok(Response::new(Nothing {}))
    }
}

fn decode_order(bytes: &[u8]) -> Result<Signed<Order>, Status> {
    borsh::from_slice(bytes)
        .map_err(|_| Status::invalid_argument("`order` is not a signed order in Borsh"))
}
