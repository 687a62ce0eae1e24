//! `tollgate standby`: defends the answers of a server that is late or lost.

mod coverage;
mod pledge;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use futures::FutureExt;
use tokio::task::block_in_place;
use tollgate_client::Party;
use tollgate_model_import::ModelName;
use tollgate_party::Hooks;
use tollgate_party::account::{Account, Part};
use tollgate_party::device::Hardware;
use tollgate_party::link;
use tollgate_party::obligations::Obligations;
use tollgate_party::soundness::Soundness;
use tollgate_party::startup::{fitness, load, stake};
use tollgate_player::{Honest, Vouching};
use tollgate_player_runtime::{Notice, PlayerRuntime, Speeds};
use tollgate_protocol::{Credits, PartyKey, Side, Status};
use tollgate_service::{Probes, Stop};
use tollgate_wire::read_key;

use self::coverage::Coverage;
use crate::role::{log, publish_defence};

/// A standby's settings.
#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// The standby's key file. It is not the server's, nor another standby's
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The key of the server to defend, which must name this one with --standby
    #[arg(long, value_name = "KEY", required = true, value_delimiter = ',')]
    server: Vec<PartyKey>,
    /// The model that it sells: tiny, smollm2, gemma3, 7b-shape, or the path of a GGUF file
    #[arg(long)]
    model: ModelName,
    /// Where to serve /livez, /readyz and /metrics
    #[arg(long, value_name = "ADDRESS")]
    http: SocketAddr,
    /// The most credits to have staked, in all. None is ever at risk [default: its whole balance]
    #[arg(long, value_name = "CREDITS")]
    stake: Option<u64>,
    #[command(flatten)]
    hardware: Hardware,
}

/// Runs a standby until it is stopped.
pub fn run(args: Args, hooks: Arc<dyn Hooks>) -> anyhow::Result<()> {
    // Each server's deadlines count on a whole guaranteed rate, and on all of its declared speed.
    ensure!(
        args.server.iter().all(|server| *server == args.server[0]),
        "a standby defends one server, since a busy judge guarantees a key only one server's rate \
         of moves; run a standby for each server, each with a key of its own"
    );
    tollgate_service::run_probed(args.http, async |probes, stop| {
        hooks.clone().start(probes);
        let (party, obligations, standing_by) = start(args, probes, &*hooks, stop.clone()).await?;
        Ok(async move {
            let result = tokio::select! {
                () = stop.then(|()| obligations.warn_standby()) => Ok(()),
                error = standing_by => Err(error),
            };
            party.stop_process().await;
            result
        })
    })
}

async fn start(
    args: Args,
    probes: &Probes,
    hooks: &dyn Hooks,
    stop: Stop,
) -> anyhow::Result<(Party, Obligations, impl Future<Output = anyhow::Error> + use<>)> {
    let directory = link::directory(&args.cluster, None)?;
    let identity = read_key(&args.key)?;
    ensure!(
        identity.key() != args.server[0],
        "--key is the key of --server; give the standby a key of its own"
    );
    let client = hooks.connect(&directory.as_party(&identity));
    link::restart_at_a_restore(&client, stop);
    link::publish(probes, &client, &directory);
    let party = client.party(identity);
    let account = Account::publish(probes, &client, party.key(), Part::Standby(args.server[0]));
    let server = args.server[0];
    let (model, manifest) = load(&client, args.model, (server, Side::Server)).await?;
    pledge::check(&party, server).await?;

    let obligations = Obligations { client: client.clone(), key: server, side: Side::Server };
    let has_pending_moves = async || obligations.open().await.is_some();
    let (engine, mut setup) =
        args.hardware.open(model.clone(), &manifest, has_pending_moves, probes).await?;

    // Deadlines may be running, so defence starts before anything can fail or wait.
    setup.strategy = Arc::new(Vouching(Honest(engine.clone())));
    // With bad weights it would take every answer for wrong, and leave it to time out.
    let soundness = Arc::<Soundness>::default();
    let doubter = soundness.clone();
    setup.notify = Arc::new(move |notice| {
        if matches!(notice, Notice::Settled(_, Status::Overturned(_))) {
            doubter.doubt();
        }
        log(notice);
    });
    let player_runtime = PlayerRuntime::stand_by(&client, party.clone(), &[server], setup);
    publish_defence(probes, &player_runtime);
    let coverage = Coverage::publish(probes, &party, vec![server], manifest.root());

    fitness(&model, &manifest, probes).await?;
    // An overloaded judge makes time only for bonded parties.
    stake(&party, args.stake.map(Credits), 0, probes).await;
    party.start_process().await?;
    account.refresh();
    // Its own games would count against it.
    player_runtime.idle().await;
    let speed =
        block_in_place(|| Speeds::measure(&engine, player_runtime.setup(), Side::Server)).measured;
    let help = "What it has measured of itself, in floor speeds";
    probes.gauge("standby_speed", help, move || speed.floors() as f64);
    tracing::info!(key = %party.key(), "standing by, at {speed} times the floor speed");
    probes.ready_when(move || account.readiness().and_then(|()| coverage.readiness()));
    let pledging = party.clone();
    let standing_by = async move {
        let _defending = player_runtime;
        tokio::select! {
            error = soundness.guard(model) => error,
            error = pledge::keep(&pledging, server) => error,
        }
    };
    Ok((party, obligations, standing_by))
}
