//! The statements on the rows of purchases. The tables are in `schema.sql`.

use serde::Serialize;
use tollgate_protocol::{AnswerId, AnswerNo, Credits, LogTime, PartyKey};

use super::{Result, Row, Sql, params};

/// The most rows that one job looks at for pruning, so that it holds up no purchase.
const PRUNED_AT_ONCE: u32 = 1024;

/// What all the tries at one purchase share.
pub type Nonce = [u8; 16];

/// Whose usage something is: a user's API keys of one name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Spender {
    /// Who signs and pays.
    pub user: PartyKey,
    /// What its usage is recorded under.
    pub key_name: String,
}

/// The request that an order was for.
#[derive(Clone, Debug, Serialize)]
pub struct Origin {
    /// Who has sent it.
    #[serde(flatten)]
    pub spender: Spender,
    /// Its `x-request-id`.
    pub request_id: String,
    /// Seconds since 1970.
    pub created: i64,
    /// The name that it asked for.
    pub model: String,
    /// A secret hash of its number of choices and its stop strings. A row has none if requests of two shapes have
    /// ordered it, or an earlier release has.
    #[serde(skip)]
    pub shape: Option<[u8; 8]>,
    /// A secret hash of its route and body. It is written, and not read back.
    #[serde(skip)]
    pub request_hash: Option<[u8; 32]>,
}

/// An order that is about to be signed.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    /// Its answer.
    pub id: AnswerId,
    /// The first of its purchase.
    pub nonce: Nonce,
    /// The most that it can cost.
    pub most: Credits,
    /// From then on it cannot be claimed.
    pub expires_at: LogTime,
    /// The judge's epoch, or a later one than the order names.
    pub epoch: u64,
    /// Tells it from the other orders for its answer.
    pub tag: [u8; 8],
}

/// What the judge has of an answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Claim {
    pub id: AnswerId,
    #[serde(skip)]
    pub number: AnswerNo,
    pub server: PartyKey,
    pub prompt_tokens: u32,
    /// The part of those that was billed as cached.
    pub cached_tokens: u32,
    pub completion_tokens: u32,
    /// With that of an audit that was ordered.
    pub price: Credits,
    /// The part of that price which has not come back.
    #[serde(skip)]
    pub cost: Credits,
    pub refunded: bool,
    pub overturned: bool,
}

/// A row as it was before the judge was asked about it.
#[derive(Clone)]
pub struct Known {
    pub id: AnswerId,
    pub claim: Option<Claim>,
    pub news: Option<i64>,
}

/// One answer that a key has bought.
#[derive(Clone, Debug, Serialize)]
pub struct Answer {
    #[serde(flatten)]
    pub claim: Claim,
    #[serde(flatten)]
    pub origin: Origin,
}

/// Adds a row that reserves nothing, unless there is one. Either way the judge is asked about it by `look_at_s`.
pub fn add(db: &dyn Sql, id: AnswerId, origin: &Origin, look_at_s: i64) -> Result<()> {
    let Origin { spender: Spender { user, key_name }, request_id, created, model, shape, .. } =
        origin;
    if let Some(hash) = origin.request_hash {
        db.execute(
            "INSERT INTO requests VALUES (?1, ?2) ON CONFLICT (id) DO NOTHING",
            params![id.0, hash],
        )?;
    }
    let insert = "INSERT INTO purchases (id, user, key_name, request_id, created_s, model, look_at_s, shape)
        VALUES (?1, ?2, ?3, ?4, ?5, ?6, ?7, ?8)
        ON CONFLICT (id) DO UPDATE SET look_at_s = least(purchases.look_at_s, ?7),
            shape = CASE WHEN purchases.is_withdrawn OR purchases.shape = ?8 THEN ?8 END, is_withdrawn = false,
            is_closed = purchases.is_closed AND purchases.serial IS NOT NULL";
    let values = params![id.0, user.0, key_name, request_id, created, model, look_at_s, shape];
    db.execute(insert, values)
}

/// Has a row cover `order` as well as its earlier ones, which stand until they expire.
pub fn reserve(db: &dyn Sql, order: &Order) -> Result<()> {
    let update = "UPDATE purchases SET nonce = ?1, reserved = greatest(reserved, ?2),
            epoch = greatest(epoch, ?6), expires_at = greatest(expires_at, ?3),
            ordered_s = CASE WHEN cost = 0 THEN ?7 ELSE ordered_s END,
            only_order = CASE WHEN nonce IS NULL AND reserved = 0 THEN ?4 END
        WHERE id = ?5";
    let Order { id, nonce, most, expires_at, epoch, tag } = order;
    db.execute(
        update,
        params![nonce, signed(most.0), signed(expires_at.0), tag, id.0, signed(*epoch), db.now_s()],
    )
}

