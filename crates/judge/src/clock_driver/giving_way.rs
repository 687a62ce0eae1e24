//! Hands the lead over when only this replica's own port or queue keeps log time from passing.
//!
//! The heir must have shown that its own port is open and that it keeps up with its parties. So a fault
//! or an overload that all five share moves no lead, and the clock goes on waiting.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use tollgate_wire::Backoff;

use super::driver::{ClockDriver, SEEK_HEIR_AFTER};
use crate::leadership::LeaderTransfer;

const POLL: Duration = Duration::from_millis(100);
/// A flood may follow the lead, so the rest after each try doubles between these.
const FIRST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(300);

/// It never returns.
pub(crate) async fn give_way(clock: Arc<ClockDriver>, own: LeaderTransfer) {
    let mut rests = Backoff::new(FIRST_REST, LONGEST_REST);
    for tries in 0.. {
        let rested_at = Instant::now();
        let heirs = loop {
            sleep(POLL).await;
            let heirs = clock.path_probe.heirs();
            if !heirs.is_empty() && clock.governor().blocked_for() >= 2 * SEEK_HEIR_AFTER {
                break heirs;
            }
        };
        let heir = heirs[tries % heirs.len()];
        tracing::warn!(
            "log time waits for this replica's port or queue, and replica {heir}'s are free"
        );
        let _ = own.hand_over(Some(heir)).await;
        if rested_at.elapsed() > LONGEST_REST {
            rests.reset();
        }
        sleep(rests.next_wait()).await;
    }
}
