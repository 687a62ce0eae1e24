//! `openraft`, fitted to this replica's disks, network and state.
//!
//! The members are fixed, so only the founding entry names them. A lost replica is replaced by an
//! empty one under the same number, and the rejoin rule makes that safe.

mod applier;
mod catch_ups;
mod choosing;
mod commit_limit;
mod compaction;
mod convert;
mod handle;
mod heartbeats;
mod leadership;
mod lease;
mod log;
mod network;
mod responder;
mod runtime;
mod supervisor;
mod types;

use std::fmt;
use std::sync::Arc;

use openraft::SnapshotPolicy;

use self::applier::Applier;
pub(crate) use self::applier::SnapshotData;
pub(crate) use self::catch_ups::CatchUps;
pub(crate) use self::commit_limit::CommitLimit;
pub(crate) use self::compaction::{Transfers, compact, order_checkpoints};
pub(crate) use self::convert::{Wire, log_id, members, position, swap_payloads, vote};
pub(crate) use self::handle::{Raft, committed, is_replicating};
pub(crate) use self::leadership::{Leadership, expire_leadership, watch_leadership};
pub(crate) use self::lease::LeaderLease;
use self::lease::{HEARTBEAT, SHORTEST_LEASE};
use self::log::LogStore;
pub(crate) use self::responder::{Completion, Delays, Responder};
use self::runtime::Seeded;
use self::supervisor::SupervisedNetwork;
pub(crate) use self::supervisor::{Supervisor, VoteStore};
pub(crate) use self::types::{Commands, Types};
use crate::consensus::peer::Peers;
use crate::consensus::receipts::Receipts;
use crate::halt::{Halt, Stopped};
use crate::payloads::Payloads;
use crate::{Host, ReplicaId};

/// Starts Raft, with elections off until the rejoin rule allows them.
pub(crate) async fn start(
    id: ReplicaId,
    host: &Host,
    (payloads, receipts): (Arc<Payloads>, Arc<Receipts>),
    transfers: Transfers,
    supervisor: Arc<dyn Supervisor>,
    halt: &Halt,
) -> Result<Raft, Stopped> {
    let broken = |error: &dyn fmt::Display| Stopped::Broken(error.to_string());
    let settings = Arc::new(settings().validate().map_err(|error| broken(&error))?);
    let machine = payloads.machine().clone();
    let applier = Applier::new(machine.clone(), receipts);
    let log = LogStore::new(host, payloads, supervisor.clone(), halt.clone());
    let is_silent = supervisor.is_silent();
    let network = Arc::new(SupervisedNetwork { network: host.network.clone(), is_silent });
    let chooser = choosing::Chooser {
        id,
        peers: Peers::new(network),
        log: host.log.clone(),
        machine: machine.clone(),
        supervisor,
        hash_wanted: transfers.hash_wanted.clone(),
    };
    let peers = network::Connector::new(chooser, host, transfers, halt);
    let starting = Seeded::scope(host.boot, Raft::new(id, settings, peers, log, applier));
    let starting = host.consensus.spawn(starting);
    let raft = starting.await.map_err(|error| broken(&error))?.map_err(|error| {
        let unfit = format!("the log and the state do not fit together: {error}");
        halt.check().map_or_else(|first| Stopped::disk(&first), |()| Stopped::DiskFailed(unfit))
    })?;
    // Raft has now dropped a log that does not reach the state.
    machine.open_anchor().await.map_err(|error| Stopped::disk(&error))?;
    Ok(raft)
}

fn settings() -> openraft::Config {
    let lease_ms = SHORTEST_LEASE.as_millis() as u64;
    openraft::Config {
        election_timeout_min: lease_ms / 2,
        election_timeout_max: lease_ms,
        heartbeat_interval: HEARTBEAT.as_millis() as u64,
        enable_pre_vote: Some(true),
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
