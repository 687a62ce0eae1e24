//! `tollgate stake` and `tollgate unstake`: between a party's balance and its stake.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use tollgate_client::Party;
use tollgate_protocol::{Credits, Funds, Total};
use tollgate_wire::read_key;

use super::{Place, balance};
use crate::output::Output;
use crate::patience::patiently;
use crate::raise::raise;

const UNKNOWN: &str = "it may have taken effect; see `tollgate balance` before you try again";
const MOVED: &str = "the credits have been moved, so do not repeat this; only the report failed";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("amount").required(true).args(["credits", "all"]))]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// The party's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// How many credits to move
    credits: Option<u64>,
    /// Move as many as can be
    #[arg(long)]
    all: bool,
}

pub fn stake(args: &Args, output: Output) -> anyhow::Result<()> {
    args.transfer(output, async |party| {
        let amount = |funds: Funds| args.amount(funds.balance).context("the balance is too small");
        raise(party, Total::Staked, amount, |_| UNKNOWN.into()).await.map(drop)
    })
}

pub fn unstake(args: &Args, output: Output) -> anyhow::Result<()> {
    args.transfer(output, async |party| {
        let min_stake = patiently(party.client(), party.client().overview()).await?.terms.min_stake;
        // Stake that is only held for late refunds keeps nobody bonded.
        let account = patiently(party.client(), party.client().account(party.key())).await?;
        let is_at_risk = account.is_some_and(|it| it.funds.locked > it.held_for_refunds);
        let min_stake = if is_at_risk { min_stake } else { Credits::ZERO };
        let amount = |funds| {
            args.amount(withdrawable(funds, min_stake)).with_context(|| {
                format!(
                    "a party with stake at risk must keep it, and at least {min_stake} credits in all"
                )
            })
        };
        raise(party, Total::Unstaked, amount, |_| UNKNOWN.into()).await.map(drop)
    })
}

/// A party with anything at risk must stay bonded.
pub(super) fn withdrawable(Funds { stake, locked, .. }: Funds, min_stake: Credits) -> Credits {
    let kept = if locked > Credits::ZERO { min_stake.max(locked) - locked } else { Credits::ZERO };
    stake - kept.min(stake)
}

impl Args {
    fn transfer(
        &self,
        output: Output,
        transaction: impl AsyncFnOnce(&Party) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let identity = read_key(&self.key)?;
        self.place.visit_as(Some(identity.clone()), async |client| {
            let party = client.party(identity);
            patiently(client, client.account(party.key())).await?.with_context(|| {
                format!("{} has no account; ask the operator to issue credits to it", party.key())
            })?;
            transaction(&party).await?;
            balance::show(client, party.key(), output).await.context(MOVED)
        })
    }

    fn amount(&self, most: Credits) -> anyhow::Result<Credits> {
        let amount = self.credits.map_or(most, Credits);
        ensure!(amount <= most, "only {most} credits can be moved");
        Ok(amount)
    }
}
