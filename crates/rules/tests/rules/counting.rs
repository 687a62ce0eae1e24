//! A store that counts what is read from it.

use std::cell::Cell;

use bytes::Bytes;
use tollgate_rules::{MemoryStore, Store, Table};

/// What one act may read. Each may go to a file, for some 20 us.
pub const MOST_ROWS: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct Reads {
    /// Those that were asked for, whether or not they were there.
    pub rows: usize,
    pub bytes: usize,
}

thread_local!(static READS: Cell<Reads> = Cell::default());

/// What `work` gives, and what it read.
pub fn reads<T>(work: impl FnOnce() -> T) -> (T, Reads) {
    READS.take();
    (work(), READS.take())
}

fn count(bytes: usize) {
    let before = READS.get();
    READS.set(Reads { rows: before.rows + 1, bytes: before.bytes + bytes });
}

#[derive(Clone, Default)]
pub struct Counting(pub MemoryStore);

impl Store for Counting {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let row = self.0.get(table, key);
        count(row.as_ref().map_or(0, Bytes::len));
        row
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.0.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.delete(table, key);
    }

    fn scan(&self, table: Table, mut visit: impl FnMut(&[u8])) {
        self.0.scan(table, |row| {
            count(row.len());
            visit(row);
        });
    }
}
