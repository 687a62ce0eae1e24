//! Showing that large packets pass between a party and a replica, in both directions.
//!
//! Handshakes and pings are small, and pass where no move could. So a replica sends **padding**, and
//! the party echoes it. TCP delivers in order, so a padding that is lost silences all that follows it.
//!
//! Each [`Sign`] is an HTTP/2 frame, slipped in between the connection's own. They cost no stream, and
//! HTTP/2 passes over frames of a type that it does not know. Both ends agree to this by naming
//! [`PADDED_HTTP2`] in their TLS handshake.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

/// What has arrived on a party's connection.
#[derive(Default)]
pub(crate) struct Arrivals {
    pub bytes: AtomicU64,
    /// Whether the replica has said that it hears nothing, and has sent no padding since.
    pub is_unheard: AtomicBool,
}

pub(crate) type Received = Arc<Arrivals>;

/// The protocol's name in a TLS handshake.
pub const PADDED_HTTP2: &[u8] = b"tollgate-h2";

/// A replica that listens to a line sends something at least once a second.
const DEAF_AFTER: Duration = Duration::from_millis(1500);

const PREFACE_BYTES: usize = 24;
const HEADER_BYTES: usize = 9;
const HEADERS: u8 = 1;
const GOAWAY: u8 = 7;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;

/// What one end of a line shows the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sign {
    /// Begins a line. It fills a jumbo frame, as a move can.
    FirstPadding,
    /// Fills an ordinary packet.
    Padding,
    /// The sender has long heard nothing from the other end.
    Deaf,
    /// The sender is closing the line by its own choice.
    Goodbye,
}

impl Sign {
    const ALL: [Self; 4] = [Self::FirstPadding, Self::Padding, Self::Deaf, Self::Goodbye];

    /// Its frame's type. A [line](crate::ReplicaEnd) gives it the same.
    pub(crate) fn kind(self) -> u8 {
        self.frame()[3]
    }

    pub(crate) fn of_kind(kind: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|sign| sign.kind() == kind)
    }

    /// The length of its frame, header included.
    pub(crate) fn bytes(self) -> usize {
        self.frame().len()
    }

    fn frame(self) -> &'static [u8] {
        match self {
            Self::FirstPadding => &const { frame::<9000>(0xf0) },
            Self::Padding => &const { frame::<1500>(0xf1) },
            Self::Deaf => &const { frame::<HEADER_BYTES>(0xf2) },
            Self::Goodbye => &const { frame::<{ HEADER_BYTES + 8 }>(GOAWAY) },
        }
    }
}

const fn frame<const BYTES: usize>(kind: u8) -> [u8; BYTES] {
    let mut frame = [0; BYTES];
    [frame[1], frame[2]] = ((BYTES - HEADER_BYTES) as u16).to_be_bytes();
    frame[3] = kind;
    frame
}

/// What one end of a line makes of signs.
pub trait End: Unpin {
    /// Whether it is the end that has dialled.
    const IS_PARTY: bool;

    /// Anything at all has arrived.
    fn handle_bytes(&mut self) {}

    /// The other end has reset the connection. A timeout is no such case.
    fn handle_reset(&mut self) {}

    /// The whole of `sign` has arrived.
    fn handle_sign(&mut self, sign: Sign);

    /// A sign to send now. This is asked whenever the connection is driven.
    fn poll_sign(&mut self) -> Option<Sign>;
}

/// Tells `end` if `outcome` shows that the other end has hung up.
pub(crate) fn note_reset<T>(end: &mut Option<impl End>, outcome: io::Result<T>) -> io::Result<T> {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    outcome.inspect_err(|error| {
        if matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof) {
            end.iter_mut().for_each(End::handle_reset);
        }
    })
}

/// A party's end.
#[derive(Default)]
pub struct Echo {
    owed: Option<Sign>,
    /// None until the replica has shown that it listens.
    heard_at: Option<Instant>,
    has_complained: bool,
    received: Received,
}

impl Echo {
    pub(crate) fn new(received: Received) -> Self {
        Self { owed: None, heard_at: None, has_complained: false, received }
    }

