//! A snapshot in a file, for the day when all five disks are gone.
//!
//! The file is a header, and then the snapshot's parts as they come from a replica. Each part is
//! followed by the hash of everything so far, so no row is used before it has been checked.

use std::fs::{self, File, TryLockError};
use std::future::ready;
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use tollgate_protocol::{ClusterId, Genesis, REPLICAS, Root, RowHasher, TERMS_PER_EPOCH, encode};
use tollgate_rules::{GENESIS, Table, check_genesis};

use crate::consensus::peer::{Peers, QUORUM, snapshot, unexpected};
use crate::host::os::{
    FileLog, FileState, MAX_MESSAGE_BYTES, claim_directory, create_directory, release_directory,
};
use crate::host::{Link, LogDisk, StateDisk, Vote};
use crate::proto::{Nothing, SnapshotPart, request, response};
use crate::recovery::fencing::Record;
use crate::recovery::rejoin::NOBODY;
use crate::state::Milestones;
use crate::{Position, ReplicaId};

const MAGIC: &[u8; 18] = b"tollgate backup 1\n";
/// How a backup of any release begins.
const ANY_MAGIC: &[u8] = b"tollgate backup ";
/// How much longer replicas may take to hash their rows than one took to send them.
const HASHING_PATIENCE: Duration = Duration::from_secs(3600);
/// An empty file that is in a data directory from the start of a restore until it has succeeded.
const UNFINISHED: &str = "restore-unfinished";
/// How the name begins of the folder in which one restore does its work.
const DRAFT: &str = "restoring-";
const FOLDERS: [&str; 2] = ["state", "log"];

impl Peers {
    /// Copies the state of `replica` to `file`, from which it can be [restored](restore), and says
    /// which entry that is. It fails unless three replicas have made the hash of just those rows.
    pub async fn back_up(
        &self,
        replica: ReplicaId,
        cluster: ClusterId,
        file: impl io::Write,
    ) -> io::Result<Position> {
        let request = stream::iter([request::Kind::Export(Nothing {})]);
        let parts = self.exchange(replica, Link::Bulk, request).map(|response| match response? {
            response::Kind::Exported(part) => Ok(part),
            _ => Err(unexpected()),
        });
        let (position, rows) = write(cluster, parts, file).await?;
        let hashes = (0..REPLICAS as ReplicaId).map(|peer| self.state_hash(peer, position.index));
        let same = FuturesUnordered::from_iter(hashes)
            .filter(|hash| ready(hash.as_ref().is_ok_and(|hash| *hash == rows)))
            .take_until(tokio::time::sleep(HASHING_PATIENCE));
        match same.take(QUORUM).count().await {
            QUORUM => Ok(position),
            same => Err(io::Error::other(format!(
                "only {same} of the replicas gave the hash of what replica {replica} sent, and \
                 {QUORUM} must; see `tollgate operator hashes`, and try again"
            ))),
        }
    }
}

/// Writes a whole snapshot of `cluster` to `file`, and gives its place in the log and its hash.
async fn write(
    cluster: ClusterId,
    mut parts: impl Stream<Item = io::Result<SnapshotPart>> + Unpin,
    mut file: impl Write,
) -> io::Result<(Position, Root)> {
    let mut rows = RowHasher::default();
    let mut hasher = blake3::Hasher::new();
    file.write_all(MAGIC)?;
    file.write_all(&encode(&cluster))?;
    while let Some(part) = parts.try_next().await? {
        let bytes = part.encode_to_vec();
        file.write_all(&(bytes.len() as u64).to_le_bytes())?;
        file.write_all(&bytes)?;
        file.write_all(hasher.update(&bytes).finalize().as_bytes())?;
        for row in &part.rows {
            rows.add(row.table.try_into().map_err(|_| unexpected())?, &row.key, &row.value);
        }
        if let Some(position) = end(&part) {
            return file.flush().map(|()| (position, rows.finish()));
        }
    }
    Err(io::Error::other("the replica stopped before it had sent everything"))
}

/// Gives the whole backup in `draft` the name `file`, unless that would replace a later one,
/// one of a log that the judge has lost, or a file that is no backup.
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

/// A whole backup that is about to replace a file, under a name by which its rivals find it.
///
/// Each takes such a name, removes its rivals, and only then checks the file. So one that stalls
/// after its check has nothing left to rename by the time that another has replaced the file.
struct Successor(PathBuf);

