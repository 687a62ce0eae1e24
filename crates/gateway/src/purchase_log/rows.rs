//! The rows of the log of purchases, and the statements on them. The tables are in `schema.sql`.

use rusqlite::{Connection, OptionalExtension, Result, Row, params};
use serde::Serialize;
use tollgate_protocol::{AnswerId, AnswerNo, Credits, LogTime, PartyKey};

/// Rises with any change to the schema, which then needs a migration.
pub const FORMAT: i64 = 2;
pub const SCHEMA: &str = include_str!("schema.sql");
/// A spare that is further behind is copied whole.
const CHANGES_KEPT: i64 = 100_000;

/// What all the tries at one purchase share.
pub type Nonce = [u8; 16];

/// Whose usage something is: a user's API keys of one name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct Spender {
    pub user: PartyKey,
    pub key_name: String,
}

/// The request that an order was for.
#[derive(Clone, Debug, Serialize)]
pub struct Origin {
    #[serde(flatten)]
    pub spender: Spender,
    pub request_id: String,
    /// Seconds since 1970.
    pub created: i64,
    pub model: String,
    /// A secret hash of its number of choices and its stop strings. A row has none if requests of two shapes have
    /// ordered it, or an earlier release has.
    #[serde(skip)]
    pub shape: Option<[u8; 8]>,
}

/// An order that is about to be signed.
#[derive(Clone, Copy, Debug)]
pub struct Order {
    pub id: AnswerId,
    /// The first of its purchase.
    pub nonce: Nonce,
    /// The most that it can cost.
    pub most: Credits,
    pub expires_at: LogTime,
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
    pub completion_tokens: u32,
    /// With that of an audit that was ordered.
    pub price: Credits,
    /// The part of that price which has not come back.
    #[serde(skip)]
    pub cost: Credits,
    pub refunded: bool,
    pub overturned: bool,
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
pub fn add(db: &Connection, id: AnswerId, origin: &Origin, look_at_s: i64) -> Result<()> {
    let Origin { spender: Spender { user, key_name }, request_id, created, model, shape } = origin;
    let mut insert = db.prepare_cached(
        "INSERT INTO purchases (id, user, key_name, request_id, created_s, model, look_at_s, shape)
         VALUES (?, ?, ?, ?, ?, ?, ?7, ?8)
         ON CONFLICT (id) DO UPDATE SET look_at_s = min(ifnull(look_at_s, ?7), ?7),
             shape = iif(is_withdrawn OR shape = ?8, ?8, NULL), is_withdrawn = 0,
             is_closed = is_closed AND serial IS NOT NULL",
    )?;
    insert
        .execute(params![id.0, user.0, key_name, request_id, created, model, look_at_s, shape])
        .map(drop)
}

/// Has a row cover `order` as well as its earlier ones, which stand until they expire.
pub fn reserve(db: &Connection, order: &Order) -> Result<()> {
    let mut update = db.prepare_cached(
        "UPDATE purchases SET nonce = ?, reserved = max(reserved, ?2),
             has_one_price = has_one_price AND reserved IN (0, ?2), expires_at = max(ifnull(expires_at, 0), ?),
             only_order = iif(nonce IS NULL AND reserved = 0, ?, NULL)
         WHERE id = ?",
    )?;
    let Order { id, nonce, most, expires_at, tag } = order;
    update.execute(params![nonce, signed(most.0), signed(expires_at.0), tag, id.0]).map(drop)
}

/// Frees what `order` has reserved, unless its row covers another too.
pub fn withdraw(db: &Connection, order: &Order) -> Result<()> {
    let mut update = db.prepare_cached(
        "UPDATE purchases SET nonce = NULL, reserved = 0, is_withdrawn = 1
         WHERE id = ? AND only_order = ? AND serial IS NULL",
    )?;
    update.execute(params![order.id.0, order.tag]).map(drop)
}

/// The most that each of a spender's purchases can still cost, or has set aside.
pub fn reserved(db: &Connection, spender: &Spender) -> Result<Vec<(Option<Nonce>, Credits)>> {
    let mut select = db.prepare_cached(
        "SELECT nonce, max(reserved) AS most FROM (
             SELECT nonce, id, reserved FROM purchases INDEXED BY open_orders
             WHERE user = ?1 AND key_name = ?2 AND serial IS NULL AND NOT is_closed UNION ALL
             SELECT nonce, id, credits FROM holds WHERE user = ?1 AND key_name = ?2 AND credits > 0
         ) GROUP BY ifnull(nonce, id)",
    )?;
    let read = |row: &Row| Ok((row.get(0)?, Credits(unsigned(row, "most")?)));
    select.query_map(params![spender.user.0, spender.key_name], read)?.collect()
}

