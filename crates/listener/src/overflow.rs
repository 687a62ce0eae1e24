//! Counts and logs what this process's ports give up for want of memory.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The least time between two warnings of one kind. A flood would otherwise fill the log.
const WARNING_PAUSE: Duration = Duration::from_secs(10);

pub(crate) static EVICTIONS: Overflow = Overflow::new("closed a connection");
pub(crate) static DISPLACEMENTS: Overflow = Overflow::new("turned a request down");

/// How many connections have been closed because their port was full.
pub fn evicted_connections() -> u64 {
    EVICTIONS.tally.lock().total
}

/// How many requests have been turned down because their [budget](crate::RequestBudget) was full.
pub fn displaced_requests() -> u64 {
    DISPLACEMENTS.tally.lock().total
}

pub(crate) struct Overflow {
    consequence: &'static str,
    tally: Mutex<Tally>,
}

struct Tally {
    total: u64,
    warned_at: Option<Instant>,
}

impl Overflow {
    const fn new(consequence: &'static str) -> Self {
        Self { consequence, tally: Mutex::new(Tally { total: 0, warned_at: None }) }
    }

    pub fn count(&self) {
        let mut tally = self.tally.lock();
        tally.total += 1;
        if tally.warned_at.is_none_or(|at| at.elapsed() >= WARNING_PAUSE) {
            tally.warned_at = Some(Instant::now());
            tracing::warn!(total = tally.total, "a port is full, and has {}", self.consequence);
        }
    }
}
