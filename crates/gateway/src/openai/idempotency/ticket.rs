//! One request's hold on its purchase.

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::time::timeout;
use tollgate_protocol::{Identity, encode};

use super::locks::{FileLock, Hold, Outcome, Removal};
use super::store::{Handle, Store};
use super::table::{Nonce, PurchaseKey};
use super::turns::Turn;
use crate::openai::error::ApiError;
use crate::watchdog::Hung;

/// A closed stream's run goes on, at its user's cost, while the peers' calls are read.
const CALLS_TIMEOUT: Duration = Duration::from_secs(1);

/// If it is dropped unfinished, a retry can take its purchase up.
pub struct Ticket {
    pub nonce: Nonce,
    /// Whether the purchase may have been claimed already.
    pub is_retry: bool,
    /// Whether an `Idempotency-Key` names it.
    pub has_key: bool,
    /// Whether its key names a purchase of this release, whose id covers the request's shape.
    pub has_shape: bool,
    /// Its call's count of retries when the request took the purchase, if its client counts them.
    retry_count: Option<u32>,
    store: Arc<Store>,
    /// None if the purchase needs no holding, or the request has let go of it.
    held: Mutex<Option<Held>>,
}

/// A purchase that a request has to itself.
struct Held {
    key: PurchaseKey,
    handle: Arc<Handle>,
    path: Option<PathBuf>,
    hold: Arc<Hold>,
    /// A new purchase has no order until it is saved. A retry that took up such a one could miss one that has.
    may_be_ordered: bool,
}

/// One try at buying, which goes on though its client has left.
pub struct UnderWay {
    store: Arc<Store>,
    /// None once it has ended.
    nonce: Option<Nonce>,
    file: Option<(Arc<Handle>, PathBuf, Weak<Hold>)>,
}

impl Ticket {
    /// For a purchase that its key or its call names, and that no other call can be given.
    pub(super) fn named(store: &Arc<Store>, nonce: Nonce) -> Self {
        Self {
            nonce,
            is_retry: true,
            has_key: false,
            has_shape: false,
            retry_count: None,
            store: store.clone(),
            held: None.into(),
        }
    }

    pub(super) fn keyed(store: &Arc<Store>, nonce: Nonce, is_inherited: bool) -> Self {
        let mut ticket = Self::named(store, nonce);
        ticket.has_key = true;
        ticket.has_shape = !is_inherited;
        ticket
    }

    pub(super) fn new(store: &Arc<Store>, key: PurchaseKey, handle: Arc<Handle>) -> Self {
        Self::holding(store, key, handle, false)
    }

    pub(super) fn resumed(store: &Arc<Store>, key: PurchaseKey, handle: Arc<Handle>) -> Self {
        Self::holding(store, key, handle, true)
    }

    fn holding(store: &Arc<Store>, key: PurchaseKey, handle: Arc<Handle>, is_retry: bool) -> Self {
        let path = store.path(&key);
        let may_be_ordered = is_retry || path.is_none();
        let held = Held { key, handle, path, hold: Arc::default(), may_be_ordered };
        Self {
            nonce: key.nonce,
            is_retry,
            has_key: false,
            has_shape: false,
            retry_count: None,
            store: store.clone(),
            held: Some(held).into(),
        }
    }

    /// The same, once its call has the purchase.
    pub(super) fn counted(mut self) -> Self {
        self.retry_count = self.store.with_table(|table| table.retry_count(self.nonce));
        self
    }

    /// Whether its client counts its retries.
    pub fn is_counted(&self) -> bool {
        self.retry_count.is_some()
    }

    /// Whether a later try of its call has come for the purchase, here or at a peer.
    pub async fn is_superseded(&self) -> bool {
        _ = timeout(CALLS_TIMEOUT, self.store.read_calls()).await;
        self.store.with_table(|table| table.retry_count(self.nonce)) > self.retry_count
    }

    /// The seed of a request that names none. A retry must draw the same one.
    pub fn seed(&self, user: &Identity) -> u64 {
        u64::from_le_bytes(secret_hash(user, "seed", &self.nonce))
    }

    /// A try at the purchase begins.
    pub fn begin(&self) -> UnderWay {
        self.store.with_table(|table| table.begin_buying(self.nonce));
        UnderWay { store: self.store.clone(), nonce: Some(self.nonce), file: self.file() }
    }

    /// Whether the request holds its purchase, which a retry then finds only if it is left unfinished.
    pub fn is_keyless(&self) -> bool {
        self.held.lock().is_some()
    }

    /// Tries to make a purchase that was remembered this request's alone.
    pub(super) async fn lock(&self) -> Result<Outcome, Hung> {
        let Some((handle, path, hold)) = self.file() else { return Ok(Outcome::Taken) };
        let taking =
            handle.file.clone().take(path, self.store.log(), !self.store.is_stopping(), hold);
        self.store.watchdog.wait(taking).await
    }

