//! The overturned answers that each webhook has yet to accept, and the task that posts them.
//!
//! Each notice has its own time for the next try, so those that are refused hold up no others.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use rusqlite::{Connection, Result};
use serde_json::json;
use tokio::time::{sleep, timeout};
use tollgate_protocol::AnswerId;

use super::rows::{self, Answer};
use super::webhook::WebhookId;
use super::{Shared, Webhook, unix_s};

const POSTED_AT_ONCE: u32 = 16;
/// Nothing wakes the task when a try falls due, or when another gateway adds a notice.
const POLL: Duration = Duration::from_secs(1);
const LONGEST_PAUSE_S: i64 = 300;

/// Posts each notice until it is accepted, even after a restart. So one may arrive twice.
pub async fn post_all(log: Arc<Shared>, webhook: Webhook) {
    let to = webhook.id();
    let gateway = webhook.gateway.clone();
    let start = move |db: &Connection| resume(db, to, &gateway);
    while log.db.write(start.clone()).await.is_err() {
        sleep(POLL).await;
    }
    let post = async |answer: Answer| {
        let id = answer.claim.id;
        let event_id = format!("evt_{id}");
        let event = json!({"id": event_id, "object": "event", "type": "answer.overturned",
            "created_at": unix_s(), "data": answer});
        let note: fn(&Connection, _, _) -> _ = match webhook
            .post(&event_id, event.to_string())
            .await
        {
            Ok(()) => note_accepted,
            Err(error) => {
                tracing::warn!(%id, "cannot post to the webhook, and will try again: {error:#}");
                note_refused
            }
        };
        log.db.write(move |db| note(db, id, to)).await.is_ok()
    };
    loop {
        let due = log.db.read(move |db| due(db, to)).await.unwrap_or_default();
        if !join_all(due.into_iter().map(&post)).await.contains(&true) {
            _ = timeout(POLL, log.webhook_due.notified()).await;
        }
    }
}

/// From now on, `webhook` gets a notice of each answer that falls.
pub fn register(db: &Connection, webhook: WebhookId) -> Result<()> {
    db.execute("INSERT OR IGNORE INTO webhooks VALUES (?)", [webhook]).map(drop)
}

/// Makes all of a webhook's notices due, and gives it those that no other has accepted, since its URL may have changed.
///
/// Of an earlier release's, it gets those of the `gateway` at its address, or all if there was none.
pub fn resume(db: &Connection, webhook: WebhookId, gateway: &str) -> Result<()> {
    register(db, webhook)?;
    let take = "DELETE FROM earlier_notices WHERE instr(file, ?1) = 1
        OR NOT EXISTS (SELECT 1 FROM imports WHERE instr(imports.file, ?1) = 1) RETURNING id";
    let mut take = db.prepare(take)?;
    let taken = take.query_map([format!("{gateway}.")], |row| row.get::<_, [u8; 32]>(0))?;
    for id in taken.collect::<Result<Vec<_>>>()? {
        let give = "INSERT OR IGNORE INTO notices (id, webhook)
            SELECT id, ? FROM purchases WHERE id = ? AND overturned";
        db.execute(give, (webhook, id))?;
    }
    let inherit = "INSERT OR IGNORE INTO notices (id, webhook)
        SELECT id, ? FROM purchases INDEXED BY webhooks_due WHERE webhook_due ORDER BY serial";
    db.execute(inherit, [webhook])?;
    db.execute("UPDATE notices SET failures = 0, post_at_s = 0 WHERE webhook = ?", [webhook])
        .map(drop)
}

/// Answer `id` has fallen.
pub fn add(db: &Connection, id: AnswerId) -> Result<()> {
    let insert = "INSERT OR IGNORE INTO notices (id, webhook) SELECT ?, webhook FROM webhooks";
    if db.prepare_cached(insert)?.execute([id.0])? > 0 {
        set_due(db, id, true)?;
    }
    Ok(())
}

/// A new history has undone the verdict against answer `id`.
pub fn withdraw(db: &Connection, id: AnswerId) -> Result<()> {
    db.execute("DELETE FROM notices WHERE id = ?", [id.0])?;
    set_due(db, id, false)
}

/// Those that have never been tried come first.
pub fn due(db: &Connection, webhook: WebhookId) -> Result<Vec<Answer>> {
    let mut select = db.prepare_cached(
        "SELECT purchases.* FROM notices JOIN purchases USING (id)
         WHERE webhook = ? AND post_at_s <= ? ORDER BY post_at_s, notice LIMIT ?",
    )?;
    select.query_map((webhook, unix_s(), POSTED_AT_ONCE), rows::read_answer)?.collect()
}

fn note_accepted(db: &Connection, id: AnswerId, webhook: WebhookId) -> Result<()> {
    db.execute("DELETE FROM notices WHERE id = ? AND webhook = ?", (id.0, webhook))?;
    set_due(db, id, false)
}

fn note_refused(db: &Connection, id: AnswerId, webhook: WebhookId) -> Result<()> {
    let update =
        "UPDATE notices SET failures = failures + 1, post_at_s = ? + min(2 << min(failures, 16), ?)
        WHERE id = ? AND webhook = ?";
    db.execute(update, (unix_s(), LONGEST_PAUSE_S, id.0, webhook)).map(drop)
}

fn set_due(db: &Connection, id: AnswerId, is_due: bool) -> Result<()> {
    let mut update = db.prepare_cached("UPDATE purchases SET webhook_due = ? WHERE id = ?")?;
    update.execute((is_due, id.0)).map(drop)
}
