//! When a challenger who follows others makes its own moves.
//!
//! It stays where it is for as long as the game moves on without it, or waits for the server. If that
//! uses up two fifths of its response window, it makes one pick, which starts a new one. Nearly all
//! of a storm's games do nothing else, so the timers are one for each answer and not for each game.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_protocol::{AnswerNo, LogTime};

use super::case::{Case, Seat};
use crate::Strategy;

pub(super) struct Followers {
    strategy: Arc<dyn Strategy>,
    window_ms: u64,
    /// It mirrors the cases' alarms, and keeps those of closed cases until they ring.
    alarms: BTreeSet<(LogTime, AnswerNo)>,
}

/// What a seat should do about the moves that it could make.
pub(super) enum Advice {
    /// Nobody else is making them.
    MakeAll,
    /// Its deadline is drawing near.
    MakeOne,
    /// Nothing, until then.
    Stay(LogTime),
}

impl Followers {
    pub fn new(strategy: Arc<dyn Strategy>, window_ms: u64) -> Self {
        Self { strategy, window_ms, alarms: BTreeSet::new() }
    }

    /// For a seat that has had a move to make `since` then.
    pub fn advise(&self, case: &Case, seat: Seat, since: LogTime, now: LogTime) -> Advice {
        let stagger_ms = self.strategy.stagger_ms(seat.ahead, self.window_ms);
        let stalls_at = case.decided_at.after(stagger_ms);
        let limit = since.after(self.window_ms / 5 * 2);
        if now < stalls_at.min(limit) {
            Advice::Stay(stalls_at.min(limit))
        } else if now < since.after(self.window_ms / 10) && case.would_shut_out(seat.place) {
            // Only those who are in the game when it is won share the reward.
            Advice::Stay(now.after(1))
        } else if stalls_at <= now && (stagger_ms == 0 || case.awaits_challengers(seat.place)) {
            Advice::MakeAll
        } else if limit <= now {
            Advice::MakeOne
        } else {
            Advice::Stay(limit)
        }
    }

    /// Has a case looked at no later than `at`.
    pub fn set_alarm(&mut self, (answer, case): (AnswerNo, &mut Case), at: LogTime) {
        if case.alarm.is_none_or(|alarm| at < alarm) {
            case.alarm.replace(at).inspect(|&later| _ = self.alarms.remove(&(later, answer)));
            self.alarms.insert((at, answer));
        }
    }

    /// The next case whose alarm has rung.
    pub fn poll(&mut self, now: LogTime) -> Option<AnswerNo> {
        self.alarms.first().filter(|(at, _)| *at <= now)?;
        self.alarms.pop_first().map(|(_, answer)| answer)
    }
}
