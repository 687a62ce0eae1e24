//! Verdicts that rest on silence wait for the watchers.
//!
//! Each seat of a model reports its [`Reach`]: one log time for the answers that it has checked, and one for
//! the calls for volunteers that it has answered. The frontier is the least reach of all the seats.
//!
//! - An answer is final only when its window has closed and the frontier has passed its claim.
//! - A server that has missed a deadline is out only when the frontier has passed the call for volunteers,
//!   or [one more allowance](Frontier::holds_timeout) has gone.
//!
//! Neither time implies the other. A seat that gives up a backlog of answers may still owe a defence. And a
//! seat that holds answers back may be waiting for stake, which only those timeouts would free.
//!
//! A report proves nothing, so no number of them can stand in for that of one honest seat. A seat that is
//! dead or hostile delays payments until its allowance is spent, and then it is gone.
//!
//! A new seat starts out as having reported up to the present. So seats cannot take turns to hold an
//! answer up for ever.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{GameParams, LogTime, Reach};

use crate::allowance::Allowance;

/// How far one model's answers have been watched. It passes an answer once, and for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    /// It has passed the answers that were claimed before this.
    before: LogTime,
    /// It has passed the calls for volunteers that were made before this.
    calls_before: LogTime,
}

/// One seat's reports, while it is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Reporter {
    answered_before: LogTime,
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
        Self { before: NEVER, calls_before: NEVER }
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
        self.calls_before = self.calls_before.min(now);
        // Answers that were claimed in this very millisecond wait again, but their windows are open.
        self.before = self.before.min(now);
        let mut seat =
            Reporter { answered_before: now, checked_before: now, deadline: now, allowance };
        seat.set_deadline(params, now);
        seat
    }

    /// Whether a server that has missed `deadline` stays in play, so that seats can still volunteer. They were
    /// asked to at `called_at`. A seat pays nothing for leaving a call unanswered, so the wait has its own limit.
    pub fn holds_timeout(
        self,
        params: &GameParams,
        now: LogTime,
        called_at: LogTime,
        deadline: LogTime,
    ) -> bool {
        called_at >= self.calls_before && now <= deadline.after(params.allowance_ms)
    }

    /// Moves on after a report, or after a seat has gone, given the seats that are held. It takes time
    /// in proportion to their number.
    pub fn advance(&mut self, seats: impl Iterator<Item = Reporter> + Clone) {
        let answered = seats.clone().map(|seat| seat.answered_before).min().unwrap_or(NEVER);
        self.calls_before = self.calls_before.max(answered);

        let reached = seats.map(|seat| seat.checked_before).min().unwrap_or(NEVER);
        self.before = self.before.max(reached);
    }

    /// Has the answers whose windows are open wait for a seat, unless it has reported past them. Only an
    /// upgrade calls this: earlier rules passed answers without some seats, and dated others too late.
    /// They kept the time at which a seat was taken where `answered_before` is now.
    pub fn reopen(&mut self, params: &GameParams, now: LogTime, seat: &mut Reporter) {
        let oldest_open = LogTime(now.after(1).0.saturating_sub(params.challenge_window_ms));
        if seat.checked_before == seat.answered_before && seat.checked_before > oldest_open {
            seat.checked_before = oldest_open;
            seat.set_deadline(params, now);
        }
        self.before = self.before.min(seat.checked_before.max(oldest_open));
    }
}

impl Reporter {
    /// The last moment for its next report. After that, the seat is lost.
    pub fn deadline(self) -> LogTime {
        self.deadline
    }

    /// How far it has reported the answers.
    pub fn checked_before(self) -> LogTime {
        self.checked_before
    }

    /// How far it has reported the calls for volunteers.
    pub fn answered_before(self) -> LogTime {
        self.answered_before
    }

    /// Takes each time of `reach` that is later than the seat has reported. Only the answers' time moves its
    /// deadline.
    pub fn report(
        &mut self,
        params: &GameParams,
        now: LogTime,
        reach: Reach,
    ) -> Result<(), BadReport> {
        let Reach { checked_before, answered_before } = reach;
        if checked_before <= self.checked_before && answered_before <= self.answered_before {
            return Err(BadReport::Repeated);
        }
        if checked_before.max(answered_before) > now {
            return Err(BadReport::Early);
        }
        if now > self.deadline {
            return Err(BadReport::Late);
        }
        self.answered_before = self.answered_before.max(answered_before);
        if checked_before > self.checked_before {
            self.allowance.spend(params, now, self.deadline);
            self.checked_before = checked_before;
            self.set_deadline(params, now);
        }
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
