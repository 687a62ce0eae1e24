//! Goes on from what is left, once three disks or more are lost.

use std::fmt;

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use tollgate_judge::{Disk, Salvage, epoch_from, needs_salvage, refusal_to_salvage};
use tollgate_protocol::TERMS_PER_EPOCH;
use tollgate_wire::{REPLICAS, ReplicaId};

use super::{Office, replicas};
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
    let (operator, peers) = (office.operator()?, office.peers()?);
    let ask = async |replica| {
        let report = peers.report(replica).await.map(|report| (replica, report));
        report.with_context(|| {
            format!(
                "replica {replica} does not answer; start it first, on its own disk if it has one"
            )
        })
    };
    let reports = try_join_all(replicas().map(ask)).await?;
    let whole = reports.iter().filter(|(_, report)| report.disk >= Disk::Whole).count();
    let others = Vec::from_iter(reports[1..].iter().map(|&(_, report)| Some(report)));
    ensure!(
        needs_salvage(&reports[0].1, &others),
        "the judge needs no salvage, and recovers by itself; see `tollgate operator wait`"
    );
    if let Some(why) = refusal_to_salvage(&reports) {
        bail!(why);
    }
    let (replica, best) = reports.iter().max_by_key(|(_, it)| it.last).expect("five reports");
    ensure!(
        args.accept_loss,
        "only {whole} of {REPLICAS} disks are whole. The longest log is replica {replica}'s, and ends \
         at {}. Every claim, verdict and payment that the judge acknowledged after that would be \
         undone. If a lost disk can be brought back, or a backup is newer, use that. Otherwise make \
         sure that the lost replicas' old processes cannot run again, since three of them would go on \
         confirming what this judge never has, and run this again with --accept-loss",
        best.last
    );
    // The lost disks may have been in a later epoch than these, but not in a later second's.
    let term = reports.iter().map(|(_, report)| report.term).max().unwrap_or_default();
    let clock_s = peers.epoch_by_clocks().await.context("cannot read all five hosts' clocks")?;
    let epoch = epoch_from(term / TERMS_PER_EPOCH + 1, clock_s);
    let order = Salvage { boot: best.boot, term: epoch.saturating_mul(TERMS_PER_EPOCH) };
    let order = operator.sign(office.cluster.genesis.cluster, order);
    patiently_as_peer(peers.salvage(*replica, &order)).await??;
    output.print(&Report { replica: *replica, last_index: best.last.index, epoch })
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
