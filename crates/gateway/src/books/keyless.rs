//! Which purchase a request with no `Idempotency-Key` gets, and which request may send each answer.
//!
//! Requests are *alike* if they have the same API key and body. Nothing tells a retry from a wish for a second sample,
//! and nothing needs to: a sample that nobody has seen is as good as a new one.
//!
//! | The request | Its purchase, in order of preference |
//! |---|---|
//! | Any | One that a like request has let go of, and whose answer no client can have seen |
//! | A marked retry whose text is fixed | The latest that has been sent for a like request |
//! | A marked retry whose text is fixed | That of the only earlier try which is still under way, if nothing has been sent |
//! | Any | A new one, once no purchase that may be its own can still come free |
//!
//! [`send`] alone keeps a sample from reaching two calls. It lets one request send each answer, and is flushed before the
//! first byte. So [`take`] may be wrong about who holds a purchase, as when a paused gateway looks dead. Two requests
//! then race to send, and the loser needs another purchase.

use std::time::Duration;

use super::{GatewayId, Nonce, Result, Row, Sql, leases, params};

/// A hash of a request's body and its API key's name, keyed by its user's secret.
pub type Fingerprint = [u8; 32];

/// How long an answer that nobody has seen waits for a like request.
pub const OFFERED_FOR_S: i64 = 90 * 60;
/// How long a marked retry can have a fixed text again. OpenAI's SDKs wait ten minutes for a response.
pub const REPEATED_FOR_S: i64 = 15 * 60;
/// A gateway renews its lease every second while its requests hold purchases. After this long it is dead or paused.
const SILENT_AFTER_S: i64 = 3;
/// How long a request waits for a living peer to find out that the client of a like request has left.
const PEER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a request waits for a peer to say whether it has sent the sample that it has marked as sent.
const DOUBT_PATIENCE: Duration = Duration::from_secs(30);
/// How long a retry waits for earlier tries to end, or for a closed stream to be claimed. OpenAI's SDKs give up then.
const CLOSING_PATIENCE: Duration = Duration::from_secs(600);
/// The most purchases that one request asks the judge about, or waits for.
const MOST_CONSIDERED: u32 = 64;
/// The `gateway` of a purchase that no request holds.
const NOBODY: GatewayId = 0;
/// The gateway of any request that holds a row's purchase, or else [`NOBODY`].
const ANY_HOLDER: &str = "coalesce((SELECT max(gateway) FROM keyless_holders WHERE keyless_holders.nonce = keyless.nonce), 0)";

/// One choice of a request with no `Idempotency-Key`.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    /// What like requests have too.
    pub fingerprint: Fingerprint,
    /// Where it has arrived.
    pub gateway: GatewayId,
    /// Random. It tells this request from all others.
    pub token: i64,
    /// How many tries came before it, if its client says. A request with a count above 0 is a *marked* retry.
    pub retry_count: Option<u32>,
    /// Whether a seed or a temperature of 0 fixes its text.
    pub is_text_fixed: bool,
    /// Whether its response is streamed.
    pub is_stream: bool,
}

impl Request {
    /// Whether it should buy another answer once a like request has sent its own. An SDK's try should be refused
    /// instead. The winner may be its own retry, and otherwise its SDK makes one.
    pub fn may_buy_after_lost_race(&self) -> bool {
        self.retry_count.is_none()
    }

    fn may_repeat(&self) -> bool {
        self.is_text_fixed && self.retry_count > Some(0)
    }
}

/// What a request has done so far to find its purchase.
#[derive(Clone, Debug, Default)]
pub struct Search {
    /// Whether it has asked the judge about the free purchases.
    pub has_asked: bool,
    /// What it waits for, once it has begun to wait.
    pub awaited: Option<Awaited>,
    /// How long it has searched.
    pub elapsed: Duration,
}

/// The purchases that like requests held at other gateways when a request came.
#[derive(Clone, Debug)]
pub struct Awaited {
    nonces: Vec<Nonce>,
    since_s: i64,
    /// How long the request had searched when it last found that a peer may be paused.
    doubted_for: Duration,
}

