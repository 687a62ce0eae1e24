//! Lists the redemptions that the operator is to pay, and opens or closes them.
//!
//! A *shortfall* is of credits that have been paid out and are still in the market, where they could be redeemed
//! again. Nothing new is listed while there is one that the operator has not accepted.

use std::fmt;
use std::fs::File;

use anyhow::ensure;
use serde::Serialize;
use tollgate_client::{Bookmark, Party, Reckoning};
use tollgate_protocol::{Credits, Decision, Redeemed, Window};
use tollgate_wire::Founding;

use super::Office;
use super::audits::confirm;
use super::redemption_files::{Entry, REGISTER, Tally, entries, read_register, save_register};
use crate::output::Output;
use crate::patience::patiently;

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

#[derive(Serialize)]
struct Report {
    open: bool,
    shortfall: Credits,
    /// How many are burned, and not listed because of that shortfall.
    #[serde(skip_serializing_if = "Option::is_none")]
    withheld: Option<usize>,
    redemptions: Vec<Entry>,
}

/// The operator's files, while they are held against the judge.
struct Listing<'a> {
    office: &'a Office,
    operator: Party,
    register: Vec<Redeemed>,
    tally: Option<Tally>,
}

/// What a reckoning comes to, with the tally.
struct Standing {
    reckoning: Reckoning,
    /// As in the tally.
    forgotten: Credits,
    /// Whether there is no shortfall but one that the operator has accepted.
    is_sound: bool,
}

impl Standing {
    fn shortfall(&self) -> Credits {
        self.reckoning.shortfall + self.forgotten
    }
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let operator = office.party()?;
    // Listings take turns by a lock on the key's file. One on the directory would hold up a salvage, for as long as
    // they wait for the judge that needs it. Some network file systems have no locks.
    let turn = File::open(Founding::operator_path(&office.dir))?;
    _ = turn.lock();
    let register = read(office, &operator).await?;
    ensure!(
        args.after <= register.len(),
        "{REGISTER} ends at number {}, so it is older than your payouts; put back the latest copy",
        register.len()
    );
    let mut listing = Listing { office, operator, register, tally: Tally::read(&office.dir)? };
    let mut standing = listing.reckon().await?;
    if args.open && !standing.is_sound {
        let shortfall = standing.shortfall();
        ensure!(shortfall.0 <= args.accept_loss.unwrap_or(0), refusal_to_open(&standing));
        standing.is_sound = true;
    }
    listing.add_if_sound(&standing)?;
    if args.open || args.close {
        save_register(&office.dir, &listing.register)?;
        listing.set_window(standing.reckoning.epoch, args.open).await?;
        standing = listing.reckon().await?;
        listing.add_if_sound(&standing)?;
    }
    output.print(&Report {
        open: standing.reckoning.is_open,
        shortfall: standing.shortfall(),
        withheld: Some(standing.reckoning.fresh.len()).filter(|&it| it > 0 && !standing.is_sound),
        redemptions: entries(&listing.register, args.after),
    })?;
    ensure!(
        standing.reckoning.is_open || !args.open,
        "the judge has gone back meanwhile, so redemptions are closed; run this again"
    );
    Ok(())
}

fn refusal_to_open(standing: &Standing) -> String {
    let shortfall = standing.shortfall();
    let remedy = match standing.forgotten {
        Credits::ZERO => "Repeat the deposits since the backup, or wait for open answers to settle",
        _ => {
            "The judge has lost redemptions that redemptions.json lacks too, so put back its latest copy"
        }
    };
    format!(
        "{shortfall} credits that you have paid for are still in the market. {remedy}, and try \
         again. To risk paying for them twice, add --accept-loss {shortfall}"
    )
}

fn sum(redemptions: &[Redeemed]) -> Credits {
    redemptions.iter().map(|it| it.redemption.amount).sum()
}

