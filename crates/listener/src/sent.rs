//! Counts the bytes that this process writes to its sockets.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::Poll;

static SENT_BYTES: AtomicU64 = AtomicU64::new(0);

/// All that accepted connections have been sent, and whatever else was [counted](count_sent).
pub fn sent_bytes() -> u64 {
    SENT_BYTES.load(Relaxed)
}

/// Counts a write to a socket, and passes its result on.
pub fn count_sent(written: Poll<io::Result<usize>>) -> Poll<io::Result<usize>> {
    if let Poll::Ready(Ok(bytes)) = written {
        SENT_BYTES.fetch_add(bytes as u64, Relaxed);
    }
    written
}
