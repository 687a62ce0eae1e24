//! `tollgate cheater`: a server that lies in every answer, to try a cluster against.

use std::fmt::Debug;
use std::sync::Arc;

use tollgate_adversary::{Cheat, Forger, Lie, Play, Plot};
use tollgate_client::Client;
use tollgate_model::Engine;
use tollgate_server::role::{self as server, Conduct, Hooks};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    server: server::Args,
    /// What is wrong with its answers: first, last, anywhere, weights, input, output or stop
    #[arg(long, default_value = "anywhere", value_parser = |name: &str| named(&Lie::ALL, name))]
    lie: Lie,
    /// How it defends them: prompt, last_moment, silent, garbage or scatter
    #[arg(long, default_value = "prompt", value_parser = play)]
    play: Play,
}

pub fn execute(Args { mut server, lie, play }: Args) -> anyhow::Result<()> {
    // A request that names no server should hardly ever come here.
    server.prices.markup = 2;
    server::run(server, Arc::new(Cheater(Plot { lie, play })))
}

/// The play that `name` stands for on the command line.
pub fn play(name: &str) -> Result<Play, &'static str> {
    named(&Play::ALL, name)
}

struct Cheater(Plot);

impl tollgate_party::Hooks for Cheater {}

impl Hooks for Cheater {
    fn adapt_server(&self, _: &Client, engine: &Engine, honest: Conduct) -> Conduct {
        let Conduct { runner, setup, speeds, .. } = honest;
        let plot = self.0;
        // Each answer's id is random already, and a fixed seed keeps its lie the same after a restart.
        let cheat = Cheat::new(engine.clone(), 0, move |_, _| Some(plot));
        let runner = Arc::new(Forger::new(cheat.clone(), runner, setup.workers.clone()));
        Conduct { runner, setup: cheat.setup(setup), speeds, cheats: true }
    }
}

fn named<T: Copy + Debug>(all: &[T], name: &str) -> Result<T, &'static str> {
    let is_it = |case: &T| format!("{case:?}").eq_ignore_ascii_case(&name.replace('_', ""));
    all.iter().copied().find(is_it).ok_or("see --help for the choices")
}
