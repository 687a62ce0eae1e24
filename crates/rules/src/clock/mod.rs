//! Deadlines.
//!
//! ```text
//! deadline  = now + response window + stretch + (owed - largest) / speed + 4 * largest
//!                 + delivery owed + allowance
//! allowance = min(allowance, deadline - now) when a move is made; 0 when one is missed
//! ```
//!
//! `owed` is the computing of all the party's moves at floor speed, and `speed` is what it has declared.
//! A server's moves on an answer whose claim has stated a speed are divided by that one instead.
//! Its threads are free of other work after one `stretch`. They share the moves out, but one move is
//! one thread's, so the `largest` is not divided: it counts once for being last, and once for each of
//! three crashes.
//!
//! A party that has its declared speed is therefore never late, however many moves it
//! owes, and has its whole allowance in hand for being cut off. What a move takes from the allowance
//! is gone for the next, so stalling buys one allowance and not one a move.
//!
//! That holds only if it takes them in the order in which they were counted, since a deadline allows
//! for no move that came later. So each is given a sequence number, which the party is told.
//!
//! A challenger has one allowance for all its games. A defender has one for each contest, since each has
//! its own verdict: to stall on a wrong one must not cost it a right one. Answers are disputed side
//! by side, so none waits any longer for that.
//!
//! A defender's deadline is the sooner of this and one that follows from its [`schedule`].

pub(crate) mod demands;
pub(crate) mod effort;
pub(crate) mod outlook;
mod schedule;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_game_tree::Allowance;
use tollgate_protocol::{GameParams, LogTime, Speed, Work};

pub(crate) use self::schedule::Postponed;
use self::schedule::{Lag, Schedule};
use crate::clock::effort::Effort;

/// A deadline allows for the work that so many crashes lose. Any more spend the allowance: a party that is
/// always killed just before it moves looks like a silent cheater.
const CRASHES: u8 = 3;

/// Half a day, so that a seat with the longest of moves still has less than a week for one.
const MOST_FOR_LATER_CRASHES_US: u128 = 12 * 3_600_000_000;

/// One party's time, over all its games.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(crate) struct Clock {
    pub owed_moves: u64,
    backlog: Backlog,
    schedule: Schedule,
    pub speed: Speed,
    pub speed_version: u64,
    /// Every late move is taken from this, so it is also the least that any of its answers has.
    pub allowance: Allowance,
}

/// What the moves that a party owes come to. The sums are wider than [`Work`], because opponents
/// choose how many moves are owed.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(crate) struct Backlog {
    pub computing_us: u128,
    pub delivery_us: u128,
    /// The most computing in one move since the party last owed nothing.
    pub largest: Work,
}

/// What a defender has in hand, in one contest, against being cut off.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(crate) struct AnswerAllowance {
    pub allowance: Allowance,
    lag: Lag,
}

/// A move that a party owes. Once fixed, its deadline never changes.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
#[cfg_attr(test, derive(PartialEq, Eq, Hash))]
pub(crate) struct Debt {
    pub deadline: LogTime,
    pub effort: Effort,
}

impl AnswerAllowance {
    pub fn new(allowance: Allowance) -> Self {
        Self { allowance, lag: Lag::default() }
    }
}

impl Backlog {
    /// The time that is given for its newest move, but for the allowance.
    pub fn time_ms(&self, settings: &GameParams, speed: Speed, stretch: Work) -> u64 {
        let last_us = u128::from(self.largest.0).min(self.computing_us);
        let shared_us = (self.computing_us - last_us).div_ceil(speed.floors().into());
        let us = u128::from(stretch.0) + shared_us + last_us + self.crashes_us() + self.delivery_us;
        settings.response_window_ms.saturating_add(narrow(us).ms())
    }

    fn crashes_us(&self) -> u128 {
        let first_us = u128::from(self.largest.0);
        first_us + (u128::from(CRASHES - 1) * first_us).min(MOST_FOR_LATER_CRASHES_US)
    }

    /// The time for all its moves, at the full speed.
    fn total(&self, speed: Speed) -> Work {
        narrow(self.computing_us.div_ceil(speed.floors().into()) + self.delivery_us)
    }

    /// What [`time_ms`](Self::time_ms) gives beyond the [`total`](Self::total).
    fn margin_ms(&self, settings: &GameParams, speed: Speed, stretch: Work) -> u64 {
        let last_us = self.largest.0 - self.largest.0 / speed.floors();
        let us = u128::from(stretch.0) + u128::from(last_us) + self.crashes_us();
        settings.response_window_ms.saturating_add(narrow(us).ms())
    }
}

impl Clock {
    /// The work of all the moves that are owed, at floor speed.
    pub fn owed_work(&self) -> Work {
        narrow(self.backlog.computing_us + self.backlog.delivery_us)
    }

    /// Whether what has been demanded of the party keeps it busy past the horizon, at its declared speed.
    pub fn is_past_horizon(&self, settings: &GameParams, now: LogTime) -> bool {
        self.owed_moves > 0 && self.schedule.is_busy_after(now.after(settings.horizon_ms))
    }

