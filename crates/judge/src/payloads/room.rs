//! Turns new claims away before they fill a quorum's disks.
//!
//! A replica whose disk is full stops. Once three have, log time stops too, so no retention would ever
//! end and free their disks. Only claims wait: games, payments and the clock go on.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tollgate_wire::REPLICAS;

use super::disk::PayloadDisk;
use crate::ReplicaId;
use crate::consensus::peer::{Peers, QUORUM, others};
use crate::host::Files;
use crate::proto::{Nothing, request, response};

/// Room for the log, for compactions, and for the claims of one period at the highest rate.
const RESERVE_BYTES: u64 = 512 << 20;
const PERIOD: Duration = Duration::from_secs(1);
/// Longer than a replica that is short goes between two questions, even if a peer is silent.
const SHORT_FOR: Duration = Duration::from_secs(3);

/// When each peer last said that it is short of room, as it asked how much this replica has.
#[derive(Default)]
pub struct ShortPeers(Mutex<[Option<Instant>; REPLICAS]>);

impl ShortPeers {
    pub fn handle_question(&self, peer: ReplicaId) {
        self.0.lock()[peer as usize] = Some(Instant::now());
    }

    fn any(&self) -> bool {
        self.0.lock().iter().flatten().any(|asked_at| asked_at.elapsed() < SHORT_FOR)
    }
}

/// Keeps the metrics `disk_free_bytes` and `claims_paused` up to date. Admission goes by the second.
pub async fn watch(
    id: ReplicaId,
    disk: Arc<PayloadDisk>,
    files: Arc<dyn Files>,
    peers: Peers,
    short_peers: Arc<ShortPeers>,
) -> io::Result<()> {
    let metrics = &disk.machine.meters;
    loop {
        let files = files.clone();
        let free_bytes = disk.with_store(move |_| Ok(files.free_bytes())).await?;
        metrics.disk_free_bytes.set(free_bytes);
        // One or two full disks must not stop the market.
        let is_paused = match free_bytes < RESERVE_BYTES {
            true => peers_with_room(id, &peers, request::Kind::FreeBytes).await < QUORUM,
            // A replica that a full disk has stopped asks nothing, so only those that answer count.
            false => {
                short_peers.any()
                    && 1 + peers_with_room(id, &peers, request::Kind::SurveyRoom).await < QUORUM
            }
        };
        if is_paused && metrics.claims_paused.get() == 0 {
            tracing::warn!(
                "new claims must wait: fewer than three replicas have 512 MiB of free disk"
            );
        }
        metrics.claims_paused.set(is_paused.into());
        sleep(PERIOD).await;
    }
}

async fn peers_with_room(
    id: ReplicaId,
    peers: &Peers,
    question: fn(Nothing) -> request::Kind,
) -> usize {
    let ask = |peer| peers.ask(peer, question(Nothing {}));
    let answers = join_all(others(id).map(ask)).await.into_iter();
    answers.filter(|it| matches!(it, Ok(response::Kind::FreeBytes(RESERVE_BYTES..)))).count()
}
