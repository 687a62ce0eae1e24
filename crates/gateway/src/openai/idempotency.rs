//! Choosing each request's nonce so that a retry is the same purchase, and so is paid for once.
//!
//! An `Idempotency-Key` names the purchase outright, for any gateway and for good. But the SDKs
//! retry timeouts and 5xx on their own and send no key, so the gateway also remembers purchases
//! whose result never reached their client, and gives each to the next request that is the same.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use tollgate_protocol::{Identity, PartyKey, encode};

use super::error::ApiError;
use super::payment_state::{PaymentState, UnderWay};
use super::saved;
use super::sharing::{self, Hold, Outcome, Removal, TAKEN_WITHIN};
use super::turns::Turn;
use crate::buyer::{Failure, JUDGE_PATIENCE};
use crate::disk;

/// How many unfinished purchases are remembered. Beyond that, the user who has the most loses its
/// oldest, so that one user's failures cannot make another pay twice.
const REMEMBERED: usize = 16_384;
/// After the gateway has run for this long, the same request is no retry but a new question.
const RETRIED_WITHIN_S: u64 = 300;
/// How often the file of a purchase that is under way is dated, since a twin takes up no old one.
const DATED_EVERY_S: u64 = 60;
/// How many of its purchases one request asks the judge about at a time.
const ASKED_AT_ONCE: usize = 16;
/// How long a request waits for a purchase that the last gateway still has. That one knows within two seconds
/// whether a response has arrived. If it keeps the purchase for longer, the request is told to try again.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(3);
/// Nothing wakes a task when a lock is freed.
const HAND_OVER_POLL: Duration = Duration::from_millis(10);

type Nonce = [u8; 16];
pub type Fingerprint = [u8; 32];
type Arrival = (PartyKey, u64, u64);

/// The source of all nonces.
#[derive(Debug)]
pub struct Nonces(Arc<Mutex<State>>);

#[derive(Debug)]
struct State {
    fresh: blake3::OutputReader,
    /// Seconds are counted, and not read from a clock, since retries wait in the sockets of a gateway that is paused.
    /// Nor does one count in which it has no file with which to accept them.
    ran_for_s: u64,
    /// The oldest first, but for those that an [`Unmatched`] request has renewed.
    unfinished: VecDeque<Unfinished>,
    /// How many of those each user has, if any.
    counts: BTreeMap<PartyKey, usize>,
    /// Where those are [`saved`], and the ones under way.
    folder: Option<PathBuf>,
    /// A gateway that is stopping moves no file to its folder, since the next one may have read that.
    is_stopping: bool,
    /// Whether other gateways' folders were beside that one at the last look.
    has_twins: bool,
    /// When each user last had a request that ended [unmatched](Unmatched), on the count of `ran_for_s`.
    unmatched_at_s: BTreeMap<PartyKey, u64>,
    /// The requests that are not yet matched: each one's user, when it came on that count, and its number.
    waiting: BTreeSet<Arrival>,
    arrivals: u64,
    /// The locks that requests here have taken on purchases that were remembered.
    holds: BTreeMap<Nonce, Weak<Hold>>,
    /// The locks on the files that requests here have saved.
    under_way: Vec<Weak<Hold>>,
}

#[derive(Debug)]
struct Unfinished {
    user: PartyKey,
    fingerprint: Fingerprint,
    nonce: Nonce,
    payment_state: Arc<PaymentState>,
    /// On the count of [`State::ran_for_s`].
    left_at_s: u64,
    /// Whether it was found in another gateway's folder, with no server at work on it.
    has_failed_elsewhere: bool,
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

    /// Remembers a purchase that is known only by its file.
    fn find(
        &mut self,
        record: saved::Record,
        found_at: Option<PathBuf>,
        has_failed_elsewhere: bool,
    ) {
        let (user, fingerprint, nonce) = record;
        let payment_state = PaymentState::of_file(found_at).into();
        let left_at_s = self.ran_for_s;
        self.remember(Unfinished {
            user,
            fingerprint,
            nonce,
            payment_state,
            left_at_s,
            has_failed_elsewhere,
        });
    }

    fn forget(&mut self, unwanted: impl Fn(&Unfinished) -> bool) {
        if let Some((record, folder)) = self.take(unwanted).zip(self.folder.as_ref()) {
            sharing::forget(saved::path(folder, &record));
        }
    }

