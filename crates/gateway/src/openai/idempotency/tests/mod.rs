mod counted;
mod first_release;
mod memory;
mod restarts;

use std::collections::BTreeSet;

use futures::FutureExt;
use parking_lot::Mutex;

use super::locks::TAKEN_WITHIN;
use super::table::PurchaseKey;
use super::*;
use crate::disk::{self, few_files};

const KEY_NAME: &str = "ann";

/// A log that gives every purchase to this key, and a judge that has no claim.
struct AllOwnedBy(Option<&'static str>);

impl Records for AllOwnedBy {
    async fn owner(&self, _: Nonce) -> Result<Option<String>, ApiError> {
        Ok(self.0.map(str::to_owned))
    }

    async fn is_claimed(&self, _: Nonce) -> Result<bool, ApiError> {
        Ok(false)
    }
}

fn header(name: &'static str, value: &str) -> HeaderMap {
    HeaderMap::from_iter([(name.parse().unwrap(), value.parse().unwrap())])
}

fn key(user: &Identity, nonce: u8) -> PurchaseKey {
    PurchaseKey {
        user: user.key(),
        fingerprint: fingerprint(user, KEY_NAME, b"hi"),
        nonce: [nonce; 16],
    }
}

/// What the table alone has for a request with no headers.
fn choose(gateway: &Idempotency, user: &Identity, body: &[u8]) -> Ticket {
    let store = &gateway.store;
    store.with_table(|table| table.expire(false));
    let request =
        store.with_table(|it| it.begin_try(user.key(), fingerprint(user, KEY_NAME, body), None));
    match store.with_table(|table| table.choose(&request)) {
        Match::New(nonce, handle) => Ticket::new(store, request.key(nonce), handle),
        Match::Resume(nonce, handle) => Ticket::resumed(store, request.key(nonce), handle),
        Match::Repeat(_) => panic!("the request has no count of retries"),
    }
}

async fn survey<F: Future<Output = bool>>(
    gateway: &Idempotency,
    user: &Identity,
    body: &[u8],
    is_claimed: impl Fn(Nonce) -> F,
) -> Result<(), ApiError> {
    let headers = HeaderMap::new();
    let mut arrival = gateway.arrive(user, KEY_NAME, &headers);
    // Otherwise its end would renew all of its user's purchases.
    let waiter = arrival.waiter.take().unwrap();
    gateway.store.with_table(|table| table.end_wait(waiter, true));
    arrival.note_body(body).await.unwrap();
    arrival.survey(is_claimed).await
}

/// A ticket for which nothing has been surveyed.
async fn take(gateway: &Idempotency, user: &Identity, body: &[u8]) -> Result<Ticket, ApiError> {
    let headers = HeaderMap::new();
    let mut arrival = gateway.arrive(user, KEY_NAME, &headers);
    arrival.note_body(body).await.unwrap();
    arrival.take().await
}

/// All of a request's steps, while no purchase has a claim.
async fn send(
    gateway: &Idempotency,
    user: &Identity,
    headers: &HeaderMap,
    body: &[u8],
) -> Result<Ticket, ApiError> {
    let mut arrival = gateway.arrive(user, KEY_NAME, headers);
    arrival.note_body(body).await.unwrap();
    arrival.survey(|_| async { false }).await?;
    arrival.take().await
}

fn beside(cache: &std::path::Path, seed: u8) -> Idempotency {
    let gateway = Idempotency::new([seed; 32]);
    gateway.remember_in(cache.join(format!("127.0.0.1:{}", seed % 10))).unwrap();
    gateway
}

/// Ends a gateway as a kill would, which lets go of its locks and of nothing else.
fn kill(gateway: &Idempotency) {
    let folder =
        gateway.store.path(&key(&Identity::from_secret([1; 32]), 0)).unwrap().with_file_name("");
    gateway.store.log().logs().kill();
    for entry in Vec::from_iter(folder.read_dir().unwrap().map(Result::unwrap)) {
        let tried_at = entry.metadata().unwrap().modified().unwrap();
        std::fs::remove_file(entry.path()).unwrap();
        disk::open(&entry.path()).unwrap().set_modified(tried_at).unwrap();
    }
}

/// The ticket of a request with no key, while no purchase has a claim.
async fn request(gateway: &Idempotency, user: &Identity, body: &[u8]) -> Ticket {
    try_request(gateway, user, body).await.unwrap()
}

async fn try_request(
    gateway: &Idempotency,
    user: &Identity,
    body: &[u8],
) -> Result<Ticket, ApiError> {
    send(gateway, user, &HeaderMap::new(), body).await
}

/// A purchase whose order has gone out.
async fn ordered(gateway: &Idempotency, user: &Identity, body: &[u8]) -> Ticket {
    let ticket = request(gateway, user, body).await;
    ticket.save().await.unwrap();
    ticket
}
