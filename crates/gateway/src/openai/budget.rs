//! How the purchases under way share their user's balance.
//!
//! The judge takes credits only at a claim, and a signed order can be claimed whatever its server replies. So
//! the gateway holds credits for each purchase before it orders. A request waits while others hold what it needs,
//! and is refused only if the balance itself is short.
//!
//! Only a reading from after a request's arrival shows what was spent elsewhere before it. So it waits for one
//! from a judge that is near. It waits for no other if the last reading, however old, was ample. If that was vast, its
//! order is recorded meanwhile, and is not signed until its hold has been [confirmed](Hold::confirm).

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tollgate_client::Client;
use tollgate_listener::{ByOwner, Owner};
use tollgate_protocol::{AnswerId, Credits, PartyKey};

use crate::books::Nonce;
use crate::buyer::HeldCredits;

/// How long a balance is believed. It can be spent elsewhere at any time.
const BELIEVED_FOR: Duration = Duration::from_secs(5);
/// An older reading still serves if it covers a request so many times over. It is then renewed beside the purchase.
const AMPLE: u64 = 16;
/// Other gateways need not know of purchases that could be paid for so many times over.
const VAST: u64 = 256;
/// A judge that is slow to answer queries may still take claims, so a purchase waits no longer for a reading.
pub const TIMEOUT: Duration = Duration::from_secs(2);
/// Unless nothing suggests that its user can pay.
const TIMEOUT_IN_DOUBT: Duration = Duration::from_secs(10);

/// A judge is near while it gives a reading within this long.
const NEAR: Duration = Duration::from_millis(25);

const QUICK_READ: Duration = Duration::from_millis(100);
/// These keep a gateway's start from being a burden on the judge.
const MOST_READ_AHEAD: usize = 1 << 16;
const READ_AHEAD_AT_ONCE: usize = 512;

#[derive(Default)]
pub struct Budgets {
    users: Mutex<BTreeMap<PartyKey, Arc<Budget>>>,
    is_judge_near: Arc<AtomicBool>,
}

/// One user's.
pub struct Budget {
    read_balance: Box<dyn Fn() -> BoxFuture<'static, Credits> + Send + Sync>,
    ledger: Mutex<Ledger>,
    /// By their purchases. A purchase is paid for once, so all its tries share one.
    holds: Mutex<BTreeMap<Vec<Nonce>, Weak<Hold>>>,
    /// First come, first served. Only its holder asks the judge, and those behind it share the reading.
    line: Arc<tokio::sync::Mutex<()>>,
    /// Each API key has only its first request in that line, so the keys take turns.
    lines_of_keys: ByOwner<tokio::sync::Mutex<()>>,
    released: Notify,
    /// By the latest reading of any user's balance.
    is_judge_near: Arc<AtomicBool>,
}

/// What a request asks of a balance.
#[derive(Clone, Copy)]
pub struct Need {
    /// Under this it cannot be served.
    pub least: Credits,
    /// What to hold from the start, or else the whole balance.
    pub first: Credits,
    /// What newcomers must leave for it to grow into.
    pub headroom: Credits,
    /// A balance under this may limit it.
    pub most: Credits,
}

/// Credits that are set aside until this is dropped.
pub struct Hold {
    budget: Arc<Budget>,
    purchases: Vec<Nonce>,
    need: Need,
    credits: Mutex<Credits>,
    /// How many of them each claim has taken.
    claims: Mutex<BTreeMap<AnswerId, Credits>>,
    /// The balance, if it is under the most that the request can cost.
    pub short_balance: Option<Credits>,
}

#[derive(Default)]
struct Ledger {
    reading: Option<Reading>,
    /// When the judge last failed to give one in time.
    unanswered_at: Option<Instant>,
    /// When a reading was last asked for that nobody waits on.
    renewed_at: Option<Instant>,
    /// All that the user's purchases here may have cost.
    paid: Credits,
    held: Credits,
    headroom: Credits,
}

#[derive(Clone, Copy)]
struct Reading {
    balance: Credits,
    asked_at: Instant,
    paid_by_then: Credits,
}

enum Decision {
    Hold { credits: Credits, short_balance: Option<Credits> },
    Read,
    Wait,
}

