//! The proofs that a gateway keeps, and those that it has yet to fetch from the judge.
//!
//! A proof is noted as wanted in the transaction that records its order. So it is fetched even if its request fails or
//! its gateway dies, by any gateway that has these books and its user's key.

use tollgate_protocol::{AnswerId, AnswerNo, PartyKey};

use super::{Result, Row, Spender, Sql, params, rows};

/// How long a proof is left to the gateway that has taken it on.
const LEASE_S: i64 = 15;
/// The most rows that one job deletes, so that a shorter `--keep-proofs` holds up no purchase.
const PRUNED_AT_ONCE: u32 = 2000;

/// One row of the table.
pub struct KeptProof {
    pub buyer: Spender,
    pub is_public: bool,
    /// None until it has been fetched.
    pub file: Option<String>,
}

/// Has the proof of answer `id` kept for so many seconds, or with none for good and for anyone.
pub fn want(db: &dyn Sql, id: AnswerId, buyer: &Spender, kept_for_s: Option<i64>) -> Result<()> {
    let upsert = "INSERT INTO proofs (id, user, key_name, kept_until_s, fetch_at_s) VALUES (?1, ?2, ?3, ?4, 0)
        ON CONFLICT (id) DO UPDATE SET kept_until_s = NULL WHERE excluded.kept_until_s IS NULL";
    let kept_until_s = kept_for_s.map(|it| db.now_s().saturating_add(it));
    db.execute(upsert, params![id.0, buyer.user.0, buyer.key_name, kept_until_s])
}

/// Takes on up to `most` proofs whose answers have been claimed. Each comes with its user.
pub fn take_due(db: &dyn Sql, most: u32) -> Result<Vec<(AnswerId, PartyKey)>> {
    let update = "UPDATE proofs SET fetch_at_s = ?2 WHERE id IN (
            SELECT id FROM proofs WHERE fetch_at_s <= ?1
                AND (SELECT serial FROM purchases WHERE purchases.id = proofs.id) IS NOT NULL
            ORDER BY fetch_at_s LIMIT ?3
        ) RETURNING id, user";
    let read = |row: &Row| Ok((AnswerId(row.get(0)?), PartyKey(row.get(1)?)));
    db.rows(update, params![db.now_s(), db.now_s() + LEASE_S, most], read)
}

/// Keeps the `file` of a proof that was wanted. With none, the judge has dropped the tokens, and the proof is given up.
/// It must be of the claim that the books have, by its number and its server.
pub fn save(
    db: &dyn Sql,
    id: AnswerId,
    (number, server): (AnswerNo, PartyKey),
    file: Option<&str>,
) -> Result<()> {
    let update = "UPDATE proofs SET file = coalesce(file, ?2), fetch_at_s = NULL WHERE id = ?1
        AND EXISTS (SELECT 1 FROM purchases WHERE id = ?1 AND number = ?3 AND server = ?4)";
    db.execute(update, params![id.0, file, rows::signed(number.0), server.0])
}

pub fn find(db: &dyn Sql, id: AnswerId) -> Result<Option<KeptProof>> {
    let select = "SELECT user, key_name, kept_until_s IS NULL, file FROM proofs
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
    let unclaimed = "DELETE FROM proofs WHERE fetch_at_s IS NOT NULL
        AND NOT EXISTS (SELECT 1 FROM purchases WHERE purchases.id = proofs.id)";
    db.execute(unclaimed, params![])
}

/// How many proofs are wanted, and not yet kept.
pub fn unkept(db: &dyn Sql) -> Result<u32> {
    let count = "SELECT count(*) FROM proofs WHERE fetch_at_s IS NOT NULL";
    Ok(db.row(count, params![], |row| row.get(0))?.unwrap_or(0))
}
