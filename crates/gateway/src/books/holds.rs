//! What the requests under way have set aside, where every gateway with these books sees it.
//!
//! A hold keeps a part of a limit, or a nonce, for a purchase until that has ended. So the choices of a request
//! are ordered all or none. Its gateway renews it, and it lapses soon after that has died.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_protocol::{AnswerId, Credits};

use super::rows::{self, Nonce, Spender};
use super::{Books, Result, Sql, Unavailable, params};

/// How long a hold outlasts its last renewal.
const LEASE_S: i64 = 20;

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
    pub(super) name: i64,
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
            for (name, (nonce, id)) in names.into_iter().zip(answers) {
                add(db, name, &spender, nonce, Credits::ZERO, Some(id))?;
            }
            Ok(true)
        };
        Ok(self.db.write_unflushed(keep).await?.then_some(holds))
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
            let delete = "DELETE FROM holds WHERE abs(?1 - renewed_s) > ?2";
            db.execute(delete, params![db.now_s(), LEASE_S]).map(drop)
        };
        self.db.write_unflushed(renew).await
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

pub fn add(
    db: &dyn Sql,
    name: i64,
    Spender { user, key_name }: &Spender,
    nonce: Nonce,
    credits: Credits,
    id: Option<AnswerId>,
) -> Result<()> {
    let insert = "INSERT INTO holds VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7)";
    let credits = rows::signed(credits.0);
    let values = params![name, user.0, key_name, nonce, credits, id.map(|id| id.0), db.now_s()];
    db.execute(insert, values).map(drop)
}

/// Whether a request has kept the purchase that `id` is for, whose first nonce this is, for another answer.
pub fn is_kept_for_another(db: &dyn Sql, nonce: Nonce, id: AnswerId) -> Result<bool> {
    let select =
        "SELECT 1 FROM holds WHERE nonce = ?1 AND id != ?2 AND substr(id, 1, length(?3)) = ?3";
    db.exists(select, params![nonce, id.0, id.purchase()])
}
