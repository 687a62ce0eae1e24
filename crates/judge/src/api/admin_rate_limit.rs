//! Limits how often the lead can be transferred and the state hashed. Any replica's key file can
//! ask for those, and both are expensive. A call waits for its turn, and is never refused here.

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
const MIN_LEADER_TERM: Duration = Duration::from_secs(3);
/// The least time between two hashes. Each makes every replica checkpoint and read its whole state.
const HASH_PAUSE: Duration = Duration::from_secs(1);
/// One hash may be for a snapshot, and that must not keep the operator waiting.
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
    /// The last hash's serial number and entry. The lock is held while a hash is being ordered.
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

    /// A leader has announced that it is transferring the lead.
    pub fn handle_succession(&self) {
        *self.leader_term_ends_at.lock() = Instant::now() + MIN_LEADER_TERM;
    }

    pub async fn wait_to_hand_over(&self) {
        let ends_at = || *self.leader_term_ends_at.lock();
        while ends_at() > Instant::now() {
            sleep_until(ends_at()).await;
        }
    }

    /// The entry of a hash that was ordered after this call began, by `order` if no other caller
    /// does. All who are waiting share one hash, so nobody waits for more than two turns.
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
        let (limit, (done, entry)) = (self.clone(), oneshot::channel());
        // This runs as a task, or a caller that hung up during its turn would waste the turn.
        halt.spawn(async move {
            limit.wait_to_hash(&machine).await;
            let number = limit.hashes_ordered.fetch_add(1, Relaxed);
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