    fn forget_old(&mut self) {
        // A retry may be waiting at a twin that is paused or full, which this gateway cannot see.
        let limit_s = if self.has_twins { TAKEN_WITHIN.as_secs() } else { RETRIED_WITHIN_S };
        let now_s = self.ran_for_s;
        let is_old = |at_s| now_s - at_s > limit_s;
        while let Some(oldest) = self.unfinished.front_mut().filter(|it| is_old(it.left_at_s)) {
            let user = oldest.user;
            let unmatched_at_s = self.unmatched_at_s.get(&user).copied().unwrap_or(0);
            let tried_at_s = oldest.left_at_s.max(unmatched_at_s);
            // A request that came in time may be its retry, however long a disk or a queue holds that up.
            let in_time = (user, 0, 0)..=(user, tried_at_s + limit_s, u64::MAX);
            if !is_old(tried_at_s) {
                oldest.left_at_s = tried_at_s;
            } else if self.waiting.range(in_time).next().is_some() {
                oldest.left_at_s = now_s;
            } else {
                self.forget(|_| true);
                continue;
            }
            self.unfinished.rotate_left(1);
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
    fn take_up(&mut self, fingerprint: Fingerprint) -> Option<(Nonce, Arc<PaymentState>)> {
        let same = self.unfinished.iter().filter(|it| it.fingerprint == fingerprint);
        let best = same.max_by_key(|it| (it.payment_state.rank(), !it.has_failed_elsewhere))?;
        let (nonce, payment_state) = (best.nonce, best.payment_state.clone());
        // A purchase that went to another gateway and came back may be here twice.
        self.take(|it| Arc::ptr_eq(&it.payment_state, &payment_state))
            .map(|_| (nonce, payment_state))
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

/// A request that has not yet been matched with any purchase. If it ends so, as when the gateway is full, it may
/// have been a retry of any of its user's. So the time of all those starts again. None that it came in time for is
/// forgotten while it waits.
pub struct Unmatched<'a> {
    state: &'a Mutex<State>,
    arrival: Arrival,
    is_called_off: bool,
}

impl Unmatched<'_> {
    pub fn call_off(mut self) {
        self.is_called_off = true;
    }
}

impl Drop for Unmatched<'_> {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.waiting.remove(&self.arrival);
        if !self.is_called_off {
            let (user, ..) = self.arrival;
            let now_s = state.ran_for_s;
            state.unmatched_at_s.insert(user, now_s);
        }
    }
}

/// One request's hold on a purchase. If it is dropped unfinished, a retry can take it up.
#[derive(Debug)]
pub struct Ticket {
    pub nonce: Nonce,
    /// Whether the purchase may have been claimed already.
    pub is_retry: bool,
    payment_state: Arc<PaymentState>,
    /// None if the request has a key, or has let go of its purchase.
    open: Mutex<Option<Open>>,
}