pub fn spent(db: &Connection, Spender { user, key_name }: &Spender) -> Result<Credits> {
    let mut select =
        db.prepare_cached("SELECT credits FROM spending WHERE user = ? AND key_name = ?")?;
    let credits = select.query_row(params![user.0, key_name], |row| unsigned(row, "credits"));
    Ok(Credits(credits.optional()?.unwrap_or(0)))
}

/// Whether each spender's total is the sum of its purchases.
pub fn adds_up(db: &Connection) -> Result<bool> {
    let select = "SELECT NOT EXISTS (SELECT 1 FROM (
            SELECT user, key_name, cost FROM purchases UNION ALL
            SELECT user, key_name, dropped - credits FROM spending
        ) GROUP BY user, key_name HAVING sum(cost) != 0)";
    db.query_row(select, [], |row| row.get(0))
}

/// Who has made the purchase that `id` is for, whichever answer that was.
pub fn owner(db: &Connection, user: PartyKey, id: AnswerId) -> Result<Option<String>> {
    let mut select =
        db.prepare_cached("SELECT key_name FROM purchases WHERE id BETWEEN ? AND ? AND +user = ?")?;
    select
        .query_row(params![id.purchase(), last_of_purchase(id), user.0], |row| row.get(0))
        .optional()
}

/// The answers that have been ordered for the purchase that `id` is for, each with the time of its first request.
pub fn ordered(db: &Connection, user: PartyKey, id: AnswerId) -> Result<Vec<(AnswerId, i64)>> {
    let mut select = db.prepare_cached(
        "SELECT id, created_s FROM purchases WHERE id BETWEEN ? AND ? AND +user = ? AND NOT is_withdrawn",
    )?;
    let values = params![id.purchase(), last_of_purchase(id), user.0];
    select.query_map(values, |row| Ok((AnswerId(row.get(0)?), row.get(1)?)))?.collect()
}

/// Whether another answer has been ordered for the purchase that `id` is for, at `since_s` or later.
pub fn has_rival(db: &Connection, user: PartyKey, id: AnswerId, since_s: i64) -> Result<bool> {
    let select = "SELECT 1 FROM purchases WHERE id BETWEEN ? AND ? AND +user = ? AND id != ? AND NOT is_withdrawn
        AND created_s >= ?";
    db.prepare_cached(select)?.exists(params![
        id.purchase(),
        last_of_purchase(id),
        user.0,
        id.0,
        since_s
    ])
}

/// An answer that has been bought for the purchase that `id` is for, by a request of another shape than this one.
pub fn bought_otherwise(
    db: &Connection,
    id: AnswerId,
    origin: &Origin,
) -> Result<Option<AnswerId>> {
    let mut select = db.prepare_cached(
        "SELECT id FROM purchases WHERE id BETWEEN ? AND ? AND +user = ? AND key_name = ? AND shape != ?
             AND serial IS NOT NULL",
    )?;
    let Spender { user, key_name } = &origin.spender;
    let values = params![id.purchase(), last_of_purchase(id), user.0, key_name, origin.shape];
    select.query_row(values, |row| row.get(0).map(AnswerId)).optional()
}

fn last_of_purchase(id: AnswerId) -> Vec<u8> {
    [id.purchase(), &[u8::MAX; 32]].concat()
}

/// Who has ordered this very answer.
pub fn buyer(db: &Connection, id: AnswerId) -> Result<Option<String>> {
    let mut select = db.prepare_cached("SELECT key_name FROM purchases WHERE id = ?")?;
    select.query_row([id.0], |row| row.get(0)).optional()
}

/// None if the answer has no row, and otherwise its claim, if it has one.
pub fn claim(db: &Connection, id: AnswerId) -> Result<Option<Option<Claim>>> {
    let mut select = db.prepare_cached("SELECT * FROM purchases WHERE id = ?")?;
    let read =
        |row: &Row| row.get::<_, Option<i64>>("serial")?.map(|_| read_claim(row)).transpose();
    select.query_row([id.0], read).optional()
}

/// Gives a row this claim in place of any other, and says which request it was for.
pub fn set_claim(db: &Connection, claim: &Claim) -> Result<Option<Origin>> {
    let mut update = db.prepare_cached(
        "UPDATE purchases SET number = ?, server = ?, prompt_tokens = ?, completion_tokens = ?, price = ?5,
             reserved = max(reserved, ?5), cost = ?6, refunded = ?7, overturned = ?8, look_at_s = NULL,
             is_withdrawn = 0,
             serial = ifnull(serial, (SELECT ifnull(max(serial), 0) + 1 FROM purchases))
         WHERE id = ?9 RETURNING user, key_name, request_id, created_s, model, shape",
    )?;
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
    ];
    update.query_row(values, read_origin).optional()
}