/// Frees what `order` has reserved, unless its row covers another too.
pub fn withdraw(db: &dyn Sql, order: &Order) -> Result<()> {
    let update = "UPDATE purchases SET nonce = NULL, reserved = 0, is_withdrawn = true
        WHERE id = ?1 AND only_order = ?2 AND serial IS NULL";
    db.execute(update, params![order.id.0, order.tag])
}

/// The most that each of a spender's purchases can still cost, or has set aside.
pub fn reserved(db: &dyn Sql, spender: &Spender) -> Result<Vec<(Option<Nonce>, Credits)>> {
    let select = "SELECT nonce, max(reserved) AS most FROM (
            SELECT nonce, id, reserved FROM purchases INDEXED BY open_orders
            WHERE user = ?1 AND key_name = ?2 AND serial IS NULL AND NOT is_closed UNION ALL
            SELECT nonce, id, credits FROM holds WHERE user = ?1 AND key_name = ?2 AND credits > 0
        ) AS parts GROUP BY coalesce(nonce, id), nonce";
    let read = |row: &Row| Ok((row.get(0)?, Credits(unsigned(row, "most")?)));
    db.rows(select, params![spender.user.0, spender.key_name], read)
}

/// What a spender has ever spent.
pub fn spent(db: &dyn Sql, Spender { user, key_name }: &Spender) -> Result<Credits> {
    let select = "SELECT credits FROM spending WHERE user = ?1 AND key_name = ?2";
    let credits = db.row(select, params![user.0, key_name], |row| unsigned(row, "credits"))?;
    Ok(Credits(credits.unwrap_or(0)))
}

/// Whether each spender's total is the sum of its purchases.
pub fn adds_up(db: &dyn Sql) -> Result<bool> {
    let select = "SELECT 1 FROM (
            SELECT user, key_name, cost FROM purchases UNION ALL
            SELECT user, key_name, dropped - credits FROM spending
        ) AS parts GROUP BY user, key_name HAVING sum(cost) != 0";
    Ok(!db.exists(select, params![])?)
}

/// Who has made the purchase that `id` is for, whichever answer that was.
pub fn owner(db: &dyn Sql, user: PartyKey, id: AnswerId) -> Result<Option<String>> {
    let select = "SELECT key_name FROM purchases WHERE id BETWEEN ?1 AND ?2 AND user = ?3";
    db.row(select, params![id.purchase(), last_of_purchase(id), user.0], |row| row.get(0))
}

/// The answers that have been ordered for the purchase that `id` is for, each with the time of its first request.
pub fn ordered(db: &dyn Sql, user: PartyKey, id: AnswerId) -> Result<Vec<(AnswerId, i64)>> {
    let select = "SELECT id, created_s FROM purchases WHERE id BETWEEN ?1 AND ?2 AND user = ?3 AND NOT is_withdrawn";
    let values = params![id.purchase(), last_of_purchase(id), user.0];
    db.rows(select, values, |row| Ok((read_id(row)?, row.get(1)?)))
}

/// Whether another request has ordered another answer for the purchase that `id` is for.
///
/// One request can have several ids, as on two days or under two releases. So an earlier release's order, which has no
/// hash, is no rival. The judge takes only one claim for a nonce in any case.
pub fn has_rival(
    db: &dyn Sql,
    user: PartyKey,
    id: AnswerId,
    request_hash: [u8; 32],
) -> Result<bool> {
    let select = "SELECT 1 FROM purchases JOIN requests USING (id)
        WHERE id BETWEEN ?1 AND ?2 AND user = ?3 AND id != ?4 AND NOT is_withdrawn AND hash != ?5";
    db.exists(select, params![id.purchase(), last_of_purchase(id), user.0, id.0, request_hash])
}

pub fn is_for_request(db: &dyn Sql, id: AnswerId, request_hash: [u8; 32]) -> Result<bool> {
    db.exists("SELECT 1 FROM requests WHERE id = ?1 AND hash = ?2", params![id.0, request_hash])
}

