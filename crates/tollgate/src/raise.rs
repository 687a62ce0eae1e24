//! Issuing, staking or unstaking an amount exactly once, whatever other commands overlap.

use anyhow::Context;
use tollgate_client::{Party, Unraised};
use tollgate_protocol::{Credits, Funds, Refusal, Total};

use crate::patience::patiently;

/// Adds to `total` the `amount` that the account's funds call for. Returns the funds just before, and that amount.
///
/// An error carries `unknown`'s advice if the credits may have moved all the same. That is given the total
/// that they would lead to.
pub async fn raise(
    party: &Party,
    total: Total,
    amount: impl Fn(Funds) -> anyhow::Result<Credits>,
    unknown: impl Fn(Credits) -> String,
) -> anyhow::Result<(Funds, Credits)> {
    loop {
        let account = patiently(party.client().account(total.owner(party.key()))).await?;
        let funds = account.map(|account| account.funds).unwrap_or_default();
        let amount = amount(funds)?;
        if amount == Credits::ZERO {
            return Ok((funds, amount));
        }
        let from = total.of(funds);
        let advice = || unknown(from + amount);
        match patiently(party.raise(total, from, amount)).await.with_context(advice)? {
            Ok(()) => return Ok((funds, amount)),
            Err(Unraised::Refused(Refusal::Overtaken)) => {}
            Err(Unraised::Refused(why)) => return Err(why.into()),
            Err(Unraised::Unknown(why)) => return Err(why).with_context(advice),
        }
    }
}
