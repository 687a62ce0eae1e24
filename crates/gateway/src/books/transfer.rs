//! Adding one set of books to another, whichever database each is in. All in this module blocks.
//!
//! The rows go in pages, so gateways can sell on the target meanwhile. A row that is there already is left alone, so a
//! transfer that was cut short can be made again. The source keeps its rows.

use std::cell::RefCell;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use anyhow::{Context, ensure};
use rusqlite::types::Value;
use tollgate_protocol::ClusterId;

use super::postgres::{DatabaseUrl, Postgres};
use super::sql::Param;
use super::sqlite::{self, Folders, Sqlite};
use super::worker::Store;
use super::{Result, Row, Sql, leases, logprobs, params};

/// Tables whose rows are copied as they are, but for any numbers of their own. Each comes with its rows in a page, if
/// it has an `id` to page by. What requests under way hold is left behind, and so are the purchases with no
/// `Idempotency-Key`, which the source may yet send.
const PLAIN_TABLES: [(&str, Option<u32>); 8] = [
    ("customers", None),
    ("requests", Some(1000)),
    ("proofs", Some(50)),
    ("signed_tokens", None),
    ("webhooks", None),
    ("notices", None),
    ("unfinished", None),
    ("imports", None),
];
const OWN_NUMBERS: [&str; 2] = ["entry", "notice"];
const NEXT_SERIAL: &str = "(SELECT coalesce(max(serial), 0) + 1 FROM purchases)";

/// Where books are.
#[derive(Clone)]
pub enum Location {
    /// In SQLite.
    Folder(PathBuf),
    /// In PostgreSQL.
    Database(DatabaseUrl),
}

impl FromStr for Location {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        if text.contains("://") {
            text.parse().map(Self::Database)
        } else {
            Ok(Self::Folder(text.into()))
        }
    }
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::Database(url) => url.fmt(f),
        }
    }
}

fn in_folder(data: PathBuf, cluster: ClusterId) -> Sqlite {
    Sqlite::new(Folders { data, ..Folders::default() }, cluster, leases::new_id()).even_if_moved()
}

/// Adds the books of the market `cluster` in `from` to those in `to`, and says how many purchases the former have.
pub fn transfer(from: Location, to: Location, cluster: ClusterId) -> Result<i64> {
    fn into(from: Location, mut to: impl Store, cluster: ClusterId) -> Result<i64> {
        let purchases = match from {
            Location::Folder(data) => take_all(in_folder(data, cluster), &mut to, true),
            Location::Database(url) => {
                take_all(Postgres::new(url, cluster, leases::new_id()), &mut to, true)
            }
        };
        to.close();
        purchases
    }
    if let Location::Folder(data) = &from {
        ensure!(sqlite::has_books(data.clone(), cluster)?, "{from} has no books of this market");
    }
    match to {
        Location::Folder(data) => {
            let is_back = matches!(from, Location::Database(_));
            let purchases = into(from, in_folder(data.clone(), cluster), cluster)?;
            if is_back {
                sqlite::note_move(data, cluster, None)?;
            }
            Ok(purchases)
        }
        Location::Database(url) => {
            let place = url.to_string();
            let purchases =
                into(from.clone(), Postgres::new(url, cluster, leases::new_id()), cluster)?;
            if let Location::Folder(data) = from {
                sqlite::note_move(data, cluster, Some(place))?;
            }
            Ok(purchases)
        }
    }
}

/// A store that first takes over the books which its gateway used to keep in a folder. To begin without them would
/// lift every limit.
pub(super) struct Successor<S> {
    pub store: S,
    pub cluster: ClusterId,
    /// Where those may be, the likeliest first.
    pub folders: Vec<PathBuf>,
}

