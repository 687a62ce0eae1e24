//! `tollgate upgrade`: carries a stopped judge and its mirrors over from an earlier release.

use std::fmt;
use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::ensure;
use serde::Serialize;
use tollgate_upgrade::{ClusterFile, Converted, Replica, Report, Upgrade};
use tollgate_wire::ReplicaSecrets;

use crate::output::{Output, span};
use crate::up::Plan;

#[derive(clap::Args)]
pub struct Args {
    /// The directory of a local market. With --data, any directory that holds cluster.toml
    #[arg(long, env = "TOLLGATE_DIR", default_value = ".tollgate")]
    dir: PathBuf,

    /// The program of the release that wrote the data. It takes one last backup, with parties shut out
    #[arg(long, value_name = "PATH")]
    old_binary: Option<PathBuf>,

    /// Where that backup is, or is to be put. [default: upgrade-to-N/judge.backup in --data, or else in --dir]
    #[arg(long, value_name = "FILE")]
    backup: Option<PathBuf>,

    /// Upgrade a mirror with no backup. Its archive is converted into DATA/archive-until-N, and it begins a new one
    #[arg(long, requires = "data", conflicts_with_all = ["backup", "secrets"])]
    new_archive: bool,

    /// Upgrade only this data directory, of one replica or one mirror on this host
    #[arg(long, value_name = "DIR")]
    data: Option<PathBuf>,

    /// That replica's key file. Replica 0 takes the backup, and the others wait until it is copied to them
    #[arg(long, value_name = "FILE", requires = "data")]
    secrets: Option<PathBuf>,

    /// The interface on which that replica listens, as for `tollgate judge`
    #[arg(long, value_name = "IP", requires = "secrets")]
    bind: Option<IpAddr>,

    /// The operator's key, which replica 0's host needs for the backup [default: operator.key in --dir]
    #[arg(long, value_name = "FILE")]
    operator_key: Option<PathBuf>,

    /// Go on though the local market is a copy, and give up whatever only the original holds
    #[arg(long, conflicts_with = "data")]
    accept_loss: bool,

    /// From 81b9cd0, whose answers no later release can check: pay for those that are still in their window
    #[arg(long)]
    close_windows: bool,

    /// Put the old files back, for the old program to run on. It is refused once the new judge has served
    #[arg(long)]
    undo: bool,
}

#[derive(Serialize)]
struct Undone {
    /// The directories that have their old files again.
    undone: Vec<PathBuf>,
}

#[derive(Serialize)]
struct Outcome {
    /// False if there was nothing left to upgrade.
    changed: bool,
    #[serde(flatten)]
    report: Option<Report>,
}

#[derive(Serialize)]
struct NewClusterFile {
    changed: bool,
    old_file: PathBuf,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let Args {
        dir,
        old_binary,
        backup,
        new_archive,
        data,
        secrets,
        bind,
        operator_key,
        accept_loss,
        close_windows,
        undo,
    } = args;
    let mut upgrade = match data {
        Some(data) => {
            let replica = secrets.map(|secrets| {
                let id = ReplicaSecrets::read(&secrets)?.replica;
                anyhow::Ok(Replica { id, secrets, data: data.clone(), bind })
            });
            Upgrade::of_host(&dir, &data, replica.transpose()?)?
        }
        None => {
            let is_local_market = Plan::read(&dir)?.is_some();
            let cluster_file = ClusterFile { dir: &dir };
            if !is_local_market && undo && cluster_file.undo()? {
                return output.print(&Undone { undone: vec![dir] });
            }
            if !is_local_market
                && !undo
                && let Some(old_file) = cluster_file.upgrade()?
            {
                return output.print(&NewClusterFile { changed: true, old_file });
            }
            ensure!(
                is_local_market,
                "{} is not a directory of `tollgate up`. On a host of a real judge, name the data \
                 directory with --data, and a replica's key file with --secrets",
                dir.display()
            );
            Upgrade::of_local_market(&dir)?
        }
    };
    if undo {
        return output.print(&Undone { undone: upgrade.undo()? });
    }
    if let Some(operator_key) = operator_key {
        upgrade = upgrade.with_operator_key(operator_key);
    }
    if accept_loss {
        upgrade = upgrade.accept_loss();
    }
    if new_archive {
        upgrade = upgrade.new_archive();
    }
    if close_windows {
        upgrade = upgrade.close_windows();
    }
    let report = upgrade.run(old_binary.as_deref(), backup.as_deref())?;
    output.print(&Outcome { changed: report.is_some(), report })
}

impl fmt::Display for Undone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.undone.is_empty() {
            return write!(f, "There is no upgrade to undo.");
        }
        write!(f, "The old program can run again on:")?;
        self.undone.iter().try_for_each(|folder| write!(f, "\n  {}", folder.display()))
    }
}

impl fmt::Display for NewClusterFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "cluster.toml now has a key for each replica. Give it to every host and party, and then \
             upgrade each replica.\nThe old one is {}.",
            self.old_file.display()
        )
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(Report { backup, old_files }) = &self.report else {
            return write!(f, "There is nothing to upgrade.");
        };
        match backup {
            Some(Converted { file, index, chain, grace_ms, receipts, .. }) => writeln!(
                f,
                "Upgraded from {}, the state at entry {index}.\n\
                 The new chain begins with {chain}, on every host.\n\
                 Once the judge serves again, log time stands still for {}.\n\
                 Publish {} with cluster.toml, so that earlier receipts can be verified offline.",
                file.display(),
                span(*grace_ms),
                receipts.display()
            )?,
            None => writeln!(
                f,
                "The mirror begins a new archive, from a snapshot of the judge. `tollgate explorer --mirror` shows \
                 the old one, in the folder archive-until-N."
            )?,
        }
        write!(f, "When all is well, the old files can be deleted:")?;
        old_files.iter().try_for_each(|folder| write!(f, "\n  {}", folder.display()))
    }
}
