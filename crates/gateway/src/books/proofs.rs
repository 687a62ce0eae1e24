//! The proofs that a gateway keeps, and those that it has yet to fetch from the judge.
//!
//! A proof is noted as wanted in the transaction that records its order. So it is fetched even if its request fails or
//! its gateway dies, by any gateway that has these books, its user's key and its model.
//!
//! A file is deleted only when its time is up. One whose claim a restore has replaced is set aside.

use tollgate_protocol::{AnswerId, AnswerNo, PartyKey};

use super::{Param, Result, Row, Spender, Sql, params, rows};

/// How long a proof is left to the gateway that has taken it on.
const LEASE_S: i64 = 15;
/// How many proofs one statement takes on, since each costs a round trip to a database.
const NAMED_AT_ONCE: usize = 32;
/// The most rows that one job deletes, so that a shorter `--keep-proofs` holds up no purchase.
const PRUNED_AT_ONCE: u32 = 2000;

/// One row of the table.
pub struct KeptProof {
    pub buyer: Spender,
    pub is_public: bool,
    /// None until it has been fetched, and while it may be of another claim.
    pub file: Option<String>,
}

/// Has the proof of answer `id` kept for so many seconds, or with none for good and for anyone.
pub fn want(db: &dyn Sql, id: AnswerId, buyer: &Spender, kept_for_s: Option<i64>) -> Result<()> {
    let upsert = "INSERT INTO proofs (id, user, key_name, kept_until_s, fetch_at_s) VALUES (?1, ?2, ?3, ?4, 0)
        ON CONFLICT (id) DO UPDATE SET kept_until_s = NULL WHERE excluded.kept_until_s IS NULL";
    let kept_until_s = kept_for_s.map(|it| db.now_s().saturating_add(it));
    db.execute(upsert, params![id.0, buyer.user.0, buyer.key_name, kept_until_s])
}

/// A proof that is to be fetched, with what a gateway needs for that.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Due {
    pub id: AnswerId,
    pub user: PartyKey,
    /// The name under which it was bought.
    pub model: String,
}

/// The proofs that no gateway has taken on, and whose answers have been claimed. Those that have waited longest come first.
pub fn due(db: &dyn Sql) -> Result<Vec<Due>> {
    // With a join, the planner could look for them among all purchases.
    let select = "SELECT id, user,
            (SELECT CASE WHEN serial IS NOT NULL THEN model END FROM purchases WHERE purchases.id = proofs.id)
        FROM proofs WHERE fetch_at_s <= ?1 ORDER BY fetch_at_s";
    let read = |row: &Row| {
        let (id, user) = (AnswerId(row.get(0)?), PartyKey(row.get(1)?));
        Ok(row.get::<Option<String>>(2)?.map(|model| Due { id, user, model }))
    };
    Ok(db.rows(select, params![db.now_s()], read)?.into_iter().flatten().collect())
}

/// Takes on the proofs of these answers, and gives those that were still due.
pub fn take(db: &dyn Sql, ids: &[AnswerId]) -> Result<Vec<AnswerId>> {
    let places = Vec::from_iter((3..3 + NAMED_AT_ONCE).map(|it| format!("?{it}"))).join(", ");
    let update = format!(
        "UPDATE proofs SET fetch_at_s = ?2 WHERE id IN ({places}) AND +fetch_at_s <= ?1 RETURNING id"
    );
    let times = [db.now_s(), db.now_s() + LEASE_S];
    let mut taken = Vec::new();
    for ids in ids.chunks(NAMED_AT_ONCE) {
        let mut values = Vec::from_iter(times.iter().map(|it| it as &dyn Param));
        values.extend(ids.iter().cycle().take(NAMED_AT_ONCE).map(|id| &id.0 as &dyn Param));
        taken.extend(db.rows(&update, &values, |row| Ok(AnswerId(row.get(0)?)))?);
    }
    Ok(taken)
}

/// Every file that is kept for answer `id`, whichever claim it is of.
pub fn files(db: &dyn Sql, id: AnswerId) -> Result<Vec<String>> {
    let select = "SELECT file FROM proofs WHERE id = ?1 AND file IS NOT NULL UNION ALL
        SELECT file FROM other_proofs WHERE id = ?1";
    db.rows(select, params![id.0], |row| row.get(0))
}

