//! The statements on a seal, and on the arrivals that answer seals. The tables are in `home.sql`.

use anyhow::bail;

use super::lineage;
use crate::books::{Result, Sql, leases, params, schema};

/// Names one move, in its source's seal and in its target's arrivals.
pub type MoveId = i64;

/// How long a move that was cut short keeps its target from pruning.
const RESUMED_WITHIN_S: i64 = 7 * 24 * 3600;

/// Where books have gone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seal {
    /// None if format 3 has moved them. Its gateways may have sold on them since.
    pub id: Option<MoveId>,
    pub place: String,
    /// What format 3 called them in its target.
    name: String,
}

/// What a target knows of a move.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub is_complete: bool,
    pub turn: i64,
    pub last_serial: Option<i64>,
}

/// What a store is opened for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// A gateway's jobs. It takes a lease, and refuses books that are sealed or have yet to arrive.
    Selling,
    /// Either end of a move.
    Moving,
}

impl Purpose {
    pub fn ensure_allowed(self, db: &dyn Sql) -> Result<()> {
        if self == Self::Selling { ensure_open(db) } else { Ok(()) }
    }
}

/// Fails unless gateways may use these books.
pub fn ensure_open(db: &dyn Sql) -> Result<()> {
    let select = "SELECT place, 0 FROM seal UNION ALL
        SELECT awaited_from, 1 FROM arrivals WHERE awaited_from IS NOT NULL ORDER BY 2";
    match db.row(select, params![], |row| Ok((row.get::<String>(0)?, row.get::<bool>(1)?)))? {
        None => Ok(()),
        Some((place, false)) => bail!(moved_to(&place)),
        Some((source, true)) => bail!(
            "they are still being moved here from {source}. If that was cut short, make the same move again. If that \
             place is lost, `tollgate books reopen` goes on with the part that has come"
        ),
    }
}

/// Why books that have gone to `place` cannot be used, and what to do.
pub fn moved_to(place: &str) -> String {
    format!(
        "they have been moved to {place}. Start the gateway on that, with --database or --data, or bring them back \
         with `tollgate books move`. If that place is lost, `tollgate books reopen` goes on without what happened there"
    )
}

pub fn read(db: &dyn Sql) -> Result<Option<Seal>> {
    db.row("SELECT move, place FROM seal", params![], |row| {
        Ok(Seal { id: row.get(0)?, place: row.get(1)?, name: lineage::first_name(db)? })
    })
}

/// Seals the books, unless a move with an id has. With no `id`, it takes over the note of format 3.
pub fn set(db: &dyn Sql, id: Option<MoveId>, place: &str) -> Result<()> {
    db.execute("DELETE FROM seal WHERE move IS NULL", params![])?;
    let insert = "INSERT INTO seal SELECT ?1, ?2 WHERE NOT EXISTS (SELECT 1 FROM seal)";
    db.execute(insert, params![id, place])
}

/// Lets gateways use the books again. Others may have shown the answers that these have yet to send.
pub fn lift(db: &dyn Sql) -> Result<()> {
    db.execute("DELETE FROM seal", params![])?;
    schema::upon_copy(db)
}

/// Whether these books are the home that the `seal` of other books records.
pub fn is_answered(db: &dyn Sql, seal: &Seal) -> Result<bool> {
    match seal.id {
        Some(id) => Ok(arrival(db, id)?.is_some()),
        None => db.exists("SELECT 1 FROM imports WHERE file = ?1", params![seal.name]),
    }
}

pub fn arrival(db: &dyn Sql, id: MoveId) -> Result<Option<Arrival>> {
    let select = "SELECT is_complete, turn, last_serial FROM arrivals WHERE move = ?1";
    db.row(select, params![id], |row| {
        Ok(Arrival { is_complete: row.get(0)?, turn: row.get(1)?, last_serial: row.get(2)? })
    })
}

/// Books are to come from `source`. A target that nobody has used would lift every limit if a gateway began on it before
/// they all have, so it is held back.
pub fn expect(db: &dyn Sql, id: MoveId, source: &str) -> Result<()> {
    let insert = "INSERT INTO arrivals (move, awaited_from) VALUES (?1, CASE WHEN NOT (
            EXISTS (SELECT 1 FROM spending) OR EXISTS (SELECT 1 FROM customers) OR EXISTS (SELECT 1 FROM seal)
            OR EXISTS (SELECT 1 FROM gateways WHERE renewed_s >= ?2)
        ) THEN ?3 END)";
    db.execute(insert, params![id, db.now_s() - leases::LEASE_S, source])
}

/// The move has sealed nothing, and never will.
pub fn forget(db: &dyn Sql, id: MoveId) -> Result<()> {
    db.execute("DELETE FROM arrivals WHERE move = ?1", params![id])
}

/// Stops any process that is at work on the move.
pub fn interrupt(db: &dyn Sql, id: MoveId) -> Result<()> {
    db.execute("UPDATE arrivals SET turn = turn + 1 WHERE move = ?1", params![id])
}

pub fn begin_copy(db: &dyn Sql, id: MoveId) -> Result<()> {
    let update = "UPDATE arrivals SET begun_s = coalesce(begun_s, ?2) WHERE move = ?1";
    db.execute(update, params![id, db.now_s()])
}

pub fn note_copied(db: &dyn Sql, id: MoveId, last_serial: i64) -> Result<()> {
    let update = "UPDATE arrivals SET last_serial = greatest(last_serial, ?2) WHERE move = ?1";
    db.execute(update, params![id, last_serial])
}

/// The books wait no longer for this move, or with none for any.
pub fn stop_awaiting(db: &dyn Sql, id: Option<MoveId>) -> Result<()> {
    let update =
        "UPDATE arrivals SET begun_s = NULL, awaited_from = NULL WHERE move = coalesce(?1, move)";
    db.execute(update, params![id])
}

/// All has come from `source`. That also ends the wait for an earlier move from there, which was given up.
pub fn complete(db: &dyn Sql, id: MoveId, source: &str) -> Result<()> {
    let end_waits = "UPDATE arrivals SET begun_s = NULL, awaited_from = NULL WHERE move = ?1 OR awaited_from = ?2";
    db.execute(end_waits, params![id, source])?;
    db.execute("UPDATE arrivals SET is_complete = true WHERE move = ?1", params![id])
}

/// The source of a move that these books are held back for, if that is another than `own`.
pub fn awaited_apart_from(db: &dyn Sql, own: Option<MoveId>) -> Result<Option<String>> {
    let select = "SELECT awaited_from FROM arrivals WHERE awaited_from IS NOT NULL AND move IS DISTINCT FROM ?1";
    db.row(select, params![own], |row| row.get(0))
}

/// Whether the books have a part of other books. To prune that could count it twice.
pub fn is_copy_under_way(db: &dyn Sql) -> Result<bool> {
    db.exists("SELECT 1 FROM arrivals WHERE begun_s > ?1", params![db.now_s() - RESUMED_WITHIN_S])
}
