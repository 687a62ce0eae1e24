//! What the checks found.

use std::fmt;

use serde::Serialize;

use crate::checks::Readings;
use crate::finding::{Finding, MOST_EXAMPLES};

/// The outcome of all the checks.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// The first few that each check found. Empty if every promise held.
    pub violations: Vec<String>,
    /// The history's length.
    pub lines: u64,
    /// The most by which any client's clock was out. Every check allows for that.
    pub clock_error_us: i64,
    /// One for each check.
    pub checks: Vec<Finding>,
    #[serde(skip)]
    readings: Readings,
}

impl Report {
    pub(crate) fn new(
        lines: u64,
        clock_error_us: i64,
        checks: Vec<Finding>,
        readings: Readings,
    ) -> Self {
        let violations = checks.iter().flat_map(|check| check.examples.clone()).collect();
        Self { violations, lines, clock_error_us, checks, readings }
    }

    /// The report on a set of runs: all that each found, and `pooled-readings`, which holds the
    /// sum of their clock readings to the rule for one run.
    pub fn pool(runs: &[Self]) -> Self {
        let mut checks = Vec::<Finding>::new();
        for finding in runs.iter().flat_map(|run| &run.checks) {
            let Some(sum) = checks.iter_mut().find(|sum| sum.name == finding.name) else {
                checks.push(finding.clone());
                continue;
            };
            sum.cases += finding.cases;
            sum.broken += finding.broken;
            sum.examples.extend_from_slice(&finding.examples);
            sum.examples.truncate(MOST_EXAMPLES);
        }
        let readings = runs.iter().map(|run| run.readings).fold(Readings::default(), Readings::and);
        let mut pooled = Finding::new("pooled-readings");
        readings.check(&mut pooled);
        checks.push(pooled);
        let clock_error_us = runs.iter().map(|run| run.clock_error_us).max().unwrap_or(0);
        Self::new(runs.iter().map(|run| run.lines).sum(), clock_error_us, checks, readings)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Finding { name, cases, broken, .. } in &self.checks {
            match (cases, broken) {
                (0, _) => writeln!(f, "{name:<20} never put to the test")?,
                (_, 0) => writeln!(f, "{name:<20} held in {cases} cases")?,
                _ => writeln!(f, "{name:<20} BROKEN in {broken} of {cases} cases")?,
            }
        }
        self.violations.iter().try_for_each(|violation| writeln!(f, "  {violation}"))?;
        let outcome = if self.violations.is_empty() { "every check held" } else { "FAILED" };
        write!(f, "{} lines, timed to within {} us: {outcome}", self.lines, self.clock_error_us)
    }
}