/// A request's hold on its purchase. It must be [released](release).
#[derive(Clone, Copy, Debug)]
pub struct Tenure {
    /// The request.
    pub request: Request,
    /// The purchase.
    pub nonce: Nonce,
    /// Whether an earlier request has had it.
    pub is_resumed: bool,
    /// Whether an earlier request has streamed it, and may have ended it early.
    pub may_be_cut_short: bool,
    /// See [`note_stuck`].
    pub is_stuck: bool,
}

/// What [`take`] has come to.
#[derive(Clone, Debug)]
pub enum Finding<T = Tenure> {
    /// The request holds this purchase.
    Taken(T),
    /// Several are free. The request should [note](note_standing) which of these are paid for, and come again.
    AskJudge(Vec<Nonce>),
    /// Like requests hold these, and their clients may just have left. The request should come again in a moment.
    Wait(Awaited),
    /// It has waited in vain for a sample that may be its own. It should be refused, since a new one could be a second payment.
    InDoubt,
}

impl Finding {
    /// The same, with what `wrap` makes of its tenure.
    pub fn map<T>(self, wrap: impl FnOnce(Tenure) -> T) -> Finding<T> {
        match self {
            Self::Taken(tenure) => Finding::Taken(wrap(tenure)),
            Self::AskJudge(nonces) => Finding::AskJudge(nonces),
            Self::Wait(awaited) => Finding::Wait(awaited),
            Self::InDoubt => Finding::InDoubt,
        }
    }
}

/// How likely a purchase is to be paid for. A request takes the likeliest, or its user could pay for two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// No server is known to be at work on it.
    Failed = 0,
    /// It is being bought.
    Open = 1,
    /// The judge has a claim.
    Paid = 2,
}

/// Why a response may not be sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Unsendable {
    /// Other requests have sent the answers at these places among its choices.
    Taken(Vec<usize>),
    /// The books have gone back or been replaced, so nothing shows whether another request has sent its sample.
    Forgotten,
}

/// Finds the purchase for `request`. A new one gets `new_nonce`.
pub fn take(db: &dyn Sql, request: &Request, search: &Search, new_nonce: Nonce) -> Result<Finding> {
    let Holders { living: holders, in_doubt } = holders(db, request, search)?;
    let repeatable = repeatable(db, request)?;
    let overtaken = overtaken(db, request, search, &holders)?;
    let free = free_purchases(db, request, repeatable.is_some() || overtaken.is_some())?;
    if let Some(&(best, is_paid)) = free.first() {
        if !is_paid && free.len() > 1 && !search.has_asked {
            return due_for_asking(db, request).map(Finding::AskJudge);
        }
        return hold(db, request, best);
    }
    if let Some(nonce) = repeatable {
        return hold(db, request, nonce);
    }
    let mut awaited = awaited(db, request, search, &holders)?;
    if let Some(nonce) = awaited_sample(db, request, search, awaited.since_s, in_doubt)? {
        if search.elapsed >= DOUBT_PATIENCE {
            return Ok(Finding::InDoubt);
        }
        awaited.nonces.push(nonce);
    }
    if !awaited.nonces.is_empty() {
        return Ok(Finding::Wait(awaited));
    }
    match overtaken {
        Some(Overtaken::Only(nonce)) => return hold(db, request, nonce),
        Some(Overtaken::Unknown) => return Ok(Finding::Wait(awaited)),
        None => {}
    }
    db.execute(
        "INSERT INTO keyless (nonce, fingerprint, touched_s, gateway, maker, standing) VALUES (?1, ?2, ?3, ?4, ?5, ?6)",
        params![new_nonce, request.fingerprint, db.now_s(), NOBODY, request.token, Standing::Open as i64],
    )?;
    hold(db, request, new_nonce)
}

/// Where like requests hold purchases.
#[derive(Default)]
struct Holders {
    /// Each such gateway that is heard from, with the time of its lease.
    living: Vec<(GatewayId, i64)>,
    /// The samples that other gateways have marked as sent, and are not known to have written any byte of. A gateway that
    /// was only paused, or cut off from the books, takes that mark back if its client had left.
    in_doubt: Vec<Nonce>,
}