impl Budgets {
    /// Reads the balances of `users`, unless a read is so quick that a first request may as well wait for it.
    pub async fn read_ahead(self: Arc<Self>, client: Client, mut users: Vec<PartyKey>) {
        for _ in 0..3 {
            if timeout(QUICK_READ, client.overview()).await.is_ok() {
                return;
            }
        }
        users.truncate(MOST_READ_AHEAD);
        for users in users.chunks(READ_AHEAD_AT_ONCE) {
            let budgets = Vec::from_iter(users.iter().map(|&user| self.of(&client, user)));
            join_all(budgets.iter().map(|budget| budget.read(Credits::ZERO))).await;
        }
    }

    pub fn of(&self, client: &Client, user: PartyKey) -> Arc<Budget> {
        let new = || {
            let client = client.clone();
            Budget::new(self.is_judge_near.clone(), move || {
                let client = client.clone();
                // The query for a purchase is the cheapest that gives a balance.
                async move { client.purchase(user, AnswerId([0; 32])).await.balance.unwrap_or_default() }
            })
        };
        self.users.lock().entry(user).or_insert_with(new).clone()
    }
}

impl Budget {
    fn new<F>(
        is_judge_near: Arc<AtomicBool>,
        read_balance: impl Fn() -> F + Send + Sync + 'static,
    ) -> Arc<Self>
    where
        F: Future<Output = Credits> + Send + 'static,
    {
        let read_balance = Box::new(move || read_balance().boxed());
        let (ledger, holds, line, lines_of_keys, released) = Default::default();
        Arc::new(Self { read_balance, ledger, holds, line, lines_of_keys, released, is_judge_near })
    }

    /// Waits until the other purchases leave enough. It holds nothing if the balance is under the least needed.
    pub async fn hold(self: Arc<Self>, key: Owner, purchases: Vec<Nonce>, need: Need) -> Arc<Hold> {
        let mut since = Instant::now();
        // Those in the line may be waiting for the earlier try to end. Or that try may be among them.
        if let Some(shared) = self.of_earlier_try(&purchases, need) {
            return shared;
        }
        let own_line = self.lines_of_keys.get(key, <_>::default);
        let _own_turn = own_line.lock().await;
        let _turn = self.line.lock().await;
        if let Some(shared) = self.of_earlier_try(&purchases, need) {
            return shared;
        }
        self.read_if_near(since).await;
        loop {
            let released = self.released.notified();
            let decision = self.ledger.lock().try_hold(need, since);
            match decision {
                Decision::Hold { credits, short_balance } => {
                    return self.note_hold(purchases, need, credits, short_balance);
                }
                Decision::Read => self.read(need.least).await,
                Decision::Wait => {
                    // The operator may issue credits meanwhile.
                    _ = timeout(BELIEVED_FOR, released).await;
                    since = Instant::now();
                }
            }
        }
    }

    /// Begins the reading that a request which has just `arrived` will want, so that it is read meanwhile.
    pub fn expect_request(self: Arc<Self>, arrived: Instant) {
        if let Ok(turn) = self.line.clone().try_lock_owned() {
            tokio::spawn(async move {
                self.read_if_near(arrived).await;
                drop(turn);
            });
        }
    }

    /// A hold on the last reading, if by that the purchases here and this one are next to nothing of the balance.
    pub fn hold_if_vast(self: &Arc<Self>, purchases: &[Nonce], need: Need) -> Option<Arc<Hold>> {
        let earlier = self.of_earlier_try(purchases, need);
        let mut ledger = self.ledger.lock();
        let held = ledger.held + need.first + need.headroom;
        let is_vast = ledger.free() >= Some(held.times(VAST).max(need.most + ledger.headroom));
        if is_vast && earlier.is_none() {
            ledger.held += need.first;
            ledger.headroom += need.headroom;
        }
        drop(ledger);
        let new = || self.note_hold(purchases.to_vec(), need, need.first, None);
        is_vast.then(|| earlier.unwrap_or_else(new))
    }

    /// The ledger has counted these `credits` already.
    fn note_hold(
        self: &Arc<Self>,
        purchases: Vec<Nonce>,
        need: Need,
        credits: Credits,
        short_balance: Option<Credits>,
    ) -> Arc<Hold> {
        self.renew_if_old();
        let hold = Arc::new(Hold {
            budget: self.clone(),
            purchases: purchases.clone(),
            need,
            credits: credits.into(),
            claims: Mutex::default(),
            short_balance,
        });
        self.holds.lock().insert(purchases, Arc::downgrade(&hold));
        hold
    }

    fn of_earlier_try(&self, purchases: &[Nonce], need: Need) -> Option<Arc<Hold>> {
        let hold = self.holds.lock().get(purchases)?.upgrade()?;
        // Under a key that is reused, it may be for a smaller request.
        (need.least <= hold.need.first).then_some(hold)
    }

