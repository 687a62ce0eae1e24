//! The line for a user's balance, among the gateways that share these books.
//!
//! A request writes down what it needs, and notes who was there before it. It goes ahead once the balance covers it
//! and them, or once none of them is at another gateway. It waits for no later request, so none waits in a circle.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::time::sleep;
use tollgate_protocol::{Credits, PartyKey};

use super::holds::{self, Held, Holds, PurchaseHold};
use super::limits::POLL;
use super::rows::{self, Nonce};
use super::{Result, Sql, Unavailable, params};

/// One request's place.
pub struct BalanceLine {
    holds: Arc<Holds>,
    user: PartyKey,
    /// What each hold that is ahead of it may still cost, by its name.
    ahead: BTreeMap<i64, Credits>,
    /// One for each of its purchases.
    pub own: Vec<PurchaseHold>,
}

impl BalanceLine {
    /// Asks for so many `credits`, for all the purchases with these `nonces` together.
    pub async fn join(
        holds: &Arc<Holds>,
        user: PartyKey,
        nonces: Vec<Nonce>,
        credits: Credits,
    ) -> Result<Self, Unavailable> {
        let own = Vec::from_iter(nonces.iter().map(|_| holds.begin()));
        let names = Vec::from_iter(own.iter().map(PurchaseHold::name));
        let credits = Credits(credits.0.div_ceil(nonces.len() as u64));
        let join = move |db: &dyn Sql| {
            let ahead = held(db, user, &nonces)?;
            let held = |nonce| Held { user, key_name: None, nonce, credits, id: None };
            holds::add(db, &names, nonces.into_iter().map(held)).map(|()| ahead)
        };
        let ahead = holds.db.write_unflushed(join).await?;
        Ok(Self { holds: holds.clone(), user, ahead, own })
    }

    /// What the requests ahead may still cost. None if all are this gateway's, which shares the balance among them itself.
    pub fn ahead(&self) -> Option<Credits> {
        let has_peer = self.ahead.keys().any(|&name| !self.holds.is_own(name));
        has_peer.then(|| self.ahead.values().copied().sum())
    }

    /// Waits a while, and looks again.
    pub async fn advance(&mut self) -> Result<(), Unavailable> {
        sleep(POLL).await;
        let user = self.user;
        let mut held = self.holds.db.read(move |db| held(db, user, &[])).await?;
        held.retain(|name, _| self.ahead.contains_key(name));
        self.ahead = held;
        Ok(())
    }
}

/// The holds on a balance, but for those of earlier tries at the purchases with these `nonces`.
fn held(db: &dyn Sql, user: PartyKey, nonces: &[Nonce]) -> Result<BTreeMap<i64, Credits>> {
    let select = "SELECT name, nonce, credits FROM holds WHERE user = ?1 AND key_name IS NULL AND credits > 0";
    let all = db.rows(select, params![user.0], |row| {
        let part = (row.get(0)?, Credits(rows::unsigned(row, "credits")?));
        Ok((!nonces.contains(&row.get(1)?)).then_some(part))
    })?;
    Ok(all.into_iter().flatten().collect())
}
