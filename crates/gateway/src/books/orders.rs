//! The one transaction that decides whether an order may be signed, and records it.

use tollgate_protocol::Credits;

use super::limits::Room;
use super::rows::{self, Order, Origin};
use super::{GatewayId, Result, Sql, balances, customers, holds, visits};
use crate::buyer::{Denial, Intent, Unrecorded};

/// How long after an order the judge is first asked about it, if its purchase has not ended.
pub(super) const FIRST_LOOK_S: i64 = 10;

/// What must hold for an order to be recorded.
#[derive(Clone, Default)]
pub struct Backing {
    /// The customer's key with this hash has not been revoked at any gateway, and has not expired.
    pub customer: Option<[u8; 32]>,
    /// It cannot take its API key past this.
    pub limit: Option<Credits>,
    /// These holds, which were made together with those of other choices, still stand.
    pub with_others: Vec<i64>,
    /// The line for a balance that it has skipped holds no more than this.
    pub most_in_line: Option<Credits>,
}

/// Records an order that has its backing, and that its purchase [admits](visits::admit). It may be signed once that is
/// flushed. Gives the most tokens that other tries may have streamed.
pub fn record(
    db: &dyn Sql,
    gateway: GatewayId,
    (order, intent): (Order, Intent),
    origin: &Origin,
    Backing { customer, limit, with_others, most_in_line }: Backing,
) -> Result<Result<u32, Unrecorded>> {
    if let Some(hash) = customer
        && customers::find(db, hash)?.is_none()
    {
        return Ok(Err(Unrecorded::Denied(Denial::Unknown)));
    }
    if holds::is_kept_for_another(db, order.nonce, order.id)? {
        return Ok(Err(Unrecorded::Contested));
    }
    if holds::has_any_lapsed(db, &with_others)? {
        return Ok(Err(Unrecorded::Lapsed));
    }
    if let Some(most) = most_in_line
        && balances::total(db, origin.spender.user)? > most
    {
        return Ok(Err(Unrecorded::Lapsed));
    }
    if let Some(limit) = limit
        && Room::read(db, &origin.spender, limit, &[order.nonce])?.free < order.most
    {
        return Ok(Err(Unrecorded::OverLimit));
    }
    let admitted = visits::admit(db, gateway, &intent, origin.request_hash)?;
    if admitted.is_ok() {
        rows::add(db, order.id, origin, db.now_s() + FIRST_LOOK_S)?;
        with_others.into_iter().try_for_each(|name| holds::note_order(db, name))?;
        rows::reserve(db, &order)?;
    }
    Ok(admitted)
}
