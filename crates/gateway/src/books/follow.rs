//! The tasks that keep the books in step with the judge.
//!
//! The feed and the judge's list only mark rows as having news. One worker then [refreshes](refresh_all) those, which
//! replaces each one's claim with the judge's. The marks and the [`Cursor`] are in the books, so a restart loses neither.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tollgate_client::News;
use tollgate_protocol::{
    AnswerId, AnswerRef, AnswerView, AuditStatus, Credits, Event, LogTime, Page, Refunds, Status,
    Topics,
};

use super::cursor::{self, Cursor};
use super::rows::{self, Claim, Known, Origin, Spender};
use super::shared::Shared;
use super::webhook::WebhookId;
use super::{Result, Sql, Unavailable, customers, leases, notices, proofs};
use crate::buyer::audit_price;

const ASKED_AT_ONCE: usize = 50;
/// The most rows with news that are taken on together.
const NEWS_AT_ONCE: u32 = 1000;
/// The most open orders that are asked about in a second. An overload can leave thousands.
const LOOKS_PER_SECOND: u32 = 50;
/// The most rows that are read again in a second, after the judge's history has changed.
const REVIEWS_PER_SECOND: u32 = 200;
const SECOND: Duration = Duration::from_secs(1);
/// How often the judge is asked which answers have been closed.
const BETWEEN_CLOSINGS: Duration = Duration::from_secs(60);
/// The longest between two looks at an open order or audit.
const LONGEST_PAUSE_S: i64 = 300;
/// How long an order is taken to stand if another gateway or an earlier release signed it.
const UNKNOWN_LIFETIME_MS: u64 = 3_600_000;
/// Older answers are deleted, once they are closed.
const ANSWERS_KEPT: i64 = 5_000_000;
/// So many jobs delete more answers than a gateway sells in a second.
const PRUNINGS_PER_SECOND: u32 = 4;

/// Marks the rows of the answers that are refunded or overturned.
pub async fn listen(log: Arc<Shared>) {
    let topics = Topics { overturnings: true, refunds: true, resting: true, ..Topics::default() };
    let mut feed = log.client.feed(topics);
    loop {
        let is_noted = match feed.next().await {
            News::Gap { .. } => false,
            News::Events { events, .. } => {
                let ids = Vec::from_iter(events.iter().filter_map(|event| match *event {
                    Event::Refunded { id, .. } | Event::Settled { id, .. } => Some(id),
                    _ => None,
                }));
                if ids.is_empty() {
                    continue;
                }
                let mark =
                    |db: &dyn Sql| ids.into_iter().try_for_each(|id| rows::note_news(db, id));
                log.db.write_unflushed(mark).await.is_ok()
            }
        };
        log.has_gap.fetch_or(!is_noted, Relaxed);
        log.news.notify_one();
    }
}

/// Asks the judge about every row that needs it. Those with news come first.
pub async fn work(log: Arc<Shared>) {
    let mut worker = Follower { log, looks_at: Instant::now(), closes_at: Instant::now() };
    loop {
        match worker.step().await {
            Ok(true) => {}
            Ok(false) => _ = timeout(SECOND, worker.log.news.notified()).await,
            Err(Unavailable) => sleep(SECOND).await,
        }
    }
}

struct Follower {
    log: Arc<Shared>,
    /// When open orders and the review may next have a turn.
    looks_at: Instant,
    closes_at: Instant,
}

impl Follower {
    /// Does a little of each kind of work, and says whether more is waiting.
    async fn step(&mut self) -> Result<bool, Unavailable> {
        let log = &self.log.clone();
        if log.has_gap.swap(false, Relaxed) {
            note_gap(log).await.inspect_err(|_| log.has_gap.store(true, Relaxed))?;
        }
        let may_look = self.looks_at <= Instant::now();
        if may_look {
            self.looks_at = Instant::now() + SECOND;
        }
        let read = move |db: &dyn Sql| {
            let mut due = rows::with_news(db, NEWS_AT_ONCE)?;
            let has_news = !due.is_empty();
            if may_look {
                due.extend(rows::looks_due(db, db.now_s(), LONGEST_PAUSE_S, LOOKS_PER_SECOND)?);
            }
            Ok((cursor::read(db)?, due, has_news))
        };
        let (cursor, due, has_news) = log.db.read(read).await?;
        refresh_all(log, due).await?;
        if may_look {
            review(log, cursor).await?;
        }
        if cursor.lap_from.is_none() && Instant::now() < self.closes_at {
            return Ok(has_news);
        }
        if !read_list(log, cursor).await? {
            self.closes_at = Instant::now() + BETWEEN_CLOSINGS;
        }
        Ok(true)
    }
}

async fn note_gap(log: &Shared) -> Result<(), Unavailable> {
    log.client.ready().await;
    let epoch = log.client.epoch().ok_or(Unavailable)?;
    log.db.write(move |db| cursor::note_gap(db, epoch)).await
}

/// Reads one page of the judge's list of refunds, and says whether there is more to read.
async fn read_list(log: &Shared, cursor: Cursor) -> Result<bool, Unavailable> {
    let start = cursor.next_page();
    let refunds = match log.db.read(move |db| rows::first_number_from(db, start)).await? {
        Some(first) => log.client.agreed_refunds(first).await,
        None => Refunds { page: Page { items: Vec::new(), next: None }, closed_below: start },
    };
    if log.client.epoch().map(rows::signed) != cursor.epoch {
        log.has_gap.store(true, Relaxed);
        return Err(Unavailable);
    }
    log.db.write_unflushed(move |db| cursor.note_page(db, &refunds)).await
}

