//! What the requests under way have set aside, where every gateway with these books sees it.
//!
//! A hold keeps a part of a limit or of a balance, or a nonce, for a purchase until that has ended. So the choices of a
//! request are ordered all or none. Its gateway renews it, and it lapses soon after that has died. Once one choice is
//! ordered, the others are *owed*: their holds outlast a pause, and if they fail they are left for a retry.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_protocol::{AnswerId, Credits, PartyKey};

use super::rows::{self, Nonce, Spender};
use super::{Books, Result, Sql, Unavailable, params};

/// How long a hold outlasts its last renewal.
const LEASE_S: i64 = 20;
/// How long it lasts once a choice of its request has been ordered, or it has been left for a retry.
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
    is_left: bool,
}

/// What the choices of one request that are funded together share.
#[derive(Default)]
pub struct Company {
    is_any_bought: AtomicBool,
    /// The holds of those that have failed, and that a retry may buy.
    unbought: Mutex<Vec<PurchaseHold>>,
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
        PurchaseHold { holds: self.clone(), name, is_left: false }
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
                AND (owed_since_s IS NULL OR abs(?1 - owed_since_s) > ?3)";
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
        let is_left = self.is_left;
        let leave = "UPDATE holds SET renewed_s = -1, owed_since_s = ?2 WHERE name = ?1";
        let end = move |db: &dyn Sql| match is_left {
            true => db.execute(leave, params![name, db.now_s()]),
            false => db.execute("DELETE FROM holds WHERE name = ?1", params![name]),
        };
        self.holds.db.write_eventually(end);
        self.holds.released.notify_waiters();
    }
}

impl Company {
    pub fn note_bought(&self) {
        self.is_any_bought.store(true, Relaxed);
    }

    /// Keeps the holds of a choice that has failed, until all the choices have ended.
    pub fn keep_for_retry(&self, holds: impl IntoIterator<Item = PurchaseHold>) {
        self.unbought.lock().extend(holds);
    }
}

impl Drop for Company {
    /// What has been bought is of use only if a retry can buy the rest, so other requests must not take its credits.
    fn drop(&mut self) {
        for hold in self.unbought.get_mut() {
            hold.is_left = *self.is_any_bought.get_mut();
        }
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

/// The choice with this hold is being ordered. All the holds of its request then last as long as that order, even if
/// their gateway stands still.
pub fn note_order(db: &dyn Sql, name: i64) -> Result<()> {
    let update = "UPDATE holds SET owed_since_s = ?2
        WHERE batch = (SELECT batch FROM holds WHERE name = ?1 AND owed_since_s IS NULL)";
    db.execute(update, params![name, db.now_s()])
}

/// Whether a part of a balance has been left for a retry of the purchase with this `nonce`.
pub fn is_left(db: &dyn Sql, nonce: Nonce) -> Result<bool> {
    let select = "SELECT 1 FROM holds WHERE nonce = ?1 AND renewed_s = -1 AND key_name IS NULL";
    db.exists(select, params![nonce])
}

/// Whether a request has kept the purchase that `id` is for, whose first nonce this is, for another answer.
pub fn is_kept_for_another(db: &dyn Sql, nonce: Nonce, id: AnswerId) -> Result<bool> {
    let select =
        "SELECT 1 FROM holds WHERE nonce = ?1 AND id != ?2 AND substr(id, 1, length(?3)) = ?3";
    db.exists(select, params![nonce, id.0, id.purchase()])
}
