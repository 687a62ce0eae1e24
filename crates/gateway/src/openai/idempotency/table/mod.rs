//! The table that says which purchase a request without an `Idempotency-Key` belongs to.
//!
//! It has no I/O and no clock. Its owner reports what happens, and polls for what must be written
//! or removed. Requests are alike if they have the same API key and body, which a [`Fingerprint`] stands for.
//!
//! | The request | Its purchase |
//! |---|---|
//! | An SDK's first try | A new one |
//! | An SDK's retry, if exactly one recent call can have sent it | That call's, even if it was delivered |
//! | Any other | The best unfinished purchase of a like request, or else a new one |
//!
//! A *call* is one invocation of an SDK, and a *try* one of the HTTP requests that it makes. A
//! purchase is *unfinished* if it may have been ordered, and its result has reached no client.

mod calls;
mod purchases;
mod retention;

use tollgate_protocol::PartyKey;

pub use self::calls::{CALLS_KEPT, CALLS_KEPT_FOR_S, CallRecord};
use self::calls::{CallId, Calls};
use self::purchases::Purchases;
pub use self::purchases::{Finished, PURCHASES_KEPT, SHARED_FOR_S, Waiter};

/// What makes several orders one purchase. The judge pays one claim for each user and nonce.
pub type Nonce = [u8; 16];
/// A hash of a request's body and its API key's name, keyed by its user's secret.
pub type Fingerprint = [u8; 32];

/// All that identifies a purchase without a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PurchaseKey {
    /// Who pays.
    pub user: PartyKey,
    /// Of the request that began it.
    pub fingerprint: Fingerprint,
    /// Of its orders.
    pub nonce: Nonce,
}

/// One request, from when its body has been read.
#[derive(Clone, Copy, Debug)]
pub struct Try {
    user: PartyKey,
    fingerprint: Fingerprint,
    /// Only a client that counts its retries has one.
    call: Option<CallId>,
    is_first: bool,
    continues_a_call: bool,
}

impl Try {
    /// Whether its client has said that this is no retry.
    pub fn is_first(&self) -> bool {
        self.is_first
    }

    /// Whether it is the retry of a call that the table knows.
    pub fn continues_a_call(&self) -> bool {
        self.continues_a_call
    }

    /// Who sent it.
    pub fn user(&self) -> PartyKey {
        self.user
    }

    /// What like requests have too.
    pub fn fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    /// The key of its purchase, if that has this `nonce`.
    pub fn key(&self, nonce: Nonce) -> PurchaseKey {
        PurchaseKey { user: self.user, fingerprint: self.fingerprint, nonce }
    }
}

/// Which purchase a request is to make.
#[derive(Debug)]
pub enum Match<F> {
    /// A new one, which the request now holds.
    New(Nonce, F),
    /// An unfinished one. The request holds it here, must lock it against other gateways, and must
    /// then [confirm](Table::confirm) it.
    Resume(Nonce, F),
    /// That of an earlier try of the same call, which was delivered or is still held. Nobody else
    /// will be given it, so the request need not hold it.
    Repeat(Nonce),
}

/// One gateway's table. `F` is the owner's handle on a purchase's file, which is only carried.
#[derive(Debug)]
pub struct Table<F> {
    random: blake3::OutputReader,
    /// The seconds for which the gateway has been able to accept a retry.
    now_s: u64,
    purchases: Purchases<F>,
    calls: Calls,
}

impl<F: Clone + Default> Table<F> {
    /// `seed` must be random, and new at each start.
    pub fn new(seed: [u8; 32]) -> Self {
        let random = blake3::Hasher::new_keyed(&seed).finalize_xof();
        Self { random, now_s: 0, purchases: Purchases::default(), calls: Calls::default() }
    }

    /// The gateway has run for another second. Time in which it was paused does not count, since
    /// retries wait in its sockets.
    pub fn tick(&mut self) {
        self.now_s += 1;
        self.calls.expire(self.now_s);
    }

    /// Forgets the purchases that no retry is still expected for. They are kept for longer if the
    /// gateway `has_peers`, since a retry may be waiting at one that is paused.
    pub fn expire(&mut self, has_peers: bool) {
        self.purchases.expire(self.now_s, has_peers);
    }

    /// A request of `user` has come, and its body is unread. Until its [wait ends](Self::end_wait),
    /// no purchase that it came in time for expires.
    pub fn begin_wait(&mut self, user: PartyKey) -> Waiter {
        self.purchases.begin_wait(user, self.now_s)
    }

