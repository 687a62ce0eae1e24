//! The replica's end of the gRPC service.

use std::convert::Infallible;
use std::future::ready;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, stream};
use hyper::server::conn::http2;
use hyper::{Request, Response};
use hyper_util::rt::TokioTimer;
use prost::Message;
use tollgate_listener::grpc::Requests;
use tollgate_protocol::Topics;
use tonic::Status;
use tonic::body::Body;
use tonic::server::NamedService;
use tonic::transport::Server;

use crate::calls::{messages, only, respond};
use crate::convert::{BadMessage, Convert};
use crate::footprint::list_bytes;
use crate::{Cursor, Directory, Encodings, Heartbeat, Judge, Pace, STREAM_WINDOW_BYTES, proto};

/// The largest message that a replica reads; a larger one ends its stream.
///
/// Room for the longest payload, or a feed request that names 30,000 servers. A batch that is merely
/// oversized is well under it, and so gets a typed refusal.
pub const MAX_REQUEST_BYTES: usize = 1152 << 10;

/// What a listener must know of the requests to a [`service`].
pub const REQUESTS: Requests = Requests {
    max_bytes: MAX_REQUEST_BYTES,
    list_bytes: |path, message| match path.rsplit('/').next() {
        Some("Ask") => list_bytes::<proto::Query>(message),
        Some("Feed") => list_bytes::<proto::FeedRequest>(message),
        Some("Introduce") => list_bytes::<proto::Introduction>(message),
        Some("Log") => list_bytes::<proto::LogRequest>(message),
        Some("Pulses") => list_bytes::<proto::PulsesRequest>(message),
        _ => list_bytes::<proto::Submission>(message),
    },
};

/// The most queries that a client has under way. It may give up on them all at once, at a failover,
/// and a replica must not take that for an attack and drop the connection, moves and all.
pub const MAX_QUERIES: usize = 1024;

/// A party that vanishes without closing its connection is forgotten after twice this long.
const PING_INTERVAL: Duration = Duration::from_secs(30);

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
pub fn service(judge: Arc<dyn Judge>, directory: Directory, encodings: Encodings) -> Edge {
    Edge { judge, directory, encodings }
}

/// Translates between protobuf and a [`Judge`].
#[derive(Clone)]
pub struct Edge {
    judge: Arc<dyn Judge>,
    directory: Directory,
    encodings: Encodings,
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
        self.clone().answer(request).map(|it| Ok(it.unwrap_or_else(Status::into_http))).boxed()
    }
}

impl Edge {
    async fn answer(self, request: Request<Body>) -> Result<Response<Body>, Status> {
        let uri = request.uri().clone();
        let body = request.into_body();
        Ok(match uri.path().strip_prefix("/tollgate.v1.Judge/") {
            Some("Pulses") => self.pulses(read(body).await?),
            Some("Submit") => self.submit(body),
            Some("Feed") => self.feed(read(body).await?)?,
            Some("Introduce") => {
                let introduction: proto::Introduction = read(body).await?;
                self.judge.introduce(introduction.process).await;
                respond(stream::iter([introduction]))
            }
            Some("Ask") => {
                let query = Convert::from_proto(read::<proto::Query>(body).await?)?;
                let reply = self.judge.query(query).await;
                send::<proto::Reply>(stream::iter([
                    reply.map_err(|why| Status::unavailable(why.0))?
                ]))
            }
            Some("Log") => {
                let request = Convert::from_proto(read::<proto::LogRequest>(body).await?)?;
                send::<proto::LogPart>(self.judge.log(request))
            }
            _ => return Err(Status::unimplemented("the judge has no such method")),
        })
    }

    fn pulses(&self, request: proto::PulsesRequest) -> Response<Body> {
        let pace = if request.resting { Pace::Resting } else { Pace::Quick };
        let (directory, mut has_changed) = (self.directory.clone(), self.directory.changes());
        let with_news = move |heartbeat: Heartbeat| {
            let relocations = if has_changed() { directory.tell() } else { vec![] };
            proto::Pulse { relocations, ..heartbeat.to_proto() }
        };
        respond(self.judge.heartbeats(pace).map(with_news))
    }

    fn submit(&self, body: Body) -> Response<Body> {
        let decode =
            |message: Result<proto::Submission, _>| Convert::from_proto(message.ok()?).ok();
        let submissions =
            messages(body, MAX_REQUEST_BYTES).scan((), move |(), message| ready(decode(message)));
        send::<proto::Ack>(self.judge.submit(submissions.boxed()))
    }

    fn feed(&self, request: proto::FeedRequest) -> Result<Response<Body>, Status> {
        let proto::FeedRequest { after, after_seal: seal, topics } = request;
        let topics: Topics = Convert::from_proto(topics)?;
        let is_shared = topics.only_server().is_none();
        let event_batches = self.judge.feed(after.map(|index| Cursor { index, seal }), topics);
        if !is_shared {
            return Ok(send::<proto::Bulletin>(event_batches));
        }
        let encodings = self.encodings.clone();
        Ok(respond(event_batches.map(move |event_batch| encodings.of(&event_batch))))
    }
}

async fn read<P: Message + Default>(body: Body) -> Result<P, Status> {
    only(messages(body, MAX_REQUEST_BYTES)).await
}

fn send<P: Message + 'static>(
    items: impl Stream<Item = impl Convert<P>> + Send + 'static,
) -> Response<Body> {
    respond(items.map(|item| item.to_proto()))
}
