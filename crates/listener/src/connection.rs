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

use crate::Tab;
use crate::scheduler::poll_turn;
use crate::tab::Eviction;

/// A connection that fails once it has been evicted, whatever it was waiting for. It is read only
/// while its turn lasts.
pub struct Connection {
    pub(crate) stream: TcpStream,
    pub(crate) eviction: Arc<Eviction>,
    pub(crate) tab: Tab,
    /// What is to be read again.
    pub(crate) unread: Bytes,
    /// Its place among its listener's open files, which it keeps even after an eviction.
    pub(crate) file: Option<OwnedSemaphorePermit>,
}

impl Connection {
    /// What it is charged on.
    pub fn tab(&self) -> &Tab {
        &self.tab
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
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.tab.close();
    }
}

impl Connected for Connection {
    type ConnectInfo = Tab;

    fn connect_info(&self) -> Tab {
        self.tab.clone()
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
        self.stream(cx)?.poll_read(cx, into)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.stream(cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Polled<usize> {
        self.stream(cx)?.poll_write_vectored(cx, slices)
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
