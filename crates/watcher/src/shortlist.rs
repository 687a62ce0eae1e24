//! Answers in a secret order, of which only as many are kept as there is room for.

use std::collections::BTreeMap;

use tollgate_protocol::{AnswerNo, ClaimNote, Identity};

/// An answer's place in one watcher's secret order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lot(u128);

/// Gives each answer its lot. A server cannot work it out, and so cannot try for a late one.
pub(crate) struct Lottery([u8; 32]);

impl Lottery {
    pub fn new(watcher: &Identity) -> Self {
        Self(blake3::derive_key("tollgate 1 order of answers to check", &watcher.secret()))
    }

    pub fn lot(&self, answer: AnswerNo) -> Lot {
        let hash = blake3::keyed_hash(&self.0, &answer.0.to_le_bytes());
        Lot(u128::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at])))
    }
}

pub(crate) struct Shortlist {
    answers: BTreeMap<Lot, ClaimNote>,
    room: usize,
    /// Whether an answer that belongs here may be missing.
    is_partial: bool,
}

impl Shortlist {
    /// It starts without the answers that came before it.
    pub fn new(room: usize) -> Self {
        Self { answers: BTreeMap::new(), room, is_partial: true }
    }

    /// The last lots make room, so what stays does not depend on what came first.
    pub fn put(&mut self, lot: Lot, note: &ClaimNote) {
        self.answers.insert(lot, *note);
        if self.answers.len() > self.room {
            self.answers.pop_last();
            self.is_partial = true;
        }
    }

    pub fn remove(&mut self, lot: Lot) {
        self.answers.remove(&lot);
    }

    pub fn first(&self) -> Option<&ClaimNote> {
        self.answers.values().next()
    }

    /// Whether it has room for answers that it lacks. The caller must then put them all in again.
    pub fn poll_refill(&mut self) -> bool {
        let is_due = self.is_partial && self.answers.len() < self.room / 2;
        self.is_partial &= !is_due;
        is_due
    }
}
