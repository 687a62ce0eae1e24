//! Tollgate's test rigs. `tollgate sim`, `load` and `check` run this binary.
//!
//! It has every command of `tollgate` too, since `load` starts replicas and parties as copies of
//! itself.

mod check;
mod load;
mod load_relay;
mod load_share;
mod sim;

use tollgate::output::Output;

#[derive(clap::Subcommand)]
enum Rig {
    /// Run whole markets under simulated faults, and check every promise
    Sim(sim::Args),
    /// Run a workload against five replicas, and report times and broken promises
    Load(load::Args),
    /// Play some of a workload's parties, for a `tollgate load` on any machine
    LoadShare(load_share::Args),
    /// Delay the links to one replica, for `tollgate load --round-trip`
    #[command(hide = true)]
    LoadRelay(load_relay::Args),
    /// Hold a history of what clients sent and got back against each promise
    Check(check::Args),
}

impl tollgate::Rigs for Rig {
    fn execute(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Sim(args) => sim::execute(args, output),
            Self::Load(args) => load::execute(args, output),
            Self::LoadShare(args) => load_share::execute(args),
            Self::LoadRelay(args) => load_relay::execute(args),
            Self::Check(args) => check::execute(args, output),
        }
    }

    /// The simulator reports a panic as a broken promise, with the seed that led to it.
    fn catches_panics(&self) -> bool {
        matches!(self, Self::Sim(_))
    }
}

fn main() -> std::process::ExitCode {
    tollgate::main::<Rig>()
}
