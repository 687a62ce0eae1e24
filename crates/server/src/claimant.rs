//! Staking what a finished run's claim turns out to lack.

use tollgate_client::Party;
use tollgate_protocol::{CertifiedReceipt, Credits, Filing, Fund, Refusal};

/// A key that files claims.
#[derive(Clone)]
pub(crate) struct Claimant {
    pub party: Party,
    /// The most that it stakes by itself.
    pub target_stake: Credits,
}

impl Claimant {
    /// Files a claim. Its collateral was set aside when its order was accepted, but the stake may have been
    /// withdrawn since, or the operator's terms raised. It then calls `on_shortage`, and stakes what it
    /// lacks from the balance.
    pub async fn claim(
        &self,
        filing: &Filing,
        on_shortage: impl Fn(),
    ) -> Result<CertifiedReceipt, Refusal> {
        loop {
            let refusal = match self.party.claim(filing).await {
                Ok(receipt) => return Ok(receipt),
                Err(refusal) => refusal,
            };
            let (least_free, least_in_all) = match refusal {
                Refusal::Unfunded { fund: Fund::Stake, needed, .. } => (needed, Credits::ZERO),
                Refusal::NotBonded { min_stake } => (Credits::ZERO, min_stake),
                _ => return Err(refusal),
            };
            on_shortage();
            if !self.restake(least_free, least_in_all).await {
                return Err(refusal);
            }
        }
    }

    /// Says whether the stake is now enough, so that the claim is worth sending again.
    async fn restake(&self, least_free: Credits, least_in_all: Credits) -> bool {
        let Some(account) = self.party.client().account(self.party.key()).await else {
            return false;
        };
        let funds = account.funds;
        let staked = funds.stake + funds.locked;
        let lack = |least: Credits, has: Credits| least - has.min(least);
        let lacking = lack(least_free, funds.stake).max(lack(least_in_all, staked));
        if lacking > funds.balance.min(lack(self.target_stake, staked)) {
            return false;
        }
        if lacking == Credits::ZERO {
            return account.is_bonded;
        }
        tracing::warn!(key = %self.party.key(), "staking {lacking} more, to claim a finished run");
        self.party.stake(funds.total_staked + lacking).await.is_ok()
    }
}