impl<S: Store> Successor<S> {
    fn take_over(&mut self) -> Result<&mut S> {
        for folder in &self.folders {
            let failed = || format!("cannot take over the books in {}", folder.display());
            if sqlite::has_books(folder.clone(), self.cluster).with_context(failed)? {
                let source = in_folder(folder.clone(), self.cluster);
                let purchases = take_all(source, &mut self.store, false).with_context(failed)?;
                sqlite::note_move(folder.clone(), self.cluster, Some(self.store.place()))
                    .with_context(failed)?;
                tracing::info!(purchases, from = %folder.display(), "the database has the books of this folder, which may be removed");
                break;
            }
        }
        self.folders.clear();
        Ok(&mut self.store)
    }
}

impl<S: Store> Store for Successor<S> {
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T> {
        self.take_over()?.read(work)
    }

    fn write<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)> {
        self.take_over()?.write(must_flush, work)
    }

    fn place(&self) -> String {
        self.store.place()
    }

    fn close(self) {
        self.store.close();
    }
}

/// Unless it is `forced`, it passes over books that have sold nothing since they were last taken.
fn take_all(mut from: impl Store, to: &mut impl Store, is_forced: bool) -> Result<i64> {
    let to = RefCell::new(to);
    let purchases = from.read(|from| Transfer { from, to: &mut **to.borrow_mut() }.run(is_forced));
    from.close();
    purchases
}

struct Transfer<'a, S> {
    /// One state of the source.
    from: &'a dyn Sql,
    to: &'a mut S,
}

impl<S: Store> Transfer<'_, S> {
    fn run(mut self, is_forced: bool) -> Result<i64> {
        let from = self.from;
        let number = |select| {
            from.row(select, params![], |row| row.get::<i64>(0)).map(Option::unwrap_or_default)
        };
        let purchases = number("SELECT count(*) FROM purchases")?;
        let extent = (
            number("SELECT coalesce(max(serial), 0) FROM purchases")?,
            number("SELECT coalesce(max(created_s), 0) FROM purchases")?,
        );
        let source = name_of(from)?;
        let (target, taken) = self.to.read(|to| Ok((name_of(to)?, taken_of(to, &source)?)))?;
        if taken == Some(extent) && !is_forced {
            return Ok(purchases);
        }
        let share_a_past =
            source == target || taken.is_some() || taken_of(from, &target)?.is_some();

        let claimed = "SELECT * FROM purchases WHERE serial > ?1 ORDER BY serial LIMIT 1000";
        let open = "SELECT * FROM purchases WHERE entry > ?1 AND +serial IS NULL ORDER BY entry LIMIT 1000";
        let epoch = from
            .row("SELECT epoch FROM history", params![], |row| row.get::<Option<i64>>(0))?
            .flatten();
        let keep_epoch = "UPDATE history SET epoch = CASE
            WHEN epoch = ?1 OR NOT EXISTS (SELECT 1 FROM purchases) THEN ?1 END";
        self.to.write(false, |to| to.execute(keep_epoch, params![epoch]))?;
        self.copy_pages(claimed, "serial", 0.into(), |to, row| insert(to, "purchases", row))?;
        self.copy_pages(open, "entry", 0.into(), |to, row| insert(to, "purchases", row))?;
        let lists = "SELECT * FROM logprobs WHERE total_bytes > ?1 ORDER BY total_bytes LIMIT 50";
        self.copy_pages(lists, "total_bytes", 0.into(), |to, row| {
            logprobs::save(
                to,
                tollgate_protocol::AnswerId(row.named("id")?),
                &row.named::<Vec<u8>>("lists")?,
            )
        })?;
        for (table, page) in PLAIN_TABLES {
            let add = |to: &dyn Sql, row: &Row| insert(to, table, row);
            match page {
                Some(page) => {
                    let select =
                        format!("SELECT * FROM {table} WHERE id > ?1 ORDER BY id LIMIT {page}");
                    self.copy_pages(&select, "id", Vec::new().into(), add)?;
                }
                None => {
                    self.copy(&from.query(&format!("SELECT * FROM {table}"), params![])?, add)?
                }
            }
        }

        let revoked = from.query("SELECT hash FROM customers WHERE is_revoked", params![])?;
        let revoke = "UPDATE customers SET is_revoked = true WHERE hash = ?1";
        self.copy(&revoked, |to, row| to.execute(revoke, params![row.get::<Vec<u8>>(0)?]))?;

        // What was spent on rows that have been pruned counts once if both sets of books have had it.
        let pruned = from
            .query("SELECT user, key_name, dropped FROM spending WHERE dropped > 0", params![])?;
        let earlier_notices = from.query("SELECT * FROM earlier_notices", params![])?;
        let carry = "INSERT INTO spending VALUES (?1, ?2, ?3, ?3) ON CONFLICT (user, key_name) DO UPDATE SET
            credits = spending.credits + CASE WHEN ?4 THEN greatest(?3 - spending.dropped, 0) ELSE ?3 END,
            dropped = spending.dropped + CASE WHEN ?4 THEN greatest(?3 - spending.dropped, 0) ELSE ?3 END";
        let note = "INSERT INTO imports VALUES (?1, ?2, ?3)
            ON CONFLICT (file) DO UPDATE SET last_serial = ?2, last_order_s = ?3";
        self.to.write(true, |to| {
            let share_a_past = share_a_past || taken_of(to, &source)?.is_some();
            for row in &pruned {
                let (user, key_name) = (row.get::<Vec<u8>>(0)?, row.get::<String>(1)?);
                to.execute(carry, params![user, key_name, row.get::<i64>(2)?, share_a_past])?;
            }
            for row in earlier_notices.iter().filter(|_| !share_a_past) {
                insert(to, "earlier_notices", row)?;
            }
            to.execute(note, params![source, extent.0, extent.1])
        })?;
        Ok(purchases)
    }

    /// Copies what `select` gives after each page's last value in the `cursor` column, from `start` on.
    fn copy_pages(
        &mut self,
        select: &str,
        cursor: &str,
        start: Value,
        add: impl Fn(&dyn Sql, &Row) -> Result<()>,
    ) -> Result<()> {
        let mut after = start;
        loop {
            let page = self.from.query(select, params![after])?;
            let Some(last) = page.last() else { return Ok(()) };
            after = last.named(cursor)?;
            self.copy(&page, &add)?;
        }
    }

    fn copy(&mut self, rows: &[Row], add: impl Fn(&dyn Sql, &Row) -> Result<()>) -> Result<()> {
        self.to.write(false, |to| rows.iter().try_for_each(|row| add(to, row))).map(drop)
    }
}