    /// When it will complain, if nothing has arrived by then.
    pub(crate) fn deaf_at(&self) -> Option<Instant> {
        self.heard_at.filter(|_| !self.has_complained).map(|at| at + DEAF_AFTER)
    }

    /// See [`Judge::is_unheard`](crate::Judge::is_unheard).
    pub fn is_unheard(&self) -> bool {
        self.received.is_unheard.load(Relaxed)
    }
}

impl End for Echo {
    const IS_PARTY: bool = true;

    fn handle_bytes(&mut self) {
        self.heard_at = self.heard_at.map(|_| Instant::now());
        self.has_complained = false;
    }

    fn handle_sign(&mut self, sign: Sign) {
        self.received.is_unheard.store(sign == Sign::Deaf, Relaxed);
        if matches!(sign, Sign::FirstPadding | Sign::Padding) {
            self.owed = Some(sign);
            self.heard_at = Some(Instant::now());
            // It must not pass for a long message that is on its way.
            let without = |bytes: u64| Some(bytes.saturating_sub(sign.bytes() as u64));
            let _ = self.received.bytes.fetch_update(Relaxed, Relaxed, without);
        }
    }

    fn poll_sign(&mut self) -> Option<Sign> {
        if self.deaf_at().is_some_and(|at| at <= Instant::now()) {
            self.has_complained = true;
            return Some(Sign::Deaf);
        }
        self.owed.take()
    }
}

/// An HTTP/2 connection's socket, which carries the signs of its end too, if it has one.
pub struct Padded<S: AsyncWrite + Unpin, E: End> {
    socket: S,
    end: Option<E>,
    incoming: Frames,
    outgoing: Frames,
    /// What is left to send of a sign.
    unsent: &'static [u8],
}

type Polled<T> = Poll<io::Result<T>>;

impl<S: AsyncWrite + Unpin, E: End> Padded<S, E> {
    /// Nothing may have been sent or read on `socket` yet.
    pub fn new(socket: S, end: Option<E>) -> Self {
        let (incoming, outgoing) = (Frames::new(!E::IS_PARTY), Frames::new(E::IS_PARTY));
        Self { socket, end, incoming, outgoing, unsent: &[] }
    }

    /// The socket, once every sign that is due has gone.
    fn poll_signed(&mut self, context: &mut Context) -> Polled<Pin<&mut S>> {
        loop {
            if self.unsent.is_empty() {
                let end = self.end.as_mut().filter(|_| self.outgoing.is_between());
                let Some(sign) = end.and_then(End::poll_sign) else { break };
                self.unsent = sign.frame();
            }
            let written = ready!(Pin::new(&mut self.socket).poll_write(context, self.unsent));
            match note_reset(&mut self.end, written)? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.unsent = &self.unsent[written..],
            }
        }
        Poll::Ready(Ok(Pin::new(&mut self.socket)))
    }
}

