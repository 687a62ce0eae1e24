//! A follower's stage: it sends checked batches to the leader, over one stream.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::channel::mpsc;
use tokio::sync::{Notify, oneshot, watch};
use tollgate_protocol::encode;

use super::checked::{ApplyResult, Checked, decode_result};
use super::pipeline::BATCH_WEIGHT;
use super::queue::BatchQueue;
use crate::ReplicaId;
use crate::clock_driver::WaitingBatch;
use crate::consensus::peer::Peers;
use crate::consensus::raft::Leadership;
use crate::host::Link;
use crate::proto::{Forward, request, response};

/// The most [weight](Checked::weight) that one follower may have waiting at the leader. A batch
/// cannot be withdrawn from there, so its session's credit does not bound this.
const FORWARDED_WEIGHT: u64 = 8 << 20;
/// The most batches that can fit in that weight.
pub const MOST_FORWARDED: usize = (FORWARDED_WEIGHT / BATCH_WEIGHT) as usize + 1;

pub type Queued = (Checked, oneshot::Sender<ApplyResult>, Option<WaitingBatch>);

#[derive(Clone, Default)]
pub struct Forwarder {
    queue: BatchQueue<Queued>,
    pushed: Arc<Notify>,
}

impl Forwarder {
    pub(super) fn queue(&self) -> &BatchQueue<Queued> {
        &self.queue
    }

    /// `wait` ends as the batch is sent. The leader then takes a hold of its own.
    pub async fn forward(&self, batch: Checked, wait: Option<WaitingBatch>) -> ApplyResult {
        let (result_to, answer) = oneshot::channel();
        let _place = self.queue.push(batch.flow, batch.weight(), (batch, result_to, wait));
        self.pushed.notify_one();
        answer.await.ok()?
    }

    /// Passes batches on to whoever leads.
    pub async fn run(self, peers: Peers, mut leadership: watch::Receiver<Leadership>) {
        loop {
            while self.queue.is_empty() {
                self.pushed.notified().await;
            }
            let leader = leadership.borrow_and_update().leader;
            if let Some(leader) = leader {
                tokio::select! {
                    biased;
                    _ = leadership.changed() => {}
                    _ = self.relay(&peers, leader) => {}
                }
            }
            // Whoever is still waiting learns that the result is unknown.
            self.queue.clear();
        }
    }

    /// Ends when the stream to `leader` does.
    async fn relay(&self, peers: &Peers, leader: ReplicaId) -> Option<()> {
        let (requests, outgoing) = mpsc::unbounded();
        let mut responses = peers.exchange(leader, Link::Log, outgoing);
        let (mut waiting, mut ids, mut weight) = (BTreeMap::new(), 0.., 0);
        loop {
            while weight < FORWARDED_WEIGHT
                && let Some((batch, result_to, wait)) = self.queue.pop()
            {
                wait.iter().for_each(WaitingBatch::note_progress);
                let id = ids.next()?;
                let riders = batch.payloads.riders.clone();
                let forward = Forward { id, batch: encode(&batch).into(), riders };
                requests.unbounded_send(request::Kind::Forward(forward)).ok()?;
                weight += batch.weight();
                waiting.insert(id, (batch.weight(), batch.transactions, result_to));
            }
            tokio::select! {
                biased;
                response = responses.next() => {
                    let response::Kind::Forwarded(answer) = response?.ok()? else { return None };
                    let (freed, transactions, result_to) = waiting.remove(&answer.id)?;
                    weight -= freed;
                    let _ = result_to.send(decode_result(&answer.fate, transactions)?);
                }
                () = self.pushed.notified() => {}
            }
        }
    }
}
