//! Appoints, revokes and lists issuers.

use std::fmt;

use anyhow::ensure;
use serde::Serialize;
use tollgate_protocol::{Credits, Decision, PartyKey};

use super::audits::confirm;
use super::{Office, removals};
use crate::output::Output;
use crate::patience::patiently;

/// List the keys that may issue credits and do nothing else; with a KEY, appoint or revoke it first
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").args(["cap", "revoke"]).requires("key"))]
pub struct Args {
    /// The issuer's public key
    #[arg(requires = "change")]
    key: Option<PartyKey>,

    /// The most that it may ever issue, counting what it has issued so far
    #[arg(long, value_name = "CREDITS")]
    cap: Option<u64>,

    /// Let it issue nothing more
    #[arg(long)]
    revoke: bool,
}

#[derive(Serialize)]
struct Report {
    issuers: Vec<Issuer>,
}

#[derive(Serialize)]
struct Issuer {
    key: PartyKey,
    cap: Credits,
    issued: Credits,
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let operator = office.party()?;
    let client = operator.client();
    if let Some(key) = args.key {
        super::check_typing(key)?;
        ensure!(key != operator.key(), "the operator's own key has no cap; make another");
        // A mistyped revocation would leave the real key its power.
        let is_known = patiently(client, client.charter()).await?.issuer(key).is_some();
        ensure!(is_known || !args.revoke, "{key} is no issuer; `operator issuer` lists them");
        let cap = Credits(args.cap.unwrap_or_default());
        confirm(patiently(client, operator.decide(Decision::Appoint { key, cap })).await?)?;
    }
    let charter = patiently(client, client.charter()).await?;
    if let Some(key) = args.key {
        removals::note_issuer(office, &charter, key);
    }
    let issuers = charter.issuers.into_iter();
    let issuers = issuers.map(|it| Issuer { key: it.key, cap: it.cap, issued: it.issued });
    output.print(&Report { issuers: issuers.collect() })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "The operator may issue without a cap.")?;
        self.issuers.iter().try_for_each(|Issuer { key, cap, issued }| match *cap {
            Credits::ZERO => write!(f, "\n{key} is revoked, and had issued {issued}."),
            _ => write!(f, "\n{key} has issued {issued} of {cap}."),
        })
    }
}
