//! An election must be given as long as its votes take to flush.
//!
//! Raft's timeouts are fixed, and short so that a dead leader is soon replaced. With disks slower
//! than that, every election would be cut short by the next, for as long as they stayed slow.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// After a candidate's own flush comes its voters'. If that took longer than a lease, Raft also has
/// the winner keep silent for three leases, which is at most six flushes more.
const FLUSHES: u32 = 8;
/// Or one flush that hung would keep its replica from standing for hours.
const LONGEST: Duration = Duration::from_secs(15);

/// Until when this replica asks for no pre-vote, and so starts no election. To Raft that is no more
/// than lost messages.
#[derive(Clone, Default)]
pub struct Patience(Arc<Mutex<Option<Instant>>>);

impl Patience {
    /// A vote has reached the disk, on which it set out at `started`.
    pub fn handle_vote(&self, started: Instant) {
        *self.0.lock() = Some(Instant::now() + (FLUSHES * started.elapsed()).min(LONGEST));
    }

    pub fn is_waiting(&self) -> bool {
        self.0.lock().is_some_and(|until| Instant::now() < until)
    }
}
