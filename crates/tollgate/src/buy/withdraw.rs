//! `tollgate transfer` and `tollgate redeem`: out of a party's balance, once under a reference.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, anyhow, ensure};
use serde::Serialize;
use tollgate_client::{PaymentOutcome, Unconfirmed};
use tollgate_protocol::{
    Credits, Expiry, Fund, PartyKey, Payment, Redemption, Reference, Refusal, Transaction,
};
use tollgate_wire::read_key;

use super::Place;
use crate::output::Output;
use crate::patience::patiently;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("amount").required(true).args(["credits", "all"]))]
struct Withdrawal {
    #[command(flatten)]
    place: Place,
    /// The party's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// How many credits
    credits: Option<u64>,
    /// As many as are free
    #[arg(long, conflicts_with = "reference")]
    all: bool,
    /// Your name for this payment. Only one is ever made under it, so the command is safe to repeat [default: random]
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: Option<String>,
}

#[derive(clap::Args)]
pub struct TransferArgs {
    #[command(flatten)]
    withdrawal: Withdrawal,
    /// The public key that gets them, which must have an account
    #[arg(long, value_name = "KEY")]
    to: PartyKey,
}

#[derive(clap::Args)]
pub struct RedeemArgs {
    #[command(flatten)]
    withdrawal: Withdrawal,
    /// Where the operator is to pay, in the form that it asks for. Anyone can read this
    #[arg(long, value_name = "TEXT")]
    memo: String,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    destination: Destination,
    credits: Credits,
    reference: String,
    /// Whether the judge had made this payment already.
    repeated: bool,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Destination {
    Party { to: PartyKey },
    Operator { id: String },
}

/// Refuses an empty reference. A script's unset variable would make every payment a repeat of the first.
pub fn parse_reference(text: &str) -> Result<String, &'static str> {
    Some(text.trim().to_owned()).filter(|text| !text.is_empty()).ok_or("it is empty")
}

/// Whether the payment had been made already. If it may yet be made, the error ends with that `advice`.
pub fn confirmed(outcome: PaymentOutcome, advice: &str) -> anyhow::Result<bool> {
    outcome.map_err(|why| match why {
        Unconfirmed::Refused(refusal @ Refusal::Unfunded { fund: Fund::Cap, .. }) => {
            anyhow!("{refusal}, with `tollgate operator issuer KEY --cap CREDITS`")
        }
        Unconfirmed::Refused(refusal) => refusal.into(),
        Unconfirmed::Unknown(refusal) => {
            anyhow!("{refusal}; but log time stands still, so {advice}")
        }
    })
}

pub fn transfer(args: TransferArgs, output: Output) -> anyhow::Result<()> {
    args.withdrawal.make(Purpose::Transfer(args.to), output)
}

pub fn redeem(args: RedeemArgs, output: Output) -> anyhow::Result<()> {
    args.withdrawal.make(Purpose::Redemption(args.memo), output)
}

enum Purpose {
    /// To this party.
    Transfer(PartyKey),
    /// With this memo.
    Redemption(String),
}

impl Withdrawal {
    fn make(self, purpose: Purpose, output: Output) -> anyhow::Result<()> {
        let Self { place, key, credits, reference, .. } = self;
        let identity = read_key(&key)?;
        let is_named = reference.is_some();
        let name = reference.unwrap_or_else(|| hex::encode(tollgate_wire::random::<12>()));
        let reference = Reference::of(&name);
        place.visit_as(Some(identity.clone()), async |client| {
            let party = client.party(identity);
            let account = patiently(client, client.account(party.key())).await?;
            let account = account.with_context(|| format!("{} has no account", party.key()))?;
            let amount = credits.map_or(account.funds.balance, Credits);
            ensure!(amount > Credits::ZERO || credits.is_some(), "no credits are free to move");
            let redemption = |memo: &str| Redemption { amount, reference, memo: memo.to_owned() };
            let sign = |(): &(), expiry: Expiry| match &purpose {
                &Purpose::Transfer(to) => {
                    Transaction::Transfer(Payment { to, amount, reference, expiry })
                }
                Purpose::Redemption(memo) => {
                    Transaction::Redeem { redemption: redemption(memo).into(), expiry }
                }
            };
            let unknown = format!(
                "it may have taken effect; to be sure, repeat with {amount} --reference {name}"
            );
            let outcomes = patiently(client, party.pay(&[()], sign)).await;
            let repeated =
                confirmed(outcomes.context(unknown.clone())?.remove(0), &unknown)? && is_named;
            let destination = match &purpose {
                &Purpose::Transfer(to) => Destination::Party { to },
                Purpose::Redemption(memo) => {
                    Destination::Operator { id: redemption(memo).id(party.key()).to_string() }
                }
            };
            let report = Report { destination, credits: amount, reference: name, repeated };
            output.print(&report).context(unknown)
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { destination, credits, reference, repeated } = self;
        write!(f, "{credits} credits {} ", if *repeated { "had already" } else { "have" })?;
        match destination {
            Destination::Party { to } => write!(f, "gone to {to}")?,
            Destination::Operator { id } => write!(f, "been redeemed as {id}")?,
        }
        write!(f, ", under the reference {reference}.")
    }
}
