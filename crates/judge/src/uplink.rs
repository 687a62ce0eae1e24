//! Whether a follower can be heard by its leader.
//!
//! One that only hears the leader keeps up with the log, and so looks well to parties. But it can
//! pass on no batch and answer no read, and their windows run while they wait for it. So it keeps
//! asking the leader a small question, and names no leader in its pulse while that is overdue.

use std::time::Duration;

use parking_lot::Mutex;
use tollgate_protocol::LogTime;

use crate::{Peers, Replica};

const PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Uplink {
    /// In log time, which stands still if it is the leader that has stopped, or this replica.
    asking_since: Mutex<Option<LogTime>>,
}

impl Replica {
    pub(crate) fn is_unheard(&self, now: LogTime) -> bool {
        let most_ms = self.machine.genesis.settings.tolerated_lag_ms();
        self.uplink.asking_since.lock().is_some_and(|since| now.since(since) > most_ms)
    }

    pub(crate) async fn test_uplink(self, peers: Peers) {
        let mut leadership = self.leadership.clone();
        loop {
            let leader = leadership.borrow_and_update().leader.filter(|&leader| leader != self.id);
            if let Some(leader) = leader {
                *self.uplink.asking_since.lock() = Some(self.machine.progress().borrow().now);
                let answered = async {
                    while peers.applied(leader).await.is_err() {
                        tokio::time::sleep(PAUSE).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = answered => {}
                    _ = leadership.changed() => {}
                }
                *self.uplink.asking_since.lock() = None;
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
