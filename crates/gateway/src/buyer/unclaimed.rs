//! What a buyer keeps of orders that may yet be claimed, so that it outlasts the buyer's process.
//!
//! Each try at an answer has a file of its own, if it has anything to keep: when its last order expires,
//! and then the excerpts that its servers signed. The process that wrote a file removes it once the claim
//! has been examined, or none can come. Files that another process wrote are *inherited*. That process may
//! still be finishing its purchases, so they are listed and read again for every look.
//!
//! A gateway keeps these files in its data directory. For the peers that share only its cache, it puts a copy
//! with no excerpts there.
//!
//! While a stream goes well, its file is only in the process's [log](crate::file_log).
//!
//! The version of a file's format is the first byte of its name, so that no crash can leave a file without one.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{fmt, fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tollgate_protocol::{AnswerId, ClusterId, LogTime, PartyKey, Signed, SignedTokens, encode};

use crate::disk;
use crate::file_log::{FileLog, Logs};
use crate::watchdog::{Hung, Watchdog};

const SUFFIX: &str = ".order";
const VERSION: u8 = 1;
const LOG_SEGMENT_BYTES: usize = 8 << 20;
/// A file that nobody could use, such as that of a user who has been dropped, goes after this long.
const STALE_AFTER: Duration = Duration::from_secs(90 * 24 * 3600);

/// The tokens that servers have signed for one answer. It only grows, and all its clones are the same list.
pub type Excerpts = watch::Sender<Vec<Signed<SignedTokens>>>;

#[derive(Default)]
pub(super) struct Unclaimed {
    /// Beside those of peers.
    folder: OnceLock<Folder>,
    /// One that outlasts that. If there is one, the excerpts go there.
    durable: OnceLock<Folder>,
    /// How many [`Hold`]s each answer has, if any.
    holds: Mutex<BTreeMap<AnswerId, usize>>,
}

#[derive(Clone)]
struct Folder {
    path: PathBuf,
    /// Tells this process's files from inherited ones.
    writer: [u8; 8],
    log: FileLog,
    watchdog: Watchdog,
    problems: Arc<Problems>,
}

/// The files that the operator has been warned of. Each is met again at every look.
#[derive(Default)]
struct Problems(Mutex<BTreeSet<PathBuf>>);

/// Says that this process may order an answer, or has an order for it that may be claimed.
pub(super) struct Hold(Arc<Unclaimed>, AnswerId);

#[derive(BorshSerialize, BorshDeserialize)]
struct Name {
    user: PartyKey,
    id: AnswerId,
    writer: [u8; 8],
    attempt: [u8; 8],
}

/// What could be read of a file.
pub(super) struct Contents {
    pub expiry: LogTime,
    pub excerpts: Vec<Signed<SignedTokens>>,
    /// Whether it has other bytes too. It may also be that its writer is in the middle of them.
    pub is_damaged: bool,
}

/// One try's file, which is not made until it is first saved.
pub(super) struct OrderFile {
    path: PathBuf,
    log: FileLog,
    watchdog: Watchdog,
    has_been_opened: bool,
    /// What is known to be in the file itself, and what has gone to the log.
    saved: Written,
    logged: Written,
    /// The copy for peers, if they cannot see this one.
    notice: Option<Box<Self>>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Written {
    expiry: LogTime,
    excerpts: usize,
    bytes: u32,
}

impl Written {
    /// The parts to write, each at its offset, and what will have been written then. None if nothing is new.
    fn update(self, expiry: LogTime, excerpts: &Excerpts) -> Option<(Vec<Part>, Self)> {
        let excerpts = excerpts.borrow();
        let news = Vec::from_iter(excerpts[self.excerpts..].iter().flat_map(encode));
        let from = self.bytes.max(size_of::<LogTime>() as u32);
        let after = Self { expiry, excerpts: excerpts.len(), bytes: from + news.len() as u32 };
        let head = (expiry != self.expiry).then(|| (0, encode(&expiry)));
        (after != self).then(|| (head.into_iter().chain([(from, news)]).collect(), after))
    }
}

type Part = (u32, Vec<u8>);

/// A file that another process wrote.
pub(super) struct Inherited {
    pub user: PartyKey,
    pub id: AnswerId,
    path: PathBuf,
    problems: Arc<Problems>,
}

impl Problems {
    fn report(&self, path: &Path, why: impl fmt::Display) {
        if self.0.lock().insert(path.to_owned()) {
            tracing::warn!(path = %path.display(), "no server can be held to the tokens in this file: {why}");
        }
    }
}

impl Name {
    fn to_file_name(&self) -> String {
        hex::encode(encode(&(VERSION, self))) + SUFFIX
    }

