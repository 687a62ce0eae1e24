//! The promises, and what shows that one is broken.
//!
//! Every party's connection to the judge goes through a [`Tap`], which tells the [`History`] what
//! was sent and what came back. Nothing here looks inside a replica or calls the rules.

mod allowances;
mod answers;
mod audits;
mod exclusion;
mod finality;
mod freezes;
mod games;
mod history;
mod pauses;
mod record;
mod settlement;
mod survey;
mod tap;
mod terms;
mod tokens;
mod waits;
mod watch;
mod watchers;

use std::fmt;

use serde::Serialize;

pub use self::allowances::Spending;
pub use self::history::{Amendment, History, Knowledge};
pub use self::record::{RunRecord, Tally};
pub use self::settlement::check_books;
pub use self::survey::{Survey, check_meters};
pub use self::tap::Tap;

/// Something that the system is held to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    /// An acknowledged claim, token, move or verdict is never lost, rolled back or rewritten.
    Durability,
    /// A read reflects all that anyone had been told when it began.
    Linearizability,
    /// The feed misses nothing without saying so, and is the same on every replica.
    Feed,
    /// An answer is final only after its window, and with no game and no audit open.
    Finality,
    /// An honest party whose cut-offs stay within the allowance never loses.
    Fairness,
    /// An honest party spends no more of its allowance than it was away, plus two response windows, however much it
    /// owes.
    Allowance,
    /// A right answer does not fall by timeout beside a live honest watcher, wherever its server is.
    OpenDefence,
    /// Log time passes no faster than true time, and not while the judge cannot commit or hear its parties.
    LogTime,
    /// No game outlasts the round bound.
    RoundBound,
    /// Every request gets an acknowledgement or a refusal.
    Response,
    /// A wrong answer that a watcher could challenge is never final. Nor is one while most seats are
    /// honest and within their allowance.
    Soundness,
    /// An honest auditor passes no wrong answer, and a lazy one none at all. An audit that is due is made, and is given up only after
    /// its whole wait, with no seat to take it.
    Audits,
    /// An honest watcher that has lost no game stays bonded. It ends no poorer than it began, unless
    /// a crowd has paid more in fees on one answer than the reward can repay.
    Vigilance,
    /// While three sound replicas can talk, log time does not stand still for long, however busy the judge is.
    Pace,
    /// An unfit leader is soon replaced, and a fit one is not.
    Leadership,
    /// No crowd keeps a bonded party from connecting for much more than half a response window.
    Admission,
    /// A buyer gets the tokens that its receipt is for.
    Delivery,
    /// A key that is not admitted gets the tokens of no answer but its own, and no other's step proof or contradiction.
    Privacy,
    /// No sample reaches two calls with no key. Such a call pays again only after a response that may have gone out.
    Retries,
    /// Credits are conserved, and users pay for final answers only.
    Conservation,
    /// All replicas hold the same state.
    Agreement,
    /// A mirror finds nothing wrong in what honest replicas sign.
    Verifiability,
    /// Once the faults are over, everything settles. No payment waits for a minority of seats.
    Progress,
    /// No check costs over 1 ms by the work meter, or reads the disk.
    CheckTime,
    /// No process panics, and none stops unless its disk has failed.
    Survival,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// What showed it.
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.evidence)
    }
}

/// Records a violation of `$promise` in `$story` unless the condition holds.
macro_rules! require {
    ($story:expr, $promise:ident, $holds:expr, $($evidence:tt)+) => {
        if !$holds {
            $story.fail($crate::checks::Promise::$promise, format!($($evidence)+));
        }
    };
}
pub(crate) use require;
