//! Tells a [`ConnectionMonitor`] whenever anything arrives on its connection.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::clock_driver::ConnectionMonitor;

pub(super) struct Heard<S> {
    pub socket: S,
    pub monitor: Option<Arc<ConnectionMonitor>>,
}

impl<S> Heard<S> {
    fn hear(&self) {
        self.monitor.iter().for_each(|monitor| monitor.handle_bytes());
    }

    /// A reset comes from the other end, and a timeout does not.
    fn hear_hang_up<T>(&self, outcome: Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        if let Poll::Ready(Err(error)) = &outcome
            && matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof)
        {
            self.hear();
        }
        outcome
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Heard<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let read = Pin::new(&mut self.socket).poll_read(context, into);
        if matches!(read, Poll::Ready(Ok(()))) {
            self.hear();
        }
        self.hear_hang_up(read)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Heard<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write(context, bytes);
        self.hear_hang_up(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.socket).poll_write_vectored(context, slices);
        self.hear_hang_up(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        let flushed = Pin::new(&mut self.socket).poll_flush(context);
        self.hear_hang_up(flushed)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
