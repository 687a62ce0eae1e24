//! A copy of one gateway's list of unfinished purchases, whose own place is its cache.
//!
//! The copy is read only once that cache has been lost. An entry is flushed with its purchase's first order.

use tollgate_protocol::PartyKey;

use super::rows::Nonce;
use super::{Books, Result, Sql, Unavailable, params};

/// A purchase's user, its request's fingerprint, and its nonce.
pub type Entry = (PartyKey, [u8; 32], Nonce);

/// The list of the gateway at one address.
pub struct Unfinished {
    pub(super) db: Books,
    pub(super) gateway: String,
}

impl Unfinished {
    pub fn add(&self, (user, fingerprint, nonce): Entry) {
        let values = (nonce, self.gateway.clone(), user.0, fingerprint);
        let insert = "REPLACE INTO unfinished VALUES (?, ?, ?, ?, unixepoch())";
        drop(self.db.write_unflushed(move |db| {
            db.execute(insert, params![values.0, values.1, values.2, values.3])
        }));
    }

    /// Also from the list of any other gateway with this log, if the purchase `is_over`.
    pub fn remove(&self, nonce: Nonce, is_over: bool) {
        let values = (nonce, is_over, self.gateway.clone());
        let delete = "DELETE FROM unfinished WHERE nonce = ? AND (? OR gateway = ?)";
        drop(
            self.db.write_unflushed(move |db| {
                db.execute(delete, params![values.0, values.1, values.2])
            }),
        );
    }

    /// The one that was last tried comes last.
    pub async fn read(&self) -> Result<Vec<Entry>, Unavailable> {
        let gateway = self.gateway.clone();
        let read = move |db: &dyn Sql| {
            let select = "SELECT user, fingerprint, nonce FROM unfinished WHERE gateway = ? ORDER BY tried_s";
            db.rows(select, params![gateway], |row| {
                Ok((PartyKey(row.get(0)?), row.get(1)?, row.get(2)?))
            })
        };
        self.db.read(read).await
    }
}

/// No client still waits for a purchase that was last tried a day ago.
pub fn prune(db: &dyn Sql) -> Result<()> {
    db.execute("DELETE FROM unfinished WHERE tried_s < unixepoch('now', '-1 day')", params![])
        .map(drop)
}
