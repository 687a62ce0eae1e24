//! Lines for stderr, which a thread of their own writes.
//!
//! A full disk, or a reader that has died or stalled, then costs lines and stops no work.

use std::collections::VecDeque;
use std::fmt::Display;
use std::io::{self, Write};
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// What may wait to be written.
const ROOM_BYTES: usize = 4 << 20;
/// A flush waits this often for this long, so that a pause of the process does not use up its patience.
const FLUSH_WAITS: (u32, Duration) = (30, Duration::from_millis(100));

static QUEUE: Queue = Queue::new();
static HAS_WRITER: LazyLock<bool> = LazyLock::new(|| {
    let write = || {
        loop {
            if let lost @ 1.. = QUEUE.write_next(&mut io::stderr()) {
                tracing::warn!(lost, "lines could not be written to this log");
            }
        }
    };
    std::thread::Builder::new().name("stderr".to_owned()).spawn(write).is_ok()
});

/// Like `eprintln!`, but it neither panics nor waits.
pub fn say(line: impl Display) {
    send(format!("{line}\n").as_bytes());
}

/// Waits until all that was said has been written, or for three seconds. Call it before the process ends.
pub fn flush_stderr() {
    QUEUE.flush();
}

fn send(line: &[u8]) {
    match *HAS_WRITER {
        true => QUEUE.push(line),
        false => _ = io::stderr().write_all(line),
    }
}

/// Takes one whole line in each write.
pub(crate) struct Queued;

impl Write for Queued {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        send(line);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

struct Queue {
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    lines: VecDeque<Vec<u8>>,
    /// Of those lines, and of the one that is being written.
    bytes: usize,
    lost: u64,
}

impl Queue {
    const fn new() -> Self {
        let state = Mutex::new(State { lines: VecDeque::new(), bytes: 0, lost: 0 });
        Self { state, changed: Condvar::new() }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn push(&self, line: &[u8]) {
        let mut state = self.lock();
        if state.bytes >= ROOM_BYTES {
            state.lost += 1;
            return;
        }
        state.bytes += line.len();
        state.lines.push_back(line.to_vec());
        self.changed.notify_all();
    }

    /// Waits for a line and writes it. Gives the number of lost lines, once there is room to report them.
    fn write_next(&self, to: &mut impl Write) -> u64 {
        let waited = self.changed.wait_while(self.lock(), |state| state.lines.is_empty());
        let line = waited.unwrap_or_else(PoisonError::into_inner).lines.pop_front();
        let line = line.unwrap_or_default();
        let is_written = to.write_all(&line).is_ok();

        let mut state = self.lock();
        state.bytes -= line.len();
        state.lost += u64::from(!is_written);
        self.changed.notify_all();
        if is_written && state.bytes < ROOM_BYTES / 2 { std::mem::take(&mut state.lost) } else { 0 }
    }

    fn flush(&self) {
        let (count, each) = FLUSH_WAITS;
        for _ in 0..count {
            drop(self.changed.wait_timeout_while(self.lock(), each, |state| state.bytes > 0));
        }
    }
}

#[test]
fn lines_that_find_no_room_or_cannot_be_written_are_counted_once_the_log_works_again() {
    let (queue, line, mut log) = (Queue::new(), vec![b'x'; ROOM_BYTES / 4], vec![]);
    (0..6).for_each(|_| queue.push(&line));
    assert_eq!(queue.write_next(&mut &mut [0; 0][..]), 0);
    assert_eq!([(); 3].map(|()| queue.write_next(&mut log)), [0, 3, 0]);
    assert_eq!((log.len(), queue.lock().bytes), (3 * line.len(), 0));
}
