//! Finds a leader whose next entry can never be committed.
//!
//! A disk may damage a payload before any other replica has a copy. No follower will append that entry, so
//! only another leader can get past it, by writing over it. Nobody has been given a receipt for its claim.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::monitor::Monitor;
use crate::Host;
use crate::consensus::raft::{self, Raft};
use crate::host::Pool;
use crate::payloads::Payloads;
use crate::state::Command;

/// A leader that commits nothing for this long looks at its payloads.
const STALL: Duration = Duration::from_secs(2);
/// Time for the others to elect one of their own.
const SILENCE: Duration = Duration::from_secs(5);
const READ_BYTES: usize = 4 << 20;

/// Keeps this replica silent for a while whenever it leads into such a dead end.
pub async fn watch_for_dead_end(
    monitor: Arc<Monitor>,
    raft: Raft,
    host: Host,
    payloads: Arc<Payloads>,
) -> io::Result<()> {
    loop {
        let committed = raft::committed(&raft);
        let is_stalled = || raft.is_leader() && raft::committed(&raft) == committed;
        let was_leading = is_stalled();
        sleep(STALL).await;
        if !(was_leading && is_stalled()) {
            continue;
        }
        let log = host.log.clone();
        // Followers take the entries up to the mark without their payloads.
        let first = committed.max(payloads.commit_mark.index()) + 1;
        let read_ids = move || {
            let entries = log.read(first..u64::MAX, READ_BYTES)?;
            let commands = entries.iter().flat_map(|it| Command::all_in(&it.commands)).flatten();
            io::Result::Ok(commands.flat_map(|command| command.payload_ids()).collect())
        };
        let ids = host.cpu.run(Pool::Log, read_ids).await??;
        if !payloads.recover(ids).await? && is_stalled() {
            tracing::warn!("no replica has a payload after entry {committed}; giving up the lead");
            monitor.set_dead_end(true);
            sleep(SILENCE).await;
            monitor.set_dead_end(false);
        }
    }
}