/// Also frees the purchases of silent gateways, but for those in doubt.
fn holders(db: &dyn Sql, request: &Request, search: &Search) -> Result<Holders> {
    let next = "SELECT gateway FROM keyless WHERE fingerprint = ?1 AND gateway > ?2 ORDER BY gateway LIMIT 1";
    let lease = "SELECT renewed_s FROM gateways WHERE gateway = ?1";
    let marked = "SELECT nonce FROM keyless JOIN keyless_holders USING (nonce)
        WHERE fingerprint = ?1 AND keyless.gateway = ?2 AND sendings < 2 AND is_sending ORDER BY nonce LIMIT ?3";
    leases::renew_often(db, request.gateway)?;
    let mut holders = Holders::default();
    let mut seen = vec![NOBODY];
    let mut last = GatewayId::MIN;
    while let Some(gateway) = db.row(next, params![request.fingerprint, last], first)? {
        last = gateway;
        if seen.contains(&gateway) {
            continue;
        }
        seen.push(gateway);
        let renewed_s = db.row(lease, params![gateway], first)?.unwrap_or(0);
        let silence_s = (db.now_s() - renewed_s).abs();
        let is_gone = gateway != request.gateway && leases::is_replaced(db, gateway)?;
        if gateway == request.gateway || silence_s < SILENT_AFTER_S && !is_gone {
            holders.living.push((gateway, renewed_s));
            continue;
        }
        let may_wake = !is_gone && silence_s < REPEATED_FOR_S && search.elapsed < DOUBT_PATIENCE;
        evict(db, request.fingerprint, gateway, may_wake)?;
        // Its purchases may have passed to holders at a gateway that has not been looked at.
        last = GatewayId::MIN;
    }
    if request.retry_count != Some(0) {
        for peer in seen.into_iter().filter(|it| ![NOBODY, request.gateway].contains(it)) {
            let values = params![request.fingerprint, peer, MOST_CONSIDERED];
            holders.in_doubt.extend(db.rows(marked, values, first::<Nonce>)?);
        }
    }
    Ok(holders)
}

/// Ends the holds of a silent gateway's requests. One that `may_wake` keeps the samples that it was about to send.
fn evict(db: &dyn Sql, fingerprint: Fingerprint, gateway: GatewayId, may_wake: bool) -> Result<()> {
    let delete = "DELETE FROM keyless_holders WHERE gateway = ?2 AND NOT (?3 AND is_sending)
        AND nonce IN (SELECT nonce FROM keyless WHERE fingerprint = ?1 AND gateway = ?2)";
    db.execute(delete, params![fingerprint, gateway, may_wake])?;
    let update = format!(
        "UPDATE keyless SET gateway = {ANY_HOLDER} WHERE fingerprint = ?1 AND gateway = ?2"
    );
    db.execute(&update, params![fingerprint, gateway])
}

/// The best two that nobody holds and no client can have seen, each with whether it is paid for.
///
/// A marked retry that `has_other_hope` leaves those of clients that do not mark their retries. None of those is its
/// own, and such a client could only buy anew. For the same reason, each kind of client prefers those of its own kind.
fn free_purchases(
    db: &dyn Sql,
    request: &Request,
    has_other_hope: bool,
) -> Result<Vec<(Nonce, bool)>> {
    db.rows(
        "SELECT nonce, standing = ?5 FROM keyless
         WHERE fingerprint = ?1 AND gateway = ?2 AND sendings = 0 AND touched_s > ?3 AND NOT (is_closed AND ?4)
             AND NOT (retry_count IS NULL AND ?6)
         ORDER BY (retry_count IS NULL) = ?7 DESC, standing DESC, touched_s DESC LIMIT 2",
        params![request.fingerprint, NOBODY, db.now_s() - OFFERED_FOR_S, request.is_stream, Standing::Paid as i64, has_other_hope, request.retry_count.is_none()],
        |row| Ok((row.get(0)?, row.get(1)?)),
    )
}

/// The free purchases that the judge has not been asked about this second. So a crowd of retries shares its reads.
fn due_for_asking(db: &dyn Sql, request: &Request) -> Result<Vec<Nonce>> {
    db.rows(
        "UPDATE keyless SET asked_s = ?3 WHERE nonce IN (
             SELECT nonce FROM keyless WHERE fingerprint = ?1 AND gateway = ?2 AND sendings = 0 AND asked_s != ?3
             ORDER BY asked_s LIMIT ?4
         ) RETURNING nonce",
        params![request.fingerprint, NOBODY, db.now_s(), MOST_CONSIDERED],
        first,
    )
}

