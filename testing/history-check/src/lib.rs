//! Holds a history of what clients sent and got back against each promise.
//!
//! It is written from `testing/promises.md` and `testing/history-check/README.md`, and links to no other part of
//! Tollgate. It never replays the rules: each check looks for observations that cannot all be true
//! of a judge that keeps its word, so a violation is a proof, and comes with its witnesses.

mod checks;
mod dossier;
mod evidence;
mod finding;
mod history;
mod line;
mod report;
mod seats;
mod tenure;
mod time;
mod tree;

use std::io::BufRead;

use rayon::prelude::*;

pub use crate::checks::PATIENCE_US;
use crate::evidence::Evidence;
pub use crate::finding::Finding;
use crate::history::History;
pub use crate::history::Unreadable;
pub use crate::report::Report;

/// Reads a whole history, and makes every check.
pub fn check(history: impl BufRead) -> Result<Report, Unreadable> {
    let history = History::read(history)?;
    let evidence = Evidence::gather(&history);
    let findings = checks::ALL.par_iter().map(|(name, check)| {
        let mut finding = Finding::new(name);
        check(&evidence, &mut finding);
        finding
    });
    let readings = checks::Readings::of(&evidence);
    Ok(Report::new(history.lines, history.log.worst_clock_error_us(), findings.collect(), readings))
}
