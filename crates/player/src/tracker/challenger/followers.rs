//! When a challenger who follows others makes its own moves.
//!
//! It stays where it is for as long as the others move on without it, or wait for the server. Nearly
//! all of a storm's challengers do nothing else, so the timers are one for each answer.
//!
//! A follower has no deadline until it is called, which the feed would say. A game has one. When two
//! fifths of a response window have gone by since its clock can have started, either makes one pick.
//! A game that is found with its clock running, after a restart, makes one at once.

use std::collections::BTreeSet;
use std::sync::Arc;

use tollgate_protocol::{AnswerNo, LogTime};

use super::dispute::{Dispute, Game};
use crate::Strategy;

pub(super) struct Followers {
    strategy: Arc<dyn Strategy>,
    window_ms: u64,
    /// Every call up to then has been heard.
    pub heard_at: LogTime,
    /// It mirrors the disputes' alarms, and keeps those of closed disputes until they ring.
    alarms: BTreeSet<(LogTime, AnswerNo)>,
}

/// What a game should do about the moves that it could make.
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
        Self { strategy, window_ms, heard_at: LogTime(0), alarms: BTreeSet::new() }
    }

    /// For a game that has had a move to make `since` then.
    pub fn advise(&self, dispute: &Dispute, game: Game, since: LogTime, now: LogTime) -> Advice {
        let stagger_ms = self.strategy.stagger_ms(game.ahead, self.window_ms);
        // A proof gives our other challenges a moment to get in, and that is no stall.
        let is_held = dispute.would_shut_out(game.place);
        let held_ms = if is_held { self.window_ms / 10 } else { 0 };
        let stalls_at = dispute.decided_at.after(held_ms + stagger_ms);
        let owed_since = if game.is_follower { since.max(self.heard_at) } else { since };
        let limit = if game.is_pressed { now } else { owed_since.after(self.window_ms / 5 * 2) };
        if now < stalls_at.min(limit) {
            Advice::Stay(stalls_at.min(limit))
        } else if stalls_at <= now && (stagger_ms == 0 || dispute.awaits_challengers(game.place)) {
            Advice::MakeAll
        } else if limit <= now {
            Advice::MakeOne
        } else {
            Advice::Stay(limit)
        }
    }

    /// Has a dispute looked at no later than `at`.
    pub fn set_alarm(&mut self, dispute: &mut Dispute, at: LogTime) {
        if dispute.alarm.is_none_or(|alarm| at < alarm) {
            if let Some(later) = dispute.alarm.replace(at) {
                self.alarms.remove(&(later, dispute.answer));
            }
            self.alarms.insert((at, dispute.answer));
        }
    }

    /// The next dispute whose alarm has rung.
    pub fn poll(&mut self, now: LogTime) -> Option<AnswerNo> {
        self.alarms.first().filter(|(at, _)| *at <= now)?;
        self.alarms.pop_first().map(|(_, answer)| answer)
    }
}
