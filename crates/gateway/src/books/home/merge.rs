//! Adding the rows of sealed books to other books. This is the only place where two states of one row meet.
//!
//! | Row | What is kept |
//! |---|---|
//! | A purchase | A claim over none, and a refund over a charge. The judge is then asked what else has changed |
//! | A customer's key | Its revocation |
//! | A proof | Every file, for the longer time |
//! | Spending on pruned rows | The sum, in which a shared past counts once |
//!
//! What requests under way hold is left behind, and so are the purchases with no `Idempotency-Key`. The rows go in
//! pages, so gateways can sell on the target meanwhile. Every step can be repeated, but for the [last](Ending).

use std::collections::BTreeMap;

use rusqlite::types::Value;

use super::lineage::{self, Lineage};
use super::seal::{self, MoveId};
use crate::books::cursor::{self, Cursor};
use crate::books::worker::Store;
use crate::books::{Param, Result, Row, Sql, params, proofs, rows};

/// Runs one step on the target.
pub type Step<'a> = &'a mut dyn FnMut(&dyn Fn(&dyn Sql) -> Result<()>) -> Result<()>;

/// What a move carries: the tables that are copied in pages by their `id`, and the others. The rest tells of one place's
/// gateways, commits and moves.
const LARGE_TABLES: [&str; 4] = ["purchases", "requests", "logprobs", "proofs"];
const SMALL_TABLES: [&str; 9] = [
    "spending",
    "days",
    "other_proofs",
    "signed_tokens",
    "customers",
    "webhooks",
    "notices",
    "earlier_notices",
    "unfinished",
];
/// The columns that each set of books fills by itself.
const OWN_NUMBERS: [&str; 2] = ["entry", "notice"];
const NEXT_SERIAL: &str = "(SELECT coalesce(max(serial), 0) + 1 FROM purchases)";
const REVOKED_IF_EITHER_IS: &str =
    "(hash) DO UPDATE SET is_revoked = customers.is_revoked OR excluded.is_revoked";
const LATER_IMPORT: &str =
    "(file) DO UPDATE SET last_serial = greatest(imports.last_serial, excluded.last_serial),
    last_order_s = greatest(imports.last_order_s, excluded.last_order_s)";
const NOTHING: &str = "DO NOTHING";

/// A user, a key's name, and a day or none for all time.
type Account = (Vec<u8>, String, Option<i64>);

/// One move's copy.
pub struct Merge {
    pub id: MoveId,
    /// The time of the last order that both sets of books have had, if they have a past in common.
    pub shared_until_s: Option<i64>,
    /// When the last row that the target has pruned was ordered.
    pub pruned_until_s: Option<i64>,
}

/// What the target takes in the transaction that completes the move.
pub struct Ending {
    /// The rows of each table that is not copied in pages, and what to do on a conflict.
    tables: Vec<(&'static str, Vec<Row>, &'static str)>,
    earlier_notices: Vec<Row>,
    arrivals: Vec<Row>,
    lineage: Lineage,
    last_order_s: i64,
    cursor: Cursor,
    has_purchases: bool,
    /// What the source has spent on the rows that it has pruned, and on those up to `old_until_s`.
    old_spending: BTreeMap<Account, i64>,
    /// Either set of books may have pruned a shared row that was ordered by then.
    old_until_s: Option<i64>,
}

/// Deletes some rows of books that are to be replaced, and says whether there may be more.
///
/// It takes many transactions, as the copy does. Each purchase updates its key's total, and in PostgreSQL each update of
/// a row walks all those that its transaction has made.
pub fn clear_some(db: &dyn Sql) -> Result<bool> {
    SMALL_TABLES
        .iter()
        .try_for_each(|table| db.execute(&format!("DELETE FROM {table}"), params![]))?;
    let mut has_more = false;
    for table in LARGE_TABLES {
        let delete = format!(
            "DELETE FROM {table} WHERE id IN (SELECT id FROM {table} LIMIT 5000) RETURNING 1"
        );
        has_more |= db.exists(&delete, params![])?;
    }
    db.execute("DELETE FROM history", params![])?;
    db.execute("INSERT INTO history (epoch) VALUES (NULL)", params![])?;
    seal::stop_awaiting(db, None).map(|()| has_more)
}

