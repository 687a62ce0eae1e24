//! A party's connection to a replica: TCP, a ticket, TLS, and then a line or HTTP/2.

use std::error::Error;
use std::future::ready;
use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::future::{BoxFuture, select_all};
use futures::{FutureExt, TryFutureExt};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::pki_types::ServerName;
use tokio_rustls::rustls::{self, AlertDescription};
use tollgate_listener::count_sent;
use tonic::transport::{Channel, Endpoint, Uri};

use crate::cluster::tls_name;
use crate::dial;
use crate::padding::{Echo, PADDED_HTTP2, Padded, Received};
use crate::{Cluster, LINE_PROTOCOL, ReplicaId, ReplicaSecrets, STREAM_WINDOW_BYTES, TicketKey};

/// So much more than one stream's that a feed which nobody reads can never hold up the others.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;

/// A flooded port's kernel drops some requests to connect, and the hellos of some that it seemed to
/// grant. TCP would repeat them ever more slowly, so further attempts are started beside the first.
/// They thin out, because a replica that is only busy has to serve them all.
const ATTEMPTS_AT_MS: [u64; 4] = [0, 200, 600, 1400];

/// A replica gives a peer this long to take a connection, once it has the peer's addresses.
const PEER_DIAL_TIMEOUT: Duration = Duration::from_secs(1);

/// The most that TLS encrypts ahead of the socket, and so writes at once. Every write is a system call
/// that may wake the receiver, and by default a full entry would take five.
const WRITE_BYTES: usize = 512 << 10;

/// A party's connection breaks once none of what it has sent has been acknowledged for this long. A
/// path that loses large packets blocks it for good while heartbeats still arrive, and after the
/// path has healed TCP would wait about as long again. A slow link is no such case, since some
/// bytes get through.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_MS: u32 = 5000;

/// Why a connection has failed, if a ticket was taken for garbled TLS. The alert that shows so is not
/// authenticated, so it is only ever put into words. To try again with a weaker ticket, or with none,
/// would let whoever sends it make a party a stranger.
pub const OTHER_RELEASE: &str = "it cannot read this release's ticket, so it seems to run an \
    earlier release; run the same release as the judge";

type Stream = Padded<TlsStream<Socket>, Echo>;
type Failure = Box<dyn Error + Send + Sync>;

/// What a party and a replica have agreed to speak.
pub(crate) enum Connected {
    Grpc(Channel),
    Line(Box<TlsStream<Socket>>),
}

/// Connects to `replica` at `address`, and shows a ticket if there is a `key` to make one with.
pub(crate) async fn connect_party(
    address: &str,
    tls: TlsConnector,
    replica: ReplicaId,
    key: Option<TicketKey>,
    received: Received,
) -> Result<Connected, Failure> {
    let endpoint = tuned(endpoint(address)?);
    let connect = connect(address, tls, replica, key, Some(received));
    let stream = connect().await?;
    if stream.get_ref().1.alpn_protocol() == Some(LINE_PROTOCOL) {
        return Ok(Connected::Line(stream.into()));
    }
    let mut first = Some(stream);
    let connector = tower::service_fn(move |_: Uri| {
        first.take().map_or_else(&connect, |stream| ready(Ok(stream)).boxed()).map_ok(for_http2)
    });
    Ok(Connected::Grpc(endpoint.connect_with_connector(connector).await?))
}

fn for_http2(stream: TlsStream<Socket>) -> TokioIo<Stream> {
    let (socket, tls) = stream.get_ref();
    let received = socket.received.clone().filter(|_| tls.alpn_protocol() == Some(PADDED_HTTP2));
    TokioIo::new(Padded::new(stream, received.map(Echo::new)))
}

/// A channel from the holder of `secrets` to the replica `to`, with the settings that `tune` gives it.
/// It connects whenever it is needed, each time with a ticket.
pub fn peer_channel(
    cluster: &Cluster,
    secrets: &ReplicaSecrets,
    to: ReplicaId,
    key: Option<TicketKey>,
    tune: impl FnOnce(Endpoint) -> Endpoint,
) -> io::Result<Channel> {
    let address = &cluster.replicas[to as usize].peers;
    let connect = connect(address, cluster.peer_connector(secrets)?, to, key, None);
    let connector = tower::service_fn(move |_: Uri| connect().map_ok(for_http2));
    Ok(tune(endpoint(address).map_err(io::Error::other)?).connect_with_connector_lazy(connector))
}

fn endpoint(address: &str) -> Result<Endpoint, Failure> {
    // With `https` here, tonic would add TLS of its own.
    let endpoint = Endpoint::from_shared(format!("http://{address}"))?;
    Ok(endpoint.origin(format!("https://{address}").parse()?))
}

