//! What a job sees of a database: statements, their rows, and the time.
//!
//! Write statements that PostgreSQL would also take. Number the parameters (`?1`), and use `coalesce`, `CASE`,
//! `greatest`, `least`, `ON CONFLICT` and `RETURNING` in place of SQLite's own forms.

use std::rc::Rc;

use anyhow::Context;
pub use anyhow::Result;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::{FromSql, Value};
use rusqlite::{Connection, ToSql};

/// A transaction that is under way.
pub trait Sql {
    /// Runs one statement, and says how many rows it has changed.
    fn execute(&self, sql: &str, params: &[&dyn ToSql]) -> Result<usize>;
    /// Runs one statement that gives rows.
    fn query(&self, sql: &str, params: &[&dyn ToSql]) -> Result<Vec<Row>>;
    /// Seconds since 1970. A job uses no other clock, so that the simulator can set it.
    fn now_s(&self) -> i64;
}

/// One row of a result.
pub struct Row {
    columns: Rc<[String]>,
    values: Vec<Value>,
}

impl dyn Sql + '_ {
    /// What `read` makes of each row.
    pub fn rows<T>(
        &self,
        sql: &str,
        params: &[&dyn ToSql],
        read: impl FnMut(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.query(sql, params)?.iter().map(read).collect()
    }

    /// What `read` makes of the first row, if there is one.
    pub fn row<T>(
        &self,
        sql: &str,
        params: &[&dyn ToSql],
        read: impl FnOnce(&Row) -> Result<T>,
    ) -> Result<Option<T>> {
        self.query(sql, params)?.first().map(read).transpose()
    }

    /// Whether the statement gives any row.
    pub fn exists(&self, sql: &str, params: &[&dyn ToSql]) -> Result<bool> {
        Ok(!self.query(sql, params)?.is_empty())
    }
}

impl Row {
    /// The value in a column, counted from 0.
    pub fn get<T: FromSql>(&self, column: usize) -> Result<T> {
        let value = self.values.get(column).context("the row has too few columns")?;
        T::column_result(value.into()).with_context(|| format!("column {}", self.columns[column]))
    }

    /// The value in the column with this `name`.
    pub fn named<T: FromSql>(&self, name: &str) -> Result<T> {
        let column = self.columns.iter().position(|it| it == name);
        self.get(column.with_context(|| format!("no column is called {name}"))?)
    }
}

impl Sql for Connection {
    fn execute(&self, sql: &str, params: &[&dyn ToSql]) -> Result<usize> {
        Ok(self.prepare_cached(sql)?.execute(params)?)
    }

    fn query(&self, sql: &str, params: &[&dyn ToSql]) -> Result<Vec<Row>> {
        let mut statement = self.prepare_cached(sql)?;
        let columns: Rc<[String]> = statement.column_names().map(Into::into).collect();
        let rows = statement.query_map(params, |row| {
            let values = (0..columns.len()).map(|column| row.get(column));
            Ok(Row { columns: columns.clone(), values: values.collect::<Result<_, _>>()? })
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    fn now_s(&self) -> i64 {
        super::unix_s()
    }
}

/// Makes a new connection ready for jobs. As in PostgreSQL, `greatest` and `least` pass over nulls.
pub fn equip(db: &Connection) -> Result<()> {
    db.set_prepared_statement_cache_capacity(256);
    for (name, choose) in [("greatest", i64::max as fn(_, _) -> _), ("least", i64::min)] {
        db.create_scalar_function(name, -1, FunctionFlags::SQLITE_DETERMINISTIC, move |call| {
            let values =
                (0..call.len()).filter_map(|index| call.get::<Option<i64>>(index).transpose());
            Ok(values.collect::<Result<Vec<_>, _>>()?.into_iter().reduce(choose))
        })?;
    }
    Ok(())
}
