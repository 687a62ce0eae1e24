//! The server's end: the port at which anyone may send orders.
//!
//! A signature, and a query for the signer's balance, are all that tell a customer from a flood. So
//! orders take turns at those checks, and a connection that has brought a funded order belongs to
//! that user from then on.
//!
//! An order that does not fit in the port's memory is declined, and its connection is left as it is.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use http_body_util::BodyExt;
use hyper::{Request, Response};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;
use tollgate_listener::grpc::{
    CALL_BYTES, PREFIX_BYTES, Requests, TASK_BYTES, announced_messages, for_one_message, garbled,
    reading_bytes,
};
use tollgate_listener::{
    Displaced, FairSemaphore, Listener, Owner, Place, RequestBudget, Reservation, Usage, http2,
};
use tollgate_protocol::{
    BusyCause, Decline, Delivery, EndPermit, PartyKey, PlacedOrder, Signed, StopRule, Token,
    WantedLogprobs,
};
use tonic::body::Body;
use tonic::{Code, Status};

use crate::calls::{decode, messages, only, respond};
use crate::convert::Convert;
use crate::footprint::list_bytes;
use crate::proto::{self, Nothing, SellRequest, ShortenRequest};

/// Room for the longest prompt.
const MAX_REQUEST_BYTES: usize = 1 << 20;
const SHORTENINGS: Requests = Requests {
    max_bytes: MAX_REQUEST_BYTES,
    list_bytes: |_, message| list_bytes::<ShortenRequest>(message),
};
/// The most orders that are being checked at once. Strangers have a third of these places.
pub const MAX_CHECKS: usize = 384;
/// The most of them for one user, or for one stranger's address.
const CHECKS_PER_OWNER: usize = 64;
/// How long an order may wait for a place.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(3);
const BUSY: Decline = Decline::busy(BusyCause::Other, 1000);
/// A gateway queues an order that is declined so.
const PORT_FULL: Decline = Decline::busy(BusyCause::Sales, 250);

/// A server, as its port sees it.
pub trait OrderTaker: Send + Sync {
    /// Starts on `order`. Its `sponsor` is the last user who was good for an order on the same connection.
    fn take(&self, order: PlacedOrder, prompt: Vec<Token>, sponsor: Option<PartyKey>)
    -> TakenOrder;

    /// Hears that a user wants a sale under way to end early. The signature has not been checked.
    fn take_shorter(&self, permit: Signed<EndPermit>);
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
    let edge = Arc::new(Edge { server, checks, memory: listener.request_budget() });
    let service = tower::service_fn(move |request| edge.clone().answer(request));
    http2::serve_tls(listener, tls, service, stop).await;
}

/// Translates between protobuf and an [`OrderTaker`].
struct Edge {
    server: Arc<dyn OrderTaker>,
    checks: FairSemaphore,
    memory: RequestBudget,
}

/// An order that has its room, and its place at the checks.
struct Admitted {
    order: PlacedOrder,
    prompt: Vec<Token>,
    place: Place,
}

trait Frames: Stream<Item = Result<Bytes, Status>> + Unpin {}

impl<T: Stream<Item = Result<Bytes, Status>> + Unpin> Frames for T {}

impl Edge {
    async fn answer(self: Arc<Self>, request: Request<Body>) -> Result<Response<Body>, Infallible> {
        let response = match request.uri().path() {
            "/tollgate.v1.Seller/Sell" => self.sell(request).await.map(|deliveries| {
                respond(deliveries.map(|it| Convert::<proto::Delivery>::to_proto(&it)))
            }),
            "/tollgate.v1.Seller/Shorten" => self.shorten(request).await,
            _ => Err(Status::unimplemented("a server has no such method")),
        };
        Ok(response.unwrap_or_else(Status::into_http))
    }

