//! Tells the bytes that carry a response under TLS from those that only follow it.
//!
//! TLS says goodbye with an alert, and wraps the end of a chunked body in a record of its own. A peer that has
//! read the whole response may close before either arrives, and has [lost](crate::unreceived) nothing by that.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server::TlsStream;

use crate::Connection;
use crate::unreceived::CHUNKED_END_BYTES;

/// Has its connection count the bytes that are sent after the last content.
pub(crate) struct TlsConnection(pub TlsStream<Connection>);

type Polled<T> = Poll<io::Result<T>>;

impl TlsConnection {
    fn trailing_bytes(&mut self) -> &mut Option<usize> {
        &mut self.0.get_mut().0.trailing_bytes
    }
}

impl AsyncRead for TlsConnection {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        Pin::new(&mut self.0).poll_read(cx, into)
    }
}

impl AsyncWrite for TlsConnection {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Polled<usize> {
        if slices.iter().map(|slice| slice.len()).sum::<usize>() > CHUNKED_END_BYTES {
            *self.trailing_bytes() = None;
        }
        Pin::new(&mut self.0).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        ready!(Pin::new(&mut self.0).poll_flush(cx))?;
        self.trailing_bytes().get_or_insert(0);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        ready!(self.as_mut().poll_flush(cx))?;
        Pin::new(&mut self.0).poll_shutdown(cx)
    }
}