impl Successor {
    fn check(draft: &Path, file: &Path) -> io::Result<Self> {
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
        let why = match earlier_backup(file)?.filter(|found| found.cluster == new.cluster) {
            Some(found) if found.position > new.position => format!(
                "it holds a backup of {}, and this one is only of {}",
                found.position, new.position
            ),
            Some(found) if new.milestones.rule_out(&found.milestones) => format!(
                "it holds a backup of {}, and the judge no longer has that log: it has been \
                 founded anew on empty disks, or has gone back. Keep that file",
                found.position
            ),
            _ => return Ok(successor),
        };
        Err(io::Error::other(format!("{why}; use another name")))
    }

    fn replace(self, file: &Path) -> io::Result<()> {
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
struct BackupHeader {
    cluster: ClusterId,
    position: Position,
    milestones: Milestones,
}

/// The backup at `file`, if there is one that this release can read. Fails if anything else than a
/// backup or an empty file is there: it may be a key.
fn earlier_backup(file: &Path) -> io::Result<Option<BackupHeader>> {
    let metadata = match fs::metadata(file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        metadata => metadata?,
    };
    let mut first = vec![];
    if metadata.is_file() {
        File::open(file)?.take(ANY_MAGIC.len() as u64).read_to_end(&mut first)?;
    }
    if !metadata.is_file() || !first.is_empty() && first != ANY_MAGIC {
        return Err(io::Error::other("what is there is not a backup; use another name"));
    }
    match read_header(file) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        start => start.map(Some),
    }
}

fn read_header(file: &Path) -> io::Result<BackupHeader> {
    let (mut file, mut hasher) = (File::open(file)?, blake3::Hasher::new());
    if take(&mut file)? != *MAGIC {
        return Err(damaged());
    }
    let cluster = ClusterId(take(&mut file)?);
    let mut part = read_part(&mut file, &mut hasher)?;
    let at = part.position.or(part.end.and_then(|end| end.position)).ok_or_else(damaged)?;
    let position = Position { term: at.term, index: at.index };
    // Tables come in order.
    let milestones = loop {
        let is_last =
            part.end.is_some() || part.rows.iter().any(|it| it.table > Table::Singles as u32);
        let mut rows = part.rows.into_iter().filter_map(snapshot::row);
        match rows.find_map(|row| Milestones::in_row(&row)) {
            None if !is_last => part = read_part(&mut file, &mut hasher)?,
            found => break found.unwrap_or_default(),
        }
    };
    Ok(BackupHeader { cluster, position, milestones })
}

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
    let unfinished = data.join(UNFINISHED);
    let directory = begin_restore(data)?;
    clear(data)?;
    // The stores remove files by their paths. If this restore stalls, and `data` is moved aside and
    // made anew, only a name of its own keeps it from the files of the next.
    let draft = data.join(format!("{DRAFT}{:x}", u128::from_le_bytes(tollgate_wire::random())));
    let position = unpack(genesis, file, &draft).and_then(|position| {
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

fn unpack(genesis: &Genesis, file: &Path, data: &Path) -> io::Result<Position> {
    let file = io::BufReader::new(File::open(file)?);
    let state = FileState::open(&data.join("state"))?;
    let log = FileLog::open(&data.join("log"))?;
    futures::executor::block_on(restore_onto(genesis, file, &state, &log))
}

/// What [`restore`] does to a replica's two empty disks, whatever they are made of.
pub async fn restore_onto(
    genesis: &Genesis,
    mut file: impl Read,
    state: &dyn StateDisk,
    log: &dyn LogDisk,
) -> io::Result<Position> {
    if take(&mut file)? != *MAGIC {
        return Err(io::Error::other("it is not a backup, or is one from another release"));
    }
    if ClusterId(take(&mut file)?) != genesis.cluster {
        return Err(io::Error::other("it is a backup of another cluster"));
    }
    let mut staged = state.stage()?;
    let mut hasher = blake3::Hasher::new();
    let mut is_ours = false;
    let position = loop {
        let part = read_part(&mut file, &mut hasher)?;
        // This comes first, since another release's rows may look damaged to this one.
        let mut singles = part.rows.iter().filter(|row| row.table == Table::Singles as u32);
        if let Some(row) = singles.find(|row| row.key == GENESIS) {
            check_genesis(&row.value, genesis).map_err(io::Error::other)?;
            is_ours = true;
        }
        let end = end(&part);
        let rows = part.rows.into_iter().map(snapshot::row).collect::<Option<_>>();
        staged.extend(rows.ok_or_else(damaged)?)?;
        if let Some(position) = end {
            break position;
        }
    };
    if !is_ours {
        return Err(damaged());
    }
    // The term comes first, so that no crash leaves a state from later than the disk's last vote.
    let term = (position.epoch() + 1) * TERMS_PER_EPOCH;
    log.save_vote(Vote { term, replica: NOBODY, elected: false })?;
    log.save_record(encode(&Record::of_backup()).into())?;
    log.sync().await?;
    staged.install(position).map(|()| position)
}

fn read_part(file: &mut impl Read, hasher: &mut blake3::Hasher) -> io::Result<SnapshotPart> {
    let length = usize::try_from(u64::from_le_bytes(take(file)?)).ok();
    let mut bytes = vec![0; length.filter(|&it| it <= MAX_MESSAGE_BYTES).ok_or_else(damaged)?];
    fill(file, &mut bytes)?;
    if hasher.update(&bytes).finalize() != take::<32>(file)? {
        return Err(damaged());
    }
    SnapshotPart::decode(&bytes[..]).map_err(|_| damaged())
}

fn end(part: &SnapshotPart) -> Option<Position> {
    part.end?.position.map(|at| Position { term: at.term, index: at.index })
}

fn take<const N: usize>(file: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    fill(file, &mut bytes).map(|()| bytes)
}

fn fill(file: &mut impl Read, bytes: &mut [u8]) -> io::Result<()> {
    let is_short = |error: &io::Error| error.kind() == io::ErrorKind::UnexpectedEof;
    file.read_exact(bytes).map_err(|error| if is_short(&error) { damaged() } else { error })
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged or cut short; use another backup")
}

#[cfg(test)]
mod tests {
    use tollgate_rules::FORMAT;

    use super::*;
    use crate::proto::snapshot_part::{End, Row};

    fn genesis() -> Genesis {
        let at = |n| format!("judge{n}:1");
        let at = |n| tollgate_wire::Addresses { parties: at(n), peers: at(n), http: at(n) };
        let founding =
            tollgate_wire::found((0..5).map(at).collect(), <_>::default(), <_>::default());
        founding.unwrap().cluster.genesis
    }

    /// Saves a backup as a release with `format` would, under `genesis`.
    fn save(file: &Path, format: u32, genesis: &Genesis) {
        save_at(file, format, genesis, 3);
    }

    fn save_at(file: &Path, format: u32, genesis: &Genesis, index: u64) {
        let row = Row { table: 0, key: GENESIS.into(), value: encode(&(format, genesis)).into() };
        let mut end = End::default();
        end.position.get_or_insert_default().index = index;
        let part = SnapshotPart { rows: vec![row], end: Some(end), ..<_>::default() };
        let saved = write(genesis.cluster, stream::iter([Ok(part)]), File::create(file).unwrap());
        futures::executor::block_on(saved).unwrap();
    }

    #[test]
    fn a_backup_that_no_replica_could_run_is_refused_and_leaves_room_for_any_release() {
        let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
        let [file, data] = ["backup", "data"].map(|name| root.path().join(name));
        let mut edited = ours.clone();
        edited.settings.allowance_ms += 1;
        for (format, genesis, why) in [
            (FORMAT - 1, &ours, "another release wrote it"),
            (FORMAT + 1, &edited, "another release wrote it"),
            (FORMAT, &edited, "other settings"),
        ] {
            save(&file, format, genesis);
            let refusal = restore(&ours, &file, &data).unwrap_err().to_string();
            assert!(refusal.contains(why), "{refusal}");
            let left = fs::read_dir(&data).unwrap().map(|it| it.unwrap().file_name());
            assert_eq!(Vec::from_iter(left), [UNFINISHED]);
        }
        // An earlier release leaves its mark when it fails.
        File::create(data.join("format-4")).unwrap();
        save(&file, FORMAT, &ours);
        assert_eq!(restore(&ours, &file, &data).unwrap().index, 3);
        refuse_unfinished_restore(&data).unwrap();
    }

    /// The root of a new volume holds only `lost+found`.
    #[test]
    fn a_new_volume_takes_a_restore() {
        let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
        let [file, data] = ["backup", "data"].map(|name| root.path().join(name));
        fs::create_dir_all(data.join("lost+found")).unwrap();
        save(&file, FORMAT, &ours);
        assert_eq!(restore(&ours, &file, &data).unwrap().index, 3);
    }

    #[test]
    fn a_backup_is_kept_though_its_caller_has_locked_the_directory() {
        let root = tempfile::tempdir().unwrap();
        let [draft, file] = ["draft", "backup"].map(|name| root.path().join(name));
        let held = File::open(&root).unwrap();
        held.lock().unwrap();
        save(&draft, FORMAT, &genesis());
        keep_backup(&draft, &file).unwrap();
    }

    #[test]
    fn a_replicas_files_beside_a_failed_restores_mark_are_kept() {
        let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
        let [file, data] = ["backup", "data"].map(|name| root.path().join(name));
        save(&file, FORMAT, &ours);
        begin_restore(&data).unwrap();
        fs::create_dir(data.join("state")).unwrap();
        for name in ["state/rows", "born-1"] {
            File::create(data.join(name)).unwrap();
        }
        assert!(restore(&ours, &file, &data).is_err() && data.join("state/rows").exists());
        assert!(refuse_unfinished_restore(&data).unwrap_err().to_string().contains("remove"));
    }

    #[test]
    fn a_backup_that_has_stalled_does_not_replace_a_later_one() {
        let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
        let [draft, file] = ["draft", "backup"].map(|name| root.path().join(name));
        let index_after = |genesis, index| {
            save_at(&draft, FORMAT, genesis, index);
            let is_confirmed = keep_backup(&draft, &file).is_ok();
            let kept = read_header(&file).unwrap().position;
            assert_eq!(is_confirmed, kept.index == index);
            kept.index
        };
        assert_eq!([5, 5, 9, 7].map(|index| index_after(&ours, index)), [5, 5, 9, 9]);
        let other = genesis();
        assert_eq!(index_after(&other, 2), 2);
    }

    #[test]
    fn a_backup_that_stalls_after_its_last_check_does_not_replace_a_later_one() {
        let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
        let [draft, file, other] = ["draft", "backup", "other"].map(|name| root.path().join(name));
        let stall = |file| {
            save_at(&draft, FORMAT, &ours, 3);
            Successor::check(&draft, file).unwrap()
        };
        let (stalled, unrelated) = (stall(&file), stall(&other));
        save_at(&draft, FORMAT, &ours, 38);
        keep_backup(&draft, &file).unwrap();
        let is_confirmed = stalled.replace(&file).is_ok();
        assert_eq!((is_confirmed, read_header(&file).unwrap().position.index), (false, 38));
        unrelated.replace(&other).unwrap();
        assert_eq!(fs::read_dir(&root).unwrap().count(), 2);
    }

    #[test]
    fn a_backup_replaces_no_file_but_a_backup_or_an_empty_one() {
        let root = tempfile::tempdir().unwrap();
        let [draft, file] = ["draft", "file"].map(|name| root.path().join(name));
        for (there, is_replaced) in [
            ("version = 1\nkey = \"00\"\n", false),
            ("t", false),
            ("", true),
            ("tollgate backup 1\ncut short", true),
            ("tollgate backup 0\n", true),
        ] {
            fs::write(&file, there).unwrap();
            save(&draft, FORMAT, &genesis());
            assert_eq!(keep_backup(&draft, &file).is_ok(), is_replaced, "{there}");
            assert_eq!(fs::read(&file).unwrap() != there.as_bytes(), is_replaced);
            assert_eq!(fs::read_dir(&root).unwrap().count(), 1);
        }
    }

    /// Starts a restore from a pipe, which stalls before the last byte of `file`. What is returned
    /// lets it go on, with that byte or without.
    fn stall(
        genesis: &Genesis,
        file: &Path,
        data: &Path,
    ) -> impl FnOnce(bool) -> io::Result<Position> + use<> {
        let (pipe, bytes) = (file.with_extension("pipe"), fs::read(file).unwrap());
        assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
        let (genesis, from, to) = (genesis.clone(), pipe.clone(), data.to_owned());
        let restoring = std::thread::spawn(move || restore(&genesis, &from, &to));
        let mut pipe = File::options().write(true).open(pipe).unwrap();
        // It reads past the header only once it has made a place for the rows.
        let (header, rest) =
            bytes[..bytes.len() - 1].split_at(MAGIC.len() + size_of::<ClusterId>());
        for piece in [header, rest] {
            pipe.write_all(piece).unwrap();
            while rustix::io::ioctl_fionread(&pipe).unwrap() > 0 {
                std::thread::yield_now();
            }
        }
        move |is_whole| {
            pipe.write_all(&bytes[bytes.len() - usize::from(is_whole)..]).unwrap();
            drop(pipe);
            restoring.join().unwrap()
        }
    }

    #[test]
    fn a_restore_that_has_stalled_never_harms_a_later_one() {
        for is_whole in [false, true] {
            let (root, ours) = (tempfile::tempdir().unwrap(), genesis());
            let [file, data, aside] =
                ["backup", "data", "aside"].map(|name| root.path().join(name));
            save(&file, FORMAT, &ours);
            let go_on = stall(&ours, &file, &data);
            let refusal = restore(&ours, &file, &data).unwrap_err();
            assert_eq!(refusal.kind(), io::ErrorKind::ResourceBusy);

            fs::rename(&data, aside).unwrap();
            restore(&ours, &file, &data).unwrap();
            let first = go_on(is_whole);
            let state = FileState::open(&data.join("state")).unwrap();
            assert_eq!(state.position().unwrap().index, 3);
            assert!(first.is_err());
        }
    }
}
