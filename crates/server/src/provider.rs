//! One identity under which a server sells. The OpenAI API calls it a provider too.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::Instant;
use tollgate_client::Party;
use tollgate_protocol::{
    CertifiedReceipt, Credits, Filing, Identity, Offer, Refusal, Tariff, Work,
};

use crate::capacity::Capacity;
use crate::claimant::Claimant;
use crate::config::{Config, OpenError};
use crate::estimate::Estimate;
use crate::listing::{Confinement, Listing, Supersession};
use crate::queue::Queue;
use crate::tariffs::Tariffs;

/// An identity, and the terms on which it sells.
#[derive(Clone, Debug)]
pub struct Provider {
    /// Signs its streamed tokens and claims.
    pub identity: Identity,
    /// What its offer calls it.
    pub name: String,
    /// What it charges.
    pub tariff: Tariff,
    /// How many percent it takes off the price of cached tokens.
    pub cache_discount: u8,
    /// What to bring its stake up to when it opens, as far as its balance goes.
    pub stake: Credits,
}

/// A provider that is open for business.
pub(crate) struct OpenProvider {
    pub identity: Identity,
    pub tariffs: Arc<Mutex<Tariffs>>,
    pub cache_discount: u8,
    /// The tariff that its listing is to post.
    pub wanted: watch::Sender<Tariff>,
    pub party: Party,
    pub stake: Mutex<Estimate>,
    /// The most that it stakes by itself.
    target_stake: Credits,
    pub capacity: Arc<Capacity>,
    /// The least time that the judge gives its further moves on a new answer. Collateral follows that.
    pub least_move: Work,
    pub queue: Queue,
    pub is_withdrawn: Arc<AtomicBool>,
    pub supersession: Arc<Supersession>,
    renewals: JoinHandle<()>,
}

impl OpenProvider {
    pub async fn claim(&self, filing: &Filing) -> Result<CertifiedReceipt, Refusal> {
        let claimant = Claimant { party: self.party.clone(), target_stake: self.target_stake };
        claimant.claim(filing, || self.stake.lock().doubt()).await
    }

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
    pub(crate) fn offer(&self, config: &Config) -> Offer {
        Offer {
            name: self.name.clone(),
            endpoint: config.endpoint.clone(),
            model: config.manifest.root(),
            tariff: self.tariff,
            cache_discount: self.cache_discount,
        }
    }

    /// Stakes, declares and offers, unless an earlier start has done so, and keeps the offer from expiring.
    pub(crate) async fn open(
        self,
        config: &Config,
        confinement: Option<Confinement>,
    ) -> Result<OpenProvider, OpenError> {
        let client = &config.client;
        let offer = self.offer(config);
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
        let mut least_move = view.least_move.of_next(&config.manifest);
        if let Some(rates) = config.limits.speeds.rates {
            least_move = rates.least_move(&config.manifest);
            refused(party.declare_least_move(least_move).await)?;
        }
        let capacity =
            Capacity::open(party.clone(), config.player_runtime.clone(), config.limits.speeds)
                .await;
        let (capacity, is_withdrawn) = (Arc::new(capacity), Arc::<AtomicBool>::default());
        let is_new = view.offer.as_ref() != Some(&offer);
        // Gateways order at the last process's price until they have read the offers again.
        let is_listed =
            |it: &&Offer| it.model == offer.model && client.now() < view.offer_expires_at;
        let replaced = view.offer.as_ref().filter(is_listed).map(|it| it.tariff);
        let tariffs = Arc::new(Mutex::new(Tariffs::new(self.tariff, replaced)));
        let supersession = Arc::<Supersession>::default();
        let mut listing = Listing {
            supersession: supersession.clone(),
            tariffs: tariffs.clone(),
            party: party.clone(),
            offer,
            confinement,
            contested_at: Instant::now(),
            capacity: capacity.clone(),
            version: confinement.map_or(view.offer_version, |it| it.version),
            is_withdrawn: is_withdrawn.clone(),
        };
        if listing.may_replace(&view) {
            refused(listing.restore_standby(&view).await)?;
        }
        if is_new {
            refused(listing.post().await)?;
        }
        let wanted = watch::Sender::new(self.tariff);
        let renewals = tokio::spawn(listing.keep(is_new, wanted.subscribe()));
        let stake = Estimate::holding(funds.stake + top_up);
        Ok(OpenProvider {
            identity: self.identity,
            tariffs,
            cache_discount: self.cache_discount,
            wanted,
            party,
            stake: stake.into(),
            target_stake: self.stake,
            capacity,
            least_move,
            queue: Queue::new(config.limits.queued),
            is_withdrawn,
            supersession,
            renewals,
        })
    }
}
