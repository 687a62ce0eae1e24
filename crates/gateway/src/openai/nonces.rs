//! Choosing each request's nonce so that a retry is the same purchase, and so is paid for once.
//!
//! An `Idempotency-Key` names the purchase outright, for any gateway and for good. But the SDKs
//! retry timeouts and 5xx on their own and send no key, so the gateway also remembers purchases
//! whose result never reached their client, and gives each to the next request that is the same.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{Identity, PartyKey, encode};

use super::prospect::{Prospect, UnderWay};
use super::saved;
use super::sharing::Presence;
use crate::buyer::JUDGE_PATIENCE;
use crate::disk;

/// How many unfinished purchases are remembered. Beyond that, the user who has the most loses its
/// oldest, so that one user's failures cannot make another pay twice.
const REMEMBERED: usize = 16_384;
/// After the gateway has run for this long, the same request is no retry but a new question.
const RETRIED_WITHIN_S: u64 = 300;
/// How many of its purchases one request asks the judge about at a time.
const ASKED_AT_ONCE: usize = 16;

type Nonce = [u8; 16];
pub type Fingerprint = [u8; 32];

/// The source of all nonces.
#[derive(Debug)]
pub struct Nonces(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    fresh: blake3::OutputReader,
    /// Seconds are counted, and not read from a clock, since retries wait in the sockets of a gateway that is paused.
    ran_for_s: u64,
    /// The oldest first.
    unfinished: VecDeque<Unfinished>,
    /// How many of those each user has, if any.
    counts: BTreeMap<PartyKey, usize>,
    /// Where those are [`saved`], and the ones under way.
    folder: Option<PathBuf>,
    /// Without this, no purchase passes to or from another folder.
    presence: Option<Arc<Presence>>,
    is_stopping: bool,
}

#[derive(Debug)]
struct Unfinished {
    user: PartyKey,
    fingerprint: Fingerprint,
    nonce: Nonce,
    prospect: Arc<Prospect>,
    /// On the count of [`State::ran_for_s`].
    left_at_s: u64,
    /// Whether it is the last gateway's, which may have gone on to finish it.
    is_inherited: bool,
}

impl State {
    /// A gateway that is stopping moves no files, since the next one may have read its folder.
    fn sharing(&self) -> Option<Arc<Presence>> {
        self.presence.clone().filter(|_| !self.is_stopping)
    }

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

    fn forget_old(&mut self) {
        let now_s = self.ran_for_s;
        while self.unfinished.front().is_some_and(|it| now_s - it.left_at_s > RETRIED_WITHIN_S) {
            self.forget(|_| true);
        }
    }

    /// Starts the time of a request's purchases again, since it may fail before it takes one up.
    fn renew(&mut self, fingerprint: Fingerprint) {
        let (same, others): (VecDeque<_>, _) =
            self.unfinished.drain(..).partition(|it| it.fingerprint == fingerprint);
        let left_at_s = self.ran_for_s;
        self.unfinished = others;
        self.unfinished.extend(same.into_iter().map(|it| Unfinished { left_at_s, ..it }));
    }

    /// Of the purchases that this request could be a retry of, the newest of those that are likeliest to be paid for.
    fn take_up(&mut self, fingerprint: Fingerprint) -> Option<(Nonce, Arc<Prospect>)> {
        let folder = self.folder.clone();
        let is_delivered = |it: &Unfinished| {
            let record = (it.user, it.fingerprint, it.nonce);
            it.is_inherited && folder.as_ref().is_some_and(|folder| saved::is_gone(folder, &record))
        };
        let mut same =
            Vec::from_iter(self.unfinished.iter().filter(|it| it.fingerprint == fingerprint));
        same.sort_by_cached_key(|it| it.prospect.rank());
        let best = same.into_iter().rfind(|it| !is_delivered(it))?;
        let (nonce, prospect) = (best.nonce, best.prospect.clone());
        prospect.custody.take_up();
        // A purchase that went to another gateway and came back may be here twice.
        self.take(|it| Arc::ptr_eq(&it.prospect, &prospect)).map(|_| (nonce, prospect))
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

/// Renews a request's purchases when it is dropped, so that their time counts from its failure.
struct Renewal<'a>(&'a Mutex<State>, Fingerprint);

impl Drop for Renewal<'_> {
    fn drop(&mut self) {
        self.0.lock().renew(self.1);
    }
}

