//! Lets a new history trade, once the operator has said who may read and issue in it.
//!
//! The operator's directory knows only of the removals that it has made or seen. So whoever is left after those have
//! been repeated is listed, and only the operator's word lets them act again.

use std::fmt;

use anyhow::ensure;
use serde::Serialize;
use tollgate_protocol::{Credits, Decision, PartyKey};

use super::audits::confirm;
use super::{Office, redemptions, removals};
use crate::output::Output;
use crate::patience::patiently;

/// Who may read and issue.
#[derive(Default, Serialize)]
pub struct Rights {
    /// Whether the history still waits for the operator to confirm these.
    pub closed: bool,
    readers: Vec<PartyKey>,
    issuers: Vec<PartyKey>,
}

/// Let the market trade again after a restore, a salvage or a vouch that accepted a loss
///
/// Removals and revocations that this directory knows of are made again first, and the redemptions that
/// you have listed are burned again. Any other key reads and issues as it did at the point that the judge
/// went back to. Without --confirm, this lists those keys and leaves the market closed.
#[derive(clap::Args)]
pub struct Args {
    /// The listed keys may read and issue
    #[arg(long)]
    confirm: bool,
}

pub async fn execute(args: &Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let rights = reopen(office, args.confirm).await?;
    output.print(&rights)?;
    ensure!(!rights.closed, "the market is still closed");
    Ok(())
}

/// Repeats what has been undone, and reopens a closed history if it `is_confirmed` or nobody is left to confirm.
pub async fn reopen(office: &Office, is_confirmed: bool) -> anyhow::Result<Rights> {
    let operator = office.party()?;
    let client = operator.client();
    let began = patiently(client, client.charter()).await?;
    removals::repeat_undone(office).await?;
    if began.is_closed {
        redemptions::burn_again(office, &operator).await?;
    }
    let is_public = patiently(client, client.access(operator.key())).await?.is_public;
    let readers = patiently(client, client.readers()).await?.into_iter();
    let readers = readers.filter(|it| it.admission.is_admitted && !is_public);
    let issuers = patiently(client, client.charter()).await?.issuers.into_iter();
    let issuers = issuers.filter(|it| it.left() > Credits::ZERO);
    let readers = Vec::from_iter(readers.map(|it| it.key));
    let issuers = Vec::from_iter(issuers.map(|it| it.key));
    let may_open = is_confirmed || readers.is_empty() && issuers.is_empty();
    if began.is_closed && may_open {
        confirm(
            patiently(client, operator.decide(Decision::Reopen { epoch: began.epoch })).await?,
        )?;
    }
    Ok(Rights { closed: began.is_closed && !may_open, readers, issuers })
}

/// The same for a command that has just begun an epoch. That is done, so a failure is only a warning.
pub async fn reopen_or_warn(office: &Office) {
    match reopen(office, false).await {
        Ok(rights) if rights.closed => eprintln!("{rights}"),
        Ok(_) => {}
        Err(why) => eprintln!(
            "warning: the market may still be closed ({why:#}); run `tollgate operator reopen`"
        ),
    }
}

impl fmt::Display for Rights {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.readers.iter().try_for_each(|key| writeln!(f, "reader  {key}"))?;
        self.issuers.iter().try_for_each(|key| writeln!(f, "issuer  {key}"))?;
        f.write_str(match self.closed {
            true => {
                "The market is closed until you confirm that these keys may read and issue. Take out any that \
                 should not, with `operator admit --remove` and `operator issuer --revoke`. Then run `tollgate \
                 operator reopen --confirm`."
            }
            false => "The market is open.",
        })
    }
}
