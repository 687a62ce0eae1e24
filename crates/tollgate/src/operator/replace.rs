//! Replaces a lost replica.
//!
//! To Raft nothing happens. The newcomer has its predecessor's number and key and an empty disk,
//! which the rejoin rule makes safe, so it needs no quorum and no change of members. A new address is
//! signed, so that replicas can pass it on to each other and to parties.

use std::fmt;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::ensure;
use tollgate_wire::{Addresses, Founding, ReplicaId};

use super::{Office, parse_host, replica_parser, status};
use crate::output::Output;

/// Prepare an empty replica to take the place of a lost one
#[derive(clap::Args)]
pub struct Args {
    /// The lost replica's number, from 0
    #[arg(value_parser = replica_parser())]
    replica: ReplicaId,

    /// Where the new one will listen, if not where the lost one did; it needs the operator's key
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
    // Two processes under one number could each vote in the same election.
    let is_lost = status::survey(&cluster).replicas[replica as usize].status.is_none();
    ensure!(is_lost, "replica {replica} is still running; stop it first");

    let cluster_file = Founding::cluster_path(dir);
    let moved = at.is_some();
    if let Some(at) = at {
        cluster.relocate(&office.operator()?, replica, at, SystemTime::now())?;
        cluster.write(&cluster_file)?;
    }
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
            "Start replica {} at {}; it copies the state from its peers:",
            self.replica, self.address
        )?;
        write!(f, "  tollgate judge --cluster {cluster_file} --secrets {key} --data EMPTY_DIR")
    }
}
