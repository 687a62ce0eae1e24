//! Replica to replica, by gRPC over mutual TLS.

use std::future::ready;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Once};
use std::task::{Context, Poll};

use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt};
use tollgate_listener::{Listener, Owner, Tab};
use tollgate_wire::{Cluster, Directory, ReplicaSecrets};
use tonic::metadata::AsciiMetadataValue;
use tonic::transport::{Channel, Server, ServerTlsConfig};
use tonic::{Code, Status, Streaming};

use super::addresses::AddressBook;
use super::gossip;
use super::peer_port;
use super::route::{MAX_FRAME_BYTES, PING, PING_TIMEOUT, Route, WINDOW_BYTES};
use crate::host::{Caller, Link, Network};
use crate::peer::Peers;
use crate::proto::peer_client::PeerClient;
use crate::proto::peer_server::{Peer, PeerServer};
use crate::proto::{Relocations, Request, Response};
use crate::{Replica, ReplicaId};

/// All the unfinished claims are one row.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;
/// The header in which a replica gives its own address. The operator gives none.
const CALLER: &str = "tollgate-caller";
/// The header in which every caller says how it reads the log. A replica of another release could
/// start on an empty disk, apply the same entries by other rules, and differ without knowing it.
const FORMAT: &str = "tollgate-format";
const OUR_FORMAT: u64 = (super::directory::FORMAT as u64) << 32 | tollgate_rules::FORMAT as u64;

/// Calls to the replicas in an [`AddressBook`].
pub struct GrpcNetwork {
    book: Arc<AddressBook>,
    caller: Option<AsciiMetadataValue>,
    /// Raft retries several times a second, and the reason for a refusal needs saying only once.
    shut_out: Arc<Once>,
}

impl GrpcNetwork {
    /// Calls on behalf of the replica `caller`, or of the operator.
    pub fn new(book: Arc<AddressBook>, caller: Option<ReplicaId>) -> Self {
        let caller = caller.and_then(|caller| book.route(caller)?.at.parties.parse().ok());
        Self { book, caller, shut_out: Arc::new(Once::new()) }
    }
}

impl Peers {
    /// The replicas of `cluster`, over mutual TLS as the holder of `secrets`. Needs a runtime.
    pub fn dial(cluster: &Cluster, secrets: &ReplicaSecrets) -> io::Result<Self> {
        let book = AddressBook::new(cluster, secrets)?;
        Ok(Self::new(Arc::new(GrpcNetwork::new(Arc::new(book), None))))
    }
}

impl Network for GrpcNetwork {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>> {
        let Some(Route { at, channels }) = self.book.route(peer) else {
            return stream::iter([Err(io::Error::other("there is no such replica"))]).boxed();
        };
        let mut request = tonic::Request::new(Outgoing(requests));
        request.metadata_mut().insert(FORMAT, OUR_FORMAT.into());
        if let Some(caller) = &self.caller {
            request.metadata_mut().insert(CALLER, caller.clone());
        }
        let (book, shut_out) = (self.book.clone(), self.shut_out.clone());
        let explain = move |status: Status| {
            if status.code() == Code::PermissionDenied {
                book.handle_refusal();
            }
            if [Code::PermissionDenied, Code::FailedPrecondition].contains(&status.code()) {
                shut_out.call_once(|| tracing::warn!("replica {peer} says: {}", status.message()));
            }
            io::Error::other(status.message())
        };
        let responses = call(channels[link as usize].clone(), request).try_flatten_stream();
        responses.take_until(self.book.vacated(at.parties)).map_err(explain).boxed()
    }
}

async fn call(
    channel: Channel,
    request: tonic::Request<Outgoing>,
) -> Result<Streaming<Response>, Status> {
    let mut peer = PeerClient::new(channel).max_decoding_message_size(MAX_MESSAGE_BYTES);
    Ok(peer.exchange(request).await?.into_inner())
}

/// Hides the box's lifetime, over which the compiler cannot show that a call is `Send`.
struct Outgoing(BoxStream<'static, Request>);

impl Stream for Outgoing {
    type Item = Request;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Request>> {
        self.0.poll_next_unpin(context)
    }
}

/// Answers whoever holds a certificate of this cluster.
pub async fn serve_peers(
    replica: Replica,
    book: Arc<AddressBook>,
    directory: Directory,
    secrets: ReplicaSecrets,
    tls: ServerTlsConfig,
    listener: Listener,
) -> Result<(), tonic::transport::Error> {
    let cluster = directory.cluster();
    Server::builder()
        .tls_config(tls)?
        .http2_keepalive_interval(Some(PING))
        .http2_keepalive_timeout(Some(PING_TIMEOUT))
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .add_service(
            PeerServer::new(Service { replica, book, directory })
                .max_decoding_message_size(MAX_MESSAGE_BYTES),
        )
        .serve_with_incoming(peer_port::admitted(listener, &cluster, &secrets))
        .await
}

struct Service {
    replica: Replica,
    book: Arc<AddressBook>,
    directory: Directory,
}

#[tonic::async_trait]
impl Peer for Service {
    type ExchangeStream = BoxStream<'static, Result<Response, Status>>;

    async fn gossip(
        &self,
        request: tonic::Request<Relocations>,
    ) -> Result<tonic::Response<Relocations>, Status> {
        Tab::of(request.extensions()).identify(Owner::Peer);
        gossip::hear(&self.directory, request.into_inner()).await;
        Ok(tonic::Response::new(gossip::tell(&self.directory)))
    }

    async fn exchange(
        &self,
        requests: tonic::Request<Streaming<Request>>,
    ) -> Result<tonic::Response<Self::ExchangeStream>, Status> {
        Tab::of(requests.extensions()).identify(Owner::Peer);
        if requests.metadata().get(FORMAT) != Some(&OUR_FORMAT.into()) {
            return Err(Status::failed_precondition(
                "I run a release with another format; run the same one",
            ));
        }
        let caller = requests.metadata().get(CALLER);
        let caller = caller.map(|address| address.to_str().unwrap_or_default().to_owned());
        let requests = requests.into_inner().scan((), |(), request| ready(request.ok()));
        let responses = match caller.map(|address| (self.book.replica_at(&address), address)) {
            None => self.replica.exchange(Caller::Operator, requests.boxed()),
            Some((Some(id), address)) => {
                let requests = requests.take_until(self.book.vacated(address));
                self.replica.exchange(Caller::Replica(id), requests.boxed())
            }
            Some((None, address)) => {
                return Err(Status::permission_denied(format!(
                    "I know of no replica at {address}; if that one has been replaced, stop it, \
                     and if it is the replacement, start it with the newest cluster file"
                )));
            }
        };
        Ok(tonic::Response::new(
            responses.map_err(|error| Status::unavailable(error.to_string())).boxed(),
        ))
    }
}

#[tokio::test]
async fn a_caller_of_another_format_is_turned_away() {
    let directory = tempfile::tempdir().unwrap();
    let judge = crate::LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
    let [channel, ..] =
        super::route::connect(judge.cluster(), judge.secrets(0), 1).unwrap().channels;
    for (format, refusal) in [(OUR_FORMAT, None), (OUR_FORMAT + 1, Some(Code::FailedPrecondition))]
    {
        let mut request = tonic::Request::new(Outgoing(stream::empty().boxed()));
        request.metadata_mut().insert(FORMAT, format.into());
        assert_eq!(call(channel.clone(), request).await.err().map(|it| it.code()), refusal);
    }
}
