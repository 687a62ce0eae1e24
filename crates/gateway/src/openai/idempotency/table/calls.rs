//! The recent calls of clients that count their retries.
//!
//! A retry says only how many tries came before it. Its own call is among the like calls whose last
//! try had the nearest lower count. If there is just one of those, it is the retry's. So two calls
//! can get one answer only if a try never reached a gateway.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::PartyKey;

use super::retention::Retention;
use super::{Fingerprint, Nonce};

/// The most calls that are remembered.
pub const CALLS_KEPT: usize = 1 << 17;
/// How long a call is remembered after a try. OpenAI's SDKs wait ten minutes for a response.
pub const CALLS_KEPT_FOR_S: u64 = 15 * 60;

pub type CallId = [u8; 8];

/// What is known of one call. It is stored, so a change needs a new version of the log of calls.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CallRecord {
    id: CallId,
    /// Rises with each change, so that the latest of a call's records wins.
    revision: u32,
    user: PartyKey,
    fingerprint: Fingerprint,
    /// Of its last try.
    retry_count: u32,
    /// Its purchase, if it has one.
    pub(super) nonce: Option<Nonce>,
    /// Whether a retry has been given that purchase without holding it.
    is_repeated: bool,
}

#[derive(Debug, Default)]
pub struct Calls {
    /// Each with the time at which it expires.
    records: BTreeMap<CallId, (CallRecord, u64)>,
    by_count: BTreeSet<(Fingerprint, u32, CallId)>,
    by_nonce: BTreeMap<Nonce, CallId>,
    expiry: Retention<CallId>,
    changed: BTreeSet<CallId>,
}

impl Calls {
    /// Notes a retry under its call, if it is certain which that is.
    pub fn continue_call(
        &mut self,
        fingerprint: Fingerprint,
        retry_count: u32,
        now_s: u64,
    ) -> Option<CallId> {
        let id = self.only_candidate(fingerprint, retry_count)?;
        let (call, _) = self.remove(id)?;
        self.changed.insert(id);
        self.insert(
            CallRecord { retry_count, revision: call.revision + 1, ..call },
            now_s + CALLS_KEPT_FOR_S,
        );
        Some(id)
    }

    pub fn begin_call(
        &mut self,
        id: CallId,
        user: PartyKey,
        fingerprint: Fingerprint,
        retry_count: u32,
        now_s: u64,
    ) {
        let record = CallRecord {
            id,
            revision: 0,
            user,
            fingerprint,
            retry_count,
            nonce: None,
            is_repeated: false,
        };
        self.changed.insert(id);
        self.insert(record, now_s + CALLS_KEPT_FOR_S);
    }

    fn only_candidate(&self, fingerprint: Fingerprint, retry_count: u32) -> Option<CallId> {
        let lower = (fingerprint, 0, CallId::default())..(fingerprint, retry_count, [0; _]);
        let mut nearest_first = self.by_count.range(lower).rev();
        let &(_, count, id) = nearest_first.next()?;
        let is_alone = nearest_first.next().is_none_or(|&(_, other, _)| other < count);
        is_alone.then_some(id)
    }

    /// Since the last try of the call that such a retry would continue.
    pub fn age_s(&self, fingerprint: Fingerprint, retry_count: u32, now_s: u64) -> Option<u64> {
        let (_, expires_at_s) = self.records[&self.only_candidate(fingerprint, retry_count)?];
        Some((now_s + CALLS_KEPT_FOR_S).saturating_sub(expires_at_s))
    }

    pub fn nonce(&self, call: CallId) -> Option<Nonce> {
        self.records.get(&call)?.0.nonce
    }

    pub fn nonces_of(&self, fingerprint: Fingerprint) -> Vec<Nonce> {
        let like = (fingerprint, 0, [0; _])..=(fingerprint, u32::MAX, [u8::MAX; _]);
        self.by_count.range(like).filter_map(|&(.., call)| self.nonce(call)).collect()
    }

