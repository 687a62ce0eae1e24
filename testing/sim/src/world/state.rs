//! The rules' rows, as of the last checkpoint.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tollgate_judge::Position;
use tollgate_judge::host::{self, Anchor, Changes, Export, Row, Staged, StateDisk, TableNo};

use super::Drive;

type Rows = BTreeMap<(TableNo, Bytes), Bytes>;

#[derive(Clone, Default)]
pub struct State {
    position: Position,
    /// Shared with backups, and with scans that are under way.
    rows: Arc<Rows>,
    /// The sum of their hashes.
    digest: u64,
    anchor: Option<Anchor>,
    /// Each row that has been written over since, after the index of the checkpoint that had it.
    undo: Vec<(u64, (TableNo, Bytes), Option<Bytes>)>,
}

fn hash(place: &(TableNo, Bytes), value: Option<&Bytes>) -> u64 {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    value.map_or(0, |value| hasher.hash_one((place, value)))
}

fn put(rows: &mut Rows, place: (TableNo, Bytes), value: Option<Bytes>) -> Option<Bytes> {
    match value {
        Some(value) => rows.insert(place, value),
        None => rows.remove(&place),
    }
}

fn in_order(rows: Rows, drive: Drive) -> host::Rows {
    let read = move |((table, key), value)| drive.to_read().map(|_| Row { table, key, value });
    Box::new(rows.into_iter().map(read))
}

fn place(table: TableNo, key: &[u8]) -> (TableNo, Bytes) {
    (table, Bytes::copy_from_slice(key))
}

impl StateDisk for Drive {
    fn position(&self) -> io::Result<Position> {
        Ok(self.to_read()?.state.position)
    }

    fn get(&self, table: TableNo, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.to_read()?.state.rows.get(&place(table, key)).cloned())
    }

    fn scan(&self, table: TableNo, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        let rows = self.to_read()?.state.rows.clone();
        rows.range(place(table, &[])..place(table + 1, &[])).for_each(|(_, row)| visit(row));
        Ok(())
    }

    fn checkpoint(&self, changes: &Changes, position: Position) -> io::Result<()> {
        let state = &mut self.to_write()?.state;
        let rows = Arc::make_mut(&mut state.rows);
        for (table, changed) in (0..).zip(changes) {
            for (key, value) in changed {
                let place = place(table, key);
                let old = put(rows, place.clone(), value.clone());
                let gain = hash(&place, value.as_ref()).wrapping_sub(hash(&place, old.as_ref()));
                state.digest = state.digest.wrapping_add(gain);
                if state.anchor.is_some() {
                    state.undo.push((state.position.index, place, old));
                }
            }
        }
        state.position = position;
        Ok(())
    }

    fn export(&self) -> io::Result<Export> {
        let State { position, rows, .. } = self.to_read()?.state.clone();
        Ok(Export { position, rows: in_order(Arc::unwrap_or_clone(rows), self.clone()) })
    }

    fn digest(&self) -> io::Result<u64> {
        Ok(self.to_read()?.state.digest)
    }

    fn anchor(&self) -> io::Result<Option<Anchor>> {
        Ok(self.to_read()?.state.anchor)
    }

    fn set_anchor(&self, anchor: Anchor) -> io::Result<()> {
        let state = &mut self.to_write()?.state;
        state.anchor = Some(anchor);
        state.undo.retain(|(index, ..)| *index >= anchor.position.index);
        Ok(())
    }

    fn export_anchor(&self) -> io::Result<host::Rows> {
        let State { rows, undo, .. } = self.to_read()?.state.clone();
        let mut rows = Arc::unwrap_or_clone(rows);
        undo.into_iter().rev().for_each(|(_, place, old)| _ = put(&mut rows, place, old));
        Ok(in_order(rows, self.clone()))
    }

    fn stage(&self) -> io::Result<Box<dyn Staged>> {
        Ok(Box::new(Incoming { drive: self.clone(), rows: Rows::new() }))
    }
}

struct Incoming {
    drive: Drive,
    rows: Rows,
}

impl Staged for Incoming {
    fn extend(&mut self, rows: Vec<Row>) -> io::Result<()> {
        self.rows.extend(rows.into_iter().map(|row| ((row.table, row.key), row.value)));
        self.drive.to_write().map(drop)
    }

    fn digest(&self) -> u64 {
        self.rows.iter().map(|(place, value)| hash(place, Some(value))).fold(0, u64::wrapping_add)
    }

    fn install(self: Box<Self>, position: Position) -> io::Result<()> {
        let (digest, rows) = (self.digest(), Arc::new(self.rows));
        self.drive.to_write()?.state = State { position, rows, digest, ..State::default() };
        Ok(())
    }
}
