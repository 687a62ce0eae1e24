//! Choosing each request's nonce so that a retry is the same purchase, and so is paid for once.
//!
//! An `Idempotency-Key` names the purchase outright, for any gateway and for good. But the SDKs
//! retry timeouts and 5xx on their own and send no key, so the gateway also remembers purchases
//! whose result never reached their client, and gives each to the next request that is the same.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tollgate_protocol::{Identity, PartyKey, encode};

use super::saved;

/// How many unfinished purchases are remembered. Beyond that, the user who has the most loses its
/// oldest, so that one user's failures cannot make another pay twice.
const REMEMBERED: usize = 16_384;
/// After this long, the same request is no retry but a new question.
const RETRIED_WITHIN: Duration = Duration::from_secs(300);

type Nonce = [u8; 16];
type Fingerprint = [u8; 32];

/// The source of all nonces.
#[derive(Debug)]
pub struct Nonces(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    fresh: blake3::OutputReader,
    /// The oldest first.
    unfinished: VecDeque<Unfinished>,
    /// How many of those each user has, if any.
    counts: BTreeMap<PartyKey, usize>,
    /// Where those are [`saved`], and the ones under way.
    folder: Option<PathBuf>,
}

#[derive(Debug)]
struct Unfinished {
    user: PartyKey,
    fingerprint: Fingerprint,
    nonce: Nonce,
    left_at: Instant,
    /// Whether it is the last gateway's, which may have gone on to finish it.
    is_inherited: bool,
}

impl State {
    fn remember(&mut self, purchase: Unfinished) {
        *self.counts.entry(purchase.user).or_default() += 1;
        self.unfinished.push_back(purchase);
        if self.unfinished.len() > REMEMBERED {
            let most = self.counts.iter().max_by_key(|(_, count)| **count).map(|(user, _)| *user);
            self.forget(|it| Some(it.user) == most);
        }
    }

    fn forget(&mut self, unwanted: impl Fn(&Unfinished) -> bool) {
        if let Some((record, folder)) = self.take(unwanted).zip(self.folder.as_ref()) {
            drop(saved::remove(saved::path(folder, &record)));
        }
    }

    /// The oldest purchase that this request would be a retry of.
    fn take_up(&mut self, fingerprint: Fingerprint) -> Option<Nonce> {
        let folder = self.folder.clone();
        let is_delivered = |it: &Unfinished| {
            let record = (it.user, it.fingerprint, it.nonce);
            it.is_inherited && folder.as_ref().is_some_and(|folder| saved::is_gone(folder, &record))
        };
        self.take(|it| it.fingerprint == fingerprint && !is_delivered(it)).map(|(.., nonce)| nonce)
    }

    /// Takes out the oldest purchase that is `wanted`.
    fn take(&mut self, wanted: impl Fn(&Unfinished) -> bool) -> Option<saved::Record> {
        let place = self.unfinished.iter().position(wanted)?;
        let Unfinished { user, fingerprint, nonce, .. } = self.unfinished.remove(place)?;
        match self.counts.get_mut(&user)? {
            1 => drop(self.counts.remove(&user)),
            count => *count -= 1,
        }
        Some((user, fingerprint, nonce))
    }
}

/// One request's hold on a purchase. If it is dropped unfinished, a retry can take it up.
#[derive(Debug)]
pub struct Ticket {
    pub nonce: Nonce,
    /// Whether the purchase may have been claimed already.
    pub is_retry: bool,
    unfinished: Option<(PartyKey, Fingerprint, Arc<Mutex<State>>)>,
    /// The file of a finished purchase, which stays until the ticket goes.
    leftover: Option<PathBuf>,
}

impl Nonces {
    /// `seed` must be random, and new each time the gateway starts.
    pub fn new(seed: [u8; 32]) -> Self {
        let fresh = blake3::Hasher::new_keyed(&seed).finalize_xof();
        let (unfinished, counts) = Default::default();
        Self(Arc::new(Mutex::new(State { fresh, unfinished, counts, folder: None })))
    }

    /// Their time starts again, since no retry could reach a gateway that was away.
    pub fn remember_in(&self, folder: PathBuf) -> io::Result<()> {
        let records = saved::read(&folder)?;
        let mut state = self.0.lock();
        state.folder = Some(folder);
        let left_at = Instant::now();
        for (user, fingerprint, nonce) in records {
            state.remember(Unfinished { user, fingerprint, nonce, left_at, is_inherited: true });
        }
        Ok(())
    }

    pub fn ticket(&self, user: &Identity, idempotency_key: Option<&[u8]>, body: &[u8]) -> Ticket {
        if let Some(key) = idempotency_key {
            let nonce = keyed_nonce(user, key);
            return Ticket { nonce, is_retry: true, unfinished: None, leftover: None };
        }
        let fingerprint = secret_hash(user, "request", body);
        let mut state = self.0.lock();
        while state.unfinished.front().is_some_and(|it| it.left_at.elapsed() > RETRIED_WITHIN) {
            state.forget(|_| true);
        }
        let earlier = state.take_up(fingerprint);
        let mut nonce = Nonce::default();
        state.fresh.fill(&mut nonce);
        Ticket {
            nonce: earlier.unwrap_or(nonce),
            is_retry: earlier.is_some(),
            unfinished: Some((user.key(), fingerprint, self.0.clone())),
            leftover: None,
        }
    }
}

