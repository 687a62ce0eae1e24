//! Replaces a lost replica.
//!
//! To Raft nothing happens. The newcomer has its predecessor's number and key and an empty disk,
//! which the rejoin rule makes safe, so it needs no quorum and no change of members. Its address is
//! signed with a new serial even if it is the same, so that the newcomer outranks every earlier process.

use std::fmt;
use std::fs::File;
use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, bail, ensure};
use tollgate_wire::{Addresses, Cluster, Founding, ReplicaId};

use super::status::{self, Occupant};
use super::{Office, hosts, parse_host, replica_parser, replicas};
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
    let dir = &office.dir;
    let cluster_file = Founding::cluster_path(dir);
    // The whole file is written back, so no other move may come between the read and the write.
    let lock = File::open(dir).and_then(|lock| lock.lock().map(|()| lock));
    let _lock = lock.with_context(|| format!("cannot lock {}", dir.display()))?;
    let mut cluster = Cluster::read(&cluster_file)?;
    let is_lost = status::survey(&cluster).running().all(|it| it != replica);
    ensure!(is_lost, "replica {replica} is still running; stop it first");
    if let Some(at) = &at {
        refuse_taken(&cluster, replica, at)?;
    }

    let moved = at.is_some();
    let at = at.unwrap_or_else(|| cluster.replicas[replica as usize].clone());
    cluster.relocate(&office.operator()?, replica, at, SystemTime::now())?;
    cluster.write(&cluster_file)?;
    let address = cluster.replicas[replica as usize].parties.clone();
    let key = Founding::replica_path(dir, replica);
    output.print(&Report { replica, address, moved, cluster_file, key })
}

/// Fails if `at` is another replica's than `replica`'s. A relocation is gossiped for good, so a slip
/// must be caught before it is signed.
fn refuse_taken(cluster: &Cluster, replica: ReplicaId, at: &Addresses) -> anyhow::Result<()> {
    // The file may list a tunnel to the address that was signed.
    let signed = cluster.relocations.iter().map(|it| (it.replica, &it.to));
    let known = replicas().zip(&cluster.replicas).chain(signed);
    hosts::refuse_shared(at, known.filter(|&(other, _)| other != replica))?;
    // A host can have addresses that no name shows, and the file can have missed a move.
    match status::occupant(cluster, at).filter(|&it| it != Occupant::Replica(replica)) {
        Some(occupant) => bail!("{occupant} answers at {}; give another HOST:PORT", at.parties),
        None => Ok(()),
    }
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
