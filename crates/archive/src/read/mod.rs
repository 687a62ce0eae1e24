//! Reading the archive. Every list is paged by its last key, through an index, so a page costs the
//! same wherever it lies and however much there is.

pub mod accounts;
pub mod answers;
mod earlier_games;
mod games;
pub mod search;
mod unchecked;

use std::path::Path;

use rusqlite::{Connection, OptionalExtension, Params, Row};
use tollgate_protocol::{Counts, Genesis, LogTime, Manifest};

use crate::checksums::checked;
use crate::error::Result;
use crate::records::{Gap, Head, Party};
use crate::schema::{self, decoded, integer, number};

/// The archive as it was at one moment. Keep it only for a moment: the mirror's write-ahead log cannot
/// be reused while it is open.
pub struct Archive {
    db: Connection,
    /// The cluster that it is of.
    pub genesis: Genesis,
    /// How far it had come.
    pub head: Head,
}

impl Archive {
    /// Opens the archive in a mirror's data `directory`, whether or not the mirror is running.
    pub fn open(directory: &Path) -> Result<Self> {
        let db = schema::open_to_read(directory)?;
        Ok(Self {
            genesis: schema::single(&db, "genesis")?,
            head: schema::single(&db, "head")?,
            db,
        })
    }

    /// The models, in the order in which they were registered.
    pub fn models(&self) -> Result<Vec<Manifest>> {
        self.all("SELECT manifest FROM models ORDER BY id", [], |row| decoded(row, 0))
    }

    /// The latest gaps, newest first.
    pub fn gaps(&self, most: u32) -> Result<Vec<Gap>> {
        self.all("SELECT * FROM gaps ORDER BY last_entry DESC LIMIT ?", [most], gap)
    }

    /// Whether any entry is missing from the log times `from` to `to`.
    pub fn has_gap(&self, from: LogTime, to: LogTime) -> Result<bool> {
        let select = "SELECT * FROM gaps WHERE ended_at >= ? AND began_at <= ?";
        Ok(self.first(select, [from.0, to.0].map(integer), gap)?.is_some())
    }

    /// What the judge's wall clock read at log time `at`, in milliseconds since 1970. It is not known
    /// for a time in a gap. For a time that is still to come, it is the earliest that this can be.
    pub fn unix_ms(&self, at: LogTime) -> Result<Option<u64>> {
        let at_ms = integer(at.0);
        let reading = |row: &Row| Ok((row.get::<_, i64>(0)?, row.get::<_, i64>(1)?));
        let gap = "SELECT ended_at FROM gaps WHERE began_at <= ? ORDER BY last_entry DESC";
        let known_from: i64 = self.first(gap, [at_ms], |row| row.get(0))?.unwrap_or(0);
        let before = "SELECT * FROM clock WHERE at BETWEEN ? AND ? ORDER BY at DESC";
        let found = match self.first(before, [known_from, at_ms], reading)? {
            None if at_ms >= known_from => {
                self.first("SELECT * FROM clock WHERE at > ? ORDER BY at", [at_ms], reading)?
            }
            found => found,
        };
        Ok(found.and_then(|(then, unix_ms)| unix_ms.checked_add(at_ms - then)?.try_into().ok()))
    }

    /// The latest totals that were noted by `unix_ms` on the judge's wall clock, and when that was.
    pub fn totals(&self, unix_ms: u64) -> Result<Option<(u64, Counts)>> {
        let select = "SELECT * FROM totals WHERE unix_ms <= ? ORDER BY unix_ms DESC";
        self.first(select, [integer(unix_ms)], |row| Ok((number(row, 0)?, decoded(row, 1)?)))
    }

    fn first<T>(
        &self,
        select: &str,
        values: impl Params,
        read: impl FnOnce(&Row) -> rusqlite::Result<T>,
    ) -> Result<Option<T>> {
        Ok(self.db.prepare_cached(&checked(select))?.query_row(values, read).optional()?)
    }

    fn all<T>(
        &self,
        select: &str,
        values: impl Params,
        read: impl FnMut(&Row) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>> {
        let mut select = self.db.prepare_cached(&checked(select))?;
        Ok(select.query_map(values, read)?.collect::<rusqlite::Result<_>>()?)
    }
}

fn gap(row: &Row) -> rusqlite::Result<Gap> {
    Ok(Gap {
        last_entry: number(row, 0)?,
        first_entry: number(row, 1)?,
        began_at: LogTime(number(row, 2)?),
        ended_at: LogTime(number(row, 3)?),
    })
}

/// A key, and the name in the next column.
fn party(row: &Row, column: usize) -> rusqlite::Result<Party> {
    Ok(Party { key: decoded(row, column)?, name: row.get(column + 1)? })
}
