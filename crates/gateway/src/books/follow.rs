//! The tasks that keep the log in step with the judge.
//!
//! They only choose which rows to [`refresh`], which replaces a row's claim with the judge's.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, sleep_until};
use tollgate_client::News;
use tollgate_protocol::{
    AnswerId, AnswerNo, AnswerRef, AnswerView, AuditStatus, Credits, Event, Status, Topics,
};

use super::rows::{self, Claim, Origin, Spender};
use super::shared::Shared;
use super::{Sql, Unavailable, customers, leases, notices, proofs};
use crate::buyer::audit_price;

const ASKED_AT_ONCE: usize = 50;
/// The most open orders that are asked about in a second. An overload can leave thousands.
const LOOKS_PER_SECOND: u32 = 50;
/// The most rows that are read again in a second, after a gap in the feed.
const REVIEWS_PER_SECOND: u32 = 200;
const SECOND: Duration = Duration::from_secs(1);
/// The longest between two looks at an open order or audit.
const LONGEST_PAUSE_S: i64 = 300;
/// How long an order is taken to stand if another gateway or an earlier release signed it.
const UNKNOWN_LIFETIME_MS: u64 = 3_600_000;
/// Older answers are deleted.
const ANSWERS_KEPT: i64 = 5_000_000;

/// Notes each refund and each verdict against an answer that was bought here.
pub async fn verdicts(log: Arc<Shared>) {
    let topics = Topics { overturnings: true, refunds: true, resting: true, ..Topics::default() };
    let mut feed = log.client.feed(topics);
    loop {
        if let News::Events { events, .. } = feed.next().await {
            let ids = events.iter().filter_map(|event| match *event {
                Event::Refunded { id, .. } | Event::Settled { id, .. } => Some(id),
                _ => None,
            });
            if refresh_all(&log, ids.collect()).await.is_ok() {
                continue;
            }
        }
        log.gap.notify_one();
    }
}

/// Makes up for each gap in what the log has been told. Every start is one.
pub async fn gaps(log: Arc<Shared>) {
    let mut is_behind = false;
    loop {
        let catching_up = async {
            while catch_up(&log).await.is_err() {
                sleep(SECOND).await;
            }
        };
        is_behind = tokio::select! {
            () = log.gap.notified() => true,
            () = catching_up, if is_behind => false,
        };
    }
}

/// The judge lists its verdicts, so those come first. It lists no refunds, and nothing that a restore has undone.
async fn catch_up(log: &Arc<Shared>) -> Result<(), Unavailable> {
    let mut from = log.db.read(rows::lowest_number).await?;
    while let Some(first) = from {
        let page = log.client.overturned(first).await;
        from = page.next.map(AnswerNo);
        let own = move |db: &dyn Sql| {
            page.items.into_iter().map(|number| rows::standing(db, number)).collect()
        };
        let own: Vec<Vec<AnswerId>> = log.db.read(own).await?;
        refresh_all(log, own.concat()).await?;
    }
    let epoch = log.client.epoch().ok_or(Unavailable)?;
    log.db.write(move |db| rows::enter_epoch(db, epoch)).await?;
    let mut below = i64::MAX;
    loop {
        let next_page_at = Instant::now() + SECOND;
        let page = log.db.read(move |db| rows::unclosed(db, below, REVIEWS_PER_SECOND)).await?;
        let Some(&(last, _)) = page.last() else { return Ok(()) };
        below = last;
        refresh_all(log, page.into_iter().map(|(_, id)| id).collect()).await?;
        sleep_until(next_page_at).await;
    }
}

/// Finds what the feed does not tell: the claims and expiries of open orders, and the ends of audits.
pub async fn open_orders(log: Arc<Shared>) {
    loop {
        sleep(SECOND).await;
        let due = |db: &dyn Sql| rows::looks_due(db, db.now_s(), LONGEST_PAUSE_S, LOOKS_PER_SECOND);
        // Those that fail stay due.
        _ = refresh_all(&log, log.db.read(due).await.unwrap_or_default()).await;
    }
}

/// Renews the lease and the holds, and prunes the log, or else finds out when a faulty one can be written again.
pub async fn upkeep(log: Arc<Shared>) {
    loop {
        sleep(SECOND).await;
        let gateway = log.db.gateway();
        drop(log.db.write_unflushed(move |db| leases::renew(db, gateway)));
        _ = log.holds.renew().await;
        _ = match log.db.health() {
            Ok(()) => {
                log.db
                    .write(|db| {
                        rows::prune(db, ANSWERS_KEPT)
                            .and(proofs::prune(db))
                            .and(customers::prune_days(db))
                    })
                    .await
            }
            Err(_) => log.db.write(rows::probe).await,
        };
    }
}

