//! Decides who may read every answer's tokens.

use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tollgate_protocol::PartyKey;
use tollgate_wire::Founding;

use super::audits::confirm;
use super::{Office, removals};
use crate::output::Output;
use crate::patience::patiently;

/// Let a watcher read every prompt and answer, or stop it
#[derive(clap::Args)]
pub struct Args {
    /// The reader's public key
    #[arg(value_name = "KEY")]
    to: PartyKey,

    /// Stop it from reading, and have it leave its seats. It can still finish the games and audits that it has
    #[arg(long)]
    remove: bool,
}

#[derive(serde::Serialize)]
struct Report {
    to: PartyKey,
    admitted: bool,
}

pub async fn execute(
    Args { to, remove }: Args,
    office: &Office,
    output: Output,
) -> anyhow::Result<()> {
    let operator = office.party()?;
    let client = operator.client();
    let access = patiently(client, client.access(to)).await?;
    ensure!(
        !(remove && access.is_public),
        "this market is public, so anyone reads; `operator permit --deny` bars a key from seats"
    );
    super::check_reader(client, to, remove).await?;
    removals::repeat_undone(office).await?;
    confirm(patiently(client, operator.admit(to, !remove)).await?)?;
    removals::note(office, &operator, to, remove.then_some(removals::Right::Reading)).await;
    output.print(&Report { to, admitted: !remove })
}

/// The empty file that `init --public` leaves. The judge keeps the decision, and does not exist yet.
pub fn public_marker(dir: &Path) -> PathBuf {
    dir.join("public-market")
}

/// Tells the judge of `init --public`, if that made this directory and the operator's key is here.
pub async fn make_public_if_asked(office: &Office) -> anyhow::Result<()> {
    if !public_marker(&office.dir).exists() || !Founding::operator_path(&office.dir).exists() {
        return Ok(());
    }
    let operator = office.party()?;
    let outcome = patiently(operator.client(), operator.make_public()).await?;
    outcome.context("cannot make the market public")
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = if self.admitted { "every answer" } else { "no new answers of others" };
        write!(f, "{} may read {what}.", self.to)
    }
}
