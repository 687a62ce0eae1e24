//! `openraft`, fitted to this replica's disks, network and state.
//!
//! The members are fixed, so only the founding entry names them. A lost replica is replaced by an
//! empty one under the same number, and the rejoin rule makes that safe.

mod applier;
mod compaction;
mod convert;
mod log;
mod network;
mod patience;
mod responder;
mod runtime;
mod stall;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use openraft::impls::{EmptyNode, leader_id_std};
use openraft::type_config::alias::StoredMembershipOf;
use openraft::{Instant, Membership, SnapshotPolicy};
use tokio::sync::watch;

pub(crate) use self::applier::{Applier, SnapshotData};
pub(crate) use self::compaction::{Transfers, compact};
pub(crate) use self::convert::{Wire, log_id, position, vote};
pub(crate) use self::log::LogStore;
use self::patience::Patience;
pub(crate) use self::responder::{Delays, Landing, Responder};
use self::runtime::Seeded;
use crate::halt::{Halt, Stopped};
use crate::peer::Peers;
use crate::state::{Effects, Machine};
use crate::{Host, Position, ReplicaId};

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Commands,
        R = Vec<Effects>,
        NodeId = ReplicaId,
        Node = EmptyNode,
        LeaderId = leader_id_std::LeaderId<u64, ReplicaId>,
        Responder<T> = Responder<T>,
        AsyncRuntime = Seeded,
);

pub(crate) type Raft = openraft::Raft<Types, Applier>;

/// What an entry holds: [`Command`](crate::state::Command)s in Borsh, end to end. They stay bytes
/// until they are applied, so replicating an entry copies it and never parses it.
#[derive(Clone, Debug, Default)]
pub(crate) struct Commands(pub Bytes);

impl fmt::Display for Commands {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} bytes of commands", self.0.len())
    }
}

/// How long a follower stays loyal after it last heard from its leader. It then waits from half as
/// long to as long again, so an election starts 0.6 to 0.8 s after a leader falls silent, and there
/// is time for a split vote within 1.5 s.
const LEASE: Duration = Duration::from_millis(400);

/// Starts Raft, with elections off until the rejoin rule allows them.
pub(crate) async fn start(
    id: ReplicaId,
    host: &Host,
    machine: Arc<Machine>,
    transfers: Transfers,
    halt: &Halt,
) -> Result<Raft, Stopped> {
    let broken = |error: &dyn fmt::Display| Stopped::Broken(error.to_string());
    let settings = Arc::new(settings().validate().map_err(|error| broken(&error))?);
    let applier = Applier::new(machine.clone());
    let patience = Patience::default();
    let log = LogStore::new(host, patience.clone(), halt.clone());
    let (stuck, is_stuck) = watch::channel(false);
    let network = Arc::new(stall::Muffled { network: host.network.clone(), is_stuck });
    let peers = network::Connector::new(Peers::new(network), host, transfers, patience, halt);
    let starting = Seeded::scope(host.boot, Raft::new(id, settings, peers, log, applier));
    let starting = host.consensus.spawn(starting);
    let raft = starting.await.map_err(|error| broken(&error))?.map_err(|error| {
        Stopped::DiskFailed(format!("the log and the state do not fit together: {error}"))
    })?;
    let _consensus = host.consensus.enter();
    halt.spawn(stall::watch_state(raft.clone(), machine.progress(), stuck));
    Ok(raft)
}

/// The index of the last entry that this replica knows to be committed.
pub(crate) fn committed(raft: &Raft) -> u64 {
    raft.metrics().borrow_watched().local_committed.map_or(0, |id| id.index)
}

/// What the founding entry says.
pub(crate) fn members() -> StoredMembershipOf<Types> {
    let voters = BTreeSet::from_iter(0..tollgate_wire::REPLICAS as ReplicaId);
    StoredMembershipOf::<Types>::new(
        Some(log_id(Position::default())),
        Membership::new_with_defaults(vec![voters], []),
    )
}

fn settings() -> openraft::Config {
    let lease_ms = LEASE.as_millis() as u64;
    openraft::Config {
        election_timeout_min: lease_ms / 2,
        election_timeout_max: lease_ms,
        // Also the time that a heartbeat has to come back in, so it must exceed the round trip.
        heartbeat_interval: 100,
        enable_pre_vote: Some(true),
        // A leader that can send but not hear must fall silent, or nobody would replace it.
        quorum_loss_probe_interval: Some(3 * lease_ms),
        backoff: Some("20ms 40ms 80ms ...200ms".to_owned()),
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        // Checkpoints and purges go by bytes, which openraft does not count.
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        // A transfer may take as long as the state is large. Keep-alives catch a dead peer.
        install_snapshot_timeout: 24 * 3_600_000,
        max_payload_entries: 4096,
        broadcast_submitted_on_append: Some(true),
        ..Default::default()
    }
}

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
}