    /// The first release's names have no version, and its files are otherwise those of version 1.
    fn parse(stem: &str) -> Result<Self, &'static str> {
        const FOREIGN: &str = "its name is not one that a gateway gives";
        let bytes = hex::decode(stem).map_err(|_| FOREIGN)?;
        borsh::from_slice(&bytes).or_else(|_| match &bytes[..] {
            [VERSION, name @ ..] => borsh::from_slice(name).map_err(|_| FOREIGN),
            _ => Err("it is from a later release; run that one"),
        })
    }
}

impl Unclaimed {
    /// Only the first call counts. Says whether it had no folder of either kind before.
    pub fn keep_in(&self, path: PathBuf) -> io::Result<bool> {
        Ok(self.folder.set(Folder::make(path)?).is_ok() && self.durable.get().is_none())
    }

    /// The same, for the durable folder.
    pub fn keep_durably_in(&self, path: PathBuf) -> io::Result<bool> {
        Ok(self.durable.set(Folder::make(path)?).is_ok() && self.folder.get().is_none())
    }

    pub fn hold(self: &Arc<Self>, id: AnswerId) -> Hold {
        *self.holds.lock().entry(id).or_default() += 1;
        Hold(self.clone(), id)
    }

    /// Whether an order for this answer may yet be claimed, for all that this folder and this process know.
    pub async fn may_stand(&self, id: AnswerId) -> bool {
        let is_held = self.holds.lock().contains_key(&id);
        is_held || self.inherited().await.iter().any(|file| file.id == id) || self.is_hung()
    }

    /// Whether a list of files may lack some, since a disk hangs.
    pub fn is_hung(&self) -> bool {
        self.folder.get().into_iter().chain(self.durable.get()).any(|it| it.watchdog.is_hung())
    }

    pub fn file(&self, user: PartyKey, id: AnswerId) -> Option<OrderFile> {
        let in_cache = self.folder.get().map(|folder| folder.file(user, id));
        let Some(durable) = self.durable.get() else { return in_cache };
        Some(OrderFile { notice: in_cache.map(Box::new), ..durable.file(user, id) })
    }

    /// The files for this answer in the folders of other gateways that share the cache.
    pub async fn beside(&self, id: AnswerId) -> Vec<Inherited> {
        let Some(own) = self.folder.get().cloned() else { return vec![] };
        let watchdog = own.watchdog.clone();
        let look = move || {
            let entries = own.path.parent().and_then(|cache| cache.read_dir().ok());
            let folders = entries.into_iter().flatten().flatten().map(|entry| entry.path());
            let files = folders.filter(|it| *it != own.path).flat_map(|it| own.list(&it));
            files.filter(|file| file.id == id).collect()
        };
        watchdog.run(look).await.unwrap_or_default()
    }

    pub async fn inherited(&self) -> Vec<Inherited> {
        let folders = [self.durable.get().cloned(), self.folder.get().cloned()];
        let list = |own: Folder| {
            if let Err(error) = own.log.logs().recover() {
                own.problems.report(&own.path, error);
            }
            own.list(&own.path)
        };
        let mut files = Vec::new();
        for folder in folders.into_iter().flatten() {
            let watchdog = folder.watchdog.clone();
            files.extend(watchdog.run(move || list(folder)).await.unwrap_or_default());
        }
        files
    }
}