    /// A request that ends unmatched may have been a retry of any of its user's purchases, so the
    /// time of all those starts again. One that cannot have been a retry counts as matched.
    pub fn end_wait(&mut self, waiter: Waiter, was_matched: bool) {
        self.purchases.end_wait(waiter, was_matched, self.now_s);
    }

    /// Notes a request whose client has made `retry_count` tries before, if it says. Tries that are
    /// refused must be noted too, or their retries would be taken for another call's.
    pub fn begin_try(
        &mut self,
        user: PartyKey,
        fingerprint: Fingerprint,
        retry_count: Option<u32>,
    ) -> Try {
        let call =
            retry_count.and_then(|count| self.calls.continue_call(fingerprint, count, self.now_s));
        match call {
            Some(_) => Try { user, fingerprint, call, is_first: false, continues_a_call: true },
            None => self.begin_call(user, fingerprint, retry_count),
        }
    }

    /// The same, for a try that must not be taken for any earlier call's.
    pub fn begin_call(
        &mut self,
        user: PartyKey,
        fingerprint: Fingerprint,
        retry_count: Option<u32>,
    ) -> Try {
        let call = retry_count.map(|count| {
            let id = self.draw();
            self.calls.begin_call(id, user, fingerprint, count, self.now_s);
            id
        });
        Try { user, fingerprint, call, is_first: retry_count == Some(0), continues_a_call: false }
    }

    /// The unfinished purchases among which [`choose`](Self::choose) would pick.
    pub fn candidates(&self, request: &Try) -> Vec<(Nonce, F)> {
        match request.is_first || self.nonce_of_call(request).is_some() {
            true => Vec::new(),
            false => self.purchases.unfinished_of(request.fingerprint),
        }
    }

    /// Whether a like request has left a purchase unfinished, which this one may have come for.
    pub fn may_be_retry(&self, request: &Try) -> bool {
        !request.is_first && !self.purchases.unfinished_of(request.fingerprint).is_empty()
    }

    /// Whether the request's call has a purchase, so that it needs no other.
    pub fn has_own(&self, request: &Try) -> bool {
        self.nonce_of_call(request).is_some()
    }

    /// Starts the time of a request's candidates again, since it may fail before it takes one.
    pub fn renew(&mut self, request: &Try) {
        self.purchases.renew(request.fingerprint, self.now_s);
    }

    /// Matches a request with its purchase.
    pub fn choose(&mut self, request: &Try) -> Match<F> {
        if let Some(nonce) = self.nonce_of_call(request) {
            if let Some(file) = self.purchases.hold(nonce) {
                return Match::Resume(nonce, file);
            }
            self.calls.mark_repeated(nonce);
            return Match::Repeat(nonce);
        }
        if !request.is_first
            && let Some((nonce, file)) = self.purchases.hold_best(request.fingerprint)
        {
            return Match::Resume(nonce, file);
        }
        let (nonce, file) = (self.draw(), F::default());
        self.purchases.hold_new(request.key(nonce), file.clone());
        self.calls.assign(nonce, request.call);
        Match::New(nonce, file)
    }

    /// The request has locked the purchase that it is to resume. False if its own call, or that
    /// purchase's, has moved on meanwhile. It must then [leave](Self::leave) it, and choose again.
    pub fn confirm(&mut self, request: &Try, nonce: Nonce) -> bool {
        match self.nonce_of_call(request) {
            Some(own) => own == nonce,
            None if self.calls.is_repeated(nonce) => false,
            None => {
                self.calls.assign(nonce, request.call);
                true
            }
        }
    }

    /// Whether an earlier try of this request's call made the purchase.
    pub fn is_own(&self, request: &Try, nonce: Nonce) -> bool {
        self.nonce_of_call(request) == Some(nonce)
    }

    /// Orders for the purchase may be going out. Those of several tries can overlap.
    pub fn begin_buying(&mut self, nonce: Nonce) {
        self.purchases.begin_buying(nonce);
    }

    /// Ends a [`begin_buying`](Self::begin_buying). True if no other is under way.
    pub fn end_buying(&mut self, nonce: Nonce) -> bool {
        self.purchases.end_buying(nonce)
    }

    /// The judge has a claim for the purchase.
    pub fn mark_paid(&mut self, nonce: Nonce) {
        self.purchases.mark_paid(nonce);
    }