/// Notes what an answer cost, if it has ended by itself.
pub fn set_whole_price(db: &Connection, id: AnswerId, price: Option<Credits>) -> Result<()> {
    let mut update = db.prepare_cached(
        "UPDATE purchases SET whole_price = ?1 WHERE id = ? AND whole_price IS NOT ?1",
    )?;
    update.execute(params![price.map(|it| signed(it.0)), id.0]).map(drop)
}

/// Notes that an answer is settled at `now`, or with none that it is not. Its row is closed once the
/// `retention_ms` has passed, in which a contradiction could still refund it.
pub fn set_settled(
    db: &Connection,
    id: AnswerId,
    now: Option<LogTime>,
    retention_ms: u64,
) -> Result<()> {
    let mut update = db.prepare_cached(
        "UPDATE purchases SET settled_at = min(ifnull(settled_at, ?1), ?1),
             is_closed = ifnull(?1 - settled_at > ?2, 0)
         WHERE id = ?3",
    )?;
    update.execute(params![now.map(|it| signed(it.0)), signed(retention_ms), id.0]).map(drop)
}

/// The judge had no claim at `now`, so the order is open, or else it has expired and its row goes.
/// One whose expiry is not known gets the `latest_expiry`.
///
/// The order of a claim that is undone can be claimed again. If the answer was whole, no other length is right.
/// A later restore can also bring the claim back, so such a row is only closed when its order expires.
pub fn set_unclaimed(
    db: &Connection,
    id: AnswerId,
    now: LogTime,
    latest_expiry: LogTime,
) -> Result<()> {
    let mut update = db.prepare_cached(
        "UPDATE purchases SET serial = NULL, server = NULL, prompt_tokens = NULL,
             completion_tokens = NULL, price = NULL, refunded = NULL, overturned = NULL, cost = 0,
             reserved = iif(has_one_price AND whole_price = price AND NOT refunded, price, reserved),
             settled_at = NULL, is_closed = 0, expires_at = ifnull(expires_at, ?)
         WHERE id = ?",
    )?;
    update.execute(params![signed(latest_expiry.0), id.0])?;
    let mut close = db.prepare_cached(
        "UPDATE purchases SET is_closed = 1, is_withdrawn = 1, look_at_s = NULL WHERE id = ? AND expires_at <= ?",
    )?;
    close.execute(params![id.0, signed(now.0)])?;
    let mut delete = db.prepare_cached(
        "DELETE FROM purchases WHERE id = ? AND expires_at <= ? AND number IS NULL",
    )?;
    delete.execute(params![id.0, signed(now.0)]).map(drop)
}

/// Has a row looked at again at twice its age, at its order's expiry, or in `longest_s`, whichever is first.
pub fn plan_look(
    db: &Connection,
    id: AnswerId,
    now_s: i64,
    now: LogTime,
    longest_s: i64,
) -> Result<()> {
    let mut update = db.prepare_cached(
        "UPDATE purchases SET look_at_s = ?1 + max(1, min(?1 - created_s, ?3,
             iif(serial IS NULL, (expires_at - ?2) / 1000 + 1, ?3)))
         WHERE id = ?4 AND (serial IS NOT NULL OR NOT is_closed)",
    )?;
    update.execute(params![now_s, signed(now.0), longest_s, id.0]).map(drop)
}

/// Those that have waited longest first. A look that is over `longest_s` ahead was planned before the clock went back.
pub fn looks_due(db: &Connection, now_s: i64, longest_s: i64, most: u32) -> Result<Vec<AnswerId>> {
    let mut select = db.prepare_cached(
        "SELECT id, look_at_s FROM purchases WHERE look_at_s <= ?1 UNION ALL
         SELECT id, look_at_s FROM purchases WHERE look_at_s > ?1 + ?2 ORDER BY 2 LIMIT ?3",
    )?;
    select.query_map((now_s, longest_s, most), |row| row.get(0).map(AnswerId))?.collect()
}

/// The newest rows that are not closed, from `below` an entry down, each with its entry.
pub fn unclosed(db: &Connection, below: i64, most: u32) -> Result<Vec<(i64, AnswerId)>> {
    let mut select = db.prepare_cached(
        "SELECT entry, id FROM purchases INDEXED BY unclosed WHERE NOT is_closed AND entry < ?
         ORDER BY entry DESC LIMIT ?",
    )?;
    select.query_map((below, most), |row| Ok((row.get(0)?, AnswerId(row.get(1)?))))?.collect()
}

/// Opens every row again, if the judge's epoch is not the one in which they were closed.
pub fn enter_epoch(db: &Connection, epoch: u64) -> Result<()> {
    let update = "UPDATE history SET epoch = ?1 WHERE epoch IS NOT ?1";
    if db.execute(update, [epoch.cast_signed()])? > 0 {
        db.execute(
            "UPDATE purchases SET is_closed = 0, settled_at = NULL WHERE settled_at OR is_closed",
            [],
        )?;
    }
    Ok(())
}