impl Folder {
    fn make(path: PathBuf) -> io::Result<Self> {
        disk::make_folder(&path)?;
        let log = FileLog::new(Logs::of(&path, "tokens"), LOG_SEGMENT_BYTES);
        Ok(Self {
            path,
            log,
            watchdog: Watchdog::default(),
            writer: tollgate_wire::random(),
            problems: Arc::default(),
        })
    }

    fn file(&self, user: PartyKey, id: AnswerId) -> OrderFile {
        let name = Name { user, id, writer: self.writer, attempt: tollgate_wire::random() };
        OrderFile {
            path: self.path.join(name.to_file_name()),
            has_been_opened: false,
            log: self.log.clone(),
            watchdog: self.watchdog.clone(),
            saved: Written::default(),
            logged: Written::default(),
            notice: None,
        }
    }

    /// The files in `folder` that other processes wrote.
    fn list(&self, folder: &Path) -> Vec<Inherited> {
        let inherited = |entry: fs::DirEntry| {
            let path = entry.path();
            let name = Name::parse(entry.file_name().to_str()?.strip_suffix(SUFFIX)?);
            let Name { user, id, writer, .. } =
                name.inspect_err(|why| self.problems.report(&path, why)).ok()?;
            if writer == self.writer {
                return None;
            }
            let written_at = entry.metadata().and_then(|it| it.modified()).ok()?;
            if written_at.elapsed().is_ok_and(|age| age > STALE_AFTER) {
                self.problems.report(&path, "it was of no use for 90 days, and is removed");
                _ = fs::remove_file(path);
                return None;
            }
            Some(Inherited { user, id, path, problems: self.problems.clone() })
        };
        fs::read_dir(folder).into_iter().flatten().flatten().filter_map(inherited).collect()
    }
}

impl Hold {
    pub fn is_shared(&self) -> bool {
        self.0.holds.lock()[&self.1] > 1
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let mut holds = self.0.holds.lock();
        match holds.get_mut(&self.1) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(holds.remove(&self.1)),
        }
    }
}

impl OrderFile {
    /// Adds what is new to the log. A disk that fails stops no purchase, since memory still serves until a restart.
    pub async fn log(&mut self, expiry: LogTime, excerpts: &Excerpts) -> Result<(), Hung> {
        if let Some((parts, logged)) = self.logged.update(expiry, excerpts) {
            self.log.write(&self.path, parts);
            self.logged = logged;
        }
        let log = self.log.clone();
        self.watchdog.wait(async move { _ = log.flush().await }).await
    }

    /// The same, but to the file itself, which other gateways see while this one lives.
    pub async fn save(&mut self, expiry: LogTime, excerpts: &Excerpts) -> Result<(), Hung> {
        let written = self.write(expiry, excerpts).await;
        if let Some(notice) = &mut self.notice {
            _ = notice.write(expiry, &Excerpts::default()).await;
        }
        written
    }

    async fn write(&mut self, expiry: LogTime, excerpts: &Excerpts) -> Result<(), Hung> {
        while let Some((parts, saved)) = self.saved.update(expiry, excerpts) {
            let (path, had) = (self.path.clone(), u64::from(self.saved.bytes));
            let write = move |file: &fs::File| {
                // The next gateway removes a file that it is done with.
                if file.metadata()?.len() < had {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                parts
                    .iter()
                    .try_for_each(|(offset, bytes)| file.write_all_at(bytes, (*offset).into()))
            };
            self.has_been_opened = true;
            match self.watchdog.run(move || disk::update(&path, write)).await? {
                Ok(()) => self.saved = saved,
                Err(_) if had > 0 => self.saved = Written::default(),
                Err(error) => {
                    tracing::warn!(%error, "cannot save an order; a restart would forget it");
                    return Ok(());
                }
            }
        }
        self.log.remove(&self.path);
        self.logged = Written::default();
        Ok(())
    }

    pub fn remove(self) {
        self.notice.into_iter().for_each(|notice| notice.remove());
        self.log.remove(&self.path);
        if self.has_been_opened {
            spawn_blocking(|| fs::remove_file(self.path));
        }
    }
}

impl Inherited {
    /// None if the file is gone, is still being made, or cannot be read.
    pub async fn read(&self, cluster: ClusterId) -> Option<Contents> {
        let path = self.path.clone();
        let read = move || fs::read(path).map(|bytes| Contents::parse(&bytes, cluster));
        spawn_blocking(read).await.ok()?.unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                self.report(error);
            }
            None
        })
    }

    /// Warns the operator, once, that the file or a part of it is of no use.
    pub fn report(&self, why: impl fmt::Display) {
        self.problems.report(&self.path, why);
    }

    pub async fn remove(self) {
        self.problems.0.lock().remove(&self.path);
        _ = spawn_blocking(|| fs::remove_file(self.path)).await;
    }
}

