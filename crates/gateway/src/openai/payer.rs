//! Holding a purchase to its API key's limit, and logging it under that key.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use axum::http::{HeaderMap, StatusCode};
use futures::future::{BoxFuture, OptionFuture, join};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};
use tollgate_protocol::{AnswerId, Credits, Identity, Logprob, WantedLogprobs, encode};
use tollgate_wire::market::OnUnsent;

use super::access_log::Entry;
use super::budget::Hold;
use super::error::ApiError;
use super::headers::REQUEST_ID;
use super::idempotency::{Call, Ticket};
use super::input::Prepared;
use super::models::Model;
use super::request::Request;
use super::{Gateway, LONGEST_QUEUE_WAIT};
use crate::api_keys::{ApiKey, Tenant};
use crate::books::Nonce;
use crate::books::orders::Backing;
use crate::books::{
    Claim, Company, Demand, Order, Origin, OverLimit, PurchaseHold, PurchaseLog, Reservation,
    Spender, Sql, Unavailable, logprobs, unix_s,
};
use crate::buyer::{Bought, Buyer, Failure, Intent, OrderBook, Recorded, Unrecorded, audit_price};
use crate::directory::Conversation;

/// How long a purchase waits for its row to be brought up to date. That goes on without it.
const REFRESH_PATIENCE: Duration = Duration::from_secs(5);
/// A request that has waited for its whole allowance still has this long to take funds that are free.
const LAST_FUNDING: Duration = Duration::from_secs(5);

/// The API key that one purchase is charged to.
pub struct Payer {
    pub key: Arc<ApiKey>,
    pub tenant: Tenant,
    origin: Origin,
    /// Its request's line in the log.
    pub entry: Arc<Entry>,
    /// Whether its request has one choice, and no stop string.
    is_plain: bool,
    /// Its part of the key's limit, once that has been set aside.
    pub reservation: Option<Reservation>,
    /// Its user's credits, which all the choices of a request hold together.
    pub hold: Option<Arc<Hold>>,
    /// Shows other gateways its part of those.
    pub place_in_line: Option<PurchaseHold>,
    /// The purchases of all its request's choices.
    pub choices: Arc<[Nonce]>,
    /// Whether it may go without that place if the balance is vast.
    pub may_skip_line: bool,
    /// Whether its answer is marked as sent, with a flush, before any of it goes out.
    pub is_marked: bool,
    /// Set if it was funded together with other choices.
    pub company: Option<Arc<Company>>,
    /// The most that it may cost, if the balance or the key's limit is short.
    pub share: Option<Credits>,
}

impl Payer {
    pub fn new(
        call: &Call,
        tenant: Tenant,
        headers: &HeaderMap,
        prepared: &Prepared,
        entry: Arc<Entry>,
    ) -> Self {
        let key = call.api_key.clone();
        let request = prepared.request();
        let shape =
            encode(&(key.user.secret(), prepared.choices(), BTreeSet::from_iter(&request.stop)));
        let request_id =
            headers.get(REQUEST_ID).and_then(|id| id.to_str().ok()).unwrap_or_default();
        let origin = Origin {
            spender: spender(&key),
            request_id: request_id.to_owned(),
            created: unix_s(),
            model: request.model.clone(),
            shape: blake3::derive_key("tollgate 1 shape of a request", &shape)
                .first_chunk()
                .copied(),
            request_hash: Some(call.hash()),
        };
        let is_plain = prepared.choices() == 1 && request.stop.is_empty();
        Self {
            key,
            tenant,
            origin,
            entry,
            is_plain,
            choices: Arc::default(),
            may_skip_line: true,
            reservation: None,
            hold: None,
            place_in_line: None,
            company: None,
            is_marked: false,
            share: None,
        }
    }

    /// For another purchase of the same request.
    pub fn again(&self) -> Self {
        Self {
            key: self.key.clone(),
            tenant: self.tenant,
            origin: self.origin.clone(),
            entry: self.entry.clone(),
            is_plain: self.is_plain,
            choices: self.choices.clone(),
            may_skip_line: self.may_skip_line,
            reservation: None,
            hold: None,
            place_in_line: None,
            company: None,
            is_marked: false,
            share: self.share,
        }
    }

