//! When old entries are purged from the log.
//!
//! Nothing is purged after the [anchor](crate::host::Anchor), so the leader has a new one made in time.
//!
//! Nothing is purged that a follower is being sent. So one that hangs, or is too slow, must lose its hold
//! on the log, or its leader's disk would fill, and then the next leader's.

use std::future::pending;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::encode;
use tollgate_wire::{Backoff, REPLICAS};

use super::catch_ups::CatchUps;
use super::convert::log_id;
use super::handle::Raft;
use super::types::Commands;
use crate::ReplicaId;
use crate::halt::Halt;
use crate::host::LogDisk;
use crate::state::{Command, ENTRY_OVERHEAD_BYTES, Machine};

/// Time for Raft to go from a snapshot to the entries after it, which it then keeps by itself.
const KEPT_AFTER: Duration = Duration::from_secs(2);
/// How long a follower may at first go without taking a part of its snapshot. The whole transfer
/// may take any time.
const STALLED_TRANSFER: Duration = Duration::from_secs(20);
/// A stalled transfer keeps the log only this long if a whole retention's worth of log is written meanwhile.
const COSTLY_STALL: Duration = Duration::from_secs(1);
/// The most that a follower gains by having paused in its last snapshot.
const LONGEST_GRACE: Duration = Duration::from_secs(60);
/// The range of the pause after a failed snapshot, which doubles with each failure.
const FIRST_BACKOFF: Duration = Duration::from_millis(250);
const LONGEST_BACKOFF: Duration = Duration::from_secs(8);
/// All replicas make a checkpoint together after this much log, which is eight of their own.
const ANCHOR_BYTES: u64 = 64 << 20;
/// However short the log is kept, they do so no more often than this.
const ANCHOR_PAUSE: Duration = Duration::from_millis(500);
/// How long Raft has to note a checkpoint before it is asked again.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(1);

/// The indexes of the snapshots that are being sent.
///
/// Raft purges whatever follows a snapshot while it is on its way. One that took longer to send than
/// the log is kept would be out of date on arrival, and so would the next, for ever.
#[derive(Clone, Default)]
pub struct Transfers {
    indexes: Arc<Mutex<Vec<Weak<u64>>>>,
    wanted: watch::Sender<Purge>,
    /// The longest pause that each follower came out of in its last snapshot. The install is one.
    longest_pauses: Arc<Mutex<[Duration; REPLICAS]>>,
    /// How often each follower has run out of time since its last install. Each doubles the time.
    ///
    /// A slow disk is as slow at the next try, and looks like a hung one until it has finished.
    stalls: Arc<Mutex<[u32; REPLICAS]>>,
    /// The pause after each follower's last snapshot.
    backoffs: Arc<Mutex<[Option<Backoff>; REPLICAS]>>,
    /// A follower needs rows that its peers have hashed.
    pub hash_wanted: Arc<Notify>,
    pub catch_ups: CatchUps,
}

/// How far a snapshot has gone.
#[derive(Clone, Copy)]
pub struct Progress {
    moved_at: Instant,
    longest_pause: Duration,
    is_sent: bool,
}

impl Progress {
    pub fn begin() -> Self {
        Self { moved_at: Instant::now(), longest_pause: Duration::ZERO, is_sent: false }
    }

    /// The follower has taken a part, or has installed them all.
    pub fn handle_move(&mut self, is_sent: bool) {
        let longest_pause = self.longest_pause.max(self.moved_at.elapsed());
        *self = Self { moved_at: Instant::now(), longest_pause, is_sent };
    }
}

/// The purge that the retention calls for.
#[derive(Clone, Copy, Default)]
struct Purge {
    last: u64,
    /// How many entries that leaves.
    kept: u64,
}

impl Transfers {
    /// Keeps the entries after `index` until the result is dropped.
    pub fn keep(&self, index: u64) -> Arc<u64> {
        let kept = Arc::new(index);
        self.indexes.lock().push(Arc::downgrade(&kept));
        kept
    }

