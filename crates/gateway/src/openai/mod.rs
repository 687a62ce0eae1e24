//! The OpenAI API in front of a [`Buyer`].

mod account;
mod budget;
mod completion;
mod concurrency_limit;
mod dispatch;
mod error;
mod hang_up;
mod idempotency;
mod logprobs;
mod payment_state;
mod reply;
mod request;
mod saved;
mod sharing;
mod stop;
mod turns;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{Path, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Json, Router};
use serde_json::{Value, json};
use tollgate_client::Client;
use tollgate_listener::{FairSemaphore, Owner, Usage};
use tollgate_model_import::Tokenizer;
use tollgate_protocol::{Identity, PartyKey, Tariff};

use self::budget::Budgets;
use self::completion::{Completion, Input};
use self::concurrency_limit::{ConcurrencyLimit, Place};
use self::dispatch::Dispatch;
use self::error::{ApiError, KEY_REUSED};
use self::idempotency::Nonces;
pub use self::idempotency::keyed_nonce;
use self::request::{Endpoint, Request};
use self::turns::Turns;
use crate::buyer::{Bought, Buyer, Failure};
use crate::directory::Directory;

/// Room for the longest context in text.
const MAX_BODY_BYTES: usize = 2 << 20;
/// How long a client may hold a place before its body is in.
const UPLOAD: Duration = Duration::from_secs(30);

/// Hears how each purchase ended. It must not block.
pub type Observer = Box<dyn Fn(&Result<Bought, Failure>) + Send + Sync>;

/// All that a gateway is made of.
pub struct Config {
    /// Buys the one model that it offers.
    pub buyer: Buyer,
    /// That model's.
    pub tokenizer: Tokenizer,
    /// Each API key, and the user whose credits it spends.
    pub users: BTreeMap<String, Identity>,
    /// The most that it pays.
    pub ceiling: Tariff,
    /// How long a request waits for an audit.
    pub audit_timeout: Duration,
    /// Random, and new at each start.
    pub seed: [u8; 32],
    /// For metrics.
    pub on_purchase: Observer,
}

/// Turns OpenAI requests into purchases. All that it needs again the judge has, but for the nonces of
/// unfinished requests that had no `Idempotency-Key`, and the signed tokens of answers with no claim yet.
pub struct Gateway {
    client: Client,
    buyer: Buyer,
    tokenizer: Arc<Tokenizer>,
    /// By the hash of the API key, so that the time a lookup takes tells nothing about the keys.
    users: BTreeMap<[u8; 32], Identity>,
    directory: Directory,
    nonces: Nonces,
    turns: Turns,
    budgets: Budgets,
    audit_timeout: Duration,
    places: ConcurrencyLimit,
    /// For parsing and tokenising, which can take a core for a second.
    reading: FairSemaphore,
    is_stopping: AtomicBool,
    on_purchase: Observer,
}

impl Gateway {
    /// Reads the servers' offers, and goes on reading them for as long as it lives.
    pub async fn open(client: Client, config: Config) -> Arc<Self> {
        let Config { buyer, tokenizer, users, ceiling, audit_timeout, seed, on_purchase } = config;
        let directory = Directory::open(client.clone(), buyer.clone(), ceiling, seed).await;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let nonces = Nonces::new(seed);
        tokio::spawn(nonces.count_seconds());
        Arc::new(Self {
            places: ConcurrencyLimit::new(users.values().map(Identity::key)),
            users: users.into_iter().map(|(key, user)| (key_hash(&key), user)).collect(),
            nonces,
            turns: Turns::default(),
            budgets: Budgets::default(),
            reading: FairSemaphore::new(cores.div_ceil(2), 0, cores),
            is_stopping: AtomicBool::new(false),
            client,
            buyer,
            tokenizer: tokenizer.into(),
            directory,
            audit_timeout,
            on_purchase,
        })
    }

    /// Keeps those in `folder` from now on, and takes up any that an earlier gateway left there.
    /// No other running gateway may have the same folder. Those whose folders are beside it share their retries.
    pub fn remember_in(&self, folder: PathBuf) -> io::Result<()> {
        self.buyer.remember_in(folder.clone(), self.users.values().cloned())?;
        self.nonces.remember_in(folder)
    }

    /// Begins no more purchases that have no key. It must be told before another gateway can take its folder.
    pub fn wind_down(&self) {
        self.is_stopping.store(true, Ordering::SeqCst);
        self.nonces.wind_down();
    }

    /// The API, under `/v1`.
    pub fn router(self: Arc<Self>) -> Router {
        let completes = |endpoint| {
            post(move |gateway, tab, headers, body| complete(gateway, endpoint, tab, headers, body))
        };
        Router::new()
            .route("/v1/chat/completions", completes(Endpoint::Chat))
            .route("/v1/completions", completes(Endpoint::Text))
            .route("/v1/models", get(models))
            .route("/v1/models/{*name}", get(model))
            .route("/v1/answers/{id}", get(account::answer))
            .route("/v1/credits", get(account::credits))
            .method_not_allowed_fallback(async |method, uri| {
                no_route(StatusCode::METHOD_NOT_ALLOWED, &method, &uri)
            })
            .fallback(async |method, uri| no_route(StatusCode::NOT_FOUND, &method, &uri))
            .with_state(self)
    }

    /// How many servers offer its model, and answer.
    pub fn servers(&self) -> usize {
        self.directory.answering()
    }

    /// How many seats its model's audits have.
    pub fn auditors(&self) -> u32 {
        self.directory.auditors()
    }

    /// How many requests are under way.
    pub fn requests(&self) -> usize {
        self.places.taken()
    }

    /// How many purchases with no key wait for a retry.
    pub fn unfinished(&self) -> usize {
        self.nonces.unfinished()
    }

