//! Our own account of what each table holds, which does not depend on how `fjall` keeps it.
//!
//! `fjall` takes damage to a journal for its end, and damage to a list of files for a shorter list.
//! Either leaves rows that no checkpoint ever had. So every checkpoint carries a digest of each
//! table, and the rows are held against it whenever all of them are read.
//!
//! A digest is the sum of its rows' hashes, so a checkpoint adjusts it for the rows that it changes.
//! It is meant to find accidents, and is no defence against someone who can write to the disk.

use std::io;
use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::encode;
use tollgate_rules::{FIRST_GAMES, Table};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::host::Row;
use crate::state::TABLES;

/// A key after every answer's, in each table that can [lose rows](loses_rows). It is no part of the state.
pub const FILLER: &[u8] = &[0xff; 8];

/// Whether rows of `table` are deleted or pruned so that it may be left with none.
pub fn loses_rows(table: Table) -> bool {
    Table::GAMES.contains(&table) || matches!(table, Table::KeptTokens | Table::Disputes)
}

/// One for each table, of the rows that are [`Kept`].
pub type Digests = [Digest; TABLES];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Digest {
    rows: u64,
    sum: u128,
}

impl Digest {
    pub fn add(&mut self, key: &[u8], value: &[u8]) {
        self.rows = self.rows.wrapping_add(1);
        self.sum = self.sum.wrapping_add(hash(key, value));
    }

    pub fn remove(&mut self, key: &[u8], value: &[u8]) {
        self.rows = self.rows.wrapping_sub(1);
        self.sum = self.sum.wrapping_sub(hash(key, value));
    }

    /// An error unless the rows of `table` that were `found` are those that were written.
    pub fn require(self, found: Self, table: Table) -> io::Result<()> {
        if found == self {
            return Ok(());
        }
        Err(damaged(format_args!(
            "the {} rows of the table {table:?} are not the {} that were written",
            found.rows, self.rows
        )))
    }
}

/// One number for all the tables, for replicas to compare.
pub fn combine(digests: &Digests) -> u64 {
    xxh3_64(&encode(digests))
}

fn hash(key: &[u8], value: &[u8]) -> u128 {
    xxh3_128_with_seed(value, xxh3_64(key))
}

pub fn damaged(what: impl std::fmt::Display) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("damaged state: {what}"))
}

pub fn explain(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error,
        fjall::Error::Locked => {
            io::Error::new(io::ErrorKind::ResourceBusy, "another replica is using it")
        }
        fjall::Error::Poisoned => {
            let why = "an earlier write to the state failed, perhaps for lack of room";
            io::Error::new(io::ErrorKind::WriteZero, why)
        }
        other => damaged(other),
    }
}

/// Which rows are part of the state. Which pruned ones are still in a file differs between replicas,
/// and neither a digest nor a hash may.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Kept {
    pub first_games: u64,
}

pub type Keys = (Bound<Vec<u8>>, Bound<Vec<u8>>);

impl Kept {
    /// Takes note of a row of [`Table::Singles`].
    pub fn note(&mut self, name: &[u8], value: Option<&[u8]>) {
        let first = value.and_then(|value| value.try_into().ok()).map_or(0, u64::from_be_bytes);
        if name == FIRST_GAMES {
            self.first_games = first;
        }
    }

    /// Takes each row of a state in turn, and says whether it is kept.
    pub fn admit(&mut self, row: &Row) -> bool {
        let table = Table::ALL[usize::from(row.table)];
        if table == Table::Singles {
            self.note(&row.key, Some(&row.value));
        }
        self.contains(table, &row.key)
    }

    /// The lowest key of `table`, if it is one that is pruned.
    pub fn first(self, table: Table) -> Option<[u8; 8]> {
        Table::GAMES.contains(&table).then_some(self.first_games.to_be_bytes())
    }

    pub fn keys(self, table: Table) -> Keys {
        let from = self.first(table).map_or(Bound::Unbounded, |key| Bound::Included(key.into()));
        (from, if loses_rows(table) { Bound::Excluded(FILLER.into()) } else { Bound::Unbounded })
    }

    pub fn contains(self, table: Table, key: &[u8]) -> bool {
        self.first(table).is_none_or(|first| key >= &first[..])
            && (!loses_rows(table) || key < FILLER)
    }
}
