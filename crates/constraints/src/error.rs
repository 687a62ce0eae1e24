//! Why preferences cannot be ordered, and the limit on the time that finding out may take.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// An automaton that fits an order usually takes less than a twentieth of this.
const MAX_TIME: Duration = Duration::from_secs(2);

/// Why preferences cannot be ordered. Each is one line.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// A setting is out of its range.
    #[error("`{name}` must be {expected}")]
    Setting {
        /// Its name in [`Preferences`](crate::Preferences).
        name: &'static str,
        /// What is supported.
        expected: String,
    },
    /// The regular expression cannot be read.
    #[error(
        "the regular expression is not supported ({0}); use the syntax of Rust's regex crate, \
         which has no look-around or backreferences"
    )]
    Regex(String),
    /// The schema has something that no automaton here enforces.
    #[error("the schema has {0}, so the output cannot be held to it; change or remove that part")]
    Schema(String),
    /// The automaton, or the work of making it, is over its limit.
    #[error(
        "the automaton would be too large, and an order carries at most 64 KiB; \
         give every value a schema, or use fewer properties, less recursion, or a lower maxItems"
    )]
    TooLarge,
    /// The same, where one counter cannot serve the schema, so that each character of a length takes room.
    #[error(
        "the automaton would be too large, and an order carries at most 64 KiB; lengths cannot be \
         counted where alternatives give one string different ones, or where its pattern cannot fit, \
         so make those agree, or keep each minLength and maxLength small"
    )]
    Uncountable,
    /// The same, where the model has no counter.
    #[error(
        "the automaton would be too large, and an order carries at most 64 KiB; this model's steering \
         has no counter, so each character of a minLength or maxLength takes room: lower those, use \
         fewer properties, or use a newly imported model"
    )]
    NoCounter,
}

impl Error {
    pub(crate) fn schema(what: impl Into<String>) -> Self {
        Self::Schema(what.into())
    }
}

/// When compiling one constraint must give up. It counts this thread's processor time, because the
/// refusal is final and must not be caused by a pause or a busy machine. It passes at once if
/// nobody waits for the result.
#[derive(Clone, Copy)]
pub struct Deadline(Duration);

impl Deadline {
    pub fn start() -> Self {
        Self(processor_time() + MAX_TIME)
    }

    pub fn check(self) -> Result<(), Error> {
        let is_over = processor_time() > self.0 || tollgate_cancel::is_cancelled();
        if is_over { Err(Error::TooLarge) } else { Ok(()) }
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
