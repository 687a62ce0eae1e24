//! Issues credits.

use std::fmt;

use tollgate_protocol::{Credits, PartyKey};

use super::Office;
use crate::output::Output;
use crate::patience::patiently;

/// Give a party credits, opening its account if need be
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("amount").required(true).args(["add", "total"]))]
pub struct Args {
    /// The party's public key
    #[arg(value_name = "KEY")]
    to: PartyKey,

    /// Issue this many more
    #[arg(long, value_name = "CREDITS")]
    add: Option<u64>,

    /// Bring all that it has ever been issued up to this; safe to repeat
    #[arg(long, value_name = "CREDITS")]
    total: Option<u64>,
}

#[derive(serde::Serialize)]
struct Report {
    to: PartyKey,
    total_issued: Credits,
    balance: Credits,
}

pub async fn execute(
    Args { to, add, total }: Args,
    office: &Office,
    output: Output,
) -> anyhow::Result<()> {
    let operator = office.party()?;
    let funds = async || {
        let account = patiently(operator.client().account(to)).await?;
        anyhow::Ok(account.map(|account| account.funds).unwrap_or_default())
    };
    let total = match total {
        Some(total) => Credits(total),
        None => funds().await?.total_issued + Credits(add.unwrap_or_default()),
    };
    let unknown =
        format!("the credits may have been issued; to be sure, repeat with --total {total}");
    patiently(operator.issue(to, total)).await.map_err(|error| error.context(unknown))??;
    let funds = funds().await?;
    output.print(&Report { to, total_issued: funds.total_issued, balance: funds.balance })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { to, total_issued, balance } = self;
        write!(
            f,
            "{to:.16} has been issued {total_issued} credits in all; its balance is {balance}."
        )
    }
}
