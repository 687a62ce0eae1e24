//! Tries a command again when its leader fails it, as one that has just lost the lead or its lease does.

use std::time::{Duration, Instant};

use tollgate_wire::Cluster;

use super::status::{Report, settled_survey};

/// No try begins later than this after the first. So one that fails after long work is not repeated.
const RETRY_FOR: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(500);

/// Runs `attempt` with a fresh survey each time. A judge that has no leader to begin with is not waited for.
pub async fn with_leader<T>(
    cluster: &Cluster,
    attempt: impl AsyncFn(Report) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut survey = settled_survey(cluster);
    survey.leader()?;
    let began = Instant::now();
    loop {
        match attempt(survey).await {
            Err(_) if began.elapsed() < RETRY_FOR => tokio::time::sleep(PAUSE).await,
            outcome => return outcome,
        }
        survey = settled_survey(cluster);
    }
}
