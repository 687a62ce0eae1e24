//! What each API key has bought through this gateway, what it has spent, and which answers have fallen.
//!
//! The judge has every answer, but knows nothing of API keys and lists no user's answers. An order
//! is logged as it goes out, so an answer is listed even if its client or this gateway did not see it end.

mod database;
mod follow;
mod rows;
mod webhook;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::SystemTime;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tollgate_client::Client;
use tollgate_protocol::{AnswerId, AuditView, Credits};

use self::database::Database;
pub(crate) use self::database::{LaterFormat, Unavailable};
pub(crate) use self::rows::{Answer, Claim, Origin, Spender};
pub use self::webhook::Webhook;

/// How long after an order the judge is first asked about it, if its purchase has shown no claim.
const FIRST_LOOK_S: i64 = 10;

/// One gateway's log. It follows the judge until it is dropped.
pub(crate) struct PurchaseLog {
    shared: Arc<Shared>,
    client: Client,
    tasks: Mutex<JoinSet<()>>,
    /// Where each spender's requests wait for a part of its limit.
    lines: Mutex<BTreeMap<Spender, Arc<tokio::sync::Mutex<()>>>>,
}

struct Shared {
    db: Database,
    /// The most that each spender's requests under way can cost, if it has a limit.
    reserved: Mutex<BTreeMap<Spender, Credits>>,
    released: Notify,
    overturned: AtomicU64,
    has_webhook: AtomicBool,
    webhook_due: Notify,
    /// The database has changed for another, whose answers may have fallen meanwhile.
    moved: Notify,
}

/// A part of a spending limit that one request may use.
pub(crate) struct Reservation {
    shared: Arc<Shared>,
    spender: Spender,
    pub credits: Credits,
}

/// A key's limit does not cover a request.
pub(crate) struct OverLimit {
    pub left: Credits,
}

