//! `tollgate books`: backing up, restoring and moving what a gateway's API keys have bought and spent.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tollgate_gateway::books::{Location, backup, transfer};
use tollgate_wire::Cluster;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the books to a file and check the copy, while the gateway goes on selling
    Backup(Args),
    /// Check a backup, and make it the books of a directory that has none
    Restore(Args),
    /// Add the books in a directory or a PostgreSQL database to those in another. The first stay as they are
    Move(MoveArgs),
}

#[derive(clap::Args)]
pub struct MoveArgs {
    /// Where the books are. Stop their gateways first, or run this again afterwards
    #[arg(long, value_name = "DIR|URL")]
    from: String,
    /// Where they are to be. Gateways may be selling there
    #[arg(long, value_name = "DIR|URL")]
    to: String,
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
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
    written: String,
}

pub fn execute(command: Command, output: Output) -> anyhow::Result<()> {
    let market = |file: &Path| Cluster::read(file).map(|it| it.genesis.cluster);
    let (purchases, written) = match command {
        Command::Backup(Args { file, data, cluster }) => {
            let cluster = cluster.as_deref().map(market).transpose()?;
            (backup::make(&data, cluster, &file)?, Location::Folder(file))
        }
        Command::Restore(Args { file, data, cluster }) => {
            let cluster = cluster.as_deref().map(market).transpose()?;
            (backup::restore(&file, cluster, &data)?, Location::Folder(data))
        }
        Command::Move(MoveArgs { from, to, cluster }) => {
            let from = from.parse().context("cannot use --from")?;
            let to: Location = to.parse().context("cannot use --to")?;
            (transfer(from, to.clone(), market(&cluster)?)?, to)
        }
    };
    output.print(&Report { purchases, written: written.to_string() })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Wrote books with {} purchases to {}", self.purchases, self.written)
    }
}