    pub fn user(&self) -> &Identity {
        &self.key.user
    }

    pub fn spender(&self) -> &Spender {
        &self.origin.spender
    }

    /// The buyer of `request`'s purchase. Through its ids, any gateway can tell if a key is reused for another shape.
    pub fn buyer(&self, model: &Model, request: &Request, ticket: &Ticket) -> Buyer {
        (model.buyer.with_written_seed(request.written_seed))
            .with_sender(self.tenant.key)
            .with_cache_salt(self.cache_salt(request.cache_salt))
            .with_shape(self.origin.shape.filter(|_| ticket.has_shape() && !self.is_plain))
    }

    /// Covers the API key's name and any salt that the request has `asked` for. It shows a server neither.
    fn cache_salt(&self, asked: Option<[u8; 32]>) -> [u8; 32] {
        let material = encode(&(self.user().secret(), &self.key.name, asked));
        blake3::derive_key("tollgate 1 cache salt", &material)
    }

    /// The name by which the directory knows this key's `conversation`. No server can work it out.
    pub fn conceal(&self, conversation: Conversation) -> Conversation {
        let material = encode(&(self.user().secret(), &self.key.name, conversation));
        blake3::derive_key("tollgate 1 conversation", &material)
    }

    /// Fails if the purchase with this `nonce` is for a request that differs in what no id covers.
    pub async fn check_reuse(&self, gateway: &Gateway, nonce: Nonce) -> Result<(), ApiError> {
        let id = AnswerId::of_purchase(gateway.client.cluster(), self.user().key(), nonce);
        let other = gateway.purchase_log.bought_otherwise(id, self.origin.clone()).await?;
        other.map_or(Ok(()), |by| Err(ApiError::of_purchase(by, &Failure::Spent { by })))
    }

    /// A 402. Only a key that could spend the whole balance is told what that is.
    pub fn unfunded(&self, needed: Credits, available: Credits) -> ApiError {
        ApiError::unfunded(needed, self.key.is_unlimited().then_some(available))
    }

    /// How long its request may still wait for its key's limit or its user's balance. All its waits share one allowance.
    pub fn funding_patience(&self) -> Duration {
        LONGEST_QUEUE_WAIT.saturating_sub(self.entry.arrived.elapsed()).max(LAST_FUNDING)
    }

    /// Lowers its share to `credits`.
    pub fn limit_to(&mut self, credits: Credits) {
        self.share = Some(self.share.map_or(credits, |share| share.min(credits)));
    }

    /// Sets aside a part of the key's limit, if it has one. See [`PurchaseLog::reserve`].
    pub async fn set_aside(
        &self,
        log: &PurchaseLog,
        demands: &[Demand],
    ) -> Result<Vec<Reservation>, ApiError> {
        let Some(limit) = self.key.limit else { return Ok(Vec::new()) };
        let reserving = log.reserve((&self.origin.spender, limit), demands);
        let reserved = timeout(self.funding_patience(), reserving).await;
        match reserved.map_err(|_| Unrecorded::OverLimit)?? {
            Ok(reservations) => Ok(reservations),
            Err(OverLimit { left }) => {
                let least: Credits = demands.iter().map(|it| it.least).sum();
                let message = format!(
                    "this request can cost {least}, and its API key has {left} left of a limit of {limit}; \
                     lower max_tokens, or have the limit raised"
                );
                Err(ApiError::new(StatusCode::PAYMENT_REQUIRED, "insufficient_quota", message))
            }
        }
    }
}

/// One try at a purchase, as the books have it.
pub struct LoggedPurchase {
    gateway: Arc<Gateway>,
    pub payer: Payer,
    /// The payer's, until an order needs more.
    reservation: Mutex<Option<Reservation>>,
    /// The payer's, until it is left for a retry.
    place_in_line: Mutex<Option<PurchaseHold>>,
    nonce: Nonce,
    /// The answer that it has ordered last. After a failed audit, it orders another.
    ordered: Mutex<Option<AnswerId>>,
    has_saved_tokens: AtomicBool,
}

