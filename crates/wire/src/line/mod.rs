//! A **line**: the judge's calls in plain [frames](crate::frames), without HTTP/2.
//!
//! A line carries the same calls as the gRPC service, and but for the [feed](crate::line_feed) the same messages. It costs both
//! ends far less, and the replica's end is no task, so one loop can serve thousands. Both ends agree to it by naming
//! [`LINE_PROTOCOL`] in their TLS handshake. It is private to Tollgate's own programs, and a party that finds it
//! unknown speaks gRPC. So any change to the frames needs a new name there.
//!
//! The body of each frame that belongs to a call begins with the call's number, in eight bytes.
//!
//! | Kind | Sender | The rest of its body |
//! |---|---|---|
//! | 0 to 5, a [`Method`] | Party | Opens a call with its request. `Submit` has none |
//! | [`MESSAGE`] | Either | A submission, or one of a call's replies |
//! | [`END`] | Either | No more messages follow. A replica adds the reason if the call has failed |
//! | [`MORE`] | Party | So many bytes of the call's [window](WINDOW_BYTES) are free again, in eight bytes |
//! | [`CANCEL`] | Party | The party wants no more of the call |
//!
//! A [`PING`] and the [signs](crate::Sign) belong to no call.

mod party;
mod replica;
#[cfg(test)]
mod tests;

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes};
use tokio::io::AsyncWrite;

pub(crate) use self::party::PartyEnd;
pub use self::replica::ReplicaEnd;
#[cfg(doc)]
use crate::service::Method;
use crate::{Sign, frames};

/// The protocol's name in a TLS handshake.
pub const LINE_PROTOCOL: &[u8] = b"tollgate-line-41";
const _: () = assert!(
    tollgate_protocol::RULES_VERSION == 41,
    "events travel as these rules encode them, so other rules need another name"
);

const MESSAGE: u8 = 0x10;
const END: u8 = 0x11;
const MORE: u8 = 0x12;
const CANCEL: u8 = 0x13;
/// A replica sends it on a quiet line, and the party sends it back.
const PING: u8 = 0x20;

const NUMBER_BYTES: usize = size_of::<u64>();

/// A replica sends a call's next message only while less than this waits at the party. So a feed that
/// nobody reads holds up no other call.
const WINDOW_BYTES: u64 = crate::STREAM_WINDOW_BYTES as u64;
/// Bulky messages are taken from their calls only while less than this is unsent, so that others can pass them.
const UNSENT_BYTES: usize = 64 << 10;
/// The plain text of one TLS record.
const READ_BYTES: usize = 16 << 10;

/// What a message takes of its call's window. Even an empty one takes room where it waits.
fn window_bytes(message: &[u8]) -> u64 {
    message.len() as u64 + 128
}

fn breach(what: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

/// Takes the number off the front of a body.
fn take_number(body: &mut Bytes) -> io::Result<u64> {
    body.try_get_u64_le().map_err(|_| breach("a frame is too short"))
}

/// The frames that have yet to be sent. It holds no memory while there are none.
#[derive(Default)]
struct Unsent {
    bytes: Vec<u8>,
    sent: usize,
    /// Whether the socket may still have some in a buffer of its own.
    is_unflushed: bool,
}

impl Unsent {
    fn len(&self) -> usize {
        self.bytes.len() - self.sent
    }

    fn put(&mut self, kind: u8, call: u64, rest: &[u8]) {
        // Moving the rest costs no more than sending what came before it did.
        if self.sent > self.len() {
            self.bytes.drain(..std::mem::take(&mut self.sent));
        }
        self.bytes.reserve(frames::HEADER_BYTES + NUMBER_BYTES + rest.len());
        frames::put(&mut self.bytes, kind, |body| {
            body.extend(call.to_le_bytes());
            body.extend_from_slice(rest);
        });
    }

    fn put_ping(&mut self) {
        self.bytes.extend(frames::header(PING, 0));
    }

    fn put_sign(&mut self, sign: Sign) {
        let length = sign.bytes() - frames::HEADER_BYTES;
        frames::put(&mut self.bytes, sign.kind(), |body| body.resize(body.len() + length, 0));
    }

    /// Sends some, and says how much. With 0, all has left the socket's own buffer too.
    fn poll_send(
        &mut self,
        context: &mut Context,
        socket: &mut (impl AsyncWrite + Unpin),
    ) -> Poll<io::Result<usize>> {
        if self.len() == 0 {
            if self.is_unflushed {
                ready!(Pin::new(socket).poll_flush(context))?;
                self.is_unflushed = false;
            }
            return Poll::Ready(Ok(0));
        }
        let piece = &self.bytes[self.sent..][..self.len().min(2 * UNSENT_BYTES)];
        let written = ready!(Pin::new(socket).poll_write(context, piece))?;
        if written == 0 {
            return Poll::Ready(Err(io::ErrorKind::WriteZero.into()));
        }
        self.sent += written;
        if self.len() == 0 {
            *self = Self::default();
        }
        self.is_unflushed = true;
        Poll::Ready(Ok(written))
    }
}
