//! Goes on from what is left, once three disks or more are lost.

use std::fmt;

use tollgate_judge::Salvaged;
use tollgate_wire::ReplicaId;

use super::reopen::reopen_or_warn;
use super::{Office, new_history_id};
use crate::output::Output;
use crate::patience::patiently_as_peer;

/// Go on from the best disk that is left, after three or four are lost for good
///
/// Whatever the judge acknowledged that this disk had not been sent is undone, and nobody can tell
/// how much that is. A new epoch begins, as after a restore. All five replicas must be running.
///
/// First see that the old processes cannot run again. Three that are alive behind a cut go on as a
/// judge of their own, and all that they confirm is lost.
#[derive(clap::Args)]
pub struct Args {
    /// Do it; without this the command only says what may be lost
    #[arg(long)]
    accept_loss: bool,
}

#[derive(serde::Serialize)]
struct Report {
    replica: ReplicaId,
    last_index: u64,
    epoch: u64,
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let operator = office.recovery()?;
    let salvaging = operator.salvage(new_history_id(), args.accept_loss);
    let Salvaged { source, history } = patiently_as_peer(salvaging).await??;
    drop(operator);
    reopen_or_warn(office).await;
    output.print(&Report {
        replica: source,
        last_index: history.from.index,
        epoch: history.epoch(),
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { replica, last_index, epoch } = self;
        write!(
            f,
            "The judge goes on from entry {last_index} of replica {replica}, in epoch {epoch}. \
             Whatever it acknowledged after that entry is undone. Keep the lost replicas' old \
             hosts switched off, or out of every party's reach."
        )
    }
}
