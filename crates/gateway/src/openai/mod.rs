//! The OpenAI API in front of a [`Buyer`], and the routes of Anthropic and vLLM that map onto it.
//!
//! To follow a request, read `request` (its fields), `input` (its tokens), `idempotency` (whether it is a
//! retry), `completion` (its purchase), `reply` (its response) and `dispatch` (whether that was sent).

mod access_log;
mod account;
mod auth;
mod budget;
mod choices;
mod completion;
mod concurrency_limit;
mod dispatch;
mod error;
mod funding;
mod hang_up;
mod headers;
mod idempotency;
mod input;
mod intake;
mod keep_alive;
mod keys;
mod logprobs;
mod models;
mod other_prompts;
mod payer;
mod proofs;
mod purchasing;
mod reading;
mod records;
mod reply;
mod request;
mod resuming;
mod steering_cache;
mod stop;
mod usage;
mod utility;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{Path, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use futures::FutureExt;
use serde_json::{Value, json};
use tokio::sync::{Semaphore, watch};
use tollgate_client::Client;
use tollgate_listener::{FairSemaphore, Usage};
use tollgate_protocol::AnswerId;
use tollgate_wire::market::Sellers;

use self::access_log::{Entry, Histograms};
use self::budget::Budgets;
pub(crate) use self::concurrency_limit::port_capacity;
use self::concurrency_limit::{ConcurrencyLimit, Place};
use self::error::ApiError;
use self::idempotency::{Call, Idempotency};
pub use self::idempotency::{earlier_keyed_nonce, keyed_nonce};
pub use self::models::ModelConfig;
use self::models::Models;
use self::payer::Payer;
pub use self::proofs::proof_texts;
use self::purchasing::Purchasing;
use self::reading::Readers;
use self::reply::{Reply, Section};
use self::request::Endpoint;
pub use self::request::read_schema;
use self::steering_cache::SteeringCache;
use crate::api_keys::{ApiKey, ApiKeys};
use crate::books::{Books, Folders, PurchaseLog, Webhook};
use crate::buyer::{Bought, Buyer, Failure};
use crate::earlier_files::import_signed_tokens;

/// Room for the longest context in text.
const MAX_BODY_BYTES: usize = 2 << 20;
/// How long a request may wait for servers that are full with other orders. OpenAI's SDKs wait for 10 minutes.
const LONGEST_QUEUE_WAIT: Duration = Duration::from_secs(120);
/// How long a client may hold a place before its body is in.
const UPLOAD: Duration = Duration::from_secs(30);
/// How many keys that may be made up are looked for in the books at once.
const UNKNOWN_KEYS: usize = 8;

/// Hears how each purchase ended. It must not block.
pub type Observer = Box<dyn Fn(&Result<Bought, Failure>) + Send + Sync>;

/// All that a gateway is made of.
pub struct Config {
    /// The models that it offers: at least one, and no two of one name.
    pub models: Vec<ModelConfig>,
    /// All that it must remember.
    pub books: Books,
    /// Reaches their servers.
    pub sellers: Arc<dyn Sellers>,
    /// Each API key, and the user whose credits it spends.
    pub users: ApiKeys,
    /// How long a request waits for an audit.
    pub audit_timeout: Duration,
    /// Random, and new at each start.
    pub seed: [u8; 32],
    /// For metrics.
    pub on_purchase: Observer,
}

/// Turns OpenAI requests into purchases. All that it must remember is in its books.
pub struct Gateway {
    client: Client,
    /// For what all the models' buyers have in common.
    buyer: Buyer,
    models: Models,
    api_keys: ApiKeys,
    idempotency: Idempotency,
    books: Books,
    collector: proofs::Collector,
    purchase_log: PurchaseLog,
    budgets: Arc<Budgets>,
    steering: SteeringCache,
    audit_timeout: Duration,
    places: ConcurrencyLimit,
    readers: Readers,
    /// For looking up keys that may be made up.
    unknown_keys: FairSemaphore,
    /// For the requests that need no API key.
    strangers: Semaphore,
    is_stopping: AtomicBool,
    /// Each request that has a purchase is subscribed.
    dispatches: watch::Sender<()>,
    on_purchase: Observer,
    pub(crate) histograms: Histograms,
}

impl Gateway {
    /// Reads the servers' offers, and goes on reading them for as long as it lives.
    pub async fn open(client: Client, config: Config) -> Arc<Self> {
        let Config { models, books, sellers, users, audit_timeout, seed, on_purchase } = config;
        let buyer = Buyer::new(client.clone(), sellers, models[0].manifest.clone());
        let keys = users.clone();
        let buyer = buyer
            .with_queue(LONGEST_QUEUE_WAIT)
            .with_store(books.order_store(), move || keys.users());
        let models = Models::open(&client, &buyer, models, seed).await;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let idempotency = Idempotency::new(books.clone());
        let gateway = Arc::new(Self {
            histograms: Histograms::new(models.iter().map(|model| &*model.manifest().name)),
            places: ConcurrencyLimit::new(),
            api_keys: users,
            idempotency,
            purchase_log: PurchaseLog::open(client.clone(), books.clone()),
            books,
            budgets: Arc::default(),
            steering: SteeringCache::new(),
            readers: Readers::new(cores),
            unknown_keys: FairSemaphore::new(UNKNOWN_KEYS / 2, UNKNOWN_KEYS, UNKNOWN_KEYS),
            strangers: Semaphore::new(proofs::STRANGERS),
            collector: <_>::default(),
            is_stopping: AtomicBool::new(false),
            dispatches: watch::Sender::new(()),
            client,
            buyer,
            models,
            audit_timeout,
            on_purchase,
        });
        tokio::spawn(proofs::collect(Arc::downgrade(&gateway)));
        gateway
    }

