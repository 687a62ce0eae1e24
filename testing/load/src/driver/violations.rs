//! What has gone wrong in a run.

use std::collections::BTreeMap;

/// One broken thing often breaks thousands of answers alike.
const LISTED_OF_A_KIND: usize = 10;

/// A kind of violation. The report lists them in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Broken {
    Check,
    Freeze,
    HonestForfeit,
    Mirror,
    Pace,
    Party,
    Purchase,
    Rollback,
    Rounds,
    Run,
    Status,
    Unfinished,
    WrongVerdict,
}

#[derive(Default)]
pub struct Violations(BTreeMap<Broken, (usize, Vec<String>)>);

impl Violations {
    pub fn add(&mut self, kind: Broken, what: impl Into<String>) {
        let (count, listed) = self.0.entry(kind).or_default();
        *count += 1;
        if listed.len() < LISTED_OF_A_KIND {
            listed.push(what.into());
        }
    }

    pub fn count(&self, kind: Broken) -> usize {
        self.0.get(&kind).map_or(0, |(count, _)| *count)
    }

    pub fn list(&self) -> Vec<String> {
        let mut lines = vec![];
        for (kind, (count, listed)) in &self.0 {
            let rest =
                (*count > listed.len()).then(|| format!("and {} more", count - listed.len()));
            lines.extend(listed.iter().chain(&rest).map(|what| format!("{}: {what}", kind.name())));
        }
        lines
    }
}

impl Broken {
    fn name(self) -> &'static str {
        match self {
            Self::Check => "check",
            Self::Freeze => "freeze",
            Self::HonestForfeit => "honest forfeit",
            Self::Mirror => "mirror",
            Self::Pace => "pace",
            Self::Party => "party",
            Self::Purchase => "purchase",
            Self::Rollback => "rollback",
            Self::Rounds => "rounds",
            Self::Run => "run",
            Self::Status => "status",
            Self::Unfinished => "unfinished",
            Self::WrongVerdict => "wrong verdict",
        }
    }
}
