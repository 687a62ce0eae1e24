//! The answers that were lately heard to be settled.
//!
//! The judge's reply to a query may be overtaken by the feed. Its pending moves on those answers
//! are no longer owed, so no deadline allows for the work on them.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use tollgate_protocol::AnswerNo;

/// More than a judge settles while one reply is on its way. They take about 2 MB.
const CAPACITY: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Settled {
    answers: FxHashSet<AnswerNo>,
    oldest_first: VecDeque<AnswerNo>,
}

impl Settled {
    pub fn insert(&mut self, answer: AnswerNo) {
        if self.answers.insert(answer) {
            self.oldest_first.push_back(answer);
        }
        if self.oldest_first.len() > CAPACITY
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.answers.remove(&oldest);
        }
    }

    pub fn contains(&self, answer: AnswerNo) -> bool {
        self.answers.contains(&answer)
    }
}