    /// From now on, offers one more model. `seed` must be secret.
    pub async fn offer(&self, model: ModelConfig, seed: [u8; 32]) {
        self.histograms.add_model(&model.manifest.name);
        self.models.append(Models::open(&self.client, &self.buyer, vec![model], seed).await);
    }

    /// Takes up what earlier releases have left in these `folders`. It must be called before anything is bought.
    pub async fn take_over(&self, folders: &Folders) {
        let orders = format!("orders.{:.16}", self.client.cluster().to_string());
        let beside_books =
            [&folders.data].into_iter().chain(&folders.left).map(|it| it.join(&orders));
        let in_cache = folders
            .earlier
            .as_ref()
            .zip(folders.address)
            .map(|(cache, address)| cache.join(address.to_string()));
        if import_signed_tokens(&self.books, beside_books.chain(in_cache).collect()).await.is_err()
        {
            tracing::warn!(
                "cannot take over the last release's signed tokens; a restart will try again"
            );
        }
        if idempotency::import(self, folders.earlier.clone()).await.is_err() {
            tracing::warn!(
                "cannot take over the last release's purchases; a retry with no key may pay again"
            );
        }
    }

    /// Its books. Nothing is ordered while they cannot be used.
    pub fn books(&self) -> &Books {
        &self.books
    }

    /// Reads its users' balances in the background if the judge is far, so that no first request waits for one.
    pub fn read_balances_ahead(&self) {
        let users = self.api_keys.users().into_iter().map(|user| user.key()).collect();
        tokio::spawn(self.budgets.clone().read_ahead(self.client.clone(), users));
    }

    /// From now on, posts to `webhook` for each of its answers that is overturned.
    pub fn notify(&self, webhook: Webhook) {
        self.purchase_log.notify(webhook);
    }

    /// From now on, keeps the proof of each answer for so long after its order.
    pub fn keep_proofs(&self, duration: Duration) {
        self.purchase_log.keep_proofs(duration);
    }

    /// How many of its answers it has seen overturned since it started.
    pub fn overturned(&self) -> u64 {
        self.purchase_log.overturned()
    }

