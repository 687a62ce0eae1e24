//! Issues credits: to one key, or to each in a file.

use std::fmt;
use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use tollgate_client::{Client, Party, Unconfirmed};
use tollgate_protocol::{
    Credits, Expiry, LogTime, PartyKey, Payment, Reference, Refusal, Total, Transaction,
};
use tollgate_wire::read_key;

use super::{Office, deposits};
use crate::buy::withdraw::{confirmed, parse_reference};
use crate::output::Output;
use crate::patience::patiently;
use crate::raise::raise;

const ISSUED: &str = "the credits have been issued, so do not repeat this; only the report failed";
const REPEATABLE: &str = "credits may have been issued; the same command again issues none twice";

/// So many rows of a file are with the judge at once.
const ROWS_AT_ONCE: usize = 4096;

/// Give a party credits, opening its account if need be
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("amount").required(true).args(["add", "total", "csv"]))]
pub struct Args {
    /// The party's public key
    #[arg(value_name = "KEY", required_unless_present = "csv", conflicts_with = "csv")]
    to: Option<PartyKey>,

    /// Issue this many more
    #[arg(long, value_name = "CREDITS")]
    add: Option<u64>,

    /// Bring all that it has ever been issued up to this; safe to repeat
    #[arg(long, value_name = "CREDITS", conflicts_with_all = ["reference", "key"])]
    total: Option<u64>,

    /// Issue to every row of a file with the columns key, credits, and perhaps reference; safe to repeat
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,

    /// The payment's id, which makes --add safe to repeat. With --csv, a name for this round of a file that has none
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: Option<String>,

