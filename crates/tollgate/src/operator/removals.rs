//! The readers that the operator has removed, and the watchers that it has barred from seats.
//!
//! A restore, a salvage or a vouch may undo either, and nobody would miss that as they miss credits. So each is kept
//! beside the operator's key with the version that it took, and is sent again to a judge that has not got that
//! far. A later decision has a higher version, and stands.
//!
//! A restore takes versions back, so a backup of another history may have a higher one for an earlier decision. A
//! removal therefore takes at least the first term of its epoch as its version, which is above all of those.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use anyhow::Context;
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use tollgate_client::Party;
use tollgate_judge::{Operator, OperatorError, RemovedReaders};
use tollgate_protocol::{Admission, PartyKey, Permit, Refusal, TERMS_PER_EPOCH, Transaction};
use tollgate_wire::{Founding, ReplicaId};

use super::record::{RecordFile, save_json};
use super::{Office, replicas, status};
use crate::patience::patiently;

const FILE: &str = "removals.json";
const MISSING_AFTER: Duration = Duration::from_secs(3);
/// How long a judge may take to serve once it has been vouched for.
const FIRST_ELECTION: Duration = Duration::from_secs(10);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Removals {
    readers: BTreeMap<PartyKey, Version>,
    seats: BTreeMap<PartyKey, Version>,
}

type Version = u64;

impl Removals {
    fn read(dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join(FILE);
        let removals = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            text => text.and_then(|text| Ok(serde_json::from_slice(&text)?)),
        };
        removals.with_context(|| {
            format!("cannot read {}; put back a copy, or remove it", path.display())
        })
    }
}

/// The operator's last decisions about `key`. The second is none if the key has no account, and so no permit.
async fn decisions(operator: &Party, key: PartyKey) -> anyhow::Result<(Admission, Option<Permit>)> {
    let client = operator.client();
    let access = patiently(client, client.access(key)).await?;
    let account = patiently(client, client.account(key)).await?;
    let undecided = Permit { version: 0, is_granted: false };
    Ok((access.admission, account.map(|it| it.permit.unwrap_or(undecided))))
}

/// What a command has taken from a key.
#[derive(Clone, Copy)]
pub enum Right {
    Reading,
    Seats,
}

/// Keeps what the judge now says of `key`. The decision has been made, so a failure is only a warning.
pub async fn note(office: &Office, operator: &Party, key: PartyKey, taken: Option<Right>) {
    if let Err(why) = try_to_note(office, operator, key, taken).await {
        eprintln!(
            "warning: cannot update {FILE} ({why:#}); run this command again after any restore"
        );
    }
}

async fn try_to_note(
    office: &Office,
    operator: &Party,
    key: PartyKey,
    taken: Option<Right>,
) -> anyhow::Result<()> {
    let _lock = RecordFile::lock(&office.dir)?;
    let (mut admission, mut permit) = decisions(operator, key).await?;
    let version = first_version_of_epoch(office);
    match taken {
        Some(Right::Reading) if !admission.is_admitted && admission.version < version => {
            admission.version = version;
            send(operator, Transaction::Admit { to: key, admission }).await?;
        }
        Some(Right::Seats) if permit.is_some_and(|it| !it.is_granted && it.version < version) => {
            let permit = *permit.insert(Permit { version, is_granted: false });
            send(operator, Transaction::Permit { to: key, permit }).await?;
        }
        _ => {}
    }
    let old = Removals::read(&office.dir)?;
    let mut new = old.clone();
    let permit = permit.map_or((0, false), |it| (it.version, it.is_granted));
    for (list, (version, is_allowed)) in
        [(&mut new.readers, (admission.version, admission.is_admitted)), (&mut new.seats, permit)]
    {
        if is_allowed {
            list.remove(&key);
        } else if version > 0 {
            list.insert(key, version);
        }
    }
    if new != old {
        save_json(&office.dir, FILE, &new)?;
    }
    Ok(())
}

fn first_version_of_epoch(office: &Office) -> Version {
    let term = status::survey(&office.cluster).serving().map(|(_, it)| it.term).max();
    term.map_or(0, |term| term - term % TERMS_PER_EPOCH)
}

