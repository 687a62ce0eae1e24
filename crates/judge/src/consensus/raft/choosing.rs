//! Which rows a leader sends as a snapshot.
//!
//! The receiver asks the other replicas for their hashes of the same rows. The leader's last
//! checkpoint would not do, since nobody else has one at that entry.
//!
//! If nobody else holds the state, the leader sends the rows at its [anchor](crate::host::Anchor). The
//! receiver then runs the log since for itself.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{pending, ready};
use futures::stream::FuturesUnordered;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::supervisor::Supervisor;
use crate::consensus::peer::snapshot::Chosen;
use crate::consensus::peer::{Footing, Peers, QUORUM, others};
use crate::host::{Export, LogDisk};
use crate::state::Machine;
use crate::{Position, ReplicaId};

/// A log that has not moved for this long is taken to be waiting for the snapshot.
const STANDSTILL: Duration = Duration::from_secs(2);
/// How long after the first witness the others may answer, while the log stands still.
const HASTE: Duration = Duration::from_millis(100);
/// How long a moving log has for the entry at which all hash their rows, and for the checkpoint there.
const HASH_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Chooser {
    pub id: ReplicaId,
    pub peers: Peers,
    pub log: Arc<dyn LogDisk>,
    pub machine: Arc<Machine>,
    pub supervisor: Arc<dyn Supervisor>,
    /// Asks for an entry at which all hash their rows.
    pub hash_wanted: Arc<Notify>,
}

impl Chooser {
    /// `is_retry` if the last snapshot for `follower` was sent in vain.
    pub async fn rows_for(&self, follower: ReplicaId, is_retry: bool) -> io::Result<Chosen> {
        // Every replica will read its whole state, so one that is down must not ask that of them.
        let receiver = self.peers.footing(follower).await?;
        if !receiver.admits_leader {
            return Err(io::Error::other("it is rejoining"));
        }
        let purged = self.log.state().purged;
        // A receiver that found no witness is offered the anchor, whoever else answers here.
        let is_retry = is_retry && receiver.has_witness != Some(false);
        let mut footings = self.footings(follower, is_retry).await;
        let can_store = |it: &&Footing| it.admits_leader && it.last >= purged;
        // A candidate can commit no entry at which to hash, and its election waits for this snapshot.
        let is_elected = self.log.state().vote.is_some_and(|vote| vote.elected);
        if is_elected && 1 + footings.iter().filter(can_store).count() >= QUORUM {
            if let Some(export) = self.hashed_rows().await {
                return Ok(export.into());
            }
            // A retry has just waited for the slow ones, and keeps what they said.
            footings.retain(|_| is_retry);
            footings.extend(self.footings(follower, false).await);
        }
        // These entries are committed, and every replica can run its log up to the latest.
        let theirs = footings.iter().chain([&receiver]).map(|it| it.earliest);
        let theirs = theirs.filter(|&it| self.machine.reaches(it));
        let position = theirs.fold(self.machine.earliest(), Ord::max);
        let sees_witness = footings.iter().any(|it| it.last >= purged);
        let has_witness = receiver.has_witness.unwrap_or(sees_witness);
        tokio::spawn(self.clone().rows_at(position, has_witness)).await?
    }

    /// Reads the rows, and reports a disk that hangs meanwhile. That costs this replica the lead,
    /// so this must run as a task that outlives the transfer.
    async fn rows_at(self, position: Position, has_witness: bool) -> io::Result<Chosen> {
        self.machine.note_hashing();
        let mut rows = pin!(async {
            if has_witness {
                return self.machine.rows_at(position).await.map(Chosen::from);
            }
            let (export, digest) = self.machine.anchored_rows().await?;
            Ok(Chosen { entry: position.max(export.position), export, anchor_digest: Some(digest) })
        });
        loop {
            let rows = timeout(STANDSTILL, &mut rows).await;
            self.supervisor.set_snapshot_hung(rows.is_err() && self.machine.is_hashing_hung());
            if let Ok(rows) = rows {
                return rows;
            }
        }
    }

    /// A log that stands still may be waiting for `follower`, which will wait out the silent witnesses
    /// for itself. So once one has answered, and makes a quorum with these two, the rest are hurried.
    /// To miss a slow one costs a refusal, and the retry waits for all.
    async fn footings(&self, follower: ReplicaId, is_retry: bool) -> Vec<Footing> {
        let witnesses = others(self.id).filter(|&peer| peer != follower);
        let asking = FuturesUnordered::from_iter(witnesses.map(|peer| self.peers.footing(peer)));
        let mut answers = asking.filter_map(|answer| ready(answer.ok()));
        let mut footings = Vec::from_iter(answers.next().await);
        let haste = async { if is_retry { pending().await } else { self.standstill(HASTE).await } };
        footings.extend(answers.take_until(haste).collect::<Vec<_>>().await);
        footings
    }

    /// Ends once nothing has been applied for `span`.
    async fn standstill(&self, span: Duration) {
        let mut progress = self.machine.progress();
        while let Ok(Ok(())) = timeout(span, progress.changed()).await {}
    }

    async fn hashed_rows(&self) -> Option<Export> {
        let rows = self.machine.next_hashed_rows();
        self.hash_wanted.notify_one();
        tokio::select! {
            biased;
            rows = rows => rows.ok().map(|(_, export)| export),
            _ = timeout(HASH_PATIENCE, self.standstill(STANDSTILL)) => None,
        }
    }
}