/// The sent purchase that a marked retry of a fixed text may have again. A closed stream's is left out for as
/// long as it is being bought, since it may yet be claimed short.
fn repeatable(db: &dyn Sql, request: &Request) -> Result<Option<Nonce>> {
    if !request.may_repeat() {
        return Ok(None);
    }
    db.row(
        "SELECT nonce FROM keyless WHERE fingerprint = ?1 AND touched_s > ?2 AND sendings > 0
         AND (is_whole OR NOT is_closed OR gateway = ?3) ORDER BY touched_s DESC LIMIT 1",
        params![request.fingerprint, db.now_s() - REPEATED_FOR_S, NOBODY],
        first,
    )
}

/// A retry can overtake its client's close, which only the gateway with that connection can see. So a request that may be
/// a retry waits for the like purchases that other gateways held when it came. One that may repeat also waits
/// for a closed stream, whose answer may turn out whole.
fn awaited(
    db: &dyn Sql,
    request: &Request,
    search: &Search,
    holders: &[(GatewayId, i64)],
) -> Result<Awaited> {
    let held = "SELECT nonce FROM keyless WHERE fingerprint = ?1 AND gateway = ?2 ORDER BY sendings LIMIT ?3";
    let since_s = search.awaited.as_ref().map_or(db.now_s(), |it| it.since_s);
    // A peer that wakes needs a moment to find that its client has left.
    let is_peer_late = search.elapsed < DOUBT_PATIENCE
        && holders.iter().any(|it| it.0 != request.gateway && db.now_s() - it.1 > 1);
    let doubted_for = match is_peer_late {
        true => search.elapsed,
        false => search.awaited.as_ref().map_or(Duration::ZERO, |it| it.doubted_for),
    };
    let mut nonces = Vec::new();
    for &(gateway, renewed_s) in holders {
        // Only a renewal from after the patience shows that the peer has had that time. Without one it will soon
        // count as dead, which frees its purchases.
        let has_had_time = renewed_s > since_s + PEER_PATIENCE.as_secs() as i64;
        let silence_s = if has_had_time { 0 } else { SILENT_AFTER_S as u64 };
        let is_patient =
            search.elapsed < PEER_PATIENCE + doubted_for + Duration::from_secs(silence_s);
        if is_patient && gateway != request.gateway && request.retry_count != Some(0) {
            nonces.extend(db.rows(
                held,
                params![request.fingerprint, gateway, MOST_CONSIDERED],
                first::<Nonce>,
            )?);
        }
    }
    if request.may_repeat() && search.elapsed < CLOSING_PATIENCE {
        let closing = "SELECT nonce FROM keyless WHERE fingerprint = ?1 AND gateway = ?2 AND sendings > 0 AND is_closed LIMIT 1";
        for &(gateway, _) in holders {
            nonces.extend(db.row(
                closing,
                params![request.fingerprint, gateway],
                first::<Nonce>,
            )?);
        }
    }
    nonces.retain(|nonce| search.awaited.as_ref().is_none_or(|it| it.nonces.contains(nonce)));
    Ok(Awaited { nonces, since_s, doubted_for })
}

/// The sample `in_doubt` that a request must wait for, if any.
///
/// Any unseen sample serves any like request. So it is enough that one request waits for each, and a paused gateway does not
/// stop all the calls with one body. The others wait only until they have seen that its waiter is still there.
fn awaited_sample(
    db: &dyn Sql,
    request: &Request,
    search: &Search,
    since_s: i64,
    mut in_doubt: Vec<Nonce>,
) -> Result<Option<Nonce>> {
    let wait = "UPDATE keyless_holders SET waiter = ?2, waited_s = ?3
        WHERE nonce = ?1 AND is_sending AND (waiter = ?2 OR abs(?3 - waited_s) > 1) RETURNING 1";
    let unconfirmed =
        "SELECT 1 FROM keyless_holders WHERE nonce = ?1 AND is_sending AND waited_s <= ?2";
    in_doubt.retain(|nonce| search.awaited.as_ref().is_none_or(|it| it.nonces.contains(nonce)));
    for &nonce in &in_doubt {
        if db.exists(wait, params![nonce, request.token, db.now_s()])? {
            return Ok(Some(nonce));
        }
    }
    for nonce in in_doubt {
        // The waiter may be an earlier try of a marked retry, whose connection a proxy keeps open.
        if request.retry_count > Some(0) || db.exists(unconfirmed, params![nonce, since_s + 1])? {
            return Ok(Some(nonce));
        }
    }
    Ok(None)
}

