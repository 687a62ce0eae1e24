//! A snapshot in a file, for the day when all five disks are gone.
//!
//! The file is a header, and then the snapshot's parts as they come from a replica. Each part is
//! followed by the hash of everything so far, so no row is used before it has been checked.

use std::fs::{self, File};
use std::future::ready;
use std::io::{self, Read, Write};
use std::path::Path;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use prost::Message;
use tollgate_protocol::{ClusterId, REPLICAS, Root, RowHasher, TERMS_PER_EPOCH, encode};

use crate::host::{Link, LogDisk, StateDisk, Vote};
use crate::os::{FileLog, FileState, MAX_MESSAGE_BYTES, claim_directory};
use crate::peer::{Peers, QUORUM, snapshot, unexpected};
use crate::proto::{Nothing, SnapshotPart, request, response};
use crate::rejoin::NOBODY;
use crate::roster::Record;
use crate::{Position, ReplicaId};

const MAGIC: &[u8; 18] = b"tollgate backup 1\n";
/// How much longer replicas may take to hash their rows than one took to send them.
const HASHING_PATIENCE: Duration = Duration::from_secs(3600);
/// An empty file that is in a data directory from the start of a restore until it has succeeded.
const UNFINISHED: &str = "restore-unfinished";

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

/// Makes `data` a replica's disk that holds the backup in `file`. It must be empty, or hold a
/// restore that failed.
///
/// No replica starts on what a failure leaves. An empty directory would not do, since five empty
/// disks found a new judge.
///
/// The restored judge will hold its elections above `term`. That must exceed any term that the lost
/// one reached, or the same term and index could name two entries.
pub fn restore(cluster: ClusterId, file: &Path, data: &Path, term: u64) -> io::Result<Position> {
    let unfinished = data.join(UNFINISHED);
    fs::create_dir_all(data)?;
    if unfinished.exists() {
        for folder in ["state", "log"].map(|name| data.join(name)) {
            folder.exists().then(|| fs::remove_dir_all(folder)).transpose()?;
        }
    } else if fs::read_dir(data)?.next().is_some() {
        let why = format!("{} is not empty; move what is there aside, and keep it", data.display());
        return Err(io::Error::new(io::ErrorKind::DirectoryNotEmpty, why));
    }
    File::create(&unfinished)?;
    claim_directory(data)?;
    let position = unpack(cluster, io::BufReader::new(File::open(file)?), data, term)?;
    fs::remove_file(unfinished)?;
    File::open(data)?.sync_all().map(|()| position)
}

/// Fails if `data` is what a failed [`restore`] has left.
pub(crate) fn refuse_unfinished_restore(data: &Path) -> io::Result<()> {
    let why = "a restore into it has not finished; run `tollgate operator restore` again";
    match data.join(UNFINISHED).try_exists()? {
        true => Err(io::Error::new(io::ErrorKind::Unsupported, why)),
        false => Ok(()),
    }
}

fn unpack(cluster: ClusterId, file: impl Read, data: &Path, term: u64) -> io::Result<Position> {
    let state = FileState::open(&data.join("state"))?;
    let log = FileLog::open(&data.join("log"))?;
    futures::executor::block_on(restore_onto(cluster, file, &state, &log, term))
}

/// What [`restore`] does to a replica's two empty disks, whatever they are made of.
pub async fn restore_onto(
    cluster: ClusterId,
    mut file: impl Read,
    state: &dyn StateDisk,
    log: &dyn LogDisk,
    term: u64,
) -> io::Result<Position> {
    if take(&mut file)? != *MAGIC {
        return Err(io::Error::other("it is not a backup, or is one from another release"));
    }
    if ClusterId(take(&mut file)?) != cluster {
        return Err(io::Error::other("it is a backup of another cluster"));
    }
    let mut staged = state.stage()?;
    let mut hasher = blake3::Hasher::new();
    let position = loop {
        let part = read_part(&mut file, &mut hasher)?;
        let end = end(&part);
        let rows = part.rows.into_iter().map(snapshot::row).collect::<Option<_>>();
        staged.extend(rows.ok_or_else(damaged)?)?;
        if let Some(position) = end {
            break position;
        }
    };
    // The term comes first, so that no crash leaves a state from later than the disk's last vote.
    let term = term.max((position.term / TERMS_PER_EPOCH + 1) * TERMS_PER_EPOCH);
    log.save_vote(Vote { term, replica: NOBODY, elected: false })?;
    log.save_record(encode(&Record::of_backup(term)).into())?;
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