/// One request's hold on a purchase. If it is dropped unfinished, a retry can take it up.
#[derive(Debug)]
pub struct Ticket {
    pub nonce: Nonce,
    /// Whether the purchase may have been claimed already.
    pub is_retry: bool,
    prospect: Arc<Prospect>,
    unfinished: Option<(PartyKey, Fingerprint, Arc<Mutex<State>>)>,
}

impl Nonces {
    /// `seed` must be random, and new each time the gateway starts.
    pub fn new(seed: [u8; 32]) -> Self {
        let fresh = blake3::Hasher::new_keyed(&seed).finalize_xof();
        let (unfinished, counts) = Default::default();
        Self(Arc::new(Mutex::new(State {
            fresh,
            ran_for_s: 0,
            unfinished,
            counts,
            folder: None,
            presence: None,
            is_stopping: false,
        })))
    }

    /// Ages the unfinished purchases, for as long as there can be any.
    pub fn count_seconds(&self) -> impl Future<Output = ()> + use<> {
        let state = Arc::downgrade(&self.0);
        async move {
            loop {
                sleep(Duration::from_secs(1)).await;
                let Some(state) = state.upgrade() else { return };
                state.lock().ran_for_s += 1;
            }
        }
    }

    /// Their time starts again, since no retry could reach a gateway that was away.
    pub fn remember_in(&self, folder: PathBuf) -> io::Result<()> {
        disk::make_folder(&folder)?;
        let entered = Presence::enter(&folder).inspect_err(|error| {
            tracing::warn!(%error, "cannot lock the cache; a retry at another gateway pays again");
        });
        let is_alone = entered.as_ref().is_ok_and(|it| it.1);
        let records = saved::read(&folder)?;
        let mut state = self.0.lock();
        state.presence = entered.ok().map(|it| Arc::new(it.0));
        state.folder = Some(folder.clone());
        let left_at_s = state.ran_for_s;
        for (record @ (user, fingerprint, nonce), was_offered) in records {
            let path = saved::path(&folder, &record);
            let is_offered =
                was_offered || is_alone && fs::rename(&path, saved::offered(&path)).is_ok();
            let prospect = if is_offered { Prospect::offered().into() } else { Arc::default() };
            let is_inherited = !is_offered;
            state.remember(Unfinished {
                user,
                fingerprint,
                nonce,
                prospect,
                left_at_s,
                is_inherited,
            });
        }
        Ok(())
    }

    pub fn wind_down(&self) {
        self.0.lock().is_stopping = true;
    }

    pub fn unfinished(&self) -> usize {
        self.0.lock().unfinished.len()
    }

    /// If a request with no key could be a retry of several purchases, finds out which of them have been claimed.
    /// It gives up on a judge that is silent, and not on one that is working through many of them.
    pub async fn ask_about_claims<F: Future<Output = bool>>(
        &self,
        user: &Identity,
        body: &[u8],
        is_claimed: impl Fn(Nonce) -> F,
    ) -> Result<(), Elapsed> {
        let (fingerprint, since) = (secret_hash(user, "request", body), Instant::now());
        let same = {
            let mut state = self.0.lock();
            state.forget_old();
            let same = state.unfinished.iter().filter(|it| it.fingerprint == fingerprint);
            let same = Vec::from_iter(same.map(|it| (it.nonce, it.prospect.clone())));
            if same.len() > 1 {
                state.renew(fingerprint);
            }
            same
        };
        if same.len() > 1 {
            let _renewal = Renewal(&self.0, fingerprint);
            let refresh = |(nonce, prospect): (Nonce, Arc<Prospect>)| {
                let is_claimed = is_claimed(nonce);
                async move { prospect.refresh(since, is_claimed).await }
            };
            let mut answers = stream::iter(same).map(refresh).buffer_unordered(ASKED_AT_ONCE);
            let mut renewed_at = since;
            while timeout(JUDGE_PATIENCE, answers.next()).await?.is_some() {
                if renewed_at.elapsed() > JUDGE_PATIENCE {
                    self.0.lock().renew(fingerprint);
                    renewed_at = Instant::now();
                }
            }
        }
        Ok(())
    }

