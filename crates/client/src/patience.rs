//! Telling a judge that is away from one that is working through this client's queue of reads.
//!
//! Work that is given up in that queue is begun again at its back. If the queue is long enough, nothing
//! that needs two reads in a row then ever ends, and so the queue never gets shorter.
//!
//! Nor is a judge away because it is far. A wait that counts round trips grows with the link.

use std::pin::pin;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, timeout, timeout_at};
use tollgate_wire::MAX_QUERIES;

use crate::Client;

#[derive(Default)]
pub(crate) struct ReadProgress {
    /// The reads that are under way, or waiting for their turns.
    reads: AtomicUsize,
    /// How many have been answered while others waited for their turns.
    advances: AtomicU64,
}

/// One read, until this is dropped.
pub(crate) struct Read<'a>(&'a ReadProgress);

impl ReadProgress {
    pub(crate) fn enter(&self) -> Read<'_> {
        self.reads.fetch_add(1, Relaxed);
        Read(self)
    }
}

impl Read<'_> {
    pub(crate) fn handle_reply(self) {
        if self.0.reads.load(Relaxed) > MAX_QUERIES {
            self.0.advances.fetch_add(1, Relaxed);
        }
    }
}

impl Drop for Read<'_> {
    fn drop(&mut self) {
        self.0.reads.fetch_sub(1, Relaxed);
    }
}

impl Client {
    /// Does `work`, unless it outlasts `patience` and so many round `trips` of this client's link. The link
    /// may be measured only meanwhile, as it is by a new client. One that has never answered adds nothing.
    pub async fn within<F: Future>(
        &self,
        patience: Duration,
        trips: u32,
        work: F,
    ) -> Option<F::Output> {
        let (began, mut work) = (Instant::now(), pin!(work));
        let mut ends_at = began + patience;
        loop {
            if let Ok(done) = timeout_at(ends_at, &mut work).await {
                return Some(done);
            }
            ends_at = began + patience + trips * self.0.router.trip();
            if ends_at <= Instant::now() {
                return None;
            }
        }
    }

    /// Does `work`, unless it goes on for a whole `patience` in which no queue of reads has advanced.
    pub async fn patiently<F: Future>(&self, patience: Duration, work: F) -> Option<F::Output> {
        let mut work = pin!(work);
        loop {
            let advances = self.0.read_progress.advances.load(Relaxed);
            if let Ok(done) = timeout(patience, &mut work).await {
                return Some(done);
            }
            if self.0.read_progress.advances.load(Relaxed) == advances {
                return None;
            }
        }
    }
}