    async fn sell(&self, request: Request<Body>) -> Result<BoxStream<'static, Delivery>, Status> {
        let tab = Usage::of(request.extensions()).clone();
        let _task = tab.charge(TASK_BYTES);
        let owner = tab.owner().ok_or_else(|| Status::cancelled("the connection has ended"))?;
        let mut frames = request.into_body().into_data_stream().fuse();
        let room = self.memory.open(owner);
        let admitted = tokio::select! {
            biased;
            Displaced = room.displaced() => Err(PORT_FULL),
            admitted = self.admit(&mut frames, owner, &room) => admitted?,
        };
        let Admitted { order, prompt, place } = match admitted {
            Ok(admitted) => admitted,
            Err(decline) => {
                // A request that is dropped before its end is reset, and many resets cost the connection.
                while frames.try_next().await?.is_some() {}
                return Ok(stream::iter([Delivery::Declined(decline)]).boxed());
            }
        };
        let user = Owner::Party(order.order.signer);
        let sponsor = if let Owner::Party(key) = owner { Some(key) } else { None };
        let TakenOrder { is_funded, deliveries } = self.server.take(order, prompt, sponsor);
        // The checks go on if the caller hangs up, so they keep their place.
        tokio::spawn(async move {
            if is_funded.await {
                tab.identify(user);
            }
            drop(place);
        });
        Ok(deliveries.inspect(move |_| _ = &room).boxed())
    }

    async fn admit(
        &self,
        frames: impl Frames,
        owner: Owner,
        room: &Reservation,
    ) -> Result<Result<Admitted, Decline>, Status> {
        let (order, prompt) = match read_order(frames, room).await {
            Err(status) if status.code() == Code::ResourceExhausted => return Ok(Err(PORT_FULL)),
            read => read?,
        };
        let Ok(place) = timeout(QUEUE_TIMEOUT, self.checks.take(owner)).await else {
            return Ok(Err(BUSY));
        };
        Ok(room.accept().map(|()| Admitted { order, prompt, place }).map_err(|Displaced| PORT_FULL))
    }

    /// A full port does not turn this down, since it lowers a bill.
    async fn shorten(&self, request: Request<Body>) -> Result<Response<Body>, Status> {
        let call = Arc::new(Usage::of(request.extensions()).charge(CALL_BYTES));
        let body = SHORTENINGS.charge(request, call).into_body();
        let request: ShortenRequest = only(messages(body, MAX_REQUEST_BYTES)).await?;
        let permit = borsh::from_slice(&request.permit)
            .map_err(|_| Status::invalid_argument("`permit` is not a signed permit in Borsh"))?;
        self.server.take_shorter(permit);
        Ok(respond(stream::iter([Nothing {}])))
    }
}

/// Gives the order and its prompt. At each step, `room` is first made to cover what that will take.
async fn read_order(
    frames: impl Frames,
    room: &Reservation,
) -> Result<(PlacedOrder, Vec<Token>), Status> {
    let hold = |bytes| {
        room.resize(bytes).map_err(|Displaced| Status::resource_exhausted("the port is full"))
    };
    let make_room = for_one_message(|length| hold(reading_bytes(length)));
    let read = |message: Result<Bytes, Status>| {
        let message = message?;
        let list_bytes = list_bytes::<SellRequest>(&message[PREFIX_BYTES..]).ok_or_else(garbled)?;
        hold(reading_bytes(message.len()) + list_bytes)?;
        decode::<SellRequest>(&message)
    };
    let messages = announced_messages(frames, MAX_REQUEST_BYTES, make_room);
    let request = only(messages.map(read)).await?;

    let SellRequest {
        order,
        mut prompt,
        placing,
        logprobs,
        stop_rule,
        stop_strings,
        is_fresh,
        is_streamed,
        is_limit_stated,
        cache_salt,
    } = request;
    if !stop_strings.is_empty() {
        return Err(Status::invalid_argument(
            "`stop_strings` is now `stop_rule`; upgrade the gateway",
        ));
    }
    prompt.shrink_to_fit();
    let stop_rule = (!stop_rule.is_empty()).then(|| borsh::from_slice(&stop_rule)).transpose();
    let stop_rule: Option<Arc<StopRule>> = stop_rule
        .map_err(|_| Status::invalid_argument("`stop_rule` is not a stop rule in Borsh"))?;
    let stop_bytes = stop_rule.as_ref().map_or(0, |rule| rule.memory_bytes());
    hold(CALL_BYTES + order.len() + size_of_val(&prompt[..]) + stop_bytes)?;
    let logprobs =
        logprobs.map(|it| WantedLogprobs { rivals: it.rivals, with_prompt: it.with_prompt });
    let order = borsh::from_slice(&order)
        .map_err(|_| Status::invalid_argument("`order` is not a signed order in Borsh"))?;
    let signature = placing[..].try_into();
    let signature = signature.map_err(|_| Status::invalid_argument("`placing` is not 64 bytes"))?;
    let cache_salt = (!cache_salt.is_empty()).then(|| cache_salt[..].try_into()).transpose();
    let cache_salt =
        cache_salt.map_err(|_| Status::invalid_argument("`cache_salt` is not 32 bytes"))?;
    Ok((
        PlacedOrder {
            order,
            signature,
            logprobs,
            stop_rule,
            is_fresh,
            is_streamed,
            is_limit_stated,
            cache_salt,
        },
        prompt,
    ))
}

#[tokio::test]
async fn an_order_with_an_earlier_releases_stop_strings_is_refused() {
    let request =
        SellRequest { stop_strings: vec![b"a".to_vec().into()], ..SellRequest::default() };
    let message = prost::Message::encode_to_vec(&request);
    let frame = [&[0, 0, 0, 0, message.len() as u8], &message[..]].concat();
    let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let budget = Listener::for_many(socket, 64 << 20).request_budget();
    let room = budget.open(Owner::Party(PartyKey([0; 32])));
    let refusal = read_order(stream::iter([Ok(frame.into())]), &room).await.unwrap_err();
    assert!(refusal.message().contains("upgrade the gateway"), "{refusal}");
}
