//! Choosing each purchase's nonce, so that a retry is the same purchase and is paid for once.
//!
//! A purchase belongs to the name of its API key, and no other key can retry it. An `Idempotency-Key` names the purchase
//! outright, at any gateway and for good. For other requests [`keyless`] decides, and this module only connects it to
//! time and the judge.

mod earlier;
mod ticket;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use tollgate_listener::Usage;
use tollgate_protocol::{Identity, encode};
use tollgate_wire::random;

pub use self::earlier::{earlier_keyed_nonce, import};
pub use self::ticket::Ticket;
pub use self::turns::RequestTurn;
use self::turns::Turns;
use super::Gateway;
use super::error::ApiError;
use super::records::RecordsOf;
use super::request::{Endpoint, Request};
use crate::api_keys::ApiKey;
use crate::books::keyless::{self, Finding, Fingerprint, Search, Standing};
use crate::books::{Books, Nonce, Sql, leases, logprobs, rates, visits};

/// OpenAI's and Anthropic's SDKs say in this header how many tries came before.
const RETRY_COUNT: &str = "x-stainless-retry-count";
/// The first and the longest pause while a request waits for a peer gateway.
const PEER_POLLS: [Duration; 2] = [Duration::from_millis(4), Duration::from_millis(250)];
const RENEWED_EVERY: Duration = Duration::from_millis(500);
const PRUNED_EVERY: Duration = Duration::from_secs(10);

/// What all of a gateway's requests with no key share.
pub struct Idempotency {
    turns: Turns,
    /// Each ticket that holds a purchase has a clone.
    holding: Arc<()>,
}

impl Idempotency {
    /// Looks after its rows in `books` until it is dropped.
    pub fn new(books: Books) -> Self {
        let holding = Arc::new(());
        let holders = Arc::downgrade(&holding);
        tokio::spawn(async move {
            let gateway = books.gateway();
            let mut pruned_at = Instant::now();
            while holders.strong_count() > 0 {
                if holders.strong_count() > 1 {
                    _ = books.write_unflushed(move |db| leases::renew_often(db, gateway)).await;
                }
                if pruned_at.elapsed() > PRUNED_EVERY {
                    let prune = |db: &dyn Sql| {
                        [keyless::prune, visits::prune, logprobs::prune, rates::prune]
                            .iter()
                            .try_for_each(|it| it(db))
                    };
                    _ = books.write_unflushed(prune).await;
                    pruned_at = Instant::now();
                }
                sleep(RENEWED_EVERY).await;
            }
        });
        Self { turns: Turns::default(), holding }
    }
}

/// What a request has in common with its retries.
pub struct Call {
    pub api_key: Arc<ApiKey>,
    idempotency_key: Option<Vec<u8>>,
    retry_count: Option<u32>,
    endpoint: Endpoint,
    body: blake3::Hash,
}

impl Call {
    pub fn new(api_key: Arc<ApiKey>, endpoint: Endpoint, headers: &HeaderMap, body: &[u8]) -> Self {
        let key = headers.get("idempotency-key").filter(|key| !key.is_empty());
        Self {
            api_key,
            idempotency_key: key.map(|key| key.as_bytes().to_vec()),
            retry_count: headers.get(RETRY_COUNT).and_then(|it| it.to_str().ok()?.parse().ok()),
            endpoint,
            body: blake3::hash(body),
        }
    }

    /// What the books keep of the request, so that they know its retry whatever prompt a later release makes of it.
    pub fn hash(&self) -> [u8; 32] {
        let ApiKey { user, name, .. } = &*self.api_key;
        // These numbers are stored, in effect, so they must not change.
        let endpoint: u8 = match self.endpoint {
            Endpoint::Chat => 0,
            Endpoint::Text => 1,
            Endpoint::Responses => 2,
            Endpoint::Messages => 3,
        };
        secret_hash(user, "hash of a request", &encode(&(name, endpoint, self.body.as_bytes())))
    }

    /// The purchase that its `Idempotency-Key` names for one choice. None if it has no key.
    pub async fn keyed_ticket(
        &self,
        gateway: &Gateway,
        choice: usize,
    ) -> Result<Option<Ticket>, ApiError> {
        let Some(key) = &self.idempotency_key else { return Ok(None) };
        let ApiKey { user, name, .. } = &*self.api_key;
        let key = if choice == 0 { key.clone() } else { of_choice(key, choice) };
        let own = keyed_nonce(user, name, &key);
        let inherited = earlier::inherited_nonce(gateway, &self.api_key, &key, own).await?;
        Ok(Some(Ticket::keyed(inherited.unwrap_or(own), inherited.is_some())))
    }

