//! The party's end of the judge's calls, whether gRPC or a line carries them.

use std::error::Error;
use std::future::{pending, ready};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper::http::uri::PathAndQuery;
use prost::Message;
use tokio::io::{AsyncRead, AsyncWrite};
use tollgate_listener::grpc::{PREFIX_BYTES, whole_messages};
use tollgate_protocol::{Identity, Query, Reply, Topics};
use tonic::body::Body;
use tonic::client::Grpc;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tonic::{Request, Status};
use tonic_prost::ProstCodec;
use tower::Service;

use crate::calls::{only, parse};
use crate::convert::Convert;
use crate::footprint::list_bytes;
use crate::line::PartyEnd;
use crate::padding::{Echo, Received};
use crate::service::Method;
use crate::socket::{Connected, connect_party, tuned};
use crate::unread::Unread;
use crate::{
    Ack, Cluster, Cursor, Dial, Directory, EventBatch, Heartbeat, Judge, LogPart, LogRequest, Pace,
    ReplicaId, Submission, TicketKey, Unavailable, line_feed, proto,
};

/// Far above any reply. It stops a false length from exhausting memory.
const MAX_REPLY_BYTES: usize = 256 << 20;

/// A mirror may lie. An honest one sends no more at once than a few entries and their events.
const MAX_RELAYED_BYTES: usize = 32 << 20;

/// What the lists in one of a mirror's messages may take once they are decoded.
const MAX_RELAYED_LIST_BYTES: usize = 64 << 20;

/// The way to a gRPC server at `host:port`, set up for long streams of small messages.
pub fn endpoint(address: &str, tls: ClientTlsConfig) -> Result<Endpoint, tonic::transport::Error> {
    Ok(tuned(Endpoint::from_shared(format!("https://{address}"))?.tls_config(tls)?))
}

impl Dial for Cluster {
    fn replicas(&self) -> u64 {
        self.replicas.len() as u64
    }

    fn dial(&self, replica: ReplicaId) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        self.dial_at(replica, &self.replicas[replica as usize].parties, None)
    }
}

impl Cluster {
    /// Dials `replica` at any `address`, and shows a ticket if there is a `key` to make one with.
    pub fn dial_at(
        &self,
        replica: ReplicaId,
        address: &str,
        key: Option<TicketKey>,
    ) -> BoxFuture<'static, Result<Arc<dyn Judge>, Unavailable>> {
        Remote::connect(self, replica, address, key).map_ok(|remote| Arc::new(remote) as _).boxed()
    }

    /// Short for [`Directory::as_party`].
    pub fn as_party(&self, owner: &Identity) -> Directory {
        Directory::from(self.clone()).as_party(owner)
    }
}

/// The outer errors say only "transport error"; the innermost names the refusal or the certificate.
fn first_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a dyn Error {
    error.source().map_or(error, first_cause)
}

/// A gRPC connection. If its other end may lie, each message is looked over before it is decoded.
#[derive(Clone)]
struct Guarded {
    channel: Channel,
    /// None if it is trusted.
    unread: Option<Unread>,
}

impl Service<hyper::Request<Body>> for Guarded {
    type Response = hyper::Response<Body>;
    type Error = tonic::transport::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Self::Error>> {
        self.channel.poll_ready(context)
    }

    fn call(&mut self, request: hyper::Request<Body>) -> Self::Future {
        let Some(unread) = self.unread.clone() else { return self.channel.call(request).boxed() };
        let list_bytes = match Method::at(request.uri().path()) {
            Some(Method::Ask) => list_bytes::<proto::Reply>,
            Some(Method::Feed) => list_bytes::<proto::Bulletin>,
            Some(Method::Log) => list_bytes::<proto::LogPart>,
            Some(Method::Pulses) => list_bytes::<proto::Pulse>,
            _ => list_bytes::<proto::Ack>,
        };
        let admit = move |message: Bytes| {
            ready(match list_bytes(&message[PREFIX_BYTES..]) {
                Some(..=MAX_RELAYED_LIST_BYTES) => Ok(Frame::data(message)),
                _ => Err(Status::out_of_range("a message is garbled, or has too many items")),
            })
        };
        let guard = move |body: Body| {
            let frames = body.into_data_stream().inspect(move |_| unread.handle_frame());
            let messages = whole_messages(frames, MAX_RELAYED_BYTES);
            Body::new(StreamBody::new(messages.and_then(admit)))
        };
        self.channel.call(request).map_ok(move |response| response.map(guard)).boxed()
    }
}