/// HTTP/2 says goodbye by itself, unless its runtime is shut down under it.
impl<S: AsyncWrite + Unpin, E: End> Drop for Padded<S, E> {
    fn drop(&mut self) {
        if E::IS_PARTY && self.end.is_some() && self.outgoing.is_between() {
            let context = &mut Context::from_waker(Waker::noop());
            if let Poll::Ready(Ok(socket)) = self.poll_signed(context) {
                let _ = socket.poll_write(context, Sign::Goodbye.frame());
            }
        }
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin, E: End> AsyncRead for Padded<S, E> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Polled<()> {
        let (Self { socket, end, incoming, .. }, before) = (&mut *self, into.filled().len());
        note_reset(end, ready!(Pin::new(socket).poll_read(cx, into)))?;
        if let Some(end) = end {
            end.handle_bytes();
            incoming.follow(&into.filled()[before..], |kind| {
                Sign::of_kind(kind).into_iter().for_each(|sign| end.handle_sign(sign));
            });
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, E: End> AsyncWrite for Padded<S, E> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Polled<usize> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Polled<usize> {
        let written = ready!(ready!(self.poll_signed(cx))?.poll_write_vectored(cx, slices));
        let written = note_reset(&mut self.end, written)?;
        let mut left = written;
        for slice in slices {
            let sent = &slice[..left.min(slice.len())];
            self.outgoing.follow(sent, drop);
            left -= sent.len();
        }
        Poll::Ready(Ok(written))
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        let flushed = ready!(ready!(self.poll_signed(cx))?.poll_flush(cx));
        Poll::Ready(note_reset(&mut self.end, flushed))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Polled<()> {
        ready!(self.poll_signed(cx))?;
        self.end = None;
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

/// Follows the frames in one direction, without keeping them.
struct Frames {
    header: [u8; HEADER_BYTES],
    /// How much of the header has been seen.
    filled: usize,
    to_skip: usize,
    /// Whether any frame may follow the last. The first must be HTTP/2's own, and none may split headers.
    is_free: bool,
}

impl Frames {
    fn new(has_preface: bool) -> Self {
        let to_skip = if has_preface { PREFACE_BYTES } else { 0 };
        Self { header: [0; HEADER_BYTES], filled: 0, to_skip, is_free: false }
    }

    fn is_between(&self) -> bool {
        self.is_free && self.filled == 0
    }

    /// Tells `handle_frame` the type of each frame that ends in `bytes`.
    fn follow(&mut self, mut bytes: &[u8], mut handle_frame: impl FnMut(u8)) {
        loop {
            let skipped = self.to_skip.min(bytes.len());
            self.to_skip -= skipped;
            bytes = &bytes[skipped..];
            if self.filled == HEADER_BYTES && self.to_skip == 0 {
                let [_, _, _, kind, flags, ..] = self.header;
                self.filled = 0;
                self.is_free = !matches!(kind, HEADERS | CONTINUATION) || flags & END_HEADERS != 0;
                handle_frame(kind);
            }
            let Some(&byte) = bytes.split_off_first() else { return };
            self.header[self.filled] = byte;
            self.filled += 1;
            if let ([a, b, c, ..], HEADER_BYTES) = (self.header, self.filled) {
                self.to_skip = u32::from_be_bytes([0, a, b, c]) as usize;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

    use super::*;

    const SETTINGS: [u8; HEADER_BYTES] = frame(4);

    /// The types of the frames that a party has sent since its preface.
    fn kinds_at(replica: &mut DuplexStream, frames: &mut Frames) -> Vec<u8> {
        let mut kinds = vec![];
        while let Some(Ok(byte)) = replica.read_u8().now_or_never() {
            frames.follow(&[byte], |kind| kinds.push(kind));
        }
        kinds
    }

    #[tokio::test(start_paused = true)]
    async fn a_party_echoes_between_its_frames_complains_of_silence_and_says_goodbye() {
        let test = async {
            let (socket, mut replica) = tokio::io::duplex(1 << 16);
            let (received, mut frames) = (Received::default(), Frames::new(true));
            received.bytes.store(9100, Relaxed);
            let mut party = Padded::new(socket, Some(Echo::new(received.clone())));
            replica.write_all(Sign::FirstPadding.frame()).await.unwrap();
            party.read_exact(&mut [0; 9000]).await.unwrap();
            assert_eq!(received.bytes.load(Relaxed), 100);

            party.write_all(&[0; PREFACE_BYTES]).await.unwrap();
            party.write_all(&[SETTINGS, frame(HEADERS)].concat()).await.unwrap();
            let mut last_headers = frame::<20>(CONTINUATION);
            last_headers[4] = END_HEADERS;
            for byte in last_headers {
                party.flush().await.unwrap();
                party.write_u8(byte).await.unwrap();
            }
            party.flush().await.unwrap();
            assert_eq!(kinds_at(&mut replica, &mut frames), [4, HEADERS, CONTINUATION, 0xf0]);

            tokio::time::sleep(2 * DEAF_AFTER).await;
            drop(party);
            assert_eq!(kinds_at(&mut replica, &mut frames), [0xf2, GOAWAY]);
        };
        tokio::task::unconstrained(test).await;
    }
}