    /// Whether the balance has so many `credits` now. If the judge does not say, its last word must do.
    pub async fn covers(&self, credits: Credits) -> bool {
        if self.ledger.lock().free() < Some(credits.times(AMPLE)) {
            self.read(Credits::ZERO).await;
        }
        self.ledger.lock().reading.is_none_or(|it| it.balance >= credits)
    }

    /// Has the balance read again for the next request.
    pub fn doubt(&self) {
        self.ledger.lock().reading = None;
    }

    /// Renews a reading that is from before a request `arrived`, unless that would hold the request up.
    async fn read_if_near(&self, arrived: Instant) {
        let is_old = self.ledger.lock().reading.is_some_and(|it| it.asked_at < arrived);
        if is_old
            && self.is_judge_near.load(Relaxed)
            && timeout(NEAR, self.read(Credits::ZERO)).await.is_err()
        {
            self.is_judge_near.store(false, Relaxed);
        }
    }

    fn renew_if_old(self: &Arc<Self>) {
        let mut ledger = self.ledger.lock();
        let asked_at = ledger.reading.map(|it| it.asked_at).max(ledger.renewed_at);
        if asked_at.is_some_and(|at| at.elapsed() >= BELIEVED_FOR) {
            ledger.renewed_at = Some(Instant::now());
            let budget = self.clone();
            tokio::spawn(async move { budget.read(Credits::ZERO).await });
        }
    }

    /// Reads the balance, for a request that needs at `least` so much.
    pub async fn read(&self, least: Credits) {
        let asked_at = Instant::now();
        let Ledger { reading, paid: paid_by_then, .. } = *self.ledger.lock();
        let could_pay = reading.is_some_and(|last| last.balance >= least);
        let longest = if could_pay { TIMEOUT } else { TIMEOUT_IN_DOUBT };
        let balance = timeout(longest, (self.read_balance)()).await;
        self.is_judge_near.store(asked_at.elapsed() < NEAR, Relaxed);
        let mut ledger = self.ledger.lock();
        match balance {
            Ok(_) if ledger.reading.is_some_and(|newer| newer.asked_at > asked_at) => {}
            Ok(balance) => ledger.reading = Some(Reading { balance, asked_at, paid_by_then }),
            Err(_) => ledger.unanswered_at = Some(Instant::now()),
        }
    }
}

impl Ledger {
    /// What no purchase holds. A claim that lands during a reading counts twice, so this errs low.
    fn free(&self) -> Option<Credits> {
        let Reading { balance, paid_by_then, .. } = self.reading?;
        Some(balance - balance.min(self.paid - paid_by_then + self.held))
    }

    /// Only a reading that was asked for `since` may refuse a request or limit it.
    fn try_hold(&mut self, need: Need, since: Instant) -> Decision {
        let fits = self.free() >= Some(self.headroom + need.first + need.headroom);
        let (credits, balance) = match self.reading {
            Some(Reading { balance, asked_at, paid_by_then }) if asked_at >= since => {
                if balance < need.least {
                    (Credits::ZERO, balance)
                } else if fits || self.held == Credits::ZERO && self.paid == paid_by_then {
                    (need.first.min(balance), balance)
                } else if self.held == Credits::ZERO {
                    self.reading = None;
                    return Decision::Read;
                } else {
                    return Decision::Wait;
                }
            }
            Some(Reading { balance, asked_at, paid_by_then })
                if fits
                    && (asked_at.elapsed() < BELIEVED_FOR
                        || self.free() >= Some(need.first.times(AMPLE)))
                    && balance >= self.paid - paid_by_then + need.most =>
            {
                (need.first, balance)
            }
            _ if self.unanswered_at > Some(since) => (need.first, need.most),
            _ => return Decision::Read,
        };
        self.held += credits;
        self.headroom += need.headroom;
        Decision::Hold { credits, short_balance: (balance < need.most).then_some(balance) }
    }
}

impl Hold {
    /// The most that is next to nothing of the balance, if that is known.
    pub fn trifle(&self) -> Option<Credits> {
        self.budget.ledger.lock().reading.map(|it| Credits(it.balance.0 / VAST))
    }

