//! Telling a damaged log of purchases from a sound one.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use rusqlite::{Connection, ErrorCode, OpenFlags};

/// How long another gateway with the same file may keep it locked.
const LOCK_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Damage(String);

/// Opens a file that must have this `format`, be intact, and be one that `adds_up`.
pub fn open_checked(
    path: &Path,
    format: i64,
    adds_up: fn(&Connection) -> rusqlite::Result<bool>,
) -> anyhow::Result<Connection> {
    let open = || {
        let db = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
        db.busy_timeout(LOCK_TIMEOUT)?;
        let found: i64 = db.pragma_query_value(None, "user_version", |row| row.get(0))?;
        ensure!(
            found <= format,
            "it has format {found}, and this release reads {format}; run the release that wrote it"
        );
        ensure!(found == format, Damage(format!("it says format {found}")));
        let verdict: String = db.pragma_query_value(None, "quick_check", |row| row.get(0))?;
        ensure!(verdict == "ok", Damage(verdict.replace('\n', " ")));
        ensure!(adds_up(&db)?, Damage("its totals are not those of its purchases".to_owned()));
        Ok(db)
    };
    open().map_err(|error| match is_damage(&error) {
        true => error.context(
            "it is damaged. Stop the gateway, move the file away with any -wal file beside it, and put a \
             backup in its place. With no backup, its keys' spending starts from nothing",
        ),
        false => error,
    })
}

fn is_damage(error: &anyhow::Error) -> bool {
    error.is::<Damage>()
        || matches!(code(error), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
}

/// Whether the file must be checked again after this failure. A lack of room or a lock casts no doubt on it.
pub fn must_reopen(error: &anyhow::Error) -> bool {
    is_damage(error) || code(error) == Some(ErrorCode::ReadOnly)
}

fn code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref::<rusqlite::Error>()?.sqlite_error_code()
}