/// An answer that has been bought for the purchase that `id` is for, by a request of another shape than this one.
pub fn bought_otherwise(db: &dyn Sql, id: AnswerId, origin: &Origin) -> Result<Option<AnswerId>> {
    // With `serial IS NOT NULL`, the planner would read all of the key's answers by their index.
    let select = "SELECT id FROM purchases WHERE id BETWEEN ?1 AND ?2 AND user = ?3 AND key_name = ?4 AND shape != ?5
        AND coalesce(serial, 0) > 0";
    let Spender { user, key_name } = &origin.spender;
    db.row(
        select,
        params![id.purchase(), last_of_purchase(id), user.0, key_name, origin.shape],
        read_id,
    )
}

pub fn last_of_purchase(id: AnswerId) -> Vec<u8> {
    [id.purchase(), &[u8::MAX; 32]].concat()
}

/// Who has ordered this very answer.
pub fn buyer(db: &dyn Sql, id: AnswerId) -> Result<Option<String>> {
    db.row("SELECT key_name FROM purchases WHERE id = ?1", params![id.0], |row| row.get(0))
}

/// None if the answer has no row, and otherwise its claim, if it has one.
pub fn claim(db: &dyn Sql, id: AnswerId) -> Result<Option<Option<Claim>>> {
    Ok(known(db, id)?.map(|it| it.claim))
}

pub fn known(db: &dyn Sql, id: AnswerId) -> Result<Option<Known>> {
    let read = |row: &Row| {
        let claim = row.named::<Option<i64>>("serial")?.map(|_| read_claim(row)).transpose()?;
        Ok(Known { id, claim, news: row.named("news")? })
    };
    db.row("SELECT * FROM purchases WHERE id = ?1", params![id.0], read)
}

/// Gives a row this claim in place of any other, and says which request it was for.
pub fn set_claim(db: &dyn Sql, claim: &Claim) -> Result<Option<Origin>> {
    let end_left_holds = "DELETE FROM holds WHERE renewed_s = -1 AND nonce = (SELECT nonce FROM purchases WHERE id = ?1)";
    db.execute(end_left_holds, params![claim.id.0])?;
    // A proof that was kept before a restore may be of another claim. It stays until that has been looked into.
    let doubt_proof = "UPDATE proofs SET fetch_at_s = 0 WHERE id = ?1 AND fetch_at_s IS NULL
        AND NOT EXISTS (SELECT 1 FROM purchases WHERE id = ?1 AND number = ?2 AND server = ?3)";
    db.execute(doubt_proof, params![claim.id.0, signed(claim.number.0), claim.server.0])?;
    let update = "UPDATE purchases SET number = ?1, server = ?2, prompt_tokens = ?3, completion_tokens = ?4, price = ?5,
            reserved = greatest(reserved, ?5), cost = ?6, refunded = ?7, overturned = ?8, look_at_s = NULL,
            is_withdrawn = false, is_closed = false, cached_tokens = ?10,
            serial = coalesce(serial, (SELECT coalesce(max(serial), 0) + 1 FROM purchases))
        WHERE id = ?9 RETURNING user, key_name, request_id, created_s, model, shape";
    let values = params![
        signed(claim.number.0),
        claim.server.0,
        claim.prompt_tokens,
        claim.completion_tokens,
        signed(claim.price.0),
        signed(claim.cost.0),
        claim.refunded,
        claim.overturned,
        claim.id.0,
        claim.cached_tokens,
    ];
    db.row(update, values, read_origin)
}

/// Has an answer's orders count as expired if they are all from before the `first_epoch` of the judge's history.
pub fn void_before(db: &dyn Sql, id: AnswerId, first_epoch: u64) -> Result<()> {
    let update = "UPDATE purchases SET expires_at = 0 WHERE id = ?1 AND epoch < ?2";
    db.execute(update, params![id.0, signed(first_epoch)])
}

/// The judge's `epoch` is no earlier than that of an order which was signed elsewhere.
pub fn note_epoch(db: &dyn Sql, id: AnswerId, epoch: u64) -> Result<()> {
    let update = "UPDATE purchases SET epoch = greatest(epoch, ?2) WHERE id = ?1";
    db.execute(update, params![id.0, signed(epoch)])
}

/// The judge has refunded or overturned answer `id`.
pub fn note_news(db: &dyn Sql, id: AnswerId) -> Result<()> {
    let update = "UPDATE purchases SET news = ?2 WHERE id = ?1 AND NOT coalesce(overturned, false)";
    db.execute(update, params![id.0, super::leases::new_id()])
}

