//! Has the judge forget old games and proofs.

use std::fmt;

use anyhow::Context;
use tollgate_client::Client;
use tollgate_protocol::{AnswerNo, AnswerRef, Overview, Refusal, Transaction};

use super::Office;
use crate::output::Output;
use crate::patience::patiently;

/// Have the judge forget the games and step proofs of settled answers. Mirrors keep theirs
///
/// Every answer's id, root and verdict stay for good. This cannot be undone, so see first that a mirror
/// has the games.
#[derive(clap::Args)]
pub struct Args {
    /// Prune answers whose challenge window closed at least this long ago, in log time
    #[arg(long, value_name = "DURATION")]
    older_than: humantime::Duration,
}

#[derive(serde::Serialize)]
struct Report {
    /// How many answers this command has pruned.
    pruned: u64,
    pruned_before: AnswerNo,
    /// An answer that is old enough, but still has a game or an audit open.
    held_up_by: Option<AnswerNo>,
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let operator = office.party()?;
    let overview = patiently(operator.client(), operator.client().overview()).await?;
    let age_ms = args.older_than.as_millis().try_into().unwrap_or(u64::MAX);
    let first_young = first_young(operator.client(), &overview, age_ms).await?;
    let before = first_young.min(overview.prunable_before);
    match patiently(operator.client(), operator.transact(Transaction::Prune { before })).await? {
        Ok(_) | Err(Refusal::Repeated) => {}
        Err(refusal) => return Err(refusal.into()),
    }
    output.print(&Report {
        pruned: before.0 - overview.pruned_before.0,
        pruned_before: before,
        held_up_by: (before < first_young).then_some(before),
    })
}

/// The first answer that is neither pruned nor `age_ms` past its window. Windows close in log order.
async fn first_young(
    client: &Client,
    overview: &Overview,
    age_ms: u64,
) -> anyhow::Result<AnswerNo> {
    let mut unknown = overview.pruned_before.0..overview.first_open.0;
    while !unknown.is_empty() {
        let middle = unknown.start.midpoint(unknown.end);
        let view = patiently(client, client.answer(AnswerRef::No(AnswerNo(middle)))).await?;
        let view = view.context("the judge has lost an answer that it acknowledged")?;
        if view.receipt.window_closes_at.after(age_ms) <= overview.now {
            unknown.start = middle + 1;
        } else {
            unknown.end = middle;
        }
    }
    Ok(AnswerNo(unknown.start))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { pruned, pruned_before, held_up_by } = self;
        write!(f, "Pruned {pruned} answers. The judge keeps the games from {pruned_before} on.")?;
        match held_up_by {
            Some(answer) => write!(f, " It can go no further while {answer} is in dispute."),
            None => Ok(()),
        }
    }
}
