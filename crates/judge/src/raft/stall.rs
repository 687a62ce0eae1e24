//! A replica that cannot apply entries must not lead.
//!
//! Raft's heartbeats need neither the state's disk nor the rules' thread. If one of those hangs, the
//! leader keeps its followers loyal while nothing is acknowledged and log time stands still. So for
//! as long as a replica is stuck, its Raft can call nobody. To the others that is a partition, which
//! they know how to survive, and it can still vote and store entries for whoever they elect.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::sync::watch;

use super::handle::{Raft, committed};
use crate::ReplicaId;
use crate::host::{Link, Network};
use crate::proto::{Request, Response};
use crate::state::Progress;

/// Beats are counted in place of time, so that a process that was paused does not blame its disk.
const BEAT: Duration = Duration::from_millis(100);
/// Several times the longest save, and the stores' longest write stall.
const STUCK_BEATS: u32 = 20;

/// The network, unless the replica is stuck.
pub struct Muffled {
    pub network: Arc<dyn Network>,
    pub is_stuck: watch::Receiver<bool>,
}

impl Network for Muffled {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>> {
        if *self.is_stuck.borrow() {
            return stream::iter([Err(io::Error::other("this replica is stuck"))]).boxed();
        }
        let mut is_stuck = self.is_stuck.clone();
        let stuck = async move { drop(is_stuck.wait_for(|&is_stuck| is_stuck).await) };
        self.network.exchange(peer, link, requests).take_until(stuck).boxed()
    }
}

/// Keeps `is_stuck` current.
pub async fn watch_state(
    raft: Raft,
    progress: watch::Receiver<Progress>,
    is_stuck: watch::Sender<bool>,
) {
    let (mut last_applied, mut beats) = (0, 0u32);
    loop {
        tokio::time::sleep(BEAT).await;
        let committed = committed(&raft);
        let applied = progress.borrow().applied.index;
        let is_waiting = applied == last_applied && applied < committed;
        (last_applied, beats) = (applied, if is_waiting { beats.saturating_add(1) } else { 0 });
        let stuck = beats >= STUCK_BEATS;
        if is_stuck.send_if_modified(|was| std::mem::replace(was, stuck) != stuck) {
            match stuck {
                true => tracing::warn!("stuck at entry {applied}, and not leading; check the disk"),
                false => tracing::info!("applying entries again"),
            }
        }
    }
}