/// What carries the calls of one connection.
enum Carrier {
    Grpc(Grpc<Guarded>),
    Line(PartyEnd),
}

type Replies<P> = BoxStream<'static, Result<P, Status>>;

impl Carrier {
    fn grpc(channel: Channel, unread: Option<Unread>, max_reply_bytes: usize) -> Self {
        Self::Grpc(
            Grpc::new(Guarded { channel, unread }).max_decoding_message_size(max_reply_bytes),
        )
    }

    fn line<S>(socket: S, received: &Received) -> Self
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        Self::Line(PartyEnd::spawn(socket, Echo::new(received.clone()), MAX_REPLY_BYTES))
    }

    fn call<P>(&self, method: Method, request: impl Message + 'static) -> Replies<P>
    where
        P: Message + Default + 'static,
    {
        match self {
            Self::Grpc(grpc) => call_grpc(grpc.clone(), method, stream::iter([request]).boxed()),
            Self::Line(line) => {
                line.call(method, request.encode_to_vec()).map(|it| parse(it?)).boxed()
            }
        }
    }

    fn submit(&self, submissions: BoxStream<'static, proto::Submission>) -> Replies<proto::Ack> {
        match self {
            Self::Grpc(grpc) => call_grpc(grpc.clone(), Method::Submit, submissions),
            Self::Line(line) => {
                let acks = line.submit(submissions.map(|it| it.encode_to_vec()).boxed());
                acks.map(|it| parse(it?)).boxed()
            }
        }
    }
}

fn call_grpc<Q: Message + 'static, P: Message + Default + 'static>(
    mut grpc: Grpc<Guarded>,
    method: Method,
    requests: BoxStream<'static, Q>,
) -> Replies<P> {
    let call = async move {
        grpc.ready().await.map_err(|error| Status::from_error(error.into()))?;
        let path = PathAndQuery::from_static(method.path());
        let response = grpc.streaming(Request::new(requests), path, ProstCodec::default()).boxed();
        Ok::<_, Status>(response.await?.into_inner())
    };
    call.try_flatten_stream().boxed()
}

/// A replica at the other end of one connection.
pub(crate) struct Remote {
    carrier: Carrier,
    received: Received,
    /// Hears the relocations that come with heartbeats.
    directory: Option<Directory>,
    /// Ends the heartbeats, so that the client dials again.
    superseded: Shared<BoxFuture<'static, ()>>,
}