/// A purchase with no key, while a request has it.
#[derive(Debug)]
struct Open {
    user: PartyKey,
    fingerprint: Fingerprint,
    state: Arc<Mutex<State>>,
    path: Option<PathBuf>,
    hold: Arc<Hold>,
    /// A new purchase has no order until it is saved. A retry that took up such a one could miss one that has.
    may_be_ordered: bool,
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
            is_stopping: false,
            has_twins: false,
            unmatched_at_s: BTreeMap::new(),
            waiting: BTreeSet::new(),
            arrivals: 0,
            holds: BTreeMap::new(),
            under_way: vec![],
        })))
    }

    /// Ages the unfinished purchases, and keeps those under way young, for as long as there can be any.
    pub fn count_seconds(&self) -> impl Future<Output = ()> + use<> {
        let state = Arc::downgrade(&self.0);
        async move {
            for second in 1_u64.. {
                sleep(Duration::from_secs(1)).await;
                let Some(state) = state.upgrade() else { return };
                let can_accept = disk::has_a_file_to_spare();
                let mut state = state.lock();
                state.ran_for_s += u64::from(can_accept);
                state.under_way.retain(|hold| hold.strong_count() > 0);
                if second.is_multiple_of(DATED_EVERY_S) && !state.under_way.is_empty() {
                    sharing::date(state.under_way.clone());
                }
            }
        }
    }

    /// Their time starts again, since no retry could reach a gateway that was away.
    pub fn remember_in(&self, folder: PathBuf) -> io::Result<()> {
        disk::make_folder(&folder)?;
        if let Err(error) = sharing::enter(&folder) {
            tracing::warn!(%error, "cannot share the cache; a retry at another gateway pays again");
        }
        let records = saved::read(&folder)?;
        let mut state = self.0.lock();
        state.folder = Some(folder);
        records.into_iter().for_each(|record| state.find(record, None, false));
        Ok(())
    }

    pub fn wind_down(&self) {
        self.0.lock().is_stopping = true;
    }

    pub fn unmatched(&self, user: PartyKey) -> Unmatched<'_> {
        let mut state = self.0.lock();
        state.arrivals += 1;
        let arrival = (user, state.ran_for_s, state.arrivals);
        state.waiting.insert(arrival);
        Unmatched { state: &self.0, arrival, is_called_off: false }
    }

    pub fn unfinished(&self) -> usize {
        self.0.lock().unfinished.len()
    }

    /// Remembers the purchases for this request that are free in other gateways' folders.
    async fn look_beside(&self, user: PartyKey, fingerprint: Fingerprint) -> Result<(), ApiError> {
        let Some(folder) = self.0.lock().folder.clone() else { return Ok(()) };
        let look = move || {
            let twins = sharing::folders_beside(&folder)?;
            io::Result::Ok((!twins.is_empty(), sharing::free_in(&twins, user, fingerprint)?))
        };
        let seen = spawn_blocking(look).await.map_err(|_| ApiError::stopping())?;
        let (has_twins, found) = seen.map_err(|_| ApiError::out_of_files())?;
        let mut state = self.0.lock();
        state.has_twins = has_twins;
        if found.is_empty() {
            return Ok(());
        }
        let same = state.unfinished.iter().filter(|it| it.fingerprint == fingerprint);
        let known =
            BTreeSet::from_iter(same.filter_map(|it| it.payment_state.custody.found_at.clone()));
        for (record, path, age) in found.into_iter().filter(|(_, path, _)| !known.contains(path)) {
            state.find(record, Some(path), age >= saved::DATED_BACK);
        }
        Ok(())
    }

    /// If a request with no key could be a retry of several purchases, here or at other gateways, finds out which of
    /// them have been claimed. It gives up on a judge that is silent, and not on one that is working through many.
    pub async fn ask_about_claims<F: Future<Output = bool>>(
        &self,
        user: &Identity,
        body: &[u8],
        is_claimed: impl Fn(Nonce) -> F,
    ) -> Result<(), ApiError> {
        let (fingerprint, since) = (secret_hash(user, "request", body), Instant::now());
        self.look_beside(user.key(), fingerprint).await?;
        let same = {
            let mut state = self.0.lock();
            state.forget_old();
            let same = state.unfinished.iter().filter(|it| it.fingerprint == fingerprint);
            let same = Vec::from_iter(same.map(|it| (it.nonce, it.payment_state.clone())));
            if same.len() > 1 {
                state.renew(fingerprint);
            }
            same
        };
        if same.len() > 1 {
            let _renewal = Renewal(&self.0, fingerprint);
            let refresh = |(nonce, payment_state): (Nonce, Arc<PaymentState>)| {
                let is_claimed = is_claimed(nonce);
                async move { payment_state.refresh(since, is_claimed).await }
            };
            let mut answers = stream::iter(same).map(refresh).buffer_unordered(ASKED_AT_ONCE);
            let mut renewed_at = since;
            let is_away = |_| ApiError::unavailable("unserved", Failure::JudgeAway);
            while timeout(JUDGE_PATIENCE, answers.next()).await.map_err(is_away)?.is_some() {
                if renewed_at.elapsed() > JUDGE_PATIENCE {
                    self.0.lock().renew(fingerprint);
                    renewed_at = Instant::now();
                }
            }
        }
        Ok(())
    }

    /// A [`ticket`](Self::ticket) for a purchase that no other request has, at any gateway.
    pub async fn take(
        &self,
        user: &Identity,
        idempotency_key: Option<&[u8]>,
        body: &[u8],
    ) -> Result<Ticket, ApiError> {
        let deadline = Instant::now() + HAND_OVER_TIMEOUT;
        loop {
            let mut ticket = self.ticket(user, idempotency_key, body);
            if !ticket.is_retry {
                return Ok(ticket);
            }
            let mut outcome = ticket.lock().await;
            while outcome == Outcome::Held && Instant::now() < deadline {
                sleep(HAND_OVER_POLL).await;
                outcome = ticket.lock().await;
            }
            match outcome {
                Outcome::Taken => return Ok(ticket),
                // To share it could give one answer to two requests, and to buy another could pay twice.
                Outcome::Held => {
                    let message = "a gateway that is stopping still has a purchase for this request; try again";
                    return Err(ApiError::unavailable("stopping", message));
                }
                Outcome::OutOfFiles => return Err(ApiError::out_of_files()),
                Outcome::Gone => drop(ticket.finish()),
            }
        }
    }

    /// What this gateway's memory has for a request.
    fn ticket(&self, user: &Identity, idempotency_key: Option<&[u8]>, body: &[u8]) -> Ticket {
        if let Some(key) = idempotency_key {
            let nonce = keyed_nonce(user, key);
            return Ticket {
                nonce,
                is_retry: true,
                payment_state: Arc::default(),
                open: None.into(),
            };
        }
        let fingerprint = fingerprint(user, body);
        let mut state = self.0.lock();
        state.forget_old();
        let earlier = state.take_up(fingerprint);
        let mut nonce = Nonce::default();
        state.fresh.fill(&mut nonce);
        let is_retry = earlier.is_some();
        let (nonce, payment_state) = earlier.unwrap_or_else(|| (nonce, Arc::default()));
        let user = user.key();
        let path = state.folder.as_ref().map(|it| saved::path(it, &(user, fingerprint, nonce)));
        let open = Open {
            user,
            fingerprint,
            state: self.0.clone(),
            may_be_ordered: is_retry || path.is_none(),
            path,
            hold: Arc::default(),
        };
        Ticket { nonce, is_retry, payment_state, open: Some(open).into() }
    }
}