    /// A [`ticket`](Self::ticket) for a purchase that no other gateway has taken, or one for another's.
    pub async fn take(
        &self,
        user: &Identity,
        idempotency_key: Option<&[u8]>,
        body: &[u8],
    ) -> Ticket {
        loop {
            let mut ticket = self.ticket(user, idempotency_key, body);
            let Some(path) = ticket.path() else { return ticket };
            if !ticket.is_retry {
                let Some(taken) = self.take_anothers(user, body).await else { return ticket };
                ticket.finish();
                return taken;
            }
            if ticket.prospect.custody.clone().withdraw(path).await {
                return ticket;
            }
            ticket.finish();
        }
    }

    /// The ticket is made on the disk's thread, so that it is remembered even if the request has gone.
    async fn take_anothers(&self, user: &Identity, body: &[u8]) -> Option<Ticket> {
        let (presence, state) = (self.0.lock().sharing()?, self.0.clone());
        let (user, fingerprint) = (user.key(), fingerprint(user, body));
        let take = move || {
            let (_, _, nonce) = presence.take(user, fingerprint)?;
            let unfinished = Some((user, fingerprint, state));
            Some(Ticket { nonce, is_retry: true, prospect: Arc::default(), unfinished })
        };
        spawn_blocking(take).await.ok()?
    }

    /// What this gateway's memory has for a request.
    fn ticket(&self, user: &Identity, idempotency_key: Option<&[u8]>, body: &[u8]) -> Ticket {
        if let Some(key) = idempotency_key {
            let nonce = keyed_nonce(user, key);
            return Ticket { nonce, is_retry: true, prospect: Arc::default(), unfinished: None };
        }
        let fingerprint = fingerprint(user, body);
        let mut state = self.0.lock();
        state.forget_old();
        let earlier = state.take_up(fingerprint);
        let mut nonce = Nonce::default();
        state.fresh.fill(&mut nonce);
        let is_retry = earlier.is_some();
        let (nonce, prospect) = earlier.unwrap_or_else(|| (nonce, Arc::default()));
        let unfinished = Some((user.key(), fingerprint, self.0.clone()));
        Ticket { nonce, is_retry, prospect, unfinished }
    }
}

impl Ticket {
    /// The seed of a request that names none. A retry must draw the same one.
    pub fn seed(&self, user: &Identity) -> u64 {
        u64::from_le_bytes(secret_hash(user, "seed", &self.nonce))
    }

    /// A try at the purchase begins.
    pub fn begin(&self) -> UnderWay {
        UnderWay::new(self.prospect.clone(), self.path())
    }

    /// Whether a retry depends on what this gateway remembers.
    pub fn is_keyless(&self) -> bool {
        self.unfinished.is_some()
    }

    /// The client has been sent how the purchase ended, so the same request again means a new one.
    /// Gives its file, which is to be removed.
    fn finish(&mut self) -> Option<PathBuf> {
        let path = self.path();
        self.unfinished = None;
        path
    }