    /// Whether it has no key, and its client says that it is a retry.
    pub fn is_marked_keyless_retry(&self) -> bool {
        self.idempotency_key.is_none() && self.retry_count > Some(0)
    }

    /// Waits for the like requests at this gateway whose clients have hung up. Fails if this one's client has.
    pub async fn wait_turn(
        &self,
        gateway: &Gateway,
        connection: Option<&Usage>,
    ) -> Result<Option<RequestTurn>, ApiError> {
        let Some(connection) = connection.filter(|_| self.idempotency_key.is_none()) else {
            return Ok(None);
        };
        let may_be_retry = self.retry_count != Some(0);
        let turn = gateway.idempotency.turns.take(self.fingerprint(0), may_be_retry, connection);
        turn.await.ok_or_else(ApiError::hung_up).map(Some)
    }

    /// The purchase for one choice of a `request` with no key.
    pub async fn keyless_ticket(
        &self,
        gateway: &Gateway,
        request: &Request,
        choice: usize,
    ) -> Result<Ticket, ApiError> {
        let request = keyless::Request {
            fingerprint: self.fingerprint(choice),
            gateway: gateway.books.gateway(),
            token: i64::from_le_bytes(random()),
            retry_count: self.retry_count,
            is_text_fixed: request.seed.is_some() || request.temperature_q16 == 0,
            is_stream: request.stream,
        };
        let mut search = Search::default();
        let began = Instant::now();
        let mut pause = PEER_POLLS[0];
        loop {
            search.elapsed = began.elapsed();
            match Ticket::take(gateway, request, search.clone()).await? {
                Finding::Taken(ticket) => return Ok(ticket),
                Finding::AskJudge(nonces) => {
                    try_join_all(nonces.into_iter().map(|it| self.note_if_paid(gateway, it)))
                        .await?;
                    search.has_asked = true;
                }
                Finding::Wait(awaited) => {
                    search.awaited = Some(awaited);
                    sleep(pause).await;
                    pause = PEER_POLLS[1].min(2 * pause);
                }
                Finding::InDoubt => return Err(ApiError::in_doubt()),
            }
        }
    }

    async fn note_if_paid(&self, gateway: &Gateway, nonce: Nonce) -> Result<(), ApiError> {
        if RecordsOf(gateway, self.api_key.user.key()).is_claimed(nonce).await? {
            let note = move |db: &dyn Sql| keyless::note_standing(db, nonce, Standing::Paid, false);
            gateway.books.write_unflushed(note).await?;
        }
        Ok(())
    }

    fn fingerprint(&self, choice: usize) -> Fingerprint {
        let ApiKey { user, name, .. } = &*self.api_key;
        let body = match choice {
            0 => self.body,
            _ => blake3::hash(&of_choice(self.body.as_bytes(), choice)),
        };
        secret_hash(user, "request of a key", &encode(&(name, body.as_bytes())))
    }
}

/// What stands for a later choice of a request. No text has the byte in between, so no key that a client sends does.
fn of_choice(whole: &[u8], choice: usize) -> Vec<u8> {
    [whole, b"\xff", choice.to_string().as_bytes()].concat()
}

/// The nonce of the purchase that `user`'s API keys of one name make with this `Idempotency-Key`.
pub fn keyed_nonce(user: &Identity, key_name: &str, idempotency_key: &[u8]) -> Nonce {
    secret_hash(user, "nonce of a key", &encode(&(key_name, idempotency_key)))
}

/// The nonce under which a keyed choice is bought anew, once its answer has been overturned.
pub fn replacement_nonce(user: &Identity, nonce: Nonce) -> Nonce {
    secret_hash(user, "replacement", &nonce)
}

/// Keyed by the user's secret, so that nobody else can foresee a nonce or a seed.
fn secret_hash<const N: usize>(user: &Identity, purpose: &str, bytes: &[u8]) -> [u8; N] {
    let mut hasher = blake3::Hasher::new_derive_key("tollgate 1 gateway");
    let mut hash = [0; N];
    hasher.update(&encode(&(user.secret(), purpose))).update(bytes).finalize_xof().fill(&mut hash);
    hash
}