    /// The party comes to owe a move, for which it may draw on `allowance`. `stretch` is the
    /// [longest](tollgate_protocol::Manifest::longest_stretch) of the move's model.
    pub fn owe(
        &mut self,
        settings: &GameParams,
        now: LogTime,
        effort: Effort,
        stretch: Work,
        allowance: Allowance,
    ) -> Debt {
        let debt = self.owe_unscheduled(settings, now, effort, stretch, allowance);
        // A server may also challenge, and its picks then take their turn among its dissections.
        self.schedule.add(now, effort, self.speed);
        debt
    }

    /// The `effort` and the `stretch` to [owe](Self::owe) a move at, if its claim has stated its own `speed`.
    ///
    /// Its share of the threads' time then counts as delivery, which the declared speed does not divide. It is still
    /// one thread's, so it gets the rest of its computing once, and a crash can lose all of that.
    pub fn at_own_speed(&mut self, speed: Speed, effort: Effort, stretch: Work) -> (Effort, Work) {
        let Effort { computing, delivery } = effort;
        let shared = speed.time_for(computing);
        self.backlog.largest = self.backlog.largest.max(computing);
        let delivery = Work(delivery.0.saturating_add(shared.0));
        let stretch = Work(stretch.0.saturating_add(computing.0 - shared.0));
        (Effort { computing: Work(0), delivery }, stretch)
    }

    /// As [`owe`](Self::owe), for a move that no honest party owes, and that buys its dissections no time.
    pub fn owe_unscheduled(
        &mut self,
        settings: &GameParams,
        now: LogTime,
        effort: Effort,
        stretch: Work,
        allowance: Allowance,
    ) -> Debt {
        if self.owed_moves == 0 {
            self.schedule.clear(now);
        }
        self.owed_moves += 1;
        self.backlog.computing_us += u128::from(effort.computing.0);
        self.backlog.delivery_us += u128::from(effort.delivery.0);
        self.backlog.largest = self.backlog.largest.max(effort.computing);
        let deadline = now
            .after(self.backlog.time_ms(settings, self.speed, stretch))
            .after(allowance.left_ms(settings, now));
        Debt { deadline, effort }
    }

    /// A defender comes to [`owe`](Self::owe) a move on the answer that has this `slack`.
    pub fn owe_defence(
        &mut self,
        settings: &GameParams,
        now: LogTime,
        effort: Effort,
        stretch: Work,
        AnswerAllowance { allowance, lag }: AnswerAllowance,
    ) -> Debt {
        let debt = self.owe(settings, now, effort, stretch, allowance);
        let done_at = self.schedule.done_at(allowance.left_ms(settings, now), lag);
        let scheduled = done_at.after(self.backlog.margin_ms(settings, self.speed, stretch));
        Debt { deadline: debt.deadline.min(scheduled), ..debt }
    }

    /// A move that was due at `deadline` has come, on the answer that has this `slack`.
    pub fn spend_on_answer(
        &self,
        settings: &GameParams,
        now: LogTime,
        deadline: LogTime,
        slack: &mut AnswerAllowance,
    ) {
        let had_ms = slack.allowance.left_ms(settings, now);
        slack.allowance.spend(settings, now, deadline);
        // No server is further behind than all that it owes.
        let owed_ms = self.backlog.total(self.speed).ms();
        let at_most_ms = owed_ms.saturating_add(slack.allowance.left_ms(settings, now));
        self.schedule.fall_behind(now, had_ms.min(at_most_ms), &mut slack.lag);
    }

    /// The party makes the move.
    pub fn discharge(&mut self, settings: &GameParams, now: LogTime, debt: Debt) {
        assert!(now <= debt.deadline, "a late move is refused");
        self.allowance.spend(settings, now, debt.deadline);
        self.waive(debt);
    }

    /// The move is no longer needed.
    pub fn waive(&mut self, Debt { effort, .. }: Debt) {
        let is_owed = self.owed_moves > 0 && effort.computing <= self.backlog.largest;
        assert!(is_owed, "only what is owed is waived");
        self.owed_moves -= 1;
        self.backlog.computing_us -= u128::from(effort.computing.0);
        self.backlog.delivery_us -= u128::from(effort.delivery.0);
        if self.owed_moves == 0 {
            assert_eq!(self.owed_work().0, 0, "a move is waived at the work that it was owed at");
            self.backlog.largest = Work(0);
        }
    }
}

/// So many microseconds, or as many as a [`Work`] can count.
pub(crate) fn narrow(us: u128) -> Work {
    Work(us.try_into().unwrap_or(u64::MAX))
}

#[cfg(test)]
mod model;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_can_be_owed_than_a_work_can_count() {
        let (mut clock, settings, now) = (Clock::default(), GameParams::default(), LogTime(0));
        let effort = Effort { computing: Work(1 << 63), delivery: Work(1 << 63) };
        let debts =
            [(); 3].map(|()| clock.owe(&settings, now, effort, Work(0), Allowance::default()));
        assert!(debts.is_sorted_by_key(|debt| debt.deadline));
        debts.into_iter().for_each(|debt| clock.discharge(&settings, now, debt));
        assert_eq!(clock.owed_work(), Work(0));
    }

    #[test]
    #[should_panic = "only what is owed is waived"]
    fn to_waive_a_move_that_is_not_owed_stops_the_replica() {
        let effort = Effort { computing: Work(0), delivery: Work(0) };
        Clock::default().waive(Debt { deadline: LogTime(0), effort });
    }
}
