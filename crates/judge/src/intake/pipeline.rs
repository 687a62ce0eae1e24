//! How much a leader may have proposed and not yet applied: enough to keep the rules busy for a round
//! trip, and four entries more. The rest waits in the fair queues, where a claim or a tick can
//! overtake it; in the log nothing can.

use std::time::Duration;

use crate::raft::Delays;

/// An entry is closed once it has this much [weight](super::Checked::weight): 2 ms of the rules' time.
pub const ENTRY_WEIGHT: u64 = 384 << 10;
const WEIGHT_PER_US: u64 = 200;
const SPARE_WEIGHT: u64 = 4 * ENTRY_WEIGHT;
const LONGEST_TRIP: Duration = Duration::from_millis(100);

/// Of one reign. It starts narrow.
#[derive(Default)]
pub struct Pipeline {
    quickest_trip: Option<Duration>,
    last_wait: Duration,
}

impl Pipeline {
    /// A starved machine makes for long trips too, but there the rules are not idle meanwhile. So
    /// what entries wait for them, beyond the spare ones' time, is taken off the trip.
    pub fn room(&self) -> u64 {
        let trip = weight_of(self.quickest_trip.unwrap_or_default());
        let queued = weight_of(self.last_wait).saturating_sub(SPARE_WEIGHT);
        SPARE_WEIGHT + trip.min(weight_of(LONGEST_TRIP)).saturating_sub(queued)
    }

    pub fn handle_applied(&mut self, Delays { trip, wait }: Delays) {
        self.quickest_trip = Some(self.quickest_trip.map_or(trip, |quickest| quickest.min(trip)));
        self.last_wait = wait;
    }
}

fn weight_of(time: Duration) -> u64 {
    WEIGHT_PER_US.saturating_mul(time.as_micros() as u64)
}
