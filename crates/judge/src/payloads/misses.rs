//! The answers whose tokens somebody has just looked for here in vain.
//!
//! A scrub may take days to come to damage. A replica that lacks tokens asks every peer, so this is how the leader
//! hears of a loss as soon as any reader meets it. They are only hints, and start no sweep: two replicas that lack the
//! same tokens would keep each other sweeping.

use std::collections::BTreeSet;
use std::mem;

use parking_lot::Mutex;
use tollgate_protocol::AnswerNo;

/// A reader that is kept waiting asks again, so what finds no room is not lost.
const MOST_MISSES: usize = 4096;

#[derive(Default)]
pub(crate) struct Misses(Mutex<BTreeSet<AnswerNo>>);

impl Misses {
    pub(super) fn note(&self, answer: AnswerNo) {
        let mut misses = self.0.lock();
        if misses.len() < MOST_MISSES {
            misses.insert(answer);
        }
    }

    /// Those that have been noted since the last call.
    pub fn take(&self) -> Vec<AnswerNo> {
        mem::take(&mut *self.0.lock()).into_iter().collect()
    }
}
