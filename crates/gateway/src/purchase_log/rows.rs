//! The tables of the log of purchases, and every statement on them.

use rusqlite::{Connection, OptionalExtension, Result, Row, params};
use serde::Serialize;
use tollgate_protocol::{AnswerId, AnswerNo, Credits, PartyKey};

/// Rises with any change to the schema, which then needs a migration.
pub const FORMAT: i64 = 1;
/// Older answers are deleted. They still count as spent.
const ANSWERS_KEPT: i64 = 5_000_000;

pub const SCHEMA: &str = "
-- Orders that have no claim yet, as far as the gateway knows.
CREATE TABLE IF NOT EXISTS orders (
    id BLOB PRIMARY KEY, user BLOB NOT NULL, key_name TEXT NOT NULL, request_id TEXT NOT NULL,
    created_s INTEGER NOT NULL, look_at_s INTEGER NOT NULL, model TEXT NOT NULL
) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS answers (
    id BLOB NOT NULL UNIQUE, user BLOB NOT NULL, key_name TEXT NOT NULL, request_id TEXT NOT NULL,
    created_s INTEGER NOT NULL, number INTEGER NOT NULL, server BLOB NOT NULL,
    prompt_tokens INTEGER NOT NULL, completion_tokens INTEGER NOT NULL, price INTEGER NOT NULL,
    refunded INTEGER NOT NULL, overturned INTEGER NOT NULL, webhook_due INTEGER NOT NULL,
    model TEXT NOT NULL, serial INTEGER PRIMARY KEY
);
CREATE INDEX IF NOT EXISTS answers_of_key ON answers (user, key_name);
CREATE INDEX IF NOT EXISTS overturned_of_key ON answers (user, key_name) WHERE overturned;
CREATE INDEX IF NOT EXISTS answers_by_number ON answers (number);
CREATE INDEX IF NOT EXISTS webhooks_due ON answers (serial) WHERE webhook_due;
CREATE TABLE IF NOT EXISTS spending (
    user BLOB NOT NULL, key_name TEXT NOT NULL, credits INTEGER NOT NULL, PRIMARY KEY (user, key_name)
) WITHOUT ROWID;
";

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
}