impl Ticket {
    /// The seed of a request that names none. A retry must draw the same one.
    pub fn seed(&self, user: &Identity) -> u64 {
        u64::from_le_bytes(secret_hash(user, "seed", &self.nonce))
    }

    /// A try at the purchase begins.
    pub fn begin(&self) -> UnderWay {
        UnderWay::new(self.payment_state.clone(), self.file().map(|(path, _)| path))
    }

    /// Whether a retry depends on what this gateway remembers.
    pub fn is_keyless(&self) -> bool {
        self.open.lock().is_some()
    }

    /// Tries to make a purchase that was remembered this request's alone.
    async fn lock(&self) -> Outcome {
        let Some((path, hold)) = self.file() else { return Outcome::Taken };
        let state = self.open.lock().as_ref().expect("it has a file").state.clone();
        let may_move = !state.lock().is_stopping;
        let outcome = self.payment_state.custody.clone().take(path, may_move, hold.clone()).await;
        let mut state = state.lock();
        state.holds.retain(|_, hold| hold.strong_count() > 0);
        match outcome {
            Outcome::Taken => {
                state.holds.insert(self.nonce, hold);
                // It may be remembered from before it went to another gateway too. To forget that would remove its file.
                while state.take(|it| it.nonce == self.nonce).is_some() {}
                outcome
            }
            // It was remembered twice. The request that has it will remember it again if it fails.
            Outcome::Held if state.holds.contains_key(&self.nonce) => Outcome::Gone,
            _ => outcome,
        }
    }

    /// The client has been sent how the purchase ended, so the same request again means a new one.
    /// Its file is still to be removed.
    fn finish(&mut self) -> Option<Open> {
        self.open.get_mut().take()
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
        let (nonce, payment_state) = (self.nonce, self.payment_state.clone());
        let mut open = self.finish()?;
        let hold = std::mem::take(&mut open.hold);
        let custody = payment_state.custody.clone();
        let (kept, removal) = match open.path.clone() {
            Some(path) if is_in_doubt => (Some(Removal::new(custody, path, hold)), None),
            path => (None, path.map(|path| custody.remove(path, hold))),
        };
        Some(move |turn| {
            let ticket = Self { nonce, is_retry: true, payment_state, open: Some(open).into() };
            kept.into_iter().for_each(Removal::call_off);
            match removal {
                None => drop((ticket, turn)),
                Some(removal) => drop(tokio::spawn(async {
                    removal.await;
                    ticket.save().await;
                    drop((ticket, turn));
                })),
            }
        })
    }

    /// Lets a retry take the purchase up even if the gateway restarts. If this is false, the gateway is out of files,
    /// and nothing may be ordered.
    pub async fn save(&self) -> bool {
        self.open.lock().iter_mut().for_each(|open| open.may_be_ordered = true);
        let Some((path, hold)) = self.file() else { return true };
        self.open.lock().iter().for_each(|open| open.state.lock().under_way.push(hold.clone()));
        self.payment_state.custody.clone().save(path, hold).await
    }

    /// Frees an unfinished purchase for a retry, at once and at every gateway.
    pub fn leave(&self) {
        let Some(open) = self.open.lock().take().filter(|it| it.may_be_ordered) else { return };
        let Open { user, fingerprint, state, hold, .. } = open;
        drop(hold);
        let mut state = state.lock();
        let (nonce, left_at_s) = (self.nonce, state.ran_for_s);
        let payment_state = self.payment_state.clone();
        state.remember(Unfinished {
            user,
            fingerprint,
            nonce,
            payment_state,
            left_at_s,
            has_failed_elsewhere: false,
        });
    }

