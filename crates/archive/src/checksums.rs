//! A checksum for each row, since SQLite has none of its own.
//!
//! Each table ends in a column that SQLite computes from the others whenever it writes the row. A row
//! is held against it whenever it is read, and before it is changed, which would hide the damage.

use std::sync::LazyLock;

use rusqlite::Connection;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::ValueRef;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SCHEMA: &str = include_str!("schema.sql");
const DAMAGED: &str = "a row is not as it was written; stop the mirror, move archive.sqlite and the \
                       files beside it with that name aside, and the mirror starts another";

/// Each table, and the columns that its checksum covers.
static TABLES: LazyLock<Vec<(&str, Vec<&str>)>> = LazyLock::new(|| {
    let table = |definition: &'static str| {
        let columns = definition.split_once("checksum(")?.1.split_once(')')?.0;
        Some((definition.split_once(' ')?.0, columns.split(',').map(str::trim).collect()))
    };
    let definitions = SCHEMA.split("CREATE TABLE ").skip(1);
    definitions.map(|it| table(it).expect("every table has a checksum")).collect()
});

/// Defines `checksum(values)`, and `require_checksum(checksum, values)`, which fails unless they match.
pub fn define(db: &Connection) -> rusqlite::Result<()> {
    let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
    db.create_scalar_function("checksum", -1, flags, |call| Ok(checksum(call, 0)))?;
    db.create_scalar_function("require_checksum", -1, flags, |call| {
        let is_whole = match call.get_raw(0) {
            ValueRef::Integer(written) => written == checksum(call, 1),
            // What an outer join has in place of a row.
            _ => (0..call.len()).all(|nth| call.get_raw(nth) == ValueRef::Null),
        };
        is_whole.then_some(true).ok_or_else(|| rusqlite::Error::UserFunctionError(DAMAGED.into()))
    })
}

/// Of the arguments from `first` on.
fn checksum(call: &Context, first: usize) -> i64 {
    let absorb = |sum: u64, nth| {
        let hash = |kind: u64, bytes: &[u8]| xxh3_64_with_seed(bytes, sum.wrapping_add(kind));
        match call.get_raw(nth) {
            ValueRef::Null => hash(0, &[]),
            ValueRef::Integer(number) => hash(1, &number.to_le_bytes()),
            ValueRef::Real(number) => hash(2, &number.to_le_bytes()),
            ValueRef::Text(bytes) => hash(3, bytes),
            ValueRef::Blob(bytes) => hash(4, bytes),
        }
    };
    (first..call.len()).fold(0, absorb).cast_signed()
}

/// An expression that fails unless these `columns` of `row` match its checksum.
pub fn check(row: &str, columns: &[&str]) -> String {
    let values = String::from_iter(columns.iter().map(|column| format!(", {row}.{column}")));
    format!("require_checksum({row}.checksum{values})")
}

/// `select`, with one more column at its end for each table that it reads, which checks that row.
/// It must have no subquery, and its aliases must be in lower case.
pub fn checked(select: &str) -> String {
    let words = Vec::from_iter(select.split_whitespace().chain([";"]));
    let sources = words.windows(3).filter(|words| matches!(words[0], "FROM" | "JOIN"));
    let checks = String::from_iter(sources.map(|words| {
        let table = TABLES.iter().find(|(name, _)| *name == words[1]);
        let (name, columns) = table.expect("a query reads the archive's tables");
        let alias = Some(words[2]).filter(|word| word.starts_with(char::is_lowercase));
        format!(", {}", check(alias.unwrap_or(name), columns))
    }));
    select.replacen("FROM", &format!("{checks} FROM"), 1)
}

/// Has this connection check each row before it changes it.
pub fn guard_updates(db: &Connection) -> rusqlite::Result<()> {
    TABLES.iter().try_for_each(|(name, columns)| {
        db.execute_batch(&format!(
            "CREATE TEMP TRIGGER guard_{name} BEFORE UPDATE ON {name} BEGIN SELECT {}; END",
            check("OLD", columns)
        ))
    })
}

#[test]
fn each_checksum_covers_every_other_column_of_its_table() {
    let db = Connection::open_in_memory().unwrap();
    define(&db).unwrap();
    db.execute_batch(SCHEMA).unwrap();
    for (table, columns) in TABLES.iter() {
        let mut select = db.prepare("SELECT name FROM pragma_table_info(?)").unwrap();
        let names = select.query_map([table], |row| row.get::<_, String>(0)).unwrap();
        assert_eq!(&Vec::from_iter(names.map(Result::unwrap)), columns);
    }
}
