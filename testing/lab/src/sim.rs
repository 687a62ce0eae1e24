//! `tollgate sim`: whole markets under simulated faults, each replayable from its seed.

use std::num::NonZeroUsize;

use indicatif::ProgressBar;
use tollgate_sim::{Campaign, Kind};

use tollgate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// The first run's seed; each of the others has the next
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many runs to make. A single run is told in full, and logs as $TOLLGATE_LOG says
    #[arg(long, value_name = "N", default_value_t = 100)]
    runs: u64,
    /// Make runs of one kind only: faults, deadlines, overload, standby, siege, audits, orphans, calls, backlogs, comebacks, finality, consents, links, hangs, books, reads, retries, steered, shortened, restores, clock, leaders, crowd, vouches, salvages or tokens [default: the seed decides]
    #[arg(long)]
    kind: Option<Kind>,
    /// How many to make at once, which does not change the result [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
    // Saves the runs after the first failure; that gain was not measured. It is off by default, so
    // that every seed is reported. Turn it on when one failing seed is enough. No journal entry
    // covers this flag; the nearest is journal/decisions/simulator.md.
    /// End with the first run that breaks a promise
    #[arg(long)]
    stop_early: bool,
}

pub fn execute(
    Args { seed, runs, kind, threads, stop_early }: Args,
    output: Output,
) -> anyhow::Result<()> {
    if runs == 1 {
        tollgate_service::start_logging("off")?;
    }
    let threads = threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let (campaign, bar) =
        (Campaign { seed, runs, kind, threads, stops_early: stop_early }, ProgressBar::new(runs));
    let summary = campaign.conduct(|seed, violation| {
        if let Some(violation) = violation.filter(|_| runs > 1) {
            bar.suspend(|| eprintln!("seed {seed} broke {violation}"));
        }
        bar.inc(1);
    })?;
    bar.finish_and_clear();
    output.print(&summary)?;
    if let Some(first) = summary.failures.first() {
        let kind = kind.map(|kind| format!(" --kind {kind}")).unwrap_or_default();
        anyhow::bail!("a promise was broken; replay it with --seed {} --runs 1{kind}", first.seed);
    }
    Ok(())
}
