//! Deadlines.
//!
//! ```text
//! deadline  = now + response window + work of all moves owed + largest of them again + allowance
//! allowance = min(allowance, deadline - now) when a move is made; 0 when one is missed
//! ```
//!
//! A party that works through its moves at floor speed is therefore never late, however many it
//! owes, and has its whole allowance in hand for being cut off. What a move takes from the allowance
//! is gone for the next, so stalling buys one allowance and not one a move.
//!
//! That holds only if it takes them in the order in which they were counted, since a deadline allows
//! for no move that came later. So each is given a sequence number, which the party is told.
//!
//! The clocks of a crowd are started by chores, after the feed has told it what to do. Until then,
//! every challenger's new deadlines count that work too: see `Court::unclocked`.
//!
//! A challenger has one allowance for all its games. A server has one for each answer, since each has
//! its own verdict: to stall on a wrong one must not cost it a right one. Answers are disputed side
//! by side, so none waits any longer for that.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{LogTime, Settings, Work};

/// An allowance grows back by one millisecond for every this many.
const REFILL_RATIO: u64 = 100;

/// One party's time, over all its games.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Clock {
    pub owed_moves: u64,
    /// Wider than [`Work`], because opponents choose how many moves are owed.
    owed_us: u128,
    /// The largest move owed since the party last owed nothing. It is counted twice, since a crash
    /// can lose all the work on the move in hand.
    largest: Work,
    /// Every late move is taken from this, so it is also the least that any of its answers has.
    pub allowance: Allowance,
}

/// The cut-off that can still be survived. It starts out whole.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Allowance {
    /// How much of it was missing at `spent_at`.
    spent_ms: u64,
    spent_at: LogTime,
}

/// A move that a party owes. Once fixed, its deadline never changes.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Debt {
    pub deadline: LogTime,
    pub work: Work,
}

impl Allowance {
    pub fn left_ms(self, settings: &Settings, now: LogTime) -> u64 {
        assert!(self.spent_at <= now, "log time never goes back");
        let refilled_ms = now.since(self.spent_at) / REFILL_RATIO;
        settings.allowance_ms - self.spent_ms.saturating_sub(refilled_ms)
    }

    /// A move that was due at `deadline` is made, or has been missed.
    pub fn spend(&mut self, settings: &Settings, now: LogTime, deadline: LogTime) {
        let spare_ms = deadline.since(now);
        if spare_ms < self.left_ms(settings, now) {
            *self = Self { spent_ms: settings.allowance_ms - spare_ms, spent_at: now };
        }
    }
}

impl Clock {
    /// The work of all the moves that are owed.
    pub fn owed_work(&self) -> Work {
        Work(self.owed_us.try_into().unwrap_or(u64::MAX))
    }

    /// The party comes to owe a move, for which it may draw on `allowance`.
    pub fn owe(
        &mut self,
        settings: &Settings,
        now: LogTime,
        work: Work,
        allowance: Allowance,
    ) -> Debt {
        self.owed_moves += 1;
        self.owed_us += u128::from(work.0);
        self.largest = self.largest.max(work);
        let deadline = now
            .after(settings.response_window_ms)
            .after(Work(self.owed_work().0.saturating_add(self.largest.0)).ms())
            .after(allowance.left_ms(settings, now));
        Debt { deadline, work }
    }

    /// The party makes the move.
    pub fn discharge(&mut self, settings: &Settings, now: LogTime, debt: Debt) {
        assert!(now <= debt.deadline, "a late move is refused");
        self.allowance.spend(settings, now, debt.deadline);
        self.waive(debt);
    }

    /// The move is no longer needed.
    pub fn waive(&mut self, debt: Debt) {
        assert!(self.owed_moves > 0 && debt.work <= self.largest, "only what is owed is waived");
        self.owed_moves -= 1;
        self.owed_us -= u128::from(debt.work.0);
        if self.owed_moves == 0 {
            assert_eq!(self.owed_us, 0, "a move is waived at the work that it was owed at");
            self.largest = Work(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_can_be_owed_than_a_work_can_count() {
        let (mut clock, settings, now) = (Clock::default(), Settings::default(), LogTime(0));
        let debts =
            [(); 3].map(|()| clock.owe(&settings, now, Work(1 << 63), Allowance::default()));
        assert!(debts.is_sorted_by_key(|debt| debt.deadline));
        debts.into_iter().for_each(|debt| clock.discharge(&settings, now, debt));
        assert_eq!(clock.owed_work(), Work(0));
    }
}