    /// Finishes the purchase, and gives a way to take that back if the response turns out to be lost.
    ///
    /// If that `is_in_doubt`, the file stays until the way is dropped unused. One that went and came back
    /// would be missed by a gateway that started in between, or lost if this one ended there.
    pub fn finish_for_now(&mut self, is_in_doubt: bool) -> Option<impl FnOnce() + Send + use<>> {
        let (nonce, unfinished) = (self.nonce, self.unfinished.clone()?);
        let prospect = self.prospect.clone();
        let (kept, file) = match self.finish() {
            Some(path) if is_in_doubt => (Some(saved::Removal::new(path)), None),
            path => (None, path.map(|path| (saved::remove(path.clone()), path))),
        };
        Some(move || {
            let custody = prospect.custody.clone();
            let mut ticket = Self { nonce, is_retry: true, prospect, unfinished: Some(unfinished) };
            // A file that is on its way out and back is not offered.
            ticket.leave(kept.is_some());
            kept.into_iter().for_each(saved::Removal::call_off);
            if let Some((removal, path)) = file {
                tokio::spawn(async {
                    removal.await;
                    custody.save(path).await;
                });
            }
        })
    }

    /// Lets a retry take the purchase up even if the gateway restarts.
    pub async fn save(&self) {
        if let Some(path) = self.path() {
            self.prospect.custody.clone().save(path).await;
        }
    }

    /// Frees an unfinished purchase for a retry here, and elsewhere too if it `may_offer`.
    fn leave(&mut self, may_offer: bool) {
        let path = self.path();
        let Some((user, fingerprint, state)) = self.unfinished.take() else { return };
        let mut state = state.lock();
        if let Some(path) = path.filter(|_| may_offer && state.sharing().is_some()) {
            self.prospect.custody.clone().offer(path);
        }
        let (nonce, left_at_s) = (self.nonce, state.ran_for_s);
        let prospect = self.prospect.clone();
        state.remember(Unfinished {
            user,
            fingerprint,
            nonce,
            prospect,
            left_at_s,
            is_inherited: false,
        });
    }

    fn path(&self) -> Option<PathBuf> {
        let (user, fingerprint, state) = self.unfinished.as_ref()?;
        Some(saved::path(state.lock().folder.as_ref()?, &(*user, *fingerprint, self.nonce)))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.leave(true);
    }
}