/// Asks about one page of the rows that a new history may have changed, the newest first.
async fn review(log: &Shared, cursor: Cursor) -> Result<(), Unavailable> {
    let Some(below) = cursor.review_below else { return Ok(()) };
    let page = log.db.read(move |db| rows::below_entry(db, below, REVIEWS_PER_SECOND)).await?;
    let last = page.last().map(|it| it.0);
    refresh_all(log, page.into_iter().map(|(_, id)| id).collect()).await?;
    log.db.write_unflushed(move |db| cursor.note_review(db, last)).await
}

/// Renews the lease and the holds, and prunes the log, or else finds out when a faulty one can be written again.
pub async fn upkeep(log: Arc<Shared>) {
    let prune = |db: &dyn Sql| {
        proofs::prune(db)?;
        customers::prune_days(db)?;
        cursor::prune(db, ANSWERS_KEPT)
    };
    loop {
        sleep(SECOND).await;
        let gateway = log.db.gateway();
        drop(log.db.write_unflushed(move |db| leases::renew(db, gateway)));
        _ = log.holds.renew().await;
        if log.db.health().is_err() {
            _ = log.db.write(rows::probe).await;
            continue;
        }
        for _ in 0..PRUNINGS_PER_SECOND {
            if log.db.write(prune).await != Ok(true) {
                break;
            }
        }
    }
}

/// Brings the rows of these answers, if they have any, to what two replicas have. Replies that come together share a write.
///
/// The judge's word is written only if the row is still as it was before the judge was asked.
/// So an earlier word never replaces a later one, even from another process.
pub async fn refresh_all(log: &Shared, mut ids: Vec<AnswerId>) -> Result<(), Unavailable> {
    while !ids.is_empty() {
        let unread = std::mem::take(&mut ids);
        let read = |db: &dyn Sql| unread.into_iter().map(|id| rows::known(db, id)).collect();
        let known: Vec<Option<Known>> = log.db.read(read).await?;
        let words = stream::iter(known.into_iter().flatten()).map(|known| Word::ask(log, known));
        let mut batches = words.buffer_unordered(ASKED_AT_ONCE).ready_chunks(ASKED_AT_ONCE);
        while let Some(words) = batches.next().await {
            let webhook = log.webhook.get().copied();
            let write = move |db: &dyn Sql| words.iter().map(|it| it.write(db, webhook)).collect();
            let outcomes: Vec<Outcome> = log.db.write(write).await?;
            for outcome in outcomes {
                match outcome {
                    Outcome::Outdated(id) => ids.push(id),
                    Outcome::Fallen(claim, origin) => tell_of_fall(log, &claim, *origin),
                    Outcome::Written => {}
                }
            }
            log.holds.released.notify_waiters();
        }
    }
    Ok(())
}

fn tell_of_fall(log: &Shared, &Claim { id, server, .. }: &Claim, origin: Origin) {
    let Origin { spender: Spender { key_name, .. }, request_id, .. } = origin;
    tracing::warn!(%id, %server, key_name, request_id, "an answer has been overturned, and refunded");
    log.overturned.fetch_add(1, Relaxed);
    log.webhook_due.notify_one();
}

/// What the judge has said of a row.
#[derive(Clone)]
struct Word {
    known: Known,
    asked_at: LogTime,
    claim: Option<Claim>,
    /// Whether the feed would not tell of its next change.
    needs_look: bool,
    /// Orders from before this epoch are void.
    first_epoch: u64,
}

enum Outcome {
    Written,
    /// It has been written, and the books have not known that the answer is overturned.
    Fallen(Claim, Box<Origin>),
    /// The row has changed meanwhile.
    Outdated(AnswerId),
}

impl Word {
    async fn ask(log: &Shared, known: Known) -> Self {
        let asked_at = log.client.ready().await;
        let view = log.client.agreed_answer(AnswerRef::Id(known.id)).await;
        // One replica's word cannot void an order of the present epoch.
        let first_epoch = match view {
            Some(_) => 0,
            None => log.client.charter().await.epoch.min(log.client.epoch().unwrap_or(0)),
        };
        let needs_look = view.as_ref().is_none_or(has_open_audit);
        Self { known, asked_at, claim: view.as_ref().map(claim_of), needs_look, first_epoch }
    }

    fn write(&self, db: &dyn Sql, webhook: Option<WebhookId>) -> Result<Outcome> {
        let Known { id, claim: known, news } = &self.known;
        let id = *id;
        if rows::claim(db, id)?.as_ref() != Some(known) {
            return Ok(Outcome::Outdated(id));
        }
        rows::note_heard(db, id, *news)?;
        let mut origin = None;
        if let Some(claim) = &self.claim {
            origin = rows::set_claim(db, claim)?;
        } else {
            rows::void_before(db, id, self.first_epoch)?;
            rows::set_unclaimed(db, id, self.asked_at, self.asked_at.after(UNKNOWN_LIFETIME_MS))?;
        }
        if self.needs_look {
            rows::plan_look(db, id, db.now_s(), self.asked_at, LONGEST_PAUSE_S)?;
        }
        let had_fallen = known.as_ref().is_some_and(|it| it.overturned);
        match self.claim.clone().filter(|it| it.overturned).zip(origin) {
            Some((claim, origin)) if !had_fallen => {
                webhook.map(|webhook| notices::register(db, webhook)).transpose()?;
                notices::add(db, id)?;
                return Ok(Outcome::Fallen(claim, origin.into()));
            }
            None if had_fallen => notices::withdraw(db, id)?,
            _ => {}
        }
        Ok(Outcome::Written)
    }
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