impl Merge {
    /// Copies the large tables, and reads the rest.
    pub fn copy(
        &self,
        from: &mut impl Store,
        last_serial: Option<i64>,
        to: Step,
    ) -> Result<Ending> {
        let first = last_serial.unwrap_or(i64::MIN).into();
        let claimed = "SELECT * FROM purchases WHERE serial > ?1 ORDER BY serial LIMIT 1000";
        pages(from, claimed, ("serial", first), to, |db, page| {
            page.iter().try_for_each(|row| self.add_claim(db, row))?;
            seal::note_copied(db, self.id, page[page.len() - 1].named("serial")?)
        })?;
        let open = "SELECT * FROM purchases WHERE entry > ?1 AND +serial IS NULL ORDER BY entry LIMIT 1000";
        pages(from, open, ("entry", i64::MIN.into()), to, each(|db, row| self.add_order(db, row)))?;
        let by_id = || ("id", Value::Blob(Vec::new()));
        let requests = "SELECT id, hash FROM requests WHERE id > ?1 ORDER BY id LIMIT 1000";
        let add = "INSERT INTO requests SELECT id, ?2 FROM purchases WHERE id = ?1 ON CONFLICT DO NOTHING";
        let add_request = |db: &dyn Sql, row: &Row| {
            db.execute(add, params![row.get::<Vec<u8>>(0)?, row.get::<Vec<u8>>(1)?])
        };
        pages(from, requests, by_id(), to, each(add_request))?;
        let lists = "SELECT * FROM logprobs WHERE total_bytes > ?1 ORDER BY total_bytes LIMIT 50";
        pages(from, lists, ("total_bytes", 0.into()), to, each(add_logprobs))?;
        let kept = "SELECT * FROM proofs WHERE id > ?1 ORDER BY id LIMIT 50";
        pages(from, kept, by_id(), to, each(proofs::merge))?;
        from.read(|from| self.read_ending(from))
    }

    /// Whether the target has had this row, if it has not got it now. It then counts among the pruned.
    fn is_pruned(&self, row: &Row) -> Result<bool> {
        Ok(Some(row.named("created_s")?) <= self.shared_until_s.min(self.pruned_until_s))
    }

    fn add_claim(&self, db: &dyn Sql, row: &Row) -> Result<()> {
        let update = format!(
            "UPDATE purchases SET serial = coalesce(serial, {NEXT_SERIAL}), number = ?2, server = ?3, prompt_tokens = ?4,
                cached_tokens = ?5, completion_tokens = ?6, price = ?7, refunded = ?8, overturned = ?9, cost = ?10,
                webhook_due = ?11, ordered_s = CASE WHEN cost = 0 THEN ?12 ELSE ordered_s END, is_withdrawn = false,
                is_closed = false, look_at_s = 0
            WHERE id = ?1 AND (serial IS NULL OR cost > ?10 OR NOT overturned AND ?9)"
        );
        let columns = "id number server prompt_tokens cached_tokens completion_tokens price refunded overturned cost \
            webhook_due ordered_s";
        run_on(db, &update, row, columns)?;
        if self.is_pruned(row)? { Ok(()) } else { insert(db, "purchases", row, NOTHING) }
    }

    fn add_order(&self, db: &dyn Sql, row: &Row) -> Result<()> {
        let update = "UPDATE purchases SET nonce = coalesce(nonce, ?2), reserved = greatest(reserved, ?3),
                expires_at = greatest(expires_at, ?4), epoch = greatest(epoch, ?5), look_at_s = least(look_at_s, ?6),
                is_withdrawn = is_withdrawn AND ?7, is_closed = is_closed AND ?8, ordered_s = greatest(ordered_s, ?9),
                only_order = NULL
            WHERE id = ?1 AND serial IS NULL";
        let columns =
            "id nonce reserved expires_at epoch look_at_s is_withdrawn is_closed ordered_s";
        run_on(db, update, row, columns)?;
        if self.is_pruned(row)? { Ok(()) } else { insert(db, "purchases", row, NOTHING) }
    }

    fn read_ending(&self, from: &dyn Sql) -> Result<Ending> {
        let all = |table: &str| from.query(&format!("SELECT * FROM {table}"), params![]);
        let tables = [
            ("customers", REVOKED_IF_EITHER_IS),
            ("imports", LATER_IMPORT),
            ("other_proofs", NOTHING),
            ("signed_tokens", NOTHING),
            ("webhooks", NOTHING),
            ("notices", NOTHING),
            ("unfinished", NOTHING),
        ];
        let read = |(table, on_conflict)| Ok((table, all(table)?, on_conflict));
        let cursor = cursor::read(from)?;
        let old_until_s = self.shared_until_s.min(self.pruned_until_s.max(cursor.pruned_until_s));
        Ok(Ending {
            tables: tables.into_iter().map(read).collect::<Result<_>>()?,
            earlier_notices: all("earlier_notices")?,
            arrivals: all("arrivals")?,
            lineage: lineage::read(from)?,
            last_order_s: lineage::last_order_s(from)?,
            cursor,
            has_purchases: rows::last_entry(from)?.is_some(),
            old_spending: old_spending(from, old_until_s)?,
            old_until_s,
        })
    }
}

impl Ending {
    pub fn apply(&self, db: &dyn Sql) -> Result<()> {
        for (table, rows, on_conflict) in &self.tables {
            rows.iter().try_for_each(|row| insert(db, table, row, on_conflict))?;
        }
        for row in &self.earlier_notices {
            run_on(db, "DELETE FROM earlier_notices WHERE id = ?1 AND file = ?2", row, "id file")?;
            insert(db, "earlier_notices", row, NOTHING)?;
        }
        let arrive = "INSERT INTO arrivals (move, is_complete, last_serial, begun_s) VALUES (?1, ?2, ?3, ?4)
            ON CONFLICT (move) DO UPDATE SET is_complete = arrivals.is_complete OR excluded.is_complete";
        for row in &self.arrivals {
            run_on(db, arrive, row, "move is_complete last_serial begun_s")?;
        }
        self.add_pruned(db)?;
        lineage::add(db, &self.lineage, self.last_order_s)?;
        if self.has_purchases || self.cursor.pruned_until_s.is_some() {
            cursor::merge(db, &self.cursor)?;
        }
        Ok(())
    }

