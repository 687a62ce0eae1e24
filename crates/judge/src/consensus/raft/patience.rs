//! An election must be given as long as its votes take to flush.
//!
//! Raft's timeouts are fixed, and short so that a dead leader is soon replaced. With disks slower
//! than that, every election would be cut short by the next, for as long as they stayed slow.
//!
//! One slow flush does not show that the disk is still slow. It may have mended, or the process may
//! have been paused. So a replica that waits with no leader keeps timing its disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::halt::Halt;
use crate::host::{LogDisk, Vote};

/// After a candidate's own flush comes its voters'. If that took longer than a lease, Raft also has
/// the winner keep silent for three leases, which is at most six flushes more.
const FLUSHES: u32 = 8;
/// Or one flush that hung would keep its replica from standing for hours.
const LONGEST: Duration = Duration::from_secs(15);

/// Until when this replica asks for no pre-vote, and so starts no election. To Raft that is no more
/// than lost messages.
#[derive(Clone)]
pub struct Patience {
    disk: Arc<dyn LogDisk>,
    halt: Halt,
    wait: Arc<Mutex<Wait>>,
    /// Held for each write of the vote, so that a copy never follows a later one.
    writing: Arc<Mutex<()>>,
}

#[derive(Default)]
struct Wait {
    until: Option<Instant>,
    is_timing_disk: bool,
}

impl Patience {
    pub fn new(disk: Arc<dyn LogDisk>, halt: Halt) -> Self {
        Self { disk, halt, wait: Arc::default(), writing: Arc::default() }
    }

    /// Writes `vote`, and does not flush it.
    pub fn save_vote(&self, vote: Vote) -> io::Result<()> {
        let _writing = self.writing.lock();
        self.disk.save_vote(vote)
    }

    /// A vote has reached the disk, on which it set out at `started`.
    pub fn handle_vote(&self, started: Instant) {
        self.wait.lock().until = Some(end_of_wait(started));
    }

    /// Whether Raft may start the election that it wants. If not, the disk is timed again meanwhile.
    pub fn admits_election(&self) -> bool {
        let mut wait = self.wait.lock();
        let is_over = wait.until.is_none_or(|until| until <= Instant::now());
        if !is_over && !std::mem::replace(&mut wait.is_timing_disk, true) {
            self.halt.spawn(self.clone().time_disk());
        }
        is_over
    }

    /// Shortens the wait to what a vote would call for now. A flush with nothing to write may be
    /// quick on any disk, so the vote is written again.
    async fn time_disk(self) {
        let started = Instant::now();
        if self.halt.disk(self.copy_vote()).is_ok()
            && self.halt.disk(self.disk.sync().await).is_ok()
        {
            let mut wait = self.wait.lock();
            wait.until = wait.until.min(Some(end_of_wait(started)));
            wait.is_timing_disk = false;
        }
    }

    fn copy_vote(&self) -> io::Result<()> {
        let _writing = self.writing.lock();
        self.disk.state().vote.map_or(Ok(()), |vote| self.disk.save_vote(vote))
    }
}

/// For a flush that began at `started`, and has just ended.
fn end_of_wait(started: Instant) -> Instant {
    Instant::now() + (FLUSHES * started.elapsed()).min(LONGEST)
}
