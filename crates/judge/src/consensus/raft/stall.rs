//! A replica that cannot apply entries must not lead. Nor must one that is [cut off](crate::leadership::step_down).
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

/// Keeps Raft from calling anybody, while there is a reason.
#[derive(Clone, Default)]
pub struct OutboundBlock(watch::Sender<Reasons>);

#[derive(Default)]
struct Reasons {
    is_stuck: bool,
    is_cut_off: bool,
    /// It cannot read the rows that a follower needs. Nothing may be committed, so it is not stuck.
    is_hung: bool,
}

impl Reasons {
    fn any(&self) -> bool {
        self.is_stuck || self.is_cut_off || self.is_hung
    }
}

impl OutboundBlock {
    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.0.send_modify(|reasons| reasons.is_cut_off = is_cut_off);
    }

    pub fn set_hung(&self, is_hung: bool) {
        self.0.send_modify(|reasons| reasons.is_hung = is_hung);
    }

    pub fn is_cut_off(&self) -> bool {
        self.0.borrow().is_cut_off
    }
}

/// The network, unless the replica is muffled.
pub struct Muffled {
    pub network: Arc<dyn Network>,
    pub block: OutboundBlock,
}

impl Network for Muffled {
    fn exchange(
        &self,
        peer: ReplicaId,
        link: Link,
        requests: BoxStream<'static, Request>,
    ) -> BoxStream<'static, io::Result<Response>> {
        let mut reasons = self.block.0.subscribe();
        if reasons.borrow().any() {
            return stream::iter([Err(io::Error::other("this replica must not lead"))]).boxed();
        }
        let muffled = async move { drop(reasons.wait_for(Reasons::any).await) };
        self.network.exchange(peer, link, requests).take_until(muffled).boxed()
    }
}

/// Muffles the replica whenever it is stuck.
pub async fn watch_state(raft: Raft, progress: watch::Receiver<Progress>, block: OutboundBlock) {
    let (mut last_applied, mut beats) = (0, 0u32);
    loop {
        tokio::time::sleep(BEAT).await;
        let committed = committed(&raft);
        let applied = progress.borrow().applied.index;
        let is_waiting = applied == last_applied && applied < committed;
        (last_applied, beats) = (applied, if is_waiting { beats.saturating_add(1) } else { 0 });
        let stuck = beats >= STUCK_BEATS;
        if block.0.send_if_modified(|it| std::mem::replace(&mut it.is_stuck, stuck) != stuck) {
            match stuck {
                true => tracing::warn!("stuck at entry {applied}, and not leading; check the disk"),
                false => tracing::info!("applying entries again"),
            }
        }
    }
}
