//! Opening a file of books, and telling a damaged one from a sound one.

use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::{Connection, ErrorCode};

use crate::books::schema::FORMAT;
use crate::books::{rows, sql};

/// A gateway that has held a lock for so long, and written nothing, is taken to be paused.
const PAUSED_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Damage(String);

/// Opens a database that exists. To drop the connection changes nothing in the file.
pub fn connect(path: &Path) -> Result<Connection> {
    let db = Connection::open(uri(path, "mode=rw"))?;
    db.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
    db.busy_timeout(PAUSED_AFTER)?;
    sql::equip(&db)?;
    Ok(db)
}

/// Opens books of format 2 or later, and reads all of them. It fails unless they are intact and add up.
pub fn open(path: &Path) -> Result<Connection> {
    open_as(path, 2..=FORMAT, |db| rows::adds_up(db))
}

/// The same, for other `formats`.
pub fn open_as(
    path: &Path,
    formats: RangeInclusive<i64>,
    adds_up: fn(&Connection) -> Result<bool>,
) -> Result<Connection> {
    let open = || {
        // A file gets its name only once it is whole. SQLite would also delete an empty one's write-ahead log.
        ensure!(path.metadata()?.len() > 0, Damage("it is empty".to_owned()));
        let db = connect(path)?;
        let found = format(&db)?;
        ensure!(
            found <= FORMAT,
            "it has format {found}, and this release reads {FORMAT}; run the release that wrote it"
        );
        ensure!(formats.contains(&found), Damage(format!("it says format {found}")));
        let verdict: String = db.pragma_query_value(None, "quick_check", |row| row.get(0))?;
        ensure!(verdict == "ok", Damage(verdict.replace('\n', " ")));
        ensure!(adds_up(&db)?, Damage("its totals are not those of its purchases".to_owned()));
        Ok(db)
    };
    open().map_err(|error| match is_damage(&error) {
        true => error.context(format!(
            "{}: it is damaged. Stop the gateway, move the file away with any -wal and .progress files beside it, \
             and put a backup in its place. With no backup, its keys' spending starts from nothing",
            path.display()
        )),
        false => error.context(path.display().to_string()),
    })
}

pub fn format(db: &Connection) -> Result<i64> {
    Ok(db.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

/// Writes one committed state of `source` to the empty file at `path`. Others may go on writing meanwhile.
pub fn copy(source: &Connection, path: &Path) -> Result<()> {
    Ok(source.execute("VACUUM INTO ?", [uri(path, "")]).map(drop)?)
}

/// How SQLite is told to open `path` with this `parameter`.
fn uri(path: &Path, parameter: &str) -> String {
    let bytes = path.as_os_str().as_encoded_bytes().iter();
    format!("file:{}?{parameter}", String::from_iter(bytes.map(|byte| format!("%{byte:02x}"))))
}

fn is_damage(error: &anyhow::Error) -> bool {
    error.is::<Damage>()
        || matches!(code(error), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
}

/// Whether the file must be checked again after this failure. A lack of room or a lock casts no doubt on it.
pub fn must_reopen(error: &anyhow::Error) -> bool {
    is_damage(error) || code(error) == Some(ErrorCode::ReadOnly)
}

/// Whether another process has kept a lock for longer than a connection waits.
pub fn is_locked_out(error: &anyhow::Error) -> bool {
    matches!(code(error), Some(ErrorCode::DatabaseBusy | ErrorCode::FileLockingProtocolFailed))
}

fn code(error: &anyhow::Error) -> Option<ErrorCode> {
    error.downcast_ref::<rusqlite::Error>()?.sqlite_error_code()
}
