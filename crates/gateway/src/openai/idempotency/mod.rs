//! Choosing each request's nonce, so that a retry is the same purchase and is paid for once.
//!
//! A purchase belongs to the name of its API key, and no other key can retry it.
//! An `Idempotency-Key` names the purchase outright, at any gateway and for good. OpenAI's SDKs send
//! none, so the pure [`table`] matches the other requests. This module connects that table to time,
//! the disk and the judge, and decides nothing itself.
//!
//! | Module | Its part |
//! |---|---|
//! | [`table`] | Which purchase a request belongs to |
//! | `store` | The table, and the files that let it outlast a restart and reach peer gateways |
//! | `files`, `locks`, `call_log`, `batcher` | Those files, and the threads that write them |
//! | `earlier` | Taking over the purchases of an earlier release |
//! | `ticket` | One request's hold on its purchase |
//! | `turns` | Keeps a retry from overtaking the request that its client gave up |

mod batcher;
mod call_log;
mod earlier;
mod files;
mod locks;
mod store;
pub mod table;
mod ticket;
mod turns;
mod unlogged;

use std::io;
use std::iter::successors;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::http::HeaderMap;
use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use tollgate_listener::Usage;
use tollgate_protocol::{Identity, encode};

pub use self::earlier::{Records, earlier_keyed_nonce};
use self::locks::Outcome;
use self::store::{Handle, Store};
use self::table::{Fingerprint, Match, Nonce, Table, Try, Waiter};
use self::ticket::secret_hash;
pub use self::ticket::{Ticket, UnderWay};
pub use self::turns::Turn;
use self::turns::Turns;
use super::error::ApiError;
use crate::books::PurchaseLog;
use crate::buyer::{Failure, JUDGE_PATIENCE};
use crate::watchdog::Hung;

/// OpenAI's and Anthropic's SDKs say in this header how many tries came before.
const RETRY_COUNT: &str = "x-stainless-retry-count";
/// How many of its purchases one request asks the judge about at a time.
const ASKED_AT_ONCE: usize = 16;
/// For so long the judge's word that a purchase has no claim is reused, so that a crowd of retries shares its reads.
const FRESH_FOR: Duration = Duration::from_secs(1);
/// How long a request waits for a purchase that the last gateway still has. That one knows within two seconds
/// whether a response has arrived. If it keeps the purchase for longer, the request is told to try again.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(3);
/// Nothing wakes a task when a lock is freed.
const HAND_OVER_POLL: Duration = Duration::from_millis(10);
/// How long a stop waits for a slow disk.
const LAST_WRITE_TIMEOUT: Duration = Duration::from_secs(1);

/// The source of all nonces.
pub struct Idempotency {
    store: Arc<Store>,
    turns: Turns,
    inheriting: tokio::sync::Mutex<()>,
}

/// A request, from its head until it has its [`Ticket`].
pub struct Arrival<'a> {
    idempotency: &'a Idempotency,
    pub user: &'a Identity,
    key_name: &'a str,
    key: Option<&'a [u8]>,
    /// Of the purchase that its `Idempotency-Key` names.
    keyed_nonce: Option<Nonce>,
    retry_count: Option<u32>,
    /// Whether an earlier release had a purchase for a like request.
    pub has_inherited: bool,
    waiter: Option<Waiter>,
    /// Once the body of a request without a key has been read.
    keyless: Option<Try>,
}

impl Idempotency {
    /// `seed` must be random, and new each time the gateway starts.
    pub fn new(seed: [u8; 32]) -> Self {
        Self { store: Store::new(seed).into(), turns: Turns::default(), inheriting: <_>::default() }
    }

    /// Keeps the table's time, for as long as there is a table.
    pub fn keep_time(&self) -> impl Future<Output = ()> + use<> {
        Store::keep_time(Arc::downgrade(&self.store))
    }

    /// Keeps purchases in `folder`, and takes up what an earlier gateway left there.
    pub fn remember_in(&self, folder: PathBuf) -> io::Result<()> {
        self.store.open(folder)
    }

    /// See [`Store::keep_copy_in`].
    pub async fn keep_copy_in(&self, log: &PurchaseLog) {
        self.store.keep_copy_in(log).await;
    }

    /// Moves no more files to its folder, since the next gateway may have read that.
    pub fn wind_down(&self) {
        self.store.wind_down();
    }

    /// Gives the calls that could not be logged a last try.
    pub async fn log_last_calls(&self) {
        let store = self.store.clone();
        let logging = async {
            self.store.write_calls().await;
            _ = tokio::task::spawn_blocking(move || store.catch_up_calls()).await;
        };
        _ = timeout(LAST_WRITE_TIMEOUT, logging).await;
    }

    /// How many purchases wait for a retry.
    pub fn unfinished(&self) -> usize {
        self.store.with_table(|table| table.unfinished())
    }

