//! The answers beyond the frontier that need no more checking.
//!
//! A watcher that is behind checks out of order, and one audit or one long run holds its frontier back.
//! So the frontier alone says little of what has been done, and a restart must be given this too.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use tollgate_protocol::AnswerNo;

/// A bit for each answer, in words of 64 under their numbers. Words with no bit set are left out.
pub type Words = BTreeMap<u64, u64>;

/// A set of answers that its clones share. A wrong answer is not in it until its game is over for good.
#[derive(Clone, Default)]
pub struct Checked(Arc<Mutex<Words>>);

impl Checked {
    /// The set whose [`words`](Self::words) these are.
    pub fn from_words(words: Words) -> Self {
        Self(Arc::new(Mutex::new(words)))
    }

    /// All that is in it now.
    pub fn words(&self) -> Words {
        self.lock().clone()
    }

    /// Notes that no later life need check `answer`.
    pub fn insert(&self, answer: AnswerNo) {
        let (word, bit) = bit_of(answer);
        *self.lock().entry(word).or_default() |= bit;
    }

    /// Empties it, for all its clones.
    pub fn clear(&self) {
        self.lock().clear();
    }

    /// Drops the words that are wholly before `frontier`.
    pub(crate) fn forget_before(&self, frontier: AnswerNo) {
        let mut words = self.lock();
        while let Some(first) = words.first_entry().filter(|it| *it.key() < bit_of(frontier).0) {
            first.remove();
        }
    }

    fn lock(&self) -> MutexGuard<'_, Words> {
        self.0.lock().expect("no holder panics")
    }
}

/// Its word, and its bit in that word.
pub(crate) fn bit_of(answer: AnswerNo) -> (u64, u64) {
    (answer.0 / 64, 1 << (answer.0 % 64))
}
