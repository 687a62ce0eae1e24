//! Real time, log time, and what a history shows of the one at a moment of the other.

use serde::Deserialize;

/// Microseconds on the driver's clock.
pub type Micros = i64;
/// Milliseconds of log time.
pub type LogTime = i64;

/// From a request to its reply. What the judge did, it did at some moment within.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Span {
    pub sent_us: Micros,
    pub returned_us: Micros,
}

impl Span {
    /// For news that nobody asked for, and that may be of any age.
    pub fn until(returned_us: Micros) -> Self {
        Self { sent_us: Micros::MIN, returned_us }
    }

    pub fn precedes(self, later: Self) -> bool {
        self.returned_us < later.sent_us
    }

    pub fn overlaps(self, other: Self) -> bool {
        !self.precedes(other) && !other.precedes(self)
    }

    pub fn widen(&mut self, error_us: Micros) {
        self.sent_us = self.sent_us.saturating_sub(error_us);
        self.returned_us = self.returned_us.saturating_add(error_us);
    }
}

/// The greatest value among those marked before some point.
pub struct HighWater<P, V>(Vec<(P, V)>);

impl<P: Copy + Ord, V: Copy + Ord> HighWater<P, V> {
    pub fn new(marks: impl IntoIterator<Item = (P, V)>) -> Self {
        let mut marks = Vec::from_iter(marks);
        marks.sort_unstable();
        marks.dedup_by(|later, kept| later.1 <= kept.1);
        Self(marks)
    }

    pub fn before(&self, point: P) -> Option<V> {
        self.0[..self.0.partition_point(|(at, _)| *at < point)].last().map(|(_, value)| *value)
    }

    /// Each point at which it rose, and to what.
    pub fn rises(&self) -> &[(P, V)] {
        &self.0
    }
}
