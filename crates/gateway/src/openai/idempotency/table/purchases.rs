//! The purchases that a request holds, and the unfinished ones that wait for a retry.
//!
//! Like requests cannot be told apart, so any of their unfinished purchases would do as a retry's
//! answer. But if it took one that had bought nothing while another was paid for, its user would pay twice.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use tollgate_protocol::PartyKey;

use super::retention::Retention;
use super::{Fingerprint, Nonce, PurchaseKey};

/// The most unfinished purchases that are remembered.
pub const PURCHASES_KEPT: usize = 16_384;
/// After this long, a like request is a new question and no retry.
const KEPT_FOR_S: u64 = 300;
/// The same, among gateways that share a cache.
pub const SHARED_FOR_S: u64 = 90 * 60;

/// A request that has not been matched yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Waiter {
    user: PartyKey,
    came_at_s: u64,
    serial: u64,
}

/// A purchase that has left the table, and can be put back.
#[derive(Debug)]
pub struct Finished<F>(Purchase<F>);

#[derive(Debug)]
struct Purchase<F> {
    key: PurchaseKey,
    file: F,
    is_paid: bool,
    /// It was found on disk, with no server at work on it.
    has_failed: bool,
    /// None while a request holds it.
    left_at_s: Option<u64>,
    /// Higher for one that was left later.
    serial: u64,
}

#[derive(Debug, Default)]
pub struct Purchases<F> {
    all: BTreeMap<Nonce, Purchase<F>>,
    unfinished: BTreeSet<(Fingerprint, Nonce)>,
    ages: Retention<Nonce>,
    /// How many tries are buying each purchase. A try goes on though its client has left.
    buying: BTreeMap<Nonce, usize>,
    waiters: BTreeSet<Waiter>,
    /// When each user last had a request that ended unmatched.
    unmatched_at_s: BTreeMap<PartyKey, u64>,
    forgotten: Vec<PurchaseKey>,
    serials: u64,
}

impl<F: Clone> Purchases<F> {
    pub fn unfinished(&self) -> usize {
        self.unfinished.len()
    }

    pub fn all_unfinished(&self) -> Vec<(PurchaseKey, F)> {
        let unfinished = self.unfinished.iter().map(|(_, nonce)| &self.all[nonce]);
        unfinished.map(|it| (it.key, it.file.clone())).collect()
    }

    pub fn held(&self) -> Vec<(PurchaseKey, F)> {
        let held = self.all.values().filter(|it| it.left_at_s.is_none());
        held.map(|it| (it.key, it.file.clone())).collect()
    }

    pub fn unfinished_of(&self, fingerprint: Fingerprint) -> Vec<(Nonce, F)> {
        self.like(fingerprint).map(|it| (it.key.nonce, it.file.clone())).collect()
    }

    pub fn unfinished_file(&self, nonce: Nonce) -> Option<F> {
        self.all.get(&nonce).filter(|it| it.left_at_s.is_some()).map(|it| it.file.clone())
    }

    pub fn hold_new(&mut self, key: PurchaseKey, file: F) {
        let purchase =
            Purchase { key, file, is_paid: false, has_failed: false, left_at_s: None, serial: 0 };
        self.all.insert(key.nonce, purchase);
    }

    /// None unless the purchase is unfinished.
    pub fn hold(&mut self, nonce: Nonce) -> Option<F> {
        let file = self.unfinished_file(nonce)?;
        self.set_left_at(nonce, None);
        self.all.get_mut(&nonce)?.has_failed = false;
        Some(file)
    }

    /// Holds the newest of those that are likeliest to be paid for.
    pub fn hold_best(&mut self, fingerprint: Fingerprint) -> Option<(Nonce, F)> {
        let rank = |it: &&Purchase<F>| {
            (it.is_paid, self.buying.contains_key(&it.key.nonce), !it.has_failed, it.serial)
        };
        let nonce = self.like(fingerprint).max_by_key(rank)?.key.nonce;
        Some((nonce, self.hold(nonce)?))
    }

    pub fn leave(&mut self, nonce: Nonce, now_s: u64) {
        let Some(purchase) = self.all.get_mut(&nonce) else { return };
        self.serials += 1;
        purchase.serial = self.serials;
        self.set_left_at(nonce, Some(now_s));
        if let Some(excess) = self.ages.excess(PURCHASES_KEPT) {
            self.forget(excess);
        }
    }

