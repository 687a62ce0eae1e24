//! A mirror's folder. It keeps its archive, its findings and its evidence.
//!
//! The new state is the backup's. So the entries between the mirror's last and the backup's are a gap in
//! its archive, which it fills from the state as it does after any snapshot.
//!
//! With no backup, nothing shows that the judge still has the archive's history, and a restore would have given its
//! answers' numbers to others. So the archive is then converted into a folder of its own, and a new one begins.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, ensure};
use borsh::BorshDeserialize;
use tollgate_mirror::{Directory, Status};
use tollgate_protocol::{Genesis, Head, Signed, Snapshot};

use crate::conversion::Conversion;
use crate::old_log::OldLog;

const FINDINGS: &str = "deviation.json";
/// The data directory's format since which the findings have had checksums.
const CHECKSUMS_FORMAT: u32 = 5;
/// The format since which a base may be an upgrade's state.
const UPGRADED_BASES_FORMAT: u32 = 7;

/// What the old file `base` says.
#[derive(Default)]
struct Base {
    head: Option<Head>,
    /// Whether it is a snapshot from the judge, and not an upgrade's state.
    is_signed: bool,
    skipped: u64,
}

impl Base {
    /// A frozen copy of how the file begins, in a data directory of this `format`.
    fn decode(mut bytes: &[u8], format: u32) -> io::Result<Self> {
        let signatures = Vec::<Signed<Snapshot>>::deserialize(&mut bytes)?;
        let upgrade =
            if format >= UPGRADED_BASES_FORMAT { Option::deserialize(&mut bytes)? } else { None };
        let head = signatures.first().map(|it| it.body.head).or(upgrade);
        Ok(Self { head, is_signed: !signatures.is_empty(), skipped: u64::deserialize(&mut bytes)? })
    }
}

/// A frozen copy of how each entry of the old log begins.
#[derive(BorshDeserialize)]
struct EntryHeader {
    _term: u64,
    signatures: Vec<Signed<Head>>,
}

/// An old mirror's data directory.
pub struct OldMirror<'a> {
    pub data: &'a Path,
    pub format: u32,
}

impl OldMirror<'_> {
    /// Whether this file or folder is one that the upgrade replaces.
    pub fn is_replaced(&self, name: &str) -> bool {
        ["state", "log", FINDINGS, &self.earlier_archive()].contains(&name)
            || ["base", "stretch", "archive.sqlite"].iter().any(|start| name.starts_with(start))
    }

    /// Fails if it is a replica's. A mirror that has stopped has a log that the judge has left, so no backup goes on from
    /// it, and its archive can only be set apart.
    pub fn check(&self, sets_archive_apart: bool) -> anyhow::Result<()> {
        self.check_is_no_replica()?;
        ensure!(
            sets_archive_apart || self.findings()?.is_none_or(|status| !status.stopped),
            "this mirror has stopped, at a deviation or a restore. Convert its archive by itself, with \
             `tollgate upgrade --data DATA --new-archive`. Keep the old binary for its evidence"
        );
        Ok(())
    }

    /// Fails if the upgraded mirror has verified anything that the new judge has signed.
    pub fn check_has_followed_nothing(&self) -> anyhow::Result<()> {
        self.check_is_no_replica()?;
        let base = self.base()?;
        ensure!(
            !base.is_signed && self.last_signed_head()? == base.head,
            "this mirror has followed the new judge. Move its directory aside, and start the old \
             program on an empty one"
        );
        Ok(())
    }

    fn check_is_no_replica(&self) -> anyhow::Result<()> {
        let has_log = self.data.join("log").exists();
        let is_replicas = has_log && OldLog::open(self.data, self.format)?.has_vote;
        ensure!(!is_replicas, "it is a replica's; name that replica's key file with --secrets");
        Ok(())
    }

    /// Why the backup does not continue the log that the mirror has verified, if it does not.
    pub fn find_loss(&self, conversion: &Conversion) -> anyhow::Result<Option<String>> {
        let Some(last) = self.last_signed_head()? else { return Ok(None) };
        let backup = conversion.head();
        if last.index > backup.index {
            return Ok(Some(format!("it has followed the judge on to entry {}", last.index)));
        }
        let is_continued = match conversion.old_head(last.number) {
            Some(head) => head == last,
            None => last.epoch() == backup.epoch(),
        };
        let loss = || format!("it has verified another log, up to entry {}", last.index);
        Ok((!is_continued).then(loss))
    }

    /// Writes the new files in `draft`. The mirror makes its state from the `conversion` when it starts.
    /// With none, it takes a signed snapshot from the judge.
    pub fn write(
        &self,
        draft: &Path,
        genesis: &Genesis,
        conversion: Option<&Conversion>,
    ) -> anyhow::Result<()> {
        let folder = Directory(draft.to_owned());
        if let Some(status) = self.findings()? {
            status.save(&folder)?;
        }
        let Some(conversion) = conversion else {
            let apart = draft.join(self.earlier_archive());
            fs::create_dir(&apart)?;
            return Ok(tollgate_archive::convert(self.data, &apart, genesis)?);
        };
        tollgate_archive::convert(self.data, draft, genesis)?;
        let head = conversion.head();
        let last_index = self.last_signed_head()?.map_or(0, |it| it.index);
        let skipped = self.base()?.skipped + (head.index - last_index);
        Ok(tollgate_mirror::install_upgrade(&folder, head, skipped, conversion.rows()?)?)
    }

    /// Each upgrade has a name of its own for it, so that none replaces the last one's.
    fn earlier_archive(&self) -> String {
        format!("archive-until-{}", self.format)
    }

    fn findings(&self) -> anyhow::Result<Option<Status>> {
        let Some(saved) = read(self.data, FINDINGS)? else { return Ok(None) };
        let plain = serde_json::from_slice(&saved).ok().filter(|_| self.format < CHECKSUMS_FORMAT);
        Ok(Some(plain.map_or_else(|| Status::read(&Directory(self.data.to_owned())), Ok)?))
    }

    fn last_signed_head(&self) -> anyhow::Result<Option<Head>> {
        let of_base = self.base()?.head;
        let log = OldLog::open(self.data, self.format)?;
        let first = log.purged.index.max(of_base.map_or(0, |it| it.index)) + 1;
        for index in (first..=log.last.index).rev() {
            let header = EntryHeader::deserialize(&mut &log.entry(index)?.commands[..])?;
            if let Some(signed) = header.signatures.first() {
                return Ok(Some(signed.body));
            }
        }
        Ok(of_base)
    }

    fn base(&self) -> anyhow::Result<Base> {
        let base = read(self.data, "base")?.map(|bytes| Base::decode(&bytes, self.format));
        Ok(base.transpose().context("the file `base` is damaged")?.unwrap_or_default())
    }
}

fn read(data: &Path, name: &str) -> anyhow::Result<Option<Vec<u8>>> {
    match fs::read(data.join(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        bytes => bytes.map(Some).with_context(|| format!("cannot read {name}")),
    }
}
