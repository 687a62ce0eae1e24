//! The party's end of the gRPC service.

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
use tollgate_listener::grpc::{PREFIX_BYTES, whole_messages};
use tollgate_protocol::{Identity, Query, Reply, Topics};
use tonic::body::Body;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tonic::{Response, Status};
use tower::Service;

use crate::convert::Convert;
use crate::footprint::list_bytes;
use crate::padding::Received;
use crate::proto::judge_client::JudgeClient;
use crate::socket::{channel, tuned};
use crate::unread::Unread;
use crate::{
    Ack, Cluster, Cursor, Dial, Directory, EventBatch, Heartbeat, Judge, LogPart, LogRequest, Pace,
    ReplicaId, Submission, TicketKey, Unavailable, proto,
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

/// A connection. If its other end may lie, each message is looked over before it is decoded.
#[derive(Clone)]
struct Line {
    channel: Channel,
    /// None if it is trusted.
    unread: Option<Unread>,
}

impl Service<hyper::Request<Body>> for Line {
    type Response = hyper::Response<Body>;
    type Error = tonic::transport::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context) -> Poll<Result<(), Self::Error>> {
        self.channel.poll_ready(context)
    }

    fn call(&mut self, request: hyper::Request<Body>) -> Self::Future {
        let Some(unread) = self.unread.clone() else { return self.channel.call(request).boxed() };
        let list_bytes = match request.uri().path().rsplit('/').next() {
            Some("Ask") => list_bytes::<proto::Reply>,
            Some("Feed") => list_bytes::<proto::Bulletin>,
            Some("Log") => list_bytes::<proto::LogPart>,
            Some("Pulses") => list_bytes::<proto::Pulse>,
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

/// A replica at the other end of one connection.
pub(crate) struct Remote {
    client: JudgeClient<Line>,
    received: Received,
    /// Hears the relocations that come with heartbeats.
    directory: Option<Directory>,
    /// Ends the heartbeats, so that the client dials again.
    superseded: Shared<BoxFuture<'static, ()>>,
}

impl Remote {
    pub(crate) fn connect(
        cluster: &Cluster,
        replica: ReplicaId,
        address: &str,
        key: Option<TicketKey>,
    ) -> impl Future<Output = Result<Self, Unavailable>> + use<> {
        let (tls, address) = (cluster.connector(), address.to_owned());
        async move {
            let received = Received::default();
            let channel = async { channel(&address, tls?, replica, key, received.clone()).await };
            let channel = channel.await.map_err(|error| {
                Unavailable(format!("cannot reach {address}: {}", first_cause(&*error)))
            })?;
            let line = Line { channel, unread: None };
            let client = JudgeClient::new(line).max_decoding_message_size(MAX_REPLY_BYTES);
            Ok(Self { client, received, directory: None, superseded: pending().boxed().shared() })
        }
    }

    /// A mirror at the other end of `channel`.
    pub(crate) fn untrusted(channel: Channel, unread: Unread) -> Self {
        let line = Line { channel, unread: Some(unread) };
        let client = JudgeClient::new(line).max_decoding_message_size(MAX_RELAYED_BYTES);
        let received = Received::default();
        Self { client, received, directory: None, superseded: pending().boxed().shared() }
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

/// The messages that `call` streams back, up to the first thing that goes wrong.
fn receive<T: Convert<P> + Send + 'static, P: Send + 'static, S>(
    call: impl Future<Output = Result<Response<S>, Status>> + Send + 'static,
) -> BoxStream<'static, T>
where
    S: Stream<Item = Result<P, Status>> + Send + 'static,
{
    let decode = |message: Result<P, Status>| {
        let message =
            message.inspect_err(|error| tracing::debug!(%error, "a stream broke")).ok()?;
        T::from_proto(message).inspect_err(|error| tracing::warn!(%error, "from the judge")).ok()
    };
    let messages = stream::once(call).flat_map(|response| match response {
        Ok(response) => response.into_inner().left_stream(),
        Err(status) => stream::iter([Err(status)]).right_stream(),
    });
    messages.scan((), move |(), message| ready(decode(message))).boxed()
}

impl Judge for Remote {
    fn heartbeats(&self, pace: Pace) -> BoxStream<'static, Heartbeat> {
        let (mut client, directory) = (self.client.clone(), self.directory.clone());
        let overhear = move |heartbeat: &proto::Pulse| {
            directory.iter().for_each(|directory| directory.hear(&heartbeat.relocations));
            crate::version::hear(heartbeat.rules_version);
        };
        let request = proto::PulsesRequest { resting: pace == Pace::Resting };
        let call = async move { client.pulses(request).await };
        let call =
            call.map_ok(|response| response.map(|heartbeats| heartbeats.inspect_ok(overhear)));
        receive(call).take_until(self.superseded.clone()).boxed()
    }

    fn submit(&self, submissions: BoxStream<'static, Submission>) -> BoxStream<'static, Ack> {
        let mut client = self.client.clone();
        let submissions: BoxStream<'static, proto::Submission> =
            submissions.map(|submission| submission.to_proto()).boxed();
        receive(async move { client.submit(submissions).boxed().await })
    }

    fn query(&self, query: Query) -> BoxFuture<'static, Result<Reply, Unavailable>> {
        let mut client = self.client.clone();
        let ask = async move {
            let query: proto::Query = query.to_proto();
            Ok(Reply::from_proto(client.ask(query).await?.into_inner())?)
        };
        ask.map_err(|status: Status| Unavailable(status.message().to_owned())).boxed()
    }

    fn feed(&self, after: Option<Cursor>, topics: Topics) -> BoxStream<'static, EventBatch> {
        let mut client = self.client.clone();
        let (after, after_seal) = (after.map(|it| it.index), after.map_or(0, |it| it.seal));
        let request = proto::FeedRequest { after, after_seal, topics: topics.to_proto() };
        receive(async move { client.feed(request).await })
    }

    fn log(&self, request: LogRequest) -> BoxStream<'static, LogPart> {
        let mut client = self.client.clone();
        let request: proto::LogRequest = request.to_proto();
        receive(async move { client.log(request).await })
    }

    fn received_bytes(&self) -> u64 {
        self.received.bytes.load(Relaxed)
    }

    fn introduce(&self, process: u64) -> BoxFuture<'static, ()> {
        let mut client = self.client.clone();
        async move { _ = client.introduce(proto::Introduction { process }).await }.boxed()
    }

    fn is_unheard(&self) -> bool {
        self.received.is_unheard.load(Relaxed)
    }
}
