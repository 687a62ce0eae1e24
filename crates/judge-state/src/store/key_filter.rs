//! One Bloom filter over every key of the index by id.
//!
//! Each claim asks that index for a key that it lacks, and its checkpoint asks again. The tree answers by
//! searching a skip list and several filters. This answers from one word.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};

use xxhash_rust::xxh3::xxh3_64;

/// 16 MiB. One absent key in 50 still goes to the tree at 14 million keys, and one in three at 50 million.
const WORDS: usize = 1 << 21;

pub struct KeyFilter {
    words: Box<[AtomicU64]>,
    /// Until it has been given every key on the disk, it rules none out.
    is_complete: AtomicBool,
}

impl KeyFilter {
    pub fn new() -> Self {
        Self { words: (0..WORDS).map(|_| 0.into()).collect(), is_complete: false.into() }
    }

    /// Must come before the key can be read from the tree.
    pub fn insert(&self, key: &[u8]) {
        let (word, bits) = self.place_of(key);
        word.fetch_or(bits, Relaxed);
    }

    pub fn complete(&self) {
        self.is_complete.store(true, Release);
    }

    pub fn rules_out(&self, key: &[u8]) -> bool {
        let (word, bits) = self.place_of(key);
        self.is_complete.load(Acquire) && word.load(Relaxed) & bits != bits
    }

    fn place_of(&self, key: &[u8]) -> (&AtomicU64, u64) {
        let hash = xxh3_64(key);
        let bits = [40, 46, 52, 58].iter().fold(0, |bits, shift| bits | 1 << (hash >> shift & 63));
        (&self.words[hash as usize % WORDS], bits)
    }
}
