//! `tollgate check`: hold a history against each promise.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tollgate_history_check::Report;

use tollgate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// What `tollgate load --history` wrote. The clock's readings of several runs are also judged together
    #[arg(required = true)]
    history: Vec<PathBuf>,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let mut runs: Vec<_> = args.history.iter().map(|it| check(it)).collect::<Result<_, _>>()?;
    let report = if runs.len() == 1 { runs.remove(0) } else { Report::pool(&runs) };
    output.print(&report)?;
    ensure!(report.violations.is_empty(), "a promise was broken: {}", report.violations[0]);
    Ok(())
}

pub fn check(history: &Path) -> anyhow::Result<Report> {
    let file = File::open(history).with_context(|| format!("cannot read {}", history.display()))?;
    tollgate_history_check::check(BufReader::new(file))
        .with_context(|| format!("cannot check {}", history.display()))
}
