//! A store that counts the rows that are read from it.

use std::cell::Cell;
use std::ops::ControlFlow;

use bytes::Bytes;
use tollgate_rules::{MemoryStore, Store, Table};

thread_local!(static READS: Cell<u64> = const { Cell::new(0) });

/// How many rows this thread has asked for.
pub fn reads() -> u64 {
    READS.get()
}

#[derive(Default)]
pub struct Counting(MemoryStore);

impl Store for Counting {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        READS.set(reads() + 1);
        self.0.get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.0.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.delete(table, key);
    }

    fn scan(
        &self,
        table: Table,
        from: &[u8],
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) {
        self.0.scan(table, from, |key, value| {
            READS.set(reads() + 1);
            visit(key, value)
        });
    }
}
