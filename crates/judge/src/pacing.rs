//! How often a replica does what the operator's dear calls ask. Any replica's key file can make them,
//! so they are spaced out. A call waits for its turn, and is never refused here.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::state::Machine;

/// A new leader keeps the lead for this long, which is several times what it takes to start the clock.
const LEAST_REIGN: Duration = Duration::from_secs(3);
/// Each hash costs every replica a checkpoint, and a reading of its whole state.
const HASH_PAUSE: Duration = Duration::from_secs(1);
/// One may be the judge's own, which must not keep the operator waiting.
const HASHES_AT_ONCE: usize = 2;

/// Turns at a fixed rate, in order of arrival.
pub(crate) struct Pace {
    pause: Duration,
    next_at: tokio::sync::Mutex<Instant>,
}

impl Pace {
    pub fn new(pause: Duration) -> Self {
        Self { pause, next_at: Instant::now().into() }
    }

    /// Waits for a turn, and then for `condition` while the others go on waiting.
    pub async fn turn(&self, condition: impl Future<Output = ()>) {
        let mut next_at = self.next_at.lock().await;
        if *next_at > Instant::now() {
            sleep_until(*next_at).await;
        }
        condition.await;
        *next_at = Instant::now() + self.pause;
    }
}

pub(crate) struct Pacing {
    hashes: Pace,
    reign_ends_at: Mutex<Instant>,
}

impl Pacing {
    pub fn new() -> Self {
        Self { hashes: Pace::new(HASH_PAUSE), reign_ends_at: Instant::now().into() }
    }

    /// A leader has said that it gives way.
    pub fn handle_succession(&self) {
        *self.reign_ends_at.lock() = Instant::now() + LEAST_REIGN;
    }

    pub async fn wait_to_hand_over(&self) {
        let ends_at = || *self.reign_ends_at.lock();
        while ends_at() > Instant::now() {
            sleep_until(ends_at()).await;
        }
    }

    pub async fn wait_to_hash(&self, machine: &Machine) {
        let mut hashes = machine.hashes();
        let has_room = hashes.wait_for(|hashes| {
            hashes.snapshots.values().filter(|it| it.is_none()).count() < HASHES_AT_ONCE
        });
        self.hashes.turn(async { drop(has_room.await) }).await;
    }
}
