//! Copies the archive of an earlier release into the present format.

use std::path::Path;

use rusqlite::types::Value;
use rusqlite::{Connection, OpenFlags, params_from_iter};
use tollgate_protocol::Genesis;

use crate::{Error, Result, checkpoints, schema};

/// It had no checksums, no count of resumptions, and no tokenizer in a model's manifest.
const FORMAT_3: u32 = 3;
const TABLES: [&str; 11] = [
    "singles",
    "models",
    "clock",
    "totals",
    "gaps",
    "accounts",
    "answers",
    "tokens",
    "games",
    "picks",
    "intervals",
];
/// The write-ahead log stays small, since it can be emptied after so many rows.
const TRANSACTION_ROWS: usize = 50_000;

/// Copies the archive in `old`, if there is one, to the empty directory `new`. It must be in format 3.
pub fn convert(old: &Path, new: &Path, genesis: &Genesis) -> Result<()> {
    let path = old.join(schema::FILE);
    if !path.exists() {
        return Ok(());
    }
    let old = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    match schema::format(&old)? {
        0 => return Ok(()),
        FORMAT_3 => {}
        _ => return Err(Error::Foreign),
    }
    let (db, mark) = schema::open_to_write(new, genesis)?;
    for table in TABLES {
        let mut select = old.prepare(&format!("SELECT * FROM {table}"))?;
        let count = select.column_count();
        let columns = Vec::from_iter(select.column_names()).join(", ");
        let places = vec!["?"; count].join(", ");
        let mut insert =
            db.prepare(&format!("REPLACE INTO {table} ({columns}) VALUES ({places})"))?;
        let read = |row: &rusqlite::Row| (0..count).map(|column| row.get(column)).collect();
        let mut rows = select.query_map([], read)?.peekable();
        while rows.peek().is_some() {
            let transaction = db.unchecked_transaction()?;
            for values in rows.by_ref().take(TRANSACTION_ROWS) {
                let mut values: Vec<Value> = values?;
                if let ("models", Some(Value::Blob(manifest))) = (table, values.last_mut()) {
                    manifest.push(0);
                }
                insert.execute(params_from_iter(values))?;
            }
            transaction.commit()?;
            checkpoints::checkpoint_if_due(&db, &mark)?;
        }
    }
    if schema::single::<Genesis>(&db, "genesis")? == *genesis {
        Ok(())
    } else {
        Err(Error::Foreign)
    }
}
