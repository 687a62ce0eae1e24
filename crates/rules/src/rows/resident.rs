//! The rows that have been loaded for the current check, and those that it has written.

use std::cell::{Cell, RefCell};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use smallvec::SmallVec;
use tollgate_protocol::Refusal;

use super::MISS;
use super::store::{MAX_KEY_BYTES, Store, Table, charge_row, decode, encode_row};

type Key = SmallVec<[u8; MAX_KEY_BYTES]>;

struct Row {
    table: Table,
    key: Key,
    value: Option<Bytes>,
}

struct Miss {
    table: Table,
    key: Key,
    must_exist: bool,
}

/// The rows of one check. A check touches only a few, so they are kept in plain lists.
#[derive(Default)]
pub(crate) struct Resident {
    loaded: RefCell<Vec<Row>>,
    written: Vec<Row>,
    missed: Cell<Option<Miss>>,
}

impl Resident {
    pub(crate) fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, Refusal> {
        self.find(table, key, false)
    }

    pub(crate) fn read<T: BorshDeserialize>(
        &self,
        table: Table,
        key: &[u8],
    ) -> Result<Option<T>, Refusal> {
        Ok(self.get(table, key)?.map(|row| decode(&row)))
    }

    /// A row that the rules wrote and have not deleted.
    pub(crate) fn get_kept(&self, table: Table, key: &[u8]) -> Result<Bytes, Refusal> {
        Ok(self.find(table, key, true)?.expect("a row that is kept is there"))
    }

    pub(crate) fn put(&mut self, table: Table, key: &[u8], value: Bytes) {
        charge_row(value.len());
        self.written.push(Row { table, key: Key::from_slice(key), value: Some(value) });
    }

    pub(crate) fn write(&mut self, table: Table, key: &[u8], value: &impl BorshSerialize) {
        self.put(table, key, encode_row(value));
    }

    pub(crate) fn delete(&mut self, table: Table, key: &[u8]) {
        charge_row(0);
        self.written.push(Row { table, key: Key::from_slice(key), value: None });
    }

    /// How many rows the current check has written.
    pub fn changes(&self) -> u64 {
        self.written.len() as u64
    }

    /// Loads the row that was last missed, if one was. Says whether the disk could be trusted with it.
    #[inline]
    pub(crate) fn load_missed(&self, store: &impl Store) -> Option<bool> {
        let Miss { table, key, must_exist } = self.missed.take()?;
        let value = if must_exist { store.get_kept(table, &key) } else { store.get(table, &key) };
        let is_loaded = value.is_some() || !must_exist;
        self.loaded.borrow_mut().push(Row { table, key, value });
        Some(is_loaded)
    }

    pub(crate) fn forget_loaded(&self) {
        self.loaded.borrow_mut().clear();
    }

    /// The check is over, and what it wrote goes to `store`.
    #[inline]
    pub(crate) fn hand_over(&mut self, store: &mut impl Store) {
        self.loaded.get_mut().clear();
        for Row { table, key, value } in self.written.drain(..) {
            match value {
                Some(value) => store.put(table, &key, value),
                None => store.delete(table, &key),
            }
        }
    }

    fn find(&self, table: Table, key: &[u8], must_exist: bool) -> Result<Option<Bytes>, Refusal> {
        let loaded = self.loaded.borrow();
        let mut rows = loaded.iter().chain(&self.written);
        let Some(row) = rows.rfind(|row| row.table == table && *row.key == *key) else {
            self.missed.set(Some(Miss { table, key: Key::from_slice(key), must_exist }));
            return Err(MISS);
        };
        charge_row(row.value.as_ref().map_or(0, Bytes::len));
        Ok(row.value.clone())
    }
}
