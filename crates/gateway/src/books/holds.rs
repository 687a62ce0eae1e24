//! What the requests under way have set aside, where every gateway with these books sees it.
//!
//! A hold keeps a part of a limit or of a balance, or a nonce, for a purchase until that has ended. So the choices of a
//! request are ordered all or none. Its gateway renews it, and it lapses soon after that has died.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_protocol::{AnswerId, Credits, PartyKey};

use super::rows::{self, Nonce, Spender};
use super::{Books, Result, Sql, Unavailable, params};

/// How long a hold outlasts its last renewal.
const LEASE_S: i64 = 20;
/// How long it lasts once another choice of its request has been ordered. That order has then expired.
const OWED_FOR_S: i64 = 90;

/// One process's holds.
pub struct Holds {
    pub db: Books,
    live: Mutex<BTreeSet<i64>>,
    /// Some of a limit may have come free.
    pub released: Notify,
}

/// A name for one hold, which ends when this is dropped.
pub struct PurchaseHold {
    holds: Arc<Holds>,
    name: i64,
}

/// A row of the table, without its name.
pub struct Held<'a> {
    pub user: PartyKey,
    pub key_name: Option<&'a str>,
    pub nonce: Nonce,
    pub credits: Credits,
    pub id: Option<AnswerId>,
}

impl Holds {
    pub fn new(db: Books) -> Arc<Self> {
        Arc::new(Self { db, live: Mutex::default(), released: Notify::new() })
    }

    pub fn begin(self: &Arc<Self>) -> PurchaseHold {
        let name = i64::from_le_bytes(tollgate_wire::random());
        self.live.lock().insert(name);
        PurchaseHold { holds: self.clone(), name }
    }

    /// Keeps each nonce for the answer beside it. None if any has been kept for another, or ordered for one
    /// by a request with another hash.
    pub async fn keep_nonces(
        self: &Arc<Self>,
        spender: Spender,
        answers: Vec<(Nonce, AnswerId)>,
        request_hash: [u8; 32],
    ) -> Result<Option<Vec<PurchaseHold>>, Unavailable> {
        let holds = Vec::from_iter(answers.iter().map(|_| self.begin()));
        let names = Vec::from_iter(holds.iter().map(|hold| hold.name));
        let keep = move |db: &dyn Sql| {
            for &(nonce, id) in &answers {
                if is_kept_for_another(db, nonce, id)?
                    || rows::has_rival(db, spender.user, id, request_hash)?
                {
                    return Ok(false);
                }
            }
            let (user, key_name) = (spender.user, Some(&*spender.key_name));
            let held =
                |(nonce, id)| Held { user, key_name, nonce, credits: Credits::ZERO, id: Some(id) };
            add(db, &names, answers.into_iter().map(held)).map(|()| true)
        };
        Ok(self.db.write_unflushed(keep).await?.then_some(holds))
    }

    /// Whether this process has made the hold, and not ended it.
    pub fn is_own(&self, name: i64) -> bool {
        self.live.lock().contains(&name)
    }

    /// Renews this process's holds, and ends those that have lapsed. One that is far ahead dates from before the clock went back.
    pub async fn renew(&self) -> Result<(), Unavailable> {
        let live = self.live.lock().clone();
        let renew = move |db: &dyn Sql| {
            let update =
                "UPDATE holds SET renewed_s = ?1 WHERE name = ?2 AND abs(?1 - renewed_s) > ?3";
            for name in live {
                db.execute(update, params![db.now_s(), name, LEASE_S / 4])?;
            }
            let delete = "DELETE FROM holds WHERE abs(?1 - renewed_s) > ?2
                AND (coalesce(owed_since_s, 0) = 0 OR abs(?1 - owed_since_s) > ?3)";
            db.execute(delete, params![db.now_s(), LEASE_S, OWED_FOR_S])
        };
        self.db.write_unflushed(renew).await
    }
}

impl PurchaseHold {
    pub fn name(&self) -> i64 {
        self.name
    }
}

impl Drop for PurchaseHold {
    fn drop(&mut self) {
        let name = self.name;
        self.holds.live.lock().remove(&name);
        let end =
            move |db: &dyn Sql| db.execute("DELETE FROM holds WHERE name = ?1", params![name]);
        drop(self.holds.db.write_unflushed(end));
        self.holds.released.notify_waiters();
    }
}

/// Adds the holds of one request, under these `names`.
pub fn add<'a>(db: &dyn Sql, names: &[i64], all: impl Iterator<Item = Held<'a>>) -> Result<()> {
    let insert = "INSERT INTO holds VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8, NULL)";
    for (name, Held { user, key_name, nonce, credits, id }) in names.iter().zip(all) {
        let (credits, id) = (rows::signed(credits.0), id.map(|id| id.0));
        let values = params![*name, user.0, key_name, nonce, credits, id, db.now_s(), names[0]];
        db.execute(insert, values)?;
    }
    Ok(())
}

/// Whether any of these holds has lapsed. Those of its request's other choices have then too.
pub fn has_any_lapsed(db: &dyn Sql, names: &[i64]) -> Result<bool> {
    for &name in names {
        if !db.exists("SELECT 1 FROM holds WHERE name = ?1", params![name])? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The choice with this hold is being ordered. The others' holds then last as long as that order, even if their gateway stands still.
pub fn note_order(db: &dyn Sql, name: i64) -> Result<()> {
    let update = "UPDATE holds SET owed_since_s = ?2 WHERE owed_since_s IS NULL
        AND batch = (SELECT batch FROM holds WHERE name = ?1 AND owed_since_s IS NULL)";
    db.execute(update, params![name, db.now_s()])?;
    db.execute("UPDATE holds SET owed_since_s = 0 WHERE name = ?1", params![name])
}

/// Whether a request has kept the purchase that `id` is for, whose first nonce this is, for another answer.
pub fn is_kept_for_another(db: &dyn Sql, nonce: Nonce, id: AnswerId) -> Result<bool> {
    let select =
        "SELECT 1 FROM holds WHERE nonce = ?1 AND id != ?2 AND substr(id, 1, length(?3)) = ?3";
    db.exists(select, params![nonce, id.0, id.purchase()])
}
