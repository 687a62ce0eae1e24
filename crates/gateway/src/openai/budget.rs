//! What each user can afford.
//!
//! A signed order can be claimed whatever its server replies. So a request is refused for lack of credits
//! only before any order has gone out, on the gateway's own reading of the balance.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tollgate_client::Client;
use tollgate_protocol::{Credits, PartyKey};

/// How long a balance is believed. It can be spent elsewhere at any time.
const BELIEVED_FOR: Duration = Duration::from_secs(5);
/// A judge that is slow to answer queries may still take claims, so no purchase waits longer for a reading.
pub const PATIENCE: Duration = Duration::from_secs(2);

/// Each user's last reading, less the most that its requests since then can cost.
#[derive(Default)]
pub struct Budgets(Mutex<BTreeMap<PartyKey, (Credits, Instant)>>);

impl Budgets {
    /// The balance of `user`, if the judge says that it is under the `most` that a request can cost.
    pub async fn limit(&self, client: &Client, user: PartyKey, most: Credits) -> Option<Credits> {
        if let Some((left, read_at)) = self.0.lock().get_mut(&user)
            && read_at.elapsed() < BELIEVED_FOR
            && *left >= most
        {
            *left -= most;
            return None;
        }
        let account = timeout(PATIENCE, client.account(user)).await.ok()?;
        let balance = account.map_or(Credits::ZERO, |account| account.funds.balance);
        self.0.lock().insert(user, (balance - most.min(balance), Instant::now()));
        (balance < most).then_some(balance)
    }

    /// Has the balance read again for the next request.
    pub fn doubt(&self, user: PartyKey) {
        self.0.lock().remove(&user);
    }
}