/// The try that a marked retry may have overtaken, as when a proxy keeps a connection open after its client has given up.
enum Overtaken {
    /// It can only be the one with this purchase, whose fixed text both may send. The retry should join it.
    Only(Nonce),
    /// Nothing tells it from a call that still has its client, and only one request may send a sample. So the retry
    /// should wait until a purchase comes free, or all that were under way when it came have been sent.
    Unknown,
}

/// Calls swap their purchases, so those of tries with a higher count may come free for it too.
fn overtaken(
    db: &dyn Sql,
    request: &Request,
    search: &Search,
    holders: &[(GatewayId, i64)],
) -> Result<Option<Overtaken>> {
    let Some(count @ 1..) = request.retry_count else { return Ok(None) };
    let oldest = "SELECT touched_s, retry_count, nonce FROM keyless
        WHERE fingerprint = ?1 AND gateway = ?2 AND sendings = 0 AND retry_count IS NOT NULL ORDER BY touched_s LIMIT 2";
    let mut unsent: Vec<(i64, u32, Nonce)> = Vec::new();
    for &(gateway, _) in holders {
        let read = |row: &Row| Ok((row.get(0)?, row.get(1)?, row.get(2)?));
        unsent.extend(db.rows(oldest, params![request.fingerprint, gateway], read)?);
    }
    if let [(_, earlier, nonce)] = unsent[..]
        && earlier < count
        && request.is_text_fixed
    {
        return Ok(Some(Overtaken::Only(nonce)));
    }
    let Some(&(oldest_s, ..)) = unsent.iter().min().filter(|_| search.elapsed < CLOSING_PATIENCE)
    else {
        return Ok(None);
    };
    // A later retry that has taken a free purchase may have left its own behind, in place of this one's.
    let swapped = "SELECT 1 FROM keyless
        WHERE fingerprint = ?1 AND touched_s >= ?2 AND retry_count > 0 AND maker IS NULL LIMIT 1";
    let since_s = search.awaited.as_ref().map_or(db.now_s(), |it| it.since_s);
    let must_wait =
        oldest_s <= since_s || db.exists(swapped, params![request.fingerprint, oldest_s])?;
    Ok(must_wait.then_some(Overtaken::Unknown))
}

fn hold(db: &dyn Sql, request: &Request, nonce: Nonce) -> Result<Finding> {
    db.execute(
        "INSERT INTO keyless_holders (nonce, token, gateway) VALUES (?1, ?2, ?3) ON CONFLICT (nonce, token) DO NOTHING",
        params![nonce, request.token, request.gateway],
    )?;
    let tenure = db.row(
        "UPDATE keyless SET touched_s = CASE WHEN gateway = ?5 THEN ?2 ELSE touched_s END, gateway = ?3, retry_count = ?4,
             maker = CASE WHEN maker = ?6 THEN maker END, is_closed = is_closed AND (gateway != ?5 OR sendings = 0)
         WHERE nonce = ?1 RETURNING maker IS NULL, sendings > 0 AND NOT is_whole, is_stuck",
        params![nonce, db.now_s(), request.gateway, request.retry_count, NOBODY, request.token],
        |row| {
            Ok(Tenure {
                request: *request,
                nonce,
                is_resumed: row.get(0)?,
                may_be_cut_short: request.is_stream && row.get::<bool>(1)?,
                is_stuck: row.get(2)?,
            })
        },
    )?;
    Ok(Finding::Taken(tenure.expect("this transaction has just found the row")))
}

/// Lets go of whatever [`take`] has given to a `request` that was told that it had failed.
pub fn undo_take(db: &dyn Sql, request: &Request) -> Result<()> {
    let taken = "SELECT nonce FROM keyless JOIN keyless_holders USING (nonce) WHERE fingerprint = ?1 AND token = ?2";
    let nonce = db.row(taken, params![request.fingerprint, request.token], first)?;
    nonce.map_or(Ok(()), |nonce| let_go(db, nonce, request.token))
}