/// The same, for the answers with this number. A restored judge gives a number again.
pub fn note_news_by_number(db: &dyn Sql, number: AnswerNo) -> Result<()> {
    let update = "UPDATE purchases SET news = ?2 WHERE number = ?1 AND NOT overturned";
    db.execute(update, params![signed(number.0), super::leases::new_id()])
}

pub fn with_news(db: &dyn Sql, most: u32) -> Result<Vec<AnswerId>> {
    let select = "SELECT id FROM purchases WHERE news IS NOT NULL ORDER BY news LIMIT ?1";
    db.rows(select, params![most], read_id)
}

/// The judge has been asked since this `news`.
pub fn note_heard(db: &dyn Sql, id: AnswerId, news: Option<i64>) -> Result<()> {
    let update = "UPDATE purchases SET news = CASE WHEN news != ?2 THEN news END WHERE id = ?1";
    news.map_or(Ok(()), |news| db.execute(update, params![id.0, news]))
}

/// The judge had no claim at `now`, so the order is open, or else it has expired and its row goes.
/// One whose expiry is not known gets the `latest_expiry`.
///
/// The order of a claim that is undone can be claimed again, unless it is [void](void_before).
/// A later restore can also bring the claim back, so such a row is only closed when its order expires.
pub fn set_unclaimed(
    db: &dyn Sql,
    id: AnswerId,
    now: LogTime,
    latest_expiry: LogTime,
) -> Result<()> {
    let update = "UPDATE purchases SET serial = NULL, server = NULL, prompt_tokens = NULL,
            completion_tokens = NULL, price = NULL, refunded = NULL, overturned = NULL, cost = 0,
            is_closed = false, expires_at = coalesce(expires_at, ?1)
        WHERE id = ?2";
    db.execute(update, params![signed(latest_expiry.0), id.0])?;
    let close = "UPDATE purchases SET is_closed = true, is_withdrawn = true, look_at_s = NULL
        WHERE id = ?1 AND expires_at <= ?2";
    db.execute(close, params![id.0, signed(now.0)])?;
    let delete = "DELETE FROM purchases WHERE id = ?1 AND expires_at <= ?2 AND number IS NULL";
    db.execute(delete, params![id.0, signed(now.0)])
}

/// Has a row looked at again at twice its age, at its order's expiry, or in `longest_s`, whichever is first.
pub fn plan_look(
    db: &dyn Sql,
    id: AnswerId,
    now_s: i64,
    now: LogTime,
    longest_s: i64,
) -> Result<()> {
    let update = "UPDATE purchases SET look_at_s = ?1 + greatest(1, least(?1 - created_s, ?3,
            CASE WHEN serial IS NULL THEN (expires_at - ?2) / 1000 + 1 END))
        WHERE id = ?4 AND (serial IS NOT NULL OR NOT is_closed)";
    db.execute(update, params![now_s, signed(now.0), longest_s, id.0])
}

/// Those that have waited longest first. A look that is over `longest_s` ahead was planned before the clock went back.
pub fn looks_due(db: &dyn Sql, now_s: i64, longest_s: i64, most: u32) -> Result<Vec<AnswerId>> {
    let select = "SELECT id, look_at_s FROM purchases WHERE look_at_s <= ?1 UNION ALL
        SELECT id, look_at_s FROM purchases WHERE look_at_s > ?1 + ?2 ORDER BY 2 LIMIT ?3";
    db.rows(select, params![now_s, longest_s, most], read_id)
}

/// The newest rows `below` an entry, each with its entry.
pub fn below_entry(db: &dyn Sql, below: i64, most: u32) -> Result<Vec<(i64, AnswerId)>> {
    let select = "SELECT id, entry FROM purchases WHERE entry < ?1 ORDER BY entry DESC LIMIT ?2";
    db.rows(select, params![below, most], |row| Ok((row.get(1)?, read_id(row)?)))
}

pub fn last_entry(db: &dyn Sql) -> Result<Option<i64>> {
    Ok(db.row("SELECT max(entry) FROM purchases", params![], |row| row.get(0))?.flatten())
}

