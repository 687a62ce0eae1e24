//! The table in memory, from a recent payload's id to its record.
//!
//! Payloads are forgotten a *generation* at a time, oldest first. The newest two always stay, so a
//! payload has at least one generation in which to get its claim into the log. An older one stays until
//! a checkpoint has passed every entry that holds one of its payloads.
//!
//! What a start finds is one generation, which is owed no such time. Otherwise a process that kept restarting
//! would never forget any, and no segment could be deleted.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use crate::record::{Id, Location};

#[derive(Default)]
struct Generation {
    records: HashMap<Id, Location>,
    first: Option<Location>,
    bytes: u64,
    /// The first time that the store was told after it began.
    began_by: Option<Duration>,
    /// The last log entry that needs one of its payloads.
    held_until: u64,
    /// Whether an earlier process wrote it.
    is_inherited: bool,
}

pub struct Recent {
    /// Oldest first.
    older: VecDeque<Generation>,
    newest: Generation,
    /// The log entry of the last checkpoint.
    checkpoint: u64,
}

impl Recent {
    /// The first generation is for what a start finds, and is held until the entry `held_until`.
    pub fn new(held_until: u64) -> Self {
        let newest = Generation { held_until, is_inherited: true, ..Generation::default() };
        Self { older: VecDeque::new(), newest, checkpoint: 0 }
    }

    pub fn insert(&mut self, id: Id, location: Location) {
        self.newest.records.insert(id, location);
        self.newest.first.get_or_insert(location);
        self.newest.bytes += u64::from(location.len);
    }

    /// The latest record of `id`, which is then kept until a checkpoint has reached `log_index`.
    pub fn hold(&mut self, id: &Id, log_index: u64) -> Option<Location> {
        self.older.iter_mut().chain([&mut self.newest]).rev().find_map(|generation| {
            let location = *generation.records.get(id)?;
            generation.held_until = generation.held_until.max(log_index);
            Some(location)
        })
    }

    /// The record of `id`, if it will be remembered for as long as a new one would.
    pub fn in_newest(&self, id: &Id) -> Option<Location> {
        self.newest.records.get(id).copied()
    }

    pub fn oldest(&self) -> Option<Location> {
        self.older.iter().chain([&self.newest]).find_map(|generation| generation.first)
    }

    pub fn end_generation_if_full(&mut self, max_payloads: usize, max_bytes: u64) {
        if self.newest.records.len() >= max_payloads || self.newest.bytes >= max_bytes {
            self.end_generation(self.newest.records.len());
        }
    }

    /// The next one has room for `expected` payloads, so that it does not grow under the store's lock.
    pub fn end_generation(&mut self, expected: usize) {
        let next =
            Generation { records: HashMap::with_capacity(expected), ..Generation::default() };
        self.older.push_back(std::mem::replace(&mut self.newest, next));
        self.forget();
    }

    pub fn release(&mut self, checkpoint: u64, now: Duration, max_age: Duration) {
        self.checkpoint = checkpoint;
        if now.saturating_sub(*self.newest.began_by.get_or_insert(now)) >= max_age {
            self.end_generation(0);
            self.newest.began_by = Some(now);
        }
        self.forget();
    }

    /// The log has been taken back, so a new entry may have a lower index than the last checkpoint had.
    pub fn rewind(&mut self) {
        self.checkpoint = 0;
    }

    fn forget(&mut self) {
        self.older.pop_front_if(|it| it.is_inherited && it.held_until < self.checkpoint);
        while self.older.len() > 1 && self.older[0].held_until <= self.checkpoint {
            self.older.pop_front();
        }
    }
}