/// The replica whose [end of a line](crate::ReplicaEnd) is at the other end of `socket`.
pub fn over_line(socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Arc<dyn Judge> {
    let received = Received::default();
    Arc::new(Remote::new(Carrier::line(socket, &received), received))
}

impl Remote {
    fn new(carrier: Carrier, received: Received) -> Self {
        Self { carrier, received, directory: None, superseded: pending().boxed().shared() }
    }

    /// A party with a `key` gets a line, if the replica knows of those.
    pub(crate) fn connect(
        cluster: &Cluster,
        replica: ReplicaId,
        address: &str,
        key: Option<TicketKey>,
    ) -> impl Future<Output = Result<Self, Unavailable>> + use<> {
        let tls = cluster.connector(key.as_ref().is_some_and(TicketKey::asks_for_line));
        let address = address.to_owned();
        async move {
            let received = Received::default();
            let call =
                async { connect_party(&address, tls?, replica, key, received.clone()).await };
            let connected = call.await.map_err(|error| {
                Unavailable(format!("cannot reach {address}: {}", first_cause(&*error)))
            })?;
            let carrier = match connected {
                Connected::Grpc(channel) => Carrier::grpc(channel, None, MAX_REPLY_BYTES),
                Connected::Line(socket) => Carrier::line(socket, &received),
            };
            Ok(Self::new(carrier, received))
        }
    }

    /// A mirror at the other end of `channel`.
    pub(crate) fn untrusted(channel: Channel, unread: Unread) -> Self {
        Self::new(Carrier::grpc(channel, Some(unread), MAX_RELAYED_BYTES), Received::default())
    }

    /// The same connection, which tells `directory` what it hears until it is `superseded`.
    pub(crate) fn informing(
        self,
        directory: Directory,
        superseded: impl Future<Output = ()> + Send + 'static,
    ) -> Self {
        Self { directory: Some(directory), superseded: superseded.boxed().shared(), ..self }
    }
}

/// The meanings of `replies`, up to the first thing that goes wrong.
fn receive<T: Convert<P> + Send + 'static, P: Send + 'static>(
    replies: impl Stream<Item = Result<P, Status>> + Send + 'static,
) -> BoxStream<'static, T> {
    receive_with(replies, T::from_proto)
}

fn receive_with<T: Send + 'static, P, E: Error>(
    replies: impl Stream<Item = Result<P, Status>> + Send + 'static,
    read: impl Fn(P) -> Result<T, E> + Send + 'static,
) -> BoxStream<'static, T> {
    let decode = move |message: Result<P, Status>| {
        let message =
            message.inspect_err(|error| tracing::debug!(%error, "a stream broke")).ok()?;
        read(message).inspect_err(|error| tracing::warn!(%error, "from the judge")).ok()
    };
    replies.scan((), move |(), message| ready(decode(message))).boxed()
}

impl Judge for Remote {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        let directory = self.directory.clone();
        let overhear = move |heartbeat: &proto::Pulse| {
            directory.iter().for_each(|directory| directory.hear(&heartbeat.relocations));
            crate::version::hear(heartbeat.rules_version);
        };
        let request = proto::PulsesRequest { resting: pace == Pace::Resting };
        let heartbeats = self.carrier.call(Method::Pulses, request).inspect_ok(overhear);
        receive(heartbeats).take_until(self.superseded.clone()).boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        receive(self.carrier.submit(submissions.map(|submission| submission.to_proto()).boxed()))
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let query: proto::Query = query.to_proto();
        let reply = only::<proto::Reply>(self.carrier.call(Method::Ask, query));
        let ask = async move { Ok(Reply::from_proto(reply.await?)?) };
        ask.map_err(|status: Status| Unavailable(status.message().to_owned())).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        let (after, after_seal) = (after.map(|it| it.index), after.map_or(0, |it| it.seal));
        let request = proto::FeedRequest { after, after_seal, topics: topics.to_proto() };
        let Carrier::Line(line) = &self.carrier else {
            return receive::<_, proto::Bulletin>(self.carrier.call(Method::Feed, request));
        };
        receive_with(line.call(Method::Feed, request.encode_to_vec()), |it| line_feed::decode(&it))
    }

    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        let request: proto::LogRequest = request.to_proto();
        receive::<_, proto::LogPart>(self.carrier.call(Method::Log, request))
    }

    fn received_bytes(&self) -> u64 {
        self.received.bytes.load(Relaxed)
    }

    fn introduce(&self, process: u64) -> BoxFuture<'static, ()> {
        let replies = self.carrier.call(Method::Introduce, proto::Introduction { process });
        only::<proto::Introduction>(replies).map(drop).boxed()
    }

    fn is_unheard(&self) -> bool {
        self.received.is_unheard.load(Relaxed)
    }
}
