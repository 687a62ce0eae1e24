//! Sharing what is left of a key's limit among its requests.
//!
//! The rows enforce a limit: no order is recorded that could pass it. A [`Reservation`] only keeps a request's
//! part until then, so that requests wait their turn, and the choices of one are ordered all or none.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rusqlite::Connection;
use tokio::sync::Notify;
use tokio::time::timeout;
use tollgate_protocol::Credits;

use super::database::{Database, Unavailable};
use super::rows::{self, Nonce, Spender};

/// Nothing wakes a request when another gateway's order ends.
const POLL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Limits {
    /// What each spender's requests have set aside, beyond what their rows reserve.
    unrecorded: Mutex<BTreeMap<Spender, Credits>>,
    /// Where each spender's requests wait for a part of its limit.
    lines: Mutex<BTreeMap<Spender, Arc<tokio::sync::Mutex<()>>>>,
    released: Notify,
}

/// A part of a spending limit that one request may use.
pub struct Reservation {
    limits: Arc<Limits>,
    spender: Spender,
    pub credits: Credits,
    /// The part of those that no row covers.
    unrecorded: Mutex<Credits>,
}

/// A key's limit does not cover a request.
pub struct OverLimit {
    pub left: Credits,
}

/// What a limit has room for.
pub struct Room {
    /// What has not been spent.
    pub left: Credits,
    /// The part of that which other purchases' open orders cannot take.
    pub free: Credits,
    /// What the purchases that ask have reserved already, in earlier tries.
    own: Credits,
}

impl Room {
    /// For the purchases with these `nonces`.
    pub fn read(
        db: &Connection,
        spender: &Spender,
        limit: Credits,
        nonces: &[Nonce],
    ) -> rusqlite::Result<Self> {
        let left = limit - rows::spent(db, spender)?.min(limit);
        let mut room = Self { left, free: left, own: Credits::ZERO };
        for (nonce, credits) in rows::reserved(db, spender)? {
            match nonce.is_some_and(|it| nonces.contains(&it)) {
                true => room.own += credits.min(left - room.own),
                false => room.free -= credits.min(room.free),
            }
        }
        Ok(room)
    }
}

impl Limits {
    /// Sets aside as much of `wanted` as it can, or else all that is left of `limit` if that covers `least`.
    /// It waits its turn while purchases other than those with these `nonces` have reserved too much.
    pub async fn reserve(
        self: &Arc<Self>,
        db: &Database,
        (spender, limit): (&Spender, Credits),
        nonces: &[Nonce],
        least: Credits,
        wanted: RangeInclusive<Credits>,
    ) -> Result<Result<Reservation, OverLimit>, Unavailable> {
        let (enough, most) = wanted.into_inner();
        let try_reserve = |is_its_turn: bool| {
            let limits = self.clone();
            let spender = spender.clone();
            let nonces = nonces.to_vec();
            // On the database's thread, so that no order is recorded between the two reads.
            db.read(move |db| {
                let Room { left, free, own } = Room::read(db, &spender, limit, &nonces)?;
                let held = limits.unrecorded.lock().get(&spender).copied().unwrap_or_default();
                let unheld = if is_its_turn { free - held.min(free) } else { Credits::ZERO };
                let free = unheld.max(own.min(free));
                if left < least {
                    return Ok(Some(Err(OverLimit { left })));
                }
                Ok((free >= enough.min(left)).then(|| Ok(limits.hold(spender, most.min(free)))))
            })
        };
        let line = self.lines.lock().entry(spender.clone()).or_default().clone();
        // Those in the line may be waiting for this purchase's own order to end.
        if line.try_lock().is_err()
            && let Some(outcome) = try_reserve(false).await?
        {
            return Ok(outcome);
        }
        let _turn = line.lock().await;
        loop {
            let released = self.released.notified();
            if let Some(outcome) = try_reserve(true).await? {
                return Ok(outcome);
            }
            _ = timeout(POLL, released).await;
        }
    }

    /// Some of a limit may have come free.
    pub fn handle_release(&self) {
        self.released.notify_waiters();
    }

    fn hold(self: Arc<Self>, spender: Spender, credits: Credits) -> Reservation {
        let reservation =
            Reservation { limits: self, spender, credits, unrecorded: Mutex::default() };
        reservation.set_recorded(Credits::ZERO);
        reservation
    }
}

impl Reservation {
    /// Makes so many of its credits a reservation of their own. Nothing may have been ordered yet.
    pub fn split_off(&mut self, credits: Credits) -> Self {
        let part = self.limits.clone().hold(self.spender.clone(), credits);
        self.credits -= credits;
        self.set_recorded(Credits::ZERO);
        part
    }

    /// A row now covers so many of its credits.
    pub fn set_recorded(&self, recorded: Credits) {
        let rest = self.credits - recorded.min(self.credits);
        let mut all = self.limits.unrecorded.lock();
        let before = std::mem::replace(&mut *self.unrecorded.lock(), rest);
        let held = all.remove(&self.spender).unwrap_or_default() - before + rest;
        all.extend((held > Credits::ZERO).then(|| (self.spender.clone(), held)));
        if rest < before {
            self.limits.handle_release();
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_recorded(self.credits);
    }
}
