//! One identity under which a server sells. The OpenAI API calls it a provider too.

use parking_lot::Mutex;
use tollgate_client::{Client, Party};
use tollgate_protocol::{Credits, Identity, Offer, Refusal, Tariff};

use crate::OpenError;
use crate::estimate::Estimate;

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
}

impl Provider {
    /// Stakes and offers, unless an earlier start has done so.
    pub(crate) async fn open(
        self,
        client: &Client,
        offer: Offer,
    ) -> Result<OpenProvider, OpenError> {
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
        if view.offer.as_ref() != Some(&offer) {
            refused(party.offer(Some(offer)).await)?;
        }
        let stake = Estimate::holding(funds.stake + top_up);
        Ok(OpenProvider {
            identity: self.identity,
            tariff: self.tariff,
            party,
            stake: stake.into(),
        })
    }
}