/// Keeps the `file` of a proof that was wanted. With none, the judge has dropped the tokens, and the proof is given up.
/// It must be of the claim that the books have, by its number and its server.
pub fn save(
    db: &dyn Sql,
    id: AnswerId,
    (number, server): (AnswerNo, PartyKey),
    file: Option<&str>,
) -> Result<()> {
    let select = "SELECT file FROM proofs WHERE id = ?1 AND fetch_at_s IS NOT NULL
        AND EXISTS (SELECT 1 FROM purchases WHERE id = ?1 AND number = ?2 AND server = ?3)";
    let values = params![id.0, rows::signed(number.0), server.0];
    let Some(earlier) = db.row(select, values, |row| row.get::<Option<String>>(0))? else {
        return Ok(());
    };
    if let Some(earlier) = earlier.filter(|it| Some(it.as_str()) != file) {
        set_aside(db, id, &earlier)?;
    }
    db.execute("UPDATE proofs SET file = ?2, fetch_at_s = NULL WHERE id = ?1", params![id.0, file])
}

fn set_aside(db: &dyn Sql, id: AnswerId, file: &str) -> Result<()> {
    let hash: [u8; 32] = blake3::hash(file.as_bytes()).into();
    let insert = "INSERT INTO other_proofs SELECT id, ?2, ?3 FROM proofs WHERE id = ?1 ON CONFLICT DO NOTHING";
    db.execute(insert, params![id.0, hash, file])
}

/// Adds a `row` of other books. Of two files, a gateway is to find out which is of the answer's claim.
pub(super) fn merge(db: &dyn Sql, row: &Row) -> Result<()> {
    let id = AnswerId(row.named("id")?);
    let file: Option<String> = row.named("file")?;
    let upsert = "INSERT INTO proofs VALUES (?1, ?2, ?3, ?4, ?5, ?6) ON CONFLICT (id) DO UPDATE SET
            kept_until_s = CASE WHEN proofs.kept_until_s IS NOT NULL AND ?4 IS NOT NULL THEN greatest(proofs.kept_until_s, ?4) END,
            fetch_at_s = CASE WHEN proofs.file IS NULL THEN ?5 WHEN proofs.file != ?6 THEN 0 ELSE proofs.fetch_at_s END,
            file = coalesce(proofs.file, ?6)
        RETURNING coalesce(file != ?6, false)";
    let values = params![
        id.0,
        row.named::<Vec<u8>>("user")?,
        row.named::<String>("key_name")?,
        row.named::<Option<i64>>("kept_until_s")?,
        row.named::<Option<i64>>("fetch_at_s")?,
        file,
    ];
    let has_other = db.row(upsert, values, |row| row.get(0))? == Some(true);
    file.filter(|_| has_other).map_or(Ok(()), |file| set_aside(db, id, &file))
}

pub fn find(db: &dyn Sql, id: AnswerId) -> Result<Option<KeptProof>> {
    let select = "SELECT user, key_name, kept_until_s IS NULL, CASE WHEN fetch_at_s IS NULL
            OR (SELECT serial FROM purchases WHERE id = ?1) IS NULL THEN file END FROM proofs
        WHERE id = ?1 AND (kept_until_s IS NULL OR kept_until_s > ?2)";
    db.row(select, params![id.0, db.now_s()], |row| {
        let buyer = Spender { user: PartyKey(row.get(0)?), key_name: row.get(1)? };
        Ok(KeptProof { buyer, is_public: row.get(2)?, file: row.get(3)? })
    })
}

/// Deletes the proofs whose time is up, and those of orders that have expired with no claim.
pub fn prune(db: &dyn Sql) -> Result<()> {
    let expired =
        "DELETE FROM proofs WHERE id IN (SELECT id FROM proofs WHERE kept_until_s <= ?1 LIMIT ?2)";
    db.execute(expired, params![db.now_s(), PRUNED_AT_ONCE])?;
    let unclaimed = "DELETE FROM proofs WHERE fetch_at_s IS NOT NULL AND file IS NULL
        AND (SELECT entry FROM purchases WHERE purchases.id = proofs.id) IS NULL
        AND (SELECT count(*) FROM other_proofs WHERE other_proofs.id = proofs.id) = 0";
    db.execute(unclaimed, params![])
}

/// How many proofs are wanted, and not yet kept. An answer that a restore has undone has none.
pub fn unkept(db: &dyn Sql) -> Result<u32> {
    let count = "SELECT count(*) FROM proofs WHERE fetch_at_s IS NOT NULL
        AND (SELECT serial IS NOT NULL OR NOT is_closed FROM purchases WHERE purchases.id = proofs.id)";
    Ok(db.row(count, params![], |row| row.get(0))?.unwrap_or(0))
}
