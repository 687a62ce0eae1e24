//! A map that forgets its oldest entries. It never moves or frees much at once, so it can be used within a check.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard};

type Name = [u8; 32];
/// Words compare faster than bytes do.
type Words = [u64; 4];

const NAMES_A_SHARD: usize = 6;

pub(super) struct Recent<V> {
    room: usize,
    entries: Mutex<Entries<V>>,
}

struct Entries<V> {
    /// Most shards are one node, so a lookup misses the cache less than in one deep tree. Names that were
    /// chosen to share a shard cost no more than they would there.
    shards: Vec<BTreeMap<Words, V>>,
    by_age: VecDeque<Words>,
}

impl<V> Entries<V> {
    fn shard(&mut self, name: &Words) -> &mut BTreeMap<Words, V> {
        let place = name[0] as usize % self.shards.len();
        &mut self.shards[place]
    }
}

impl<V: Copy> Recent<V> {
    pub fn new(room: usize) -> Self {
        let shards = vec![BTreeMap::new(); 1 + room / NAMES_A_SHARD];
        let entries = Entries { shards, by_age: VecDeque::with_capacity(room + 1) };
        Self { room, entries: entries.into() }
    }

    pub fn get(&self, name: &Name) -> Option<V> {
        let name = bytemuck::cast(*name);
        self.lock().shard(&name).get(&name).copied()
    }

    pub fn insert(&self, name: Name, value: V) {
        let name = bytemuck::cast(name);
        let mut entries = self.lock();
        if entries.shard(&name).insert(name, value).is_none() {
            entries.by_age.push_back(name);
        }
        if entries.by_age.len() > self.room
            && let Some(oldest) = entries.by_age.pop_front()
        {
            entries.shard(&oldest).remove(&oldest);
        }
    }

    fn lock(&self) -> MutexGuard<'_, Entries<V>> {
        self.entries.lock().expect("no holder panics")
    }
}