impl Ticket {
    /// The seed of a request that names none. A retry must draw the same one.
    pub fn seed(&self, user: &Identity) -> u64 {
        u64::from_le_bytes(secret_hash(user, "seed", &self.nonce))
    }

    /// Whether a retry depends on what this gateway remembers.
    pub fn is_keyless(&self) -> bool {
        self.unfinished.is_some()
    }

    /// The client has been sent how the purchase ended, so the same request again means a new one.
    pub fn finish(&mut self) {
        self.leftover = self.path();
        self.unfinished = None;
    }

    /// Lets a retry take the purchase up even if the gateway restarts.
    pub async fn save(&self) {
        if let Some(path) = self.path() {
            saved::write(path).await;
        }
    }

    fn path(&self) -> Option<PathBuf> {
        let (user, fingerprint, state) = self.unfinished.as_ref()?;
        Some(saved::path(state.lock().folder.as_ref()?, &(*user, *fingerprint, self.nonce)))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        if let Some((user, fingerprint, state)) = self.unfinished.take() {
            let (nonce, left_at) = (self.nonce, Instant::now());
            let purchase = Unfinished { user, fingerprint, nonce, left_at, is_inherited: false };
            state.lock().remember(purchase);
        }
        if let Some(path) = self.leftover.take() {
            drop(saved::remove(path));
        }
    }
}

/// The nonce of the purchase that `user` names with this `Idempotency-Key`.
pub fn keyed_nonce(user: &Identity, idempotency_key: &[u8]) -> Nonce {
    secret_hash(user, "nonce", idempotency_key)
}

/// Keyed by the user's secret, so that nobody else can foresee a nonce or a seed.
fn secret_hash<const N: usize>(user: &Identity, purpose: &str, bytes: &[u8]) -> [u8; N] {
    let mut hasher = blake3::Hasher::new_derive_key("tollgate 1 gateway");
    let mut hash = [0; N];
    hasher.update(&encode(&(user.secret(), purpose))).update(bytes).finalize_xof().fill(&mut hash);
    hash
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_same_users_same_request_takes_up_an_unfinished_purchase() {
        let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
        let nonces = Nonces::new([0; 32]);
        let abandoned = nonces.ticket(&ann, None, b"hi").nonce;
        assert_ne!(nonces.ticket(&bob, None, b"hi").nonce, abandoned);
        assert_ne!(nonces.ticket(&ann, None, b"ho").nonce, abandoned);

        let mut retry = nonces.ticket(&ann, None, b"hi");
        assert_eq!((retry.nonce, retry.is_retry), (abandoned, true));
        retry.finish();
        drop(retry);
        assert_ne!(nonces.ticket(&ann, None, b"hi").nonce, abandoned);
    }

    #[test]
    fn no_number_of_one_users_failures_makes_another_pay_twice() {
        let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
        let nonces = Nonces::new([0; 32]);
        let abandoned = nonces.ticket(&ann, None, b"hi").nonce;
        (0..=REMEMBERED).for_each(|no| drop(nonces.ticket(&bob, None, &no.to_le_bytes())));
        assert_eq!(nonces.0.lock().unfinished.len(), REMEMBERED);
        assert_eq!(nonces.ticket(&ann, None, b"hi").nonce, abandoned);
    }

    /// A gateway that is told to stop frees its port at once, and then finishes what it has begun.
    #[tokio::test]
    async fn a_purchase_that_the_last_gateway_finishes_after_the_next_has_started_is_not_taken_up()
    {
        let (ann, folder) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [last, next] = [1, 2].map(|seed| Nonces::new([seed; 32]));
        last.remember_in(folder.path().into()).unwrap();
        let [mut delivered, cut_short] = [(); 2].map(|()| last.ticket(&ann, None, b"hi"));
        delivered.save().await;
        cut_short.save().await;
        next.remember_in(folder.path().into()).unwrap();
        delivered.finish();
        saved::remove(delivered.leftover.take().unwrap()).await;

        let [retry, another] = [(); 2].map(|()| next.ticket(&ann, None, b"hi"));
        assert!(!another.is_retry, "two requests were given one answer");
        assert_eq!(retry.nonce, cut_short.nonce);
    }

    #[tokio::test]
    async fn an_unfinished_purchase_outlasts_a_power_cut() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let folder = cache.path().join("gateways/address");
        let [last, next] = [1, 2].map(|seed| Nonces::new([seed; 32]));
        last.remember_in(folder.clone()).unwrap();
        let cut_short = last.ticket(&ann, None, b"hi");
        cut_short.save().await;
        crate::disk::power::cut(cache.path());
        next.remember_in(folder).unwrap();
        assert_eq!(next.ticket(&ann, None, b"hi").nonce, cut_short.nonce);
    }

    #[test]
    fn an_idempotency_key_names_one_purchase_across_restarts() {
        let ann = Identity::from_secret([1; 32]);
        let nonce = |seed| Nonces::new([seed; 32]).ticket(&ann, Some(b"key"), b"hi").nonce;
        assert_eq!(nonce(1), nonce(2));
    }
}
