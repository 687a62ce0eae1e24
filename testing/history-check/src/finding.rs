//! What one check found.

use std::fmt;

use serde::Serialize;

/// One fault tends to break a promise thousands of times over.
pub(crate) const MOST_EXAMPLES: usize = 5;

/// The outcome of one check.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    /// Its name in `testing/promises.md`.
    pub name: &'static str,
    /// How many times the history put it to the test. If none, passing it shows nothing.
    pub cases: u64,
    /// How many of those failed.
    pub broken: u64,
    #[serde(skip)]
    pub(crate) examples: Vec<String>,
}

impl Finding {
    pub(crate) fn new(name: &'static str) -> Self {
        Self { name, cases: 0, broken: 0, examples: vec![] }
    }

    pub(crate) fn require(&mut self, holds: bool, otherwise: fmt::Arguments) {
        self.cases += 1;
        self.broken += u64::from(!holds);
        if !holds && self.examples.len() < MOST_EXAMPLES {
            self.examples.push(format!("{}: {otherwise}", self.name));
        }
    }
}

/// Counts a case, and says what is wrong unless it holds.
macro_rules! require {
    ($finding:expr, $holds:expr, $($otherwise:tt)+) => {
        $finding.require($holds, format_args!($($otherwise)+))
    };
}
pub(crate) use require;