/// Marks all the choices of one response as sent, or none. The caller must have this flushed before it writes any byte
/// of the answers.
pub fn send(db: &dyn Sql, tenures: &[Tenure]) -> Result<Result<(), Unsendable>> {
    let may_send = "SELECT coalesce(sender = ?2, sendings = 0 OR ?3) FROM keyless WHERE nonce = ?1";
    let mut lost = Vec::new();
    for (place, Tenure { request, nonce, .. }) in tenures.iter().enumerate() {
        if request.may_repeat() {
            continue;
        }
        match db.row(may_send, params![nonce, request.token, request.is_text_fixed], first)? {
            Some(true) => {}
            Some(false) => lost.push(place),
            // Every like request gets this text in any case.
            None if request.is_text_fixed => {}
            None => return Ok(Err(Unsendable::Forgotten)),
        }
    }
    if !lost.is_empty() {
        return Ok(Err(Unsendable::Taken(lost)));
    }
    let mark =
        "UPDATE keyless SET sendings = sendings + 1, sender = coalesce(?2, sender), gateway = ?4,
        first_sender = CASE WHEN sendings = 0 THEN ?3 END WHERE nonce = ?1";
    // A request that was taken for dead holds its purchase again.
    let hold =
        "INSERT INTO keyless_holders (nonce, token, gateway, is_sending) VALUES (?1, ?2, ?3, ?4)
        ON CONFLICT (nonce, token) DO UPDATE SET is_sending = ?4";
    for Tenure { request, nonce, .. } in tenures {
        let sender = (!request.may_repeat()).then_some(request.token);
        db.execute(mark, params![nonce, sender, request.token, request.gateway])?;
        db.execute(hold, params![nonce, request.token, request.gateway, !request.may_repeat()])?;
    }
    Ok(Ok(()))
}

/// Some of the answer has been written to a client that was still there, so no like request need wait for it.
pub fn note_written(db: &dyn Sql, tenure: &Tenure) -> Result<()> {
    let update = "UPDATE keyless_holders SET is_sending = false WHERE nonce = ?1 AND token = ?2";
    db.execute(update, params![tenure.nonce, tenure.request.token])
}

/// Takes [`send`] back, since the client is known to have received none of the answer. It does nothing if the answer has
/// also gone out in another way.
pub fn unsend(db: &dyn Sql, tenure: &Tenure) -> Result<()> {
    let update = "UPDATE keyless SET sendings = 0, sender = NULL WHERE nonce = ?1 AND first_sender = ?2 AND sendings = 1";
    db.execute(update, params![tenure.nonce, tenure.request.token])
}

/// The answer `id` is about to be fetched or published. The request that made its purchase may still send it, but no
/// other call gets it. The caller must have this flushed first.
pub fn note_fetch(db: &dyn Sql, id: [u8; 32]) -> Result<()> {
    let purchase = "SELECT nonce FROM purchases WHERE id = ?1 AND nonce IS NOT NULL";
    let nonce = db.row(purchase, params![id], first)?;
    nonce.map_or(Ok(()), |nonce| note_fetch_of(db, nonce))
}

/// The same, for a purchase.
pub fn note_fetch_of(db: &dyn Sql, nonce: Nonce) -> Result<()> {
    // Two sendings are more than `unsend` takes back, and a later fetch then has nothing to write.
    let update = "UPDATE keyless SET sendings = 2, sender = coalesce(sender, maker) WHERE nonce = ?1 AND sendings < 2";
    db.execute(update, params![nonce])
}

/// The request has ended. A purchase that nobody has ordered is forgotten.
pub fn release(db: &dyn Sql, tenure: &Tenure, may_be_ordered: bool) -> Result<()> {
    if !may_be_ordered {
        let delete = "DELETE FROM keyless WHERE nonce = ?1 AND maker = ?2";
        db.execute(delete, params![tenure.nonce, tenure.request.token])?;
    }
    let_go(db, tenure.nonce, tenure.request.token)
}

/// It ends no other request's hold, even if it is repeated, or this one has been taken for dead.
fn let_go(db: &dyn Sql, nonce: Nonce, token: i64) -> Result<()> {
    db.execute(
        "DELETE FROM keyless_holders WHERE nonce = ?1 AND token = ?2",
        params![nonce, token],
    )?;
    let free = format!(
        "UPDATE keyless SET gateway = {ANY_HOLDER}, touched_s = CASE WHEN {ANY_HOLDER} = 0 THEN ?2 ELSE touched_s END
         WHERE nonce = ?1"
    );
    db.execute(&free, params![nonce, db.now_s()])
}

