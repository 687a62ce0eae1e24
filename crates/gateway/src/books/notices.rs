//! The overturned answers that each webhook has yet to accept, and the task that posts them.
//!
//! Each notice has its own time for the next try, so those that are refused hold up no others.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::{sleep, timeout};
use tollgate_protocol::AnswerId;

use super::rows::{self, Answer};
use super::shared::Shared;
use super::webhook::WebhookId;
use super::{Result, Sql, Webhook, params, unix_s};

const POSTED_AT_ONCE: u32 = 16;
/// Nothing wakes the task when a try falls due, or when another gateway adds a notice.
const POLL: Duration = Duration::from_secs(1);
const LONGEST_PAUSE_S: i64 = 300;
const LEASE_S: i64 = 20;

/// Posts each notice until it is accepted, even after a restart. So one may arrive twice.
pub async fn post_all(log: Arc<Shared>, webhook: Webhook) {
    let to = webhook.id();
    let gateway = webhook.gateway.clone();
    let start = move |db: &dyn Sql| resume(db, to, &gateway);
    while log.db.write(start.clone()).await.is_err() {
        sleep(POLL).await;
    }
    let post = async |answer: Answer| {
        let id = answer.claim.id;
        let event_id = format!("evt_{id}");
        let event = json!({"id": event_id, "object": "event", "type": "answer.overturned",
            "created_at": unix_s(), "data": answer});
        let note: fn(&dyn Sql, _, _) -> _ = match webhook.post(&event_id, event.to_string()).await {
            Ok(()) => note_accepted,
            Err(error) => {
                tracing::warn!(%id, "cannot post to the webhook, and will try again: {error:#}");
                note_refused
            }
        };
        log.db.write(move |db| note(db, id, to)).await.is_ok()
    };
    loop {
        let due = log.db.write_unflushed(move |db| take_due(db, to)).await.unwrap_or_default();
        if !join_all(due.into_iter().map(&post)).await.contains(&true) {
            _ = timeout(POLL, log.webhook_due.notified()).await;
        }
    }
}

/// From now on, `webhook` gets a notice of each answer that falls.
pub fn register(db: &dyn Sql, webhook: WebhookId) -> Result<()> {
    db.execute("INSERT INTO webhooks VALUES (?1) ON CONFLICT DO NOTHING", params![webhook])
}

/// Makes all of a webhook's notices due, and gives it those that no other has accepted, since its URL may have changed.
///
/// Of an earlier release's, it gets those of the `gateway` at its address, or all if there was none.
pub fn resume(db: &dyn Sql, webhook: WebhookId, gateway: &str) -> Result<()> {
    register(db, webhook)?;
    let take = "DELETE FROM earlier_notices WHERE substr(file, 1, length(?1)) = ?1 OR NOT EXISTS
        (SELECT 1 FROM imports WHERE substr(imports.file, 1, length(?1)) = ?1 AND imports.file LIKE '%.sqlite')
        RETURNING id";
    for id in db.rows(take, params![format!("{gateway}.")], |row| row.get::<[u8; 32]>(0))? {
        let give = "INSERT INTO notices (id, webhook)
            SELECT id, ?1 FROM purchases WHERE id = ?2 AND overturned ON CONFLICT DO NOTHING";
        db.execute(give, params![webhook, id])?;
    }
    let inherit = "INSERT INTO notices (id, webhook)
        SELECT id, ?1 FROM purchases INDEXED BY webhooks_due WHERE webhook_due ORDER BY serial ON CONFLICT DO NOTHING";
    db.execute(inherit, params![webhook])?;
    let reset = "UPDATE notices SET failures = 0, post_at_s = 0 WHERE webhook = ?1";
    db.execute(reset, params![webhook])
}

/// Answer `id` has fallen.
pub fn add(db: &dyn Sql, id: AnswerId) -> Result<()> {
    let insert = "INSERT INTO notices (id, webhook) SELECT ?1, webhook FROM webhooks WHERE true ON CONFLICT DO NOTHING
        RETURNING 1";
    if db.exists(insert, params![id.0])? {
        set_due(db, id, true)?;
    }
    Ok(())
}

/// A new history has undone the verdict against answer `id`.
pub fn withdraw(db: &dyn Sql, id: AnswerId) -> Result<()> {
    db.execute("DELETE FROM notices WHERE id = ?1", params![id.0])?;
    set_due(db, id, false)
}

/// Those that have never been tried come first.
pub fn due(db: &dyn Sql, webhook: WebhookId) -> Result<Vec<Answer>> {
    let select = "SELECT purchases.* FROM notices JOIN purchases USING (id)
        WHERE webhook = ?1 AND post_at_s <= ?2 ORDER BY post_at_s, notice LIMIT ?3";
    db.rows(select, params![webhook, db.now_s(), POSTED_AT_ONCE], rows::read_answer)
}

/// Those that are [`due`]. Other gateways with this webhook leave them alone for as long as a post can take.
fn take_due(db: &dyn Sql, webhook: WebhookId) -> Result<Vec<Answer>> {
    let due = due(db, webhook)?;
    for answer in &due {
        let update = "UPDATE notices SET post_at_s = ?1 WHERE id = ?2 AND webhook = ?3";
        db.execute(update, params![db.now_s() + LEASE_S, answer.claim.id.0, webhook])?;
    }
    Ok(due)
}

fn note_accepted(db: &dyn Sql, id: AnswerId, webhook: WebhookId) -> Result<()> {
    db.execute("DELETE FROM notices WHERE id = ?1 AND webhook = ?2", params![id.0, webhook])?;
    set_due(db, id, false)
}

fn note_refused(db: &dyn Sql, id: AnswerId, webhook: WebhookId) -> Result<()> {
    let update = "UPDATE notices SET failures = failures + 1, post_at_s = ?1 + least(2 << CAST(least(failures, 16) AS INTEGER), ?2)
        WHERE id = ?3 AND webhook = ?4";
    db.execute(update, params![db.now_s(), LONGEST_PAUSE_S, id.0, webhook])
}

fn set_due(db: &dyn Sql, id: AnswerId, is_due: bool) -> Result<()> {
    db.execute("UPDATE purchases SET webhook_due = ?1 WHERE id = ?2", params![is_due, id.0])
}
