//! Taking over the books of format 1, which an earlier release kept in the cache, one for each address.
//!
//! They stay where they are, for an upgrade that is undone. What one gains meanwhile is taken at the next start.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rusqlite::types::Value;
use rusqlite::{Connection, OptionalExtension, Params, params_from_iter};

use super::damage;

/// A file of format 1, and the result of opening it.
pub type Earlier = (PathBuf, anyhow::Result<Connection>);

/// Opens and checks the `market`'s books in `folder`.
pub fn open_all(folder: Option<&Path>, market: &str) -> anyhow::Result<Vec<Earlier>> {
    let Some(folder) = folder else { return Ok(Vec::new()) };
    let paths =
        logs(folder, &format!(".{market}.sqlite")).with_context(|| folder.display().to_string())?;
    Ok(paths
        .into_iter()
        .map(|path| (path.clone(), damage::open_as(&path, 1..=1, |_| Ok(true))))
        .collect())
}

/// Adds to `db` what it has not yet taken from each file.
pub fn take_over(db: &Connection, files: Vec<Earlier>) -> anyhow::Result<()> {
    for (path, old) in files {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let select = "SELECT last_serial, last_order_s FROM imports WHERE file = ?";
        let taken = db.query_row(select, [&name], |row| row.try_into()).optional()?;
        match old {
            Err(error) if taken.is_some() => {
                let cause = error.root_cause();
                tracing::warn!(path = %path.display(), %cause, "cannot read books that have been taken over; remove them");
            }
            old => old
                .and_then(|old| Ok(merge(db, &old, &name, taken)?))
                .with_context(|| format!("cannot take over {}", path.display()))?,
        }
    }
    Ok(())
}

/// The oldest first. A file that is empty was never used.
fn logs(folder: &Path, suffix: &str) -> std::io::Result<Vec<PathBuf>> {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    let entries = match folder.read_dir() {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | PermissionDenied) => {
            return Ok(Vec::new());
        }
        entries => entries?,
    };
    let mut logs = Vec::new();
    for entry in entries {
        let path = entry?.path();
        if path.to_string_lossy().ends_with(suffix) && path.metadata()?.len() > 0 {
            logs.push((path.metadata()?.modified()?, path));
        }
    }
    logs.sort();
    Ok(logs.into_iter().map(|(_, path)| path).collect())
}

/// An answer that is in several files counts once. Each is checked against the judge afterwards.
fn merge(
    db: &Connection,
    old: &Connection,
    name: &str,
    taken: Option<(i64, i64)>,
) -> rusqlite::Result<()> {
    let old = old.unchecked_transaction()?;
    let (last_serial, last_order_s) = taken.unwrap_or_default();
    copy(
        &old,
        "SELECT id, user, key_name, request_id, created_s, model, number, server, prompt_tokens,
             completion_tokens, price, refunded, overturned
         FROM answers WHERE serial > ? ORDER BY serial",
        [last_serial],
        db,
        "INSERT INTO purchases (id, user, key_name, request_id, created_s, model, number, server,
             prompt_tokens, completion_tokens, price, refunded, overturned, reserved, cost, serial)
         VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?11, ?12, ?13, ?11, iif(?12, 0, ?11),
             (SELECT ifnull(max(serial), 0) + 1 FROM purchases))
         ON CONFLICT (id) DO NOTHING",
    )?;
    copy(
        &old,
        "SELECT id, user, key_name, request_id, created_s, model FROM orders WHERE created_s > ?",
        [last_order_s],
        db,
        "INSERT INTO purchases (id, user, key_name, request_id, created_s, model, look_at_s)
         VALUES (?, ?, ?, ?, ?, ?, 0) ON CONFLICT (id) DO NOTHING",
    )?;
    copy(
        &old,
        "SELECT id, ? FROM answers WHERE webhook_due AND serial > ?",
        (name, last_serial),
        db,
        "INSERT INTO earlier_notices VALUES (?, ?)",
    )?;
    if taken.is_none() {
        copy(
            &old,
            "SELECT user, key_name, credits - (SELECT ifnull(sum(price), 0) FROM answers
                 WHERE user = spending.user AND key_name = spending.key_name AND NOT refunded)
             FROM spending",
            [],
            db,
            "INSERT INTO spending VALUES (?1, ?2, max(?3, 0), max(?3, 0)) ON CONFLICT
             DO UPDATE SET credits = credits + excluded.credits, dropped = dropped + excluded.dropped",
        )?;
    }
    copy(
        &old,
        "SELECT ?1, (SELECT ifnull(max(serial), 0) FROM answers),
             max(?2, (SELECT ifnull(max(created_s), 0) FROM orders))",
        (name, last_order_s),
        db,
        "REPLACE INTO imports VALUES (?, ?, ?)",
    )
}

/// Runs `insert` on each row that `select` gives.
fn copy(
    from: &Connection,
    select: &str,
    params: impl Params,
    to: &Connection,
    insert: &str,
) -> rusqlite::Result<()> {
    let mut select = from.prepare(select)?;
    let mut insert = to.prepare(insert)?;
    let columns = select.column_count();
    let mut rows = select.query(params)?;
    while let Some(row) = rows.next()? {
        let values = (0..columns).map(|column| row.get::<_, Value>(column));
        insert.execute(params_from_iter(values.collect::<Result<Vec<_>, _>>()?))?;
    }
    Ok(())
}
