//! Whether a follower can be heard by its leader.
//!
//! One that only hears the leader keeps up with the log, and so looks well to parties. But it can
//! pass on no batch and answer no read, and their windows run while they wait for it. So it keeps
//! asking the leader a small question, and names no leader in its pulse while that is overdue.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use tollgate_protocol::LogTime;

use crate::ReplicaId;
use crate::peer::Peers;
use crate::raft::Leadership;
use crate::state::Machine;

const PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(crate) struct Uplink {
    machine: Arc<Machine>,
    /// In log time, which stands still if it is the leader that has stopped, or this replica.
    asking_since: Arc<Mutex<Option<LogTime>>>,
}

impl Uplink {
    pub fn new(machine: Arc<Machine>) -> Self {
        Self { machine, asking_since: Arc::default() }
    }

    pub fn is_unheard(&self, now: LogTime) -> bool {
        let most_ms = self.machine.genesis.settings.tolerated_lag_ms();
        self.asking_since.lock().is_some_and(|since| now.since(since) > most_ms)
    }

    /// Keeps asking whenever this replica follows a leader.
    pub async fn run(
        self,
        id: ReplicaId,
        peers: Peers,
        mut leadership: watch::Receiver<Leadership>,
    ) {
        loop {
            let leader = leadership.borrow_and_update().leader.filter(|&leader| leader != id);
            if let Some(leader) = leader {
                *self.asking_since.lock() = Some(self.machine.now());
                let answered = async {
                    while peers.applied(leader).await.is_err() {
                        sleep(PAUSE).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = answered => {}
                    _ = leadership.changed() => {}
                }
                *self.asking_since.lock() = None;
            }
            sleep(PAUSE).await;
        }
    }
}
