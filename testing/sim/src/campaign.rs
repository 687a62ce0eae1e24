//! Many runs, spread over threads.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fmt, iter, thread};

use parking_lot::Mutex;
use serde::Serialize;

use crate::checks::{RunRecord, Tally};
use crate::run::simulate;
use crate::{Kind, Violation};

/// Which runs to make.
#[derive(Clone, Copy, Debug)]
pub struct Campaign {
    /// The first run's seed. Each of the others has the next.
    pub seed: u64,
    /// How many.
    pub runs: u64,
    /// The kind of them all. Otherwise each seed has [its own](Kind::of).
    pub kind: Option<Kind>,
    /// How many at once. It makes no difference to the result.
    pub threads: NonZeroUsize,
    /// Whether to end with the first run that breaks a promise.
    pub stops_early: bool,
}

/// What came of a campaign.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Summary {
    /// How many runs were made.
    pub runs: u64,
    /// How many of them broke a promise.
    pub violations: usize,
    /// A hash of what happened in all of them, and when.
    pub digest: String,
    /// A hash of their accounts, word for word. Unlike the digest, it is comparable only within one build.
    #[serde(skip)]
    pub accounts_hash: blake3::Hash,
    /// Those that broke one.
    pub failures: Vec<Failure>,
    /// How often each kind of thing happened.
    pub tally: BTreeMap<&'static str, u64>,
    /// The account of the first run that failed, or of the only run.
    #[serde(skip)]
    pub account: String,
}

/// A run that broke a promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Failure {
    /// It replays the run.
    pub seed: u64,
    /// What went wrong.
    #[serde(flatten)]
    pub violation: Violation,
}

/// This build cannot replay a run.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("this build cannot seed tokio; add `--cfg tokio_unstable` to RUSTFLAGS, or unset them")]
pub struct Unseedable;

/// The part of a story that is kept until all runs are over.
struct Outcome {
    digest: blake3::Hash,
    account_hash: blake3::Hash,
    violation: Option<Violation>,
    tally: Tally,
    account: String,
}

impl Campaign {
    /// Makes the runs, calling `on_run` with the seed and the result of each.
    pub fn conduct(
        self,
        on_run: impl Fn(u64, Option<&Violation>) + Sync,
    ) -> Result<Summary, Unseedable> {
        if !cfg!(tokio_unstable) {
            return Err(Unseedable);
        }
        let (next, end) = (AtomicU64::new(0), AtomicU64::new(self.runs));
        let outcomes = Mutex::new(BTreeMap::new());
        let work = || {
            let runs = iter::repeat_with(|| next.fetch_add(1, Relaxed));
            for run in runs.take_while(|&run| run < end.load(Relaxed)) {
                let outcome = self.make(run);
                if self.stops_early && outcome.violation.is_some() {
                    end.fetch_min(run + 1, Relaxed);
                }
                on_run(self.seed.wrapping_add(run), outcome.violation.as_ref());
                outcomes.lock().insert(run, outcome);
            }
        };
        thread::scope(|scope| (0..self.threads.get()).for_each(|_| drop(scope.spawn(work))));
        Ok(self.summarise(outcomes.into_inner().into_values().take(end.into_inner() as usize)))
    }

    /// On a thread of its own, so that a panic names its seed even where it aborts the process.
    fn make(self, run: u64) -> Outcome {
        let seed = self.seed.wrapping_add(run);
        let thread = thread::Builder::new().name(format!("seed {seed}"));
        let kind = self.kind.unwrap_or(Kind::of(seed));
        let running = thread.spawn(move || simulate(seed, kind)).expect("a thread can be started");
        let RunRecord { digest, violation, tally, account, .. } =
            running.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let account_hash = blake3::hash(account.as_bytes());
        let account = if violation.is_some() || self.runs == 1 { account } else { String::new() };
        Outcome { digest: digest.finalize(), account_hash, violation, tally, account }
    }

    fn summarise(self, outcomes: impl Iterator<Item = Outcome>) -> Summary {
        let (mut digest, mut tally, mut account) = (blake3::Hasher::new(), Tally::new(), None);
        let (mut runs, mut failures) = (0, vec![]);
        let mut accounts = blake3::Hasher::new();
        for outcome in outcomes {
            let seed = self.seed.wrapping_add(runs);
            digest.update(outcome.digest.as_bytes());
            accounts.update(outcome.account_hash.as_bytes());
            failures.extend(outcome.violation.map(|violation| Failure { seed, violation }));
            outcome.tally.into_iter().for_each(|(what, n)| *tally.entry(what).or_default() += n);
            account = account.or(Some(outcome.account).filter(|it| !it.is_empty()));
            runs += 1;
        }
        let (digest, account) = (digest.finalize().to_string(), account.unwrap_or_default());
        let accounts_hash = accounts.finalize();
        Summary {
            runs,
            violations: failures.len(),
            digest,
            accounts_hash,
            failures,
            tally,
            account,
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.account)?;
        for (what, count) in &self.tally {
            writeln!(f, "{count:>12}  {what}")?;
        }
        for Failure { seed, violation } in &self.failures {
            writeln!(f, "seed {seed} broke {violation}")?;
        }
        write!(f, "{} runs, {} violations, digest {}", self.runs, self.violations, self.digest)
    }
}
