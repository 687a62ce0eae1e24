//! What a run leaves behind.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};

use super::{Promise, Violation};

/// How often each thing happened. It shows that runs without violations were not without events.
pub type Tally = BTreeMap<&'static str, u64>;

/// A place in the one order in which parties send and hear things.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub(super) u64);

#[derive(Default)]
pub struct RunRecord {
    pub now_ms: u64,
    /// Faults, leaders, claims and verdicts, a line for each.
    pub account: String,
    pub tally: Tally,
    /// The first. Any others would mostly be its consequences.
    pub violation: Option<Violation>,
    /// Covers every time and number in the account, and the timing of all that any party heard from
    /// the judge. It leaves out the account's words, so that renaming a type does not change it.
    pub digest: blake3::Hasher,
}

impl RunRecord {
    pub fn tell(&mut self, what: impl Display) {
        let (seconds, ms, from) = (self.now_ms / 1000, self.now_ms % 1000, self.account.len());
        let _ = writeln!(self.account, "{seconds:4}.{ms:03}  {what}");
        let line = self.account.as_bytes()[from..].iter().copied();
        self.digest.update(&Vec::from_iter(line.filter(|&it| it.is_ascii_digit() || it == b'\n')));
    }

    pub fn count(&mut self, what: &'static str) {
        self.count_many(what, 1);
    }

    pub fn count_many(&mut self, what: &'static str, count: u64) {
        *self.tally.entry(what).or_default() += count;
    }

    pub fn fail(&mut self, promise: Promise, evidence: String) {
        if self.violation.is_none() {
            let violation = Violation { promise, evidence };
            self.tell(format_args!("VIOLATION of {violation}"));
            self.violation = Some(violation);
        }
    }
}
