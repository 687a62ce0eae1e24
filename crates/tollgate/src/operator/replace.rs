//! Replaces a lost replica.
//!
//! To Raft nothing happens. The newcomer has its predecessor's number and key and an empty disk,
//! which the rejoin rule makes safe, so it needs no quorum and no change of members. Its address is
//! signed with a new serial even if it is the same, so that the newcomer outranks every earlier process.

use std::fmt;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::ensure;
use tollgate_wire::{Addresses, Founding, ReplicaId};

use super::{Office, parse_host, replica_parser, status};
use crate::output::Output;

/// Prepare an empty replica to take the place of a lost one; it needs the operator's key
///
/// Keep the lost one's disk until `tollgate operator wait` has passed. If three are replaced at once,
/// theirs may be the only copies of something acknowledged, and the judge waits.
#[derive(clap::Args)]
pub struct Args {
    /// The lost replica's number, from 0
    #[arg(value_parser = replica_parser())]
    replica: ReplicaId,

    /// Where the new one will listen, if not where the lost one did
    #[arg(long, value_name = "HOST[:PORT]", value_parser = parse_host)]
    at: Option<Addresses>,
}

#[derive(serde::Serialize)]
struct Report {
    replica: ReplicaId,
    address: String,
    moved: bool,
    cluster_file: PathBuf,
    key: PathBuf,
}

pub fn execute(Args { replica, at }: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let (dir, mut cluster) = (&office.dir, office.cluster.clone());
    let is_lost = status::survey(&cluster).replicas[replica as usize].status.is_none();
    ensure!(is_lost, "replica {replica} is still running; stop it first");

    let cluster_file = Founding::cluster_path(dir);
    let moved = at.is_some();
    let at = at.unwrap_or_else(|| cluster.replicas[replica as usize].clone());
    cluster.relocate(&office.operator()?, replica, at, SystemTime::now())?;
    cluster.write(&cluster_file)?;
    let address = cluster.replicas[replica as usize].parties.clone();
    let key = Founding::replica_path(dir, replica);
    output.print(&Report { replica, address, moved, cluster_file, key })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (cluster_file, key) = (self.cluster_file.display(), self.key.display());
        if self.moved {
            writeln!(
                f,
                "First copy {cluster_file} to every other replica. They take it up without a restart, \
                 and from then on shut the lost one out. Parties learn the address from them."
            )?;
        }
        writeln!(
            f,
            "Start replica {} at {}, with the new {cluster_file}. It copies the state from its peers. \
             Keep the old disk until `tollgate operator wait` has passed.",
            self.replica, self.address
        )?;
        write!(f, "  tollgate judge --cluster {cluster_file} --secrets {key} --data EMPTY_DIR")
    }
}
