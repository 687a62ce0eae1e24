//! One identity under which a server sells. The OpenAI API calls it a provider too.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tollgate_client::Party;
use tollgate_protocol::{Credits, Identity, Offer, Refusal, Tariff};

use crate::capacity::Capacity;
use crate::estimate::Estimate;
use crate::{Config, OpenError};

/// How soon an offer that the judge has refused is posted again.
const RETRY: Duration = Duration::from_secs(10);
/// How often it reads whether another process with its key has taken its listing.
const BETWEEN_LOOKS: Duration = Duration::from_secs(15);

/// An identity, and the terms on which it sells.
#[derive(Clone, Debug)]
pub struct Provider {
    /// Signs its excerpts and claims.
    pub identity: Identity,
    /// What its offer calls it.
    pub name: String,
    /// What it charges.
    pub tariff: Tariff,
    /// What to bring its stake up to when it opens, as far as its balance goes.
    pub stake: Credits,
}

/// A provider that is open for business.
pub(crate) struct OpenProvider {
    pub identity: Identity,
    pub tariff: Tariff,
    pub party: Party,
    pub stake: Mutex<Estimate>,
    pub capacity: Capacity,
    renewals: JoinHandle<()>,
}

impl OpenProvider {
    pub fn stop_renewing(&self) {
        self.renewals.abort();
    }
}

impl Drop for OpenProvider {
    fn drop(&mut self) {
        self.stop_renewing();
    }
}

impl Provider {
    /// Stakes, declares and offers, unless an earlier start has done so, and keeps the offer from expiring.
    pub(crate) async fn open(
        self,
        config: &Config,
        offer: Offer,
    ) -> Result<OpenProvider, OpenError> {
        let client = &config.client;
        let key = self.identity.key();
        let view = client.account(key).await.ok_or(OpenError::NoAccount(key))?;
        let (funds, party) = (view.funds, client.party(self.identity.clone()));
        let refused =
            |result: Result<(), Refusal>| result.map_err(|why| OpenError::Refused(key, why));
        let short = Credits(self.stake.0.saturating_sub((funds.stake + funds.locked).0));
        let top_up = short.min(funds.balance);
        if top_up > Credits::ZERO {
            refused(party.stake(funds.total_staked + top_up).await)?;
        }
        let capacity =
            Capacity::open(party.clone(), config.advocate.clone(), config.limits.speeds).await;
        let is_new = view.offer.as_ref() != Some(&offer);
        if is_new {
            refused(party.offer(Some(offer.clone())).await)?;
        }
        let renewals = tokio::spawn(keep_listed(party.clone(), offer, is_new));
        let stake = Estimate::holding(funds.stake + top_up);
        Ok(OpenProvider {
            identity: self.identity,
            tariff: self.tariff,
            party,
            stake: stake.into(),
            capacity,
            renewals,
        })
    }
}

/// Posts `offer` again about halfway through each lifetime. Log time is never ahead of real time, so
/// sleeping cannot make that late.
async fn keep_listed(party: Party, offer: Offer, is_fresh: bool) {
    let mut posted = if is_fresh { Ok(()) } else { party.offer(Some(offer.clone())).await };
    // From a third to two thirds, so that servers that opened together do not renew together.
    let (part, whole) = (256 + u32::from(party.key().0[0]), 3 * 256);
    loop {
        let pause = match posted {
            Ok(()) => {
                let terms = party.client().overview().await.terms;
                Duration::from_millis(terms.offer_lifetime_ms) / whole * part
            }
            Err(refusal) => {
                tracing::warn!(key = %party.key(), %refusal, "cannot renew the offer");
                RETRY
            }
        };
        _ = timeout(pause, until_displaced(&party, &offer)).await;
        // An offer would undo the key's change of model, and leave it with answers to defend on both.
        let mut has_changed = false;
        while listing(&party).await.map_or(has_changed, |listed| listed.model != offer.model) {
            tracing::error!(key = %party.key(), "this key has changed model; stop this process");
            has_changed = true;
            sleep(BETWEEN_LOOKS).await;
        }
        posted = party.offer(Some(offer.clone())).await;
    }
}

async fn listing(party: &Party) -> Option<Offer> {
    party.client().account(party.key()).await?.offer
}

/// Waits until the judge lists another offer of the party's. The process that made it may have gone since. If
/// it has not, the two take turns, and either can sell.
async fn until_displaced(party: &Party, offer: &Offer) {
    loop {
        sleep(BETWEEN_LOOKS).await;
        if listing(party).await.is_some_and(|listed| listed != *offer) {
            return tracing::warn!(key = %party.key(), "another process with this key has made an offer");
        }
    }
}
