//! Makes a replica's disk out of a backup.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, ensure};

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

pub fn execute(
    Args { file, data }: Args,
    open: impl FnOnce() -> anyhow::Result<Office>,
    output: Output,
) -> anyhow::Result<()> {
    // Before anything can fail, so that no replica starts on the directory as if it were empty. The restore reports any error.
    _ = tollgate_judge::begin_restore(&data);
    let office = open()?;
    ensure!(
        status::survey(&office.cluster).running().next().is_none(),
        "a replica is running. One lost disk needs no backup: its replica copies the state from the others, \
         once this directory has no file `restore-unfinished`. \
         To roll the whole judge back, first stop all five"
    );
    let position = tollgate_upgrade::restore(&office.cluster.genesis, &file, &data, &office.dir);
    let position = position.with_context(|| format!("cannot restore {}", file.display()))?;
    output.print(&Report { data, index: position.index })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} holds the state at entry {}. Start one replica on it and four on empty disks, and \
             run `tollgate operator wait` with the operator's key. It says how to reopen the market. Parties start \
             again by themselves.",
            self.data.display(),
            self.index
        )
    }
}
