//! Shows and changes what claims and challenges cost.

use anyhow::ensure;
use tollgate_protocol::{AccountView, Credits, Economics, GameParams, Lengths, Manifest, Overview};
use tollgate_rules::{Quote, least_tariff};

use super::Office;
use super::audits::confirm;
use crate::market::Terms;
use crate::output::Output;
use crate::patience::patiently;

/// A seller that cannot back a prompt and an output of this length has all but stopped selling.
const SHORT_TOKENS: u32 = 256;

/// Show the terms; with a flag, change them first. An answer keeps the terms of its claim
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
    let Overview { terms: old, settings, .. } = patiently(client, client.overview()).await?;
    let new = args.applied_to(old);
    if new != old && !args.delist {
        let models = patiently(client, client.models()).await?;
        let sellers = patiently(client, client.offers()).await?;
        let is_lost = |seller: &&AccountView| {
            let [before, after] = [old, new].map(|it| standing(seller, &settings, it, &models));
            // Fees count toward the least stake, so one that seems to lack that may be listed all the same.
            let is_further_short = !before[0]
                && !after[0]
                && (new.min_stake > old.min_stake || new.replay_per_work_s > old.replay_per_work_s);
            is_further_short
                || before.into_iter().zip(after).any(|(before, after)| before && !after)
        };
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

/// Whether the `seller` is listed under these `terms`, and whether it then backs the shortest answer and a short one.
fn standing(
    seller: &AccountView,
    settings: &GameParams,
    terms: Economics,
    models: &[Manifest],
) -> [bool; 3] {
    let Some((offer, manifest)) = (seller.offer.as_ref())
        .and_then(|offer| Some((offer, models.iter().find(|it| it.root() == offer.model)?)))
    else {
        return [false; 3];
    };
    let stake = seller.funds.stake + seller.funds.locked;
    let is_listed = stake >= terms.min_stake
        && offer.tariff.covers(least_tariff(terms, manifest, seller.speed));
    let backs = |tokens: u32| {
        let tokens = tokens.min(manifest.context / 2);
        let lengths = Lengths::plain(tokens, tokens);
        let quote = Quote::new(settings, terms, manifest, lengths, seller.speed);
        is_listed && stake >= quote.collateral(offer.tariff.price(lengths))
    };
    [is_listed, backs(1), backs(SHORT_TOKENS)]
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn a_listed_seller_counts_though_its_stake_backs_only_very_short_answers() {
    use tollgate_protocol::{Offer, PartyKey, Tariff};

    let manifest = tollgate_player::outline(&tollgate_model::Shape::TINY, "tiny").unwrap();
    let client = crate::far_judge::FarJudge::connect(std::time::Duration::from_millis(1));
    let mut seller = client.account(PartyKey([0; 32])).await.unwrap();
    let tariff = Tariff { prompt_token: Credits(10), output_token: Credits(10) };
    let (name, endpoint) = Default::default();
    seller.offer =
        Some(Offer { name, endpoint, model: manifest.root(), tariff, cache_discount: 0 });
    (seller.funds.stake, seller.funds.locked) = (Credits(400_000), Credits::ZERO);
    let under = |min_stake| {
        let terms = Economics { min_stake: Credits(min_stake), ..Economics::default() };
        standing(&seller, &GameParams::default(), terms, std::slice::from_ref(&manifest))
    };
    assert_eq!([under(100_000), under(1_000_000)], [[true, true, false], [false; 3]]);
}
