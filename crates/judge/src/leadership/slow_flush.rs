//! Finds a leader whose flushes of payloads end, but take far longer than a peer's.
//!
//! A quorum hides the leader's disk from ticks and moves. But the leader flushes each claim's payload
//! before it proposes the claim, so every purchase waits for that one disk.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::transfer::LeaderTransfer;
use crate::ReplicaId;
use crate::consensus::peer::others;
use crate::payloads::Payloads;
use crate::proto::{Nothing, request, response};

const PAUSE: Duration = Duration::from_secs(2);
/// A disk whose flushes are quicker than this is not worth an election.
const SLOW_FLUSH: Duration = Duration::from_millis(100);
/// The leader's shortest flush must take this many times as long as the heir's longest. So disks that are
/// alike never pass the lead around, however their times vary.
const SLOWER_BY: u32 = 2;

/// Hands the lead to the fastest peer whenever that happens. It never returns.
pub async fn watch_for_slow_flush(own: LeaderTransfer, payloads: Arc<Payloads>) {
    loop {
        sleep(PAUSE).await;
        if own.raft.is_leader()
            && let Some(shortest) = payloads.flush_times().map(|times| *times.start())
            && shortest >= SLOW_FLUSH
            && let Some((longest, heir)) = fastest_peer(&own).await
            && longest <= shortest / SLOWER_BY
        {
            tracing::warn!("slower than replica {heir} to flush payloads; check the disk");
            // If it fails and the disk stays slow, it is tried again.
            let _ = own.hand_over(Some(heir)).await;
        }
    }
}

/// The peer whose longest recent flush is the shortest, after that flush's time.
async fn fastest_peer(own: &LeaderTransfer) -> Option<(Duration, ReplicaId)> {
    let ask = async |peer| match own.peers.ask(peer, request::Kind::FlushTime(Nothing {})).await {
        Ok(response::Kind::FlushTimeUs(us)) => Some((Duration::from_micros(us), peer)),
        _ => None,
    };
    join_all(others(own.id).map(ask)).await.into_iter().flatten().min()
}
