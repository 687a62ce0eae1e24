//! Checking a file of evidence.
//!
//! It is read twice. The first pass holds its rows and entries against the signed hashes, so that the
//! second hands the store and the rules nothing that a stranger has made up.

use std::io::{self, Read};

use tollgate_judge_state::state::link_record;
use tollgate_judge_state::{CheckedEntry, LocalHost, LogReplayer};
use tollgate_protocol::{Genesis, Head, Signed, Snapshot};
use tollgate_rules::FORMAT;

use super::charge::{Charge, Finding};
use super::header::read_header;
use super::rejection::Rejection;
use crate::{base, frames};

/// What the file that `open` opens proves about the judge of `genesis`. The log is run on `scratch`,
/// which must be empty. It blocks on the file.
pub async fn verify<R: Read>(
    genesis: &Genesis,
    open: impl Fn() -> io::Result<R>,
    scratch: LocalHost,
) -> Result<Finding, Rejection> {
    let mut file = open()?;
    let charge = read_header(&mut file)?;
    let finding = charge.finding(genesis)?;
    let start = match charge.base() {
        Some(signatures) => check_base(genesis, signatures, &mut file)?,
        None => Head::first(genesis, FORMAT),
    };
    check_entries(&charge, start, &mut file)?;
    if file.read(&mut [0])? > 0 {
        return Err(Rejection::Unsound("something follows its end"));
    }
    let mut file = open()?;
    read_header(&mut file)?;
    let holds = match &charge {
        Charge::Fork { .. } | Charge::ForkFromSnapshot { .. } => true,
        Charge::Forgery { .. } => has_forgery(genesis, &mut file)?,
        Charge::Results { heads, .. } => {
            let log_replayer = replay(genesis, start, &mut file, scratch).await?;
            heads.iter().all(|it| log_replayer.head(it.body.number) != Some(it.body))
        }
        Charge::Rows { base, snapshots } => {
            let log_replayer = replay(genesis, start, &mut file, scratch).await?;
            let index = snapshots[0].body.head.index;
            let own = match base.first().filter(|base| base.body.head.index == index) {
                Some(base) => Some(base.body),
                None => log_replayer.finished_snapshot(index).await,
            };
            own.is_some_and(|own| snapshots.iter().all(|it| it.body != own))
        }
    };
    if holds { Ok(finding) } else { Err(Rejection::Innocent) }
}

/// Reads the base's rows, and gives the head that they are the state at.
fn check_base(
    genesis: &Genesis,
    signatures: &[Signed<Snapshot>],
    file: &mut dyn Read,
) -> Result<Head, Rejection> {
    let head = match signatures.first() {
        Some(signed) => (frames::hash_rows(file)? == signed.body.rows).then_some(signed.body.head),
        None => frames::chain_start(genesis, file)?,
    };
    head.ok_or(Rejection::Unsound("its rows are not those that were signed"))
}

fn check_entries(charge: &Charge, base: Head, file: &mut dyn Read) -> Result<(), Rejection> {
    let Some(end) = charge.end() else { return Ok(()) };
    let mut log = if let Charge::Forgery { log, .. } = charge { *log } else { base.log };
    while let Some(records) = frames::read_records(file)? {
        log = records.iter().fold(log, link_record);
    }
    match log == end.log {
        true => Ok(()),
        false => Err(Rejection::Unsound("its entries are not those that were signed")),
    }
}

fn has_forgery(genesis: &Genesis, file: &mut dyn Read) -> io::Result<bool> {
    while let Some(records) = frames::read_records(file)? {
        if records.into_iter().any(|record| CheckedEntry::new(genesis, record).is_err()) {
            return Ok(true);
        }
    }
    Ok(false)
}

async fn replay(
    genesis: &Genesis,
    base: Head,
    file: &mut dyn Read,
    scratch: LocalHost,
) -> Result<LogReplayer, Rejection> {
    let log_replayer = LogReplayer::open(genesis.clone(), scratch.clone(), None).await?;
    let staged = base::stage(file, &*scratch.state)?;
    if base.index > 0 {
        log_replayer.install(staged, base).await?;
    }
    while let Some(records) = frames::read_records(file)? {
        let entries = records.into_iter().map(|record| CheckedEntry::new(genesis, record));
        let entries = entries.collect::<Result<_, _>>();
        let unfit = |_| Rejection::Unsound("it holds a forged entry, which is not its charge");
        log_replayer.apply(entries.map_err(unfit)?).await?;
    }
    Ok(log_replayer)
}
