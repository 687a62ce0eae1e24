//! Copies the archive of an earlier release into the present format.

use std::path::Path;

use rusqlite::types::Value;
use rusqlite::{Connection, OpenFlags, params_from_iter};
use tollgate_protocol::{By, Genesis, Salt, encode};

use crate::checksums::check;
use crate::error::{Error, Result};
use crate::records::Head;
use crate::schema::{by_code, maybe_number};
use crate::{checkpoints, schema};

/// It had no checksums, no count of resumptions, and no tokenizer in a model's manifest.
const FORMAT_3: u32 = 3;
/// The last before the game tree. It had one game for each challenger, and no frontiers in its head.
const FORMAT_5: u32 = 5;
/// It had no table of unchecked verdicts, since nothing was withheld from a mirror, and no stop of the clock in its head.
const FORMAT_7: u32 = 7;
/// The present one, which the last release wrote too.
const FORMAT_8: u32 = 8;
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
/// Those that came with the game tree. `sales` is left out, since triggers fill it from the answers.
const TREE_TABLES: [&str; 4] = ["starts", "assertions", "proofs", "turns"];
/// The write-ahead log stays small, since it can be emptied after so many rows.
const TRANSACTION_ROWS: usize = 50_000;

/// Copies the archive in `old`, if there is one, to the empty directory `new`. A damaged one is refused,
/// since its copy would have right checksums.
pub fn convert(old: &Path, new: &Path, genesis: &Genesis) -> Result<()> {
    let Some((old, format)) = open(old)? else { return Ok(()) };
    let (db, mark) = schema::open_to_write(new, genesis)?;
    let tree_tables = TREE_TABLES.into_iter().filter(|_| format >= FORMAT_7);
    for table in
        TABLES.into_iter().chain(tree_tables).chain((format >= FORMAT_8).then_some("unchecked"))
    {
        let mut names = old.prepare("SELECT name FROM pragma_table_info(?)")?;
        let names = names.query_map([table], |row| row.get(0))?;
        let columns: Vec<String> = names.collect::<rusqlite::Result<_>>()?;
        let count = columns.len();
        let columns = Vec::from_iter(columns.iter().map(String::as_str));
        let check = if format == FORMAT_3 { "true".into() } else { check(table, &columns) };
        let columns = columns.join(", ");
        let mut select = old.prepare(&format!("SELECT {columns}, {check} FROM {table}"))?;
        let insert =
            format!("REPLACE INTO {table} ({columns}) VALUES ({})", vec!["?"; count].join(", "));
        let read = |row: &rusqlite::Row| (0..count).map(|column| row.get(column)).collect();
        let mut rows = select.query_map([], read)?.peekable();
        while rows.peek().is_some() {
            let transaction = db.unchecked_transaction()?;
            for values in rows.by_ref().take(TRANSACTION_ROWS) {
                copy_row(&db, (table, format), &insert, values?)?;
            }
            transaction.commit()?;
            checkpoints::checkpoint_if_due(&db, &mark)?;
        }
    }
    if schema::single::<Genesis>(&db, "genesis")? != *genesis {
        return Err(Error::Foreign);
    }
    if format >= FORMAT_7 { Ok(()) } else { recopy_pending(&db) }
}

fn open(directory: &Path) -> Result<Option<(Connection, u32)>> {
    for format in [FORMAT_8, FORMAT_7, FORMAT_5] {
        match schema::open_format_to_read(directory, format) {
            Err(Error::Absent) => return Ok(None),
            Err(Error::Foreign) => {}
            db => return Ok(Some((db?, format))),
        }
    }
    let flags = OpenFlags::SQLITE_OPEN_READ_WRITE;
    let db = Connection::open_with_flags(directory.join(schema::FILE), flags)?;
    match schema::format(&db)? {
        0 => Ok(None),
        FORMAT_3 => Ok(Some((db, FORMAT_3))),
        _ => Err(Error::Foreign),
    }
}

fn copy_row(
    db: &Connection,
    source: (&str, u32),
    insert: &str,
    mut values: Vec<Value>,
) -> Result<()> {
    match (source, &mut values[..]) {
        // It counts the old file's.
        (("singles", _), [Value::Text(name), _]) if name == "checkpoints" => return Ok(()),
        ((_, FORMAT_8), _) => {}
        (("singles", _), [Value::Text(name), Value::Blob(head)]) if name == "head" => {
            let Head { frontiers, publications, clock_stop, treasury, .. } = Head::default();
            if source.1 != FORMAT_7 {
                head.extend(encode(&(frontiers, publications)));
            }
            head.extend(encode(&(clock_stop, treasury)));
        }
        ((_, FORMAT_7), _) => {}
        (("games", _), game) => return copy_game(db, game),
        (("tokens", _), [_, Value::Blob(task), ..]) => task.extend(encode(&Salt::NONE)),
        (("models", FORMAT_3), [_, Value::Blob(manifest)]) => manifest.push(0),
        _ => {}
    }
    db.prepare_cached(insert)?.execute(params_from_iter(values))?;
    Ok(())
}

/// Each timeout that was resumed becomes a lost game of its own, as it does in the judge's state.
fn copy_game(db: &Connection, values: &[Value]) -> Result<()> {
    let [answer, challenger, started_at, picks, lost_by, rest @ ..] = values else {
        return Err(Error::Foreign);
    };
    let resumptions = if let [Value::Integer(count)] = *rest { count } else { 0 };
    let mut insert = db.prepare_cached(
        "INSERT INTO games (answer, defends, party, serial, started_at, moves, lost_by, resumptions)
         VALUES (?1, 0, ?2, ?3, ?4, ?5, ?6, ?3)",
    )?;
    insert.execute((answer, challenger, resumptions, started_at, picks, lost_by))?;
    for serial in 0..resumptions {
        insert.execute((answer, challenger, serial, started_at, 0, by_code(By::Timeout)))?;
        let count =
            "UPDATE answers SET games = games + 1, lost_games = lost_games + 1 WHERE number = ?";
        db.prepare_cached(count)?.execute([answer])?;
    }
    Ok(())
}

/// The upgrade starts open games again, and no entry tells of that. So the mirror must copy the pending
/// answers from its new state, even if it has missed no entry.
fn recopy_pending(db: &Connection) -> Result<()> {
    let mut head: Head = schema::single(db, "head")?;
    let select = "SELECT min(number) FROM answers WHERE status = 0";
    let first_pending = db.query_row(select, [], |row| maybe_number(row, 0))?;
    head.uncopied = head.first_to_copy(first_pending)..head.counts.claimed;
    db.execute("REPLACE INTO singles VALUES ('head', ?)", [encode(&head)])?;
    Ok(())
}
