//! `tollgate books`: backing up and restoring what a gateway's API keys have bought and spent.

use std::fmt;
use std::path::PathBuf;

use tollgate_gateway::books::backup;
use tollgate_wire::Cluster;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the books to a file and check the copy, while the gateway goes on selling
    Backup(Args),
    /// Check a backup, and make it the books of a directory that has none
    Restore(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The backup. One that exists is replaced only by a later state of the same books
    file: PathBuf,
    /// The directory of the books, which the gateway logs when it starts
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// The cluster file, if the directory has several markets' books or an earlier release wrote the backup
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
}

#[derive(serde::Serialize)]
struct Report {
    purchases: i64,
    written: PathBuf,
}

pub fn execute(command: Command, output: Output) -> anyhow::Result<()> {
    let (Command::Backup(args) | Command::Restore(args)) = &command;
    let cluster =
        args.cluster.as_deref().map(Cluster::read).transpose()?.map(|it| it.genesis.cluster);
    output.print(&match command {
        Command::Backup(Args { file, data, .. }) => {
            Report { purchases: backup::make(&data, cluster, &file)?, written: file }
        }
        Command::Restore(Args { file, data, .. }) => {
            Report { purchases: backup::restore(&file, cluster, &data)?, written: data }
        }
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Wrote books with {} purchases to {}", self.purchases, self.written.display())
    }
}
