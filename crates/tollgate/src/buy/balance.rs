//! `tollgate balance`: a party's credits, or a fleet's.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;

use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tollgate_client::Client;
use tollgate_protocol::{Credits, Funds, PartyKey};

use super::Place;
use crate::output::Output;
use crate::patience::patiently;

const READS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    /// Whose, by public key. Several are summed [default: the local user's]
    party: Vec<PartyKey>,
    /// Whose, by key file. Repeat it for several
    #[arg(long, value_name = "FILE")]
    key: Vec<PathBuf>,
}

#[derive(Default, Serialize)]
struct Report {
    /// None in a sum.
    #[serde(skip_serializing_if = "Option::is_none")]
    party: Option<PartyKey>,
    balance: Credits,
    escrowed: Credits,
    stake: Credits,
    locked: Credits,
    /// Only for a key that has sold.
    #[serde(skip_serializing_if = "Option::is_none")]
    sales: Option<Sales>,
    /// What a sum is of.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    parties: Vec<Report>,
}

#[derive(Default, Serialize)]
struct Sales {
    paid: u64,
    pending: u64,
    overturned: u64,
    net_revenue: i128,
}

pub fn execute(args: Args, output: Output) -> anyhow::Result<()> {
    args.place.visit(async |client| {
        let mut parties = BTreeSet::from_iter(args.party);
        for file in args.key {
            parties.insert(args.place.identity(Some(file))?.key());
        }
        if parties.is_empty() {
            parties.insert(args.place.identity(None)?.key());
        }
        let reports = stream::iter(parties).map(|party| Report::of(client, party));
        let mut reports: Vec<_> = reports.buffered(READS_AT_ONCE).try_collect().await?;
        output.print(&if reports.len() == 1 { reports.remove(0) } else { Report::sum(reports) })
    })
}

pub async fn show(client: &Client, party: PartyKey, output: Output) -> anyhow::Result<()> {
    output.print(&Report::of(client, party).await?)
}

impl Report {
    async fn of(client: &Client, party: PartyKey) -> anyhow::Result<Self> {
        let account = patiently(client, client.account(party)).await?;
        let sales = account.as_ref().filter(|it| it.record.claimed > 0).map(|it| Sales {
            paid: it.record.paid,
            pending: it.obligations.iter().map(|on| on.answers).sum(),
            overturned: it.record.overturned,
            net_revenue: it.net_revenue(),
        });
        let funds = account.map(|account| account.funds);
        let Funds { balance, escrowed, stake, locked, .. } = funds.unwrap_or_default();
        Ok(Self { party: Some(party), balance, escrowed, stake, locked, sales, parties: vec![] })
    }

    fn sum(parties: Vec<Self>) -> Self {
        let mut sum = Self::default();
        for part in &parties {
            sum.balance += part.balance;
            sum.escrowed += part.escrowed;
            sum.stake += part.stake;
            sum.locked += part.locked;
            if let Some(Sales { paid, pending, overturned, net_revenue }) = part.sales {
                let sales = sum.sales.get_or_insert_default();
                sales.paid += paid;
                sales.pending += pending;
                sales.overturned += overturned;
                sales.net_revenue += net_revenue;
            }
        }
        Self { parties, ..sum }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.parties.iter().try_for_each(|part| writeln!(f, "{part}"))?;
        match self.party {
            Some(party) => write!(f, "{party}")?,
            None => write!(f, "All {} keys", self.parties.len())?,
        }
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