impl PurchaseLog {
    pub fn open(client: Client) -> Self {
        let shared = Arc::new(Shared {
            db: Database::new(),
            reserved: Mutex::default(),
            released: Notify::new(),
            overturned: 0.into(),
            has_webhook: false.into(),
            webhook_due: Notify::new(),
            moved: Notify::new(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(follow::verdicts(shared.clone(), client.clone()));
        tasks.spawn(follow::late_claims(shared.clone(), client.clone()));
        Self { shared, client, tasks: tasks.into(), lines: Mutex::default() }
    }

    /// Keeps the log beside `folder`. It must be called before anything is bought, and blocks.
    pub fn keep_beside(&self, folder: &Path) -> anyhow::Result<()> {
        // A cache outlasts local markets, whose gateways have the same address.
        let cluster = self.client.cluster().to_string();
        let path = folder.with_added_extension(format!("{}.sqlite", &cluster[..16]));
        anyhow::Context::with_context(self.shared.db.move_to(&path), || {
            path.display().to_string()
        })?;
        self.shared.moved.notify_one();
        self.shared.webhook_due.notify_one();
        Ok(())
    }

    /// From now on, posts to `webhook` for each answer that is overturned.
    pub fn notify(&self, webhook: Webhook) {
        self.shared.has_webhook.store(true, Relaxed);
        self.tasks.lock().spawn(follow::post_webhooks(self.shared.clone(), webhook));
    }

    /// How many of its answers this process has seen overturned.
    pub fn overturned(&self) -> u64 {
        self.shared.overturned.load(Relaxed)
    }

    /// Sets aside as much of `wanted` as it can, or else all that is left of `limit` if that covers `least`.
    /// It waits its turn while the spender's other requests have reserved too much.
    pub async fn reserve(
        &self,
        spender: &Spender,
        limit: Credits,
        least: Credits,
        wanted: RangeInclusive<Credits>,
    ) -> Result<Result<Reservation, OverLimit>, Unavailable> {
        let (enough, most) = wanted.into_inner();
        let line = self.lines.lock().entry(spender.clone()).or_default().clone();
        let _turn = line.lock().await;
        loop {
            let released = self.shared.released.notified();
            let shared = self.shared.clone();
            let spender = spender.clone();
            // On the database's thread, where a purchase's price replaces its reservation in one step.
            let try_reserve = move |db: &_| {
                let left = limit - rows::spent(db, &spender)?.min(limit);
                let mut reserved = shared.reserved.lock();
                let free = left - reserved.get(&spender).map_or(Credits::ZERO, |&it| it.min(left));
                if left < least {
                    return Ok(Some(Err(OverLimit { left })));
                } else if free < enough.min(left) {
                    return Ok(None);
                }
                let credits = most.min(free);
                *reserved.entry(spender.clone()).or_default() += credits;
                drop(reserved);
                Ok(Some(Ok(Reservation { shared, spender, credits })))
            };
            if let Some(outcome) = self.shared.db.run(try_reserve).await? {
                return Ok(outcome);
            }
            released.await;
        }
    }

    /// An order for answer `id` may be about to go out.
    pub fn note_order(&self, id: AnswerId, origin: Origin) {
        let look_at_s = unix_s() + FIRST_LOOK_S;
        drop(self.shared.db.run(move |db| rows::add_order(db, id, &origin, look_at_s)));
    }

    /// The purchase has a claim, whose price takes the place of its `reservation`.
    pub fn note_claim(&self, origin: Origin, claim: Claim, reservation: Option<Reservation>) {
        drop(self.shared.note_claim(origin, claim, reservation));
    }

    /// Who has ordered answer `id`, if the log knows.
    pub async fn spender_of(&self, id: AnswerId) -> Result<Option<Spender>, Unavailable> {
        self.shared.db.run(move |db| Ok(rows::origin(db, id)?.map(|it| it.spender))).await
    }

    pub async fn spent(&self, spender: Spender) -> Result<Credits, Unavailable> {
        self.shared.db.run(move |db| rows::spent(db, &spender)).await
    }

    /// The newest answers that come `after` one in that order. None if that is not the spender's.
    pub async fn list(
        &self,
        spender: Spender,
        only_overturned: bool,
        after: Option<AnswerId>,
        most: u32,
    ) -> Result<Option<Vec<Answer>>, Unavailable> {
        self.shared.db.run(move |db| rows::list(db, &spender, only_overturned, after, most)).await
    }
}

impl Shared {
    fn note_claim(
        self: &Arc<Self>,
        origin: Origin,
        claim: Claim,
        reservation: Option<Reservation>,
    ) -> impl Future + use<> {
        let shared = self.clone();
        self.db.run(move |db| {
            let fallen = rows::note_claim(db, origin, claim, shared.has_webhook.load(Relaxed));
            drop(reservation);
            if let Some(Answer { claim: Claim { id, server, .. }, origin }) = fallen? {
                let Origin { spender: Spender { key_name, .. }, request_id, .. } = origin;
                tracing::warn!(%id, %server, key_name, request_id, "an answer has been overturned, and refunded");
                shared.overturned.fetch_add(1, Relaxed);
                shared.webhook_due.notify_one();
            }
            Ok(())
        })
    }
}

impl Reservation {
    /// Makes so many of its credits a reservation of their own.
    pub fn split_off(&mut self, credits: Credits) -> Self {
        self.credits -= credits;
        Self { shared: self.shared.clone(), spender: self.spender.clone(), credits }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut reserved = self.shared.reserved.lock();
        let rest = reserved.remove(&self.spender).map(|all| all - self.credits);
        reserved.extend(
            rest.filter(|&rest| rest > Credits::ZERO).map(|rest| (self.spender.clone(), rest)),
        );
        self.shared.released.notify_waiters();
    }
}

/// What the user pays for an answer's audit.
pub(crate) fn audit_price(audit: Option<AuditView>) -> Credits {
    audit.filter(|audit| audit.is_ordered).map_or(Credits::ZERO, |audit| audit.price)
}

/// Seconds since 1970.
pub(crate) fn unix_s() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs().cast_signed()
}
