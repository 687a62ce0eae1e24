//! Shows how audits are staffed, and changes their terms.

use std::fmt;

use serde::Serialize;
use tollgate_protocol::{Credits, Economics, MILLION, Overview, Refusal};

use super::Office;
use crate::output::{Output, span};
use crate::patience::patiently;

/// Show each model's seats and waiting audits; with a flag, change the terms of audits first
#[derive(clap::Args)]
pub struct Args {
    /// The share of answers that are drawn for an audit, from 0 to 1
    #[arg(long, value_name = "X", value_parser = parse_share)]
    share: Option<u32>,

    // Open seats let watchers audit with no permit; that gain was not measured. They are off by
    // default because 63 accomplices in open seats passed 195 of 200 audited lies, and lost
    // nothing. Open them only among parties that you trust. See journal/bugs/bug-W16-open-seats.md.
    /// How many seats of each model any bonded key may take; with 0, only those that you permit
    #[arg(long, value_name = "N")]
    ration: Option<u32>,

    /// What a new seat stands to lose, in prices of its model's longest replay
    #[arg(long, value_name = "N")]
    bond_replays: Option<u32>,

    /// How long an audit waits for a seat before its answer is final unaudited; at most 7 days
    #[arg(long, value_name = "DURATION")]
    wait: Option<humantime::Duration>,
}

#[derive(Serialize)]
struct Report {
    share: f64,
    ration: u32,
    wait_ms: u64,
    audits: u64,
    passed: u64,
    unaudited: u64,
    seats_lost: u64,
    models: Vec<Model>,
}

#[derive(Serialize)]
struct Model {
    name: String,
    seats: u32,
    waiting: u64,
    seat_bond: Credits,
}

/// Reads a share from 0 to 1, in parts per million.
pub fn parse_share(text: &str) -> Result<u32, String> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    let share: f64 = share.ok_or("write a number from 0 to 1, such as 0.05")?;
    Ok((share * f64::from(MILLION)).round() as u32)
}

impl Args {
    fn applied_to(&self, old: Economics) -> Economics {
        let wait_ms = self.wait.map(|wait| wait.as_millis().try_into().unwrap_or(u64::MAX));
        Economics {
            audit_share_ppm: self.share.unwrap_or(old.audit_share_ppm),
            seat_ration: self.ration.unwrap_or(old.seat_ration),
            seat_bond_replays: self.bond_replays.unwrap_or(old.seat_bond_replays),
            audit_wait_ms: wait_ms.unwrap_or(old.audit_wait_ms),
            ..old
        }
    }
}

/// The outcome of a [revision](tollgate_client::Party::revise), as a command gives it.
pub(super) fn confirm(outcome: Result<(), Refusal>) -> anyhow::Result<()> {
    anyhow::ensure!(
        outcome != Err(Refusal::Repeated),
        "another command has changed this meanwhile, perhaps after this one did; run it again if \
         it should be the last"
    );
    Ok(outcome?)
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let operator = office.party()?;
    let client = operator.client();
    confirm(patiently(operator.client(), operator.amend(|terms| args.applied_to(terms))).await?)?;
    let Overview { terms, counts, .. } = patiently(client, client.overview()).await?;
    let staffing = patiently(client, client.staffing()).await?;
    let manifests = patiently(client, client.models()).await?;
    let models = staffing.into_iter().zip(manifests).map(|(staffing, manifest)| Model {
        name: manifest.name,
        seats: staffing.seats,
        waiting: staffing.waiting,
        seat_bond: staffing.seat_bond,
    });
    output.print(&Report {
        share: f64::from(terms.audit_share_ppm) / f64::from(MILLION),
        ration: terms.seat_ration,
        wait_ms: terms.audit_wait_ms,
        audits: counts.audits,
        passed: counts.audits_passed,
        unaudited: counts.unaudited,
        seats_lost: counts.seats_lost,
        models: models.collect(),
    })
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { share, ration, wait_ms, audits, passed, unaudited, seats_lost, models } = self;
        writeln!(
            f,
            "A share of {share} is drawn. Each model has {ration} seats that need no permit."
        )?;
        writeln!(f, "An audit waits {} for a seat.", span(*wait_ms))?;
        write!(
            f,
            "{audits} audits: {passed} passed, {unaudited} unaudited. {seats_lost} seats lost."
        )?;
        for Model { name, seats, waiting, seat_bond } in models {
            write!(
                f,
                "\n{name}: {seats} seats, {waiting} audits waiting; a seat locks {seat_bond}."
            )?;
        }
        Ok(())
    }
}