/// The newest answers that come `after` one in that order. None if that is not the spender's.
pub fn list(
    db: &dyn Sql,
    Spender { user, key_name }: &Spender,
    only_overturned: bool,
    after: Option<AnswerId>,
    most: u32,
) -> Result<Option<Vec<Answer>>> {
    let find = "SELECT serial FROM purchases WHERE id = ?1 AND user = ?2 AND key_name = ?3 AND serial IS NOT NULL";
    let serial = |id: AnswerId| db.row(find, params![id.0, user.0, key_name], |row| row.get(0));
    let Some(below) = after.map_or(Ok(Some(i64::MAX)), serial)? else { return Ok(None) };
    let source = match only_overturned {
        true => "purchases INDEXED BY overturned_of_key WHERE overturned",
        false => "purchases INDEXED BY answers_of_key WHERE serial IS NOT NULL",
    };
    // Only that index has this order. With the key as a condition, PostgreSQL could walk all keys' answers in theirs.
    let select = format!(
        "SELECT * FROM (
            SELECT * FROM {source} AND (user, key_name, serial) < (?1, ?2, ?3)
            ORDER BY user DESC, key_name DESC, serial DESC LIMIT ?4
        ) AS page WHERE user = ?1 AND key_name = ?2 ORDER BY serial DESC"
    );
    db.rows(&select, params![user.0, key_name, below, most], read_answer).map(Some)
}

/// The lowest number of an answer here, `from` one on.
pub fn first_number_from(db: &dyn Sql, from: AnswerNo) -> Result<Option<AnswerNo>> {
    let select = "SELECT number FROM purchases WHERE number >= ?1 ORDER BY number LIMIT 1";
    db.row(select, params![signed(from.0)], |row| unsigned(row, "number").map(AnswerNo))
}

/// Deletes the oldest rows before the last `kept`, if their answers are numbered below `closed_below` and no news of them
/// waits, or have been undone. Gives the time of the latest request among them.
pub fn prune(db: &dyn Sql, kept: i64, closed_below: i64) -> Result<Option<i64>> {
    let undone = "DELETE FROM purchases WHERE entry IN (SELECT entry FROM (
            SELECT * FROM purchases WHERE entry <= (SELECT max(entry) FROM purchases) - ?1 ORDER BY entry LIMIT ?2
        ) AS oldest WHERE serial IS NULL AND is_closed)";
    db.execute(undone, params![kept, PRUNED_AT_ONCE])?;
    let answers = "DELETE FROM purchases WHERE entry IN (SELECT entry FROM (
            SELECT * FROM purchases WHERE serial <= (SELECT max(serial) FROM purchases) - ?1 ORDER BY serial LIMIT ?2
        ) AS oldest WHERE number < ?3 AND news IS NULL AND look_at_s IS NULL) RETURNING created_s";
    let pruned = db.rows(answers, params![kept, PRUNED_AT_ONCE, closed_below], |row| row.get(0))?;
    Ok(pruned.into_iter().max())
}

/// Writes more pages than a purchase does, to see whether one could be recorded.
pub fn probe(db: &dyn Sql) -> Result<()> {
    // SQLite would write no page that has stayed the same.
    let filler = tollgate_wire::random::<8>().repeat(16 << 10);
    db.execute("DELETE FROM probe", params![])?;
    db.execute("INSERT INTO probe VALUES (0, ?1)", params![filler])
}

pub fn read_answer(row: &Row) -> Result<Answer> {
    Ok(Answer { claim: read_claim(row)?, origin: read_origin(row)? })
}

fn read_id(row: &Row) -> Result<AnswerId> {
    row.named("id").map(AnswerId)
}

fn read_origin(row: &Row) -> Result<Origin> {
    Ok(Origin {
        spender: Spender { user: PartyKey(row.named("user")?), key_name: row.named("key_name")? },
        request_id: row.named("request_id")?,
        created: row.named("created_s")?,
        model: row.named("model")?,
        shape: row.named("shape")?,
        request_hash: None,
    })
}

fn read_claim(row: &Row) -> Result<Claim> {
    Ok(Claim {
        id: AnswerId(row.named("id")?),
        number: AnswerNo(unsigned(row, "number")?),
        server: PartyKey(row.named("server")?),
        prompt_tokens: row.named("prompt_tokens")?,
        cached_tokens: row.named("cached_tokens")?,
        completion_tokens: row.named("completion_tokens")?,
        price: Credits(unsigned(row, "price")?),
        cost: Credits(unsigned(row, "cost")?),
        refunded: row.named("refunded")?,
        overturned: row.named("overturned")?,
    })
}

pub fn signed(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}

pub fn unsigned(row: &Row, column: &str) -> Result<u64> {
    row.named(column).map(i64::cast_unsigned)
}
