//! Lets a replica rejoin on the operator's word.

use std::fmt;

use tollgate_wire::ReplicaId;

use super::{Office, removals, replica_parser};
use crate::output::Output;
use crate::patience::patiently_as_peer;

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
    // you suspect that a disk is an old image. See journal/bug-L3-advice-that-loses-data.md.
    /// A disk may be an old copy: have every party start again, as after a restore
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
    let vouching = async {
        removals::announce_to_those_present(&office.dir, &operator, replica).await?;
        operator.vouch(replica, accept_loss).await
    };
    let vouched = patiently_as_peer(vouching).await?;
    // An earlier vouch may have begun the epoch, and this replica have rejoined by itself since.
    removals::repeat_after_vouch(office, vouched.is_ok()).await;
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
