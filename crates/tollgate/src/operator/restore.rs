//! Makes a replica's disk out of a backup.

use std::fmt;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use tollgate_protocol::TERMS_PER_EPOCH;

use super::{Office, status};
use crate::output::Output;

/// Put a backup on one replica's disk, after every replica's has been lost
///
/// All that the judge acknowledged after the backup is undone. While any replica's disk survives,
/// see `tollgate operator salvage` instead.
#[derive(clap::Args)]
pub struct Args {
    /// A file made by `tollgate operator backup`
    file: PathBuf,

    /// The replica's data directory, which must be empty or hold a restore that failed
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

#[derive(serde::Serialize)]
struct Report {
    data: PathBuf,
    index: u64,
}

pub fn execute(Args { file, data }: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    ensure!(
        status::survey(&office.cluster).replicas.iter().all(|replica| replica.status.is_none()),
        "a replica is running. One lost disk needs no backup: start its replica on an empty one. \
         To roll the whole judge back, first stop all five"
    );
    // Nobody knows the lost judge's last term. Its epoch was an earlier second's, or the first.
    let term = UNIX_EPOCH.elapsed()?.as_secs() * TERMS_PER_EPOCH;
    let position = tollgate_judge::restore(office.cluster.genesis.cluster, &file, &data, term);
    let position = position.with_context(|| format!("cannot restore {}", file.display()))?;
    output.print(&Report { data, index: position.index })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} holds the state at entry {}. Start one replica on it and four on empty disks. \
             Parties start again by themselves.",
            self.data.display(),
            self.index
        )
    }
}
