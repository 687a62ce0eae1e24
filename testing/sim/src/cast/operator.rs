//! The operator's recovery commands, by the code that `tollgate operator` runs.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use tollgate_judge::{HistoryId, Operator, OperatorRecord, Peers};

use super::{Actor, sleep_ms};
use crate::rng::SharedRng;
use crate::scenario::Kind;

/// How long a command waits for the replicas.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(3);
/// The pause between two runs of `operator wait`.
const POLL_MS: u64 = 100;

impl Actor {
    /// Founds the judge. In a run that loses disks, it goes on to run `operator wait` without end.
    pub(super) async fn operate(self) {
        let scenario = &self.world.scenario;
        let rng = SharedRng::new(scenario.seed, "operator");
        let record = Mutex::new(OperatorRecord::NEW);
        let operator = Operator {
            peers: Peers::new(Arc::new(self.interface())),
            identity: scenario.identities(self.node).swap_remove(0),
            cluster: scenario.genesis.cluster,
            store: &record,
        };
        let founding = operator.begin_when_ready(HistoryId(rng.number())).await;
        founding.expect("the operator's keys are new");
        if scenario.kind != Kind::Restores {
            return;
        }
        loop {
            sleep_ms(POLL_MS).await;
            _ = timeout(COMMAND_TIMEOUT, operator.begin_if_due(HistoryId(rng.number()))).await;
        }
    }
}
