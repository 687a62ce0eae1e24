//! What the processes of servers, standbys, watchers and gateways have in common.
//!
//! A *party* is a key with an account at the judge. Its process finds the replicas ([`link`]),
//! loads the model and stakes ([`startup`]), and does not stop silently while it can still lose a
//! game ([`obligations`]). This crate knows none of the roles.

pub mod account;
pub mod device;
#[cfg(test)]
#[allow(dead_code, reason = "other crates' tests use the rest")]
mod far_judge;
pub mod link;
mod meanings;
pub mod obligations;
pub mod patience;
pub mod raise;
pub mod soundness;
pub mod startup;

use std::sync::Arc;
use std::time::Duration;

use tollgate_client::Client;
use tollgate_service::Probes;
use tollgate_wire::Directory;

/// Lets a cheater or a workload change a role as it starts. By default nothing is changed.
pub trait Hooks: Send + Sync + 'static {
    /// Called before anything else, on the role's runtime.
    fn start(self: Arc<Self>, _probes: &Probes) {}

    /// Makes the role's client of the judge.
    fn connect(&self, directory: &Directory) -> Client {
        Client::follow(directory)
    }
}

/// The hooks of a role that is run for real.
pub struct NoHooks;

impl Hooks for NoHooks {}

/// A span of time, rounded up to the second.
pub fn rough_span(ms: u64) -> humantime::Duration {
    Duration::from_secs(ms.div_ceil(1000)).into()
}
