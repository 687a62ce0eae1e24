//! Keeping a directory up to date: reading offers from the judge, and probing the servers behind them.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_protocol::{AccountView, Credits, Root, Speed, Tariff};

use super::Directory;
use crate::buyer::Buyer;

const REFRESH: Duration = Duration::from_secs(2);
/// A large market is read less often, so that a gateway costs the judge the same in any.
const REFRESH_PER_OFFER: Duration = Duration::from_millis(4);
const BETWEEN_PROBES: Duration = Duration::from_millis(100);
const PROBES_AT_ONCE: usize = 256;

impl Directory {
    /// Reads the offers of `buyer`'s model that ask at most `ceiling`, and keeps up with them for as
    /// long as it is in use. `seed` must be secret.
    pub async fn open(
        client: Client,
        buyer: Buyer,
        ceiling: Option<Tariff>,
        seed: [u8; 32],
    ) -> Self {
        let directory =
            Self::new(buyer.manifest().root(), or_default(ceiling, &client, &buyer).await, seed);
        let offers = client.offers().await;
        directory.state.lock().is_retired = is_retired(directory.model, &offers, &client).await;
        directory.update(offers);
        directory.state.lock().auditors = buyer.auditors().await;
        tokio::spawn(follow_offers(client, buyer.clone(), ceiling, directory.downgrade()));
        tokio::spawn(probe(buyer, directory.downgrade()));
        directory
    }

    /// Gives the directory back, until its last clone is gone.
    fn downgrade(&self) -> impl Fn() -> Option<Self> + use<> {
        let model = self.model;
        let state = Arc::downgrade(&self.state);
        move || Some(Self { model, state: state.upgrade()? })
    }
}

/// The default ceiling is about ten times a server's default tariff, under the terms that the judge has now.
async fn or_default(ceiling: Option<Tariff>, client: &Client, buyer: &Buyer) -> Tariff {
    if let Some(ceiling) = ceiling {
        return ceiling;
    }
    let terms = client.overview().await.terms;
    let least = tollgate_rules::least_tariff(terms, buyer.manifest(), Speed::new(u64::MAX));
    let most = |least: Credits| least.max(Credits(1)).times(20);
    Tariff { prompt_token: most(least.prompt_token), output_token: most(least.output_token) }
}

/// A retired model has no offers, so the judge is asked only while there are none.
async fn is_retired(model: Root, offers: &[AccountView], client: &Client) -> bool {
    let is_offered = offers.iter().flat_map(|it| &it.offer).any(|offer| offer.model == model);
    !is_offered && client.charter().await.closes_at(model).is_some()
}

async fn follow_offers(
    client: Client,
    buyer: Buyer,
    ceiling: Option<Tariff>,
    directory: impl Fn() -> Option<Directory>,
) {
    let mut pause = REFRESH;
    loop {
        sleep(pause).await;
        let (offers, auditors) = (client.offers().await, buyer.auditors().await);
        pause = REFRESH.max(REFRESH_PER_OFFER * offers.len() as u32);
        let ceiling = or_default(ceiling, &client, &buyer).await;
        let is_retired = is_retired(buyer.manifest().root(), &offers, &client).await;
        let Some(directory) = directory() else { return };
        directory.state.lock().ceiling = ceiling;
        directory.state.lock().is_retired = is_retired;
        directory.update(offers);
        directory.state.lock().auditors = auditors;
    }
}

async fn probe(buyer: Buyer, directory: impl Fn() -> Option<Directory>) {
    let mut probes = JoinSet::new();
    while let Some(directory) = directory() {
        while probes.try_join_next().is_some() {}
        let mut due = directory.start_probes(PROBES_AT_ONCE - probes.len());
        due.extend(directory.start_checkups(PROBES_AT_ONCE - probes.len() - due.len()));
        for listing in due {
            let (buyer, directory) = (buyer.clone(), directory.clone());
            probes.spawn(async move { directory.end_probe(&listing, buyer.probe(&listing).await) });
        }
        drop(directory);
        sleep(BETWEEN_PROBES).await;
    }
}
