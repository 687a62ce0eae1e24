//! Makes a replica's disk from a backup.

use std::fs::{self, File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use tollgate_judge_state::payloads;
use tollgate_protocol::{Genesis, TERMS_PER_EPOCH, encode};
use tollgate_rules::{GENESIS, Table, check_genesis};
use tollgate_segments::{Files, Store};

use super::file::{BackupReader, damaged, end};
use crate::Position;
use crate::consensus::peer::snapshot;
use crate::host::os::{
    FileLog, FileState, claim_directory, create_directory, payload_files, release_directory,
};
use crate::host::{LogDisk, Staged, StateDisk, Vote};
use crate::recovery::fencing::Record;
use crate::recovery::rejoin::NOBODY;

/// An empty file that is in a data directory from the start of a restore until it has succeeded.
pub(super) const UNFINISHED: &str = "restore-unfinished";
/// How the name begins of the folder in which one restore does its work.
const DRAFT: &str = "restoring-";
const FOLDERS: [&str; 3] = ["state", "log", payloads::FOLDER];

/// Makes `data` a replica's disk that holds the backup in `file`. It must be empty, or hold a
/// restore that failed.
///
/// A failure leaves one empty file, on which no replica starts and over which any release restores.
/// An empty directory would hide the failure from whoever starts the replica.
///
/// The restored judge's terms must exceed any that the lost one reached, or the same term and index
/// could name two entries. The disk is only put past the backup's epoch here. The operator
/// [begins a later one](crate::Operator::begin_if_due) once all five replicas run.
pub fn restore(genesis: &Genesis, file: &Path, data: &Path) -> io::Result<Position> {
    restore_with(data, |folder| {
        let file = io::BufReader::new(File::open(file)?);
        with_files(folder, async |state, log, payloads| {
            restore_onto(genesis, file, state, log, payloads).await
        })
    })
}

/// The same, where `unpack` writes the stores in the folder that it is given.
pub(crate) fn restore_with(
    data: &Path,
    unpack: impl FnOnce(&Path) -> io::Result<Position>,
) -> io::Result<Position> {
    let unfinished = data.join(UNFINISHED);
    let directory = begin_restore(data)?;
    clear(data)?;
    // The stores remove files by their paths. If this restore stalls, and `data` is moved aside and
    // made anew, only a name of its own keeps it from the files of the next.
    let draft = data.join(format!("{DRAFT}{:x}", u128::from_le_bytes(tollgate_wire::random())));
    let position = unpack(&draft).and_then(|position| {
        let [locked, named] =
            [directory.metadata()?, fs::metadata(data)?].map(|it| (it.dev(), it.ino()));
        let why = "its directory has been moved or removed meanwhile";
        (locked == named).then_some(position).ok_or_else(|| io::Error::other(why))
    });
    // Whatever this leaves behind goes at the next restore.
    let position = position.inspect_err(|_| {
        _ = fs::remove_dir_all(&draft);
        // Closing would not free it while a child that another thread is starting has a copy.
        _ = directory.unlock();
    })?;
    FOLDERS.iter().try_for_each(|name| fs::rename(draft.join(name), data.join(name)))?;
    fs::remove_dir(draft)?;
    claim_directory(data)?;
    fs::remove_file(unfinished)?;
    directory.sync_all().map(|()| position)
}

/// Marks `data` so that no replica starts on it until a [`restore`] has succeeded there. It stays locked while the result lives.
pub fn begin_restore(data: &Path) -> io::Result<File> {
    let unfinished = data.join(UNFINISHED);
    create_directory(data)?;
    // One restore would clear away what another is about to confirm.
    let directory = File::open(data)?;
    if let Err(TryLockError::WouldBlock) = directory.try_lock() {
        let why = format!("another restore into {} is running", data.display());
        return Err(io::Error::new(io::ErrorKind::ResourceBusy, why));
    }
    // The root of a new volume has that folder.
    let is_in_use =
        fs::read_dir(data)?.any(|it| !it.is_ok_and(|it| it.file_name() == "lost+found"));
    // A replica's files may have been put back beside the mark.
    if is_in_use && (!unfinished.exists() || crate::host::os::has_been_run(data)?) {
        let why = format!("{} is not empty; move what is there aside, and keep it", data.display());
        return Err(io::Error::new(io::ErrorKind::DirectoryNotEmpty, why));
    }
    File::create(unfinished)?;
    Ok(directory)
}

/// Removes what an unfinished restore has written, whichever release it was.
fn clear(data: &Path) -> io::Result<()> {
    for entry in fs::read_dir(data)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|name| FOLDERS.contains(&name) || name.starts_with(DRAFT)) {
            fs::remove_dir_all(data.join(name))?;
        }
    }
    release_directory(data)
}

