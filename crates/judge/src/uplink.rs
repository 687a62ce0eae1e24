//! Whether a follower can be heard by its leader.
//!
//! One that only hears the leader keeps up with the log, and so looks well to parties. But it can
//! pass on no batch and answer no read, and their windows run while they wait for it. So it keeps
//! asking the leader a small question, and names no leader in its pulse while that is overdue.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::sleep;
use tollgate_protocol::LogTime;

use crate::Replica;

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

    /// Keeps asking whenever this replica follows a leader.
    pub(crate) async fn try_uplink(self) {
        let mut leadership = self.leadership.clone();
        loop {
            let leader = leadership.borrow_and_update().leader.filter(|&leader| leader != self.id);
            if let Some(leader) = leader {
                *self.uplink.asking_since.lock() = Some(self.machine.now());
                let answered = async {
                    while self.peers.applied(leader).await.is_err() {
                        sleep(PAUSE).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = answered => {}
                    _ = leadership.changed() => {}
                }
                *self.uplink.asking_since.lock() = None;
            }
            sleep(PAUSE).await;
        }
    }
}
