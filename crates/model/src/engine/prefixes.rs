//! The caches of finished runs, kept for later runs that start with the same tokens.
//!
//! A row of the cache depends on the tokens up to its own and on nothing else: not on the task, the batch
//! or the backend. So a later turn of a chat can take over the rows of the turn before, and no root changes.
//! Keeping a cache copies nothing. Whoever writes to a shared one copies the rows that it needs first.
//!
//! Each owner has prefixes of its own, since a quick run shows that its start has been run before.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use tollgate_vm::Token;

use super::device::Placed;
use super::{Engine, Run};

/// Fewer rows than this are made again about as quickly as they are found and copied.
const LEAST_ROWS: usize = 32;

/// An entry's key is its owner, as so many words, and then the tokens of its rows.
const OWNER_WORDS: usize = 8;

fn key_of(run: &Run, rows: usize) -> Arc<[Token]> {
    let owner: [Token; OWNER_WORDS] = bytemuck::cast(run.owner);
    owner.iter().chain(run.reusable_tokens(rows)).copied().collect()
}

pub(super) struct Prefixes {
    budget_bytes: usize,
    store: Mutex<Store>,
}

#[derive(Default)]
struct Store {
    /// They are sorted, so the longest match for any key is one of its two neighbours.
    entries: BTreeMap<Arc<[Token]>, Entry>,
    /// By their last use.
    by_age: BTreeMap<u64, Arc<[Token]>>,
    uses: u64,
    bytes: usize,
}

struct Entry {
    cache: Placed,
    bytes: usize,
    used_at: u64,
}

impl Prefixes {
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes, store: Mutex::default() }
    }

    fn lock(&self) -> MutexGuard<'_, Store> {
        self.store.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Store {
    /// The entry that shares the most tokens with the start of `tokens`, and how many.
    fn nearest(&self, tokens: &[Token]) -> Option<(Arc<[Token]>, usize)> {
        let before = self.entries.range::<[Token], _>((Unbounded, Included(tokens))).next_back();
        let after = self.entries.range::<[Token], _>((Excluded(tokens), Unbounded)).next();
        let shared = |key: &[Token]| key.iter().zip(tokens).take_while(|(a, b)| a == b).count();
        let matches = before.into_iter().chain(after).map(|(key, _)| (key.clone(), shared(key)));
        matches.max_by_key(|&(_, shared)| shared)
    }

    fn insert(&mut self, tokens: Arc<[Token]>, entry: Entry) {
        self.uses += 1;
        self.bytes += entry.bytes;
        self.by_age.insert(self.uses, tokens.clone());
        self.entries.insert(tokens, Entry { used_at: self.uses, ..entry });
    }

    fn remove(&mut self, tokens: &[Token]) -> Option<Entry> {
        let entry = self.entries.remove(tokens)?;
        self.by_age.remove(&entry.used_at);
        self.bytes -= entry.bytes;
        Some(entry)
    }
}

impl Run {
    /// How many tokens of its prompt it has not had to read, since an earlier run had.
    pub fn reused_tokens(&self) -> usize {
        self.reused
    }
}

impl Engine {
    /// The memory that is held for reuse. Some of it may be counted by replays too.
    pub fn prefix_bytes(&self) -> usize {
        self.prefixes.as_ref().map_or(0, |prefixes| prefixes.lock().bytes)
    }

    /// Offers the cache of `run` to later runs. The least recently used give way.
    pub(crate) fn keep_prefix(&self, run: &Run) {
        let (Some(prefixes), Some(cache)) = (&self.prefixes, &run.cache) else { return };
        let key = key_of(run, cache.rows);
        let bytes = cache.bytes() + size_of_val(&*key) + size_of::<Entry>();
        if key.len() < OWNER_WORDS + LEAST_ROWS || bytes > prefixes.budget_bytes {
            return;
        }
        // Freeing a large cache takes a while, so these are dropped after the lock.
        let mut dropped = Vec::new();
        let mut store = prefixes.lock();
        match store.nearest(&key) {
            Some((_, shared)) if shared == key.len() => return,
            Some((earlier_turn, shared)) if shared == earlier_turn.len() => {
                dropped.extend(store.remove(&earlier_turn));
            }
            _ => {}
        }
        store.insert(key, Entry { cache: cache.clone(), bytes, used_at: 0 });
        while store.bytes > prefixes.budget_bytes
            && let Some(oldest) = store.by_age.values().next().cloned()
        {
            dropped.extend(store.remove(&oldest));
        }
    }

    /// Gives `run`, which has no rows, as many as have been kept.
    pub(super) fn reuse_prefix(&self, run: &mut Run) {
        let Some(prefixes) = &self.prefixes else { return };
        // The prompt's last position has to be run, since it samples.
        let wanted = key_of(run, run.position().max(run.prompt().len() - 1));
        let mut store = prefixes.lock();
        while let Some((key, shared)) = store.nearest(&wanted)
            && let rows @ LEAST_ROWS.. = shared.saturating_sub(OWNER_WORDS)
        {
            let entry = store.remove(&key).filter(|entry| self.can_use(&entry.cache));
            // One that was left on the processor would keep every later run off the device.
            let is_at_home = |it: &Entry| it.cache.device.is_some() == self.is_on_device();
            if let Some(entry) = entry.filter(is_at_home) {
                if run.position() == 0 {
                    run.reused = rows;
                }
                run.adopt(entry.cache.first(rows));
                return store.insert(key, entry);
            }
        }
    }
}
