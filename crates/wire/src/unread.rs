//! A limit on the frames that an untrusted server can leave waiting in HTTP/2.
//!
//! A stream's window counts only bytes. But a frame of one byte keeps the whole of the buffer that it was
//! read into, and the server can fill that buffer with frames that are ignored. So frames are counted as
//! they arrive and as they are taken, and the connection breaks if too many wait. Those of a call that is
//! given up are never taken, so an honest server is dialled again once in a long while.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::net::tcp::OwnedReadHalf;
use tollgate_listener::Framing;
use tonic::transport::{Channel, Endpoint, Error, Uri};

use crate::dial;

/// Eight full windows of an honest server's long frames. Each keeps a buffer of 16 to 32 KiB.
const MOST_FRAMES: usize = 2048;
/// The types of frame that wait for their call: data and headers.
const WAITING_TYPES: [u8; 2] = [0, 1];

/// How many frames wait on one connection.
#[derive(Clone, Default)]
pub(crate) struct Unread(Arc<AtomicUsize>);

impl Unread {
    /// Connects to `endpoint` without TLS.
    pub async fn connect(&self, endpoint: Endpoint) -> Result<Channel, Error> {
        let unread = self.clone();
        let connect = move |url: Uri| {
            let unread = unread.clone();
            let (host, port) = (url.host().unwrap_or_default(), url.port_u16().unwrap_or(80));
            let address = format!("{host}:{port}");
            async move {
                let socket = dial::connect(dial::resolve(&address).await?).await?;
                unread.0.store(0, Relaxed);
                let (reader, writer) = socket.into_split();
                let reader = Counted { reader, frames: Framing::http2_from_server(), unread };
                io::Result::Ok(TokioIo::new(tokio::io::join(reader, writer)))
            }
        };
        endpoint.connect_with_connector(tower::service_fn(connect)).await
    }

    /// A call has taken a frame.
    pub fn handle_frame(&self) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
    }
}

struct Counted {
    reader: OwnedReadHalf,
    frames: Framing,
    unread: Unread,
}

impl AsyncRead for Counted {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.unread.0.load(Relaxed) > MOST_FRAMES {
            return Poll::Ready(Err(io::Error::other("too many of its frames wait to be read")));
        }
        let before = into.filled().len();
        ready!(Pin::new(&mut self.reader).poll_read(context, into))?;
        let types = self.frames.types_in(&into.filled()[before..]);
        let count = types.filter(|kind| WAITING_TYPES.contains(kind)).count();
        self.unread.0.fetch_add(count, Relaxed);
        Poll::Ready(Ok(()))
    }
}
