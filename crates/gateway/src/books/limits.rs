//! Sharing what is left of a key's limit among its requests.
//!
//! The rows enforce a limit: no order is recorded that could pass it. A [`Reservation`] only keeps a purchase's
//! part for it, so that requests wait their turn, and the choices of one are ordered all or none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use tollgate_protocol::Credits;

use super::holds::{self, Held, Holds, PurchaseHold};
use super::rows::{self, Nonce, Spender};
use super::{Result, Sql, Unavailable, customers};

/// Nothing wakes a request when another gateway's order ends.
pub const POLL: Duration = Duration::from_millis(250);

/// Where each spender's requests wait for a part of its limit.
#[derive(Default)]
pub struct Lines(Mutex<BTreeMap<Spender, Arc<tokio::sync::Mutex<()>>>>);

/// What one purchase asks of a limit.
#[derive(Clone, Copy)]
pub struct Demand {
    pub nonce: Nonce,
    /// With less, it cannot be made.
    pub least: Credits,
    /// It waits for this much, unless less is left.
    pub enough: Credits,
    pub most: Credits,
}

/// A part of a spending limit that one purchase may use.
pub struct Reservation {
    pub credits: Credits,
    pub hold: PurchaseHold,
}

/// A key's limit does not cover a request.
pub struct OverLimit {
    pub left: Credits,
}

/// What a limit has room for.
pub struct Room {
    /// What has not been spent.
    pub left: Credits,
    /// The part of that which other purchases cannot take.
    pub free: Credits,
    /// What the purchases that ask have reserved already, in earlier tries.
    own: BTreeMap<Nonce, Credits>,
}

impl Room {
    /// For the purchases with these `nonces`.
    pub fn read(db: &dyn Sql, spender: &Spender, limit: Credits, nonces: &[Nonce]) -> Result<Self> {
        let left = limit - customers::spent_in_period(db, spender)?.min(limit);
        let mut room = Self { left, free: left, own: BTreeMap::new() };
        for (nonce, credits) in rows::reserved(db, spender)? {
            match nonce.filter(|it| nonces.contains(it)) {
                Some(nonce) => _ = room.own.insert(nonce, credits),
                None => room.free -= credits.min(room.free),
            }
        }
        Ok(room)
    }

    /// Each demand's part, unless they must wait. Out of turn, they get only what they have already.
    fn parts(&self, demands: &[Demand], is_their_turn: bool) -> Option<Vec<Credits>> {
        let sum = |part: fn(&Demand) -> Credits| demands.iter().map(part).sum::<Credits>();
        let own = self.own.values().copied().sum();
        let free = if is_their_turn { self.free } else { self.free.min(own) };
        let is_short = free < sum(|it| it.enough);
        let needs = Vec::from_iter(demands.iter().map(|it| {
            let reserved = self.own.get(&it.nonce).copied().unwrap_or_default().min(free);
            reserved.max(if is_short { it.least } else { it.enough })
        }));
        let needed = needs.iter().copied().sum();
        let whole = sum(|it| it.most).max(needed).min(free);
        (needed <= free && (!is_short || free == self.left))
            .then(|| divide(whole, &needs).collect())
    }
}

/// Gives each its need, and an equal part of the rest.
pub fn divide(whole: Credits, needs: &[Credits]) -> impl Iterator<Item = Credits> {
    let rest = whole - needs.iter().copied().sum();
    needs.iter().map(move |&need| need + Credits(rest.0 / needs.len() as u64))
}

impl Lines {
    /// Sets a part of `limit` aside for all of the `demands`, or for none. It waits its turn while other
    /// purchases have reserved too much.
    pub async fn reserve(
        &self,
        holds: &Arc<Holds>,
        (spender, limit): (&Spender, Credits),
        demands: &[Demand],
    ) -> Result<Result<Vec<Reservation>, OverLimit>, Unavailable> {
        let begun = Vec::from_iter(demands.iter().map(|_| holds.begin()));
        let attempt =
            |is_their_turn| try_reserve(holds, (spender, limit), demands, &begun, is_their_turn);
        let line = self.0.lock().entry(spender.clone()).or_default().clone();
        // Those in the line may be waiting for this purchase's own order to end.
        let parts = if line.try_lock().is_err()
            && let Some(parts) = attempt(false).await?
        {
            parts
        } else {
            let _turn = line.lock().await;
            loop {
                let released = holds.released.notified();
                if let Some(parts) = attempt(true).await? {
                    break parts;
                }
                _ = timeout(POLL, released).await;
            }
        };
        let reservation = |(credits, hold)| Reservation { credits, hold };
        Ok(parts.map(|parts| parts.into_iter().zip(begun).map(reservation).collect()))
    }
}

/// None if the demands must wait.
async fn try_reserve(
    holds: &Arc<Holds>,
    (spender, limit): (&Spender, Credits),
    demands: &[Demand],
    begun: &[PurchaseHold],
    is_their_turn: bool,
) -> Result<Option<Result<Vec<Credits>, OverLimit>>, Unavailable> {
    let names = Vec::from_iter(begun.iter().map(PurchaseHold::name));
    let spender = spender.clone();
    let demands = demands.to_vec();
    let reserve = move |db: &dyn Sql| {
        let nonces = Vec::from_iter(demands.iter().map(|it| it.nonce));
        let room = Room::read(db, &spender, limit, &nonces)?;
        if room.left < demands.iter().map(|it| it.least).sum() {
            return Ok(Some(Err(OverLimit { left: room.left })));
        }
        let Some(parts) = room.parts(&demands, is_their_turn) else { return Ok(None) };
        let (user, key_name) = (spender.user, Some(&*spender.key_name));
        let held = |(nonce, &credits)| Held { user, key_name, nonce, credits, id: None };
        holds::add(db, &names, nonces.into_iter().zip(&parts).map(held))?;
        Ok(Some(Ok(parts)))
    };
    holds.db.write_unflushed(reserve).await
}
