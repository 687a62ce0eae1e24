//! Checking a file of evidence.
//!
//! It is read twice. The first pass holds its rows and entries against the signed hashes, so that the
//! second hands the store and the rules nothing that a stranger has made up.

use std::io::{self, Read};

use tollgate_judge_state::{CheckedEntry, LocalHost, LogReplayer};
use tollgate_protocol::{Genesis, Head};
use tollgate_rules::FORMAT;

use super::{Charge, Finding, Rejection, read_header};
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
    check_hashes(genesis, &charge, &mut file)?;
    if file.read(&mut [0])? > 0 {
        return Err(Rejection::Unsound("something follows its end"));
    }
    let mut file = open()?;
    read_header(&mut file)?;
    let holds = match &charge {
        Charge::Fork { .. } | Charge::ForkFromSnapshot { .. } => true,
        Charge::Forgery { .. } => has_forgery(genesis, &mut file)?,
        Charge::Results { heads, .. } => {
            let log_replayer = replay(genesis, &charge, &mut file, scratch).await?;
            heads.iter().all(|it| log_replayer.head(it.body.number) != Some(it.body))
        }
        Charge::Rows { base, snapshots } => {
            let log_replayer = replay(genesis, &charge, &mut file, scratch).await?;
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

fn check_hashes(genesis: &Genesis, charge: &Charge, file: &mut dyn Read) -> Result<(), Rejection> {
    let Some(end) = charge.end() else { return Ok(()) };
    let mut log = match (charge, charge.base().and_then(<[_]>::first)) {
        (Charge::Forgery { log, .. }, _) => *log,
        (_, None) => Head::first(genesis, FORMAT).log,
        (_, Some(base)) if frames::hash_rows(file)? == base.body.rows => base.body.head.log,
        (_, Some(_)) => return Err(Rejection::Unsound("its rows are not those that were signed")),
    };
    while let Some(records) = frames::read_records(file)? {
        log = records
            .iter()
            .fold(log, |log, it| Head::link(FORMAT, log, it.term, it.index, &it.commands));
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
    charge: &Charge,
    file: &mut dyn Read,
    scratch: LocalHost,
) -> Result<LogReplayer, Rejection> {
    let log_replayer = LogReplayer::open(genesis.clone(), scratch.clone(), None).await?;
    if let Some(base) = charge.base().and_then(<[_]>::first) {
        log_replayer.install(base::stage(file, &*scratch.state)?, base.body.head).await?;
    }
    while let Some(records) = frames::read_records(file)? {
        let entries = records.into_iter().map(|record| CheckedEntry::new(genesis, record));
        let entries = entries.collect::<Result<_, _>>();
        let unfit = |_| Rejection::Unsound("it holds a forged entry, which is not its charge");
        log_replayer.apply(entries.map_err(unfit)?).await?;
    }
    Ok(log_replayer)
}