    pub fn refile(&mut self, nonce: Nonce, fingerprint: Fingerprint) {
        if let Some(&call) = self.by_nonce.get(&nonce) {
            self.change(call, |record| record.fingerprint = fingerprint);
        }
    }

    pub fn retry_count(&self, nonce: Nonce) -> Option<u32> {
        self.by_nonce.get(&nonce).map(|call| self.records[call].0.retry_count)
    }

    pub fn is_repeated(&self, nonce: Nonce) -> bool {
        self.by_nonce.get(&nonce).is_some_and(|call| self.records[call].0.is_repeated)
    }

    /// Takes the purchase from the call that has it, and gives it to `call`.
    pub fn assign(&mut self, nonce: Nonce, call: Option<CallId>) {
        if let Some(&last) = self.by_nonce.get(&nonce) {
            self.change(last, |record| record.nonce = None);
        }
        if let Some(call) = call {
            self.change(call, |record| {
                record.nonce = Some(nonce);
                record.is_repeated = false;
            });
        }
    }

    pub fn mark_repeated(&mut self, nonce: Nonce) {
        if let Some(&call) = self.by_nonce.get(&nonce) {
            self.change(call, |record| record.is_repeated = true);
        }
    }

    pub fn learn(&mut self, record: CallRecord, now_s: u64, age_s: u64) {
        // Two gateways can make the same revision. Losing a purchase is safer than sharing it.
        let precedence = |it: &CallRecord| (it.revision, it.nonce.is_none(), it.is_repeated);
        let known = self.records.get(&record.id);
        let is_news = known.is_none_or(|(known, _)| precedence(known) < precedence(&record));
        if is_news && age_s < CALLS_KEPT_FOR_S {
            self.remove(record.id);
            self.insert(record, now_s + CALLS_KEPT_FOR_S - age_s);
        }
    }

    pub fn has_changed(&self) -> bool {
        !self.changed.is_empty()
    }

    pub fn take_changed(&mut self) -> Vec<CallRecord> {
        let changed = std::mem::take(&mut self.changed);
        changed.iter().map(|call| self.records[call].0.clone()).collect()
    }

    pub fn expire(&mut self, now_s: u64) {
        while let Some((_, call)) = self.expiry.earliest().filter(|&(at_s, _)| at_s <= now_s) {
            self.forget(call);
        }
    }

    fn change(&mut self, call: CallId, change: impl FnOnce(&mut CallRecord)) {
        let Some((mut record, expires_at_s)) = self.remove(call) else { return };
        change(&mut record);
        record.revision += 1;
        self.changed.insert(call);
        self.insert(record, expires_at_s);
    }

    fn insert(&mut self, record: CallRecord, expires_at_s: u64) {
        let id = record.id;
        self.by_count.insert((record.fingerprint, record.retry_count, id));
        self.by_nonce.extend(record.nonce.map(|nonce| (nonce, id)));
        self.expiry.insert(record.user, expires_at_s, id);
        self.records.insert(id, (record, expires_at_s));
        if let Some(excess) = self.expiry.excess(CALLS_KEPT) {
            self.forget(excess);
        }
    }

    fn forget(&mut self, call: CallId) {
        self.remove(call);
        self.changed.remove(&call);
    }

    fn remove(&mut self, call: CallId) -> Option<(CallRecord, u64)> {
        let (record, expires_at_s) = self.records.remove(&call)?;
        self.by_count.remove(&(record.fingerprint, record.retry_count, call));
        // Another gateway's records can give the purchase to its next call before they take it from this one.
        if let Some(nonce) = record.nonce.filter(|it| self.by_nonce.get(it) == Some(&call)) {
            self.by_nonce.remove(&nonce);
        }
        self.expiry.remove(record.user, expires_at_s, call);
        Some((record, expires_at_s))
    }
}
