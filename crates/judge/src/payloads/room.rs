//! Turns new claims away before they fill a quorum's disks.
//!
//! A replica whose disk is full stops. Once three have, log time stops too, so no retention would ever
//! end and free their disks. Only claims wait: games, payments and the clock go on.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::disk::PayloadDisk;
use crate::ReplicaId;
use crate::consensus::peer::{Peers, QUORUM, others};
use crate::host::Files;
use crate::proto::{Nothing, request, response};

/// Room for the log, for compactions, and for the claims of one period at the highest rate.
const RESERVE_BYTES: u64 = 512 << 20;
const PERIOD: Duration = Duration::from_secs(1);

/// Keeps the metrics `disk_free_bytes` and `claims_paused` up to date. Admission goes by the second.
pub async fn watch(
    id: ReplicaId,
    disk: Arc<PayloadDisk>,
    files: Arc<dyn Files>,
    peers: Peers,
) -> io::Result<()> {
    let metrics = &disk.machine.meters;
    loop {
        let files = files.clone();
        let free_bytes = disk.with_store(move |_| Ok(files.free_bytes())).await?;
        metrics.disk_free_bytes.set(free_bytes);
        // One or two full disks must not stop the market.
        let is_paused = free_bytes < RESERVE_BYTES && peers_with_room(id, &peers).await < QUORUM;
        if is_paused && metrics.claims_paused.get() == 0 {
            tracing::warn!(
                "new claims must wait: fewer than three replicas have 512 MiB of free disk"
            );
        }
        metrics.claims_paused.set(is_paused.into());
        sleep(PERIOD).await;
    }
}

async fn peers_with_room(id: ReplicaId, peers: &Peers) -> usize {
    let ask = |peer| peers.ask(peer, request::Kind::FreeBytes(Nothing {}));
    let answers = join_all(others(id).map(ask)).await.into_iter();
    answers.filter(|it| matches!(it, Ok(response::Kind::FreeBytes(RESERVE_BYTES..)))).count()
}
