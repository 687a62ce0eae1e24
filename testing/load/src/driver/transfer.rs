//! Moving the lead as an operator would, with `tollgate operator hand-over`.
//!
//! A transfer harms no process. So it has a line of its own in the history, and excuses nothing.

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::json;
use tokio::time::Instant;

use super::Run;
use crate::clock::Moment;

/// What came of the workload's transfers.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Transfers {
    pub tried: u32,
    /// Those that left another replica leading.
    pub moved: u32,
}

impl Run {
    /// A judge that refuses, or does not answer, fails the transfer and not the run.
    pub(super) async fn transfer(&self, zero: Moment) -> Result<()> {
        let from = self.next_leader().await;
        let began = self.clock.now();
        let mut command = self.on_site(|site| site.operator()).context("the replicas are gone")?;
        self.tally.lock().transfers.tried += 1;
        let output = command.arg("hand-over").output().await.context("cannot run the operator")?;
        let done = self.clock.now();
        // An heir may take over after the operator has stopped waiting for it.
        let has_moved = output.status.success() || self.leader_after(Instant::now()).await != from;
        self.tally.lock().transfers.moved += u32::from(has_moved);
        let outcome = match has_moved {
            true => "the lead moved".into(),
            false => String::from_utf8_lossy(&output.stderr),
        };
        let elapsed_s = began.since(zero).as_secs_f64();
        eprintln!("{elapsed_s:>5.1} s  transfer from {from}: {}", outcome.trim());
        let line = json!({
            "kind": "transfer", "from": from.to_string(), "moved": has_moved,
            "at_us": began, "done_us": done,
        });
        self.recorder.record(|| line);
        Ok(())
    }
}
