//! Running totals, for metrics and reports.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tollgate_protocol::TrafficClass;

/// What a client has sent since it was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Batches sent, counting every attempt.
    pub batches: u64,
    /// Those that were given up on and sent again, because of a failover.
    pub unanswered: u64,
    busy: [u64; TrafficClass::ALL.len()],
}

impl Stats {
    /// How often a transaction in `class` was refused as busy, and then tried again.
    pub fn busy(&self, class: TrafficClass) -> u64 {
        self.busy[class as usize]
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    batches: AtomicU64,
    unanswered: AtomicU64,
    busy: [AtomicU64; TrafficClass::ALL.len()],
}

impl Counters {
    pub(crate) fn count_batch(&self) {
        self.batches.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_unanswered(&self) {
        self.unanswered.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_busy(&self, class: TrafficClass, transactions: usize) {
        self.busy[class as usize].fetch_add(transactions as u64, Relaxed);
    }

    pub(crate) fn read(&self) -> Stats {
        Stats {
            batches: self.batches.load(Relaxed),
            unanswered: self.unanswered.load(Relaxed),
            busy: self.busy.each_ref().map(|count| count.load(Relaxed)),
        }
    }
}
