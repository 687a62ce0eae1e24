//! Holding servers to the tokens that other buyers have left in the store, such as a gateway that was killed.
//!
//! Nobody need know whether those buyers live. To examine a claim twice does no harm, and only the excerpts that have
//! been examined are removed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Weak;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_protocol::{Identity, PartyKey};

use super::evidence::{Evidence, Excerpts, between_looks};
use super::{Attempt, OrderStore};

const LOOKS_AT_ONCE: usize = 64;
/// Excerpts wait so long for a buyer that has their user's key.
const KEPT_FOR_OTHERS_MS: u64 = 90 * 24 * 3600 * 1000;

/// Looks out for claims on the orders of `users`, for as long as the store is in use.
pub async fn await_claims(
    client: Client,
    users: impl Fn() -> Vec<Identity>,
    store: Weak<dyn OrderStore>,
) {
    let mut last_listed: Option<BTreeSet<_>> = None;
    while let Some(store) = store.upgrade() {
        if let Ok(listed) = store.attempts_of_others().await {
            // An attempt that is still growing has a live buyer, which looks for itself.
            let is_idle = |it: &&_| last_listed.as_ref().is_none_or(|last| last.contains(*it));
            let idle = Vec::from_iter(listed.iter().filter(is_idle).copied());
            // A user may have been added since the last round.
            let users = (!idle.is_empty()).then(&users).into_iter().flatten();
            let users = users.map(|user| (user.key(), user)).collect();
            let look = |(attempt, count)| look(&client, &users, &*store, attempt, count);
            stream::iter(idle).for_each_concurrent(LOOKS_AT_ONCE, look).await;
            last_listed = Some(listed.into_iter().collect());
        }
        drop(store);
        sleep(between_looks(&client)).await;
    }
}

/// Examines any claim, and removes the first `count` excerpts of `attempt` if they are of no further use.
async fn look(
    client: &Client,
    users: &BTreeMap<PartyKey, Identity>,
    store: &dyn OrderStore,
    attempt: Attempt,
    count: usize,
) {
    let Attempt { id, user, expires_at, .. } = attempt;
    let Some(user) = users.get(&user).cloned() else {
        if client.now().since(expires_at) > KEPT_FOR_OTHERS_MS {
            tracing::warn!(%id, %user, "dropping signed tokens: their user has had no API key here for 90 days");
            store.forget(attempt, count);
        }
        return;
    };
    let (Ok(mut excerpts), Ok(open_until)) =
        (store.excerpts(attempt).await, store.open_until(id).await)
    else {
        return;
    };
    excerpts.retain(|excerpt| excerpt.verify(client.cluster()).is_ok());
    let evidence = Evidence { client: client.clone(), user, id, excerpts: Excerpts::new(excerpts) };
    if evidence.look(open_until.unwrap_or_default().max(expires_at)).await {
        store.forget(attempt, count);
    }
}
