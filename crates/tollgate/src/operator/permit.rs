//! Decides who may hold seats.

use std::fmt;

use tollgate_protocol::PartyKey;

use super::audits::confirm;
use super::{Office, removals};
use crate::output::Output;
use crate::patience::patiently;

/// Let a watcher take seats for audits beyond the ration, and so read every answer; or bar it from seats
#[derive(clap::Args)]
pub struct Args {
    /// The watcher's public key
    #[arg(value_name = "KEY")]
    to: PartyKey,

    /// Put it out of its seats and keep it out. Its audits are drawn again. Its bonds go back, unless it loses an
    /// audit's game that is still open
    #[arg(long)]
    deny: bool,
}

#[derive(serde::Serialize)]
struct Report {
    to: PartyKey,
    granted: bool,
}

pub async fn execute(
    Args { to, deny }: Args,
    office: &Office,
    output: Output,
) -> anyhow::Result<()> {
    let operator = office.party()?;
    super::check_reader(operator.client(), to, deny).await?;
    removals::repeat_undone(office).await?;
    confirm(patiently(operator.client(), operator.permit(to, !deny)).await?)?;
    removals::note(office, &operator, to, deny.then_some(removals::Right::Seats)).await;
    output.print(&Report { to, granted: !deny })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = if self.granted {
            "may take seats, and read every answer"
        } else {
            "has no seat, and may take none"
        };
        write!(f, "{} {what}.", self.to)
    }
}
