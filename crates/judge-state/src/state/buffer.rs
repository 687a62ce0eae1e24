//! The store that the rules see: the last checkpoint, under the writes made since.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tollgate_rules::{ROW_OVERHEAD_BYTES, Store, Table};

use super::TABLES;
use crate::halt::Halt;
use crate::host::{Changes, Cpu, Key, StateDisk, TableNo};
use crate::timing;

/// The last checkpoint's rows, under the writes made since.
pub struct Buffer {
    disk: Arc<dyn StateDisk>,
    /// On their way to the disk, oldest first, with their sizes. They hide whatever part has arrived.
    frozen: VecDeque<(Arc<Changes>, usize)>,
    fresh: Changes,
    fresh_bytes: usize,
    halt: Halt,
    cpu: Option<Arc<dyn Cpu>>,
}

impl Buffer {
    /// An empty buffer over `disk`. A failed read stops the replica through `halt`.
    pub fn new(disk: Arc<dyn StateDisk>, halt: Halt) -> Self {
        Self { disk, frozen: VecDeque::new(), fresh: no_changes(), fresh_bytes: 0, halt, cpu: None }
    }

    /// Has `cpu` time the reads of the disk, so that no check is billed for them.
    pub fn timed_by(self, cpu: Arc<dyn Cpu>) -> Self {
        Self { cpu: Some(cpu), ..self }
    }

    fn read_disk<T>(&self, read: impl FnOnce() -> io::Result<T>) -> Option<T> {
        self.halt.disk(timing::read_disk(self.cpu.as_deref(), read)).ok()
    }

    /// Roughly the memory taken by the writes since the last freeze.
    pub fn fresh_bytes(&self) -> usize {
        self.fresh_bytes
    }

    /// The same for earlier writes that are still on their way to the disk.
    pub fn frozen_bytes(&self) -> usize {
        self.frozen.iter().map(|(_, bytes)| bytes).sum()
    }

    /// Sets the fresh writes aside for a checkpoint.
    pub fn freeze(&mut self) -> Arc<Changes> {
        let changes = Arc::new(std::mem::replace(&mut self.fresh, no_changes()));
        self.frozen.push_back((changes.clone(), std::mem::take(&mut self.fresh_bytes)));
        changes
    }

    /// The oldest frozen writes have reached the disk.
    pub fn release(&mut self) {
        self.frozen.pop_front();
    }

    /// Newest first.
    fn layers(&self, table: Table) -> impl Iterator<Item = &BTreeMap<Key, Option<Bytes>>> {
        let frozen = self.frozen.iter().rev().map(|(changes, _)| &**changes);
        [&self.fresh].into_iter().chain(frozen).map(move |changes| &changes[table as usize])
    }

    fn write(&mut self, table: Table, key: &[u8], value: Option<Bytes>) {
        let size = |value: &Option<Bytes>| {
            ROW_OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len)
        };
        self.fresh_bytes += size(&value);
        if let Some(old) = self.fresh[table as usize].insert(Key::new(key), value) {
            self.fresh_bytes -= size(&old);
        }
    }
}

fn no_changes() -> Changes {
    vec![BTreeMap::new(); TABLES]
}

/// A read that fails finds nothing, and stops the replica before anything can come of that.
impl Store for Buffer {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        let key = Key::new(key);
        match self.layers(table).find_map(|rows| rows.get(&key)) {
            Some(written) => written.clone(),
            None => self.read_disk(|| self.disk.get(table as TableNo, &key))?,
        }
    }

    fn has_failed(&self) -> bool {
        self.halt.check().is_err()
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.write(table, key, Some(value));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.write(table, key, None);
    }

    fn scan(&self, table: Table, mut visit: impl FnMut(&[u8])) {
        assert!(self.layers(table).all(BTreeMap::is_empty), "a table is scanned before any write");
        self.read_disk(|| self.disk.scan(table as TableNo, &mut visit));
    }
}