impl LoggedPurchase {
    pub fn new(gateway: Arc<Gateway>, mut payer: Payer, nonce: Nonce) -> Arc<Self> {
        Arc::new(Self {
            gateway,
            reservation: payer.reservation.take().into(),
            place_in_line: payer.place_in_line.take().into(),
            payer,
            nonce,
            ordered: Mutex::default(),
            has_saved_tokens: false.into(),
        })
    }

    /// It has ended on answer `id`. The row stays open unless the judge has a claim. An answer that cannot be
    /// charged to its API key becomes a failure, which a retry mends.
    pub async fn end(
        &self,
        id: AnswerId,
        result: &mut Result<Bought, Failure>,
        prompt_tokens: u32,
    ) {
        let log = &self.gateway.purchase_log;
        self.tell_company(result);
        let is_ordered = *self.ordered.lock() == Some(id);
        let id = match &*result {
            Ok(bought) if is_ordered => return log.note_receipt(claim(bought, prompt_tokens)),
            Ok(_) | Err(Failure::Contradicted | Failure::Overturned | Failure::Diverged) => id,
            Err(
                Failure::Challenged { id }
                | Failure::AuditOverdue { id }
                | Failure::Unaudited { id },
            ) => *id,
            Err(_) => return,
        };
        match log.adopt(id, self.payer.origin.clone()).await {
            Ok(()) => _ = timeout(REFRESH_PATIENCE, log.refresh(id)).await,
            Err(Unavailable) => *result = Err(Failure::Unrecorded(Unrecorded::Unavailable)),
        }
    }

    fn tell_company(&self, result: &Result<Bought, Failure>) {
        use Failure::{AuditOverdue, Declined, Diverged, JudgeAway, Unrecorded, Unserved};
        let Some(company) = &self.payer.company else { return };
        match result {
            Ok(_) | Err(Diverged | AuditOverdue { .. }) => company.note_bought(),
            Err(Declined(_) | Unserved | JudgeAway | Unrecorded(_)) => {
                let of_limit = self.reservation.lock().take().map(|it| it.hold);
                company
                    .keep_for_retry(of_limit.into_iter().chain(self.place_in_line.lock().take()));
            }
            Err(_) => {}
        }
    }

    /// Its hold, if that has skipped the line and no order stands yet.
    fn unconfirmed_hold(&self) -> Option<&Hold> {
        let is_first = self.ordered.lock().is_none();
        self.payer.hold.as_deref().filter(|_| is_first && self.place_in_line.lock().is_none())
    }

    /// The names of the holds that it has beside other choices, until its first order.
    fn holds_with_others(&self) -> Vec<i64> {
        if self.payer.company.is_none() || self.ordered.lock().is_some() {
            return Vec::new();
        }
        let of_limit = self.reservation.lock().as_ref().map(|it| it.hold.name());
        let in_line = self.place_in_line.lock().as_ref().map(PurchaseHold::name);
        of_limit.into_iter().chain(in_line).collect()
    }