    /// Of a shared past, the target gains only what the source has spent beyond it.
    fn add_pruned(&self, db: &dyn Sql) -> Result<()> {
        let had = match self.old_until_s {
            Some(_) => old_spending(db, self.old_until_s)?,
            None => BTreeMap::new(),
        };
        let in_all = "INSERT INTO spending VALUES (?1, ?2, ?3, ?3) ON CONFLICT (user, key_name)
            DO UPDATE SET credits = spending.credits + ?3, dropped = spending.dropped + ?3";
        let on_day =
            "INSERT INTO days VALUES (?1, ?2, ?4, ?3, ?3) ON CONFLICT (user, key_name, day)
            DO UPDATE SET credits = days.credits + ?3, dropped = days.dropped + ?3";
        for (account @ (user, key_name, day), spent) in &self.old_spending {
            let gain = spent - had.get(account).unwrap_or(&0);
            match day {
                _ if gain <= 0 => {}
                None => db.execute(in_all, params![user, key_name, gain])?,
                Some(day) => db.execute(on_day, params![user, key_name, gain, day])?,
            }
        }
        Ok(())
    }
}

/// How many purchases the books have.
pub fn count(db: &dyn Sql) -> Result<i64> {
    Ok(db.row("SELECT count(*) FROM purchases", params![], |row| row.get(0))?.unwrap_or(0))
}

/// What has been spent on pruned rows, and on those that were ordered by `until_s`.
fn old_spending(db: &dyn Sql, until_s: Option<i64>) -> Result<BTreeMap<Account, i64>> {
    let mut spending = BTreeMap::new();
    let mut add = |row: &Row, day| {
        *spending.entry((row.get(0)?, row.get(1)?, day)).or_default() += row.get::<i64>(2)?;
        anyhow::Ok(())
    };
    let in_all = "SELECT user, key_name, dropped FROM spending WHERE dropped != 0";
    db.rows(in_all, params![], |row| add(row, None))?;
    let by_day = "SELECT user, key_name, dropped, day FROM days WHERE dropped != 0";
    db.rows(by_day, params![], |row| add(row, row.get(3)?))?;
    if until_s.is_some() {
        let of_rows = "SELECT user, key_name, CAST(sum(cost) AS BIGINT), coalesce(ordered_s, created_s) / 86400
            FROM purchases WHERE created_s <= ?1 GROUP BY 1, 2, 4";
        db.rows(of_rows, params![until_s], |row| add(row, None).and(add(row, row.get(3)?)))?;
    }
    Ok(spending)
}

/// Copies what `select` gives after each page's last value in a column, from that column's `start` on.
fn pages(
    from: &mut impl Store,
    select: &str,
    (column, start): (&str, Value),
    to: Step,
    add: impl Fn(&dyn Sql, &[Row]) -> Result<()>,
) -> Result<()> {
    let mut after = start;
    loop {
        let page = from.read(|db| db.query(select, params![after]))?;
        let Some(last) = page.last() else { return Ok(()) };
        after = last.named(column)?;
        to(&|db| add(db, &page))?;
    }
}

fn each(add: impl Fn(&dyn Sql, &Row) -> Result<()>) -> impl Fn(&dyn Sql, &[Row]) -> Result<()> {
    move |db, page| page.iter().try_for_each(|row| add(db, row))
}

fn add_logprobs(db: &dyn Sql, row: &Row) -> Result<()> {
    let insert = "INSERT INTO logprobs
        VALUES (?1, ?2, (SELECT coalesce(max(total_bytes), 0) FROM logprobs) + length(?3), ?3) ON CONFLICT (id) DO NOTHING";
    let lists: Vec<u8> = row.named("lists")?;
    db.execute(insert, params![row.named::<Vec<u8>>("id")?, row.named::<i64>("saved_s")?, lists])
}

/// Runs a statement whose parameters are these `columns` of `row`.
fn run_on(db: &dyn Sql, sql: &str, row: &Row, columns: &str) -> Result<()> {
    let values = columns.split_whitespace().map(|name| row.named::<Value>(name));
    let values = values.collect::<Result<Vec<_>>>()?;
    db.execute(sql, &Vec::from_iter(values.iter().map(|it| it as &dyn Param)))
}

/// Adds `row` to `table`. An answer goes to the end of the lists.
fn insert(db: &dyn Sql, table: &str, row: &Row, on_conflict: &str) -> Result<()> {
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
    let sql =
        format!("INSERT INTO {table} ({names}) VALUES ({expressions}) ON CONFLICT {on_conflict}");
    db.execute(&sql, &values)
}