    /// Whether the balance still covers all that its request can cost, by a reading from after that `arrived` if the
    /// judge is near.
    pub async fn confirm(&self, arrived: Instant) -> bool {
        let budget = &self.budget;
        if budget.is_judge_near.load(Relaxed) {
            // One that is in the line may be waiting for this hold to end.
            let _turn = timeout(NEAR, budget.line.lock()).await;
            budget.read_if_near(arrived).await;
        }
        let ledger = budget.ledger.lock();
        ledger.reading.is_some_and(|it| it.balance >= self.need.most.max(ledger.held))
    }

    /// A purchase that has failed may yet cost all that is held for it.
    pub fn note_failure(&self) {
        let credits = *self.credits.lock();
        self.budget.ledger.lock().paid += credits;
    }

    /// With no reading to go by, the servers' own checks must do.
    fn grow_towards(&self, total: Credits) -> Credits {
        let mut credits = self.credits.lock();
        let mut ledger = self.budget.ledger.lock();
        let wanted = total - total.min(*credits);
        let more = ledger.free().map_or(wanted, |free| free.min(wanted));
        ledger.held += more;
        *credits += more;
        *credits
    }
}

impl HeldCredits for Hold {
    fn grow_to(&self, total: Credits) -> BoxFuture<'_, Credits> {
        Box::pin(async move {
            if self.grow_towards(total) < total {
                self.budget.read(Credits::ZERO).await;
            }
            self.grow_towards(total)
        })
    }

    fn note_claim(&self, id: AnswerId, price: Credits) {
        self.claims.lock().entry(id).or_insert_with(|| {
            let mut credits = self.credits.lock();
            let mut ledger = self.budget.ledger.lock();
            let taken = price.min(*credits);
            *credits -= taken;
            ledger.held -= taken;
            ledger.paid += price;
            self.budget.released.notify_waiters();
            taken
        });
    }

    fn note_refund(&self, id: AnswerId) {
        let taken = self.claims.lock().get_mut(&id).map(std::mem::take).unwrap_or_default();
        let mut credits = self.credits.lock();
        self.budget.ledger.lock().held += taken;
        *credits += taken;
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        if let Entry::Occupied(entry) = self.budget.holds.lock().entry(self.purchases.clone())
            && entry.get().strong_count() == 0
        {
            entry.remove();
        }
        let mut ledger = self.budget.ledger.lock();
        ledger.held -= *self.credits.get_mut();
        ledger.headroom -= self.need.headroom;
        self.budget.released.notify_waiters();
    }
}

