//! Where a cheater or a workload can reach into a role as it starts.

use std::sync::Arc;

use tollgate_client::Client;
use tollgate_model::Engine;
use tollgate_player_runtime::{Challenger, PlayerRuntime, Setup, Speeds};
use tollgate_server::{Filing, Runner};
use tollgate_service::Probes;
use tollgate_wire::Directory;

/// How a server runs orders and plays its games.
pub struct Conduct {
    pub runner: Arc<dyn Runner>,
    pub setup: Setup,
    /// What it declares, if that is not what it measures.
    pub speeds: Option<Speeds>,
    /// Whether it tells lies on purpose, and so learns nothing from losing.
    pub cheats: bool,
}

/// By default each of these changes nothing.
pub trait Hooks: Send + Sync + 'static {
    /// Called first of all, on the role's runtime.
    fn start(self: Arc<Self>, _probes: &Probes) {}

    fn connect(&self, directory: &Directory) -> Client {
        Client::follow(directory)
    }

    fn adapt_server(&self, _client: &Client, _engine: &Engine, honest: Conduct) -> Conduct {
        honest
    }

    /// Hears how each of a server's claims fared.
    fn handle_filing(&self, _filing: Filing<'_>) {}

    /// How a watcher plays its games.
    fn adapt_games(&self, _client: &Client, _engine: &Engine, setup: Setup) -> Setup {
        setup
    }

    /// What a watcher checks, and when it accuses.
    fn adapt_checks(
        &self,
        _player_runtime: &PlayerRuntime<Challenger>,
        config: tollgate_watcher::Config,
    ) -> tollgate_watcher::Config {
        config
    }
}

/// Those of a role that is run for real.
pub struct NoHooks;

impl Hooks for NoHooks {}