    /// Has `/health` say that it is stopping.
    pub fn wind_down(&self) {
        self.is_stopping.store(true, Ordering::SeqCst);
    }

    /// Waits until no request has a purchase. That of a closed stream outlasts its connection, until its run has been ended.
    /// It then keeps the proofs that are still wanted.
    pub async fn until_settled(self: Arc<Self>) {
        self.dispatches.closed().await;
        proofs::collect_rest(&self).await;
    }

    /// The API, under `/v1`.
    pub fn router(self: Arc<Self>) -> Router {
        let completes = |endpoint| {
            post(move |gateway, tab, entry, headers, body| {
                complete(gateway, endpoint, tab, entry, headers, body)
            })
        };
        Router::new()
            .route("/v1/chat/completions", completes(Endpoint::Chat))
            .route("/v1/completions", completes(Endpoint::Text))
            .route("/v1/responses", completes(Endpoint::Responses))
            .route("/v1/messages", completes(Endpoint::Messages))
            .merge(utility::routes())
            .route("/v1/models", get(models))
            .route("/v1/models/{*name}", get(model))
            .route("/v1/answers/{id}", get(account::answer))
            .route("/v1/answers/{id}/content", get(account::content))
            .route("/v1/answers/{id}/proof", get(proofs::serve))
            .route("/v1/answers/{id}/publish", post(proofs::publish))
            .route("/v1/answers", get(usage::answers))
            .route("/v1/usage", get(usage::totals))
            .route("/v1/usage.csv", get(usage::export))
            .route("/v1/credits", get(account::credits))
            .route("/v1/keys", get(keys::list).post(keys::create))
            .route("/v1/keys/{id}", get(keys::show).delete(keys::revoke))
            .method_not_allowed_fallback(async |method, uri| {
                no_route(StatusCode::METHOD_NOT_ALLOWED, &method, &uri)
            })
            .fallback(async |method, uri| no_route(StatusCode::NOT_FOUND, &method, &uri))
            .layer(from_fn_with_state(self.clone(), receive))
            .with_state(self)
    }

    /// How many servers offer its models, and answer.
    pub fn servers(&self) -> usize {
        self.models.iter().map(|model| model.directory.answering()).sum()
    }

    /// How many of its models have such a server.
    pub fn served_models(&self) -> usize {
        self.models.iter().filter(|model| model.directory.answering() > 0).count()
    }

    /// How many seats its models' audits have.
    pub fn auditors(&self) -> u32 {
        self.models.iter().map(|model| model.directory.auditors()).sum()
    }

    /// How many requests are under way.
    pub fn requests(&self) -> usize {
        self.places.taken()
    }

    /// A place among the requests under way.
    fn admit(&self, key: &ApiKey) -> Result<Place, ApiError> {
        let full = || ApiError {
            retry_after: Some(self.places.refuse()),
            ..ApiError::unavailable("overloaded", "the gateway is full; try again later")
        };
        if self.books.is_backlogged() {
            return Err(full());
        }
        self.places.take(self.api_keys.tenant(key), self.api_keys.user_count()).ok_or_else(full)
    }

    /// Parses or tokenizes for a request of `key`.
    async fn read<T: Send + 'static>(
        self: &Arc<Self>,
        key: &ApiKey,
        work: impl FnOnce(&Self) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let gateway = self.clone();
        self.readers.run(self.api_keys.tenant(key), move || work(&gateway)).await
    }
}

/// What every request passes. It is one layer, since each would be a large part of what a refusal costs.
async fn receive(
    State(gateway): State<Arc<Gateway>>,
    mut request: Request,
    next: Next,
) -> Response {
    let id = headers::identify(&mut request);
    if let Some(response) = headers::preflight(&request) {
        return headers::add(id, response);
    }
    let entry = access_log::begin(&gateway.histograms, &mut request);
    let response = match auth::refresh_keys(&gateway, &mut request).await {
        Ok(()) => next.run(request).await,
        Err(refusal) => refusal.into_response(),
    };
    entry.inspect(|entry| entry.note_response(&response));
    headers::add(id, response)
}

