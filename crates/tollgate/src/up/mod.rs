//! `tollgate up`: a whole market on this machine, each node a process of its own.

mod local;
mod plan;

use std::fmt;
use std::path::Path;

use serde::Serialize;
use tollgate_devnet::{Ports, Roster};

pub use self::local::{Local, USER};
pub use self::plan::{Plan, Wishes};
use crate::buy::Place;
use crate::output::Output;

pub const DEFAULT_PORT: u16 = 8400;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// The gateway's port; the other nodes take those after it. 0 picks free ones
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: u16,
    #[command(flatten)]
    wishes: Wishes,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(async {
        let dir = &args.place.dir;
        let local = Local::start(dir, Ports::starting_at(args.port)?, &args.wishes).await?;
        // Whoever sees the roster may stop the cluster at once. A signal that came before its handler
        // would leave the roster behind, and the next start would seem ready before it was.
        let stop = tollgate_service::stop_signal()?;
        local.write_roster()?;
        output.print(&Welcome { roster: &local.roster, dir })?;
        local.watch(stop).await;
        Ok(())
    })
}

/// How to use a cluster that has just come up.
#[derive(Serialize)]
pub struct Welcome<'a> {
    #[serde(flatten)]
    pub roster: &'a Roster,
    pub dir: &'a Path,
}

impl fmt::Display for Welcome<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Roster { gateway, api_key, model, explorer, nodes } = self.roster;
        let (names, dir): (Vec<_>, _) =
            (nodes.iter().map(|node| &*node.name).collect(), self.dir.display());
        let program = std::env::args().next().unwrap_or_default();
        writeln!(f, "The market is open: {}.\n", names.join(", "))?;
        writeln!(f, "Watch it, and catch a cheater yourself, in the explorer:")?;
        writeln!(f, "  {explorer}\n  {explorer}/playground#key={api_key}\n")?;
        writeln!(f, "Point any OpenAI client at it, with the model \"{model}\":")?;
        writeln!(f, "  export OPENAI_BASE_URL={gateway} OPENAI_API_KEY={api_key}\n")?;
        writeln!(f, "Or ask from another terminal:")?;
        writeln!(f, "  {program} ask --dir {dir} \"Why is the sky blue?\"\n")?;
        write!(f, "Its keys, logs and cluster.json are in {dir}. Ctrl-C stops it.")
    }
}
