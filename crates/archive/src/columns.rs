//! Reads values that are stored in Borsh.

use borsh::BorshDeserialize;
use rusqlite::types::Type;
use rusqlite::{Connection, OptionalExtension};

use crate::checksums::checked;
use crate::error::{Error, Result};

/// The value that the table `singles` keeps under `name`.
pub fn single<T: BorshDeserialize>(db: &Connection, name: &str) -> Result<T> {
    maybe_single(db, name)?.ok_or(Error::Foreign)
}

/// The same, for one that is written only once there is something to say.
pub fn maybe_single<T: BorshDeserialize>(db: &Connection, name: &str) -> Result<Option<T>> {
    let select = checked("SELECT value FROM singles WHERE name = ?");
    Ok(db.query_row(&select, [name], |row| decoded(row, 0)).optional()?)
}

/// A column that holds a value in Borsh.
pub fn decoded<T: BorshDeserialize>(row: &rusqlite::Row, column: usize) -> rusqlite::Result<T> {
    borsh::from_slice(row.get_ref(column)?.as_blob()?).map_err(|error| {
        rusqlite::Error::FromSqlConversionFailure(column, Type::Blob, error.into())
    })
}

/// The same, where it may be null.
pub fn maybe_decoded<T: BorshDeserialize>(
    row: &rusqlite::Row,
    column: usize,
) -> rusqlite::Result<Option<T>> {
    row.get_ref(column)?.as_blob_or_null()?.map(|_| decoded(row, column)).transpose()
}
