//! A map that forgets its oldest entries. It never moves or frees much at once, so it can be used within a check.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Mutex, MutexGuard};

type Name = [u8; 32];
/// Words compare faster than bytes do.
type Words = [u64; 4];

#[derive(Default)]
pub(super) struct Recent<V> {
    room: usize,
    entries: Mutex<Entries<V>>,
}

#[derive(Default)]
struct Entries<V> {
    by_name: BTreeMap<Words, V>,
    by_age: VecDeque<Words>,
}

impl<V: Copy> Recent<V> {
    pub fn new(room: usize) -> Self {
        let entries =
            Entries { by_name: BTreeMap::new(), by_age: VecDeque::with_capacity(room + 1) };
        Self { room, entries: entries.into() }
    }

    pub fn get(&self, name: &Name) -> Option<V> {
        self.lock().by_name.get(&bytemuck::cast::<_, Words>(*name)).copied()
    }

    pub fn insert(&self, name: Name, value: V) {
        let name = bytemuck::cast(name);
        let Entries { by_name, by_age } = &mut *self.lock();
        if by_name.insert(name, value).is_none() {
            by_age.push_back(name);
        }
        if by_age.len() > self.room
            && let Some(oldest) = by_age.pop_front()
        {
            by_name.remove(&oldest);
        }
    }

    fn lock(&self) -> MutexGuard<'_, Entries<V>> {
        self.entries.lock().expect("no holder panics")
    }
}