/// All that a request with no key is known by.
pub fn fingerprint(user: &Identity, body: &[u8]) -> Fingerprint {
    secret_hash(user, "request", body)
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
    use futures::FutureExt;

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

    /// W35.
    #[test]
    fn a_retry_takes_up_what_is_paid_for_then_what_is_under_way_and_then_the_newest() {
        let (ann, nonces) = (Identity::from_secret([1; 32]), Nonces::new([0; 32]));
        let [older, paid, under_way, newer] = [(); 4].map(|()| nonces.ticket(&ann, None, b"hi"));
        let best_first = [paid.nonce, under_way.nonce, newer.nonce, older.nonce];
        paid.begin().end(true);
        newer.begin().end(false);
        let _buying = under_way.begin();
        drop([older, paid, under_way, newer]);
        let retries = [(); 4].map(|()| nonces.ticket(&ann, None, b"hi"));
        assert_eq!(retries.each_ref().map(|it| it.nonce), best_first);
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_of_retries_asks_about_each_purchase_once() {
        let (ann, nonces) = (Identity::from_secret([1; 32]), Nonces::new([0; 32]));
        drop([(); 100].map(|()| nonces.ticket(&ann, None, b"hi")));
        let asked = &Mutex::new(0);
        let is_claimed = |_| async move {
            *asked.lock() += 1;
            sleep(Duration::from_secs(1)).await;
            false
        };
        futures::future::join_all(
            [(); 50].map(|()| nonces.ask_about_claims(&ann, b"hi", is_claimed)),
        )
        .await;
        assert_eq!(*asked.lock(), 100);
    }

    /// W35. A retry is refused while the judge is away, and so takes up neither.
    #[tokio::test(start_paused = true)]
    async fn purchases_are_remembered_for_as_long_as_their_retries_wait_for_the_judge() {
        let (ann, nonces) = (Identity::from_secret([1; 32]), Nonces::new([0; 32]));
        tokio::spawn(nonces.count_seconds());
        drop([(); 2].map(|()| nonces.ticket(&ann, None, b"hi")));
        for _ in 0..20 {
            let asking = nonces.ask_about_claims(&ann, b"hi", |_| std::future::pending());
            assert!(asking.await.is_err());
        }
        sleep(Duration::from_secs(285)).await;
        let retries = [(); 2].map(|()| nonces.ticket(&ann, None, b"hi"));
        assert!(retries.iter().all(|it| it.is_retry));
    }

    /// W35. The reads take over ten minutes in all.
    #[tokio::test(start_paused = true)]
    async fn a_slow_judge_is_asked_about_every_one_of_a_thousand_purchases() {
        let (ann, nonces) = (Identity::from_secret([1; 32]), Nonces::new([0; 32]));
        tokio::spawn(nonces.count_seconds());
        let tickets = Vec::from_iter((0..1000).map(|_| nonces.ticket(&ann, None, b"hi")));
        let paid = tickets[990].nonce;
        drop(tickets);
        let is_claimed = |nonce| sleep(Duration::from_secs(10)).map(move |()| nonce == paid);
        let another_request = async {
            sleep(Duration::from_secs(600)).await;
            nonces.ticket(&ann, None, b"ho")
        };
        let asking = nonces.ask_about_claims(&ann, b"hi", is_claimed);
        assert!(tokio::join!(asking, another_request).0.is_ok(), "the retry is refused");
        assert_eq!(nonces.ticket(&ann, None, b"hi").nonce, paid);
    }

    /// W39.
    #[tokio::test(start_paused = true)]
    async fn a_purchase_waits_for_five_minutes_in_which_the_gateway_runs() {
        let (ann, nonces) = (Identity::from_secret([1; 32]), Nonces::new([0; 32]));
        tokio::spawn(nonces.count_seconds());
        let abandoned = nonces.ticket(&ann, None, b"hi").nonce;
        sleep(Duration::from_secs(290)).await;
        // The clock jumps, as it does for a process that is paused.
        tokio::time::advance(Duration::from_secs(3600)).await;
        sleep(Duration::from_secs(5)).await;
        assert_eq!(nonces.ticket(&ann, None, b"hi").nonce, abandoned);

        sleep(Duration::from_secs(302)).await;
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
        saved::remove(delivered.finish().unwrap()).await;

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

    /// W35.
    #[tokio::test]
    async fn after_a_restart_a_purchase_that_was_under_way_goes_before_a_later_one_that_had_failed()
    {
        let (ann, folder) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [last, next] = [1, 2].map(|seed| Nonces::new([seed; 32]));
        last.remember_in(folder.path().into()).unwrap();
        let [under_way, failed] = [(); 2].map(|()| last.ticket(&ann, None, b"hi"));
        under_way.save().await;
        failed.save().await;
        failed.begin().end_unserved().await;
        next.remember_in(folder.path().into()).unwrap();
        assert_eq!(next.ticket(&ann, None, b"hi").nonce, under_way.nonce);
    }

    fn beside(cache: &std::path::Path, seed: u8) -> Nonces {
        let nonces = Nonces::new([seed; 32]);
        nonces.remember_in(cache.join(format!("127.0.0.1:{}", seed % 10))).unwrap();
        nonces
    }

    /// Ends a gateway as a kill would, which lets go of its lock and of nothing else.
    fn kill(gateway: &Nonces) {
        gateway.0.lock().presence = None;
    }

    /// W22.
    #[tokio::test]
    async fn another_gateway_takes_a_purchase_that_is_under_way_only_once_its_own_has_died() {
        let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
        for is_restarted in [false, true] {
            let cache = tempfile::tempdir().unwrap();
            let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
            let cut_short = first.take(&ann, None, b"hi").await;
            cut_short.save().await;
            let second_sample = other.take(&ann, None, b"hi").await;
            assert!(!second_sample.is_retry);

            kill(&first);
            let next = is_restarted.then(|| beside(cache.path(), 11));
            assert!(!other.take(&bob, None, b"hi").await.is_retry);
            assert!(!other.take(&ann, None, b"ho").await.is_retry);
            let retry = other.take(&ann, None, b"hi").await;
            assert_eq!((retry.nonce, retry.is_retry), (cut_short.nonce, true));
            let next = next.unwrap_or_else(|| beside(cache.path(), 11));
            assert!(!next.take(&ann, None, b"hi").await.is_retry, "two requests have one answer");
        }
    }

    /// W22.
    #[tokio::test]
    async fn a_purchase_that_a_stopping_gateway_may_yet_finish_goes_to_no_other() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [last, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        let under_way = last.take(&ann, None, b"hi").await;
        under_way.save().await;
        last.wind_down();
        let _next = beside(cache.path(), 11);
        assert!(!other.take(&ann, None, b"hi").await.is_retry);
    }

    #[tokio::test]
    async fn a_retry_takes_up_its_purchase_though_the_cache_was_wiped_under_its_gateway() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let last = beside(cache.path(), 1);
        let cut_short = last.take(&ann, None, b"hi").await;
        cut_short.save().await;
        kill(&last);
        let next = beside(cache.path(), 11);
        drop(cache);
        assert_eq!(next.take(&ann, None, b"hi").await.nonce, cut_short.nonce);
    }

    /// W22. It went to another gateway, and has come back before this one has noticed that it had gone.
    #[tokio::test]
    async fn a_purchase_that_is_remembered_twice_goes_to_one_request() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let last = beside(cache.path(), 1);
        let cut_short = last.take(&ann, None, b"hi").await;
        cut_short.save().await;
        kill(&last);
        let [next, other] = [11, 2].map(|seed| beside(cache.path(), seed));
        let _elsewhere = other.take(&ann, None, b"hi").await;
        kill(&other);
        let mut back = next.take_anothers(&ann, b"hi").await.unwrap();
        back.leave(false);
        let retry = next.take(&ann, None, b"hi").await;
        assert_eq!(retry.nonce, cut_short.nonce);
        assert!(!next.take(&ann, None, b"hi").await.is_retry, "two requests have one answer");
    }

    /// W22. Requests with one body come to three gateways, and most fail or are given up at some step.
    #[tokio::test(flavor = "multi_thread")]
    async fn gateways_that_share_a_cache_never_give_two_requests_one_purchase() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let gateways = Arc::new([1, 2, 3].map(|seed| beside(cache.path(), seed)));
        let held_or_delivered = Arc::new(Mutex::new(std::collections::BTreeSet::new()));
        let client = |no: usize| {
            let (ann, gateways, used) = (ann.clone(), gateways.clone(), held_or_delivered.clone());
            async move {
                for step in no..no + 40 {
                    let gateway = &gateways[step % 3];
                    drop(gateway.take(&ann, None, b"hi").now_or_never());
                    let mut ticket = gateway.take(&ann, None, b"hi").await;
                    assert!(used.lock().insert(ticket.nonce), "two requests have one answer");
                    match step % 4 {
                        0 => drop(ticket.save().now_or_never()),
                        _ => ticket.save().await,
                    }
                    match step % 5 {
                        0 => drop(ticket.finish_for_now(step % 2 == 0)),
                        _ => drop(used.lock().remove(&ticket.nonce)),
                    }
                }
            }
        };
        tokio::task::JoinSet::from_iter((0..8).map(client)).join_all().await;
    }

    #[test]
    fn an_idempotency_key_names_one_purchase_across_restarts() {
        let ann = Identity::from_secret([1; 32]);
        let nonce = |seed| Nonces::new([seed; 32]).ticket(&ann, Some(b"key"), b"hi").nonce;
        assert_eq!(nonce(1), nonce(2));
    }
}
