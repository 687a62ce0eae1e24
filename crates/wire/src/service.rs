//! The replica's end of the gRPC service.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::BoxStream;
use hyper::server::conn::http2;
use hyper_util::rt::TokioTimer;
use tollgate_listener::grpc::Requests;
use tollgate_protocol::Topics;
use tonic::transport::Server;
use tonic::{Request, Response, Status, Streaming};

use crate::convert::{BadMessage, Convert};
use crate::footprint::list_bytes;
use crate::proto::judge_server::{self, JudgeServer};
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
pub fn service(
    judge: Arc<dyn Judge>,
    directory: Directory,
    encodings: Encodings,
) -> JudgeServer<Edge> {
    JudgeServer::new(Edge { judge, directory, encodings })
        .max_decoding_message_size(MAX_REQUEST_BYTES)
}

/// Translates between protobuf and a [`Judge`].
pub struct Edge {
    judge: Arc<dyn Judge>,
    directory: Directory,
    encodings: Encodings,
}

type Returned<T> = Result<Response<T>, Status>;
type Stream<P> = BoxStream<'static, Result<P, Status>>;

fn respond<T: Convert<P> + 'static, P>(items: BoxStream<'static, T>) -> Returned<Stream<P>> {
    Ok(Response::new(items.map(|item| Ok(item.to_proto())).boxed()))
}

impl From<BadMessage> for Status {
    fn from(error: BadMessage) -> Self {
        Self::invalid_argument(error.to_string())
    }
}

#[tonic::async_trait]
impl judge_server::Judge for Edge {
    type PulsesStream = Stream<proto::Pulse>;
    type SubmitStream = Stream<proto::Ack>;
    type FeedStream = Stream<proto::Bulletin>;
    type LogStream = Stream<proto::LogPart>;

    async fn pulses(&self, request: Request<proto::PulsesRequest>) -> Returned<Self::PulsesStream> {
        let pace = if request.get_ref().resting { Pace::Resting } else { Pace::Quick };
        let (directory, mut has_changed) = (self.directory.clone(), self.directory.changes());
        let with_news = move |heartbeat: Heartbeat| {
            let relocations = if has_changed() { directory.tell() } else { vec![] };
            Ok(proto::Pulse { relocations, ..heartbeat.to_proto() })
        };
        Ok(Response::new(self.judge.heartbeats(pace).map(with_news).boxed()))
    }

    async fn submit(
        &self,
        request: Request<Streaming<proto::Submission>>,
    ) -> Returned<Self::SubmitStream> {
        let decode = |message: Result<_, _>| Convert::from_proto(message.ok()?).ok();
        let submissions = request.into_inner().scan((), move |(), message| ready(decode(message)));
        respond(self.judge.submit(submissions.boxed()))
    }

    async fn introduce(
        &self,
        request: Request<proto::Introduction>,
    ) -> Returned<proto::Introduction> {
        self.judge.introduce(request.get_ref().process).await;
        Ok(Response::new(request.into_inner()))
    }

    async fn ask(&self, request: Request<proto::Query>) -> Returned<proto::Reply> {
        match self.judge.query(Convert::from_proto(request.into_inner())?).await {
            Ok(reply) => Ok(Response::new(reply.to_proto())),
            Err(why) => Err(Status::unavailable(why.0)),
        }
    }

    async fn log(&self, request: Request<proto::LogRequest>) -> Returned<Self::LogStream> {
        respond(self.judge.log(Convert::from_proto(request.into_inner())?))
    }

    async fn feed(&self, request: Request<proto::FeedRequest>) -> Returned<Self::FeedStream> {
        let proto::FeedRequest { after, after_seal: seal, topics } = request.into_inner();
        let topics: Topics = Convert::from_proto(topics)?;
        let is_shared = topics.only_server().is_none();
        let event_batches = self.judge.feed(after.map(|index| Cursor { index, seal }), topics);
        if !is_shared {
            return respond(event_batches);
        }
        let encodings = self.encodings.clone();
        Ok(Response::new(
            event_batches.map(move |event_batch| Ok(encodings.of(&event_batch))).boxed(),
        ))
    }
}
