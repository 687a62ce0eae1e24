//! Puts a new backup in the place of an earlier one, and of nothing else.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use tollgate_protocol::ClusterId;
use tollgate_rules::Table;

use super::file::{ANY_MAGIC, BackupReader, HEADER_BYTES, damaged, end};
use crate::Position;
use crate::consensus::peer::snapshot;
use crate::state::{Lineage, Milestones};

/// Gives the whole backup in `draft` the name `file`, unless that would replace a later one,
/// one of another judge, one of a log that this judge may have lost, or a file that is no backup.
///
/// A backup may stall for any length of time, and another may be confirmed meanwhile.
pub fn keep_backup(draft: &Path, file: &Path) -> io::Result<()> {
    File::open(draft)?.sync_all()?;
    let file = &std::path::absolute(file)?;
    let directory = File::open(file.parent().unwrap_or(file))?;
    // The lock only keeps two backups from making each other fail. Some network file systems have none,
    // and it may be held for long, as by `flock` around this very command.
    let is_held = || matches!(directory.try_lock(), Err(TryLockError::WouldBlock));
    (0..500)
        .take_while(|_| is_held())
        .for_each(|_| std::thread::sleep(std::time::Duration::from_millis(10)));
    Successor::check(draft, file)?.replace(file)?;
    directory.sync_all()
}

/// Fails if `file` is a backup with the tokens of any of the answers that the judge has `lost`.
pub fn protect_only_copy(file: &Path, lost: &BTreeSet<u64>) -> io::Result<()> {
    if lost.is_empty() || cluster_of(file)?.is_none() {
        return Ok(());
    }
    match has_any_payload(file, lost) {
        Ok(true) => Err(io::Error::other(
            "it holds tokens that every replica has lost. That file may be their only copy, so keep \
             it; use another name",
        )),
        // A damaged backup cannot be restored.
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(()),
        other => other.map(drop),
    }
}

fn has_any_payload(file: &Path, answers: &BTreeSet<u64>) -> io::Result<bool> {
    let mut file = BackupReader::new(io::BufReader::new(File::open(file)?))?;
    // The first format has its tokens in its rows, which only an upgrade can read.
    if !file.has_payloads {
        return Ok(true);
    }
    while end(&file.read_part()?).is_none() {}
    while let Some(payloads) = file.read_payloads()? {
        if payloads.iter().any(|(answer, ..)| answers.contains(answer)) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A whole backup that is about to replace a file, under a name by which its rivals find it.
///
/// Each takes such a name, removes its rivals, and only then checks the file. So one that stalls
/// after its check has nothing left to rename by the time that another has replaced the file.
pub(super) struct Successor(PathBuf);

impl Successor {
    pub(super) fn check(draft: &Path, file: &Path) -> io::Result<Self> {
        let name = blake3::hash(file.file_name().unwrap_or_default().as_encoded_bytes());
        let prefix = format!(".replacing-{}-", &name.to_hex()[..16]);
        let own = format!("{prefix}{:x}", u128::from_le_bytes(tollgate_wire::random()));
        let new = read_header(draft)?;
        let successor = Self(file.with_file_name(&own));
        fs::rename(draft, &successor.0)?;
        for entry in fs::read_dir(file.parent().unwrap_or(file))? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(|it| it.starts_with(&prefix) && it != own) {
                match fs::remove_file(entry.path()) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    removal => removal?,
                }
            }
        }
        let why = match earlier_backup(file, new.cluster)? {
            Some(found) if found.position > new.position => format!(
                "it holds a backup of {}, and this one is only of {}",
                found.position, new.position
            ),
            Some(found) if new.milestones.rule_out(&found.milestones) => format!(
                "it holds a backup of {}, and the judge no longer has that log: it has been \
                 founded anew on empty disks, or has gone back. Keep that file",
                found.position
            ),
            Some(found) if !new.lineage.continues(found.position, new.position) => format!(
                "it holds a backup of {}, and the operator has given entries up since. That file may \
                 be their only copy, so keep it",
                found.position
            ),
            _ => return Ok(successor),
        };
        Err(io::Error::other(format!("{why}; use another name")))
    }

    pub(super) fn replace(self, file: &Path) -> io::Result<()> {
        fs::rename(&self.0, file).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => {
                io::Error::other("another backup to that name has overtaken this one; try again")
            }
            _ => error,
        })
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}

/// What the first parts of a backup say.
pub(super) struct BackupHeader {
    cluster: ClusterId,
    pub(super) position: Position,
    milestones: Milestones,
    lineage: Lineage,
}

/// The backup of `cluster` at `file`. None if the file holds nothing, or a backup of `cluster` that is too
/// damaged to be restored. Fails if it holds anything else.
fn earlier_backup(file: &Path, cluster: ClusterId) -> io::Result<Option<BackupHeader>> {
    let Some(found) = cluster_of(file)? else { return Ok(None) };
    if found != cluster {
        return Err(io::Error::other("it holds a backup of another cluster; use another name"));
    }
    match read_header(file) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        header => header.map(Some),
    }
}

/// Whose backup is at `file`. None if there is no file, or it ends before it has any rows. Fails if it is no
/// backup, since it may be a key, or if it is in a format that a later release may be able to restore.
fn cluster_of(file: &Path) -> io::Result<Option<ClusterId>> {
    let metadata = match fs::metadata(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        metadata => metadata?,
    };
    let mut header = vec![];
    if metadata.is_file() {
        File::open(file)?.take(HEADER_BYTES as u64).read_to_end(&mut header)?;
    }
    if !metadata.is_file() || !header.is_empty() && !header.starts_with(ANY_MAGIC) {
        return Err(io::Error::other("what is there is not a backup; use another name"));
    }
    if header.len() < HEADER_BYTES {
        return Ok(None);
    }
    let unknown = |_| io::Error::other("it holds a backup of a later release; use another name");
    Ok(Some(BackupReader::new(&header[..]).map_err(unknown)?.cluster))
}

pub(super) fn read_header(file: &Path) -> io::Result<BackupHeader> {
    let mut file = BackupReader::new(File::open(file)?)?;
    let mut position = None;
    let mut milestones = None;
    let mut lineage = None;
    loop {
        let part = file.read_part()?;
        // The first releases put the position only in the last part.
        let stated = part.position.map(|at| Position { term: at.term, index: at.index });
        position = position.or(stated).or(end(&part));
        // Tables come in order.
        let is_past_singles = part.rows.iter().any(|it| it.table > Table::Singles as u32);
        let is_last = part.end.is_some() || is_past_singles && position.is_some();
        for row in part.rows.into_iter().filter_map(snapshot::row) {
            milestones = milestones.or_else(|| Milestones::in_row(&row));
            lineage = lineage.or_else(|| Lineage::in_row(&row));
        }
        if is_last {
            return Ok(BackupHeader {
                cluster: file.cluster,
                position: position.ok_or_else(damaged)?,
                milestones: milestones.unwrap_or_default(),
                lineage: lineage.unwrap_or_default(),
            });
        }
    }
}