/// The newest answers that come `after` one in that order. None if that is not the spender's.
pub fn list(
    db: &Connection,
    Spender { user, key_name }: &Spender,
    only_overturned: bool,
    after: Option<AnswerId>,
    most: u32,
) -> Result<Option<Vec<Answer>>> {
    let mut find = db.prepare_cached(
        "SELECT serial FROM purchases WHERE id = ? AND user = ? AND key_name = ? AND serial IS NOT NULL",
    )?;
    let mut serial =
        |id: AnswerId| find.query_row(params![id.0, user.0, key_name], |row| row.get(0)).optional();
    let Some(below) = after.map_or(Ok(Some(i64::MAX)), &mut serial)? else { return Ok(None) };
    let source = match only_overturned {
        true => "purchases INDEXED BY overturned_of_key WHERE overturned AND",
        false => "purchases INDEXED BY answers_of_key WHERE",
    };
    let mut select = db.prepare_cached(&format!(
        "SELECT * FROM {source} user = ? AND key_name = ? AND serial < ? ORDER BY serial DESC LIMIT ?"
    ))?;
    select
        .query_map(params![user.0, key_name, below, most], read_answer)?
        .collect::<Result<_>>()
        .map(Some)
}

pub fn lowest_number(db: &Connection) -> Result<Option<AnswerNo>> {
    let select = "SELECT min(number) FROM purchases WHERE number IS NOT NULL";
    let number: Option<i64> = db.query_row(select, [], |row| row.get(0))?;
    Ok(number.map(|number| AnswerNo(number.cast_unsigned())))
}

/// The ids of those with this number that are not known to be overturned. A restored judge gives a number again.
pub fn standing(db: &Connection, number: AnswerNo) -> Result<Vec<AnswerId>> {
    let mut select =
        db.prepare_cached("SELECT id FROM purchases WHERE number = ? AND NOT overturned")?;
    select.query_map([signed(number.0)], |row| row.get(0).map(AnswerId))?.collect()
}

/// Deletes all answers but the last `kept`. They still count as spent.
pub fn prune(db: &Connection, kept: i64) -> Result<()> {
    let mut delete = db.prepare_cached(
        "DELETE FROM purchases WHERE serial <= (SELECT max(serial) FROM purchases) - ?",
    )?;
    delete.execute([kept])?;
    let mut delete = db.prepare_cached(
        "DELETE FROM purchases WHERE entry <= (SELECT max(entry) FROM purchases) - ? AND +serial IS NULL AND is_closed",
    )?;
    delete.execute([kept])?;
    let mut delete = db.prepare_cached(
        "DELETE FROM changes WHERE revision <= (SELECT max(revision) FROM changes) - ?",
    )?;
    delete.execute([CHANGES_KEPT]).map(drop)
}

/// Writes more pages than a purchase does, to see whether one could be recorded.
pub fn probe(db: &Connection) -> Result<()> {
    db.execute_batch("REPLACE INTO probe VALUES (0, randomblob(131072))")
}

pub fn read_answer(row: &Row) -> Result<Answer> {
    Ok(Answer { claim: read_claim(row)?, origin: read_origin(row)? })
}

fn read_origin(row: &Row) -> Result<Origin> {
    Ok(Origin {
        spender: Spender { user: PartyKey(row.get("user")?), key_name: row.get("key_name")? },
        request_id: row.get("request_id")?,
        created: row.get("created_s")?,
        model: row.get("model")?,
        shape: row.get("shape")?,
    })
}

fn read_claim(row: &Row) -> Result<Claim> {
    Ok(Claim {
        id: AnswerId(row.get("id")?),
        number: AnswerNo(unsigned(row, "number")?),
        server: PartyKey(row.get("server")?),
        prompt_tokens: row.get("prompt_tokens")?,
        completion_tokens: row.get("completion_tokens")?,
        price: Credits(unsigned(row, "price")?),
        cost: Credits(unsigned(row, "cost")?),
        refunded: row.get("refunded")?,
        overturned: row.get("overturned")?,
    })
}

pub fn signed(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}

fn unsigned(row: &Row, column: &str) -> Result<u64> {
    row.get(column).map(i64::cast_unsigned)
}

#[test]
fn an_order_from_before_a_prompt_changed_is_no_rival() {
    let db = Connection::open_in_memory().unwrap();
    db.execute_batch(include_str!("schema.sql")).unwrap();
    let user = PartyKey([1; 32]);
    let spender = Spender { user, key_name: "a".into() };
    let origin =
        Origin { spender, request_id: "r".into(), created: 100, model: "m".into(), shape: None };
    let mut id = AnswerId([2; 32]);
    add(&db, id, &origin, 0).unwrap();
    id.0[31] = 3;
    assert_eq!([100, 101].map(|since_s| has_rival(&db, user, id, since_s).unwrap()), [true, false]);
}