/// The request's client has closed its stream. Says whether the run may end, which it may not while another request
/// wants the whole answer. The request stops wanting it at once, so of two that close together, one ends the run.
pub fn close(db: &dyn Sql, tenure: &Tenure) -> Result<bool> {
    let leave = "UPDATE keyless_holders SET has_closed = true, is_sending = false WHERE nonce = ?1 AND token = ?2";
    db.execute(leave, params![tenure.nonce, tenure.request.token])?;
    let wanted = "SELECT 1 FROM keyless_holders WHERE nonce = ?1 AND NOT has_closed";
    if db.exists(wanted, params![tenure.nonce])? {
        return Ok(false);
    }
    db.execute("UPDATE keyless SET is_closed = true WHERE nonce = ?1", params![tenure.nonce])?;
    Ok(true)
}

/// What a try at the purchase has come to, or what the judge says of it. A claim is never taken back.
pub fn note_standing(db: &dyn Sql, nonce: Nonce, standing: Standing, is_whole: bool) -> Result<()> {
    let update = "UPDATE keyless SET standing = CASE WHEN standing = ?4 THEN ?4 ELSE ?2 END, is_whole = is_whole OR ?3
        WHERE nonce = ?1";
    db.execute(update, params![nonce, standing as i64, is_whole, Standing::Paid as i64])
}

/// The only servers that the purchase may use have answered a retry with a claim that the judge refused.
pub fn note_stuck(db: &dyn Sql, nonce: Nonce) -> Result<()> {
    db.execute("UPDATE keyless SET is_stuck = true WHERE nonce = ?1", params![nonce])
}

/// Offers a purchase to no more requests, by giving it a fingerprint that none has. Its row stays, since another
/// request that holds it may have an answer to send.
pub fn void(db: &dyn Sql, nonce: Nonce) -> Result<()> {
    db.execute("UPDATE keyless SET fingerprint = nonce WHERE nonce = ?1", params![nonce])
}

/// Adds a purchase of an earlier release, which kept no record of what it had sent. One that had no claim can have gone
/// out only in a stream.
pub fn import(
    db: &dyn Sql,
    fingerprint: Fingerprint,
    nonce: Nonce,
    may_be_claimed: bool,
) -> Result<()> {
    let insert = "INSERT INTO keyless (nonce, fingerprint, touched_s, gateway, sendings, standing, is_closed)
        VALUES (?1, ?2, ?3, ?4, CASE WHEN ?5 THEN 1 ELSE 0 END, ?6, NOT ?5) ON CONFLICT (nonce) DO NOTHING";
    db.execute(
        insert,
        params![nonce, fingerprint, db.now_s(), NOBODY, may_be_claimed, Standing::Open as i64],
    )
}

/// Forgets the purchases that no request can get any more. A held one stays for a day, since its gateway may be at work.
pub fn prune(db: &dyn Sql) -> Result<()> {
    let delete = "DELETE FROM keyless WHERE touched_s < ?1 AND (gateway = ?2 AND (sendings > 0 OR touched_s < ?3) OR touched_s < ?4)";
    let ago = |seconds| db.now_s() - seconds;
    db.execute(delete, params![ago(REPEATED_FOR_S), NOBODY, ago(OFFERED_FOR_S), ago(24 * 3600)])?;
    let orphans = "DELETE FROM keyless_holders
        WHERE NOT EXISTS (SELECT 1 FROM keyless WHERE keyless.nonce = keyless_holders.nonce)";
    db.execute(orphans, params![])
}

/// For books that have been restored or moved. Their original may have sent any of these answers since.
pub fn forget_all(db: &dyn Sql) -> Result<()> {
    db.execute("DELETE FROM keyless_holders", params![])?;
    db.execute("DELETE FROM keyless", params![])
}

/// How many purchases no request holds and no client can have seen.
pub fn unsent(db: &dyn Sql) -> Result<u32> {
    let count =
        "SELECT count(*) FROM keyless WHERE gateway = ?1 AND sendings = 0 AND fingerprint != nonce";
    Ok(db.row(count, params![NOBODY], first)?.unwrap_or(0))
}

fn first<T: rusqlite::types::FromSql>(row: &Row) -> Result<T> {
    row.get(0)
}
