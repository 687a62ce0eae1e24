//! Charging for HTTP/2's own tables.
//!
//! It reads all the frames that have arrived before any call sees one, and keeps each in a table
//! that never shrinks. So one burst, even of calls that are reset at once, can leave an idle
//! connection holding megabytes.
//!
//! A frame that waits there also keeps the whole of the buffer that it was read into. So a call that
//! is behind may hold all that its connection has read since, even frames that are ignored.

use std::io;
use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf, ReadHalf};

use crate::framing::Framing;
use crate::{Charge, Usage};

/// An entry in each of HTTP/2's tables of streams and of frames, which grow by doubling.
const SLOT_BYTES: usize = 1024;

/// Counts a connection's open calls, each of which has an entry in its tables.
#[derive(Clone)]
pub struct OpenCalls(Arc<Counts>);

struct Counts {
    usage: Usage,
    /// Each that is counted has a clone.
    open: Arc<()>,
    behind: Mutex<Vec<Weak<AtomicUsize>>>,
}

/// The bytes that have been read since a call fell behind, and that it has not taken.
pub struct Behind(Arc<AtomicUsize>);

impl Behind {
    /// The call has taken a frame of so many bytes.
    pub fn handle_frame(&self, bytes: usize) {
        _ = self.0.fetch_update(Relaxed, Relaxed, |it| Some(it.saturating_sub(bytes)));
    }
}

impl OpenCalls {
    /// Counts one more, until the result is dropped. A connection with a call is working.
    pub fn add(&self) -> impl Send + Sync + use<> {
        (self.0.open.clone(), self.0.usage.begin_work())
    }

    /// One of them leaves its frames in the tables, until the result is dropped.
    pub fn fall_behind(&self) -> Behind {
        let bytes = Arc::default();
        self.0.behind.lock().push(Arc::downgrade(&bytes));
        Behind(bytes)
    }

    /// So many `bytes` have been read. Gives the most that a call may hold, if any is behind.
    fn handle_read(&self, bytes: usize) -> Option<usize> {
        let mut behind = self.0.behind.lock();
        behind.retain(|call| call.strong_count() > 0);
        behind.iter().filter_map(Weak::upgrade).map(|it| it.fetch_add(bytes, Relaxed) + bytes).max()
    }
}

/// The same `socket`, which charges `usage` for the tables of the HTTP/2 server that reads it.
pub fn charge_tables<S: AsyncRead + AsyncWrite>(
    socket: S,
    usage: &Usage,
) -> (impl AsyncRead + AsyncWrite + Unpin + use<S>, OpenCalls) {
    let (reader, writer) = tokio::io::split(socket);
    let counts = Counts { usage: usage.clone(), open: Arc::default(), behind: Mutex::default() };
    let calls = OpenCalls(counts.into());
    let (frames, tables, buffers) = (Framing::http2(), usage.charge(0), usage.charge(0));
    let reader = Metered { reader, calls: calls.clone(), frames, burst: 0, tables, buffers };
    (tokio::io::join(reader, writer), calls)
}

struct Metered<S> {
    reader: ReadHalf<S>,
    calls: OpenCalls,
    frames: Framing,
    /// The frames read since the socket last had nothing, and no call was behind.
    burst: usize,
    tables: Charge,
    buffers: Charge,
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
        self.tables.raise(SLOT_BYTES * (Arc::strong_count(&self.calls.0.open) + self.burst));
        let kept_bytes = self.calls.handle_read(into.filled().len() - before);
        self.buffers.set(kept_bytes.unwrap_or(0));
        if read.is_pending() && kept_bytes.is_none() {
            self.burst = 0;
        }
        read
    }
}

#[tokio::test]
async fn frames_that_trickle_in_are_charged_for_only_while_a_call_is_behind() {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let books = Arc::new(crate::usage_table::UsageTable::new(1 << 30, 1 << 30).into());
    let (usage, _) = Usage::open(&books, crate::Owner::Peer);
    let (mut caller, socket) = tokio::io::duplex(64);
    let (mut socket, calls) = charge_tables(socket, &usage);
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

#[tokio::test]
async fn a_call_that_is_behind_is_charged_for_the_buffers_that_its_frames_keep() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    const IGNORED_BYTES: usize = 16_000;
    let books = Arc::new(crate::usage_table::UsageTable::new(1 << 30, 1 << 30).into());
    let (usage, _) = Usage::open(&books, crate::Owner::Peer);
    let (mut caller, socket) = tokio::io::duplex(1 << 16);
    let (mut socket, calls) = charge_tables(socket, &usage);
    let mut held_after = async |bytes: &[u8], times, taker: Option<&Behind>| {
        for _ in 0..times {
            caller.write_all(bytes).await.unwrap();
            socket.read_exact(&mut vec![0; bytes.len()]).await.unwrap();
            taker.inspect(|it| it.handle_frame(IGNORED_BYTES));
        }
        books.lock().held_bytes()
    };
    held_after(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 1, None).await;
    let frame = |kind, length: usize| {
        [&(length as u32).to_be_bytes()[1..], &[kind, 0, 0, 0, 0, 1], &vec![0; length]].concat()
    };
    let behind = calls.fall_behind();
    // A call that takes all that comes holds little, however long it is behind.
    assert!(held_after(&frame(0, IGNORED_BYTES), 1000, Some(&behind)).await < 2 << 20);
    let crumb = [frame(0, 1), frame(0xee, IGNORED_BYTES)].concat();
    assert!(held_after(&crumb, 1000, None).await > 1000 * IGNORED_BYTES);
    drop(behind);
    assert!(held_after(&crumb, 1, None).await < 4 << 20);
}
