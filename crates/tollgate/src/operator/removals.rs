//! The readers that the operator has removed, the watchers that it has barred from seats, and its revoked issuers.
//!
//! A restore, a salvage or a vouch may undo any of those, and nobody would miss that as they miss credits. So each is
//! kept beside the operator's key with the version that it took, and is sent again to a judge that has not got that
//! far. A later decision has a higher version, and stands.
//!
//! A restore takes versions back, so a backup of another history may have a higher one for an earlier decision. A
//! removal therefore takes at least the first term of its epoch as its version, which is above all of those.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use tollgate_client::{Client, Party};
use tollgate_protocol::{
    Admission, Charter, Credits, Decision, PartyKey, Permit, Refusal, TERMS_PER_EPOCH, Transaction,
};
use tollgate_wire::Founding;

use super::record::{RecordFile, save_json};
use super::{Office, status};
use crate::patience::patiently;

const FILE: &str = "removals.json";

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Removals {
    readers: BTreeMap<PartyKey, Version>,
    seats: BTreeMap<PartyKey, Version>,
    /// Each with the version of a charter that had it as revoked.
    #[serde(default)]
    issuers: BTreeMap<PartyKey, Version>,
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

    fn update(dir: &Path, change: impl FnOnce(&mut Self)) -> anyhow::Result<()> {
        let _lock = RecordFile::lock(dir)?;
        let old = Self::read(dir)?;
        let mut new = old.clone();
        change(&mut new);
        if new != old {
            save_json(dir, FILE, &new)?;
        }
        Ok(())
    }

    fn learn_issuers(&mut self, charter: &Charter) {
        for issuer in &charter.issuers {
            if issuer.cap == Credits::ZERO {
                self.issuers.entry(issuer.key).or_insert(charter.version);
            } else if !self.is_revocation_undone(charter, issuer.key) {
                self.issuers.remove(&issuer.key);
            }
        }
    }

    /// A new history raises the charter's version, so while it is closed the version shows nothing.
    fn is_revocation_undone(&self, charter: &Charter, key: PartyKey) -> bool {
        self.issuers
            .get(&key)
            .is_some_and(|&version| charter.is_closed || charter.version < version)
    }
}

/// Whether this directory knows of any removal.
pub fn are_any_kept(office: &Office) -> bool {
    !Removals::read(&office.dir).is_ok_and(|it| it == Removals::default())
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
    warn_unless_noted(try_to_note(office, operator, key, taken).await);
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

/// Keeps what `charter` says of the issuer `key`, about which the operator has just decided.
pub fn note_issuer(office: &Office, charter: &Charter, key: PartyKey) {
    warn_unless_noted(Removals::update(&office.dir, |removals| {
        removals.issuers.remove(&key);
        removals.learn_issuers(charter);
    }));
}

fn warn_unless_noted(outcome: anyhow::Result<()>) {
    if let Err(why) = outcome {
        eprintln!(
            "warning: cannot update {FILE} ({why:#}); run this command again after any restore"
        );
    }
}

/// Keeps the removals of readers and issuers that the judge has and this directory lacks. An earlier release or
/// another copy of the directory has made those.
pub async fn learn(office: &Office) -> anyhow::Result<()> {
    let client = Client::connect_as(&office.cluster, &office.operator()?);
    let reading = async { tokio::join!(client.readers(), client.charter()) };
    let (readers, charter) = patiently(&client, reading).await?;
    Removals::update(&office.dir, |removals| {
        for removed in readers.iter().filter(|it| !it.admission.is_admitted) {
            let version = removals.readers.entry(removed.key).or_default();
            *version = removed.admission.version.max(*version);
        }
        removals.learn_issuers(&charter);
    })
}

/// Makes each removal again that the judge has undone, if the operator's key is here.
pub async fn repeat_undone(office: &Office) -> anyhow::Result<()> {
    if !Founding::operator_path(&office.dir).exists() || !are_any_kept(office) {
        return Ok(());
    }
    let removals = Removals::read(&office.dir)?;
    let operator = office.party()?;
    let client = operator.client();
    let charter = patiently(client, client.charter()).await?;
    for key in charter.issuers.iter().filter(|it| it.cap > Credits::ZERO).map(|it| it.key) {
        if removals.is_revocation_undone(&charter, key) {
            let revocation = operator.decide(Decision::Appoint { key, cap: Credits::ZERO });
            patiently(client, revocation).await?.context("cannot repeat a revocation")?;
            eprintln!("The revocation of issuer {key:.16} had been undone, and is made again.");
        }
    }
    let Removals { readers, seats, .. } = removals;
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
