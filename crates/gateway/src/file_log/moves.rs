//! Telling other processes that a file is on its way out of the log.
//!
//! Making a file blocks, so it is left to another thread. A peer that listed the folder meanwhile would miss it.
//! So a process keeps one file locked for as long as it is moving none. To unlock that does not block.

use std::fs::{File, TryLockError};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

/// Clones are the same.
#[derive(Clone, Default)]
pub struct Moves(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    settled: Option<File>,
    under_way: usize,
}

/// One move, until this is dropped. Dropping it may block.
pub struct Move(Moves);

impl Moves {
    /// Takes over the file of a new log, which is locked.
    pub fn signal_with(&self, settled: File) {
        let mut state = self.0.lock();
        if state.under_way > 0 {
            _ = settled.unlock();
        }
        state.settled = Some(settled);
    }

    pub fn begin(&self) -> Move {
        let mut state = self.0.lock();
        state.under_way += 1;
        _ = state.settled.as_ref().map(File::unlock);
        Move(self.clone())
    }

    /// False if a peer's look at the lock is in the way.
    fn try_settle(&self) -> bool {
        let state = self.0.lock();
        let settled = state.settled.as_ref().filter(|_| state.under_way == 0);
        !matches!(settled.map(File::try_lock), Some(Err(TryLockError::WouldBlock)))
    }
}

impl Drop for Move {
    fn drop(&mut self) {
        self.0.0.lock().under_way -= 1;
        while !self.0.try_settle() {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