    async fn record_order(&self, order: Order, intent: Intent) -> Result<u32, Unrecorded> {
        let log = &self.gateway.purchase_log;
        let Payer { key, origin, .. } = &self.payer;
        let refunded = self.ordered.lock().filter(|&last| last != order.id);
        if let Some(refunded) = refunded {
            _ = timeout(REFRESH_PATIENCE, log.refresh(refunded)).await;
        }
        let limit = self.gateway.api_keys.current_limit(key).await.map_err(Unrecorded::Denied)?;
        let unconfirmed = self.unconfirmed_hold();
        let most_in_line = unconfirmed.and_then(Hold::trifle);
        let customer = key.customer_hash();
        let backing =
            Backing { customer, limit, with_others: self.holds_with_others(), most_in_line };
        let confirming = unconfirmed.map(|hold| hold.confirm(self.payer.entry.arrived));
        let (recorded, is_confirmed) = join(
            log.record(order, intent, origin.clone(), backing),
            OptionFuture::from(confirming),
        )
        .await;
        if matches!(recorded, Ok(Ok(_))) && is_confirmed == Some(false) {
            log.withdraw(order);
            return Err(Unrecorded::Lapsed);
        }
        if let (Ok(Err(Unrecorded::OverLimit)), Some(limit)) = (&recorded, limit)
            && log.spent(origin.spender.clone()).await.is_ok_and(|it| it + order.most <= limit)
        {
            // Several that each kept a part and asked for more would wait for each other.
            self.reservation.lock().take();
            return Err(Unrecorded::LimitHeld);
        }
        let sent_elsewhere = recorded.map_err(|_| Unrecorded::Unavailable)??;
        *self.ordered.lock() = Some(order.id);
        Ok(sent_elsewhere)
    }
}

impl OrderBook for LoggedPurchase {
    fn record(&self, intent: Intent) -> BoxFuture<'_, Result<Recorded, Unrecorded>> {
        let Intent { id, most, expires_at, .. } = intent;
        let epoch = self.gateway.client.epoch().unwrap_or(u64::MAX);
        let order =
            Order { id, nonce: self.nonce, most, expires_at, epoch, tag: tollgate_wire::random() };
        let gateway = self.gateway.clone();
        let on_unsent: OnUnsent = Box::new(move || gateway.purchase_log.withdraw(order));
        let recording = self.record_order(order, intent);
        recording.map_ok(|sent_elsewhere| Recorded { sent_elsewhere, on_unsent }).boxed()
    }

    fn end_visit(&self, intent: Intent, has_failed: bool) {
        self.gateway.purchase_log.end_visit(intent, has_failed);
    }

    fn keep_logprobs(
        &self,
        id: AnswerId,
        wanted: WantedLogprobs,
        lists: &[Vec<Logprob>],
    ) -> BoxFuture<'static, ()> {
        let packed = logprobs::pack(wanted, lists);
        let save = move |db: &dyn Sql| logprobs::save(db, id, &packed);
        let books = self.gateway.books.clone();
        Box::pin(async move {
            // The request then fails too, and its retry needs them.
            if books.write_unflushed(save.clone()).await.is_err() {
                books.write_eventually(save);
            }
        })
    }

    /// An answer is marked only once its first tokens have been saved. Later ones may come after the mark.
    fn expects_flush(&self) -> bool {
        self.payer.is_marked && !self.has_saved_tokens.swap(true, Relaxed)
    }

    /// A wrong no would have the answer bought again, so this waits for books that cannot be read.
    fn is_for_this_request(&self, id: AnswerId) -> BoxFuture<'_, bool> {
        let hash = self.payer.origin.request_hash.unwrap_or_default();
        Box::pin(async move {
            loop {
                match self.gateway.purchase_log.is_for_request(id, hash).await {
                    Ok(is_for_it) => return is_for_it,
                    Err(Unavailable) => sleep(Duration::from_secs(1)).await,
                }
            }
        })
    }
}

fn claim(bought: &Bought, prompt_tokens: u32) -> Claim {
    let Bought { receipt, server, .. } = bought;
    Claim {
        id: receipt.id,
        number: receipt.answer,
        server: *server,
        prompt_tokens,
        cached_tokens: bought.cached_tokens,
        completion_tokens: receipt.output_len,
        price: cost(bought),
        cost: cost(bought),
        refunded: false,
        overturned: false,
    }
}

/// What an answer has taken from its user's balance.
pub fn cost(bought: &Bought) -> Credits {
    bought.receipt.price + audit_price(bought.audit)
}

pub fn spender(key: &ApiKey) -> Spender {
    Spender { user: key.user.key(), key_name: key.name.clone() }
}

impl From<Unavailable> for ApiError {
    fn from(_: Unavailable) -> Self {
        Unrecorded::Unavailable.into()
    }
}
