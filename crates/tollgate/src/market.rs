//! `tollgate market`: what is for sale, and on which terms.

use std::fmt;

use serde::Serialize;
use tollgate_protocol::{AccountView, Credits, MILLION, Overview, PartyKey, Record, Root};

use crate::buy::Place;
use crate::output::{Output, span};
use crate::patience::patiently;

/// A person sees so many of each model's offers. JSON has them all.
const SHOWN_OFFERS: usize = 10;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
}

#[derive(Serialize)]
struct Report {
    models: Vec<Model>,
    terms: Terms,
}

#[derive(Serialize)]
struct Model {
    name: String,
    root: String,
    /// Null if the operator has recorded none.
    source: Option<String>,
    context: u32,
    retired: bool,
    /// How many auditors it has.
    seats: u32,
    /// The cheapest output comes first.
    offers: Vec<Offer>,
}

#[derive(Serialize)]
struct Offer {
    name: String,
    key: PartyKey,
    endpoint: String,
    prompt_price: Credits,
    output_price: Credits,
    cache_discount: u8,
    stake: Credits,
    paid: u64,
    overturned: u64,
}

/// The terms in force, under the names of the flags that set them.
#[derive(Serialize)]
pub struct Terms {
    min_stake: Credits,
    replay_price: Credits,
    collateral: u32,
    bond: Credits,
    audit_share: f64,
    challenge_window_ms: u64,
    allowance_ms: u64,
}

pub fn execute(Args { place }: &Args, output: Output) -> anyhow::Result<()> {
    place.visit(async |client| {
        let overview = patiently(client, client.overview()).await?;
        let reading = async {
            tokio::join!(client.editions(), client.charter(), client.staffing(), client.offers())
        };
        let (editions, charter, staffing, sellers) = patiently(client, reading).await?;
        let models = editions.into_iter().map(|manifest| {
            let root = manifest.root();
            let mut offers = Vec::from_iter(sellers.iter().filter_map(|it| Offer::of(it, root)));
            offers.sort_by_key(|it| (it.output_price, it.prompt_price, it.key));
            let source = charter.edition(&manifest.name).map(|it| it.source.clone());
            Model {
                root: root.to_string(),
                source: source.filter(|source| !source.is_empty()),
                context: manifest.context,
                retired: charter.closes_at(root).is_some() || manifest.former_name().is_some(),
                seats: staffing.iter().find(|it| it.model == root).map_or(0, |it| it.seats),
                offers,
                name: manifest.name,
            }
        });
        output.print(&Report { models: models.collect(), terms: Terms::of(&overview) })
    })
}

impl Offer {
    fn of(seller: &AccountView, model: Root) -> Option<Self> {
        let offer = seller.offer.as_ref().filter(|offer| offer.model == model)?;
        let Record { paid, overturned, .. } = seller.record;
        Some(Self {
            name: offer.name.clone(),
            key: seller.key,
            endpoint: offer.endpoint.clone(),
            prompt_price: offer.tariff.prompt_token,
            output_price: offer.tariff.output_token,
            cache_discount: offer.cache_discount,
            stake: seller.funds.stake + seller.funds.locked,
            paid,
            overturned,
        })
    }
}

impl Terms {
    pub fn of(Overview { terms, settings, .. }: &Overview) -> Self {
        Self {
            min_stake: terms.min_stake,
            replay_price: terms.replay_per_work_s,
            collateral: terms.collateral_multiple,
            bond: terms.bond,
            audit_share: f64::from(terms.audit_share_ppm) / f64::from(MILLION),
            challenge_window_ms: settings.challenge_window_ms,
            allowance_ms: settings.allowance_ms,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.models.is_empty() {
            writeln!(f, "The operator has registered no model yet.\n")?;
        }
        self.models.iter().try_for_each(|model| writeln!(f, "{model}"))?;
        self.terms.fmt(f)
    }
}

/// Others have written every text here, so each is escaped: it can neither drive a terminal nor forge a line.
impl fmt::Display for Model {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, context, seats, offers, .. } = self;
        let name = name.escape_debug();
        if self.retired {
            return writeln!(f, "{name} is retired.");
        }
        writeln!(f, "{name}: {context} tokens, {} offers, {seats} auditors", offers.len())?;
        match &self.source {
            Some(source) => writeln!(f, "  Files: {}", source.escape_debug())?,
            None => writeln!(f, "  Ask the operator for its files.")?,
        }
        if !offers.is_empty() {
            writeln!(f, "    prompt   output            stake     final  overturned  seller")?;
        }
        for Offer { name, key, prompt_price, output_price, stake, paid, overturned, .. } in
            offers.iter().take(SHOWN_OFFERS)
        {
            write!(f, "  {:>8} {:>8} {:>16}", prompt_price.0, output_price.0, stake.0)?;
            writeln!(f, " {paid:>9} {overturned:>11}  {key:.12} {}", name.escape_debug())?;
        }
        match offers.len().saturating_sub(SHOWN_OFFERS) {
            0 => Ok(()),
            more => writeln!(f, "  --json lists {more} more, which are no cheaper."),
        }
    }
}

impl fmt::Display for Terms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { min_stake, replay_price, collateral, bond, audit_share, .. } = self;
        writeln!(f, "Least stake       {min_stake} credits")?;
        writeln!(f, "Replay price      {replay_price} credits a second, at floor speed")?;
        writeln!(f, "Collateral        {collateral} times the price, and challengers' costs")?;
        writeln!(f, "Challenge bond    {bond} credits, and as much as the fees")?;
        writeln!(f, "Audit share       {audit_share}")?;
        writeln!(f, "Challenge window  {}", span(self.challenge_window_ms))?;
        write!(f, "Allowance         {}", span(self.allowance_ms))
    }
}
