//! Finds a leader whose flush of payloads hangs while its log goes on.
//!
//! Such a leader commits ticks and moves, so nothing else finds it unfit. But it can propose no claim.
//! It hands over and does not fall silent, so that the games still have a leader if every disk is like that.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::transfer::LeaderTransfer;
use crate::consensus::raft;
use crate::payloads::Payloads;

const STEP: Duration = Duration::from_millis(250);
/// For how many steps a flush may hang. A step counts only if an entry was committed in it, so neither a
/// process that was paused nor a disk that is slow in everything is blamed.
const LEAST_PATIENCE: u32 = 8;
/// Patience doubles with each try, so that five slow disks stop passing the lead around. It is back to the
/// least once no flush has hung for this long.
const FORGET_AFTER: Duration = Duration::from_secs(300);

/// Hands the lead over whenever that happens. It never returns.
pub async fn watch_for_hung_flush(own: LeaderTransfer, payloads: Arc<Payloads>) {
    let mut patience = LEAST_PATIENCE;
    let mut hung_steps = 0;
    let mut hung_at = Instant::now();
    loop {
        let awaited = payloads.awaited_flush();
        let committed = raft::committed(&own.raft);
        sleep(STEP).await;
        if awaited.is_none() || payloads.awaited_flush() != awaited {
            hung_steps = 0;
        } else if raft::committed(&own.raft) > committed {
            hung_steps += 1;
        }
        if hung_steps >= LEAST_PATIENCE {
            hung_at = Instant::now();
        } else if hung_at.elapsed() > FORGET_AFTER {
            patience = LEAST_PATIENCE;
        }
        if hung_steps >= patience && own.raft.is_leader() {
            tracing::warn!("a flush of payloads hangs, so this replica hands over; check the disk");
            // If it fails, it is tried again once the flush has hung for twice as long.
            let _ = own.hand_over(None).await;
            patience = patience.saturating_mul(2);
        }
    }
}
