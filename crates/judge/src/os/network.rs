//! Replica to replica, by gRPC over mutual TLS.

use std::convert::Infallible;
use std::future::ready;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Once};
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use tollgate_listener::{Listener, Owner, Tab};
use tollgate_wire::{Cluster, Directory, ReplicaSecrets};
use tonic::body::Body;
use tonic::metadata::MetadataMap;
use tonic::server::NamedService;
use tonic::transport::{Channel, Server, ServerTlsConfig};
use tonic::{Code, Status, Streaming};

use super::addresses::{AddressBook, CALLER};
use super::gossip;
use super::peer_port;
use super::route::{MAX_FRAME_BYTES, PING, PING_TIMEOUT, Route, WINDOW_BYTES};
use super::visitors::{self, Identified};
use crate::host::{Caller, Link, Network};
use crate::pacing::Pace;
use crate::peer::Peers;
use crate::proto::peer_client::PeerClient;
use crate::proto::peer_server::{Peer, PeerServer};
use crate::proto::{Asker, PassHash, Relocations, Request, Response};
use crate::{Replica, ReplicaId};

/// All the unfinished claims are one row.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;
/// The header in which every caller says how it reads the log. A replica of another release could
/// start on an empty disk, apply the same entries by other rules, and differ without knowing it.
const FORMAT: &str = "tollgate-format";
const OUR_FORMAT: u64 = (super::directory::FORMAT as u64) << 32 | tollgate_rules::FORMAT as u64;

/// Calls to the replicas in an [`AddressBook`].
pub struct GrpcNetwork {
    book: Arc<AddressBook>,
    caller: Option<ReplicaId>,
    /// Raft retries several times a second, and the reason for a refusal needs saying only once.
    shut_out: Arc<Once>,
}

impl GrpcNetwork {
    /// Calls on behalf of the replica `caller`, or of the operator.
    pub fn new(book: Arc<AddressBook>, caller: Option<ReplicaId>) -> Self {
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
        let Some(Route { at, channels, .. }) = self.book.route(peer) else {
            return stream::iter([Err(io::Error::other("there is no such replica"))]).boxed();
        };
        let mut request = match self.caller {
            Some(_) => self.book.as_replica(peer, Outgoing(requests)),
            None => tonic::Request::new(Outgoing(requests)),
        };
        request.metadata_mut().insert(FORMAT, OUR_FORMAT.into());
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
    let (cluster, visitors) = (directory.cluster(), Pace::new(visitors::PAUSE));
    Server::builder()
        .tls_config(tls)?
        .http2_keepalive_interval(Some(PING))
        .http2_keepalive_timeout(Some(PING_TIMEOUT))
        .initial_stream_window_size(WINDOW_BYTES)
        .initial_connection_window_size(2 * WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .add_service(Porter(Arc::new(Service { replica, book, directory, visitors })))
        .serve_with_incoming(peer_port::admitted(listener, &cluster, &secrets))
        .await
}

/// Finds out who calls, before any of the call's messages is decoded.
#[derive(Clone)]
struct Porter(Arc<Service>);

impl NamedService for Porter {
    const NAME: &'static str = PeerServer::<Service>::NAME;
}

impl tower::Service<hyper::Request<Body>> for Porter {
    type Response = hyper::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: hyper::Request<Body>) -> Self::Future {
        let (service, (mut head, body)) = (self.0.clone(), request.into_parts());
        let (tab, headers) = (Tab::of(&head.extensions).clone(), head.headers.clone());
        let headers = MetadataMap::from_headers(headers);
        let known = service.book.recognise(&headers);
        let mut charge = known.is_none().then(|| tab.charge(visitors::CALL_BYTES));
        async move {
            let identify = service.book.identify(&headers);
            let (caller, body): (Identified, _) = match known {
                Some(replica) => (Ok(replica), body),
                None => match visitors::receive(&service.visitors, identify, body).await {
                    Ok(received) => received,
                    Err(refusal) => return Ok(refusal.into_http()),
                },
            };
            if let Ok(Caller::Replica(_)) = caller {
                charge = None;
                tab.identify(Owner::Peer);
            }
            head.extensions.insert(caller);
            let server = PeerServer::from_arc(service.clone());
            let mut server = server.max_decoding_message_size(MAX_MESSAGE_BYTES);
            let response = server.call(hyper::Request::from_parts(head, body)).await?;
            Ok(match charge {
                Some(charge) => response.map(|body| visitors::keep_until_sent(body, charge)),
                None => response,
            })
        }
        .boxed()
    }
}

struct Service {
    replica: Replica,
    book: Arc<AddressBook>,
    directory: Directory,
    visitors: Pace,
}

#[tonic::async_trait]
impl Peer for Service {
    type ExchangeStream = BoxStream<'static, Result<Response, Status>>;

    async fn gossip(
        &self,
        request: tonic::Request<Relocations>,
    ) -> Result<tonic::Response<Relocations>, Status> {
        gossip::hear(&self.directory, request.into_inner()).await;
        Ok(tonic::Response::new(gossip::tell(&self.directory)))
    }

    async fn introduce(
        &self,
        asker: tonic::Request<Asker>,
    ) -> Result<tonic::Response<PassHash>, Status> {
        Ok(tonic::Response::new(self.book.passes.hash_for(asker.into_inner())))
    }

    async fn exchange(
        &self,
        requests: tonic::Request<Streaming<Request>>,
    ) -> Result<tonic::Response<Self::ExchangeStream>, Status> {
        if requests.metadata().get(FORMAT) != Some(&OUR_FORMAT.into()) {
            return Err(Status::failed_precondition(
                "I run a release with another format; run the same one",
            ));
        }
        let caller =
            requests.extensions().get::<Identified>().cloned().expect("it has come by `Porter`")?;
        let address = requests.metadata().get(CALLER).and_then(|it| it.to_str().ok());
        let vacated = address.map(|address| self.book.vacated(address.to_owned()));
        let requests = requests.into_inner().scan((), |(), request| ready(request.ok()));
        let requests = match vacated {
            Some(vacated) => requests.take_until(vacated).boxed(),
            None => requests.boxed(),
        };
        let responses = self.replica.exchange(caller, requests);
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

/// The thief has every key file, and every address that is in the cluster file.
#[tokio::test]
async fn a_key_file_alone_gets_only_the_operators_calls_whatever_address_it_gives() {
    use crate::proto::{Nothing, request::Kind};

    let directory = tempfile::tempdir().unwrap();
    let judge = crate::LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
    judge.ready().await;
    let book = Arc::new(AddressBook::new(judge.cluster(), judge.secrets(1)).unwrap());
    let peers = |caller| Peers::new(Arc::new(GrpcNetwork::new(book.clone(), caller)));
    let (operator, poser) = (peers(None), peers(Some(1)));
    // A replica's call that any replica answers at once.
    let ping = || Kind::Ping(Nothing {});
    operator.wait(0, Kind::RollCall(Nothing {})).await.unwrap();
    assert!(operator.wait(0, ping()).await.unwrap_err().to_string().contains("only a replica"));
    let refusal = poser.wait(0, ping()).await.unwrap_err().to_string();
    assert!(refusal.contains("another process") || refusal.contains("call replica 1 back"));

    let news = Relocations { relocations: vec![<_>::default(); 16 << 10] };
    let [channel, ..] = book.route(0).unwrap().channels;
    assert_eq!(PeerClient::new(channel).gossip(news).await.unwrap_err().code(), Code::OutOfRange);
}
