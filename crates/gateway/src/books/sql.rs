//! What a job sees of a database: statements, their rows, and the time.
//!
//! Write statements that both SQLite and PostgreSQL take. Number the parameters (`?1`), and use `coalesce`, `CASE`,
//! `greatest`, `least`, `ON CONFLICT`, `RETURNING`, `true` and `false` in place of SQLite's own forms.

use std::rc::Rc;

use anyhow::Context;
pub use anyhow::Result;
use rusqlite::functions::FunctionFlags;
use rusqlite::types::{FromSql, Value, ValueRef};
use rusqlite::{Connection, Params, params_from_iter};

/// The parameters of a statement, from `?1` on.
#[doc(hidden)]
#[macro_export]
macro_rules! __books_params {
    ($($param:expr),* $(,)?) => {
        &[$(&$param as &dyn $crate::books::Param),*] as &[&dyn $crate::books::Param]
    };
}
pub use __books_params as params;

/// A transaction that is under way.
pub trait Sql {
    /// Runs one statement. A database far away is not waited for, so a failure may show only later in the transaction.
    fn execute(&self, sql: &str, params: &[&dyn Param]) -> Result<()>;
    /// Runs one statement that gives rows.
    fn query(&self, sql: &str, params: &[&dyn Param]) -> Result<Vec<Row>>;
    /// Seconds since 1970. A job uses no other clock, so that the simulator can set it.
    fn now_s(&self) -> i64;
}

/// What a statement can be given.
pub trait Param {
    /// It is the same for all values of a type, a null included.
    fn kind(&self) -> Kind;
    /// A boolean is 0 or 1.
    fn value(&self) -> ValueRef<'_>;
}

/// The type of a parameter.
#[derive(Clone, Copy)]
#[allow(missing_docs)]
pub enum Kind {
    Boolean,
    Integer,
    Text,
    Bytes,
    /// That of the column which it is put in or compared with.
    OfItsColumn,
}

macro_rules! param_types {
    ($($kind:ident: $($type:ty),* => |$it:ident| $value:expr;)*) => {$($(
        impl Param for $type {
            fn kind(&self) -> Kind {
                Kind::$kind
            }

            fn value(&self) -> ValueRef<'_> {
                let $it = self;
                $value
            }
        }

        impl Param for Option<$type> {
            fn kind(&self) -> Kind {
                Kind::$kind
            }

            fn value(&self) -> ValueRef<'_> {
                self.as_ref().map_or(ValueRef::Null, Param::value)
            }
        }
    )*)*};
}

param_types! {
    Boolean: bool => |it| ValueRef::Integer((*it).into());
    Integer: i32, u32 => |it| ValueRef::Integer((*it).into());
    Integer: i64 => |it| ValueRef::Integer(*it);
    Text: String, &str => |it| ValueRef::Text(it.as_bytes());
    Bytes: Vec<u8>, &[u8], [u8; 8], [u8; 16], [u8; 32] => |it| ValueRef::Blob(&it[..]);
    OfItsColumn: Value => |it| it.into();
}

impl<T: Param> Param for &T {
    fn kind(&self) -> Kind {
        T::kind(self)
    }

    fn value(&self) -> ValueRef<'_> {
        T::value(self)
    }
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
        params: &[&dyn Param],
        read: impl FnMut(&Row) -> Result<T>,
    ) -> Result<Vec<T>> {
        self.query(sql, params)?.iter().map(read).collect()
    }

    /// What `read` makes of the first row, if there is one.
    pub fn row<T>(
        &self,
        sql: &str,
        params: &[&dyn Param],
        read: impl FnOnce(&Row) -> Result<T>,
    ) -> Result<Option<T>> {
        self.query(sql, params)?.first().map(read).transpose()
    }

    /// Whether the statement gives any row.
    pub fn exists(&self, sql: &str, params: &[&dyn Param]) -> Result<bool> {
        Ok(!self.query(sql, params)?.is_empty())
    }
}

impl Row {
    pub(super) fn new(columns: Rc<[String]>, values: Vec<Value>) -> Self {
        Self { columns, values }
    }

    /// Each column's name and value.
    pub(super) fn cells(&self) -> impl Iterator<Item = (&str, &Value)> {
        self.columns.iter().map(String::as_str).zip(&self.values)
    }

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
    fn execute(&self, sql: &str, params: &[&dyn Param]) -> Result<()> {
        Ok(self.prepare_cached(sql)?.execute(for_sqlite(params)).map(drop)?)
    }

    fn query(&self, sql: &str, params: &[&dyn Param]) -> Result<Vec<Row>> {
        let mut statement = self.prepare_cached(sql)?;
        let columns: Rc<[String]> = statement.column_names().map(Into::into).collect();
        let rows = statement.query_map(for_sqlite(params), |row| {
            let values = (0..columns.len()).map(|column| row.get(column));
            Ok(Row { columns: columns.clone(), values: values.collect::<Result<_, _>>()? })
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    fn now_s(&self) -> i64 {
        super::unix_s()
    }
}

fn for_sqlite(params: &[&dyn Param]) -> impl Params {
    params_from_iter(params.iter().map(|it| it.value()))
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
