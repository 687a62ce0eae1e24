//! The rules' rows, as of the last checkpoint.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tollgate_judge::Position;
use tollgate_judge::host::{Changes, Export, Row, Staged, StateDisk, TableNo};

use super::Drive;

type Rows = BTreeMap<(TableNo, Bytes), Bytes>;

#[derive(Clone, Default)]
pub struct State {
    position: Position,
    /// Shared with backups, and with scans that are under way.
    rows: Arc<Rows>,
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
                match value {
                    Some(value) => rows.insert(place(table, key), value.clone()),
                    None => rows.remove(&place(table, key)),
                };
            }
        }
        state.position = position;
        Ok(())
    }

    fn export(&self) -> io::Result<Export> {
        let (State { position, rows }, drive) = (self.to_read()?.state.clone(), self.clone());
        let read = move |((table, key), value)| drive.to_read().map(|_| Row { table, key, value });
        Ok(Export { position, rows: Box::new(Arc::unwrap_or_clone(rows).into_iter().map(read)) })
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

    fn install(self: Box<Self>, position: Position) -> io::Result<()> {
        self.drive.to_write()?.state = State { position, rows: Arc::new(self.rows) };
        Ok(())
    }
}
