//! Reading acknowledged answers from each replica while the run goes on.
//!
//! It asks every replica, good or bad, as no client would: a stale read can only come from one that
//! is cut off, just woken or just restarted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::ChaCha8Rng;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{AnswerId, AnswerRef, Query, Reply, Status};
use tollgate_wire::{Dial, Judge, ReplicaId};

use super::violations::Broken;
use super::{POLL, Run};
use crate::control::Stub;

/// Longer than most pauses, so that a read is waiting when the replica wakes.
const TIMEOUT: Duration = Duration::from_secs(15);

/// The answers that some read has found settled.
type Settled = Mutex<BTreeMap<AnswerId, Status>>;

impl Run {
    pub(super) async fn sample_reads(self: Arc<Self>) {
        let settled = Settled::default();
        join_all((0..self.tap.replicas()).map(|replica| self.sample(replica, &settled))).await;
    }

    async fn sample(&self, replica: ReplicaId, settled: &Settled) {
        let mut random = self.plan.generator("reads", replica);
        loop {
            if let Ok(Ok(judge)) = timeout(TIMEOUT, self.tap.dial(replica)).await {
                loop {
                    sleep(POLL).await;
                    let Some((id, stub)) = self.choose(&mut random) else { continue };
                    if timeout(TIMEOUT, self.read(&*judge, id, stub, settled)).await.is_err() {
                        break;
                    }
                }
            }
            sleep(POLL).await;
        }
    }

    /// The newest answer, which a stale replica lacks; or the one that was last overturned, which it
    /// holds to be pending; or any.
    fn choose(&self, random: &mut ChaCha8Rng) -> Option<(AnswerId, Stub)> {
        let tally = self.tally.lock();
        let newest = *tally.acknowledged.last()?;
        let id = match random.random_range(0..3) {
            0 => newest,
            1 if let Some(id) = tally.last_settled => id,
            _ => tally.acknowledged[random.random_range(0..tally.acknowledged.len())],
        };
        Some((id, *tally.stubs.get(&id)?))
    }

    async fn read(&self, judge: &dyn Judge, id: AnswerId, stub: Stub, settled: &Settled) {
        let earlier = settled.lock().get(&id).copied();
        let query = Query::Answer { answer: AnswerRef::Id(id), games_from: 0 };
        let Ok(Reply::Answer(view)) = judge.query(query).await else { return };
        let Some(view) = view.filter(|view| Stub::of(&view.receipt) == stub) else {
            let what = format!("a read did not find answer {id} as its receipt has it");
            return self.violate(Broken::Rollback, what);
        };
        if let Some(earlier) = earlier.filter(|earlier| *earlier != view.status) {
            let what = format!("answer {id} was read as {earlier}, and later as {}", view.status);
            self.violate(Broken::Status, what);
        } else if view.status != Status::Pending {
            settled.lock().insert(id, view.status);
        }
    }
}