    /// Sign with this issuer's key file, in place of the operator's
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

#[derive(serde::Serialize)]
struct Report {
    to: PartyKey,
    total_issued: Credits,
    balance: Credits,
    /// Only with a reference: whether the judge had made this payment already.
    #[serde(skip_serializing_if = "Option::is_none")]
    repeated: Option<bool>,
}

#[derive(Default, serde::Serialize)]
struct FileReport {
    rows: usize,
    /// The rows that the judge had issued already.
    repeated: usize,
    /// The sum of the other rows.
    credits: Credits,
}

pub async fn execute(args: Args, office: &Office, output: Output) -> anyhow::Result<()> {
    let Args { to, add, total, csv, reference, key } = args;
    let signer = match key.as_deref().map(read_key).transpose()? {
        Some(issuer) => Client::connect_as(&office.cluster, &issuer).party(issuer),
        None => office.party()?,
    };
    if let Some(path) = csv {
        let rows = std::fs::read(&path).map_err(anyhow::Error::from);
        let rows = rows.and_then(|bytes| deposits::parse(&bytes, reference.as_deref()));
        let nothing_issued = || format!("nothing is issued from {}", path.display());
        let mut rows = rows.with_context(nothing_issued)?;
        recognise(&signer, &mut rows).await.with_context(nothing_issued)?;
        return output.print(&deposit_all(&signer, &rows).await?).context(REPEATABLE);
    }
    let to = to.expect("a key is required with no file");
    super::check_typing(to)?;
    let (client, amount) = (signer.client(), Credits(add.unwrap_or_default()));
    let mut repeated = None;
    if let Some(total) = total {
        let unknown =
            format!("the credits may have been issued; to be sure, repeat with --total {total}");
        patiently(client, signer.issue(to, Credits(total))).await.context(unknown)??;
    } else if let Some(reference) = reference {
        let reference = Reference::of(&reference);
        let sign =
            |(): &(), expiry| Transaction::Deposit(Payment { to, amount, reference, expiry });
        let outcomes = patiently(client, signer.pay(&[()], sign)).await;
        repeated = Some(confirmed(outcomes.context(REPEATABLE)?.remove(0), REPEATABLE)?);
    } else {
        ensure!(key.is_none(), "an issuer must give the payment's id, with --reference");
        let unknown = |total| {
            format!(
                "the credits may have been issued, so do not repeat --add; if nothing else has \
                 been issued to this key meanwhile, repeat with --total {total}"
            )
        };
        raise(&signer, Total::Issued(to), |_| Ok(amount), unknown).await?;
    }
    let account = patiently(client, client.account(to)).await.context(ISSUED)?;
    let funds = account.map(|account| account.funds).unwrap_or_default();
    let report = Report { to, total_issued: funds.total_issued, balance: funds.balance, repeated };
    output.print(&report).context(ISSUED)
}

/// Finds the rows that an earlier release has issued, though this one reads them otherwise, and gives each the reference
/// that it had then. Fails if any other row is doubtful.
async fn recognise(signer: &Party, rows: &mut [deposits::Row]) -> anyhow::Result<()> {
    let unsure = rows.iter_mut().filter(|row| row.doubt.is_some() || row.earlier.is_some());
    let mut flaws = vec![];
    for rows in Vec::from_iter(unsure).chunks_mut(ROWS_AT_ONCE) {
        // The judge says whether it has a payment before it finds that one is late, so this issues nothing.
        let expired = |row: &deposits::Row| Payment {
            reference: row.earlier.unwrap_or(row.payment.reference),
            expiry: Expiry { at: LogTime(0), epoch: 0 },
            ..row.payment
        };
        let probes = rows.iter().map(|row| Transaction::Deposit(expired(row))).collect();
        let outcomes = patiently(signer.client(), signer.transact_all(probes)).await?;
        for (row, outcome) in rows.iter_mut().zip(outcomes) {
            match outcome {
                // It may as well be that key's next payment.
                Err(Refusal::Repeated) if row.may_be_misnamed => flaws.extend(row.flaw().map(|flaw| {
                    format!("{flaw} (this key has had this amount from a file with no references, which `note` recognises)")
                })),
                Err(Refusal::Repeated) => row.payment.reference = expired(row).reference,
                Err(Refusal::ReferenceUsed) if row.doubt.is_none() => row.payment.reference = expired(row).reference,
                Ok(_) | Err(Refusal::Late | Refusal::ReferenceUsed) => flaws.extend(row.flaw()),
                Err(why) => bail!(why),
            }
        }
    }
    ensure!(flaws.is_empty(), "{}", deposits::summarise(&flaws));
    Ok(())
}

/// A row that is refused holds up no other.
async fn deposit_all(signer: &Party, rows: &[deposits::Row]) -> anyhow::Result<FileReport> {
    let mut report = FileReport { rows: rows.len(), ..FileReport::default() };
    let mut refused = vec![];
    for rows in rows.chunks(ROWS_AT_ONCE) {
        let sign =
            |row: &deposits::Row, expiry| Transaction::Deposit(Payment { expiry, ..row.payment });
        let outcomes = patiently(signer.client(), signer.pay(rows, sign)).await;
        for (row, outcome) in rows.iter().zip(outcomes.context(REPEATABLE)?) {
            match outcome {
                Ok(false) => report.credits += row.payment.amount,
                Ok(true) => report.repeated += 1,
                Err(Unconfirmed::Refused(why) | Unconfirmed::Unknown(why)) => {
                    ensure!(why != Refusal::NotIssuer, why);
                    refused.push(format!("line {}: {why}", row.line));
                }
            }
        }
    }
    if !refused.is_empty() {
        bail!(
            "{}. The other {} rows are issued, and the same command again issues none twice",
            deposits::summarise(&refused),
            rows.len() - refused.len()
        );
    }
    Ok(report)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { to, total_issued, balance, repeated } = self;
        if *repeated == Some(true) {
            write!(f, "This payment had been made already. ")?;
        }
        write!(f, "{to} has been issued {total_issued} credits in all; its balance is {balance}.")
    }
}

impl fmt::Display for FileReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rows, repeated, credits } = self;
        write!(f, "Issued {credits} credits, for {} rows.", rows - repeated)?;
        if *repeated > 0 {
            write!(
                f,
                " {repeated} rows had been issued already. To pay a key again, give its row a new \
                 reference, or the file a new --reference."
            )?;
        }
        Ok(())
    }
}
