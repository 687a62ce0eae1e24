//! `tollgate balance`: a party's credits.

use std::fmt;
use std::path::PathBuf;

use serde::Serialize;
use tollgate_client::Client;
use tollgate_protocol::{Credits, Funds, PartyKey};

use super::Place;
use crate::output::Output;
use crate::patience::patiently;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// Whose, by public key [default: the local user's]
    party: Option<PartyKey>,
    /// Whose, by key file
    #[arg(long, value_name = "FILE", conflicts_with = "party")]
    key: Option<PathBuf>,
}

#[derive(Serialize)]
struct Report {
    party: PartyKey,
    balance: Credits,
    escrowed: Credits,
    stake: Credits,
    locked: Credits,
    /// Only for a key that has sold.
    #[serde(skip_serializing_if = "Option::is_none")]
    sales: Option<Sales>,
}

#[derive(Serialize)]
struct Sales {
    paid: u64,
    pending: u64,
    overturned: u64,
    net_revenue: i128,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    args.place.visit(async |client| {
        let party = match args.party {
            Some(party) => party,
            None => args.place.identity(args.key)?.key(),
        };
        show(client, party, output).await
    })
}

pub async fn show(client: &Client, party: PartyKey, output: Output) -> anyhow::Result<()> {
    let account = patiently(client, client.account(party)).await?;
    let sales = account.as_ref().filter(|it| it.record.claimed > 0).map(|it| Sales {
        paid: it.record.paid,
        pending: it.obligations.iter().map(|on| on.answers).sum(),
        overturned: it.record.overturned,
        net_revenue: it.funds.net_revenue(),
    });
    let funds = account.map(|account| account.funds);
    let Funds { balance, escrowed, stake, locked, .. } = funds.unwrap_or_default();
    output.print(&Report { party, balance, escrowed, stake, locked, sales })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.party)?;
        let lines = [
            (self.escrowed, "in escrow for pending answers"),
            (self.stake, "staked and free"),
            (self.locked, "staked and at risk"),
        ];
        write!(f, "\n{:>15} credits to spend", self.balance.0)?;
        let mut lines = lines.iter().filter(|(credits, _)| *credits > Credits::ZERO);
        lines.try_for_each(|(credits, what)| write!(f, "\n{:>15} {what}", credits.0))?;
        let Some(Sales { paid, pending, overturned, net_revenue }) = self.sales else {
            return Ok(());
        };
        write!(f, "\n{net_revenue:>15} net revenue, from {paid} final answers")?;
        write!(f, " ({pending} more are pending, and {overturned} overturned)")
    }
}
