//! How long to wait before trying again.

use std::time::Duration;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

/// Exponential backoff: each wait is twice the last, up to a limit.
///
/// It reads no clock, and its jitter follows from a seed, so a simulated run repeats exactly.
#[derive(Debug)]
pub struct Backoff {
    first: Duration,
    longest: Duration,
    current: Duration,
    jitter: Option<Box<Jitter>>,
}

impl Backoff {
    /// Waits that grow from `first` to `longest`, without jitter.
    pub fn new(first: Duration, longest: Duration) -> Self {
        Self { first, longest, current: first, jitter: None }
    }

    /// The same with each wait [jittered](Jitter), for when many callers may fail together.
    #[must_use]
    pub fn with_jitter(self, seed: u64) -> Self {
        Self { jitter: Some(Jitter::new(seed).into()), ..self }
    }

    /// The wait after this failure. The next one is longer.
    pub fn next_wait(&mut self) -> Duration {
        let wait = self.wait();
        self.lengthen();
        wait
    }

    /// The present wait.
    pub fn wait(&mut self) -> Duration {
        self.jitter.as_mut().map_or(self.current, |jitter| jitter.around(self.current))
    }

    /// Doubles the wait, within the limit.
    pub fn lengthen(&mut self) {
        self.current = self.current.saturating_mul(2).min(self.longest);
    }

    /// Raises the wait to `least`, within the limit.
    pub fn lengthen_to(&mut self, least: Duration) {
        self.current = self.current.max(least.min(self.longest));
    }

    /// Goes back to the first wait, after a success.
    pub fn reset(&mut self) {
        self.current = self.first;
    }
}

/// Spreads waits out. Without it, all who lost a replica together would come back together.
#[derive(Debug)]
pub struct Jitter(ChaCha8Rng);

impl Jitter {
    /// The same seed gives the same waits.
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    /// Between a half and three halves of `wait`.
    pub fn around(&mut self, wait: Duration) -> Duration {
        wait.mul_f64(self.factor())
    }

    /// Between a half and three halves.
    pub fn factor(&mut self) -> f64 {
        self.0.random_range(0.5..1.5)
    }

    /// A seed for an independent [`Jitter`].
    pub fn seed(&mut self) -> u64 {
        self.0.random()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn waits_double_up_to_the_limit_and_start_again_after_a_success() {
        let mut backoff = Backoff::new(SECOND, 5 * SECOND);
        assert_eq!([(); 5].map(|()| backoff.next_wait().as_secs()), [1, 2, 4, 5, 5]);
        backoff.reset();
        assert_eq!(backoff.wait(), SECOND);
        for (least, wait) in [(3, 3), (2, 3), (9, 5)] {
            backoff.lengthen_to(least * SECOND);
            assert_eq!(backoff.wait(), wait * SECOND);
        }
    }

    #[test]
    fn jittered_waits_stay_within_a_half_and_follow_from_the_seed() {
        let waits = |seed| {
            let mut backoff = Backoff::new(SECOND, SECOND).with_jitter(seed);
            [(); 100].map(|()| backoff.next_wait())
        };
        assert!(waits(1).iter().all(|wait| (SECOND / 2..=SECOND * 3 / 2).contains(wait)));
        assert_eq!(waits(1), waits(1));
        assert_ne!(waits(1), waits(2));
    }
}