impl Contents {
    fn parse(mut bytes: &[u8], cluster: ClusterId) -> Option<Self> {
        let expiry = LogTime::deserialize(&mut bytes).ok()?;
        let mut contents = Self { expiry, excerpts: vec![], is_damaged: false };
        while !bytes.is_empty() {
            let Ok(excerpt) = Signed::<SignedTokens>::deserialize(&mut bytes) else {
                return Some(Self { is_damaged: true, ..contents });
            };
            match excerpt.verify(cluster) {
                Ok(()) => contents.excerpts.push(excerpt),
                Err(_) => contents.is_damaged = true,
            }
        }
        Some(contents)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::Identity;

    use super::*;

    const CLUSTER: ClusterId = ClusterId([1; 32]);
    const ID: AnswerId = AnswerId([2; 32]);

    fn excerpt() -> Signed<SignedTokens> {
        Identity::from_secret([3; 32])
            .sign(CLUSTER, SignedTokens { id: ID, start: 0, tokens: vec![7] })
    }

    fn opened(folder: &Path) -> Unclaimed {
        let unclaimed = Unclaimed::default();
        unclaimed.keep_in(folder.to_owned()).unwrap();
        unclaimed
    }

    #[tokio::test]
    async fn files_of_this_release_and_of_the_first_are_read_and_a_later_ones_is_kept_and_reported()
    {
        let folder = tempfile::tempdir().unwrap();
        // A key that begins like a version must not be taken for one.
        let user = PartyKey([VERSION; 32]);
        let mut file = opened(folder.path()).file(user, ID).unwrap();
        file.save(LogTime(9), &Excerpts::new(vec![excerpt()])).await.unwrap();
        assert!(file.path.file_name().unwrap().to_str().unwrap().starts_with("01"));
        let name = hex::encode([&user.0[..], &ID.0, &[4; 16]].concat()) + SUFFIX;
        let bytes = encode(&(9_u64, excerpt()));
        let later = folder.path().join(format!("02{name}"));
        fs::write(folder.path().join(name), &bytes).unwrap();
        fs::write(&later, &bytes).unwrap();

        let next = opened(folder.path());
        let files = next.inherited().await;
        assert_eq!(files.len(), 2);
        for file in files {
            let Contents { expiry, excerpts, is_damaged } = file.read(CLUSTER).await.unwrap();
            assert_eq!((file.user, file.id, expiry), (user, ID, LogTime(9)));
            assert_eq!((excerpts, is_damaged), (vec![excerpt()], false));
        }
        assert!(later.exists());
        assert_eq!(*next.folder.get().unwrap().problems.0.lock(), [later].into());
    }

    #[test]
    fn signed_tokens_that_are_cut_or_altered_are_noticed() {
        let bytes = encode(&(9_u64, excerpt()));
        for at in size_of::<LogTime>() + 1..bytes.len() {
            let flipped = [&bytes[..at], &[!bytes[at]], &bytes[at + 1..]].concat();
            for damaged in [&bytes[..at], &flipped] {
                let contents = Contents::parse(damaged, CLUSTER).unwrap();
                assert!(contents.is_damaged && contents.excerpts.is_empty());
            }
        }
    }
}