async fn refresh_all(log: &Arc<Shared>, ids: Vec<AnswerId>) -> Result<(), Unavailable> {
    stream::iter(ids).map(Ok).try_for_each_concurrent(ASKED_AT_ONCE, |id| refresh(log, id)).await
}

/// Brings the row of answer `id`, if it has one, to what two replicas have.
///
/// The judge's word is written only if the row is still as it was before the judge was asked.
/// So an earlier word never replaces a later one, even from another process.
pub async fn refresh(log: &Arc<Shared>, id: AnswerId) -> Result<(), Unavailable> {
    while let Some(known) = log.db.read(move |db| rows::claim(db, id)).await? {
        let asked_at = log.client.ready().await;
        let view = log.client.agreed_answer(AnswerRef::Id(id)).await;
        // One replica's word cannot void an order of the present epoch.
        let first_epoch = match view {
            Some(_) => 0,
            None => log.client.charter().await.epoch.min(log.client.epoch().unwrap_or(0)),
        };
        let claim = view.as_ref().map(claim_of);
        let server = claim.as_ref().map(|it| it.server);
        let retention_ms = log.client.genesis().settings.retention_ms;
        let webhook = log.webhook.get().copied();
        let correct = move |db: &dyn Sql| {
            if rows::claim(db, id)?.as_ref() != Some(&known) {
                return Ok(None);
            }
            let mut origin = None;
            if let Some((view, claim)) = view.as_ref().zip(claim.as_ref()) {
                origin = rows::set_claim(db, claim)?;
                let settled_at = (view.status != Status::Pending).then_some(asked_at);
                rows::set_settled(db, id, settled_at, retention_ms)?;
            } else {
                rows::void_before(db, id, first_epoch)?;
                rows::set_unclaimed(db, id, asked_at, asked_at.after(UNKNOWN_LIFETIME_MS))?;
            }
            if view.as_ref().is_none_or(has_open_audit) {
                rows::plan_look(db, id, db.now_s(), asked_at, LONGEST_PAUSE_S)?;
            }
            let is_overturned = |it: Option<Claim>| it.is_some_and(|it| it.overturned);
            match (is_overturned(known), is_overturned(claim)) {
                (false, true) => {
                    webhook.map(|webhook| notices::register(db, webhook)).transpose()?;
                    notices::add(db, id)?;
                    return Ok(Some(origin));
                }
                (true, false) => notices::withdraw(db, id)?,
                _ => {}
            }
            Ok(Some(None))
        };
        let Some(fallen) = log.db.write(correct).await? else { continue };
        if let Some((origin, server)) = fallen.zip(server) {
            let Origin { spender: Spender { key_name, .. }, request_id, .. } = origin;
            tracing::warn!(%id, %server, key_name, request_id, "an answer has been overturned, and refunded");
            log.overturned.fetch_add(1, Relaxed);
            log.webhook_due.notify_one();
        }
        log.holds.released.notify_waiters();
        break;
    }
    Ok(())
}

fn claim_of(view: &AnswerView) -> Claim {
    let overturned = matches!(view.status, Status::Overturned(_));
    let answer_cost = if view.is_refunded() { Credits::ZERO } else { view.receipt.price };
    let audit =
        view.audit.filter(|it| it.refunded_by.is_none() && it.status != AuditStatus::Unaudited);
    let audit_cost = if overturned { Credits::ZERO } else { audit_price(audit) };
    Claim {
        id: view.receipt.id,
        number: view.receipt.answer,
        server: view.server,
        prompt_tokens: view.lengths.input_tokens(),
        cached_tokens: view.cached_tokens,
        completion_tokens: view.lengths.output,
        price: view.receipt.price + audit_price(view.audit),
        cost: answer_cost + audit_cost,
        refunded: view.is_refunded(),
        overturned,
    }
}

/// Whether the price of an ordered audit may yet come back.
fn has_open_audit(view: &AnswerView) -> bool {
    use AuditStatus::{Failed, Passed, Unaudited};
    view.audit.is_some_and(|it| it.is_ordered && !matches!(it.status, Passed | Failed | Unaudited))
}
