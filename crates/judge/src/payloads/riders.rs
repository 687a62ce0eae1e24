//! The short payloads of the leader's latest entries, which *ride* with each append of those.

use std::collections::VecDeque;

use super::disk::Held;
use crate::Position;

/// A follower that is further behind fetches the payloads.
const MAX_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Riders {
    /// In ascending order, since each leader's term is higher than the last.
    entries: VecDeque<(Position, Held)>,
    bytes: usize,
}

impl Riders {
    pub fn insert(&mut self, entry: Position, riders: Held) {
        self.bytes += riders.rider_bytes();
        self.entries.push_back((entry, riders));
        while self.bytes > MAX_BYTES {
            self.bytes -= self.entries.pop_front().map_or(0, |(_, it)| it.rider_bytes());
        }
    }

    pub fn of(&self, entry: Position) -> Held {
        let place = self.entries.binary_search_by_key(&entry, |&(position, _)| position);
        place.map(|place| self.entries[place].1.clone()).unwrap_or_default()
    }
}
