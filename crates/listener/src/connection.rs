//! A socket that its listener can hang up on.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tonic::transport::server::Connected;

use crate::scheduler::poll_turn;
use crate::sent::count_sent;
use crate::usage::Eviction;
use crate::{Usage, unreceived};

/// A connection that fails once it has been evicted, whatever it was waiting for. It is read only
/// while its turn lasts.
pub struct Connection {
    pub(crate) stream: TcpStream,
    pub(crate) eviction: Arc<Eviction>,
    pub(crate) usage: Usage,
    /// What is to be read again.
    pub(crate) unread: Bytes,
    /// Its place among its listener's open files, which it keeps even after an eviction.
    pub(crate) file: Option<OwnedSemaphorePermit>,
    /// What to send if it is evicted before anything has been read.
    pub(crate) refusal: Option<&'static [u8]>,
}

impl Connection {
    /// What it is charged on.
    pub fn tab(&self) -> &Usage {
        &self.usage
    }

    /// Waits until it has been evicted, so that it can be dropped even while nothing reads it.
    /// Only one task may wait.
    pub fn evicted(&self) -> impl Future<Output = ()> + use<> {
        let eviction = self.eviction.clone();
        std::future::poll_fn(move |context| {
            eviction.watcher.register(context.waker());
            if eviction.is_due.load(Ordering::Acquire) { Poll::Ready(()) } else { Poll::Pending }
        })
    }

    /// Makes `bytes` the next that are read.
    pub fn put_back(&mut self, bytes: Vec<u8>) {
        self.unread = bytes.into();
    }

    fn stream(&mut self, context: &Context) -> io::Result<Pin<&mut TcpStream>> {
        self.eviction.waker.register(context.waker());
        match self.eviction.is_due.load(Ordering::Acquire) {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(Pin::new(&mut self.stream)),
        }
    }

    fn note_write(&mut self, polled: Polled<usize>) -> Polled<usize> {
        if let Poll::Ready(Ok(written)) = polled {
            self.usage.note_written(written);
        }
        self.note_reset(count_sent(polled))
    }

    /// A reset is told only once. After that it would look like a close.
    fn note_reset<T>(&self, polled: Polled<T>) -> Polled<T> {
        if matches!(&polled, Poll::Ready(Err(it)) if it.kind() == io::ErrorKind::ConnectionReset) {
            self.count_as_received();
        }
        polled
    }

    /// It does not wait. Some of the request is read first, since a close with bytes unread is a reset.
    fn send_refusal(&self, refusal: &[u8]) {
        let mut bytes = [0; 16 << 10];
        for _ in 0..16 {
            if !rustix::io::read(&self.stream, &mut bytes).is_ok_and(|read| read == bytes.len()) {
                break;
            }
        }
        _ = rustix::io::write(&self.stream, refusal);
    }

    fn count_as_received(&self) {
        self.usage.take_on_loss();
        self.usage.note_end(None);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if let Some(refusal) = self.refusal.filter(|_| self.eviction.is_due.load(Ordering::Acquire))
        {
            self.send_refusal(refusal);
        }
        match unreceived::bytes_after_close(&self.stream) {
            Ok(unreceived) => self.usage.note_end(unreceived),
            Err(_) => self.count_as_received(),
        }
        self.usage.close();
        if let Some((earlier_bytes, on_loss)) = self.usage.take_on_loss() {
            unreceived::watch(&self.stream, self.usage.written_bytes() - earlier_bytes, on_loss);
        }
    }
}

impl Connected for Connection {
    type ConnectInfo = Usage;

    fn connect_info(&self) -> Usage {
        self.usage.clone()
    }
}

type Polled<T> = Poll<io::Result<T>>;

impl AsyncRead for Connection {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        if !self.unread.is_empty() {
            let length = self.unread.len().min(into.remaining());
            into.put_slice(&self.unread.split_to(length));
            return Poll::Ready(Ok(()));
        }
        std::task::ready!(poll_turn(cx));
        let polled = self.stream(cx)?.poll_read(cx, into);
        self.refusal.take_if(|_| polled.is_ready());
        self.note_reset(polled)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        let polled = self.stream(cx)?.poll_write(cx, bytes);
        self.note_write(polled)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Polled<usize> {
        let polled = self.stream(cx)?.poll_write_vectored(cx, slices);
        self.note_write(polled)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        self.stream(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        self.stream(cx)?.poll_shutdown(cx)
    }
}
