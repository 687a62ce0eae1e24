//! Moves the lead to another replica.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::time::timeout;
use tollgate_wire::ReplicaId;

use super::{Office, replica_parser, status};
use crate::output::Output;

/// Longer than a leader waits for its heir and for the election, which slow disks can draw out.
const PATIENCE: Duration = Duration::from_secs(45);

/// Have the leader give way to another replica, without an outage
#[derive(clap::Args)]
pub struct Args {
    /// The new leader's number, from 0 [default: the first to show that it has caught up]
    #[arg(long, value_name = "REPLICA", value_parser = replica_parser())]
    to: Option<ReplicaId>,
}

#[derive(serde::Serialize)]
struct Report {
    from: ReplicaId,
    leader: ReplicaId,
}

pub async fn execute(Args { to }: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    office.operator()?;
    let from = status::settled_survey(&office.cluster).leader()?;
    let leader = timeout(PATIENCE, office.peers()?.hand_over(from, to)).await.context(
        "the leader has not said how the hand-over went; see who leads in `tollgate operator status`",
    )??;
    let is_as_asked = to.map_or(leader != from, |to| leader == to);
    ensure!(is_as_asked, "the heir did not take over, and replica {leader} was elected; try again");
    output.print(&Report { from, leader })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Replica {} led, and replica {} leads now.", self.from, self.leader)
    }
}
