//! `tollgate books`: backing up, restoring and moving what a gateway's API keys have bought and spent.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tollgate_gateway::books::{Location, backup, reopen, transfer};
use tollgate_wire::Cluster;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the books to a file and check the copy, while the gateway goes on selling
    Backup(Args),
    /// Check a backup, and make it the books of a directory that has none
    Restore(Args),
    /// Move the books in a directory or a PostgreSQL database to another. If it is cut short, run it again
    Move(MoveArgs),
    /// Let gateways sell on books that were moved to a place which is lost. They lack what happened there
    Reopen(ReopenArgs),
}

#[derive(clap::Args)]
pub struct MoveArgs {
    /// Where the books are. No gateway sells there from then on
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
pub struct ReopenArgs {
    /// Where the books were
    #[arg(value_name = "DIR|URL")]
    place: String,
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
            (transfer(&from, &to, market(&cluster)?)?.purchases, to)
        }
        Command::Reopen(ReopenArgs { place, cluster }) => {
            let place = place.parse().context("cannot use that place")?;
            (reopen(&place, market(&cluster)?)?, place)
        }
    };
    output.print(&Report { purchases, written: written.to_string() })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Wrote books with {} purchases to {}", self.purchases, self.written)
    }
}
