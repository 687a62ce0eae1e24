//! `tollgate load-share`: plays some of a workload's parties.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use clap::Parser;
use rustix::process::{Signal, getpid, kill_process};
use tollgate_client::Client;
use tollgate_load::{Replayed, Share, ShareOptions, Solo};
use tollgate_model::Engine;
use tollgate_player_runtime::{Challenger, PlayerRuntime, Setup};
use tollgate_server::role::{self as server, Conduct, Hooks};
use tollgate_server::{FilingReport, standby};
use tollgate_service::Probes;
use tollgate_watcher::{Config, role as watcher};
use tollgate_wire::Directory;

use crate::load::or_temporary;

/// The counters in which the roles publish the runs that they have made again.
const REPLAY_COUNTERS: [&str; 3] = ["replays", "watcher_replays", "watcher_checked"];

#[derive(clap::Args)]
pub struct Args {
    /// Which shares, such as users-0; the driver lists them. Each gets a process of its own
    #[arg(required = true)]
    shares: Vec<Share>,
    /// Where `tollgate load` listens
    #[arg(long, value_name = "HOST:PORT")]
    driver: String,
    /// Where a lone share's servers take orders; needed if they are to come back after a restart
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Where to keep unacknowledged claims, keys and logs [default: a temporary directory]
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,
}

/// The roles that a share can be.
#[derive(Parser)]
enum Role {
    Server(server::Args),
    Standby(standby::Args),
    Watcher(watcher::Args),
}

pub fn execute(Args { shares, driver, listen, data }: Args) -> anyhow::Result<()> {
    let (data, _temporary) = or_temporary(data)?;
    let [share] = shares[..] else {
        ensure!(listen.is_none(), "several shares choose their own ports; leave --listen out");
        return tollgate_load::launch(&shares, &driver, &data);
    };
    let options = ShareOptions { share, driver, listen, data };
    if !share.is_solo() {
        return tollgate_service::run(tollgate_load::play(options));
    }
    let (solo, argv) = Solo::join(&options)?;
    let hooks = Arc::new(Hooked(solo));
    match Role::try_parse_from(argv)? {
        Role::Server(args) => server::run(args, hooks),
        Role::Standby(args) => standby::run(args, hooks),
        Role::Watcher(args) => watcher::run(args, hooks),
    }
}

/// A workload's changes to a role.
struct Hooked(Solo);

impl tollgate_party::Hooks for Hooked {
    /// When the run is over, the role is stopped as an operator would stop it.
    fn start(self: Arc<Self>, probes: &Probes) {
        let probes = probes.clone();
        tokio::spawn(async move {
            let replays = || Replayed {
                runs: REPLAY_COUNTERS.iter().filter_map(|name| probes.total(name)).sum(),
                positions: probes.total("replayed_positions").unwrap_or(0),
            };
            if let Err(error) = self.0.attend(|| probes.readiness().is_ok(), replays).await {
                tracing::error!("{error:#}");
            }
            _ = kill_process(getpid(), Signal::TERM);
        });
    }

    fn connect(&self, directory: &Directory) -> Client {
        self.0.connect(directory)
    }
}

impl Hooks for Hooked {
    fn adapt_server(&self, client: &Client, engine: &Engine, honest: Conduct) -> Conduct {
        let Conduct { mut runner, mut setup, .. } = honest;
        let speeds = self.0.adapt_server(client, engine, &mut setup, &mut runner);
        Conduct { runner, setup, speeds, cheats: speeds.is_some() }
    }

    fn handle_filing(&self, filing: FilingReport<'_>) {
        self.0.note_filing(filing);
    }
}

impl watcher::Hooks for Hooked {
    fn adapt_games(&self, client: &Client, engine: &Engine, setup: Setup) -> Setup {
        self.0.adapt_games(client, engine, setup)
    }

    fn adapt_checks(&self, player_runtime: &PlayerRuntime<Challenger>, config: Config) -> Config {
        self.0.adapt_checks(player_runtime, config)
    }
}
