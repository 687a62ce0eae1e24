//! Follows the operator's terms, and says if they leave the server unable to sell.

use std::time::Duration;

use tokio::sync::watch;
use tollgate_client::Client;
use tollgate_protocol::{AccountView, Economics, GameParams, Lengths, Manifest, PartyKey};
use tollgate_rules::{Quote, least_tariff};

const BETWEEN_LOOKS: Duration = Duration::from_secs(10);
/// It looks more often while it cannot sell, so that it is soon ready again.
const BETWEEN_LOOKS_IF_STOPPED: Duration = Duration::from_secs(1);

/// What the judge last said. Clones follow the same readings.
#[derive(Clone)]
pub struct Standing {
    pub terms: watch::Receiver<Economics>,
    obstacle: watch::Receiver<Option<String>>,
}

impl Standing {
    /// Reads the terms and the account of `key` from now on. The `first` terms have just been read.
    pub fn follow(client: &Client, key: PartyKey, manifest: &Manifest, first: Economics) -> Self {
        let (client, manifest) = (client.clone(), manifest.clone());
        let (new_terms, terms) = watch::channel(first);
        let (new_obstacle, obstacle) = watch::channel(None::<String>);
        tokio::spawn(async move {
            while !new_terms.is_closed() {
                let is_stopped = new_obstacle.borrow().is_some();
                tokio::time::sleep(if is_stopped {
                    BETWEEN_LOOKS_IF_STOPPED
                } else {
                    BETWEEN_LOOKS
                })
                .await;
                let (overview, account) = tokio::join!(client.overview(), client.account(key));
                new_terms
                    .send_if_modified(|it| std::mem::replace(it, overview.terms) != overview.terms);
                let found = account.and_then(|it| {
                    obstacle_to_sales(&it, &overview.settings, overview.terms, &manifest)
                });
                match (&found, is_stopped) {
                    (Some(why), false) => tracing::warn!(%key, "not selling: {why}"),
                    (None, true) => {
                        tracing::info!(%key, "its offer and its stake allow sales again")
                    }
                    _ => {}
                }
                new_obstacle.send_replace(found);
            }
        });
        Self { terms, obstacle }
    }

    /// Why the judge keeps all orders from it, or would refuse any claim, if it does.
    pub fn obstacle(&self) -> Option<String> {
        self.obstacle.borrow().clone()
    }
}

/// A server with no offer has other reasons to give.
fn obstacle_to_sales(
    account: &AccountView,
    settings: &GameParams,
    terms: Economics,
    manifest: &Manifest,
) -> Option<String> {
    let tariff = account.offer.as_ref().filter(|it| it.model == manifest.root())?.tariff;
    let least = least_tariff(terms, manifest, account.speed);
    let shortest = Lengths::plain(1, 1);
    let collateral = Quote::new(settings, terms, manifest, shortest, account.speed)
        .collateral(tariff.price(shortest));
    let free = account.funds.stake;
    if !account.is_bonded {
        Some(format!(
            "too little stake: its offer is listed only with {}; see `tollgate stake`",
            terms.min_stake
        ))
    } else if !tariff.covers(least) {
        Some(format!(
            "its offer is not listed, since the least prices are now {} for a token of the prompt and {} for one of \
             the output; raise its prices",
            least.prompt_token, least.output_token
        ))
    } else if !account.is_listed {
        Some(
            "its offer is not listed, since it has lapsed or the operator has retired its model"
                .to_owned(),
        )
    } else if free < collateral {
        Some(format!(
            "too little stake: {free} credits are free, and the shortest answer takes {collateral}; see `tollgate stake`"
        ))
    } else {
        None
    }
}
