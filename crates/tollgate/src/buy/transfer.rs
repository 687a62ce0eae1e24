//! `tollgate transfer`: from a party's balance to another's.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use serde::Serialize;
use tollgate_client::Client;
use tollgate_protocol::{Credits, LogTime, PartyKey, Payment, Reference, Refusal, Transaction};
use tollgate_wire::read_key;

use super::Place;
use crate::output::Output;
use crate::patience::patiently;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("amount").required(true).args(["credits", "all"]))]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// The sender's key file
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// How many credits to move
    credits: Option<u64>,
    /// Move as many as can be
    #[arg(long, conflicts_with = "reference")]
    all: bool,
    /// The public key that gets them, which must have an account
    #[arg(long, value_name = "KEY")]
    to: PartyKey,
    /// Your name for this transfer. Only one is ever made under it, so the command is safe to repeat [default: random]
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: Option<String>,
}

#[derive(Serialize)]
struct Report {
    to: PartyKey,
    credits: Credits,
    reference: String,
    /// Whether the judge had made this transfer already.
    repeated: bool,
}

/// Refuses an empty reference. A script's unset variable would make every payment a repeat of the first.
pub fn parse_reference(text: &str) -> Result<String, &'static str> {
    Some(text.trim().to_owned()).filter(|text| !text.is_empty()).ok_or("it is empty")
}

/// When a payment that is sent now is to expire.
pub async fn expiry(client: &Client) -> anyhow::Result<LogTime> {
    Ok(patiently(client, client.overview()).await?.now.after(Payment::LIFETIME_MS))
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    let Args { place, key, credits, to, reference, .. } = args;
    let identity = read_key(&key)?;
    let is_named = reference.is_some();
    let reference = reference.unwrap_or_else(|| hex::encode(tollgate_wire::random::<12>()));
    place.visit_as(Some(identity.clone()), async |client| {
        let party = client.party(identity);
        let account = patiently(client, client.account(party.key())).await?;
        let account = account.with_context(|| format!("{} has no account", party.key()))?;
        let amount = credits.map_or(account.transferable(), Credits);
        ensure!(amount > Credits::ZERO || credits.is_some(), "no credits are free to move");
        let expires_at = expiry(client).await?;
        let payment = Payment { to, amount, reference: Reference::of(&reference), expires_at };
        let unknown = format!(
            "it may have taken effect; to be sure, transfer {amount} with --reference {reference}"
        );
        let outcome = patiently(client, party.transact(Transaction::Transfer(payment))).await;
        let repeated = match outcome.context(unknown.clone())? {
            Err(Refusal::Repeated) => is_named,
            // A copy that was held up on its way may find the credits there.
            Err(refusal) if client.stats().batches > 1 => return Err(refusal).context(unknown),
            outcome => outcome.map(|_| false)?,
        };
        let report = Report { to, credits: amount, reference: reference.clone(), repeated };
        output.print(&report).context(unknown)
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { to, credits, reference, repeated } = self;
        let when = if *repeated { "had already" } else { "have" };
        write!(f, "{credits} credits {when} gone to {to}, under the reference {reference}.")
    }
}