fn connect(
    address: &str,
    tls: TlsConnector,
    replica: ReplicaId,
    key: Option<TicketKey>,
    received: Option<Received>,
) -> impl Fn() -> BoxFuture<'static, io::Result<TlsStream<Socket>>> + use<> {
    let address = Arc::<str>::from(address);
    let is_peer = received.is_none();
    let attempt = move |addresses| {
        let socket = Socket::open(addresses, replica, key.clone(), received.clone());
        let tls = tls.clone();
        let has_ticket = key.is_some();
        async move {
            let name = ServerName::try_from(tls_name(replica)).map_err(io::Error::other)?;
            let stream = tls.connect(name, socket.await?).await;
            let mut stream = stream.map_err(|error| explain(error, has_ticket))?;
            stream.get_mut().1.set_buffer_limit(Some(WRITE_BYTES));
            Ok(stream)
        }
    };
    move || {
        let address = address.clone();
        let attempt = attempt.clone();
        Box::pin(async move {
            let addresses = dial::resolve(&address).await?;
            let connecting = first_attempt(|| attempt(addresses.clone()));
            if is_peer { timeout(PEER_DIAL_TIMEOUT, connecting).await? } else { connecting.await }
        })
    }
}

/// Puts the [`WAIT_ALERT`](crate::WAIT_ALERT) into words, and the alert of [`OTHER_RELEASE`].
fn explain(error: io::Error, has_ticket: bool) -> io::Error {
    match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::AlertReceived(AlertDescription::AccessDenied)) => io::Error::new(
            io::ErrorKind::ResourceBusy,
            "told to wait: the replica has too many parties, and this one is in no dispute",
        ),
        Some(rustls::Error::AlertReceived(AlertDescription::DecodeError)) if has_ticket => {
            io::Error::new(io::ErrorKind::Unsupported, OTHER_RELEASE)
        }
        _ => error,
    }
}

/// What comes of whichever attempt ends first.
fn first_attempt<T: 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
    attempt: impl Fn() -> F,
) -> BoxFuture<'static, io::Result<T>> {
    let delayed = |at_ms| match at_ms {
        0 => attempt().boxed(),
        _ => {
            let attempt = attempt();
            sleep(Duration::from_millis(at_ms)).then(|()| attempt).boxed()
        }
    };
    select_all(ATTEMPTS_AT_MS.map(delayed)).map(|(first, ..)| first).boxed()
}

/// Puts a ticket in front of the first thing written, which is the TLS hello.
pub(crate) struct Socket {
    stream: TcpStream,
    replica: ReplicaId,
    /// Until it has been used.
    key: Option<TicketKey>,
    /// What is left to send of the ticket and the hello.
    opening: Bytes,
    /// None between replicas.
    received: Option<Received>,
}

type Polled<T> = Poll<io::Result<T>>;

impl Socket {
    async fn open(
        addresses: Arc<[SocketAddr]>,
        replica: ReplicaId,
        key: Option<TicketKey>,
        received: Option<Received>,
    ) -> io::Result<Self> {
        let stream = dial::connect(addresses).await?;
        #[cfg(target_os = "linux")]
        if received.is_some() {
            // A kernel that lacks the option is only slower to give up.
            let _ = rustix::net::sockopt::set_tcp_user_timeout(&stream, UNACKNOWLEDGED_MS);
        }
        Ok(Self { stream, replica, key, opening: Bytes::new(), received })
    }

    /// The stream, once the opening has gone.
    fn poll_opened(&mut self, cx: &mut Context) -> Polled<Pin<&mut TcpStream>> {
        while !self.opening.is_empty() {
            let written = ready!(Pin::new(&mut self.stream).poll_write(cx, &self.opening))?;
            self.opening.advance(written);
        }
        Poll::Ready(Ok(Pin::new(&mut self.stream)))
    }
}

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        let before = into.filled().len();
        ready!(ready!(self.poll_opened(cx))?.poll_read(cx, into))?;
        if let Some(received) = &self.received {
            received.bytes.fetch_add((into.filled().len() - before) as u64, Relaxed);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Polled<usize> {
        let Some(key) = self.key.take() else {
            return count_sent(ready!(self.poll_opened(cx))?.poll_write_vectored(cx, slices));
        };
        let hello: Vec<u8> = slices.iter().flat_map(|slice| slice.iter().copied()).collect();
        self.opening = key.open_with(self.replica, &hello).into();
        Poll::Ready(Ok(hello.len()))
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        ready!(self.poll_opened(cx))?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        ready!(self.poll_opened(cx))?.poll_shutdown(cx)
    }
}

#[cfg(all(test, target_os = "linux"))]
#[tokio::test]
async fn a_partys_socket_counts_what_arrives_and_gives_up_on_what_is_never_acknowledged() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, received) = ([port.local_addr().unwrap()], Received::default());
    let mut socket = Socket::open(address.into(), 0, None, Some(received.clone())).await.unwrap();
    port.accept().await.unwrap().0.write_all(&[0; 100]).await.unwrap();
    socket.read_exact(&mut [0; 100]).await.unwrap();
    assert_eq!(received.bytes.load(Relaxed), 100);
    assert_eq!(rustix::net::sockopt::tcp_user_timeout(&socket.stream), Ok(UNACKNOWLEDGED_MS));
}

pub(crate) fn tuned(endpoint: Endpoint) -> Endpoint {
    endpoint
        .tcp_nodelay(true)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
}
