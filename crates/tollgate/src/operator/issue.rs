//! Issues credits.

use std::fmt;

use anyhow::Context;
use tollgate_protocol::{Credits, PartyKey, Total};

use super::Office;
use crate::output::Output;
use crate::patience::patiently;
use crate::raise::raise;

const ISSUED: &str = "the credits have been issued, so do not repeat this; only the report failed";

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
    super::check_typing(to)?;
    let operator = office.party()?;
    if let Some(total) = total {
        let unknown =
            format!("the credits may have been issued; to be sure, repeat with --total {total}");
        patiently(operator.client(), operator.issue(to, Credits(total)))
            .await
            .context(unknown)??;
    } else {
        let unknown = |total| {
            format!(
                "the credits may have been issued, so do not repeat --add; if nothing else has \
                 been issued to this key meanwhile, repeat with --total {total}"
            )
        };
        let amount = Credits(add.unwrap_or_default());
        raise(&operator, Total::Issued(to), |_| Ok(amount), unknown).await?;
    }
    let account =
        patiently(operator.client(), operator.client().account(to)).await.context(ISSUED)?;
    let funds = account.map(|account| account.funds).unwrap_or_default();
    output
        .print(&Report { to, total_issued: funds.total_issued, balance: funds.balance })
        .context(ISSUED)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { to, total_issued, balance } = self;
        write!(f, "{to} has been issued {total_issued} credits in all; its balance is {balance}.")
    }
}
