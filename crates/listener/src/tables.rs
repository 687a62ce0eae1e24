//! Charging for HTTP/2's own tables.
//!
//! It reads all the frames that have arrived before any call sees one, and keeps each in a table
//! that never shrinks. So one burst, even of calls that are reset at once, can leave an idle
//! connection holding megabytes.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, ReadHalf};

use crate::framing::Framing;
use crate::{Charge, Tab};

/// An entry in each of HTTP/2's tables of streams and of frames, which grow by doubling.
const SLOT_BYTES: usize = 1024;

/// Counts a connection's open calls, each of which has an entry in its tables.
#[derive(Clone, Default)]
pub struct OpenCalls(Arc<Counts>);

/// Each that is counted has a clone.
#[derive(Default)]
struct Counts {
    open: Arc<()>,
    behind: Arc<()>,
}

impl OpenCalls {
    /// Counts one more, until the result is dropped.
    pub fn add(&self) -> impl Send + Sync + use<> {
        self.0.open.clone()
    }

    /// One of them leaves its frames in the tables, until the result is dropped.
    pub fn fall_behind(&self) -> impl Send + Sync + use<> {
        self.0.behind.clone()
    }
}

/// The same `socket`, which charges `tab` for the tables of the HTTP/2 server that reads it.
pub fn charge_tables<S: AsyncRead + AsyncWrite>(
    socket: S,
    tab: &Tab,
) -> (impl AsyncRead + AsyncWrite + Unpin + use<S>, OpenCalls) {
    let ((reader, writer), calls) = (tokio::io::split(socket), OpenCalls::default());
    let (frames, tables) = (Framing::http2(), tab.charge(0));
    let reader = Metered { reader, calls: calls.clone(), frames, burst: 0, tables };
    (tokio::io::join(reader, writer), calls)
}

struct Metered<S> {
    reader: ReadHalf<S>,
    calls: OpenCalls,
    frames: Framing,
    /// The frames read since the socket last had nothing, and no call was behind.
    burst: usize,
    tables: Charge,
}

impl<S: AsyncRead> AsyncRead for Metered<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let before = into.filled().len();
        let read = Pin::new(&mut self.reader).poll_read(context, into);
        self.burst += self.frames.lengths_in(&into.filled()[before..]).count();
        let Counts { open, behind } = &*self.calls.0;
        self.tables.raise(SLOT_BYTES * (Arc::strong_count(open) + self.burst));
        if read.is_pending() && Arc::strong_count(behind) == 1 {
            self.burst = 0;
        }
        read
    }
}

#[tokio::test]
async fn frames_that_trickle_in_are_charged_for_only_while_a_call_is_behind() {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let books = Arc::new(crate::books::Books::new(1 << 30, 1 << 30).into());
    let (tab, _) = Tab::open(&books, crate::Owner::Peer);
    let (mut caller, socket) = tokio::io::duplex(64);
    let (mut socket, calls) = charge_tables(socket, &tab);
    caller.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    let mut slots_after = async |empty_frames| {
        for _ in 0..empty_frames {
            caller.write_all(&[0; 9]).await.unwrap();
            while socket.read_u8().now_or_never().is_some() {}
        }
        books.lock().held_bytes() / SLOT_BYTES
    };
    assert!(slots_after(1000).await < 10);
    let behind = calls.fall_behind();
    assert!(slots_after(1000).await > 1000);
    drop(behind);
    assert!((1000..1010).contains(&slots_after(1000).await));
}
