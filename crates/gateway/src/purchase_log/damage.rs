//! Telling a damaged log of purchases from a sound one.

use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::{Connection, ErrorCode};

use super::pairing;

/// How long another gateway with the same file may keep it locked.
const LOCK_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Damage(String);

/// Opens a file that must have this `format`. To drop the connection changes nothing in the file.
pub fn open(path: &Path, format: i64) -> anyhow::Result<Connection> {
    let open = || {
        // SQLite would delete its write-ahead log.
        ensure!(path.metadata()?.len() > 0, Damage("it is empty".to_owned()));
        let db = Connection::open(pairing::uri(path, "mode=rw"))?;
        db.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        db.busy_timeout(LOCK_TIMEOUT)?;
        let found: i64 = db.pragma_query_value(None, "user_version", |row| row.get(0))?;
        ensure!(
            found <= format,
            "it has format {found}, and this release reads {format}; run the release that wrote it"
        );
        ensure!(found == format, Damage(format!("it says format {found}")));
        db.prepare("SELECT 1 FROM sqlite_schema")?;
        Ok(db)
    };
    open().map_err(with_advice)
}

/// Fails unless the database is intact, and is one that `adds_up`.
pub fn check(
    db: &Connection,
    adds_up: fn(&Connection) -> rusqlite::Result<bool>,
) -> anyhow::Result<()> {
    let check = || {
        let verdict: String = db.pragma_query_value(None, "quick_check", |row| row.get(0))?;
        ensure!(verdict == "ok", Damage(verdict.replace('\n', " ")));
        ensure!(adds_up(db)?, Damage("its totals are not those of its purchases".to_owned()));
        Ok(())
    };
    check().map_err(with_advice)
}

fn with_advice(error: anyhow::Error) -> anyhow::Error {
    match is_damage(&error) {
        true => error.context(
            "it is damaged. Stop the gateway, move the file away with any -wal and .progress files beside it, and put a \
             backup in its place. With no backup or spare, its keys' spending starts from nothing",
        ),
        false => error,
    }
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
