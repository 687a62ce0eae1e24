//! Keeps the whole process within its memory.
//!
//! Each cache and queue has a bound, but they add up to more than a replica's gibibyte, and the allocator keeps what
//! was freed for some seconds more. They are seldom full at once. So the process is measured, and when it nears its
//! budget two things give way: first the freed pages, and then the disputes, which can be read from the disk.
//! `journal/decisions/memory-budget.md` has the figures.

use std::sync::Arc;
use std::time::Duration;

use tollgate_judge_state::store::resident_bytes;

use crate::state::Machine;

/// The rest of a gibibyte is for what comes between two measures, for a checkpoint that is being written, and for the
/// kernel's buffers.
const BUDGET_BYTES: isize = 800 << 20;
/// Freed pages spare checks their page faults, so they are kept until the process is this near to its budget.
const NEAR_BYTES: isize = 32 << 20;
/// The process grows by a few tens of mebibytes at most in this time.
const PERIOD: Duration = Duration::from_millis(25);
/// A process that has a quarter of its budget to spare is measured less often.
const CALM_PERIOD: Duration = Duration::from_millis(100);

/// Runs for as long as the replica does, unless the system does not say how much memory is in use.
pub async fn keep_within_budget(machine: Arc<Machine>, release_freed_memory: fn()) -> Option<()> {
    let spare_bytes = || Some(BUDGET_BYTES - resident_bytes()? as isize);
    loop {
        let mut spare = spare_bytes()?;
        if spare < NEAR_BYTES {
            tokio::task::spawn_blocking(release_freed_memory).await.ok()?;
            spare = spare_bytes()?;
        }
        machine.note_spare_memory(spare);
        tokio::time::sleep(if spare > BUDGET_BYTES / 4 { CALM_PERIOD } else { PERIOD }).await;
    }
}
