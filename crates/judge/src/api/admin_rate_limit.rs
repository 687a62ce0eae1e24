//! How often a replica does what the operator's dear calls ask. Any replica's key file can make them,
//! so they are spaced out. A call waits for its turn, and is never refused here.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use crate::Position;
use crate::halt::Halt;
use crate::state::Machine;

/// A new leader keeps the lead for this long, which is several times what it takes to start the clock.
const LEAST_LEADER_TERM: Duration = Duration::from_secs(3);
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

pub(crate) struct AdminRateLimit {
    hashes: Pace,
    hashes_ordered: AtomicU64,
    /// How many were ordered before the last one, and its entry. The lock is held while one is ordered.
    last_hash: Arc<tokio::sync::Mutex<Option<(u64, Position)>>>,
    leader_term_ends_at: Mutex<Instant>,
}

impl AdminRateLimit {
    pub fn new() -> Self {
        Self {
            hashes: Pace::new(HASH_PAUSE),
            hashes_ordered: 0.into(),
            last_hash: Arc::default(),
            leader_term_ends_at: Instant::now().into(),
        }
    }

    /// A leader has said that it gives way.
    pub fn handle_succession(&self) {
        *self.leader_term_ends_at.lock() = Instant::now() + LEAST_LEADER_TERM;
    }

    pub async fn wait_to_hand_over(&self) {
        let ends_at = || *self.leader_term_ends_at.lock();
        while ends_at() > Instant::now() {
            sleep_until(ends_at()).await;
        }
    }

    /// The entry of a hash that is ordered after this call began, if need be by `order`. All who are
    /// waiting then share it, so no number of callers keeps another waiting for more than two turns.
    pub async fn share_hash(
        self: &Arc<Self>,
        machine: Arc<Machine>,
        halt: &Halt,
        order: impl Future<Output = io::Result<Position>> + Send + 'static,
    ) -> io::Result<Position> {
        let ordered = self.hashes_ordered.load(Relaxed);
        let mut last = self.last_hash.clone().lock_owned().await;
        if let Some((_, entry)) = last.filter(|&(number, _)| number >= ordered) {
            return Ok(entry);
        }
        let (pacing, (done, entry)) = (self.clone(), oneshot::channel());
        // A task, or callers who hung up in their turns would waste them.
        halt.spawn(async move {
            pacing.wait_to_hash(&machine).await;
            let number = pacing.hashes_ordered.fetch_add(1, Relaxed);
            let _ = done.send(order.await.inspect(|&entry| *last = Some((number, entry))));
        });
        entry.await.map_err(io::Error::other)?
    }

    pub async fn wait_to_hash(&self, machine: &Machine) {
        let mut hashes = machine.hashes();
        let has_room = hashes.wait_for(|hashes| {
            hashes.snapshots.values().filter(|it| it.is_none()).count() < HASHES_AT_ONCE
        });
        self.hashes.turn(async { drop(has_room.await) }).await;
    }
}
