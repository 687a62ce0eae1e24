//! The answers in log order, and the account of which have been dealt with.

use std::collections::BTreeMap;

use tollgate_protocol::{AnswerNo, ClaimNote};

use crate::answer_set::AnswerSet;
use crate::checked::Words;

pub(crate) struct Sweep {
    /// Every answer before `next` that has not been dealt with.
    queue: BTreeMap<AnswerNo, ClaimNote>,
    room: usize,
    next: AnswerNo,
    /// The answers from `next` on that have been dealt with.
    ahead: AnswerSet,
}

impl Sweep {
    /// It starts at `next`, and the answers in `ahead` have been dealt with.
    pub fn new(next: AnswerNo, ahead: Words, room: usize) -> Self {
        let ahead = AnswerSet::from_words(ahead);
        let queue = BTreeMap::new();
        let mut sweep = Self { queue, room, next: AnswerNo(0), ahead };
        sweep.skip_to(next);
        sweep
    }

    /// The first answer that it has not reached.
    pub fn next(&self) -> AnswerNo {
        self.next
    }

    /// The answers that it has reached and that wait, oldest first.
    pub fn queue(&self) -> impl ExactSizeIterator<Item = &ClaimNote> {
        self.queue.values()
    }

    pub fn oldest(&self) -> Option<&ClaimNote> {
        self.queue.values().next()
    }

    /// How many of the answers before `claimed` have not been dealt with.
    pub fn backlog(&self, claimed: AnswerNo) -> u64 {
        self.queue.len() as u64 + claimed.0.saturating_sub(self.next.0 + self.ahead.count())
    }

    pub fn has_room(&self) -> bool {
        self.queue.len() < self.room
    }

    pub fn is_low(&self) -> bool {
        self.queue.len() < self.room / 2
    }

    /// Whether `answer` is beyond its reach, and has not been dealt with.
    pub fn awaits(&self, answer: AnswerNo) -> bool {
        answer >= self.next && !self.ahead.contains(answer)
    }

    /// Whether `answer` has not been dealt with, wherever it is.
    pub fn has_pending(&self, answer: AnswerNo) -> bool {
        self.awaits(answer) || self.queue.contains_key(&answer)
    }

    /// Takes in the next answer.
    pub fn push(&mut self, note: ClaimNote) {
        assert_eq!(note.answer, self.next, "the sweep leaves no answer out");
        let still_waits = self.skip_to(self.next.next()) > 0;
        if still_waits {
            self.queue.insert(note.answer, note);
        }
    }

    /// Notes that `answer` has been dealt with, and says whether that is news.
    pub fn strike(&mut self, answer: AnswerNo) -> bool {
        if self.awaits(answer) {
            self.ahead.insert(answer);
            return true;
        }
        self.queue.remove(&answer).is_some()
    }

    /// Goes on from `next`, if that is further. Counts those passed that had not been dealt with.
    pub fn skip_to(&mut self, next: AnswerNo) -> u64 {
        let struck = self.ahead.remove_before(next);
        let passed = next.0.saturating_sub(self.next.0);
        self.next = self.next.max(next);
        passed - struck
    }
}
