//! One identity under which a server sells. The OpenAI API calls it a provider too.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tollgate_client::Party;
use tollgate_protocol::{Credits, Identity, Offer, Refusal, Tariff};

use crate::capacity::Capacity;
use crate::estimate::Estimate;
use crate::listing::{Confinement, Listing};
use crate::{Config, OpenError};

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
    pub capacity: Arc<Capacity>,
    pub is_withdrawn: Arc<AtomicBool>,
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
        confinement: Option<Confinement>,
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
            Capacity::open(party.clone(), config.player_runtime.clone(), config.limits.speeds)
                .await;
        let (capacity, is_withdrawn) = (Arc::new(capacity), Arc::<AtomicBool>::default());
        let is_new = view.offer.as_ref() != Some(&offer);
        let mut listing = Listing {
            party: party.clone(),
            offer,
            standby: confinement.and_then(|it| it.standby),
            capacity: capacity.clone(),
            version: confinement.map_or(view.offer_version, |it| it.version),
            is_withdrawn: is_withdrawn.clone(),
        };
        if confinement.is_some() && listing.may_replace(&view) && view.standby != listing.standby {
            refused(party.name_standby(listing.standby).await)?;
        }
        if is_new {
            refused(listing.post().await)?;
        }
        let renewals = tokio::spawn(listing.keep(is_new));
        let stake = Estimate::holding(funds.stake + top_up);
        Ok(OpenProvider {
            identity: self.identity,
            tariff: self.tariff,
            party,
            stake: stake.into(),
            capacity,
            is_withdrawn,
            renewals,
        })
    }
}
