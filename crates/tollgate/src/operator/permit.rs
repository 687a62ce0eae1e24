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

    /// Put it out of its seats, keep it out, and end the reading that a permit gave it. Its audits are drawn again. Its bonds go back, unless it loses an
    /// audit's game that is still open
    #[arg(long)]
    deny: bool,
}

#[derive(serde::Serialize)]
struct Report {
    to: PartyKey,
    granted: bool,
    /// Whether it may read every answer.
    reads: bool,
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
    let reads = patiently(operator.client(), operator.client().access(to)).await?.reads_all();
    output.print(&Report { to, granted: !deny, reads })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match (self.granted, self.reads) {
            (true, true) => "may take seats, and read every answer",
            (true, false) => {
                "has a permit, but reads nothing until `tollgate operator admit` lets it"
            }
            (false, false) => "has no seat, may take none, and gets no new answers of others",
            (false, true) => {
                "has no seat, and may take none. It can still read every answer, as an admitted key or in a \
                 public market; see `tollgate operator admit --remove`"
            }
        };
        write!(f, "{} {what}.", self.to)
    }
}
