//! A set of answers that takes about a bit for each, and knows its size.

use tollgate_protocol::AnswerNo;

use crate::checked::{Words, bit_of};

#[derive(Default)]
pub(crate) struct AnswerSet {
    words: Words,
    count: u64,
}

impl AnswerSet {
    pub fn from_words(words: Words) -> Self {
        let count = words.values().map(|bits| u64::from(bits.count_ones())).sum();
        Self { words, count }
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn first(&self) -> Option<AnswerNo> {
        let (word, bits) = self.words.iter().find(|(_, bits)| **bits != 0)?;
        Some(AnswerNo(word * 64 + u64::from(bits.trailing_zeros())))
    }

    pub fn contains(&self, answer: AnswerNo) -> bool {
        let (word, bit) = bit_of(answer);
        self.words.get(&word).is_some_and(|bits| bits & bit != 0)
    }

    pub fn insert(&mut self, answer: AnswerNo) {
        let (word, bit) = bit_of(answer);
        let bits = self.words.entry(word).or_default();
        self.count += u64::from(*bits & bit == 0);
        *bits |= bit;
    }

    pub fn remove(&mut self, answer: AnswerNo) {
        let (word, bit) = bit_of(answer);
        let Some(bits) = self.words.get_mut(&word) else { return };
        self.count -= u64::from(*bits & bit != 0);
        *bits &= !bit;
        if *bits == 0 {
            self.words.remove(&word);
        }
    }

    /// Removes the answers before `end`, and counts them.
    pub fn remove_before(&mut self, end: AnswerNo) -> u64 {
        let (word, bit) = bit_of(end);
        let mut removed = 0;
        while let Some(first) = self.words.first_entry().filter(|it| *it.key() < word) {
            removed += u64::from(first.remove().count_ones());
        }
        if let Some(bits) = self.words.get_mut(&word) {
            removed += u64::from((*bits & (bit - 1)).count_ones());
            *bits &= !(bit - 1);
        }
        self.count -= removed;
        removed
    }
}
