//! What each API key has bought through this gateway, what it has spent, and which answers have fallen.
//!
//! The judge has every answer, but knows nothing of API keys and lists no user's answers. Three rules keep the two in step:
//!
//! 1. No order is signed until a flushed row has its id, its API key and the most that it can cost.
//! 2. Only the judge's state closes or corrects that row: a claim, an expiry, a refund, a verdict or a new history.
//! 3. A key's spending is the sum of its rows, and stays so when old ones are pruned.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tollgate_client::Client;
use tollgate_protocol::{AnswerId, Credits, PartyKey};

use super::holds::{Holds, PurchaseHold};
use super::limits::{Demand, Lines, OverLimit, Reservation};
use super::orders::{self, Backing, FIRST_LOOK_S};
use super::rows::{self, Answer, Claim, Nonce, Order, Origin, Spender};
use super::shared::Shared;
use super::{
    BalanceLine, Books, Sql, Unavailable, Webhook, customers, follow, notices, proofs, visits,
};
use crate::buyer::{Intent, Unrecorded};

/// One gateway's log. It follows the judge until it is dropped.
pub(crate) struct PurchaseLog {
    shared: Arc<Shared>,
    tasks: Mutex<JoinSet<()>>,
}

impl PurchaseLog {
    pub fn open(client: Client, db: Books) -> Self {
        let shared = Arc::new(Shared {
            holds: Holds::new(db.clone()),
            db,
            client,
            lines: Lines::default(),
            overturned: 0.into(),
            webhook: OnceLock::new(),
            proofs_kept_for_s: OnceLock::new(),
            webhook_due: Notify::new(),
            has_gap: true.into(),
            news: Notify::new(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(follow::listen(shared.clone()));
        tasks.spawn(follow::work(shared.clone()));
        tasks.spawn(follow::upkeep(shared.clone()));
        Self { shared, tasks: tasks.into() }
    }

    /// From now on, posts to `webhook` for each answer that is overturned.
    pub fn notify(&self, webhook: Webhook) {
        self.shared.webhook.get_or_init(|| webhook.id());
        self.tasks.lock().spawn(notices::post_all(self.shared.clone(), webhook));
    }

    /// From now on, has the proof of each answer kept for so long after its order.
    pub fn keep_proofs(&self, duration: Duration) {
        self.shared.proofs_kept_for_s.get_or_init(|| rows::signed(duration.as_secs()));
    }

    /// How many of its answers this process has seen overturned.
    pub fn overturned(&self) -> u64 {
        self.shared.overturned.load(Relaxed)
    }

    /// See [`Lines::reserve`].
    pub async fn reserve(
        &self,
        limit: (&Spender, Credits),
        demands: &[Demand],
    ) -> Result<Result<Vec<Reservation>, OverLimit>, Unavailable> {
        self.shared.lines.reserve(&self.shared.holds, limit, demands).await
    }

    /// See [`BalanceLine::join`].
    pub async fn join_line(
        &self,
        user: PartyKey,
        nonces: Vec<Nonce>,
        choices: Arc<[Nonce]>,
        credits: Credits,
    ) -> Result<BalanceLine, Unavailable> {
        BalanceLine::join(&self.shared.holds, user, nonces, choices, credits).await
    }

    /// See [`Holds::keep_nonces`].
    pub async fn keep_nonces(
        &self,
        spender: Spender,
        answers: Vec<(Nonce, AnswerId)>,
        request_hash: [u8; 32],
    ) -> Result<Option<Vec<PurchaseHold>>, Unavailable> {
        self.shared.holds.keep_nonces(spender, answers, request_hash).await
    }

    /// [Records](orders::record) and flushes an order. Only then may it be signed.
    pub async fn record(
        &self,
        order: Order,
        intent: Intent,
        origin: Origin,
        backing: Backing,
    ) -> Result<Result<u32, Unrecorded>, Unavailable> {
        let gateway = self.shared.db.gateway();
        let want_proof = self.wanting_proof(order.id, origin.spender.clone());
        let record = move |db: &dyn Sql| {
            let recorded = orders::record(db, gateway, (order, intent), &origin, backing)?;
            recorded.is_ok().then(|| want_proof(db)).transpose()?;
            Ok(recorded)
        };
        self.shared.db.write(record).await
    }

    /// Takes back the record of an order that has never left the gateway.
    pub fn withdraw(&self, order: Order) {
        self.shared.db.write_eventually(move |db| rows::withdraw(db, &order));
        self.shared.holds.released.notify_waiters();
    }

    /// See [`visits::end`].
    pub fn end_visit(&self, intent: Intent, has_failed: bool) {
        self.shared.db.write_eventually(move |db| visits::end(db, &intent, has_failed));
    }

    /// See [`rows::bought_otherwise`].
    pub async fn bought_otherwise(
        &self,
        id: AnswerId,
        origin: Origin,
    ) -> Result<Option<AnswerId>, Unavailable> {
        self.shared.db.read(move |db| rows::bought_otherwise(db, id, &origin)).await
    }

    /// The judge has signed a receipt for a recorded order. If this write is lost, the next look at the order makes up for it.
    pub fn note_receipt(&self, claim: Claim) {
        self.shared.db.write_eventually(move |db| {
            // A row that has a claim may know more than the receipt does, and is looked at in any case.
            let known = rows::claim(db, claim.id)?.flatten();
            if known.is_none_or(|it| (it.number, it.server) != (claim.number, claim.server)) {
                rows::set_claim(db, &claim)?;
            }
            Ok(())
        });
        self.shared.holds.released.notify_waiters();
    }

    /// A retry has found that answer `id` may have been ordered elsewhere, or by an earlier release. Nothing else
    /// would charge it to its API key, so it must not be delivered if this fails.
    pub async fn adopt(&self, id: AnswerId, origin: Origin) -> Result<(), Unavailable> {
        let add = self.adding(id, origin);
        let epoch = self.shared.client.epoch();
        let adopt = move |db: &dyn Sql| {
            add(db)?;
            epoch.map_or(Ok(()), |epoch| rows::note_epoch(db, id, epoch))
        };
        self.shared.db.write(adopt).await
    }

    /// The job that gives answer `id` a row, and has its proof kept if the gateway keeps those.
    fn adding(
        &self,
        id: AnswerId,
        origin: Origin,
    ) -> impl FnOnce(&dyn Sql) -> anyhow::Result<()> + Clone + use<> {
        let want_proof = self.wanting_proof(id, origin.spender.clone());
        move |db| {
            rows::add(db, id, &origin, db.now_s() + FIRST_LOOK_S)?;
            want_proof(db)
        }
    }

    fn wanting_proof(
        &self,
        id: AnswerId,
        spender: Spender,
    ) -> impl FnOnce(&dyn Sql) -> anyhow::Result<()> + Clone + use<> {
        let kept_for_s = self.shared.proofs_kept_for_s.get().copied();
        move |db| kept_for_s.map_or(Ok(()), |it| proofs::want(db, id, &spender, Some(it)))
    }

    /// Brings the row of answer `id` to what the judge has now. This goes ahead whether or not anyone waits for it.
    pub fn refresh(&self, id: AnswerId) -> impl Future + Send + use<> {
        let shared = self.shared.clone();
        tokio::spawn(async move { follow::refresh_all(&shared, vec![id]).await })
    }

    /// The name of the API key that has made the purchase that `id` is for, if the log knows.
    pub async fn owner(&self, user: PartyKey, id: AnswerId) -> Result<Option<String>, Unavailable> {
        self.shared.db.read(move |db| rows::owner(db, user, id)).await
    }

    /// See [`rows::ordered`].
    pub async fn ordered(
        &self,
        user: PartyKey,
        id: AnswerId,
    ) -> Result<Vec<(AnswerId, i64)>, Unavailable> {
        self.shared.db.read(move |db| rows::ordered(db, user, id)).await
    }

    /// Whether answer `id` was first ordered for a request with this hash.
    pub async fn is_for_request(
        &self,
        id: AnswerId,
        request_hash: [u8; 32],
    ) -> Result<bool, Unavailable> {
        self.shared.db.read(move |db| rows::is_for_request(db, id, request_hash)).await
    }

    /// The name of the API key that has ordered answer `id` itself.
    pub async fn buyer(&self, id: AnswerId) -> Result<Option<String>, Unavailable> {
        self.shared.db.read(move |db| rows::buyer(db, id)).await
    }

    pub async fn spent(&self, spender: Spender) -> Result<Credits, Unavailable> {
        self.shared.db.read(move |db| customers::spent_in_period(db, &spender)).await
    }

    /// What a spender has spent, and the most that its open orders and requests under way can add to that.
    pub async fn spent_and_held(
        &self,
        spender: Spender,
    ) -> Result<(Credits, Credits), Unavailable> {
        let read = move |db: &dyn Sql| {
            let held = rows::reserved(db, &spender)?.into_iter().map(|(_, credits)| credits).sum();
            Ok((customers::spent_in_period(db, &spender)?, held))
        };
        self.shared.db.read(read).await
    }

    /// The newest answers that come `after` one in that order. None if that is not the spender's.
    pub async fn list(
        &self,
        spender: Spender,
        only_overturned: bool,
        after: Option<AnswerId>,
        most: u32,
    ) -> Result<Option<Vec<Answer>>, Unavailable> {
        self.shared.db.read(move |db| rows::list(db, &spender, only_overturned, after, most)).await
    }
}
