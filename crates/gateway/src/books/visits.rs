//! Which orders a purchase may have, when several requests make it at once or in turn.
//!
//! Requests share a purchase through an `Idempotency-Key` or a body, and the judge pays only its first claim. Left to
//! themselves they could have a long answer streamed by one server, and a short one claimed by another. The reader would
//! pay for the short one, and the first server would hold its unpaid run against the payer, and so against all its keys.
//! So [`admit`] holds every order to three rules, in the transaction that records it:
//!
//! 1. The orders that stand are for one answer, on the same terms.
//! 2. They go to one server at a time, which makes the answer once for all of them.
//! 3. None ends before the last token that any try may have streamed.

use tollgate_protocol::{AnswerId, PartyKey};

use super::rows::{last_of_purchase, signed};
use super::{GatewayId, Result, Row, Sql, leases, params};
use crate::buyer::{Intent, Unrecorded};

/// The most tries that follow one sale. Others wait for its claim.
const MOST_FOLLOWERS: usize = 64;

/// An answer that has been ordered for the purchase, with the visit of another try at it, if there is one.
struct Earlier {
    id: AnswerId,
    is_claimed: bool,
    /// Whether it was first ordered for a request with another body. An earlier release did not say.
    is_of_other_request: bool,
    visit: Option<Visit>,
}

/// One try's latest order.
struct Visit {
    server: PartyKey,
    terms: [u8; 32],
    gateway: GatewayId,
    has_expired: bool,
    is_over: bool,
    tokens: u32,
}

/// Notes the visit that `intent` begins, if the rules allow its order. Gives the most tokens that other tries may have
/// streamed, before which it must permit no end either. The caller must record the order in the same job.
pub fn admit(
    db: &dyn Sql,
    gateway: GatewayId,
    intent: &Intent,
    request_hash: Option<[u8; 32]>,
) -> Result<Result<u32, Unrecorded>> {
    let earlier = earlier(db, intent, request_hash)?;
    let mut living = vec![gateway];
    let mut servers = Vec::new();
    let mut sent = 0;
    let mut has_other_terms = false;
    for Earlier { id, is_claimed, is_of_other_request, visit } in &earlier {
        let is_same_answer = *id == intent.id;
        if !is_same_answer && (*is_claimed || *is_of_other_request) {
            return Ok(Err(Unrecorded::Contested));
        }
        // A restore of the judge may have undone the claim, and then the answer must be ordered again.
        let Some(visit) = visit.as_ref().filter(|_| !is_claimed) else { continue };
        let is_like = is_same_answer && visit.terms == intent.terms;
        sent = sent.max(if is_same_answer { visit.tokens } else { 0 });
        has_other_terms |= is_same_answer && !is_like && !visit.has_expired;
        if visit.is_over || visit.has_expired {
            continue;
        }
        if living.contains(&visit.gateway) || leases::is_alive(db, visit.gateway)? {
            living.push(visit.gateway);
            servers.push(is_like.then_some(visit.server));
        }
    }
    if servers.contains(&None) || servers.len() >= MOST_FOLLOWERS {
        return Ok(Err(Unrecorded::UnderWay(None)));
    }
    if has_other_terms {
        return Ok(Err(Unrecorded::Contested));
    }
    if !servers.is_empty() && !servers.contains(&Some(intent.server)) {
        return Ok(Err(Unrecorded::UnderWay(servers[0])));
    }
    if intent.limit < sent {
        return Ok(Err(Unrecorded::TooShort(sent)));
    }
    if !earlier.is_empty() {
        // The new row says all that these do, so a client that retries for ever adds none.
        let delete = "DELETE FROM visits WHERE id = ?1 AND is_over AND tokens = 0";
        db.execute(delete, params![intent.id.0])?;
    }
    let Intent { id, attempt, server, terms, expires_at, .. } = *intent;
    db.execute(
        "INSERT INTO visits (id, attempt, gateway, server, terms, expires_at) VALUES (?1, ?2, ?3, ?4, ?5, ?6)
         ON CONFLICT (id, attempt) DO UPDATE SET server = ?4, expires_at = ?6, is_over = false",
        params![id.0, attempt, gateway, server.0, terms, signed(expires_at.0)],
    )?;
    Ok(Ok(sent))
}

fn earlier(db: &dyn Sql, intent: &Intent, request_hash: Option<[u8; 32]>) -> Result<Vec<Earlier>> {
    let select = "SELECT purchases.id, serial IS NOT NULL, coalesce(hash != ?3, false),
            visits.server, terms, gateway, visits.expires_at <= ?5, is_over, tokens
        FROM purchases LEFT JOIN requests ON requests.id = purchases.id
            LEFT JOIN visits ON visits.id = purchases.id AND attempt != ?4
        WHERE purchases.id BETWEEN ?1 AND ?2 AND NOT is_withdrawn";
    let read = |row: &Row| {
        let read_visit = |server| -> Result<_> {
            Ok(Visit {
                server: PartyKey(server),
                terms: row.get(4)?,
                gateway: row.get(5)?,
                has_expired: row.get(6)?,
                is_over: row.get(7)?,
                tokens: row.get(8)?,
            })
        };
        Ok(Earlier {
            id: AnswerId(row.get(0)?),
            is_claimed: row.get(1)?,
            is_of_other_request: row.get(2)?,
            visit: row.get::<Option<_>>(3)?.map(read_visit).transpose()?,
        })
    };
    let Intent { id, attempt, made_at, .. } = *intent;
    let values =
        params![id.purchase(), last_of_purchase(id), request_hash, attempt, signed(made_at.0)];
    db.rows(select, values, read)
}

/// A try is about to stream the first so many `tokens` of answer `id`.
pub fn note_tokens(db: &dyn Sql, id: AnswerId, attempt: [u8; 16], tokens: u32) -> Result<()> {
    let update = "UPDATE visits SET tokens = ?3 WHERE id = ?1 AND attempt = ?2 AND tokens < ?3";
    db.execute(update, params![id.0, attempt, tokens])
}

/// A try has left its server with no receipt. If that server `has_failed`, no try is held to it any more. A client's
/// retries could otherwise keep each other at a server that hangs.
pub fn end(db: &dyn Sql, intent: &Intent, has_failed: bool) -> Result<()> {
    let update =
        "UPDATE visits SET is_over = true WHERE id = ?1 AND server = ?2 AND (attempt = ?3 OR ?4)";
    db.execute(update, params![intent.id.0, intent.server.0, intent.attempt, has_failed])
}

/// Forgets the visits of the answers that have no order open.
pub fn prune(db: &dyn Sql) -> Result<()> {
    let delete = "DELETE FROM visits WHERE NOT EXISTS (
        SELECT 1 FROM purchases WHERE purchases.id = visits.id AND serial IS NULL AND NOT is_withdrawn)";
    db.execute(delete, params![])
}
