//! The replica's end of the judge's calls, whether gRPC or a line carries them.

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, stream};
use http_body_util::BodyExt;
use hyper::server::conn::http2;
use hyper::{Request, Response};
use hyper_util::rt::TokioTimer;
use prost::Message;
use tollgate_listener::grpc::{Requests, whole_messages};
use tollgate_protocol::Topics;
use tonic::Status;
use tonic::body::Body;
use tonic::server::NamedService;
use tonic::transport::Server;

use crate::calls::{only, parse, respond_encoded, without_prefix};
use crate::convert::{BadMessage, Convert, to_packed_proto};
use crate::footprint::list_bytes;
use crate::{Cursor, Directory, Heartbeat, Judge, Pace, STREAM_WINDOW_BYTES, line_feed, proto};

/// The largest message that a replica reads; a larger one ends its stream.
///
/// Room for the longest payload, or a feed request that names 30,000 servers. A batch that is merely
/// oversized is well under it, and so gets a typed refusal.
pub const MAX_REQUEST_BYTES: usize = 1152 << 10;

/// What a listener must know of the requests to a [`service`].
pub const REQUESTS: Requests = Requests {
    max_bytes: MAX_REQUEST_BYTES,
    list_bytes: |path, message| Method::at(path).unwrap_or(Method::Submit).list_bytes(message),
};

/// The service's calls. A [line](crate::ReplicaEnd) names them by these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    Pulses = 0,
    Submit = 1,
    Ask = 2,
    Feed = 3,
    Log = 4,
    Introduce = 5,
}

impl Method {
    pub const ALL: [Self; 6] =
        [Self::Pulses, Self::Submit, Self::Ask, Self::Feed, Self::Log, Self::Introduce];

    pub fn path(self) -> &'static str {
        match self {
            Self::Pulses => "/tollgate.v1.Judge/Pulses",
            Self::Submit => "/tollgate.v1.Judge/Submit",
            Self::Ask => "/tollgate.v1.Judge/Ask",
            Self::Feed => "/tollgate.v1.Judge/Feed",
            Self::Log => "/tollgate.v1.Judge/Log",
            Self::Introduce => "/tollgate.v1.Judge/Introduce",
        }
    }

    pub fn at(path: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|method| method.path() == path)
    }

    /// What the lists in one of its requests take once they are decoded. None if that is garbled.
    pub fn list_bytes(self, request: &[u8]) -> Option<usize> {
        match self {
            Self::Pulses => list_bytes::<proto::PulsesRequest>(request),
            Self::Submit => list_bytes::<proto::Submission>(request),
            Self::Ask => list_bytes::<proto::Query>(request),
            Self::Feed => list_bytes::<proto::FeedRequest>(request),
            Self::Log => list_bytes::<proto::LogRequest>(request),
            Self::Introduce => list_bytes::<proto::Introduction>(request),
        }
    }
}

/// The most queries that a client has under way. It may give up on them all at once, at a failover,
/// and a replica must not take that for an attack and drop the connection, moves and all.
pub const MAX_QUERIES: usize = 1024;

/// A party that vanishes without closing its connection is forgotten after twice this long.
pub const PING_INTERVAL: Duration = Duration::from_secs(30);
/// A party that is pinged more often keeps its connections through a pause of less than this.
pub const PING_TIMEOUT: Duration = Duration::from_secs(60);

/// A gRPC server set up for long streams of small messages.
pub fn server() -> Server {
    Server::builder()
        .tcp_nodelay(true)
        .http2_max_pending_accept_reset_streams(Some(2 * MAX_QUERIES))
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(2 * STREAM_WINDOW_BYTES)
        .http2_keepalive_interval(Some(PING_INTERVAL))
        .http2_keepalive_timeout(Some(PING_INTERVAL))
}

/// The same for one connection, whose calls `executor` runs.
pub fn http2_server<E>(executor: E) -> http2::Builder<E> {
    let mut server = http2::Builder::new(executor);
    server
        .timer(TokioTimer::new())
        // What a connection may hold bounds its streams.
        .max_concurrent_streams(None)
        .max_header_list_size(tollgate_listener::http2::MAX_HEADER_BYTES)
        .max_pending_accept_reset_streams(2 * MAX_QUERIES)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(2 * STREAM_WINDOW_BYTES)
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_INTERVAL);
    server
}

/// `judge` as a service to add to a [`server`]. Its heartbeats pass on what `directory` knows.
pub fn service(judge: Arc<dyn Judge>, directory: Directory) -> Edge {
    Edge { judge, directory, is_line: false }
}