/// Keeps the removals of readers that `replica` has and this directory lacks. An earlier release or another copy
/// of the directory has made those.
pub async fn learn(office: &Office, replica: ReplicaId) -> anyhow::Result<()> {
    office.operator()?;
    let RemovedReaders(removed) = office.peers()?.removed_readers(replica).await?;
    let _lock = RecordFile::lock(&office.dir)?;
    let old = Removals::read(&office.dir)?;
    let mut new = old.clone();
    for (key, version) in removed {
        new.readers.entry(key).and_modify(|it| *it = version.max(*it)).or_insert(version);
    }
    if new != old {
        save_json(&office.dir, FILE, &new)?;
    }
    Ok(())
}

/// Has all five replicas refuse the removed readers. It must come before any new history begins.
pub async fn announce(dir: &Path, operator: &Operator<RecordFile>) -> Result<(), OperatorError> {
    try_join_all(replicas().map(|replica| announce_to(dir, operator, replica))).await.map(drop)
}

/// The same before a vouch for `vouched`, when others may be missing.
pub async fn announce_to_those_present(
    dir: &Path,
    operator: &Operator<RecordFile>,
    vouched: ReplicaId,
) -> Result<(), OperatorError> {
    let others = replicas().filter(|&it| it != vouched);
    join_all(others.map(|it| timeout(MISSING_AFTER, announce_to(dir, operator, it)))).await;
    announce_to(dir, operator, vouched).await
}

async fn announce_to(
    dir: &Path,
    operator: &Operator<RecordFile>,
    replica: ReplicaId,
) -> Result<(), OperatorError> {
    // A file that cannot be read must not keep the judge down. `repeat_undone` reports it.
    let readers = Vec::from_iter(Removals::read(dir).unwrap_or_default().readers);
    for page in readers.chunks(RemovedReaders::PER_CALL) {
        let signed = operator.identity.sign(operator.cluster, RemovedReaders(page.to_vec()));
        let told = operator.peers.bar_readers(replica, &signed).await;
        told.map_err(|why| OperatorError::Silent(replica, why))?;
    }
    Ok(())
}

/// Repeats what a new epoch has undone. The epoch has begun, so a failure is only a warning.
pub async fn repeat_in_new_epoch(office: &Office) {
    if let Err(why) = repeat_undone(office).await {
        eprintln!(
            "warning: readers that you removed may read again ({why:#}); run `tollgate operator wait`"
        );
    }
}

/// The same after a vouch. The judge has no leader until the last replica that waits has had one.
pub async fn repeat_after_vouch(office: &Office, is_accepted: bool) {
    if Removals::read(&office.dir).is_ok_and(|it| it == Removals::default()) {
        return;
    }
    let survey = status::survey_within(&office.cluster, FIRST_ELECTION);
    match survey.leader() {
        Ok(_) => repeat_in_new_epoch(office).await,
        Err(_) if !is_accepted => {}
        Err(_) => eprintln!(
            "The judge has no leader yet, so your removals are not yet made again. The next `vouch` \
             does that. If the judge serves without one, run `tollgate operator wait`."
        ),
    }
}

/// Makes each removal again that the judge has undone, if the operator's key is here.
pub async fn repeat_undone(office: &Office) -> anyhow::Result<()> {
    if !Founding::operator_path(&office.dir).exists() {
        return Ok(());
    }
    let Removals { readers, seats } = Removals::read(&office.dir)?;
    if readers.is_empty() && seats.is_empty() {
        return Ok(());
    }
    let operator = office.party()?;
    for (to, version) in readers {
        if decisions(&operator, to).await?.0.version < version {
            let admission = Admission { version, is_admitted: false };
            send(&operator, Transaction::Admit { to, admission }).await?;
            eprintln!("The removal of reader {to:.16} had been undone, and is made again.");
        }
    }
    for (to, version) in seats {
        if decisions(&operator, to).await?.1.is_some_and(|it| it.version < version) {
            let permit = Permit { version, is_granted: false };
            send(&operator, Transaction::Permit { to, permit }).await?;
            eprintln!("The bar on {to:.16} taking seats had been undone, and is made again.");
        }
    }
    Ok(())
}

async fn send(operator: &Party, transaction: Transaction) -> anyhow::Result<()> {
    match patiently(operator.client(), operator.transact(transaction)).await? {
        Ok(_) | Err(Refusal::Repeated) => Ok(()),
        Err(refusal) => Err(refusal).context("cannot repeat a removal that the judge has undone"),
    }
}
