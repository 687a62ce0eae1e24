//! A party's connection to a replica: TCP, a ticket, TLS and HTTP/2.

use std::error::Error;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::FutureExt;
use futures::future::{BoxFuture, select_all};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::sleep;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;
use tonic::transport::{Channel, Endpoint};

use crate::cluster::tls_name;
use crate::remote::tuned;
use crate::{ReplicaId, TicketKey};

/// A flooded port's kernel drops some requests to connect, and the hellos of some that it seemed to
/// grant. TCP would repeat them ever more slowly, so further attempts are started beside the first.
const ATTEMPT_SPACING: Duration = Duration::from_millis(200);
const ATTEMPTS: u32 = 10;

/// Connects to `replica` at `address`, and shows a ticket if there is a `key` to make one with.
pub(crate) async fn channel(
    address: &str,
    tls: TlsConnector,
    replica: ReplicaId,
    key: Option<TicketKey>,
) -> Result<Channel, Box<dyn Error + Send + Sync>> {
    // With `https` here, tonic would add TLS of its own.
    let endpoint = tuned(Endpoint::from_shared(format!("http://{address}"))?);
    let endpoint = endpoint.origin(format!("https://{address}").parse()?);
    let (name, address) = (ServerName::try_from(tls_name(replica))?, Arc::<str>::from(address));
    let connector = tower::service_fn(move |_| {
        first_attempt(|| {
            let socket = Socket::open(address.clone(), replica, key.clone());
            let (tls, name) = (tls.clone(), name.clone());
            async move { tls.connect(name, socket.await?).await }
        })
    });
    Ok(endpoint.connect_with_connector(connector).await?)
}

/// A channel to `replica` that connects whenever it is needed, each time with a ticket. The TLS is
/// `endpoint`'s own.
pub fn channel_with_tickets(
    endpoint: &Endpoint,
    address: &str,
    replica: ReplicaId,
    key: Option<TicketKey>,
) -> Channel {
    let address = Arc::<str>::from(address);
    let connect = move |_| first_attempt(|| Socket::open(address.clone(), replica, key.clone()));
    endpoint.connect_with_connector_lazy(tower::service_fn(connect))
}

/// What comes of whichever attempt ends first.
fn first_attempt<T: 'static, F: Future<Output = io::Result<T>> + Send + 'static>(
    attempt: impl Fn() -> F,
) -> BoxFuture<'static, io::Result<TokioIo<T>>> {
    let delayed = |number| match number {
        0 => attempt().boxed(),
        _ => {
            let attempt = attempt();
            sleep(number * ATTEMPT_SPACING).then(|()| attempt).boxed()
        }
    };
    select_all((0..ATTEMPTS).map(delayed)).map(|(first, ..)| first.map(TokioIo::new)).boxed()
}

/// Puts a ticket in front of the first thing written, which is the TLS hello.
struct Socket {
    stream: TcpStream,
    replica: ReplicaId,
    /// Until it has been used.
    key: Option<TicketKey>,
    /// What is left to send of the ticket and the hello.
    opening: Bytes,
}

type Polled<T> = Poll<io::Result<T>>;

impl Socket {
    async fn open(
        address: Arc<str>,
        replica: ReplicaId,
        key: Option<TicketKey>,
    ) -> io::Result<Self> {
        let stream = TcpStream::connect(&*address).await?;
        stream.set_nodelay(true)?;
        Ok(Self { stream, replica, key, opening: Bytes::new() })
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
        ready!(self.poll_opened(cx))?.poll_read(cx, into)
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
            return ready!(self.poll_opened(cx))?.poll_write_vectored(cx, slices);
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