/// Fails if `data` is what a failed [`restore`] has left.
pub(crate) fn refuse_unfinished_restore(data: &Path) -> io::Result<()> {
    if !data.join(UNFINISHED).try_exists()? {
        return Ok(());
    }
    let why = match crate::host::os::has_been_run(data)? {
        true => "it has a replica's files and a failed restore's mark; remove `restore-unfinished`",
        false => "a restore into it has not finished; run `tollgate operator restore` again",
    };
    Err(io::Error::new(io::ErrorKind::Unsupported, why))
}

/// Has `fill` write to a replica's three stores, which it creates in `folder`.
pub(crate) fn with_files<T>(
    folder: &Path,
    fill: impl AsyncFnOnce(&FileState, &FileLog, Arc<dyn Files>) -> io::Result<T>,
) -> io::Result<T> {
    let state = FileState::open(&folder.join("state"))?;
    let log = FileLog::open(&folder.join("log"))?;
    futures::executor::block_on(fill(&state, &log, Arc::new(payload_files(folder)?)))
}

/// What [`restore`] does to a replica's three empty stores, whatever they are made of.
pub async fn restore_onto(
    genesis: &Genesis,
    file: impl Read,
    state: &dyn StateDisk,
    log: &dyn LogDisk,
    payloads: Arc<dyn Files>,
) -> io::Result<Position> {
    let mut file = BackupReader::new(file)?;
    if file.cluster != genesis.cluster {
        return Err(io::Error::other("it is a backup of another cluster"));
    }
    let mut disk = NewDisk::open(state, payloads)?;
    let mut is_ours = false;
    let position = loop {
        let part = file.read_part()?;
        // This comes first, since another release's rows may look damaged to this one.
        let mut singles = part.rows.iter().filter(|row| row.table == Table::Singles as u32);
        if let Some(row) = singles.find(|row| row.key == GENESIS) {
            check_genesis(&row.value, genesis).map_err(io::Error::other)?;
            is_ours = true;
        }
        let end = end(&part);
        let rows = part.rows.into_iter().map(snapshot::row).collect::<Option<_>>();
        disk.rows.extend(rows.ok_or_else(damaged)?)?;
        if let Some(position) = end {
            break position;
        }
    };
    if !is_ours || !file.has_payloads {
        return Err(damaged());
    }
    while let Some(payloads) = file.read_payloads()? {
        disk.payloads.restore(&payloads)?;
    }
    disk.finish(log, position, Source::Backup).await
}

/// Where a new disk's state comes from.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// All that came after it is given up.
    Backup,
    /// No replica holds anything later.
    Upgrade,
}

/// An empty disk that is being filled.
pub(crate) struct NewDisk {
    pub rows: Box<dyn Staged>,
    pub payloads: Store,
}

impl NewDisk {
    pub fn open(state: &dyn StateDisk, payloads: Arc<dyn Files>) -> io::Result<Self> {
        // A salt guards the scan for unbound payloads, which passes over restored segments. So any will do.
        Ok(Self { rows: state.stage()?, payloads: Store::open(payloads, <_>::default(), 0)? })
    }

    /// Makes it durable, as the state at `position`.
    pub async fn finish(
        self,
        log: &dyn LogDisk,
        position: Position,
        source: Source,
    ) -> io::Result<Position> {
        let (term, record) = match source {
            Source::Backup => ((position.epoch() + 1) * TERMS_PER_EPOCH, Record::of_backup()),
            Source::Upgrade => (position.term, Record::of_upgrade()),
        };
        // The rows come last, so that no crash leaves a state without its payloads, or from later than
        // the disk's last vote.
        self.payloads.sync()?;
        log.save_vote(Vote { term, replica: NOBODY, elected: false })?;
        log.save_record(encode(&record).into())?;
        log.sync().await?;
        self.rows.install(position).map(|()| position)
    }
}
