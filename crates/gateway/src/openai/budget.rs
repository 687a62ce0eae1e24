//! What each user can afford.
//!
//! A signed order can be claimed whatever its server replies. So a request is refused for lack of credits
//! only before any order has gone out, on the gateway's own reading of the balance.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tollgate_protocol::{Credits, PartyKey};

/// How long a balance is believed. It can be spent elsewhere at any time.
const BELIEVED_FOR: Duration = Duration::from_secs(5);
/// A judge that is slow to answer queries may still take claims, so a purchase waits no longer for a reading.
pub const TIMEOUT: Duration = Duration::from_secs(2);
/// Unless nothing suggests that its user can pay.
const PATIENCE_IN_DOUBT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Budgets(Mutex<BTreeMap<PartyKey, Reading>>);

struct Reading {
    balance: Credits,
    /// That, less the most that its user's requests since then can cost.
    left: Credits,
    at: Instant,
}

impl Budgets {
    /// The `balance` of `user`, if it is under the `most` that a request can cost. The request needs `least`.
    pub async fn limit(
        &self,
        user: PartyKey,
        least: Credits,
        most: Credits,
        balance: impl Future<Output = Credits>,
    ) -> Option<Credits> {
        let patience = match self.0.lock().get_mut(&user) {
            Some(last) if last.at.elapsed() < BELIEVED_FOR && last.left >= most => {
                last.left -= most;
                return None;
            }
            Some(last) if last.balance >= least => TIMEOUT,
            _ => PATIENCE_IN_DOUBT,
        };
        let balance = timeout(patience, balance).await.ok()?;
        let left = balance - most.min(balance);
        self.0.lock().insert(user, Reading { balance, left, at: Instant::now() });
        (balance < most).then_some(balance)
    }

    /// Has the balance read again for the next request.
    pub fn doubt(&self, user: PartyKey) {
        self.0.lock().remove(&user);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_judge_is_waited_for_unless_the_user_could_pay_when_last_seen() {
        let (budgets, balance) = (Budgets::default(), Credits(10));
        let limit = |least| {
            let slowly = sleep(2 * TIMEOUT).map(|()| balance);
            budgets.limit(PartyKey([1; 32]), Credits(least), Credits(100), slowly)
        };
        assert_eq!(limit(10).await, Some(balance));
        assert_eq!(limit(11).await, Some(balance));
        assert_eq!(limit(10).await, None);
    }
}