    /// A place among the requests under way.
    fn admit(&self, user: PartyKey) -> Result<Place, ApiError> {
        let full = || ApiError::unavailable("overloaded", "the gateway is full; try again shortly");
        self.places.take(user).ok_or_else(full)
    }

    fn user(&self, headers: &HeaderMap) -> Result<&Identity, ApiError> {
        let credentials =
            headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
        let key = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
        key.and_then(|(_, key)| self.users.get(&key_hash(key.trim()))).ok_or_else(|| {
            let message = "the API key is missing or wrong; send `Authorization: Bearer KEY`";
            ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message)
        })
    }

    fn describe(&self, name: &str) -> Result<Value, ApiError> {
        let manifest = self.buyer.manifest();
        if name != manifest.name {
            let message = format!("this gateway offers only the model `{}`", manifest.name);
            let error = ApiError::bad("model", "model_not_found", message);
            return Err(ApiError { status: StatusCode::NOT_FOUND, ..error });
        }
        Ok(json!({"id": name, "object": "model", "created": 0, "owned_by": "tollgate",
            "root": manifest.root().to_string(), "context_length": manifest.context,
            "auditors": self.auditors()}))
    }
}

async fn complete(
    State(gateway): State<Arc<Gateway>>,
    endpoint: Endpoint,
    tab: Option<Extension<Usage>>,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, ApiError> {
    let user = gateway.user(&headers)?.clone();
    // From here on, no number of strangers can evict this connection.
    let owner = Owner::Party(user.key());
    let tab = tab.map(|Extension(tab)| tab).inspect(|tab| tab.identify(owner));
    let unmatched = gateway.nonces.unmatched(user.key());
    let mut permit = gateway.admit(user.key())?;
    let body = read_body(body).await?;
    let (reader, text) = (gateway.clone(), body.clone());
    let place = gateway.reading.take(owner).await;
    let read = tokio::task::spawn_blocking(move || {
        // The work goes on if the client hangs up, so it keeps its place.
        let _place = place;
        let request = Request::parse(endpoint, &text)?;
        reader.describe(&request.model)?;
        let steering = request.steering(reader.buyer.manifest().vocabulary)?;
        let prompt = completion::prompt_tokens(&reader, &request.prompt)?;
        Ok::<_, ApiError>((request, Input { prompt, steering }))
    });
    let (request, input) = read.await.map_err(|_| ApiError::stopping())??;
    // With this header a retry pays once, at any gateway; that gain was not measured. It is off
    // unless the client sends it, since no gateway can tell every retry from a wish for a second
    // answer. Send a new key with each call. See journal/paying-once.md and
    // journal/bug-W22-refused-and-charged.md.
    let key =
        headers.get("idempotency-key").map(|key| key.as_bytes()).filter(|key| !key.is_empty());
    let mut turn = None;
    if let (None, Some(tab)) = (key, &tab) {
        let left = || ApiError::unavailable("unserved", "the client has closed its connection");
        let taken = gateway.turns.take(idempotency::fingerprint(&user, &body), tab).await;
        turn = Some(taken.ok_or_else(left)?);
    }
    if key.is_none() {
        let is_claimed = |nonce| gateway.buyer.is_spent(user.key(), nonce);
        gateway.nonces.ask_about_claims(&user, &body, is_claimed).await?;
    }
    // Only this future and its response hold the ticket, so it is free for a retry once the connection is dropped.
    let ticket = gateway.nonces.take(&user, key, &body).await?;
    unmatched.call_off();
    let mut dispatch = Dispatch::new(gateway.clone(), ticket, turn, tab);
    // The judge may have dropped the tokens of a purchase that was left long ago. Such a one is passed over.
    while key.is_none() && dispatch.ticket.is_retry {
        let (request, input) = (request.clone(), input.clone());
        let start = Completion::start(
            gateway.clone(),
            request,
            input,
            user.clone(),
            dispatch.clone(),
            permit,
        );
        match start.await?.respond().await {
            Err(error) if error.code == KEY_REUSED => {}
            response => return Ok(dispatch.send(response.into_response())),
        }
        permit = gateway.admit(user.key())?;
        let next = gateway.nonces.take(&user, key, &body).await?;
        Arc::get_mut(&mut dispatch).expect("its completion has ended").pass_on_to(next);
    }
    let start = Completion::start(gateway, request, input, user, dispatch.clone(), permit);
    Ok(dispatch.send(start.await?.respond().await.into_response()))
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
    gateway.user(&headers)?;
    Ok(Json(json!({"object": "list", "data": [gateway.describe(&gateway.buyer.manifest().name)?]})))
}

async fn model(
    State(gateway): State<Arc<Gateway>>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Result<Json<Value>, ApiError> {
    gateway.user(&headers)?;
    gateway.describe(&name).map(Json)
}

fn no_route(status: StatusCode, method: &Method, uri: &Uri) -> ApiError {
    let message = format!(
        "there is no {method} {}; use POST /v1/chat/completions, POST /v1/completions, \
         GET /v1/models, GET /v1/answers/ID or GET /v1/credits",
        uri.path()
    );
    ApiError::new(status, "unknown_url", message)
}

fn key_hash(api_key: &str) -> [u8; 32] {
    blake3::hash(api_key.as_bytes()).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// X21.
    #[tokio::test(start_paused = true)]
    async fn a_late_body_is_refused_for_now_and_only_a_large_one_for_good() {
        let late = Body::from_stream(futures::stream::pending::<io::Result<Bytes>>());
        assert_eq!(read_body(late).await.unwrap_err().status, 408);
        assert_eq!(read_body(vec![0; MAX_BODY_BYTES + 1].into()).await.unwrap_err().status, 413);
    }
}
