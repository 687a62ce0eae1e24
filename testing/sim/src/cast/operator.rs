//! The operator's recovery commands, by the code that `tollgate operator` runs.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use tollgate_client::Party;
use tollgate_judge::{HistoryId, Operator, OperatorError, OperatorRecord, Peers, RecordStore};
use tollgate_protocol::Decision;

use super::{Actor, sleep_ms};
use crate::checks::require;
use crate::rng::SharedRng;
use crate::scenario::Kind;
use crate::world::Node;

/// How long a command waits for the replicas.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause between two runs of `operator wait`.
const POLL_MS: u64 = 100;
/// How long the operator goes between two rounds of vouching, on average.
const VOUCH_MS: u64 = 1000;
/// The longest that the operator takes to confirm a new history.
const LONGEST_CLOSURE_MS: u64 = 1000;

impl Actor {
    /// Founds the judge. In a run that loses disks, it goes on to run `operator wait` without end, and
    /// `vouch` or `salvage` when those are due.
    pub(super) async fn operate(self) {
        let scenario = &self.world.scenario;
        let rng = SharedRng::new(scenario.seed, "operator");
        let record = Mutex::new(OperatorRecord::NEW);
        let operator = Operator {
            peers: Peers::new(Arc::new(self.interface())),
            identity: scenario.identities(self.node).swap_remove(0),
            cluster: scenario.genesis.cluster,
            store: &record,
            clock_s: 0,
        };
        let founding = operator.begin_when_ready(HistoryId(rng.number())).await;
        founding.expect("the operator's keys are new");
        if !scenario.kind.has_recovery() {
            return;
        }
        loop {
            sleep_ms(POLL_MS).await;
            if scenario.kind == Kind::Vouches && rng.one_in(VOUCH_MS / POLL_MS) {
                self.vouch_for_all(&operator).await;
            }
            if self.milestones.lock().is_salvage_due {
                self.salvage(&operator, HistoryId(rng.number())).await;
            }
            _ = timeout(COMMAND_TIMEOUT, operator.begin_if_due(HistoryId(rng.number()))).await;
        }
    }

    /// Reopens each new history, as `operator reopen` does, after a while in which log time must stand still.
    pub(super) async fn reopen(self, operator: Party) {
        let (client, rng) =
            (operator.client(), SharedRng::new(self.world.scenario.seed, "reopening"));
        loop {
            sleep_ms(POLL_MS).await;
            let reopening = async {
                let epoch = Some(client.charter().await).filter(|it| it.is_closed)?.epoch;
                let found = client.overview().await;
                sleep_ms(rng.within(0..=LONGEST_CLOSURE_MS)).await;
                let left = client.overview().await;
                let is_still = (found.now, found.counts.claimed) == (left.now, left.counts.claimed);
                if client.charter().await.epoch == epoch {
                    require!(
                        self.world.history.lock().story,
                        Conservation,
                        is_still,
                        "a closed history has moved"
                    );
                }
                let register = self.world.history.lock().paid_out.clone();
                let reburned = operator.reckon(&register, None).await.ok()?.reburned;
                self.world
                    .history
                    .lock()
                    .story
                    .count_many("redemptions burned again", reburned as u64);
                operator.decide(Decision::Reopen { epoch }).await.ok().map(|()| epoch)
            };
            if let Some(epoch) = reopening.await {
                let history = &mut *self.world.history.lock();
                history.reopened_epoch = epoch;
                history.story.count("histories reopened");
            }
        }
    }

    /// An impatient operator, who leaves it to the replicas to refuse what could lose data.
    async fn vouch_for_all(&self, operator: &Operator<impl RecordStore>) {
        for node in Node::REPLICAS {
            let outcome =
                timeout(COMMAND_TIMEOUT, operator.vouch(node.index() as u64, false)).await;
            let story = &mut self.world.history.lock().story;
            match outcome {
                Ok(Ok(report)) => {
                    story.tell(format_args!(
                        "the operator has vouched for {node}, at {}",
                        report.last
                    ));
                    story.count("vouches");
                }
                Ok(Err(why)) if why.to_string().contains("could lose data") => {
                    story.count("vouches refused")
                }
                _ => {}
            }
        }
    }

    async fn salvage(&self, operator: &Operator<impl RecordStore>, id: HistoryId) {
        let outcome = timeout(COMMAND_TIMEOUT, operator.salvage(id, true)).await;
        // An order may have arrived though its answer was lost.
        let has_arrived = |why: &String| why.contains("needs no salvage");
        let from = match outcome {
            Ok(Ok(salvaged)) => salvaged.history.from.to_string(),
            Ok(Err(OperatorError::Refused(why))) if has_arrived(&why) => {
                "an earlier order".to_owned()
            }
            _ => return,
        };
        self.milestones.lock().is_salvage_due = false;
        let story = &mut self.world.history.lock().story;
        story.tell(format_args!("the operator has salvaged the judge, from {from}"));
        story.count("salvages");
    }
}
