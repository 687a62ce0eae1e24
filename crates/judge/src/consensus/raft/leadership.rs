//! Publishes who leads, as far as this replica knows.

use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics};
use tokio::sync::watch;

use super::handle::Raft;
use super::types::Types;
use crate::ReplicaId;
use crate::halt::{Halt, Stopped};

/// How long a follower stays loyal after it last heard from its leader. It then waits from half as
/// long to as long again, so an election starts 0.6 to 0.8 s after a leader falls silent, and there
/// is time for a split vote within 1.5 s.
pub const LEASE: Duration = Duration::from_millis(400);

/// Who leads, as far as this replica knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Leadership {
    pub term: u64,
    pub leader: Option<ReplicaId>,
}

/// Keeps `leadership` current, and stops the replica if Raft does.
///
/// Raft lets a leader that has lost its quorum go on leading, and a follower that is cut off go on
/// following. Here neither names a leader, so that parties are sent elsewhere, not kept waiting.
pub(crate) async fn watch_leadership(
    raft: Raft,
    leadership: watch::Sender<Leadership>,
    halt: Halt,
) {
    let mut metrics = raft.metrics();
    loop {
        let stopped =
            tokio::time::timeout(LEASE / 4, metrics.changed()).await.is_ok_and(|c| c.is_err());
        let metrics = metrics.borrow_watched();
        if stopped || metrics.running_state.is_err() {
            return halt
                .stop(Stopped::Broken(format!("Raft stopped: {:?}", metrics.running_state)));
        }
        publish(&metrics, &leadership);
    }
}

/// Names no leader once Raft has not heard one for too long. It belongs on another runtime than Raft's,
/// whose only thread may be hanging on a disk.
pub(crate) async fn expire_leadership(raft: Raft, leadership: watch::Sender<Leadership>) {
    loop {
        tokio::time::sleep(LEASE / 4).await;
        publish(&raft.metrics().borrow_watched(), &leadership);
    }
}

/// The caller keeps `metrics` borrowed, so an older view is never published after a newer one.
fn publish(metrics: &RaftMetrics<Types>, leadership: &watch::Sender<Leadership>) {
    let leads = metrics.current_leader == Some(metrics.id);
    let heard = if leads { metrics.last_quorum_acked } else { metrics.last_leader_contact };
    let leader =
        metrics.current_leader.filter(|_| heard.is_some_and(|at| at.elapsed() <= 2 * LEASE));
    let now = Leadership { term: metrics.current_term, leader };
    if leadership.send_if_modified(|known| std::mem::replace(known, now) != now) {
        match leader {
            Some(leader) => tracing::info!("replica {leader} leads in term {}", now.term),
            None => tracing::info!("no leader in term {}", now.term),
        }
    }
}
