//! `tollgate stake` and `tollgate unstake`: between a party's balance and its stake.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use tollgate_client::Party;
use tollgate_protocol::{Credits, Funds};
use tollgate_wire::read_key;

use super::{Place, balance};
use crate::output::Output;
use crate::patience::patiently;

const UNKNOWN: &str = "it may have taken effect; see `tollgate balance` before you try again";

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
    args.transfer(output, async |party, funds| {
        let amount = args.amount(funds.balance).context("the balance is too small")?;
        Ok(patiently(party.stake(funds.total_staked + amount)).await.context(UNKNOWN)??)
    })
}

pub fn unstake(args: &Args, output: Output) -> anyhow::Result<()> {
    args.transfer(output, async |party, funds| {
        let min_stake = patiently(party.client().overview()).await?.terms.min_stake;
        let amount = args.amount(withdrawable(funds, min_stake)).with_context(|| {
            format!(
                "a party with stake at risk must keep it, and at least {min_stake} credits in all"
            )
        })?;
        Ok(patiently(party.unstake(funds.total_unstaked + amount)).await.context(UNKNOWN)??)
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
        act: impl AsyncFnOnce(&Party, Funds) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let identity = read_key(&self.key)?;
        self.place.visit_as(Some(identity.clone()), async |client| {
            let party = client.party(identity);
            let account = patiently(client.account(party.key())).await?.with_context(|| {
                format!("{} has no account; ask the operator to issue credits to it", party.key())
            })?;
            act(&party, account.funds).await?;
            balance::show(client, party.key(), output).await
        })
    }

    fn amount(&self, most: Credits) -> anyhow::Result<Credits> {
        let amount = self.credits.map_or(most, Credits);
        ensure!(amount <= most, "only {most} credits can be moved");
        Ok(amount)
    }
}