    /// Lets a retry take the purchase up even if the gateway restarts. If this fails, nothing may be ordered.
    pub async fn save(&self) -> Result<(), ApiError> {
        self.held.lock().iter_mut().for_each(|held| {
            held.may_be_ordered = true;
            held.handle.is_saved.store(true, Relaxed);
            self.store.add_copy(held.key);
        });
        let Some((_, path, hold)) = self.file() else { return Ok(()) };
        self.store.keep_dated(hold.clone());
        let saving = FileLock::save(path.clone(), self.store.log(), hold);
        let saved = self.store.watchdog.wait(saving).await;
        // It has no order. To make its file would leave one more thread waiting for the disk.
        if saved.is_err() && !self.is_retry {
            self.store.log().remove(&path);
            self.give_up();
            self.store.with_table(|table| table.void(self.nonce));
        }
        saved?.then_some(()).ok_or_else(ApiError::out_of_files)
    }

    /// See [`Handle::is_stuck`].
    pub fn note_stuck(&self) {
        self.held.lock().iter().for_each(|held| held.handle.is_stuck.store(true, Relaxed));
    }

    pub fn is_stuck(&self) -> bool {
        self.held.lock().as_ref().is_some_and(|held| held.handle.is_stuck.load(Relaxed))
    }

    /// The purchase has no answer to give, so the next try of the same call must buy another.
    pub fn void(&self) {
        self.store.with_table(|table| table.void(self.nonce));
        drop(self.store.write_calls());
    }

    /// Frees an unfinished purchase for a retry, at once and at every gateway.
    pub fn leave(&self) {
        let Some(Held { handle, path, hold, may_be_ordered, .. }) = self.held.lock().take() else {
            return;
        };
        drop(hold);
        self.store.with_table(|table| match may_be_ordered {
            true => table.leave(self.nonce),
            false => drop(table.finish(self.nonce)),
        });
        path.into_iter().for_each(|path| handle.file.clone().offer(path, self.store.log()));
    }

    /// Forgets the purchase here, and leaves its file alone.
    pub(super) fn give_up(&self) {
        self.held.lock().take();
        self.store.remove_copy(self.nonce, false);
        self.store.with_table(|table| table.finish(self.nonce));
    }

    /// Finishes the purchase, and gives a way to take that back if the response turns out to be lost. That keeps
    /// the request's turn until the purchase is free.
    ///
    /// If that `is_in_doubt`, the file stays until the way is dropped unused. One that went and came back
    /// would be missed by a gateway that started in between, or lost if this one ended there.
    pub fn finish_for_now(
        &mut self,
        is_in_doubt: bool,
    ) -> Option<impl FnOnce(Option<Turn>) + Send + use<>> {
        let (nonce, store) = (self.nonce, self.store.clone());
        let mut held = self.held.get_mut().take()?;
        store.remove_copy(nonce, true);
        let finished = store.with_table(|table| table.finish(nonce));
        let hold = std::mem::take(&mut held.hold);
        let file = held.handle.file.clone();
        let (kept, removal) = match held.path.clone() {
            Some(path) if is_in_doubt => (Some(Removal::new(file, path, hold, store.log())), None),
            path => (None, path.map(|path| file.remove(path, &store.log(), hold))),
        };
        Some(move |turn| {
            store.with_table(|table| finished.map(|finished| table.reopen(finished)));
            store.add_copy(held.key);
            let ticket = Self {
                nonce,
                is_retry: true,
                has_key: false,
                has_shape: false,
                retry_count: None,
                store,
                held: Some(held).into(),
            };
            kept.into_iter().for_each(Removal::call_off);
            match removal {
                None => drop((ticket, turn)),
                Some(removal) => drop(tokio::spawn(async {
                    removal.await;
                    _ = ticket.save().await;
                    drop((ticket, turn));
                })),
            }
        })
    }

    #[cfg(test)]
    pub(super) fn path(&self) -> Option<PathBuf> {
        self.held.lock().as_ref()?.path.clone()
    }

    fn file(&self) -> Option<(Arc<Handle>, PathBuf, Weak<Hold>)> {
        let held = self.held.lock();
        let Held { handle, path, hold, .. } = held.as_ref()?;
        Some((handle.clone(), path.clone()?, Arc::downgrade(hold)))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.leave();
    }
}

impl UnderWay {
    /// No server is at work on it, which the next gateway must know too. That goes ahead whether or not anyone waits.
    pub fn end_unserved(mut self) -> impl Future + use<> {
        let is_last = self.finish(false);
        let file = self.file.take().filter(|_| is_last);
        OptionFuture::from(file.map(|(handle, path, hold)| {
            handle.file.clone().mark_failed(path, self.store.log(), hold)
        }))
    }

    pub fn end(mut self, is_paid: bool) {
        self.finish(is_paid);
    }

    /// True if no other try at the purchase is under way.
    fn finish(&mut self, is_paid: bool) -> bool {
        let Some(nonce) = self.nonce.take() else { return false };
        self.store.with_table(|table| {
            if is_paid {
                table.mark_paid(nonce);
            }
            table.end_buying(nonce)
        })
    }
}

impl Drop for UnderWay {
    fn drop(&mut self) {
        self.finish(false);
    }
}

/// Keyed by the user's secret, so that nobody else can foresee a nonce or a seed.
pub(super) fn secret_hash<const N: usize>(user: &Identity, purpose: &str, bytes: &[u8]) -> [u8; N] {
    let mut hasher = blake3::Hasher::new_derive_key("tollgate 1 gateway");
    let mut hash = [0; N];
    hasher.update(&encode(&(user.secret(), purpose))).update(bytes).finalize_xof().fill(&mut hash);
    hash
}