    pub fn find(&mut self, key: PurchaseKey, file: F, has_failed: bool, now_s: u64) {
        if let Entry::Vacant(entry) = self.all.entry(key.nonce) {
            let purchase =
                Purchase { key, file, is_paid: false, has_failed, left_at_s: None, serial: 0 };
            entry.insert(purchase);
            self.leave(key.nonce, now_s);
        }
    }

    pub fn finish(&mut self, nonce: Nonce) -> Option<Finished<F>> {
        self.set_left_at(nonce, None);
        self.all.remove(&nonce).map(Finished)
    }

    pub fn reopen(&mut self, Finished(purchase): Finished<F>) {
        self.set_left_at(purchase.key.nonce, None);
        self.all.insert(purchase.key.nonce, purchase);
    }

    /// Does nothing to a purchase that a request holds.
    pub fn forget(&mut self, nonce: Nonce) {
        if self.unfinished_file(nonce).is_some() {
            let finished = self.finish(nonce);
            self.forgotten.extend(finished.map(|Finished(purchase)| purchase.key));
        }
    }

    pub fn take_forgotten(&mut self) -> Vec<PurchaseKey> {
        std::mem::take(&mut self.forgotten)
    }

    pub fn begin_buying(&mut self, nonce: Nonce) {
        *self.buying.entry(nonce).or_default() += 1;
    }

    pub fn end_buying(&mut self, nonce: Nonce) -> bool {
        let others = self.buying.remove(&nonce).map_or(0, |tries| tries - 1);
        self.buying.extend((others > 0).then_some((nonce, others)));
        others == 0
    }

    pub fn mark_paid(&mut self, nonce: Nonce) {
        self.all.entry(nonce).and_modify(|purchase| purchase.is_paid = true);
    }

    pub fn is_paid(&self, nonce: Nonce) -> bool {
        self.all.get(&nonce).is_some_and(|purchase| purchase.is_paid)
    }

    pub fn begin_wait(&mut self, user: PartyKey, now_s: u64) -> Waiter {
        self.serials += 1;
        let waiter = Waiter { user, came_at_s: now_s, serial: self.serials };
        self.waiters.insert(waiter);
        waiter
    }

    pub fn end_wait(&mut self, waiter: Waiter, was_matched: bool, now_s: u64) {
        self.waiters.remove(&waiter);
        if !was_matched {
            self.unmatched_at_s.insert(waiter.user, now_s);
        }
    }

    pub fn renew(&mut self, fingerprint: Fingerprint, now_s: u64) {
        for nonce in Vec::from_iter(self.like(fingerprint).map(|it| it.key.nonce)) {
            self.set_left_at(nonce, Some(now_s));
        }
    }

    pub fn expire(&mut self, now_s: u64, has_peers: bool) {
        let limit_s = if has_peers { SHARED_FOR_S } else { KEPT_FOR_S };
        let is_old = |at_s| now_s - at_s > limit_s;
        while let Some((left_at_s, nonce)) = self.ages.earliest().filter(|it| is_old(it.0)) {
            let user = self.all[&nonce].key.user;
            let tried_at_s = left_at_s.max(self.unmatched_at_s.get(&user).copied().unwrap_or(0));
            // A request that came in time may be its retry, however long a disk or a queue holds that up.
            let first = Waiter { user, came_at_s: 0, serial: 0 };
            let last = Waiter { user, came_at_s: tried_at_s + limit_s, serial: u64::MAX };
            if !is_old(tried_at_s) {
                self.set_left_at(nonce, Some(tried_at_s));
            } else if self.waiters.range(first..=last).next().is_some() {
                self.set_left_at(nonce, Some(now_s));
            } else {
                self.forget(nonce);
            }
        }
    }

    fn like(&self, fingerprint: Fingerprint) -> impl Iterator<Item = &Purchase<F>> {
        let keys = self.unfinished.range((fingerprint, [0; _])..=(fingerprint, [u8::MAX; _]));
        keys.map(|(_, nonce)| &self.all[nonce])
    }

    fn set_left_at(&mut self, nonce: Nonce, left_at_s: Option<u64>) {
        let Some(purchase) = self.all.get_mut(&nonce) else { return };
        let PurchaseKey { user, fingerprint, .. } = purchase.key;
        if let Some(before_s) = std::mem::replace(&mut purchase.left_at_s, left_at_s) {
            self.unfinished.remove(&(fingerprint, nonce));
            self.ages.remove(user, before_s, nonce);
        }
        if let Some(left_at_s) = left_at_s {
            self.unfinished.insert((fingerprint, nonce));
            self.ages.insert(user, left_at_s, nonce);
        }
    }
}
