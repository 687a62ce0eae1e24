//! The one clock that all of a run's processes read.

use std::ops::Add;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Microseconds since the driver started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment(pub u64);

impl Moment {
    /// Zero if `earlier` is not.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Moment {
    type Output = Self;

    fn add(self, span: Duration) -> Self {
        Self(self.0 + span.as_micros() as u64)
    }
}

/// This machine's monotonic clock, set by the driver's. Wall clocks play no part, so a test may skew
/// them. Setting it sets all its clones.
#[derive(Clone, Debug)]
pub struct Clock {
    origin: Instant,
    at_origin_us: Arc<AtomicI64>,
    latest_us: Arc<AtomicU64>,
}

impl Clock {
    /// A clock that reads 0 now.
    pub fn start() -> Self {
        Self { origin: Instant::now(), at_origin_us: Arc::default(), latest_us: Arc::default() }
    }

    /// Makes it the clock that read `moment` at `instant`, and tells how far that moved it.
    pub fn set(&self, instant: Instant, moment: Moment) -> Duration {
        let at_origin_us = moment.0 as i64 - self.elapsed_us(instant);
        let before_us = self.at_origin_us.swap(at_origin_us, Ordering::Relaxed);
        Duration::from_micros(before_us.abs_diff(at_origin_us))
    }

    /// A clock that has been set back stands still, or a history would show its lines out of order.
    pub fn now(&self) -> Moment {
        let Moment(now_us) = self.at(Instant::now());
        Moment(self.latest_us.fetch_max(now_us, Ordering::Relaxed).max(now_us))
    }

    pub fn at(&self, instant: Instant) -> Moment {
        Moment((self.at_origin_us.load(Ordering::Relaxed) + self.elapsed_us(instant)).max(0) as u64)
    }

    /// Returns at once if `moment` has passed, where a timer would wait for its next millisecond.
    pub async fn sleep_until(&self, moment: Moment) {
        let wait = moment.since(self.now());
        if !wait.is_zero() {
            tokio::time::sleep(wait).await;
        }
    }

    fn elapsed_us(&self, instant: Instant) -> i64 {
        instant.saturating_duration_since(self.origin).as_micros() as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_is_set_back_does_not_run_backwards() {
        let clock = Clock::start();
        clock.set(Instant::now(), Moment(3_600_000_000));
        let before = clock.now();
        clock.set(Instant::now(), Moment(0));
        assert_eq!(clock.now(), before);
    }
}
