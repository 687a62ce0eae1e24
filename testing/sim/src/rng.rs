//! Draws from the run's seed.

use std::ops::RangeInclusive;

use parking_lot::Mutex;
use tollgate_adversary::Rng;

/// One stream of draws. Each purpose has its own, so that a change in how many messages the system
/// sends leaves a seed's purchases and faults as they were.
pub struct SharedRng(Mutex<Rng>);

impl SharedRng {
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self(Rng::new(seed, &[purpose.as_bytes()]).into())
    }

    pub fn bytes<const N: usize>(&self) -> [u8; N] {
        self.0.lock().bytes()
    }

    pub fn number(&self) -> u64 {
        u64::from_le_bytes(self.bytes())
    }

    pub fn within(&self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.number() % (range.end() - range.start() + 1)
    }

    pub fn one_in(&self, odds: u64) -> bool {
        self.number().is_multiple_of(odds)
    }

    pub fn choose<T: Copy>(&self, choices: &[T]) -> T {
        self.0.lock().choose(choices)
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        for last in 1..items.len() {
            items.swap(last, self.within(0..=last as u64) as usize);
        }
    }

    /// At least one of `choices`. A run that draws from only a few goes deeper into each.
    pub fn some_of<T: Copy>(&self, choices: &[T]) -> Vec<T> {
        let mut chosen = choices.to_vec();
        self.shuffle(&mut chosen);
        chosen.truncate(self.within(1..=choices.len() as u64) as usize);
        chosen
    }
}