async fn complete(
    State(gateway): State<Arc<Gateway>>,
    endpoint: Endpoint,
    tab: Option<Extension<Usage>>,
    Extension(entry): Extension<Arc<Entry>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let key = auth::api_key(&gateway.api_keys, &headers)?;
    entry.note_key(&key.name);
    // From here on, no number of strangers can evict this connection.
    let tenant = gateway.api_keys.tenant(&key);
    let connection = tab.map(|Extension(tab)| tab).inspect(|tab| tab.identify(tenant.key));
    let place = gateway.admit(&key)?;
    gateway.budgets.of(&gateway.client, key.user.key()).expect_request(entry.arrived);
    keys::count_request(&gateway, &key).await?;
    let body = read_body(body).await?;
    let call = Call::new(key, endpoint, &headers, &body);
    let (prepared, keyed) = intake::prepare(&gateway, endpoint, &call, &body).await?;
    drop(body);
    keys::check_model(&call.api_key, &prepared.request().model)?;
    let payer = Payer::new(&call, tenant, &headers, &prepared, entry.clone());
    let request = prepared.request();
    entry.note_model(&gateway.models.named(&request.model)?.manifest().name);
    // A stream that fails before its first token has no answer, so this reply's id is never shown.
    let reply = (request.stream).then(|| {
        Reply::new(request, AnswerId([0; _]), prepared.lengths(0), Section::first(request))
    });
    let responding =
        Purchasing { gateway, call, payer, prepared }.respond(place, keyed, connection);
    match reply {
        Some(reply) => {
            let responding = responding.inspect(move |response| match response {
                Ok(_) => entry.note_first_token(),
                Err(error) => entry.note_error(error.code),
            });
            keep_alive::while_waiting(responding, move |error| reply.failure(error)).await
        }
        None => responding.await,
    }
}

/// A late body may be this gateway's own fault, if it was paused. The SDKs retry a 408, and not a 413.
async fn read_body(body: Body) -> Result<Bytes, ApiError> {
    let body = tokio::time::timeout(UPLOAD, axum::body::to_bytes(body, MAX_BODY_BYTES)).await;
    let body = body.map_err(|_| {
        let message = "the body was not read within 30 s; try again";
        ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
    })?;
    body.map_err(|_| {
        let message = "the body must be whole, and at most 2 MiB";
        ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "request_too_large", message)
    })
}

async fn models(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    let key = auth::api_key(&gateway.api_keys, &headers)?;
    let allowed = gateway.models.iter().filter(|model| key.may_use(&model.manifest().name));
    let data = Vec::from_iter(allowed.map(|model| model.describe()));
    let [first_id, last_id] = [data.first(), data.last()].map(|it| it.map(|model| &model["id"]));
    Ok(Json(json!({"object": "list", "data": data, "has_more": false,
        "first_id": first_id, "last_id": last_id})))
}

async fn model(
    State(gateway): State<Arc<Gateway>>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    auth::api_key(&gateway.api_keys, &headers)?;
    Ok(Json(gateway.models.named(&name)?.describe()))
}

fn no_route(status: StatusCode, method: &Method, uri: &Uri) -> ApiError {
    let message = format!(
        "there is no {method} {}; use POST /v1/chat/completions, POST /v1/completions, \
         POST /v1/responses, POST /v1/messages, POST /tokenize, GET /health, \
         GET /v1/models, GET /v1/answers/ID or GET /v1/credits",
        uri.path()
    );
    ApiError::new(status, "unknown_url", message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_late_body_is_refused_for_now_and_only_a_large_one_for_good() {
        let late = Body::from_stream(futures::stream::pending::<std::io::Result<Bytes>>());
        assert_eq!(read_body(late).await.unwrap_err().status, 408);
        assert_eq!(read_body(vec![0; MAX_BODY_BYTES + 1].into()).await.unwrap_err().status, 413);
    }
}
