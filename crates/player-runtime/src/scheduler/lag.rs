//! Whether the workers are too slow for their deadlines.
//!
//! A late move does not show it, since a pause or a cut-off ends the same way. Nor does a low share of the
//! processor, which is harmless for as long as moves find their traces cached. So this keeps the judge's
//! own sum. While a move is owed, time counts against it, and the work that is done counts for it at the
//! declared speed. Time counts only while the process runs, and while the move lacks nothing but a worker.

use tollgate_protocol::{LogTime, Speed, Work};

/// A pause counts for one part in so many of the margin at most, however long it was.
const PAUSES_A_MARGIN: u64 = 3;

/// Time passed, less work done, in microseconds. Only differences mean anything.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reading(i128);

#[derive(Default)]
pub(super) struct Lag {
    /// How far a move may fall behind. None if nobody minds.
    pub margin: Option<Work>,
    /// The latest that was declared.
    pub speed: Speed,
    now: LogTime,
    reading: Reading,
    /// The most work in one move since nothing was owed.
    largest: Work,
}

impl Lag {
    pub fn handle_time(&mut self, now: LogTime, is_idle: bool) {
        let most_us = self.margin.map_or(0, |margin| margin.0 / PAUSES_A_MARGIN);
        self.reading.0 += i128::from(now.since(self.now).saturating_mul(1000).min(most_us));
        self.now = self.now.max(now);
        if is_idle {
            self.largest = Work(0);
        }
    }

    /// A move of so much `work` begins to wait, or is taken. Gives the reading to judge it by.
    pub fn begin(&mut self, work: Work) -> Reading {
        self.largest = self.largest.max(work);
        self.reading
    }

    /// So much `work` has been done, or has ceased to be needed halfway.
    pub fn credit(&mut self, work: Work) {
        self.reading.0 -= i128::from(self.speed.time_for(work).0);
    }

    /// As in a deadline, one move is one thread's, and may have to wait for another as large.
    pub fn is_late(&self, since: Reading) -> bool {
        let behind_us = self.reading.0 - since.0 - 2 * i128::from(self.largest.0);
        self.margin.is_some_and(|margin| behind_us > i128::from(margin.0))
    }
}