/// What `imports` calls these books.
fn name_of(db: &dyn Sql) -> Result<String> {
    let origin =
        db.row("SELECT origin FROM identity ORDER BY since", params![], |row| row.get::<i64>(0))?;
    Ok(format!("books {}", origin.context("the books have no identity")?))
}

/// The last place in the lists and the time of the last order that the books of this `name` had when they were taken.
fn taken_of(db: &dyn Sql, name: &str) -> Result<Option<(i64, i64)>> {
    let select = "SELECT last_serial, last_order_s FROM imports WHERE file = ?1";
    db.row(select, params![name], |row| Ok((row.get(0)?, row.get(1)?)))
}

/// Adds `row` to `table`, unless that has it. An answer goes to the end of the lists.
fn insert(db: &dyn Sql, table: &str, row: &Row) -> Result<()> {
    let mut names = Vec::new();
    let mut expressions = Vec::new();
    let mut values = Vec::<&dyn Param>::new();
    for (name, value) in row.cells().filter(|(name, _)| !OWN_NUMBERS.contains(name)) {
        names.push(name);
        if name == "serial" && *value != Value::Null {
            expressions.push(NEXT_SERIAL.to_owned());
        } else {
            values.push(value);
            expressions.push(format!("?{}", values.len()));
        }
    }
    let (names, expressions) = (names.join(", "), expressions.join(", "));
    db.execute(
        &format!("INSERT INTO {table} ({names}) VALUES ({expressions}) ON CONFLICT DO NOTHING"),
        &values,
    )
}
