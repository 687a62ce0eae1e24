//! How the purchases under way share their user's balance.
//!
//! The judge takes credits only at a claim, and a signed order can be claimed whatever its server replies. So
//! the gateway holds credits for each purchase before it orders. A request waits while others hold what it needs,
//! and is refused only if the balance itself is short.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tollgate_client::Client;
use tollgate_protocol::{Credits, PartyKey};

use crate::buyer::HeldCredits;

/// How long a balance is believed. It can be spent elsewhere at any time.
const BELIEVED_FOR: Duration = Duration::from_secs(5);
/// A judge that is slow to answer queries may still take claims, so a purchase waits no longer for a reading.
pub const TIMEOUT: Duration = Duration::from_secs(2);
/// Unless nothing suggests that its user can pay.
const TIMEOUT_IN_DOUBT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Budgets(Mutex<BTreeMap<PartyKey, Arc<Budget>>>);

/// One user's.
pub struct Budget {
    read_balance: Box<dyn Fn() -> BoxFuture<'static, Credits> + Send + Sync>,
    ledger: Mutex<Ledger>,
    /// First come, first served. Only its holder asks the judge, and those behind it share the reading.
    line: tokio::sync::Mutex<()>,
    released: Notify,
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
    credits: Mutex<Credits>,
    headroom: Credits,
    /// The balance, if it is under the most that the request can cost.
    pub short_balance: Option<Credits>,
}

#[derive(Default)]
struct Ledger {
    reading: Option<Reading>,
    /// When the judge last failed to give one in time.
    unanswered_at: Option<Instant>,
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
    pub fn of(&self, client: &Client, user: PartyKey) -> Arc<Budget> {
        let new = || {
            let client = client.clone();
            Budget::new(move || {
                let client = client.clone();
                async move { client.account(user).await.map_or(Credits::ZERO, |it| it.funds.balance) }
            })
        };
        self.0.lock().entry(user).or_insert_with(new).clone()
    }
}

impl Budget {
    fn new<F>(read_balance: impl Fn() -> F + Send + Sync + 'static) -> Arc<Self>
    where
        F: Future<Output = Credits> + Send + 'static,
    {
        let read_balance = Box::new(move || read_balance().boxed());
        let (ledger, line, released) = Default::default();
        Arc::new(Self { read_balance, ledger, line, released })
    }

    /// Waits until the other purchases leave enough. It holds nothing if the balance is under the least needed.
    pub async fn hold(self: Arc<Self>, need: Need) -> Hold {
        let mut since = Instant::now();
        let _turn = self.line.lock().await;
        loop {
            let released = self.released.notified();
            let decision = self.ledger.lock().try_hold(need, since);
            match decision {
                Decision::Hold { credits, short_balance } => {
                    let budget = self.clone();
                    return Hold {
                        budget,
                        credits: credits.into(),
                        headroom: need.headroom,
                        short_balance,
                    };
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

    /// Has the balance read again for the next request.
    pub fn doubt(&self) {
        self.ledger.lock().reading = None;
    }

    async fn read(&self, least: Credits) {
        let asked_at = Instant::now();
        let Ledger { reading, paid: paid_by_then, .. } = *self.ledger.lock();
        let could_pay = reading.is_some_and(|last| last.balance >= least);
        let longest = if could_pay { TIMEOUT } else { TIMEOUT_IN_DOUBT };
        let balance = timeout(longest, (self.read_balance)()).await;
        let mut ledger = self.ledger.lock();
        match balance {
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
                    && asked_at.elapsed() < BELIEVED_FOR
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
    /// A purchase has ended at this `price`. One that failed may yet cost all that was held for it.
    pub fn note_end(&self, price: Option<Credits>) {
        let price = price.unwrap_or(*self.credits.lock());
        self.budget.ledger.lock().paid += price;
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
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut ledger = self.budget.ledger.lock();
        ledger.held -= *self.credits.get_mut();
        ledger.headroom -= self.headroom;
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
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    fn need(least: u64, first: u64, headroom: u64) -> Need {
        let [least, first, headroom, most] = [least, first, headroom, 1000].map(Credits);
        Need { least, first, headroom, most }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_judge_is_waited_for_unless_the_user_could_pay_when_last_seen() {
        let balance = Credits(10);
        let budget = Budget::new(move || sleep(2 * TIMEOUT).map(move |()| balance));
        let limit = async |least| budget.clone().hold(need(least, 100, 0)).await.short_balance;
        assert_eq!(limit(10).await, Some(balance));
        assert_eq!(limit(11).await, Some(balance));
        assert_eq!(limit(10).await, None);

        let start = Instant::now();
        assert_eq!(join_all([10; 50].map(&limit)).await, [None; 50]);
        assert_eq!(start.elapsed(), TIMEOUT, "a crowd waits once");
    }

    #[tokio::test(start_paused = true)]
    async fn newcomers_leave_room_to_grow_and_no_credit_is_held_twice() {
        let budget = Budget::new(async || Credits(100));
        let hold = || budget.clone().hold(need(1, 10, 40));
        let [first, second] = [hold().await, hold().await];
        assert!(timeout(10 * BELIEVED_FOR, hold()).await.is_err());
        assert_eq!(first.grow_to(Credits(60)).await, Credits(60));
        assert_eq!(second.grow_to(Credits(60)).await, Credits(40));
        drop(first);
        assert_eq!(second.grow_to(Credits(200)).await, Credits(100));
    }
}
