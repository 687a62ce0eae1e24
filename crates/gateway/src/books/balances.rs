//! The line for a user's balance, among the gateways that share these books.
//!
//! A request writes down what it needs, and notes who was there before it. It goes ahead once the balance covers it
//! and them, or once none of them is at another gateway. It waits for no later request, so none waits in a circle.
//!
//! A lone purchase skips the line while that holds next to nothing of the balance. Its order's row then stands for it,
//! and a request for several choices counts such rows as ahead of it.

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
    /// Asks for so many `credits`, for all the purchases with these `nonces` together. Their request has
    /// these `choices`.
    pub async fn join(
        holds: &Arc<Holds>,
        user: PartyKey,
        nonces: Vec<Nonce>,
        choices: Arc<[Nonce]>,
        credits: Credits,
    ) -> Result<Self, Unavailable> {
        let own = Vec::from_iter(nonces.iter().map(|_| holds.begin()));
        let names = Vec::from_iter(own.iter().map(PurchaseHold::name));
        let credits = Credits(credits.0.div_ceil(nonces.len() as u64));
        let join = move |db: &dyn Sql| {
            let mut ahead = held(db, user, &nonces)?;
            if nonces.len() > 1 {
                ahead.extend(ordered_out_of_line(db, user, &nonces)?);
            }
            // Those who have come since an earlier try are waiting for what that has left.
            for &choice in choices.iter() {
                if !ahead.is_empty() && holds::is_left(db, choice)? {
                    ahead.clear();
                }
            }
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
        let has_several = self.own.len() > 1;
        let read = move |db: &dyn Sql| {
            let mut held = held(db, user, &[])?;
            if has_several {
                held.extend(ordered_out_of_line(db, user, &[])?);
            }
            Ok(held)
        };
        let mut held = self.holds.db.read(read).await?;
        held.retain(|name, _| self.ahead.contains_key(name));
        self.ahead = held;
        Ok(())
    }
}

/// All that is held of a balance.
pub fn total(db: &dyn Sql, user: PartyKey) -> Result<Credits> {
    Ok(held(db, user, &[])?.into_values().sum())
}

/// The holds on a balance, but for those of earlier tries at the purchases with these `nonces`.
fn held(db: &dyn Sql, user: PartyKey, nonces: &[Nonce]) -> Result<BTreeMap<i64, Credits>> {
    let select = "SELECT name, nonce, credits FROM holds WHERE user = ?1 AND key_name IS NULL AND credits > 0";
    parts(db, select, user, nonces)
}

/// The same of the open orders that have no hold. Each is named by its row, which no random name will match.
fn ordered_out_of_line(
    db: &dyn Sql,
    user: PartyKey,
    nonces: &[Nonce],
) -> Result<BTreeMap<i64, Credits>> {
    let select = "SELECT entry, nonce, reserved AS credits FROM purchases INDEXED BY open_orders
        WHERE user = ?1 AND serial IS NULL AND NOT is_closed AND nonce IS NOT NULL
        AND NOT EXISTS (SELECT 1 FROM holds WHERE holds.nonce = purchases.nonce AND holds.key_name IS NULL)";
    parts(db, select, user, nonces)
}

fn parts(
    db: &dyn Sql,
    select: &str,
    user: PartyKey,
    nonces: &[Nonce],
) -> Result<BTreeMap<i64, Credits>> {
    let all = db.rows(select, params![user.0], |row| {
        let part = (row.get(0)?, Credits(rows::unsigned(row, "credits")?));
        Ok((!nonces.contains(&row.get(1)?)).then_some(part))
    })?;
    Ok(all.into_iter().flatten().collect())
}
