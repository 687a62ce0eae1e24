//! A store in memory, for the steps that write rows through the rules.

use std::collections::BTreeMap;

use bytes::Bytes;
use itertools::{Either, Itertools};
use tollgate_rules::{Store, Table};
use tollgate_wire::Row;

use super::SINGLES;

/// What the rules work on: the single values, the accounts, and the dispute that they have just written.
#[derive(Default)]
pub struct Scratch(BTreeMap<(u8, Bytes), Bytes>);

impl Scratch {
    pub fn insert(&mut self, row: Row) {
        self.0.insert((row.table, row.key), row.value);
    }

    /// Removes the rows of games whose keys begin with `answer`. An open game may have a few others.
    pub fn take_games(&mut self, answer: &Bytes) -> Vec<Row> {
        let mut rows = Vec::new();
        for table in Table::Disputes as u8..Table::ALL.len() as u8 {
            let keys = self.0.range((table, answer.clone())..).map(|(key, _)| key.clone());
            let keys = keys.take_while(|key| key.0 == table && key.1.starts_with(answer));
            for key in keys.collect_vec() {
                rows.extend(self.0.remove(&key).map(|value| Row { table, key: key.1, value }));
            }
        }
        rows
    }

    /// The single values, and the other rows in order.
    pub fn into_rows(self) -> (BTreeMap<Bytes, Bytes>, Vec<Row>) {
        self.0.into_iter().partition_map(|((table, key), value)| match table {
            SINGLES => Either::Left((key, value)),
            _ => Either::Right(Row { table, key, value }),
        })
    }
}

impl Store for Scratch {
    fn get(&self, table: Table, key: &[u8]) -> Option<Bytes> {
        self.0.get(&(table as u8, Bytes::copy_from_slice(key))).cloned()
    }

    fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        self.insert(Row { table: table as u8, key: Bytes::copy_from_slice(key), value });
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.remove(&(table as u8, Bytes::copy_from_slice(key)));
    }

    fn scan(&self, table: Table, mut visit: impl FnMut(&[u8])) {
        self.0.iter().filter(|(key, _)| key.0 == table as u8).for_each(|(_, row)| visit(row));
    }
}
