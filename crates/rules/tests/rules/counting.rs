//! A store that counts what is read from it, and an observer that holds each check to its limits.

use std::cell::Cell;

use bytes::Bytes;
use tollgate_meter::{LIMIT_NS, Meter};
use tollgate_rules::{MemoryStore, Observer, Store, Table};

/// What one transaction may read. Each may go to a file, for some 20 us.
pub const MOST_ROWS: usize = 8;

#[derive(Clone, Copy, Debug, Default)]
pub struct Reads {
    /// Those that were asked for, whether or not they were there.
    pub rows: usize,
    pub bytes: usize,
}

thread_local! {
    static READS: Cell<Reads> = Cell::default();
}

/// What `work` gives, and what it read.
pub fn reads<T>(work: impl FnOnce() -> T) -> (T, Reads) {
    READS.take();
    (work(), READS.take())
}

fn count(bytes: usize) {
    let before = READS.get();
    READS.set(Reads { rows: before.rows + 1, bytes: before.bytes + bytes });
}

/// Panics at a check that reads a row which was not loaded, loads too many, or costs too much.
pub struct Inspector {
    /// Of each check, by the work meter.
    pub costs_ns: Vec<u64>,
    /// Is called as each check ends.
    pub on_checked: fn(),
    meter: Meter,
    /// The count of rows when the last check ended, and when this one last started.
    rows_before: usize,
    rows_loaded: Option<usize>,
}

impl Inspector {
    pub fn start() -> Self {
        Self {
            costs_ns: Vec::new(),
            on_checked: || (),
            meter: Meter::start(),
            rows_before: READS.get().rows,
            rows_loaded: None,
        }
    }
}

impl Observer for Inspector {
    fn loaded(&mut self) {
        self.rows_loaded = Some(READS.get().rows);
    }

    fn checked(&mut self) {
        let (rows, cost_ns) = (READS.get().rows, self.meter.lap());
        let rows_loaded = self.rows_loaded.take().unwrap_or(self.rows_before);
        assert_eq!(rows, rows_loaded, "a check read a row that was not loaded");
        assert!(rows - self.rows_before <= MOST_ROWS, "a check loaded too many rows");
        assert!(cost_ns <= LIMIT_NS, "a check cost {cost_ns} ns");
        self.rows_before = rows;
        self.costs_ns.push(cost_ns);
        (self.on_checked)();
    }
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