    fn file(&self) -> Option<(PathBuf, Weak<Hold>)> {
        let open = self.open.lock();
        let Open { path, hold, .. } = open.as_ref()?;
        Some((path.clone()?, Arc::downgrade(hold)))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.leave();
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
    use crate::disk::few_files;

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
        let began_at = Instant::now();
        for _ in 0..20 {
            let asking = nonces.ask_about_claims(&ann, b"hi", |_| std::future::pending());
            assert!(asking.await.is_err());
        }
        assert!(began_at.elapsed() >= Duration::from_secs(600));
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

    /// W39.
    #[tokio::test(start_paused = true)]
    async fn a_purchase_waits_for_as_long_as_its_users_requests_are_refused_unread() {
        let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
        let nonces = Nonces::new([0; 32]);
        tokio::spawn(nonces.count_seconds());
        let [anns, bobs] = [&ann, &bob].map(|user| nonces.ticket(user, None, b"hi").nonce);
        for _ in 0..3 {
            sleep(Duration::from_secs(200)).await;
            drop(nonces.unmatched(ann.key()));
            nonces.unmatched(bob.key()).call_off();
        }
        assert_eq!(nonces.ticket(&ann, None, b"hi").nonce, anns);
        assert_ne!(nonces.ticket(&bob, None, b"hi").nonce, bobs);

        sleep(Duration::from_secs(302)).await;
        assert_ne!(nonces.ticket(&ann, None, b"hi").nonce, anns);
    }

    /// W39. Ann's retry came in time, and has waited for the disk. Bob's request comes too late.
    #[tokio::test(start_paused = true)]
    async fn a_purchase_waits_for_a_request_that_came_in_time_however_long_that_is_held_up() {
        let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
        let nonces = Nonces::new([0; 32]);
        tokio::spawn(nonces.count_seconds());
        let [anns, bobs] = [&ann, &bob].map(|user| nonces.ticket(user, None, b"hi").nonce);
        let _retry = nonces.unmatched(ann.key());
        sleep(Duration::from_secs(315)).await;
        let _late = nonces.unmatched(bob.key());
        assert_ne!(request(&nonces, &bob, b"hi").await.nonce, bobs);
        sleep(Duration::from_secs(315)).await;
        assert_eq!(request(&nonces, &ann, b"hi").await.nonce, anns);
    }

    /// W39. The retry is in the socket of the other gateway, which is paused for ten minutes.
    #[tokio::test(start_paused = true)]
    async fn a_purchase_waits_for_a_twin_that_is_paused() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        tokio::spawn(first.count_seconds());
        let abandoned = ordered(&first, &ann, b"hi").await.nonce;
        sleep(Duration::from_secs(600)).await;
        drop(request(&first, &ann, b"ho").await);
        // A paused clock waits for the disk's threads.
        sleep(Duration::from_secs(1)).await;
        assert_eq!(request(&other, &ann, b"hi").await.nonce, abandoned);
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
        let Open { path, hold, .. } = delivered.finish().unwrap();
        delivered.payment_state.custody.clone().remove(path.unwrap(), hold).await;
        kill(&last);

        let retry = request(&next, &ann, b"hi").await;
        let another = request(&next, &ann, b"hi").await;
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

    /// Ends a gateway as a kill would, which lets go of its locks and of nothing else.
    fn kill(gateway: &Nonces) {
        let folder = gateway.0.lock().folder.clone().unwrap();
        for entry in Vec::from_iter(folder.read_dir().unwrap().map(Result::unwrap)) {
            let tried_at = entry.metadata().unwrap().modified().unwrap();
            std::fs::remove_file(entry.path()).unwrap();
            disk::open(&entry.path()).unwrap().set_modified(tried_at).unwrap();
        }
    }

    /// The ticket of a request with no key, while no purchase has a claim.
    async fn request(gateway: &Nonces, user: &Identity, body: &[u8]) -> Ticket {
        try_request(gateway, user, body).await.unwrap()
    }

    async fn try_request(
        gateway: &Nonces,
        user: &Identity,
        body: &[u8],
    ) -> Result<Ticket, ApiError> {
        gateway.ask_about_claims(user, body, |_| async { false }).await?;
        gateway.take(user, None, body).await
    }

    /// W22.
    #[tokio::test]
    async fn another_gateway_takes_a_purchase_that_is_under_way_only_once_its_own_has_died() {
        let (ann, bob) = (Identity::from_secret([1; 32]), Identity::from_secret([2; 32]));
        for is_restarted in [false, true] {
            let cache = tempfile::tempdir().unwrap();
            let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
            let cut_short = request(&first, &ann, b"hi").await;
            cut_short.save().await;
            let second_sample = request(&other, &ann, b"hi").await;
            assert!(!second_sample.is_retry);

            kill(&first);
            let next = is_restarted.then(|| beside(cache.path(), 11));
            assert!(!request(&other, &bob, b"hi").await.is_retry);
            assert!(!request(&other, &ann, b"ho").await.is_retry);
            let retry = request(&other, &ann, b"hi").await;
            assert_eq!((retry.nonce, retry.is_retry), (cut_short.nonce, true));
            let next = next.unwrap_or_else(|| beside(cache.path(), 11));
            assert!(!request(&next, &ann, b"hi").await.is_retry, "two requests have one answer");
        }
    }

    /// W22.
    #[tokio::test]
    async fn a_purchase_that_a_stopping_gateway_may_yet_finish_goes_to_no_other() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [last, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        let under_way = request(&last, &ann, b"hi").await;
        under_way.save().await;
        last.wind_down();
        let _next = beside(cache.path(), 11);
        assert!(!request(&other, &ann, b"hi").await.is_retry);
    }

    #[tokio::test]
    async fn a_retry_takes_up_its_purchase_though_the_cache_was_wiped_under_its_gateway() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let last = beside(cache.path(), 1);
        let cut_short = request(&last, &ann, b"hi").await;
        cut_short.save().await;
        kill(&last);
        let next = beside(cache.path(), 11);
        drop(cache);
        assert_eq!(request(&next, &ann, b"hi").await.nonce, cut_short.nonce);
    }

