//! Challenges that were refused for now: for want of stake, or of an admission.
//!
//! A cheater can make any number of lies that a watcher cannot afford. So they are tried again only a few
//! at a time, in turn, which also finds those whose windows have closed. The cheapest is tried every time,
//! and each one that is accepted, or is too late, lets more out. So free stake does not wait for a whole turn.

use std::collections::BTreeSet;
use std::iter;
use std::ops::Bound::{Excluded, Unbounded};

use tollgate_protocol::{AnswerNo, Credits, LogTime};

/// How many are tried again at each look, besides the cheapest.
const TRIED_AT_ONCE: usize = 256;

/// One challenger's.
#[derive(Default)]
pub(super) struct Unfunded {
    /// Each with the stake that it needs.
    answers: BTreeSet<(Credits, AnswerNo)>,
    /// Where the turn has got to.
    last_tried: (Credits, AnswerNo),
    look_at: Option<LogTime>,
    /// Nothing is let out while this is set.
    pub is_shut: bool,
}

impl Unfunded {
    /// Parks a challenge. The next look is no later than `look_at`.
    pub fn insert(&mut self, answer: AnswerNo, needed: Credits, look_at: LogTime) {
        self.answers.insert((needed, answer));
        self.look_at.get_or_insert(look_at);
    }

    /// Drops any cheaper one that is no longer open.
    pub fn take_cheapest(&mut self, is_open: impl Fn(AnswerNo) -> bool) -> Option<AnswerNo> {
        if self.is_shut {
            return None;
        }
        iter::from_fn(|| self.answers.pop_first()).map(|(_, answer)| answer).find(|&it| is_open(it))
    }

    /// Those to try again, if it is time for a look. The one after is at `next_look`.
    pub fn take_due(
        &mut self,
        now: LogTime,
        next_look: LogTime,
        is_open: impl Fn(AnswerNo) -> bool,
    ) -> Vec<AnswerNo> {
        if self.is_shut || self.look_at.take_if(|at| *at <= now).is_none() {
            return Vec::new();
        }
        let mut due = Vec::from_iter(self.take_cheapest(is_open));
        while due.len() <= TRIED_AT_ONCE
            && let next = self.answers.range((Excluded(self.last_tried), Unbounded)).next()
            && let Some(&next) = next.or(self.answers.first())
        {
            self.answers.remove(&next);
            self.last_tried = next;
            due.push(next.1);
        }
        self.look_at = (!self.answers.is_empty()).then_some(next_look);
        due
    }
}
