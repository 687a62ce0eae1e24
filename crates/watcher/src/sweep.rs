//! The answers in log order, and the account of which have been dealt with.

use std::collections::BTreeMap;

use tollgate_protocol::{AnswerNo, ClaimNote};

use crate::checked::{Words, bit_of};

pub(crate) struct Sweep {
    /// Every answer before `next` that has not been dealt with.
    queue: BTreeMap<AnswerNo, ClaimNote>,
    room: usize,
    next: AnswerNo,
    /// A bit for each answer from `next` on that has been dealt with, in words of 64.
    ahead: Words,
    ahead_count: u64,
}

impl Sweep {
    /// It starts at `next`, and the answers in `ahead` have been dealt with.
    pub fn new(next: AnswerNo, ahead: Words, room: usize) -> Self {
        let ahead_count = ahead.values().map(|bits| u64::from(bits.count_ones())).sum();
        let queue = BTreeMap::new();
        let mut sweep = Self { queue, room, next: AnswerNo(0), ahead, ahead_count };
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
        self.queue.len() as u64 + claimed.0.saturating_sub(self.next.0 + self.ahead_count)
    }

    pub fn has_room(&self) -> bool {
        self.queue.len() < self.room
    }

    pub fn is_low(&self) -> bool {
        self.queue.len() < self.room / 2
    }

    /// Whether `answer` is beyond its reach, and has not been dealt with.
    pub fn awaits(&self, answer: AnswerNo) -> bool {
        let (word, bit) = bit_of(answer);
        answer >= self.next && self.ahead.get(&word).is_none_or(|bits| bits & bit == 0)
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
            let (word, bit) = bit_of(answer);
            *self.ahead.entry(word).or_default() |= bit;
            self.ahead_count += 1;
            return true;
        }
        self.queue.remove(&answer).is_some()
    }

    /// Goes on from `next`, if that is further. Counts those passed that had not been dealt with.
    pub fn skip_to(&mut self, next: AnswerNo) -> u64 {
        let ((word, bit), mut struck) = (bit_of(next), 0);
        while let Some(first) = self.ahead.first_entry().filter(|it| *it.key() < word) {
            struck += u64::from(first.remove().count_ones());
        }
        if let Some(bits) = self.ahead.get_mut(&word) {
            struck += u64::from((*bits & (bit - 1)).count_ones());
            *bits &= !(bit - 1);
        }
        let passed = next.0.saturating_sub(self.next.0);
        (self.next, self.ahead_count) = (self.next.max(next), self.ahead_count - struck);
        passed - struck
    }
}