/// Translates between protobuf and a [`Judge`].
#[derive(Clone)]
pub struct Edge {
    judge: Arc<dyn Judge>,
    directory: Directory,
    /// A line's transcripts and events have forms that are far cheaper to make, and that only Tollgate reads.
    pub(crate) is_line: bool,
}

impl From<BadMessage> for Status {
    fn from(error: BadMessage) -> Self {
        Self::invalid_argument(error.to_string())
    }
}

impl NamedService for Edge {
    const NAME: &'static str = "tollgate.v1.Judge";
}

impl tower::Service<Request<Body>> for Edge {
    type Response = Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request<Body>) -> Self::Future {
        let edge = self.clone();
        let answer = async move {
            let unknown = || Status::unimplemented("the judge has no such method");
            let method = Method::at(request.uri().path()).ok_or_else(unknown)?;
            let messages =
                whole_messages(request.into_body().into_data_stream(), MAX_REQUEST_BYTES);
            edge.answer(method, messages.map(|message| without_prefix(&message?)).boxed()).await
        };
        answer.map(|replies| Ok(replies.map_or_else(Status::into_http, respond_encoded))).boxed()
    }
}

/// A call's requests, each in protobuf.
type Incoming = BoxStream<'static, Result<Bytes, Status>>;
/// Its replies, each encoded.
type Outgoing = BoxStream<'static, Vec<u8>>;

impl Edge {
    pub(crate) async fn answer(
        self,
        method: Method,
        requests: Incoming,
    ) -> Result<Outgoing, Status> {
        Ok(match method {
            Method::Pulses => self.pulses(read(requests).await?),
            Method::Submit => self.submit(requests),
            Method::Feed => self.feed(read(requests).await?)?,
            Method::Introduce => {
                let introduction: proto::Introduction = read(requests).await?;
                self.judge.introduce(introduction.process).await;
                encode(stream::iter([introduction]))
            }
            Method::Ask => {
                let query = Convert::from_proto(read::<proto::Query>(requests).await?)?;
                let reply =
                    self.judge.query(query).await.map_err(|why| Status::unavailable(why.0))?;
                let reply = if self.is_line { to_packed_proto(&reply) } else { reply.to_proto() };
                encode(stream::iter([reply]))
            }
            Method::Log => {
                let request = Convert::from_proto(read::<proto::LogRequest>(requests).await?)?;
                send::<proto::LogPart>(self.judge.log(request))
            }
        })
    }

    fn pulses(&self, request: proto::PulsesRequest) -> Outgoing {
        let pace = if request.resting { Pace::Resting } else { Pace::Quick };
        let (directory, mut has_changed) = (self.directory.clone(), self.directory.changes());
        let with_news = move |heartbeat: Heartbeat| {
            let relocations = if has_changed() { directory.tell() } else { vec![] };
            proto::Pulse { relocations, ..heartbeat.to_proto() }
        };
        encode(self.judge.heartbeats(pace).map(with_news))
    }

    fn submit(&self, requests: Incoming) -> Outgoing {
        let decode = |request: Result<Bytes, _>| {
            Convert::from_proto(parse::<proto::Submission>(request.ok()?).ok()?).ok()
        };
        let submissions = requests.scan((), move |(), request| ready(decode(request)));
        send::<proto::Ack>(self.judge.submit(submissions.boxed()))
    }

    fn feed(&self, request: proto::FeedRequest) -> Result<Outgoing, Status> {
        let proto::FeedRequest { after, after_seal: seal, topics } = request;
        let topics: Topics = Convert::from_proto(topics)?;
        let event_batches = self.judge.feed(after.map(|index| Cursor { index, seal }), topics);
        Ok(match self.is_line {
            true => event_batches.map(|event_batch| line_feed::encode(&event_batch)).boxed(),
            false => send::<proto::Bulletin>(event_batches),
        })
    }
}

async fn read<P: Message + Default>(requests: Incoming) -> Result<P, Status> {
    only(requests.map(|request| parse(request?))).await
}

fn send<P: Message + 'static>(
    items: impl Stream<Item = impl Convert<P>> + Send + 'static,
) -> Outgoing {
    encode(items.map(|item| item.to_proto()))
}

fn encode(messages: impl Stream<Item = impl Message> + Send + 'static) -> Outgoing {
    messages.map(|message| message.encode_to_vec()).boxed()
}
