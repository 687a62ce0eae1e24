//! Lets a replica rejoin on the operator's word.

use std::fmt;
use std::time::Duration;

use tollgate_wire::ReplicaId;

use super::reopen::reopen_or_warn;
use super::{Office, removals, replica_parser, status};
use crate::output::Output;
use crate::patience::patiently_as_peer;

/// How long a judge may take to serve once it has been vouched for.
const FIRST_ELECTION: Duration = Duration::from_secs(10);

/// Let a restarted replica rejoin though too few of its peers can confirm its disk
///
/// You give your word that none of the replicas which answer runs on an old copy of its disk. If one
/// does, and the missing replicas held the other copies, acknowledged claims, verdicts and payments
/// are undone. So a new epoch begins, and each party starts again if it finds that anything which it
/// was told is gone. Three replicas must answer with whole disks. Bringing the missing ones back with their disks needs no
/// vouching.
#[derive(clap::Args)]
pub struct Args {
    /// The waiting replica's number, from 0
    #[arg(value_parser = replica_parser())]
    replica: ReplicaId,

    // Has every party start again, whatever it was told; that gain was not measured. It is off by
    // default because a true `vouch` loses nothing, and parties then need no restart. Turn it on if
    // you suspect that a disk is an old image. See journal/bugs/bug-L3-advice-that-loses-data.md.
    /// A disk may be an old copy: have every party start again and close the market, as a restore does
    #[arg(long)]
    accept_loss: bool,
}

#[derive(serde::Serialize)]
struct Report {
    replica: ReplicaId,
    last_index: u64,
}

pub async fn execute(
    Args { replica, accept_loss }: Args,
    office: &Office,
    output: Output,
) -> anyhow::Result<()> {
    let operator = office.recovery()?;
    let vouched = patiently_as_peer(operator.vouch(replica, accept_loss)).await?;
    drop(operator);
    // An earlier vouch may have begun the epoch, and this replica have rejoined by itself since.
    if accept_loss || removals::are_any_kept(office) {
        if status::survey_within(&office.cluster, FIRST_ELECTION).leader.is_some() {
            reopen_or_warn(office).await;
        } else if vouched.is_ok() {
            eprintln!(
                "The judge has no leader yet. If it serves with no further `vouch`, run `tollgate operator reopen`."
            );
        }
    }
    let report = vouched?;
    output.print(&Report { replica, last_index: report.last.index })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replica, last_index } = self;
        write!(
            f,
            "Replica {replica}, whose log ends at entry {last_index}, rejoins without its missing \
             peers, in a new epoch. If a disk is an old copy, what only those peers held is undone."
        )
    }
}