    /// Runs `transfer`, and keeps the entries that it needs until it stalls. It goes on without them, since
    /// only a pause that has ended tells a slow follower from a hung one. Returns None if the follower
    /// takes no part for too long.
    pub async fn keep_during<T>(
        &self,
        follower: ReplicaId,
        kept: Arc<u64>,
        halt: &Halt,
        progress: watch::Receiver<Progress>,
        transfer: impl Future<Output = T>,
    ) -> Option<T> {
        let limit = STALLED_TRANSFER * 2u32.saturating_pow(self.stalls.lock()[follower as usize]);
        let grace = LONGEST_GRACE.min(2 * self.longest_pauses.lock()[follower as usize]);
        let mut kept = Some(kept);
        let release = async {
            self.stall(progress.clone(), limit, grace).await;
            kept = None;
            pending().await
        };
        let silence = async {
            let mut progress = progress.clone();
            while let Ok(Ok(())) = timeout(limit, progress.changed()).await {}
            // To begin again would not hasten an install.
            if progress.borrow().is_sent {
                pending().await
            }
            self.stalls.lock()[follower as usize] += 1;
        };
        let outcome = tokio::select! {
            biased;
            outcome = transfer => Some(outcome),
            () = silence => None,
            never = release => never,
        };
        self.longest_pauses.lock()[follower as usize] = progress.borrow().longest_pause;
        let outcome = outcome?;
        halt.spawn(async move {
            sleep(KEPT_AFTER).await;
            drop(kept);
        });
        Some(outcome)
    }

    /// How long to wait before another snapshot. Each has every replica read its whole state.
    pub fn backoff_after(&self, follower: ReplicaId, is_installed: bool) -> Duration {
        let backoff = &mut self.backoffs.lock()[follower as usize];
        if is_installed {
            *backoff = None;
            self.stalls.lock()[follower as usize] = 0;
            return Duration::ZERO;
        }
        backoff.get_or_insert(Backoff::new(FIRST_BACKOFF, LONGEST_BACKOFF)).next_wait()
    }

    /// Whether the last snapshot for `follower` failed.
    pub fn has_failed(&self, follower: ReplicaId) -> bool {
        self.backoffs.lock()[follower as usize].is_some()
    }

    /// Ends `grace` after a pause has lasted for `limit`, or for a whole retention's worth of log.
    async fn stall(
        &self,
        mut progress: watch::Receiver<Progress>,
        limit: Duration,
        grace: Duration,
    ) {
        let mut wanted = self.wanted.subscribe();
        loop {
            let began = wanted.borrow().last;
            let outgrown = async {
                sleep(COSTLY_STALL).await;
                let _ = wanted.wait_for(|purge| purge.last > began + purge.kept).await;
            };
            tokio::select! {
                biased;
                Ok(()) = progress.changed() => {}
                () = timeout(limit, outgrown).then(|_| sleep(grace)) => return,
            }
        }
    }

    /// Ends once a follower, which has stored the log up to `stored`, has fallen a whole retention
    /// further behind the purge point. One that starts far behind, as after a long transfer, need
    /// only keep pace.
    pub fn left_behind(&self, stored: Arc<AtomicU64>) -> impl Future<Output = ()> + use<> {
        let mut wanted = self.wanted.subscribe();
        let mut least_held = wanted.borrow_and_update().last;
        async move {
            while wanted.changed().await.is_ok() {
                let Purge { last, kept } = *wanted.borrow_and_update();
                let held = last.saturating_sub(stored.load(Relaxed));
                least_held = least_held.min(held);
                if held > least_held + kept {
                    return;
                }
            }
        }
    }

    fn oldest(&self) -> Option<u64> {
        let mut indexes = self.indexes.lock();
        indexes.retain(|index| index.strong_count() > 0);
        indexes.iter().filter_map(Weak::upgrade).map(|index| *index).min()
    }
}

