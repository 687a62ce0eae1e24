//! Where a cheater or a workload can reach into a server as it starts.

use std::sync::Arc;

use tollgate_client::Client;
use tollgate_model::Engine;
use tollgate_party::NoHooks;
use tollgate_player_runtime::{Setup, Speeds};

use crate::config::FilingReport;
use crate::runner::Runner;

/// How a server runs orders and plays its games.
pub struct Conduct {
    /// What runs its orders.
    pub runner: Arc<dyn Runner>,
    /// What plays its games.
    pub setup: Setup,
    /// What it declares, if that is not what it measures.
    pub speeds: Option<Speeds>,
    /// Whether it tells lies on purpose, and so learns nothing from losing.
    pub cheats: bool,
}

/// By default each of these changes nothing.
pub trait Hooks: tollgate_party::Hooks {
    /// Changes how it runs orders and plays its games.
    fn adapt_server(&self, _client: &Client, _engine: &Engine, honest: Conduct) -> Conduct {
        honest
    }

    /// Hears how each of a server's claims fared.
    fn handle_filing(&self, _filing: FilingReport<'_>) {}
}

impl Hooks for NoHooks {}
