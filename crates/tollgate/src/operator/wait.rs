//! Waits until the judge can spare a replica, as a rolling restart must between two.

use std::time::{Duration, Instant};

use crate::patience::patiently_as_peer;
use anyhow::{anyhow, bail, ensure};
use tollgate_judge::OperatorError;
use tollgate_protocol::TERMS_PER_EPOCH;
use tollgate_wire::{Founding, REPLICAS};

use super::record::RecordFile;
use super::{Office, admit, new_history_id, removals, reopen, status};
use crate::output::Output;

const POLL: Duration = Duration::from_millis(100);

/// Wait until all five replicas serve and have caught up, so that one can be stopped
///
/// With the operator's key it also finishes `init` and `restore`: it founds a new cluster's judge,
/// once only, and has the judge go on from a backup that has been restored. It also repeats any
/// removal that has been undone. It fails while a new history waits for `tollgate operator reopen`.
#[derive(clap::Args)]
pub struct Args {
    /// Fail after this long
    #[arg(long, value_name = "DURATION", default_value = "10m")]
    timeout: humantime::Duration,

    /// Reopen a new history for whoever may read and issue in it, as `reopen --confirm` does
    #[arg(long)]
    reopen: bool,
}

pub async fn execute(args: &Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let started = Instant::now();
    // Under load the five are never level, so each must pass where the foremost was a moment ago.
    let mut mark = None;
    let mut outcome = Err(anyhow!("the judge has no leader"));
    loop {
        let survey = status::survey(&office.cluster);
        // The market can trade long before all five have refilled.
        let has_key = Founding::operator_path(&office.dir).exists();
        if survey.is_closed() && has_key {
            let rights = reopen::reopen(office, args.reopen).await;
            if let Some(rights) = rights.as_ref().ok().filter(|it| it.closed) {
                eprintln!("{rights}");
                bail!("a new history has begun, and the market is closed");
            }
            outcome = rights.map(drop);
        } else if survey.is_closed() {
            outcome = Err(anyhow!(
                "a new history has begun, and the market is closed; run `tollgate operator reopen` \
                 beside the operator's key"
            ));
        } else if survey.leader.is_some() && outcome.is_err() {
            outcome = removals::repeat_undone(office).await;
        }
        let whole = survey.serving().filter(|(_, status)| !status.refilling);
        let applied: Vec<_> = whole.map(|(_, status)| status.applied).collect();
        let past = applied.iter().filter(|&&it| mark.is_some_and(|mark| it >= mark)).count();
        if past == REPLICAS || started.elapsed() > *args.timeout {
            output.print(&survey)?;
            ensure!(past == REPLICAS, "only {past} replicas serve and have caught up; stop none");
            if let Some((_, status)) = survey.serving().next() {
                // The directory may be read-only, or lack the operator's key.
                _ = removals::learn(office).await;
                _ = RecordFile::note_serving(
                    &office.dir,
                    status.term / TERMS_PER_EPOCH,
                    status.history_id(),
                );
            }
            outcome?;
            return admit::make_public_if_asked(office).await;
        }
        if survey.leader.is_none() && survey.running().count() == REPLICAS {
            let left = args.timeout.saturating_sub(started.elapsed());
            tokio::time::timeout(left, begin_history_if_due(office)).await.unwrap_or(Ok(()))?;
        }
        mark = applied.into_iter().max();
        tokio::time::sleep(POLL).await;
    }
}

/// Fails only if waiting cannot help. A call that fails is made again in the next round.
async fn begin_history_if_due(office: &Office) -> anyhow::Result<()> {
    // Anyone may wait. The replicas' statuses say so if they need the operator.
    if !Founding::operator_path(&office.dir).exists() {
        return Ok(());
    }
    let Ok(operator) = office.recovery() else { return Ok(()) };
    match patiently_as_peer(operator.begin_if_due(new_history_id())).await {
        Ok(Err(refusal @ OperatorError::Refused(_))) => Err(refusal.into()),
        _ => Ok(()),
    }
}