/// Has every replica make a checkpoint at one entry, often enough to keep the anchor within the
/// retention. Such a one is saved all at once, so a storm puts it off for as long as that allows.
/// So does this replica's own checkpoint: a storm brings every replica to one at about the same time,
/// and they would all apply nothing until they had written it.
pub async fn order_checkpoints(raft: Raft, machine: Arc<Machine>, retention_bytes: u64) {
    // The last eighth is for the entries that come while replicas compare the checkpoint.
    let most_bytes = retention_bytes / 8 * 7;
    let mut progress = machine.progress();
    while progress.changed().await.is_ok() {
        let bytes = machine.unanchored_bytes();
        let is_cheap = machine.is_calm() && !machine.is_checkpointing();
        if bytes >= most_bytes || (bytes >= ANCHOR_BYTES && is_cheap) {
            // A follower's Raft refuses it.
            let _ = raft.client_write(Commands::new(encode(&Command::Checkpoint).into())).await;
            sleep(ANCHOR_PAUSE).await;
        }
    }
}

/// After each checkpoint or new anchor, purges what a peer would have to be `retention_bytes` behind to need.
pub async fn compact(
    raft: Raft,
    disk: Arc<dyn LogDisk>,
    machine: Arc<Machine>,
    transfers: Transfers,
    retention_bytes: u64,
) {
    let (mut checkpoints, mut anchoring) = (machine.checkpoints(), machine.anchoring());
    loop {
        tokio::select! {
            biased;
            _ = checkpoints.changed() => {}
            _ = anchoring.changed() => {}
        }
        let anchor = anchoring.borrow_and_update().index();
        let checkpoint = Some(log_id(*checkpoints.borrow_and_update()));
        // Raft purges only what it knows a snapshot to cover, and any checkpoint can serve as one.
        let mut known = raft.watch_snapshot_progress();
        // Raft drops the request if it is building a snapshot, which may be of the checkpoint before.
        loop {
            if raft.trigger().snapshot().await.is_err() {
                return;
            }
            match timeout(SNAPSHOT_PATIENCE, known.wait_until_ge(&checkpoint)).await {
                Ok(Ok(_)) => break,
                Ok(Err(_)) => return,
                Err(_) => {}
            }
        }
        if let Some(purge @ Purge { last, .. }) = due_purge(&*disk, retention_bytes) {
            let needed = transfers.oldest().unwrap_or(last).min(anchor);
            let _ = raft.trigger().purge_log(last.min(needed)).await;
            transfers.wanted.send_replace(purge);
        }
    }
}

/// Assumes that all entries are of one size. That is wrong just after a burst, and the next purge
/// makes up for it.
fn due_purge(disk: &dyn LogDisk, retention_bytes: u64) -> Option<Purge> {
    let state = disk.state();
    let (last, entries) = (state.last.index, state.last.index - state.purged.index);
    let mean_weight = disk.size_bytes().checked_div(entries)? + ENTRY_OVERHEAD_BYTES as u64;
    let kept = retention_bytes / mean_weight;
    (kept < entries).then(|| Purge { last: last - kept, kept })
}

#[tokio::test]
async fn raft_learns_of_a_checkpoint_that_is_made_while_it_is_noting_the_one_before() {
    let directory = tempfile::tempdir().unwrap();
    let judge = crate::LocalJudge::start(directory.path(), <_>::default(), <_>::default()).unwrap();
    // The lead may move meanwhile.
    let (leader, held, checkpoint) = loop {
        let leader = judge.replica(judge.ready().await).unwrap();
        let held = super::applier::BUILDS.write().await;
        leader.raft.trigger().snapshot().await.unwrap();
        let checkpoint = Commands::new(encode(&Command::Checkpoint).into());
        match leader.raft.client_write(checkpoint).await {
            Ok(written) => break (leader, held, written.log_id),
            Err(error) => assert!(error.api_error().is_some(), "{error}"),
        }
    };
    // The anchor moves only after peers have compared the checkpoint, so Raft has been asked about it by then.
    leader.machine.anchoring().wait_for(|it| it.index() >= checkpoint.index).await.unwrap();
    drop(held);
    let mut known = leader.raft.watch_snapshot_progress();
    let noted = timeout(60 * SNAPSHOT_PATIENCE, known.wait_until_ge(&Some(checkpoint))).await;
    noted.expect("Raft has dropped the request, and will purge nothing more").unwrap();
}
