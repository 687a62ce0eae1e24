//! Taking over the books of format 1, which an earlier release kept in the cache, one for each address.
//!
//! They stay where they are, for an upgrade that is undone. What one gains meanwhile is taken at the next start.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use rusqlite::Connection;
use rusqlite::types::Value;

use crate::books::worker::Store;
use crate::books::{Param, Result, Sql, cursor, params, sqlite};

/// The most answers in one transaction.
const PAGE: i64 = 1000;

/// A file of format 1, and the result of opening it.
pub type Earlier = (PathBuf, Result<Connection>);

/// Opens and checks the `market`'s books in `folder`.
pub fn open_all(folder: Option<&Path>, market: &str) -> Result<Vec<Earlier>> {
    let Some(folder) = folder else { return Ok(Vec::new()) };
    let paths =
        logs(folder, &format!(".{market}.sqlite")).with_context(|| folder.display().to_string())?;
    Ok(paths.into_iter().map(|path| (path.clone(), sqlite::open_format_1(&path))).collect())
}

/// Adds to the `store` what it has not yet taken from each file.
pub fn take_over(store: &mut impl Store, files: &[Earlier]) -> Result<()> {
    for (path, old) in files {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let taken = store.read(|db| imported(db, &name))?;
        let taking = match old {
            Ok(old) => merge(store, &*old.unchecked_transaction()?, &name, taken),
            Err(error) if taken.is_none() => Err(anyhow!("{error:#}")),
            Err(error) => {
                let cause = error.root_cause();
                tracing::warn!(path = %path.display(), %cause, "cannot read books that have been taken over; remove them");
                Ok(())
            }
        };
        taking.with_context(|| format!("cannot take over {}", path.display()))?;
    }
    Ok(())
}

/// The last answer and the time of the last order that have been taken from a file of this `name`.
fn imported(db: &dyn Sql, name: &str) -> Result<Option<(i64, i64)>> {
    let select = "SELECT last_serial, last_order_s FROM imports WHERE file = ?1";
    db.row(select, params![name], |row| Ok((row.get(0)?, row.get(1)?)))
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

/// Whether the books have had the answers of `old` up to `last_serial`. Two hosts' files can have one name.
fn has_taken(db: &dyn Sql, old: &dyn Sql, last_serial: i64) -> Result<bool> {
    let select =
        "SELECT id, created_s FROM answers WHERE serial <= ?1 ORDER BY serial DESC LIMIT 1";
    let last =
        old.row(select, params![last_serial], |row| Ok((row.get::<Vec<u8>>(0)?, row.get(1)?)))?;
    let Some((id, created_s)) = last else { return Ok(false) };
    Ok(db.exists("SELECT 1 FROM purchases WHERE id = ?1", params![id])?
        || Some(created_s) <= cursor::read(db)?.pruned_until_s)
}

/// An answer that is in several files counts once. Each is checked against the judge afterwards.
fn merge(
    store: &mut impl Store,
    old: &Connection,
    name: &str,
    noted: Option<(i64, i64)>,
) -> Result<()> {
    let taken = match noted {
        Some((last_serial, _)) if !store.read(|db| has_taken(db, old, last_serial))? => None,
        noted => noted,
    };
    let first = old
        .query_row("SELECT ifnull(min(serial), 0) FROM answers", [], |row| row.get::<_, i64>(0))?;
    let last = old.query_row("SELECT ifnull(max(serial), 0) FROM answers", [], |row| row.get(0))?;
    for after in (taken.unwrap_or_default().0.max(first - 1)..last).step_by(PAGE as usize) {
        store.write(true, |db| copy_answers(db, old, after))?;
    }
    // A peer may have taken the file meanwhile.
    let end = |db: &dyn Sql| {
        if imported(db, name)? == noted { copy_rest(db, old, name, taken) } else { Ok(()) }
    };
    store.write(true, end).map(drop)
}

fn copy_answers(db: &dyn Sql, old: &Connection, after: i64) -> Result<()> {
    let answers = copy(
        old,
        "SELECT id, user, key_name, request_id, created_s, model, number, server, prompt_tokens,
             completion_tokens, price, refunded, overturned, iif(refunded, 0, price)
         FROM answers WHERE serial > ?1 AND serial <= ?1 + ?2 ORDER BY serial",
        [after, PAGE],
        db,
        "INSERT INTO purchases (id, user, key_name, request_id, created_s, model, number, server,
             prompt_tokens, completion_tokens, price, refunded, overturned, reserved, cost, serial)
         VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, ?9, ?10, ?11, ?12, ?13, ?11, ?14,
             (SELECT coalesce(max(serial), 0) + 1 FROM purchases))
         ON CONFLICT (id) DO NOTHING",
    )?;
    if answers > 0 { cursor::doubt_all(db) } else { Ok(()) }
}

fn copy_rest(db: &dyn Sql, old: &Connection, name: &str, taken: Option<(i64, i64)>) -> Result<()> {
    let (last_serial, last_order_s) = taken.unwrap_or_default();
    copy(
        old,
        "SELECT id, user, key_name, request_id, created_s, model FROM orders WHERE created_s > ?",
        [last_order_s],
        db,
        "INSERT INTO purchases (id, user, key_name, request_id, created_s, model, look_at_s)
         VALUES (?1, ?2, ?3, ?4, ?5, ?6, 0) ON CONFLICT (id) DO NOTHING",
    )?;
    copy(
        old,
        "SELECT id, ? FROM answers WHERE webhook_due AND serial > ?",
        (name, last_serial),
        db,
        "INSERT INTO earlier_notices VALUES (?1, ?2)",
    )?;
    if taken.is_none() {
        copy(
            old,
            "SELECT user, key_name, max(0, credits - (SELECT ifnull(sum(price), 0) FROM answers
                 WHERE user = spending.user AND key_name = spending.key_name AND NOT refunded))
             FROM spending",
            [],
            db,
            "INSERT INTO spending VALUES (?1, ?2, ?3, ?3) ON CONFLICT (user, key_name)
             DO UPDATE SET credits = spending.credits + excluded.credits, dropped = spending.dropped + excluded.dropped",
        )?;
    }
    copy(
        old,
        "SELECT ?1, max(?3, (SELECT ifnull(max(serial), 0) FROM answers)),
             max(?2, (SELECT ifnull(max(created_s), 0) FROM orders))",
        (name, last_order_s, last_serial),
        db,
        "INSERT INTO imports VALUES (?1, ?2, ?3) ON CONFLICT (file)
         DO UPDATE SET last_serial = greatest(imports.last_serial, excluded.last_serial), last_order_s = excluded.last_order_s",
    )
    .map(drop)
}

/// Runs `insert` on each row that `select` gives, and says how many there were.
fn copy(
    from: &Connection,
    select: &str,
    params: impl rusqlite::Params,
    to: &dyn Sql,
    insert: &str,
) -> Result<usize> {
    let mut select = from.prepare(select)?;
    let columns = select.column_count();
    let mut rows = select.query(params)?;
    let mut count = 0;
    while let Some(row) = rows.next()? {
        let values = (0..columns).map(|column| row.get::<_, Value>(column));
        let values = values.collect::<Result<Vec<_>, _>>()?;
        to.execute(insert, &Vec::from_iter(values.iter().map(|it| it as &dyn Param)))?;
        count += 1;
    }
    Ok(count)
}