impl fmt::Debug for Hold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Hold").field(&self.credits).finish()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const KEY: Owner = Owner::Party(PartyKey([1; 32]));

    #[tokio::test(start_paused = true)]
    async fn a_key_does_not_wait_for_a_short_balance_behind_all_the_requests_of_another() {
        let budget = Budget::new(Arc::default(), async || Credits(100));
        let started = Instant::now();
        let buy = async |key| {
            let _hold = budget.clone().hold(key, any(), need(100, 100, 0)).await;
            sleep(Duration::from_secs(1)).await;
            started.elapsed().as_secs()
        };
        let other = buy(Owner::Party(PartyKey([2; 32])));
        let (_, waited_s) = tokio::join!(biased; join_all([KEY; 20].map(&buy)), other);
        assert_eq!(waited_s, 3);
    }

    fn any() -> Vec<Nonce> {
        vec![tollgate_wire::random()]
    }

    fn need(least: u64, first: u64, headroom: u64) -> Need {
        let [least, first, headroom, most] = [least, first, headroom, 1000].map(Credits);
        Need { least, first, headroom, most }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_judge_is_waited_for_unless_the_user_could_pay_when_last_seen() {
        let balance = Credits(10);
        let budget = Budget::new(Arc::default(), move || sleep(2 * TIMEOUT).map(move |()| balance));
        let limit =
            async |least| budget.clone().hold(KEY, any(), need(least, 100, 0)).await.short_balance;
        assert_eq!(limit(10).await, Some(balance));
        assert_eq!(limit(11).await, Some(balance));
        assert_eq!(limit(10).await, None);

        let start = Instant::now();
        assert_eq!(join_all([10; 50].map(&limit)).await, [None; 50]);
        assert_eq!(start.elapsed(), TIMEOUT, "a crowd waits once");
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_ample_reading_holds_up_no_request_and_is_renewed_beside_it() {
        let balance = Arc::new(Mutex::new(Credits(100_000)));
        let read = balance.clone();
        let budget = Budget::new(Arc::default(), move || {
            let balance = *read.lock();
            sleep(TIMEOUT / 2).map(move |()| balance)
        });
        let limit = async || budget.clone().hold(KEY, any(), need(1, 100, 0)).await.short_balance;
        limit().await;
        sleep(100 * BELIEVED_FOR).await;
        *balance.lock() = Credits(7);
        assert_eq!(limit().now_or_never(), Some(None));
        sleep(TIMEOUT).await;
        assert_eq!(limit().await, Some(Credits(7)));
    }

    /// The balance that a request goes by just after an ample one is gone, if a reading `takes` so long.
    async fn after_spending_elsewhere(takes: Duration) -> Option<Credits> {
        let balance = Mutex::new(Credits(100_000));
        let budget = Budget::new(Arc::default(), move || {
            let balance = std::mem::take(&mut *balance.lock());
            sleep(takes).map(move |()| balance)
        });
        budget.read(Credits::ZERO).await;
        budget.hold(KEY, any(), need(1, 100, 0)).await.short_balance
    }

    #[tokio::test(start_paused = true)]
    async fn a_judge_that_is_near_is_asked_before_every_order() {
        assert_eq!(after_spending_elsewhere(NEAR / 2).await, Some(Credits::ZERO));
    }

    #[tokio::test(start_paused = true)]
    async fn a_hold_on_a_vast_balance_waits_for_no_reading_but_is_confirmed_only_by_a_new_one() {
        let balance = Arc::new(Mutex::new(Credits(100_000)));
        let read = balance.clone();
        let budget = Budget::new(Arc::default(), move || {
            let balance = *read.lock();
            sleep(NEAR / 2).map(move |()| balance)
        });
        budget.read(Credits::ZERO).await;
        assert!(budget.hold_if_vast(&any(), need(1, 1000, 0)).is_none());
        let hold = budget.hold_if_vast(&any(), need(1, 100, 0)).unwrap();
        assert!(hold.confirm(Instant::now()).await);
        *balance.lock() = Credits(999);
        assert!(!hold.confirm(Instant::now()).await);
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "an old balance is believed")]
    async fn a_balance_that_was_spent_elsewhere_is_noticed_though_the_judge_is_far() {
        assert!(after_spending_elsewhere(6 * NEAR).await.is_some(), "an old balance is believed");
    }

    #[tokio::test(start_paused = true)]
    async fn a_near_judge_that_falls_silent_holds_requests_up_once_and_briefly() {
        let takes = Mutex::new(Duration::ZERO);
        let budget = Budget::new(Arc::default(), move || {
            sleep(std::mem::replace(&mut *takes.lock(), 100 * TIMEOUT)).map(|()| Credits(100_000))
        });
        budget.read(Credits::ZERO).await;
        sleep(NEAR).await;
        let start = Instant::now();
        for _ in 0..10 {
            budget.clone().hold(KEY, any(), need(1, 100, 0)).await;
        }
        assert_eq!(start.elapsed(), NEAR);
    }

    #[tokio::test(start_paused = true)]
    async fn newcomers_leave_room_to_grow_and_no_credit_is_held_twice() {
        let budget = Budget::new(Arc::default(), async || Credits(100));
        let hold = || budget.clone().hold(KEY, any(), need(1, 10, 40));
        let [first, second] = [hold().await, hold().await];
        assert!(timeout(10 * BELIEVED_FOR, hold()).await.is_err());
        assert_eq!(first.grow_to(Credits(60)).await, Credits(60));
        assert_eq!(second.grow_to(Credits(60)).await, Credits(40));
        drop(first);
        assert_eq!(second.grow_to(Credits(200)).await, Credits(100));
    }

    #[tokio::test(start_paused = true)]
    async fn two_tries_grow_to_the_whole_balance_and_their_claim_counts_once() {
        let budget = Budget::new(Arc::default(), async || Credits(100));
        let hold = || budget.clone().hold(KEY, vec![[1; 16]], need(1, 10, 0));
        let tries = [hold().await, hold().await];
        let id = AnswerId([1; 32]);
        let held = || budget.ledger.lock().held.0;
        for hold in &tries {
            assert_eq!(hold.grow_to(Credits(200)).await, Credits(100));
        }
        tries.iter().for_each(|hold| hold.note_claim(id, Credits(30)));
        assert_eq!(held(), 70);
        tries.iter().for_each(|hold| hold.note_refund(id));
        assert_eq!(held(), 100);
        drop(tries);
        assert_eq!((held(), budget.holds.lock().len()), (0, 0));
    }
}