/// What the judge has of an answer.
#[derive(Clone, Debug, Serialize)]
pub struct Claim {
    pub id: AnswerId,
    #[serde(skip)]
    pub number: AnswerNo,
    pub server: PartyKey,
    pub prompt_tokens: u32,
    pub completion_tokens: u32,
    /// With that of an audit that was ordered.
    pub price: Credits,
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

/// Does nothing if the order or its answer is known.
pub fn add_order(db: &Connection, id: AnswerId, origin: &Origin, look_at_s: i64) -> Result<()> {
    let Origin { spender: Spender { user, key_name }, request_id, created, model } = origin;
    let mut insert = db.prepare_cached(
        "INSERT INTO orders SELECT ?1, ?2, ?3, ?4, ?5, ?6, ?7 WHERE NOT EXISTS (SELECT 1 FROM answers WHERE id = ?1)
         ON CONFLICT DO UPDATE SET created_s = ?5, look_at_s = ?6",
    )?;
    insert.execute(params![id.0, user.0, key_name, request_id, created, look_at_s, model]).map(drop)
}

/// Puts off the next look at an order. With none, it forgets the order.
pub fn plan_look(db: &Connection, id: AnswerId, at_s: Option<i64>) -> Result<()> {
    match at_s {
        Some(at_s) => {
            db.prepare_cached("UPDATE orders SET look_at_s = ? WHERE id = ?")?.execute((at_s, id.0))
        }
        None => db.prepare_cached("DELETE FROM orders WHERE id = ?")?.execute([id.0]),
    }
    .map(drop)
}

/// The youngest first, since those are the likeliest to have been claimed.
pub fn orders_due(db: &Connection, now_s: i64, most: i64) -> Result<Vec<(AnswerId, Origin)>> {
    let mut select = db.prepare_cached(
        "SELECT * FROM orders WHERE look_at_s <= ? ORDER BY created_s DESC LIMIT ?",
    )?;
    select.query_map([now_s, most], |row| Ok((AnswerId(row.get(0)?), read_origin(row)?)))?.collect()
}

/// None unless the answer was ordered here.
pub fn origin(db: &Connection, id: AnswerId) -> Result<Option<Origin>> {
    let mut select = db.prepare_cached(
        "SELECT id, user, key_name, request_id, created_s, model FROM answers WHERE id = ?1 UNION ALL
         SELECT id, user, key_name, request_id, created_s, model FROM orders WHERE id = ?1",
    )?;
    select.query_row([id.0], read_origin).optional()
}

/// Adds an answer, or what has become of it. A retry is charged once, to the first key that made
/// it. Gives the answer if it is only now known to be overturned.
pub fn note_claim(
    db: &Connection,
    origin: Origin,
    mut claim: Claim,
    has_webhook: bool,
) -> Result<Option<Answer>> {
    plan_look(db, claim.id, None)?;
    let mut select = db.prepare_cached("SELECT * FROM answers WHERE id = ?")?;
    let known = select.query_row([claim.id.0], read_answer).optional()?;
    let cost = |claim: &Claim| if claim.refunded { 0 } else { claim.price.0.cast_signed() };
    let was_overturned = known.as_ref().is_some_and(|it| it.claim.overturned);
    let charged = known.as_ref().map_or(0, |it| cost(&it.claim));
    claim.overturned |= was_overturned;
    claim.refunded |= known.as_ref().is_some_and(|it| it.claim.refunded);
    claim.price = claim.price.max(known.as_ref().map_or(Credits::ZERO, |it| it.claim.price));
    let is_news = claim.overturned && !was_overturned;
    let origin = known.map_or(origin, |it| it.origin);
    let Origin { spender: Spender { user, key_name }, request_id, created, model } = &origin;
    let mut insert = db.prepare_cached(
        "INSERT INTO answers VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?10, ?11, ?12, ?13, ?14, NULL) ON CONFLICT (id)
         DO UPDATE SET price = ?10, refunded = ?11, overturned = ?12, webhook_due = webhook_due OR ?13",
    )?;
    insert.execute(params![
        claim.id.0,
        user.0,
        key_name,
        request_id,
        created,
        claim.number.0.cast_signed(),
        claim.server.0,
        claim.prompt_tokens,
        claim.completion_tokens,
        claim.price.0.cast_signed(),
        claim.refunded,
        claim.overturned,
        is_news && has_webhook,
        model,
    ])?;
    let mut charge = db.prepare_cached(
        "INSERT INTO spending VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET credits = credits + ?3",
    )?;
    charge.execute(params![user.0, key_name, cost(&claim) - charged])?;
    Ok(is_news.then_some(Answer { claim, origin }))
}

pub fn spent(db: &Connection, Spender { user, key_name }: &Spender) -> Result<Credits> {
    let mut select =
        db.prepare_cached("SELECT credits FROM spending WHERE user = ? AND key_name = ?")?;
    let credits = select.query_row(params![user.0, key_name], |row| row.get(0)).optional()?;
    Ok(Credits(credits.unwrap_or(0_i64).cast_unsigned()))
}

/// The newest answers that come `after` one in that order. None if that is not the spender's.
pub fn list(
    db: &Connection,
    Spender { user, key_name }: &Spender,
    only_overturned: bool,
    after: Option<AnswerId>,
    most: u32,
) -> Result<Option<Vec<Answer>>> {
    let mut find =
        db.prepare_cached("SELECT serial FROM answers WHERE id = ? AND user = ? AND key_name = ?")?;
    let mut serial =
        |id: AnswerId| find.query_row(params![id.0, user.0, key_name], |row| row.get(0)).optional();
    let Some(below) = after.map_or(Ok(Some(i64::MAX)), &mut serial)? else { return Ok(None) };
    let source = match only_overturned {
        true => "answers INDEXED BY overturned_of_key WHERE overturned AND",
        false => "answers INDEXED BY answers_of_key WHERE",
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
    let number: Option<i64> =
        db.query_row("SELECT min(number) FROM answers", [], |row| row.get(0))?;
    Ok(number.map(|number| AnswerNo(number.cast_unsigned())))
}

/// The ids of those with this number that are not known to be overturned. A restored judge gives a number again.
pub fn standing(db: &Connection, number: AnswerNo) -> Result<Vec<AnswerId>> {
    let mut select =
        db.prepare_cached("SELECT id FROM answers WHERE number = ? AND NOT overturned")?;
    select.query_map([number.0.cast_signed()], |row| row.get(0).map(AnswerId))?.collect()
}

pub fn webhooks_due(db: &Connection, most: u32) -> Result<Vec<Answer>> {
    let mut select =
        db.prepare_cached("SELECT * FROM answers WHERE webhook_due ORDER BY serial LIMIT ?")?;
    select.query_map([most], read_answer)?.collect()
}

pub fn note_webhook_sent(db: &Connection, id: AnswerId) -> Result<()> {
    db.prepare_cached("UPDATE answers SET webhook_due = 0 WHERE id = ?")?.execute([id.0]).map(drop)
}

pub fn prune(db: &Connection) -> Result<()> {
    let mut delete = db.prepare_cached(
        "DELETE FROM answers WHERE serial <= (SELECT max(serial) FROM answers) - ?",
    )?;
    delete.execute([ANSWERS_KEPT]).map(drop)
}

fn read_origin(row: &Row) -> Result<Origin> {
    let spender = Spender { user: PartyKey(row.get(1)?), key_name: row.get(2)? };
    Ok(Origin { spender, request_id: row.get(3)?, created: row.get(4)?, model: row.get("model")? })
}

fn read_answer(row: &Row) -> Result<Answer> {
    let unsigned = |column| row.get(column).map(i64::cast_unsigned);
    let claim = Claim {
        id: AnswerId(row.get(0)?),
        number: AnswerNo(unsigned(5)?),
        server: PartyKey(row.get(6)?),
        prompt_tokens: row.get(7)?,
        completion_tokens: row.get(8)?,
        price: Credits(unsigned(9)?),
        refunded: row.get(10)?,
        overturned: row.get(11)?,
    };
    Ok(Answer { claim, origin: read_origin(row)? })
}
