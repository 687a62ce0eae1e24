//! Waits until the judge can spare a replica, as a rolling restart must between two.

use std::time::{Duration, Instant};

use anyhow::ensure;
use tollgate_wire::REPLICAS;

use super::{Office, status};
use crate::output::Output;

const POLL: Duration = Duration::from_millis(100);

/// Wait until all five replicas serve and have caught up, so that one can be stopped
#[derive(clap::Args)]
pub struct Args {
    /// Fail after this long
    #[arg(long, value_name = "DURATION", default_value = "10m")]
    timeout: humantime::Duration,
}

pub fn execute(args: &Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let started = Instant::now();
    // Under load the five are never level, so each must pass where the foremost was a moment ago.
    let mut mark = None;
    loop {
        let survey = status::survey(&office.cluster);
        let applied: Vec<_> = survey.serving().map(|(_, status)| status.applied).collect();
        let past = applied.iter().filter(|&&it| mark.is_some_and(|mark| it >= mark)).count();
        if past == REPLICAS || started.elapsed() > *args.timeout {
            output.print(&survey)?;
            ensure!(past == REPLICAS, "only {past} replicas serve and have caught up; stop none");
            return Ok(());
        }
        mark = applied.into_iter().max();
        std::thread::sleep(POLL);
    }
}
