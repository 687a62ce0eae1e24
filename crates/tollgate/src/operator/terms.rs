//! Shows and changes what claims and challenges cost.

use anyhow::ensure;
use tollgate_protocol::{AccountView, Credits, Economics, Lengths, Manifest, Overview};
use tollgate_rules::least_tariff;

use super::Office;
use super::audits::confirm;
use crate::market::Terms;
use crate::output::Output;
use crate::patience::patiently;

/// A seller that cannot back a prompt and an output of this length has all but stopped selling.
const SHORT_TOKENS: u32 = 256;

/// Show the terms; with a flag, change them first. What is locked keeps its old terms
#[derive(clap::Args)]
pub struct Args {
    /// The stake that a party needs in order to sell or to challenge
    #[arg(long, value_name = "CREDITS", value_parser = clap::value_parser!(u64).range(1..))]
    min_stake: Option<u64>,

    /// The price of a replay, for each second that it takes at its model's floor speed. No tariff may be lower
    #[arg(long, value_name = "CREDITS", value_parser = clap::value_parser!(u64).range(1..))]
    replay_price: Option<u64>,

    /// What a claim stands to lose, as a multiple of its price
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    collateral: Option<u32>,

    /// What a challenge stands to lose, on top of as much as its fees
    #[arg(long, value_name = "CREDITS", value_parser = clap::value_parser!(u64).range(1..))]
    bond: Option<u64>,

    /// Change them even if that takes sellers' offers off the list
    #[arg(long)]
    delist: bool,
}

impl Args {
    fn applied_to(&self, old: Economics) -> Economics {
        Economics {
            min_stake: self.min_stake.map_or(old.min_stake, Credits),
            replay_per_work_s: self.replay_price.map_or(old.replay_per_work_s, Credits),
            collateral_multiple: self.collateral.unwrap_or(old.collateral_multiple),
            bond: self.bond.map_or(old.bond, Credits),
            ..old
        }
    }
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let operator = office.party()?;
    let client = operator.client();
    let Overview { terms: old, .. } = patiently(client, client.overview()).await?;
    let new = args.applied_to(old);
    if new != old && !args.delist {
        let models = patiently(client, client.models()).await?;
        let sellers = patiently(client, client.offers()).await?;
        let is_lost = |it: &&AccountView| fits(it, old, &models) && !fits(it, new, &models);
        let lost = sellers.iter().filter(is_lost).count();
        ensure!(
            lost == 0,
            "{lost} of {} sellers have too little stake or too low a price for these terms; warn \
             them, and then add --delist",
            sellers.len()
        );
    }
    confirm(patiently(client, operator.amend(|terms| args.applied_to(terms))).await?)?;
    output.print(&Terms::of(&patiently(client, client.overview()).await?))
}

fn fits(seller: &AccountView, terms: Economics, models: &[Manifest]) -> bool {
    let stake = seller.funds.stake + seller.funds.locked;
    let can_sell = seller.offer.as_ref().is_some_and(|offer| {
        let mut sold = models.iter().filter(|manifest| manifest.root() == offer.model);
        let least_collateral = offer
            .tariff
            .price(Lengths::plain(SHORT_TOKENS, SHORT_TOKENS))
            .times(terms.collateral_multiple.into());
        stake >= least_collateral
            && sold.all(|manifest| offer.tariff.covers(least_tariff(terms, manifest, seller.speed)))
    });
    can_sell && stake >= terms.min_stake
}
