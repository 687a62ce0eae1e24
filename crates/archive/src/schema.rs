//! The file, and how values are spelled in it. The tables are in `schema.sql`.

use std::path::Path;
use std::time::Duration;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};
use tollgate_protocol::{AuditStatus, By, Genesis, Status, Token, encode};

use crate::checkpoints::{self, Mark};
use crate::checksums::{self, SCHEMA};
pub use crate::columns::{decoded, maybe_decoded, single};
use crate::error::{Error, Result};
use crate::pages;
use crate::records::Head;

pub const FILE: &str = "archive.sqlite";
/// Changes whenever the tables, or the encoding of a value in them, change.
const FORMAT: u32 = 8;
/// The `assertion` of a contradiction, in the table `unchecked`.
pub const CONTRADICTION: i64 = -1;
/// How long a reader waits for the recovery after a kill, and the writer for readers.
const BUSY_TIMEOUT: Duration = Duration::from_secs(1);

/// Opens the archive in `directory` for writing, and makes it if there is none.
pub fn open_to_write(directory: &Path, genesis: &Genesis) -> Result<(Connection, Mark)> {
    std::fs::create_dir_all(directory)?;
    let path = directory.join(FILE);
    let mark = Mark::beside(&path);
    let mut db = pages::open(&path, OpenFlags::default())?;
    db.busy_timeout(BUSY_TIMEOUT)?;
    checksums::define(&db)?;
    db.set_prepared_statement_cache_capacity(32);
    // The files beside it must stay: a reader that cannot write in the directory cannot make them.
    db.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    db.execute_batch(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = 0;
         PRAGMA cache_size = -65536; PRAGMA temp_store = MEMORY;
         PRAGMA journal_size_limit = 134217728;",
    )?;
    if format(&db)? == 0 {
        mark.set(0)?;
        let first = db.transaction()?;
        first.execute_batch(SCHEMA)?;
        first.execute(
            "INSERT INTO singles VALUES ('genesis', ?), ('head', ?), ('checkpoints', ?)",
            (encode(genesis), encode(&Head::default()), encode(&0_u64)),
        )?;
        first.pragma_update(None, "user_version", FORMAT)?;
        first.commit()?;
    }
    if format(&db)? != FORMAT || single::<Genesis>(&db, "genesis")? != *genesis {
        return Err(Error::Foreign);
    }
    checksums::guard_updates(&db)?;
    checkpoints::resume(&db, &mark)?;
    Ok((db, mark))
}

/// Opens it for reading, in a transaction that lasts as long as the connection.
pub fn open_to_read(directory: &Path) -> Result<Connection> {
    open_format_to_read(directory, FORMAT)
}

/// The same for any `expected` format that has checksums.
pub fn open_format_to_read(directory: &Path, expected: u32) -> Result<Connection> {
    let path = directory.join(FILE);
    if !path.exists() {
        return Err(Error::Absent);
    }
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let mark = Mark::beside(&path).read()?;
    let db = pages::open(&path, flags)?;
    db.busy_timeout(BUSY_TIMEOUT)?;
    checksums::define(&db)?;
    db.execute_batch("BEGIN")?;
    match format(&db)? {
        0 => Err(Error::Absent),
        found if found == expected => checkpoints::require_count(&db, mark).map(|()| db),
        _ => Err(Error::Foreign),
    }
}

pub fn format(db: &Connection) -> Result<u32> {
    Ok(db.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

/// SQLite's integers are signed. Only a time that means "never" can be too large for one.
pub fn integer(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}

pub fn number(row: &rusqlite::Row, column: usize) -> rusqlite::Result<u64> {
    row.get(column).map(i64::cast_unsigned)
}

pub fn maybe_number(row: &rusqlite::Row, column: usize) -> rusqlite::Result<Option<u64>> {
    Ok(row.get::<_, Option<i64>>(column)?.map(i64::cast_unsigned))
}

pub fn by_code(by: By) -> u8 {
    match by {
        By::Step => 0,
        By::Timeout => 1,
        By::Contradiction => 2,
        By::Loss => 3,
    }
}

/// The columns `status` and `decided_by`.
pub fn status_codes(status: Status) -> (u8, Option<u8>) {
    match status {
        Status::Pending => (0, None),
        Status::Final => (1, None),
        Status::Overturned(by) => (2, Some(by_code(by))),
    }
}

pub fn maybe_by(row: &rusqlite::Row, column: usize) -> rusqlite::Result<Option<By>> {
    let code: Option<u8> = row.get(column)?;
    Ok([By::Step, By::Timeout, By::Contradiction, By::Loss]
        .into_iter()
        .find(|&by| Some(by_code(by)) == code))
}

/// The column `audit` holds a place in this list.
pub const AUDIT_STATUSES: [AuditStatus; 7] = [
    AuditStatus::Undrawn,
    AuditStatus::Waiting,
    AuditStatus::Owed,
    AuditStatus::Challenged,
    AuditStatus::Passed,
    AuditStatus::Failed,
    AuditStatus::Unaudited,
];

/// A name as it is searched for.
pub fn fold(name: &str) -> Vec<u8> {
    name.to_lowercase().into_bytes()
}

/// A width in bytes, and then each token in that many.
pub fn pack(tokens: &[Token]) -> Vec<u8> {
    let width = tokens.iter().fold(1, |bits, token| bits | token).ilog2() as usize / 8 + 1;
    let bytes = tokens.iter().flat_map(|token| token.to_le_bytes().into_iter().take(width));
    std::iter::once(width as u8).chain(bytes).collect()
}

pub fn unpack(packed: &[u8]) -> Vec<Token> {
    let Some((&width @ 1..=4, bytes)) = packed.split_first() else { return Vec::new() };
    let token = |bytes: &[u8]| bytes.iter().rfold(0, |token, &byte| token << 8 | Token::from(byte));
    bytes.chunks(width.into()).map(token).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_come_back_from_no_more_bytes_than_the_largest_needs() {
        for (largest, width) in [(0, 1), (255, 1), (256, 2), (128_255, 3), (Token::MAX, 4)] {
            let tokens = [largest / 3, largest, 0];
            assert_eq!(
                (unpack(&pack(&tokens)), pack(&tokens).len()),
                (tokens.into(), 1 + 3 * width)
            );
        }
    }
}
