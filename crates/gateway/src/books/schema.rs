//! The tables of the books, and what must be done to books that come from elsewhere.

use rusqlite::Connection;

use super::{Result, Sql, keyless, params};

/// Rises with each release that changes the tables, which then needs a migration.
pub const FORMAT: i64 = 4;

/// The first format that has an ancestry and leases, and that is not kept in a cache.
pub const FORMAT_WITH_IDENTITY: i64 = 3;

/// Each statement makes something only if it does not exist.
pub const TABLES: &[&str] = &[
    // What each API key has ordered, spent and set aside.
    include_str!("schema.sql"),
    // The same by the day, for limits that reset.
    include_str!("days.sql"),
    // The evidence against servers.
    include_str!("signed_tokens.sql"),
    // What a retry needs.
    include_str!("keyless.sql"),
    // What outlasts the judge's retention.
    include_str!("proofs.sql"),
    // The API keys that are in no file.
    include_str!("customers.sql"),
    // Where the books have gone, and what has come to them.
    include_str!("home.sql"),
];

/// The columns of [`TABLES`] that an earlier format lacks: each one's table, name and kind.
pub const ADDED_COLUMNS: &[(&str, &str, &str)] = &[
    ("purchases", "cached_tokens", "INTEGER NOT NULL DEFAULT 0"),
    ("purchases", "epoch", "INTEGER"),
    ("purchases", "ordered_s", "INTEGER"),
    ("purchases", "news", "INTEGER"),
    ("history", "closed_below", "INTEGER NOT NULL DEFAULT 0"),
    ("history", "lap", "INTEGER NOT NULL DEFAULT 0"),
    ("history", "lap_from", "INTEGER"),
    ("history", "needs_lap", "BOOLEAN NOT NULL DEFAULT false"),
    ("history", "review_below", "INTEGER"),
    ("history", "pruned_until_s", "INTEGER"),
];

/// Format 2 listed each changed row, for a spare copy of the books to follow.
const DROPPED_SINCE_FORMAT_2: &str = "
    DROP TRIGGER IF EXISTS purchases_insert; DROP TRIGGER IF EXISTS purchases_update;
    DROP TRIGGER IF EXISTS purchases_delete; DROP TRIGGER IF EXISTS notices_insert;
    DROP TRIGGER IF EXISTS notices_delete;";

/// A gateway of format 3 may still have the file open, and knows of no seal. Each of its commits adds such a row.
const SEAL_FOR_FORMAT_3: &str = "
    CREATE TRIGGER IF NOT EXISTS keep_sealed BEFORE INSERT ON changes WHEN new.id = x'' AND EXISTS (SELECT 1 FROM seal)
    BEGIN SELECT RAISE(ABORT, 'they have been moved; upgrade this gateway, and start it on their new home'); END;";

/// Brings an SQLite database that is empty, or of format 2 or later, to the present format.
pub fn create(db: &Connection) -> Result<()> {
    let format: i64 = db.pragma_query_value(None, "user_version", |row| row.get(0))?;
    db.execute_batch(DROPPED_SINCE_FORMAT_2)?;
    // Only a gateway that is running has holds.
    if !db.column_exists(None, "holds", "batch")? {
        db.execute_batch("DROP TABLE IF EXISTS holds")?;
    }
    for &(table, column, kind) in ADDED_COLUMNS {
        // No statement adds a column only if it does not exist.
        if db.table_exists(None, table)? && !db.column_exists(None, table, column)? {
            db.execute_batch(&format!("ALTER TABLE {table} ADD {column} {kind}"))?;
        }
    }
    TABLES.iter().try_for_each(|tables| db.execute_batch(tables))?;
    db.execute_batch(SEAL_FOR_FORMAT_3)?;
    if (1..FORMAT).contains(&format) {
        fill_in(db)?;
    }
    Ok(db.pragma_update(None, "user_version", FORMAT)?)
}

/// Works out what an earlier format did not keep, once its books have the present tables.
pub fn fill_in(db: &dyn Sql) -> Result<()> {
    let date_orders =
        "UPDATE purchases SET epoch = (SELECT epoch FROM history) WHERE epoch IS NULL";
    db.execute(date_orders, params![])?;
    // Rows were pruned in the order of the lists. Nothing says whether a review had been cut short.
    let place_cursor = "UPDATE history SET pruned_until_s = (SELECT created_s - 1 FROM purchases
            WHERE serial IS NOT NULL AND EXISTS (SELECT 1 FROM spending WHERE dropped > 0) ORDER BY serial LIMIT 1),
        review_below = (SELECT max(entry) + 1 FROM purchases)";
    db.execute(place_cursor, params![])?;
    let sum_days =
        "INSERT INTO days SELECT user, key_name, created_s / 86400, sum(cost), 0 FROM purchases
        WHERE cost != 0 GROUP BY user, key_name, created_s / 86400";
    db.execute(sum_days, params![])?;
    // What a key has spent in its period, beyond the rows that are left, was spent on rows that have been pruned.
    let add_pruned = "INSERT INTO days SELECT user, key_name, day, pruned, pruned FROM (
            SELECT user, key_name, period_s / 86400 AS day, least(dropped, credits - spent_before - (
                SELECT coalesce(sum(credits), 0) FROM days
                WHERE user = customers.user AND key_name = customers.key_name AND day >= period_s / 86400
            )) AS pruned FROM customers JOIN spending USING (user, key_name) WHERE period_s > 0
        ) AS periods WHERE pruned > 0
        ON CONFLICT (user, key_name, day) DO UPDATE SET credits = days.credits + excluded.credits, dropped = excluded.dropped";
    db.execute(add_pruned, params![])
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
