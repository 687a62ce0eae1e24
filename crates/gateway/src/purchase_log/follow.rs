//! The tasks that keep the log in step with the judge, and pass its news on.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::time::sleep;
use tollgate_client::{Client, News};
use tollgate_protocol::{AnswerId, AnswerNo, AnswerRef, Event, Status, Topics};

use super::rows::{self, Answer, Claim, Origin};
use super::{Shared, Unavailable, Webhook, audit_price, unix_s};

const ASKED_AT_ONCE: usize = 16;
/// The most orders that are asked about in a second. An overload can leave thousands.
const LOOKS_PER_SECOND: i64 = 50;
/// An order with no claim is asked about again at this many times its age.
const LOOK_BACKOFF: i64 = 8;
/// No order is claimed so long after it was placed.
const LAST_LOOK_S: i64 = 3600;
const POSTED_AT_ONCE: u32 = 16;
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);

/// Notes each refund and each verdict against an answer that was bought here.
pub async fn verdicts(log: Arc<Shared>, client: Client) {
    let topics = Topics { overturnings: true, refunds: true, resting: true, ..Topics::default() };
    let mut feed = client.feed(topics);
    loop {
        let news = tokio::select! {
            news = feed.next() => Some(news),
            () = log.moved.notified() => None,
        };
        if let Some(News::Events { events, .. }) = news {
            let ids = events.iter().filter_map(|event| match *event {
                Event::Refunded { id, .. } | Event::Settled { id, .. } => Some(id),
                _ => None,
            });
            if refresh_own(&log, &client, ids.collect()).await.is_ok() {
                continue;
            }
        }
        while catch_up(&log, &client).await.is_err() {
            sleep(FIRST_PAUSE).await;
        }
    }
}

/// Finds the verdicts that the feed has missed.
async fn catch_up(log: &Arc<Shared>, client: &Client) -> Result<(), Unavailable> {
    let mut from = log.db.run(rows::lowest_number).await?;
    while let Some(first) = from {
        let page = client.overturned(first).await;
        from = page.next.map(AnswerNo);
        let own =
            move |db: &_| page.items.into_iter().map(|number| rows::standing(db, number)).collect();
        let own: Vec<Vec<AnswerId>> = log.db.run(own).await?;
        refresh_own(log, client, own.concat()).await?;
    }
    Ok(())
}

async fn refresh_own(
    log: &Arc<Shared>,
    client: &Client,
    ids: Vec<AnswerId>,
) -> Result<(), Unavailable> {
    if ids.is_empty() {
        return Ok(());
    }
    let with_origin =
        move |db: &_| ids.into_iter().map(|id| Ok((id, rows::origin(db, id)?))).collect();
    let origins: Vec<_> = log.db.run(with_origin).await?;
    let own = origins.into_iter().filter_map(|(id, origin)| Some((id, origin?)));
    let refresh = |(id, origin)| async move { _ = refresh(log, client, id, origin).await };
    stream::iter(Vec::from_iter(own)).for_each_concurrent(ASKED_AT_ONCE, refresh).await;
    Ok(())
}

/// Notes what two replicas have of an answer. False if it has no claim.
async fn refresh(log: &Arc<Shared>, client: &Client, id: AnswerId, origin: Origin) -> bool {
    let Some(view) = client.agreed_answer(AnswerRef::Id(id)).await else { return false };
    let claim = Claim {
        id,
        number: view.receipt.answer,
        server: view.server,
        prompt_tokens: view.lengths.prompt,
        completion_tokens: view.lengths.output,
        price: view.receipt.price + audit_price(view.audit),
        refunded: view.is_refunded(),
        overturned: matches!(view.status, Status::Overturned(_)),
    };
    log.note_claim(origin, claim, None).await;
    true
}

/// Finds the claims of orders whose purchases failed, or whose gateway died.
pub async fn late_claims(log: Arc<Shared>, client: Client) {
    loop {
        sleep(Duration::from_secs(1)).await;
        let now_s = unix_s();
        let due = log
            .db
            .run(move |db| rows::prune(db).and(rows::orders_due(db, now_s, LOOKS_PER_SECOND)));
        let look = async |(id, origin): (AnswerId, Origin)| {
            let age_s = now_s - origin.created;
            let next_s = (age_s < LAST_LOOK_S).then_some(origin.created + age_s * LOOK_BACKOFF);
            if !refresh(&log, &client, id, origin).await {
                drop(log.db.run(move |db| rows::plan_look(db, id, next_s)));
            }
        };
        join_all(due.await.unwrap_or_default().into_iter().map(look)).await;
    }
}

/// Posts each notice until it is accepted, even after a restart. So one may arrive twice.
pub async fn post_webhooks(log: Arc<Shared>, webhook: Webhook) {
    let post = async |answer: Answer| {
        let id = answer.claim.id;
        let event_id = format!("evt_{id}");
        let event = json!({"id": event_id, "object": "event", "type": "answer.overturned",
            "created_at": unix_s(), "data": answer});
        if let Err(error) = webhook.post(&event_id, event.to_string()).await {
            tracing::warn!(%id, "cannot post to the webhook, and will try again: {error:#}");
            return false;
        }
        log.db.run(move |db| rows::note_webhook_sent(db, id)).await.is_ok()
    };
    let mut pause = FIRST_PAUSE;
    loop {
        let is_sent = match log.db.run(|db| rows::webhooks_due(db, POSTED_AT_ONCE)).await {
            Ok(due) if due.is_empty() => {
                log.webhook_due.notified().await;
                continue;
            }
            Ok(due) => join_all(due.into_iter().map(&post)).await.contains(&true),
            Err(Unavailable) => false,
        };
        if is_sent {
            pause = FIRST_PAUSE;
        } else {
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }
}
