//! Every reading of a clock, in microseconds rounded up to two significant digits.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tollgate_meter::LIMIT_NS;

/// The first hundred are a microsecond wide. After them each decade has this many, so that one bucket
/// ends at exactly 1 ms.
const PER_DECADE: usize = 90;
/// The last holds all that is over 99 s.
const BUCKETS: usize = 101 + 6 * PER_DECADE;

/// Counts readings in buckets, without a lock.
pub struct Histogram {
    buckets: [AtomicU64; BUCKETS],
    max_us: AtomicU64,
    total_ns: AtomicU64,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Summary {
    pub count: u64,
    /// How many were over 1 ms.
    pub slow: u64,
    pub total_us: u64,
    pub p50_us: u64,
    pub p9999_us: u64,
    pub max_us: u64,
}

impl Default for Histogram {
    fn default() -> Self {
        let zero = AtomicU64::default;
        Self { buckets: std::array::from_fn(|_| zero()), max_us: zero(), total_ns: zero() }
    }
}

impl Histogram {
    /// Counts one reading.
    pub fn record(&self, reading: Duration) {
        let us = (reading.as_nanos() as u64).div_ceil(1000);
        if us > self.max_us.load(Relaxed) {
            self.max_us.fetch_max(us, Relaxed);
        }
        self.buckets[bucket(us)].fetch_add(1, Relaxed);
    }

    /// Adds to the total. It is apart from [`record`](Self::record) so that it can be done for many at once.
    pub fn add_time(&self, time: Duration) {
        self.total_ns.fetch_add(time.as_nanos() as u64, Relaxed);
    }

    /// The count, total and quantiles so far.
    pub fn summary(&self) -> Summary {
        let counts = self.buckets.each_ref().map(|count| count.load(Relaxed));
        let (count, max_us): (u64, _) = (counts.iter().sum(), self.max_us.load(Relaxed));
        // The least bound that no more than `allowed` readings are over.
        let percentile = |allowed: u64| {
            let mut over = count;
            let is_enough = |within: &u64| {
                over -= within;
                over <= allowed
            };
            counts.iter().position(is_enough).map_or(max_us, bound_us).min(max_us)
        };
        Summary {
            count,
            slow: counts[bucket(LIMIT_NS / 1000) + 1..].iter().sum(),
            total_us: self.total_ns.load(Relaxed) / 1000,
            p50_us: percentile(count / 2),
            p9999_us: percentile(count / 10_000),
            max_us,
        }
    }
}

fn bucket(mut us: u64) -> usize {
    let mut decades = 0;
    while us > 100 {
        (us, decades) = (us.div_ceil(10), decades + 1);
    }
    (decades * PER_DECADE + us as usize).min(BUCKETS - 1)
}

/// The most that a bucket holds.
fn bound_us(bucket: usize) -> u64 {
    let decades = bucket.saturating_sub(11) / PER_DECADE;
    (bucket - decades * PER_DECADE) as u64 * 10u64.pow(decades as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reading_is_rounded_up_by_less_than_a_tenth() {
        for us in 0..200_000 {
            assert!((us..=us + us / 10).contains(&bound_us(bucket(us))), "{us}");
        }
    }

    #[test]
    fn one_reading_in_ten_thousand_may_be_over_the_highest_percentile() {
        let (histogram, limit) = (Histogram::default(), Duration::from_millis(1));
        (0..9_999).for_each(|_| histogram.record(limit));
        let slow_once_more = || {
            histogram.record(limit + Duration::from_nanos(1));
            let Summary { slow, p50_us, p9999_us, max_us, .. } = histogram.summary();
            [slow, p50_us, p9999_us, max_us]
        };
        assert_eq!(slow_once_more(), [1, 1000, 1000, 1001]);
        assert_eq!(slow_once_more(), [2, 1000, 1001, 1001]);
    }
}
