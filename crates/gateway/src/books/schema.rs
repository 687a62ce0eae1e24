//! The tables of the books, and what must be done to books that come from elsewhere.

use rusqlite::Connection;

use super::{Result, Sql, keyless, params};

/// Rises with each release that changes the tables, which then needs a migration.
pub const FORMAT: i64 = 3;

/// Each statement makes something only if it does not exist.
pub const TABLES: &[&str] = &[
    // What each API key has ordered, spent and set aside.
    include_str!("schema.sql"),
    // The evidence against servers.
    include_str!("signed_tokens.sql"),
    // What a retry needs.
    include_str!("keyless.sql"),
    // What outlasts the judge's retention.
    include_str!("proofs.sql"),
    // The API keys that are in no file.
    include_str!("customers.sql"),
];

/// Format 2 listed each changed row, for a spare copy of the books to follow.
const DROPPED_SINCE_FORMAT_2: &str = "
    DROP TRIGGER IF EXISTS purchases_insert; DROP TRIGGER IF EXISTS purchases_update;
    DROP TRIGGER IF EXISTS purchases_delete; DROP TRIGGER IF EXISTS notices_insert;
    DROP TRIGGER IF EXISTS notices_delete;";

/// Brings an empty database, or one of format 2, to the present format.
pub fn create(db: &Connection) -> Result<()> {
    db.execute_batch(DROPPED_SINCE_FORMAT_2)?;
    // Only a gateway that is running has holds.
    if !db.column_exists(None, "holds", "batch")? {
        db.execute_batch("DROP TABLE IF EXISTS holds")?;
    }
    TABLES.iter().try_for_each(|tables| db.execute_batch(tables))?;
    // No statement adds a column only if it does not exist.
    for (column, kind) in [("cached_tokens", "INTEGER NOT NULL DEFAULT 0"), ("epoch", "INTEGER")] {
        if !db.column_exists(None, "purchases", column)? {
            db.execute_batch(&format!("ALTER TABLE purchases ADD {column} {kind}"))?;
        }
    }
    Ok(db.pragma_update(None, "user_version", FORMAT)?)
}

/// These books have been restored, copied or moved. They may be behind another copy, or in use beside one.
pub fn upon_copy(db: &dyn Sql) -> Result<()> {
    keyless::forget_all(db)?;
    db.execute("UPDATE gateways SET renewed_s = 0", params![])
}

/// Whether the earlier release's files with this `name` have yet to be imported. The caller must import them in this job.
pub fn is_first_import(db: &dyn Sql, name: &str) -> Result<bool> {
    let insert = "INSERT INTO imports VALUES (?1, 0, 0) ON CONFLICT (file) DO NOTHING RETURNING 1";
    db.exists(insert, params![name])
}