    /// Whether the purchase is known to have a claim.
    pub fn is_paid(&self, nonce: Nonce) -> bool {
        self.purchases.is_paid(nonce)
    }

    /// The request that holds the purchase has failed, or its client has left.
    pub fn leave(&mut self, nonce: Nonce) {
        self.purchases.leave(nonce, self.now_s);
        self.forget_if_repeated(nonce);
    }

    /// Ends a held purchase whose result has been sent, that was never ordered, or that another
    /// gateway has taken. Its file is the caller's to remove.
    pub fn finish(&mut self, nonce: Nonce) -> Option<Finished<F>> {
        self.purchases.finish(nonce)
    }

    /// Holds a purchase again, since its response turns out to have been lost.
    pub fn reopen(&mut self, finished: Finished<F>) {
        self.purchases.reopen(finished);
    }

    /// The purchase can give no answer, as after a refund. The next try of its call buys another.
    pub fn void(&mut self, nonce: Nonce) {
        self.calls.assign(nonce, None);
    }

    /// An unfinished purchase is on disk. `has_failed` says that no server was at work on it. Gives
    /// the handle that the table has for it, unless a request holds it or it is no longer wanted.
    pub fn find(&mut self, key: PurchaseKey, file: F, has_failed: bool) -> Option<F> {
        self.purchases.find(key, file, has_failed, self.now_s);
        self.forget_if_repeated(key.nonce);
        self.purchases.unfinished_file(key.nonce)
    }

    /// The purchases with this fingerprint that are unfinished, and those that its calls have.
    pub fn nonces_of(&self, fingerprint: Fingerprint) -> (Vec<Nonce>, Vec<Nonce>) {
        let unfinished = self.purchases.unfinished_of(fingerprint).into_iter().map(|it| it.0);
        (unfinished.collect(), self.calls.nonces_of(fingerprint))
    }

    /// Gives the call that has this purchase the purchase's fingerprint.
    pub fn refile_call(&mut self, key: PurchaseKey) {
        self.calls.refile(key.nonce, key.fingerprint);
    }

    /// Takes in what an earlier or a peer gateway wrote `age_s` ago. Records may come in any order.
    pub fn learn(&mut self, record: CallRecord, age_s: u64) {
        let nonce = record.nonce;
        self.calls.learn(record, self.now_s, age_s);
        nonce.into_iter().for_each(|nonce| self.forget_if_repeated(nonce));
    }

    /// Whether [`poll_records`](Self::poll_records) would give any.
    pub fn has_records(&self) -> bool {
        self.calls.has_changed()
    }

    /// The calls that have changed since the last poll, for other gateways to [learn](Self::learn).
    pub fn poll_records(&mut self) -> Vec<CallRecord> {
        self.calls.take_changed()
    }

    /// The purchases that have been forgotten since the last poll, whose files are to be removed.
    pub fn poll_forgotten(&mut self) -> Vec<PurchaseKey> {
        self.purchases.take_forgotten()
    }

    /// How many purchases wait for a retry.
    pub fn unfinished(&self) -> usize {
        self.purchases.unfinished()
    }

    /// Those purchases.
    pub fn all_unfinished(&self) -> Vec<(PurchaseKey, F)> {
        self.purchases.all_unfinished()
    }

    /// The seconds since the last try of the call that a retry with this count would continue, if there is one.
    pub fn age_of_call(&self, fingerprint: Fingerprint, retry_count: u32) -> Option<u64> {
        self.calls.age_s(fingerprint, retry_count, self.now_s)
    }

    /// The purchases that requests hold.
    pub fn held(&self) -> Vec<(PurchaseKey, F)> {
        self.purchases.held()
    }

    /// That of the latest try of the call that has this purchase, if any has.
    pub fn retry_count(&self, nonce: Nonce) -> Option<u32> {
        self.calls.retry_count(nonce)
    }

    fn nonce_of_call(&self, request: &Try) -> Option<Nonce> {
        self.calls.nonce(request.call?)
    }

    /// A retry may deliver such a purchase at any moment, so no other request may take it up.
    fn forget_if_repeated(&mut self, nonce: Nonce) {
        if self.calls.is_repeated(nonce) {
            self.purchases.forget(nonce);
        }
    }

    fn draw<const N: usize>(&mut self) -> [u8; N] {
        let mut bytes = [0; N];
        self.random.fill(&mut bytes);
        bytes
    }
}

#[cfg(test)]
mod tests;
