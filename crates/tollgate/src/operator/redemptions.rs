//! The operator's register of redemptions: a file beside its key, which numbers all that it is to pay.
//!
//! A redemption is shown only once it is in that file, so the file has all that may have been paid. Its numbers go
//! on through any restore.

use std::path::Path;
use std::{fmt, fs, io};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use tollgate_client::{Party, Reckoning};
use tollgate_protocol::{Credits, Decision, PartyKey, Redeemed, Redemption, Reference, Window};

use super::Office;
use super::audits::confirm;
use super::record::{RecordFile, save_json};
use crate::output::Output;
use crate::patience::patiently;

const FILE: &str = "redemptions.json";

/// List the redemptions that you are to pay, by number; with a flag, open or close them first
#[derive(clap::Args)]
pub struct Args {
    /// List only those with a higher number
    #[arg(long, value_name = "N", default_value_t = 0)]
    after: usize,

    /// Take redemptions from now on, until the next restore or salvage
    #[arg(long)]
    open: bool,

    /// Open them though this many credits that you have paid for could not be burned again
    #[arg(long, value_name = "CREDITS", requires = "open")]
    accept_loss: Option<u64>,

    /// Take no more
    #[arg(long, conflicts_with = "open")]
    close: bool,
}

/// One redemption, in the file and in the list.
#[derive(Serialize, Deserialize)]
struct Entry {
    number: usize,
    id: String,
    key: PartyKey,
    credits: Credits,
    memo: String,
    reference: String,
}

#[derive(Serialize, Deserialize)]
struct Register {
    redemptions: Vec<Entry>,
}

#[derive(Serialize)]
struct Report {
    open: bool,
    shortfall: Credits,
    redemptions: Vec<Entry>,
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let operator = office.party()?;
    let _lock = RecordFile::lock(&office.dir)?;
    let mut register = read(office, &operator).await?;
    ensure!(
        args.after <= register.len(),
        "{FILE} ends at number {}, so it is older than your payouts; put back the latest copy",
        register.len()
    );
    let mut reckoning = reckon(&operator, &register).await?;
    if args.open || args.close {
        let Reckoning { epoch, shortfall, is_open, .. } = reckoning;
        ensure!(
            args.close || is_open || shortfall.0 <= args.accept_loss.unwrap_or(0),
            "{shortfall} credits that you have paid for are still in the market. Repeat the deposits \
             since the backup, or wait for open answers to settle, and try again. To risk paying for \
             them twice, add --accept-loss {shortfall}"
        );
        save(&office.dir, &register)?;
        let decision = Decision::Window { epoch, is_open: args.open };
        confirm(patiently(operator.client(), operator.decide(decision)).await?)?;
        reckoning = reckon(&operator, &register).await?;
    }
    if !reckoning.payable().is_empty() {
        register.extend_from_slice(reckoning.payable());
        save(&office.dir, &register)?;
    }
    let redemptions = entries(&register).skip(args.after).collect();
    output.print(&Report { open: reckoning.is_open, shortfall: reckoning.shortfall, redemptions })
}

/// Burns again those of the register that a new history lacks.
pub async fn burn_again(office: &Office, operator: &Party) -> anyhow::Result<()> {
    let register = read(office, operator).await?;
    if office.dir.join(FILE).exists() {
        reckon(operator, &register).await?;
        eprintln!("Redemptions are closed until you run `tollgate operator redemptions --open`.");
    }
    Ok(())
}

async fn reckon(operator: &Party, register: &[Redeemed]) -> anyhow::Result<Reckoning> {
    let reckoning = patiently(operator.client(), operator.reckon(register)).await??;
    if reckoning.reburned > 0 {
        eprintln!(
            "{} redemptions had been undone, and are burned again, but for {} credits.",
            reckoning.reburned, reckoning.shortfall
        );
    }
    Ok(reckoning)
}

async fn read(office: &Office, operator: &Party) -> anyhow::Result<Vec<Redeemed>> {
    let path = office.dir.join(FILE);
    let text = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            let charter = patiently(operator.client(), operator.client().charter()).await?;
            ensure!(
                charter.window == Window::Unopened,
                "this market has taken redemptions, and {} is missing; put back its latest copy. If it is \
                 lost for good, see \"Redeem\" in docs/credits.md",
                path.display()
            );
            return Ok(vec![]);
        }
        text => text,
    };
    let parse = || {
        let Register { redemptions } = serde_json::from_slice(&text?)?;
        (1..).zip(redemptions).map(|(number, entry)| entry.checked(number)).collect()
    };
    let parsed: anyhow::Result<_> = parse();
    parsed.with_context(|| format!("cannot read {}; put back a copy", path.display()))
}

fn save(dir: &Path, register: &[Redeemed]) -> anyhow::Result<()> {
    let register = Register { redemptions: entries(register).collect() };
    save_json(dir, FILE, &register).with_context(|| format!("cannot write {FILE}"))
}

fn entries(register: &[Redeemed]) -> impl Iterator<Item = Entry> {
    (1..).zip(register).map(|(number, it)| Entry {
        number,
        id: it.id().to_string(),
        key: it.party,
        credits: it.redemption.amount,
        memo: it.redemption.memo.clone(),
        reference: hex::encode(it.redemption.reference.0),
    })
}

impl Entry {
    fn checked(self, number: usize) -> anyhow::Result<Redeemed> {
        let reference = Reference(hex::FromHex::from_hex(&self.reference)?);
        let redemption = Redemption { amount: self.credits, reference, memo: self.memo };
        let redeemed = Redeemed { party: self.key, redemption, short: Credits::ZERO };
        let is_whole = self.number == number && self.id == redeemed.id().to_string();
        ensure!(is_whole, "number {number} is damaged");
        Ok(redeemed)
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for Entry { number, id, key, credits, memo, .. } in &self.redemptions {
            writeln!(f, "{number:>6} {id} {:>14} {key:.12} {memo:?}", credits.0)?;
        }
        write!(f, "Redemptions are {}.", if self.open { "open" } else { "closed" })?;
        if self.shortfall > Credits::ZERO {
            write!(
                f,
                " {} credits that you have paid for are still in the market.",
                self.shortfall
            )?;
        }
        Ok(())
    }
}
