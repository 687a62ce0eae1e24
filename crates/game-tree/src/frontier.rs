//! Finality waits for the watchers.
//!
//! Each seat of a model reports a log time, and says by that that it has checked, or challenged, all
//! that it means to of the answers claimed before then. The frontier passes an answer once half of
//! its seats, rounded up, have reported past it. An answer is final only when its window has closed
//! and the frontier has passed it.
//!
//! So a lie waits for watchers that are away, if they are more than half of the seats. And seats that
//! are dead or hostile delay no payment, if they are at most half. A report proves nothing.
//!
//! An answer's seats are those that were taken before it was claimed, and are still held. A later
//! seat counts neither way. If it counted as having reported, new seats could push a lie through. If
//! it counted as not having reported, they could take turns to hold an answer up for ever.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{GameParams, LogTime};

use crate::allowance::Allowance;

/// How far one model's answers have been watched. It passes an answer once, and for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    /// It has passed the answers that were claimed before this.
    before: LogTime,
}

/// One seat's reports, while it is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Reporter {
    since: LogTime,
    checked_before: LogTime,
    deadline: LogTime,
    allowance: Allowance,
}

/// Why a report changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReport {
    /// The seat has reported as far before.
    #[error("this has been reported already")]
    Repeated,
    /// It covers answers that may have yet to be claimed.
    #[error("a report cannot reach past the present log time")]
    Early,
    /// The seat's deadline has passed.
    #[error("the time for this report has run out")]
    Late,
}

impl Default for Frontier {
    /// With no seat, finality waits for nobody.
    fn default() -> Self {
        Self { before: NEVER }
    }
}

const NEVER: LogTime = LogTime(u64::MAX);

impl Frontier {
    /// Whether an answer that was claimed at this time no longer waits for reports.
    pub fn has_passed(self, claimed_at: LogTime) -> bool {
        claimed_at < self.before
    }

    /// It has passed the answers that were claimed before this.
    pub fn before(self) -> LogTime {
        self.before
    }

    /// A seat is taken. `allowance` is what its party [left](Reporter::leave) when it last held it.
    pub fn seat(&mut self, params: &GameParams, now: LogTime, allowance: Allowance) -> Reporter {
        // Answers that were claimed in this very millisecond wait again, but their windows are open.
        self.before = self.before.min(now);
        let mut seat = Reporter { since: now, checked_before: now, deadline: now, allowance };
        seat.set_deadline(params, now);
        seat
    }

    /// No answer that was claimed before `claimed_at` waits any more. So the seats of those times, which may
    /// be few and silent, have nothing left to report on. Says whether it must [advance](Self::advance).
    pub fn skip_to(&mut self, claimed_at: LogTime) -> bool {
        let is_behind = self.before < claimed_at;
        self.before = self.before.max(claimed_at);
        is_behind
    }

    /// Moves on after a report, or after a seat has gone, given the seats that are held. It takes time
    /// in proportion to their number. Says whether it has come to a later seat, and must be called again.
    pub fn advance(&mut self, seats: impl Iterator<Item = Reporter>) -> bool {
        let mut reports = Vec::new();
        let mut next_seat = NEVER;
        for seat in seats {
            if seat.since <= self.before {
                reports.push(seat.checked_before);
            } else {
                next_seat = next_seat.min(seat.since);
            }
        }
        // This one and those above it are half, rounded up.
        let middle = reports.len() / 2;
        let reached =
            if reports.is_empty() { NEVER } else { *reports.select_nth_unstable(middle).1 };
        self.before = self.before.max(reached.min(next_seat));
        next_seat != NEVER && self.before == next_seat
    }
}

impl Reporter {
    /// The last moment for its next report. After that, the seat is lost.
    pub fn deadline(self) -> LogTime {
        self.deadline
    }

    /// How far it has reported.
    pub fn checked_before(self) -> LogTime {
        self.checked_before
    }

    /// The seat has dealt with the answers that were claimed before `checked_before`.
    pub fn report(
        &mut self,
        params: &GameParams,
        now: LogTime,
        checked_before: LogTime,
    ) -> Result<(), BadReport> {
        if checked_before <= self.checked_before {
            return Err(BadReport::Repeated);
        }
        if checked_before > now {
            return Err(BadReport::Early);
        }
        if now > self.deadline {
            return Err(BadReport::Late);
        }
        self.allowance.spend(params, now, self.deadline);
        self.checked_before = checked_before;
        self.set_deadline(params, now);
        Ok(())
    }

    /// The seat is given up or lost. Gives what is left of its allowance, which a new seat does not restore.
    pub fn leave(mut self, params: &GameParams, now: LogTime) -> Allowance {
        self.allowance.spend(params, now, self.deadline);
        self.allowance
    }

    /// The allowance runs from when the first window that it has not covered closes. If that is past,
    /// it runs from now: the time between has been charged, and a seat may catch up in several reports.
    fn set_deadline(&mut self, params: &GameParams, now: LogTime) {
        let due_at = self.checked_before.after(params.challenge_window_ms).max(now);
        self.deadline = due_at.after(self.allowance.left_ms(params, now));
    }
}
