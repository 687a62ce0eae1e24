//! `tollgate judge`: one replica.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use tollgate_judge::{Config, Daemon, Listeners, Replica, Role, Setup, check_binding};
use tollgate_model_import::Catalog;
use tollgate_wire::{Directory, ReplicaSecrets};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file; a replica's new address in it takes effect without a restart
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,

    /// This replica's key file, which also says which replica it is
    #[arg(long, value_name = "FILE")]
    secrets: PathBuf,

    /// Where to keep the log and the state; if empty or old, they are copied from the other replicas
    #[arg(long, value_name = "DIR")]
    data: PathBuf,

    /// Listen on this interface, instead of at the hosts named in the cluster file
    #[arg(long, value_name = "IP")]
    bind: Option<IpAddr>,

    /// How much log to keep; a replica or a mirror that falls further behind needs a snapshot
    #[arg(long, value_name = "MIB", default_value_t = (Config::LOG_RETENTION_BYTES >> 20) as u32,
          value_parser = clap::value_parser!(u32).range(1..))]
    log_retention_mib: u32,

    // Shows what the work meter cannot: page faults, the allocator, and stalls. It is off by default
    // because the clock, the control loop and the reserve of pages take processor time from a busy
    // replica. Turn it on to test the 1 ms on a new machine or build. See journal/decisions/storm-judge.md.
    /// Also time every check, beside a control loop, to test the 1 ms on this machine
    #[arg(long)]
    time_checks: bool,
}

/// Twice the longest that a hand-over takes. A replica has nothing else to finish.
const STOP_DEADLINE: Duration = Duration::from_secs(10);

/// For the tables of a state and of a snapshot beside it, the log, the payloads and the calls to peers. The three
/// ports' shares would leave too few, and a store that cannot open a file stops the replica.
const OWN_FILES: usize = 2500;

pub fn execute(args: Args) -> anyhow::Result<()> {
    tollgate_service::run(serve(args))
}

async fn serve(args: Args) -> anyhow::Result<()> {
    tollgate_service::survive_hangups()?;
    tollgate_listener::reserve_files(OWN_FILES);
    let secrets = ReplicaSecrets::read(&args.secrets)?;
    let directory = Directory::open_as(secrets.replica, &args.cluster, &args.data)?;
    let cluster = directory.cluster();
    let addresses = cluster.replicas.get(secrets.replica as usize);
    let addresses = addresses.context("the key file names a replica that the cluster lacks")?;
    check_binding(addresses, &cluster.replicas, args.bind).map_err(anyhow::Error::msg)?;
    let listeners = Listeners::bind(addresses, args.bind)?;
    tracing::info!("replica {} serves parties at {}", secrets.replica, addresses.parties);
    let log_retention_bytes = u64::from(args.log_retention_mib) << 20;
    let setup = Setup {
        directory,
        secrets,
        data: args.data,
        cache: Catalog::from_env().cache().ok().map(PathBuf::from),
        log_retention_bytes,
        time_checks: args.time_checks,
        release_freed_memory: Some(tollgate_allocator::release_freed_memory),
    };
    let daemon = Daemon::start(setup, listeners)?;
    tokio::select! {
        why = daemon.stopped() => return Err(why.into()),
        () = tollgate_service::stop_signal_with_deadline(STOP_DEADLINE)? => give_way(daemon.replica()).await,
    }
    Ok(())
}

/// Spares the parties an election's timeout. A replica is as safe to stop without it.
async fn give_way(replica: &Replica) {
    if replica.status().role == Role::Leader {
        match tokio::time::timeout(STOP_DEADLINE / 2, replica.hand_over(None)).await {
            Ok(Ok(leader)) => tracing::info!(leader, "handed over"),
            Ok(Err(why)) => tracing::warn!("stopping without a hand-over: {why}"),
            Err(_) => tracing::warn!("stopping before the hand-over has ended"),
        }
    }
}
