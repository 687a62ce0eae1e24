//! Tells a [`ConnectionMonitor`] whenever anything arrives on its connection, and sends the party padding to echo.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;
use tollgate_wire::{End, Sign};

use crate::clock_driver::ConnectionMonitor;

/// Padding goes as often as pings may, but no more often than this.
const SHORTEST_PAUSE: Duration = Duration::from_millis(250);

/// The replica's end of a padded connection. One padding is on its way at a time, so a slow link gets fewer.
pub(super) struct Padder {
    monitor: Arc<ConnectionMonitor>,
    sent_at: Option<Instant>,
    is_echoed: bool,
}

impl Padder {
    pub fn new(monitor: Arc<ConnectionMonitor>) -> Self {
        Self { monitor, sent_at: None, is_echoed: true }
    }
}

impl End for Padder {
    const IS_PARTY: bool = false;

    fn handle_sign(&mut self, sign: Sign) {
        self.is_echoed |= matches!(sign, Sign::FirstPadding | Sign::Padding);
        self.monitor.handle_sign(sign);
    }

    fn poll_sign(&mut self) -> Option<Sign> {
        let pause = self.monitor.ping_period.max(SHORTEST_PAUSE);
        if !self.is_echoed || self.sent_at.is_some_and(|at| at.elapsed() < pause) {
            return None;
        }
        self.is_echoed = false;
        Some(self.sent_at.replace(Instant::now()).map_or(Sign::FirstPadding, |_| Sign::Padding))
    }
}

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