    pub fn arrive<'a>(
        &'a self,
        user: &'a Identity,
        key_name: &'a str,
        headers: &'a HeaderMap,
    ) -> Arrival<'a> {
        let key = headers.get("idempotency-key").map(|key| key.as_bytes());
        let key = key.filter(|key| !key.is_empty());
        Arrival {
            idempotency: self,
            user,
            key_name,
            key,
            keyed_nonce: key.map(|key| keyed_nonce(user, key_name, key)),
            retry_count: headers.get(RETRY_COUNT).and_then(|it| it.to_str().ok()?.parse().ok()),
            waiter: Some(self.store.with_table(|table| table.begin_wait(user.key()))),
            has_inherited: false,
            keyless: None,
        }
    }
}

impl Arrival<'_> {
    pub fn has_key(&self) -> bool {
        self.key.is_some()
    }

    /// Of the purchase that its `Idempotency-Key` names, and of each that replaces the one before.
    pub fn keyed_nonces(&self) -> impl Iterator<Item = Nonce> {
        successors(self.keyed_nonce, |nonce| Some(secret_hash(self.user, "replacement", nonce)))
    }

    /// Has its `Idempotency-Key` name a later one of [those](Self::keyed_nonces).
    pub fn replace_keyed_nonce(&mut self, nonce: Nonce) {
        if self.keyed_nonce.replace(nonce) != Some(nonce) {
            self.has_inherited = false;
        }
    }

    /// Whether the table must [be told the body](Self::note_refusal) even if the request is refused.
    pub fn is_counted(&self) -> bool {
        self.key.is_none() && self.retry_count.is_some()
    }

    /// This or one of the next two must be called once, before the methods below them.
    pub async fn note_body(&mut self, body: &[u8]) -> Result<(), Hung> {
        let store = &self.idempotency.store;
        let mut may_continue = true;
        if let (true, Some(count @ 1..)) = (self.is_counted(), self.retry_count)
            && let Some(doubtful_from_s) = store.read_calls().await?
        {
            // Its own call may be missing, and the only one that is known would then be another.
            let fingerprint = fingerprint(self.user, self.key_name, body);
            let age_s = store.with_table(|table| table.age_of_call(fingerprint, count));
            may_continue = age_s.is_some_and(|age_s| age_s < doubtful_from_s);
        }
        self.begin_try(body, may_continue);
        Ok(())
    }

    /// For a request that finds the gateway full. In an overload most do, so a lone gateway waits for no disk.
    pub async fn note_refusal(mut self, body: &[u8]) {
        match self.idempotency.store.had_peers() {
            true => _ = self.note_body(body).await,
            false => self.begin_try(body, true),
        }
    }

    /// For a later choice of a request. A refused try is noted only under its `first` choice, so
    /// only that can tell whose retry this is.
    pub fn note_choice(&mut self, first: &Self, body: &[u8]) {
        self.begin_try(body, first.keyless.is_some_and(|it| it.continues_a_call()));
    }

    fn begin_try(&mut self, body: &[u8], may_continue: bool) {
        if self.key.is_none() {
            let user = self.user.key();
            let fingerprint = fingerprint(self.user, self.key_name, body);
            let begin = if may_continue { Table::begin_try } else { Table::begin_call };
            let store = &self.idempotency.store;
            self.keyless =
                Some(store.with_table(|it| begin(it, user, fingerprint, self.retry_count)));
        }
    }

    /// Waits for the like requests whose clients have hung up. Fails if this one's has.
    pub async fn wait_turn(&self, connection: Option<&Usage>) -> Result<Option<Turn>, ApiError> {
        let Some((request, connection)) = self.keyless.zip(connection) else { return Ok(None) };
        let turn =
            self.idempotency.turns.take(request.fingerprint(), !request.is_first(), connection);
        let left = || ApiError::unavailable("unserved", "the client has closed its connection");
        turn.await.ok_or_else(left).map(Some)
    }

    /// If the request could be a retry of several purchases, here or at peer gateways, finds out which of
    /// them have been claimed. It gives up on a judge that is silent, and not on one that is working through many.
    pub async fn survey<F: Future<Output = bool>>(
        &self,
        is_claimed: impl Fn(Nonce) -> F,
    ) -> Result<(), ApiError> {
        let Some(request) = self.keyless.filter(|it| !it.is_first()) else { return Ok(()) };
        let store = &self.idempotency.store;
        let since = Instant::now();
        store.look_at_peers(&request).await?;
        let candidates = store.with_table(|table| table.candidates(&request));
        if candidates.len() < 2 {
            return Ok(());
        }
        let mut renewal = Renewal::new(store, request);
        let refresh = |(nonce, handle): (Nonce, Arc<Handle>)| {
            let is_claimed = is_claimed(nonce);
            async move {
                let mut asked_at = handle.asked_at.lock().await;
                let is_stale = asked_at.is_none_or(|at| at + FRESH_FOR < since);
                if is_stale && !store.with_table(|table| table.is_paid(nonce)) {
                    let now = Instant::now();
                    if is_claimed.await {
                        store.with_table(|table| table.mark_paid(nonce));
                    }
                    *asked_at = Some(now);
                }
            }
        };
        let mut answers = stream::iter(candidates).map(refresh).buffer_unordered(ASKED_AT_ONCE);
        let is_away = |_| ApiError::unavailable("unserved", Failure::JudgeAway);
        while timeout(JUDGE_PATIENCE, answers.next()).await.map_err(is_away)?.is_some() {
            if renewal.at.elapsed() > JUDGE_PATIENCE {
                renewal.renew();
            }
        }
        Ok(())
    }

    /// The request's purchase. No other call has it, at any gateway.
    pub async fn take(&mut self) -> Result<Ticket, ApiError> {
        let store = &self.idempotency.store;
        let ticket = match self.keyed_nonce {
            Some(nonce) => Ticket::keyed(store, nonce, self.has_inherited),
            None => {
                self.match_keyless(&self.keyless.expect("its body has been noted")).await?.counted()
            }
        };
        if let Some(waiter) = self.waiter.take() {
            store.with_table(|table| table.end_wait(waiter, true));
        }
        if self.key.is_none() {
            store.watchdog.wait(store.write_calls()).await?;
        }
        Ok(ticket)
    }

    async fn match_keyless(&self, request: &Try) -> Result<Ticket, ApiError> {
        let store = &self.idempotency.store;
        if store.watchdog.is_hung() {
            return Err(Hung.into());
        }
        let deadline = Instant::now() + HAND_OVER_TIMEOUT;
        loop {
            let ticket = match store.with_table(|table| table.choose(request)) {
                Match::New(nonce, handle) => {
                    return Ok(Ticket::new(store, request.key(nonce), handle));
                }
                Match::Repeat(nonce) => return Ok(Ticket::named(store, nonce)),
                Match::Resume(nonce, handle) => Ticket::resumed(store, request.key(nonce), handle),
            };
            let is_own = store.with_table(|table| table.is_own(request, ticket.nonce));
            let mut outcome = ticket.lock().await?;
            while outcome == Outcome::Held && !is_own && Instant::now() < deadline {
                sleep(HAND_OVER_POLL).await;
                outcome = ticket.lock().await?;
            }
            match outcome {
                Outcome::Taken if store.with_table(|it| it.confirm(request, ticket.nonce)) => {
                    return Ok(ticket);
                }
                Outcome::Taken => ticket.leave(),
                // To share it could give one answer to two calls, and to buy another could pay twice.
                Outcome::Held if !is_own => {
                    let message = "a gateway that is stopping still has a purchase for this request; try again";
                    return Err(ApiError::unavailable("stopping", message));
                }
                Outcome::Held | Outcome::Gone => ticket.give_up(),
                Outcome::OutOfFiles => return Err(ApiError::out_of_files()),
            }
        }
    }
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        let Some(waiter) = self.waiter else { return };
        let store = &self.idempotency.store;
        store.with_table(|table| {
            let is_no_retry =
                self.key.is_some() || self.keyless.is_some_and(|it| !table.may_be_retry(&it));
            table.end_wait(waiter, is_no_retry);
        });
    }
}