impl Listing<'_> {
    /// Closes redemptions if it finds a shortfall that is new.
    async fn reckon(&self) -> anyhow::Result<Standing> {
        let registered = sum(&self.register);
        let bookmark = self.tally.filter(|it| it.listed == registered);
        let bookmark = bookmark.map(|it| Bookmark { epoch: it.epoch, shortfall: it.short });
        let mut reckoning = reckon(&self.operator, &self.register, bookmark).await?;
        let tally = self.tally.unwrap_or_default();
        // What an old copy of the register lacks, the judge lists again unless it has lost that too.
        let known = tally.listed.min(registered + sum(&reckoning.fresh)).max(registered);
        let forgotten = Credits((tally.forgotten + tally.listed).0.saturating_sub(known.0));
        if reckoning.is_open && forgotten > tally.forgotten {
            self.set_window(reckoning.epoch, false).await?;
            reckoning.is_open = false;
        }
        let is_as_accepted = (reckoning.epoch, reckoning.reburned) == (tally.epoch, 0)
            && reckoning.shortfall <= tally.short
            && forgotten <= tally.forgotten;
        if reckoning.reburned > 0 && tally.short > Credits::ZERO {
            // The loss that was accepted may not be the one that there is now.
            Tally { short: Credits::ZERO, ..tally }.save(&self.office.dir)?;
        }
        let is_whole = reckoning.shortfall + forgotten == Credits::ZERO;
        let is_sound = reckoning.is_open || is_as_accepted || is_whole;
        Ok(Standing { reckoning, forgotten, is_sound })
    }

    /// The tally is written first, so no crash can leave it below what has been listed.
    fn add_if_sound(&mut self, standing: &Standing) -> anyhow::Result<()> {
        let Standing { reckoning: Reckoning { epoch, fresh, shortfall, .. }, forgotten, .. } =
            standing;
        if !standing.is_sound {
            return Ok(());
        }
        self.register.extend_from_slice(fresh);
        let listed = sum(&self.register);
        let tally = Tally { epoch: *epoch, listed, short: *shortfall, forgotten: *forgotten };
        if self.tally.replace(tally).unwrap_or_default() != tally {
            tally.save(&self.office.dir)?;
        }
        if fresh.is_empty() { Ok(()) } else { save_register(&self.office.dir, &self.register) }
    }

    async fn set_window(&self, epoch: u64, is_open: bool) -> anyhow::Result<()> {
        let decision = self.operator.decide(Decision::Window { epoch, is_open });
        confirm(patiently(self.operator.client(), decision).await?)
    }
}

/// Burns again those of the register that a new history lacks.
pub async fn burn_again(office: &Office, operator: &Party) -> anyhow::Result<()> {
    let register = read(office, operator).await?;
    if office.dir.join(REGISTER).exists() {
        reckon(operator, &register, None).await?;
        eprintln!("Redemptions are closed until you run `tollgate operator redemptions --open`.");
    }
    Ok(())
}

async fn reckon(
    operator: &Party,
    register: &[Redeemed],
    bookmark: Option<Bookmark>,
) -> anyhow::Result<Reckoning> {
    let reckoning = patiently(operator.client(), operator.reckon(register, bookmark)).await??;
    if reckoning.reburned > 0 {
        eprintln!(
            "{} redemptions had been undone, and are burned again, but for {} credits.",
            reckoning.reburned, reckoning.shortfall
        );
    }
    Ok(reckoning)
}

async fn read(office: &Office, operator: &Party) -> anyhow::Result<Vec<Redeemed>> {
    if let Some(register) = read_register(&office.dir)? {
        return Ok(register);
    }
    let charter = patiently(operator.client(), operator.client().charter()).await?;
    ensure!(
        charter.window == Window::Unopened,
        "this market has taken redemptions, and {} is missing; put back its latest copy. If it is \
         lost for good, see \"Redeem\" in docs/credits.md",
        office.dir.join(REGISTER).display()
    );
    Ok(vec![])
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
        if let Some(count) = self.withheld {
            write!(f, " So {count} redemptions are withheld, until `--open` succeeds.")?;
        }
        Ok(())
    }
}
