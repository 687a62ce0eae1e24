//! Publishes who leads, as far as this replica knows.

use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics};
use tokio::sync::watch;

use super::handle::Raft;
use super::lease::{HEARTBEAT, LeaderLease};
use super::types::Types;
use crate::ReplicaId;
use crate::halt::{Halt, Stopped};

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
    lease: LeaderLease,
    halt: Halt,
) {
    let mut metrics = raft.metrics();
    loop {
        let stopped =
            tokio::time::timeout(HEARTBEAT, metrics.changed()).await.is_ok_and(|c| c.is_err());
        let metrics = metrics.borrow_watched();
        if stopped || metrics.running_state.is_err() {
            return halt
                .stop(Stopped::Broken(format!("Raft stopped: {:?}", metrics.running_state)));
        }
        publish(&metrics, &leadership, &lease);
    }
}

/// Names no leader once Raft has not heard one for too long. It belongs on another runtime than Raft's,
/// whose only thread may be hanging on a disk.
pub(crate) async fn expire_leadership(
    raft: Raft,
    leadership: watch::Sender<Leadership>,
    lease: LeaderLease,
) {
    loop {
        tokio::time::sleep(HEARTBEAT).await;
        publish(&raft.metrics().borrow_watched(), &leadership, &lease);
    }
}

/// The caller keeps `metrics` borrowed, so an older view is never published after a newer one.
fn publish(
    metrics: &RaftMetrics<Types>,
    leadership: &watch::Sender<Leadership>,
    lease: &LeaderLease,
) {
    let leads = metrics.current_leader == Some(metrics.id);
    let heard = if leads { metrics.last_quorum_acked } else { metrics.last_leader_contact };
    if let Some(at) = heard.filter(|_| leads) {
        lease.renew(metrics.current_term, tokio::time::Instant::now() - at.elapsed());
    }
    let leader = metrics
        .current_leader
        .filter(|_| heard.is_some_and(|at| at.elapsed() <= 2 * lease.length()));
    let now = Leadership { term: metrics.current_term, leader };
    if leadership.send_if_modified(|known| std::mem::replace(known, now) != now) {
        match leader {
            Some(leader) => tracing::info!("replica {leader} leads in term {}", now.term),
            None => tracing::info!("no leader in term {}", now.term),
        }
    }
}