    /// W22. It went to another gateway, and has come back before this one has noticed that it had gone.
    #[tokio::test]
    async fn a_purchase_that_is_remembered_twice_goes_to_one_request() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let last = beside(cache.path(), 1);
        let cut_short = request(&last, &ann, b"hi").await;
        cut_short.save().await;
        kill(&last);
        let [next, other] = [11, 2].map(|seed| beside(cache.path(), seed));
        let _elsewhere = request(&other, &ann, b"hi").await;
        kill(&other);
        next.look_beside(ann.key(), fingerprint(&ann, b"hi")).await.unwrap();
        assert_eq!(next.unfinished(), 2);
        let retry = request(&next, &ann, b"hi").await;
        assert_eq!(retry.nonce, cut_short.nonce);
        assert!(!request(&next, &ann, b"hi").await.is_retry, "two requests have one answer");
    }

    /// W22. Each of two requests has taken one of its two entries before either has the lock.
    #[tokio::test]
    async fn a_purchase_that_is_remembered_twice_keeps_no_second_request_waiting() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        drop(ordered(&first, &ann, b"hi").await);
        drop(ordered(&other, &ann, b"hi").await);
        first.look_beside(ann.key(), fingerprint(&ann, b"hi")).await.unwrap();
        let mut tickets = [(); 2].map(|()| first.ticket(&ann, None, b"hi"));
        tickets.sort_by_key(|it| it.payment_state.custody.found_at.is_none());
        let [found, stale] = tickets;
        assert_eq!(found.nonce, stale.nonce);
        assert_eq!((found.lock().await, stale.lock().await), (Outcome::Taken, Outcome::Gone));
    }

    /// A purchase whose order has gone out.
    async fn ordered(gateway: &Nonces, user: &Identity, body: &[u8]) -> Ticket {
        let ticket = request(gateway, user, body).await;
        ticket.save().await;
        ticket
    }

    /// W22.
    #[tokio::test]
    async fn a_twin_takes_up_a_purchase_that_failed_89_minutes_ago() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        let failed = ordered(&first, &ann, b"hi").await;
        failed.begin().end_unserved().await;
        let file = disk::open(&failed.file().unwrap().0).unwrap();
        let dated = file.metadata().unwrap().modified().unwrap();
        file.set_modified(dated - Duration::from_secs(89 * 60)).unwrap();
        failed.leave();
        assert_eq!(request(&other, &ann, b"hi").await.nonce, failed.nonce, "it has paid again");
    }

    /// Known issue W22. The kill comes between the response's last write and the removal of its file.
    #[tokio::test]
    #[should_panic(expected = "one answer has gone to two requests")]
    async fn a_new_request_gets_a_new_answer_though_its_gateway_was_killed_as_the_last_went_out() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let first = beside(cache.path(), 1);
        let mut delivered = ordered(&first, &ann, b"hi").await;
        let _open = delivered.finish();
        kill(&first);
        let next = request(&beside(cache.path(), 11), &ann, b"hi").await;
        assert_ne!(next.nonce, delivered.nonce, "one answer has gone to two requests");
    }

    /// W22.
    #[tokio::test(start_paused = true)]
    async fn a_retry_that_a_stopping_gateway_refuses_leaves_its_purchase_for_the_next() {
        let ann = Identity::from_secret([1; 32]);
        for begun_at in [1, 2] {
            let cache = tempfile::tempdir().unwrap();
            let first = beside(cache.path(), begun_at);
            let cut_short = ordered(&first, &ann, b"hi").await;
            kill(&first);
            let last = beside(cache.path(), 11);
            last.wind_down();
            let next = beside(cache.path(), 21);
            drop(ordered(&last, &ann, b"hi").await);
            assert_eq!(request(&next, &ann, b"hi").await.nonce, cut_short.nonce);
        }
    }

    /// W22.
    #[tokio::test]
    async fn a_purchase_that_is_given_up_at_a_stopping_gateway_is_free_at_once() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [last, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        let abandoned = ordered(&last, &ann, b"hi").await;
        let nonce = abandoned.nonce;
        last.wind_down();
        drop(abandoned);
        assert_eq!(request(&other, &ann, b"hi").await.nonce, nonce);
    }

    /// W22. The order of a purchase that has failed stands, and may be claimed yet.
    #[tokio::test]
    async fn a_try_that_ordered_nothing_hides_no_purchase_at_another_gateway() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        drop(request(&first, &ann, b"hi").await);
        let failed = ordered(&other, &ann, b"hi").await;
        failed.begin().end_unserved().await;
        kill(&other);
        assert_eq!(request(&first, &ann, b"hi").await.nonce, failed.nonce);
    }

    /// W22 and W35.
    #[tokio::test]
    async fn a_retry_takes_up_the_purchase_that_is_paid_for_at_whichever_gateway() {
        let ann = Identity::from_secret([1; 32]);
        for paid in 0..3 {
            let cache = tempfile::tempdir().unwrap();
            let gateways = [1, 2, 3].map(|seed| beside(cache.path(), seed));
            let mut tickets = vec![];
            for gateway in &gateways {
                tickets.push(ordered(gateway, &ann, b"hi").await);
            }
            let paid = tickets[paid].nonce;
            drop(tickets);
            let is_claimed = |nonce| std::future::ready(nonce == paid);
            gateways[0].ask_about_claims(&ann, b"hi", is_claimed).await.unwrap();
            assert_eq!(gateways[0].take(&ann, None, b"hi").await.unwrap().nonce, paid);
        }
    }

    /// W22. Each body has two purchases, so both gateways look at each.
    #[tokio::test(flavor = "multi_thread")]
    async fn two_gateways_take_up_all_the_purchases_of_a_third_that_has_died() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let gateways = Arc::new([1, 2, 3].map(|seed| beside(cache.path(), seed)));
        let mut cut_short = vec![];
        for no in 0..60 {
            cut_short.push(ordered(&gateways[2], &ann, &[no / 2]).await);
        }
        kill(&gateways[2]);
        let retry = |no: u8| {
            let (ann, gateways) = (ann.clone(), gateways.clone());
            async move { request(&gateways[usize::from(no % 2)], &ann, &[no / 2]).await }
        };
        let retries = tokio::task::JoinSet::from_iter((0..60).map(retry)).join_all().await;
        let nonces = |tickets: &[Ticket]| BTreeSet::from_iter(tickets.iter().map(|it| it.nonce));
        assert!(nonces(&retries) == nonces(&cut_short), "a retry has paid again");
    }

    /// W22. The last gateway learns the fate of its response a second after the next request has come.
    #[tokio::test(start_paused = true)]
    async fn the_next_gateway_gives_out_the_last_ones_answer_only_if_its_response_was_lost() {
        let ann = Identity::from_secret([1; 32]);
        for is_lost in [false, true] {
            let cache = tempfile::tempdir().unwrap();
            let last = beside(cache.path(), 1);
            let mut sent = ordered(&last, &ann, b"hi").await;
            last.wind_down();
            let next = beside(cache.path(), 11);
            let reopen = sent.finish_for_now(true).unwrap();
            let learn = async {
                sleep(Duration::from_secs(1)).await;
                if is_lost { reopen(None) } else { drop(reopen) }
            };
            let (ticket, ()) = tokio::join!(request(&next, &ann, b"hi"), learn);
            assert_eq!(ticket.nonce == sent.nonce, is_lost);
        }
    }

    /// W22.
    #[tokio::test(start_paused = true)]
    async fn the_next_gateway_takes_up_a_purchase_only_once_the_last_has_let_go_of_it() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let last = beside(cache.path(), 1);
        let under_way = ordered(&last, &ann, b"hi").await;
        last.wind_down();
        let next = beside(cache.path(), 11);
        let too_soon = try_request(&next, &ann, b"hi").await;
        assert!(too_soon.is_err_and(|it| it.status == 503), "it is shared, or bought again");
        let nonce = under_way.nonce;
        drop(under_way);
        assert_eq!(request(&next, &ann, b"hi").await.nonce, nonce);
    }

    /// A gateway of the last release locks no purchase, and renames those that no request has.
    #[tokio::test]
    async fn the_last_releases_purchases_are_taken_up_only_by_the_next_gateway_in_its_folder() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let folder = cache.path().join("127.0.0.1:1");
        let path = |byte| saved::path(&folder, &(ann.key(), fingerprint(&ann, b"hi"), [byte; 16]));
        disk::make_folder(&folder).unwrap();
        disk::open(&path(1)).unwrap();
        disk::open(&path(2).with_extension("free")).unwrap();
        assert!(!request(&beside(cache.path(), 2), &ann, b"hi").await.is_retry);
        let next = beside(cache.path(), 11);
        let retries = [request(&next, &ann, b"hi").await, request(&next, &ann, b"hi").await];
        assert!(retries.iter().all(|it| it.is_retry));
    }

    /// W22.
    #[tokio::test]
    async fn no_twin_takes_a_purchase_from_a_gateway_of_the_last_release_that_is_stopping() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let folder = cache.path().join("127.0.0.1:1");
        disk::make_folder(&folder).unwrap();
        disk::open(&saved::path(&folder, &(ann.key(), fingerprint(&ann, b"hi"), [1; 16]))).unwrap();
        let last = disk::open(&folder.with_added_extension("lock")).unwrap();
        last.lock_shared().unwrap();
        let [_next, other] = [11, 2].map(|seed| beside(cache.path(), seed));
        assert!(!request(&other, &ann, b"hi").await.is_retry, "two requests have one answer");
        last.unlock().unwrap();
        let deadline = Instant::now() + Duration::from_secs(120);
        while !request(&other, &ann, b"hi").await.is_retry {
            assert!(Instant::now() < deadline, "the folder is never shared");
            sleep(HAND_OVER_POLL).await;
        }
    }

    /// W22.
    #[tokio::test]
    async fn a_gateway_that_is_out_of_files_neither_takes_up_a_purchase_nor_buys_another() {
        if !few_files::is_limited() {
            return;
        }
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
        drop(ordered(&first, &ann, b"taken").await);
        let _taken = ordered(&other, &ann, b"taken").await;
        let seen = ordered(&other, &ann, b"seen").await.nonce;
        first.look_beside(ann.key(), fingerprint(&ann, b"seen")).await.unwrap();
        let unseen = ordered(&other, &ann, b"unseen").await.nonce;
        let unsaved = request(&first, &ann, b"new").await;

        let files = few_files::use_up();
        let refusals = [
            first.take(&ann, None, b"taken").await.is_err(),
            first.take(&ann, None, b"seen").await.is_err(),
            try_request(&first, &ann, b"unseen").await.is_err(),
            !unsaved.save().await,
        ];
        drop(files);
        assert_eq!(refusals, [true; 4]);
        assert!(!request(&first, &ann, b"taken").await.is_retry, "two requests have one answer");
        assert_eq!(request(&first, &ann, b"seen").await.nonce, seen);
        assert_eq!(request(&first, &ann, b"unseen").await.nonce, unseen);
    }

    /// W22. The retry is sent at once, and waits in the port's backlog for ten minutes.
    #[tokio::test(start_paused = true)]
    async fn a_purchase_waits_for_a_retry_that_its_gateway_has_no_file_to_accept() {
        if !few_files::is_limited() {
            return;
        }
        let (ann, nonces) = (Identity::from_secret([1; 32]), Nonces::new([0; 32]));
        tokio::spawn(nonces.count_seconds());
        let abandoned = nonces.ticket(&ann, None, b"hi").nonce;
        let socket = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let _retry = std::net::TcpStream::connect(socket.local_addr().unwrap()).unwrap();
        let mut port = tollgate_listener::Listener::for_few(socket).incoming().boxed();

        let files = few_files::use_up();
        assert!(timeout(Duration::from_secs(600), port.next()).await.is_err());
        drop(files);
        tokio::time::resume();
        let _accepted = port.next().await;
        assert_eq!(request(&nonces, &ann, b"hi").await.nonce, abandoned, "it has paid again");
    }

    /// W22. The clock of files cannot be hurried, so the file is dated as it would be after such a try.
    #[tokio::test(start_paused = true)]
    async fn a_twin_takes_up_a_purchase_however_long_its_try_has_taken() {
        let ann = Identity::from_secret([1; 32]);
        for is_killed in [false, true] {
            let cache = tempfile::tempdir().unwrap();
            let [first, other] = [1, 2].map(|seed| beside(cache.path(), seed));
            tokio::spawn(first.count_seconds());
            let under_way = ordered(&first, &ann, b"hi").await;
            for _ in 0..2 {
                let began_at = std::time::SystemTime::now() - 2 * TAKEN_WITHIN;
                disk::open(&under_way.file().unwrap().0).unwrap().set_modified(began_at).unwrap();
                // A paused clock waits for the disk's threads.
                sleep(Duration::from_secs(120)).await;
            }
            if is_killed {
                kill(&first)
            } else {
                under_way.leave()
            }
            let retry = request(&other, &ann, b"hi").await;
            assert_eq!(retry.nonce, under_way.nonce, "it has paid again");
        }
    }

    /// W22. A folder stands for a file on a read-only disk, since not even root can write it or unlink it.
    #[tokio::test(start_paused = true)]
    async fn a_purchase_whose_file_cannot_be_moved_or_removed_is_taken_up_once() {
        let (ann, cache) = (Identity::from_secret([1; 32]), tempfile::tempdir().unwrap());
        let [_first, second, third] = [1, 2, 3].map(|seed| beside(cache.path(), seed));
        let record = (ann.key(), fingerprint(&ann, b"hi"), [1; 16]);
        disk::make_folder(&saved::path(&cache.path().join("127.0.0.1:1"), &record)).unwrap();
        std::fs::remove_dir(cache.path().join("127.0.0.1:2")).unwrap();
        let mut retry = request(&second, &ann, b"hi").await;
        assert_eq!(retry.nonce, [1; 16], "the retry has paid again");
        drop(retry.finish_for_now(false));
        sleep(Duration::from_secs(5)).await;
        assert!(!request(&third, &ann, b"hi").await.is_retry, "two requests have one answer");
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
                    drop(try_request(gateway, &ann, b"hi").now_or_never());
                    let mut ticket = request(gateway, &ann, b"hi").await;
                    assert!(used.lock().insert(ticket.nonce), "two requests have one answer");
                    match step % 4 {
                        0 => drop(ticket.save().now_or_never()),
                        _ => assert!(ticket.save().await),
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