/// Renews a request's candidates when it is made and when it is dropped, so that their time counts
/// from the request's failure.
struct Renewal<'a> {
    store: &'a Store,
    request: Try,
    at: Instant,
}

impl<'a> Renewal<'a> {
    fn new(store: &'a Store, request: Try) -> Self {
        let mut renewal = Self { store, request, at: Instant::now() };
        renewal.renew();
        renewal
    }

    fn renew(&mut self) {
        self.store.with_table(|table| table.renew(&self.request));
        self.at = Instant::now();
    }
}

impl Drop for Renewal<'_> {
    fn drop(&mut self) {
        self.renew();
    }
}

impl From<Hung> for ApiError {
    fn from(hung: Hung) -> Self {
        Self::unavailable("disk_hung", hung)
    }
}

fn fingerprint(user: &Identity, key_name: &str, body: &[u8]) -> Fingerprint {
    secret_hash(user, "request of a key", &encode(&(key_name, blake3::hash(body).as_bytes())))
}

/// The nonce of the purchase that `user`'s API keys of one name make with this `Idempotency-Key`.
pub fn keyed_nonce(user: &Identity, key_name: &str, idempotency_key: &[u8]) -> Nonce {
    secret_hash(user, "nonce of a key", &encode(&(key_name, idempotency_key)))
}

#[cfg(test)]
mod tests;
