//! Finds a leader whose flushes of payloads end, but take far longer than a peer's.
//!
//! A quorum hides the leader's disk from ticks and moves. But the leader flushes each claim's payload
//! before it proposes the claim, so every purchase waits for that one disk.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use tollgate_wire::{Backoff, REPLICAS};

use super::monitor::Monitor;
use super::transfer::LeaderTransfer;
use crate::ReplicaId;
use crate::consensus::peer::others;
use crate::payloads::Payloads;
use crate::proto::{Nothing, request, response};

const PAUSE: Duration = Duration::from_secs(2);
/// A disk whose flushes are quicker than this is not worth an election.
const SLOW_FLUSH: Duration = Duration::from_millis(100);
/// Most of the leader's flushes must take this many times as long as the heir's longest. So disks that are
/// alike never pass the lead around, however their times vary.
const SLOWER_BY: u32 = 2;
/// A peer that has been offered the lead is passed over for a time, which doubles between these. If this
/// replica leads still or again, that peer was unfit in some way that its flushes do not show.
const FIRST_REST: Duration = Duration::from_secs(60);
const LONGEST_REST: Duration = Duration::from_secs(900);

/// Hands the lead to the fastest peer whenever that happens. It never returns.
pub async fn watch_for_slow_flush(
    own: LeaderTransfer,
    payloads: Arc<Payloads>,
    monitor: Arc<Monitor>,
) {
    let mut rests: [_; REPLICAS] = std::array::from_fn(|_| Backoff::new(FIRST_REST, LONGEST_REST));
    let mut rested_at = [Instant::now(); REPLICAS];
    loop {
        sleep(PAUSE).await;
        let candidates = Vec::from_iter(
            others(own.id).filter(|&peer| rested_at[peer as usize] <= Instant::now()),
        );
        if own.raft.is_leader()
            && let Some(shortest) = payloads.flush_times().map(|times| *times.start())
            && shortest >= SLOW_FLUSH
            && let Some((longest, heir)) = fastest_peer(&own, &monitor, candidates).await
            && longest <= shortest / SLOWER_BY
        {
            tracing::warn!("slower than replica {heir} to flush payloads; check the disk");
            rested_at[heir as usize] = Instant::now() + rests[heir as usize].next_wait();
            let _ = own.hand_over(Some(heir)).await;
        }
    }
}

/// The candidate that would keep a claim waiting least, after that time: its longest recent flush and stall.
async fn fastest_peer(
    own: &LeaderTransfer,
    monitor: &Monitor,
    candidates: Vec<ReplicaId>,
) -> Option<(Duration, ReplicaId)> {
    let ask = async |peer| {
        let stall = monitor.links.lock().longest_stall(peer)?;
        match own.peers.ask(peer, request::Kind::FlushTime(Nothing {})).await {
            Ok(response::Kind::FlushTimeUs(us)) => Some((Duration::from_micros(us) + stall, peer)),
            _ => None,
        }
    };
    join_all(candidates.into_iter().map(ask)).await.into_iter().flatten().min()
}
