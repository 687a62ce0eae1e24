//! Which request has an unfinished purchase, among all the gateways that share a cache.
//!
//! One rule decides: a request has a purchase for as long as it holds the [`Lock`] on that purchase's
//! [file](super::saved). A file that is not locked is free for a retry at any gateway, which moves it to its own
//! folder. The kernel frees the locks of a gateway that dies. What a gateway remembers only says where to try.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tollgate_protocol::PartyKey;

use super::nonces::Fingerprint;
use super::saved::{self, Record};
use crate::disk;

/// Half an hour more than a failed purchase's file is [dated back](saved::put_first).
pub const TAKEN_WITHIN: Duration = Duration::from_secs(90 * 60);
/// The extension of a file beside each folder whose gateway follows the rule. Older releases do not.
const MARK: &str = "shared";
/// How long a look at a lock is waited out. Only a gateway that is paused takes longer over one.
const LOOK_TIMEOUT_MS: u32 = 1000;

/// A purchase's file, which no other request can have until this is dropped.
#[derive(Debug)]
pub struct Lock(File);

/// Where a request keeps its lock. The disk's threads refer to it weakly, so it goes as soon as the request does.
pub type Hold = OnceLock<Lock>;

impl Lock {
    /// None if a request has it. It blocks.
    pub fn take(path: &Path) -> io::Result<Option<Self>> {
        let file = File::options().read(true).write(true).open(path)?;
        for _ in 0..LOOK_TIMEOUT_MS {
            match file.try_lock() {
                Ok(()) => {
                    let lock = Self(file);
                    // The request that had it may have removed or moved it since it was opened.
                    let is_there = path.metadata()?.ino() == lock.0.metadata()?.ino();
                    return Ok(is_there.then_some(lock));
                }
                Err(TryLockError::WouldBlock) if is_held(&file) => break,
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(1)),
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Makes the file, which is locked before it has its name. It blocks.
    fn make(path: &Path) -> io::Result<Self> {
        let draft = saved::draft(path);
        let lock = Self(disk::open(&draft)?);
        // On a disk with no locks the file still serves for a restart.
        _ = lock.0.try_lock();
        fs::rename(draft, path).map(|()| lock)
    }
}

impl Drop for Lock {
    /// Closing is not enough, since a flush or a new child process may have the file too.
    fn drop(&mut self) {
        _ = self.0.unlock();
    }
}

/// A look takes a shared lock and a request an exclusive one, so that no look is mistaken for a request.
fn is_held(file: &File) -> bool {
    file.try_lock_shared().is_err() || file.unlock().is_err()
}

/// Lets the gateways beside `folder` take up its purchases.
pub fn enter(folder: &Path) -> io::Result<()> {
    // The last release took purchases from a folder that had this file, unless the file was locked.
    _ = fs::remove_file(folder.with_added_extension("lock"));
    fs::write(folder.with_added_extension(MARK), [])
}

/// The other gateways' folders. It blocks.
pub fn folders_beside(own: &Path) -> Vec<PathBuf> {
    let entries = own.parent().and_then(|it| it.read_dir().ok()).into_iter().flatten().flatten();
    let marks =
        entries.map(|it| it.path()).filter(|it| it.extension().is_some_and(|it| it == MARK));
    marks.map(|mark| mark.with_extension("")).filter(|folder| folder != own).collect()
}

/// The free purchases for a request in `folders`, each with its file and how long ago it was tried.
/// The newest comes last. It blocks.
pub fn free_in(
    folders: &[PathBuf],
    user: PartyKey,
    fingerprint: Fingerprint,
) -> Vec<(Record, PathBuf, Duration)> {
    let if_free = |(path, record): (PathBuf, Record)| {
        let file = File::open(&path).ok().filter(|file| !is_held(file))?;
        let age = file.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_default();
        (age <= TAKEN_WITHIN).then_some((record, path, age))
    };
    let files = folders.iter().flat_map(|folder| saved::matching(folder, user, fingerprint));
    let mut free = Vec::from_iter(files.filter_map(if_free));
    free.sort_by_key(|(.., age)| std::cmp::Reverse(*age));
    free
}

/// How a request's attempt to take up a purchase ends.
#[derive(Debug, PartialEq)]
pub enum Outcome {
    Taken,
    /// It is in this gateway's folder and locked, as by the last gateway while that stops.
    Held,
    /// It has been delivered, or is another gateway's.
    Gone,
}

/// One purchase's file. All its tries at this gateway share this.
#[derive(Debug, Default)]
pub struct Custody {
    /// Where it was seen, if that was in another gateway's folder.
    pub found_at: Option<PathBuf>,
    /// It is held across the disk's work, so a retry never meets the lock of a try that was given up in that work.
    last_seen: Mutex<Place>,
}

#[derive(Debug, Default, PartialEq)]
enum Place {
    /// It has no file, so only this gateway knows of it.
    #[default]
    Memory,
    Here,
    Elsewhere,
}

impl Custody {
    pub fn of_file(found_at: Option<PathBuf>) -> Self {
        let place = if found_at.is_some() { Place::Elsewhere } else { Place::Here };
        Self { found_at, last_seen: place.into() }
    }

    /// Locks the file for `hold`. One in another folder goes to `path`, if it `may_move`.
    pub async fn take(self: Arc<Self>, path: PathBuf, may_move: bool, hold: Weak<Hold>) -> Outcome {
        let take = move || {
            let mut last_seen = self.last_seen.lock();
            if *last_seen == Place::Memory || hold.strong_count() == 0 {
                return Outcome::Taken;
            }
            let keep = |lock| {
                _ = hold.upgrade().map(|hold| hold.set(lock));
                Outcome::Taken
            };
            if *last_seen == Place::Here {
                match Lock::take(&path) {
                    Ok(lock) => return lock.map_or(Outcome::Held, keep),
                    Err(error) if is_missing(&error) && path.parent().is_some_and(Path::exists) => {
                    }
                    // The disk has failed or been wiped, and memory must serve.
                    Err(_) => return Outcome::Taken,
                }
            }
            let Some(found_at) = &self.found_at else { return Outcome::Gone };
            let Ok(Some(lock)) = Lock::take(found_at) else { return Outcome::Gone };
            if may_move {
                let Ok(()) = fs::rename(found_at, &path) else { return Outcome::Gone };
                *last_seen = Place::Here;
            }
            keep(lock)
        };
        spawn_blocking(take).await.unwrap_or(Outcome::Gone)
    }

    /// Dates and flushes the file, which is made if `hold` has none. A disk that fails stops no purchase, since
    /// memory still serves until a restart.
    pub async fn save(self: Arc<Self>, path: PathBuf, hold: Weak<Hold>) {
        let save = move || {
            let mut last_seen = self.last_seen.lock();
            let Some(hold) = hold.upgrade() else { return Ok(()) };
            if hold.get().is_none() {
                *last_seen = Place::Memory;
                _ = hold.set(Lock::make(&path)?);
                *last_seen = Place::Here;
            }
            let file = hold.get().expect("it has been set").0.try_clone()?;
            drop(hold);
            drop(last_seen);
            file.set_modified(SystemTime::now())?;
            disk::flush(&file, &path)
        };
        if let Ok(Err(error)) = spawn_blocking(save).await {
            tracing::warn!(%error, "cannot save a purchase; its retry would pay again after a restart");
        }
    }

    /// The file stays locked until it has gone. This goes ahead whether or not anyone waits for it.
    pub fn remove(self: Arc<Self>, path: PathBuf, hold: Arc<Hold>) -> impl Future + Send {
        spawn_blocking(move || {
            let _last_seen = self.last_seen.lock();
            _ = fs::remove_file(path);
            drop(hold);
        })
    }
}

/// Removes a file unless a request has it. This goes ahead by itself.
pub fn forget(path: PathBuf) {
    spawn_blocking(move || match Lock::take(&path) {
        Ok(None) => {}
        Err(error) if is_missing(&error) => {}
        _lock => _ = fs::remove_file(path),
    });
}

fn is_missing(error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound
}

/// [Removes](Custody::remove) a file when it is dropped, and keeps it locked until then.
pub struct Removal(Option<(Arc<Custody>, PathBuf, Arc<Hold>)>);

impl Removal {
    pub fn new(custody: Arc<Custody>, path: PathBuf, hold: Arc<Hold>) -> Self {
        Self(Some((custody, path, hold)))
    }

    pub fn call_off(mut self) {
        self.0 = None;
    }
}

impl Drop for Removal {
    fn drop(&mut self) {
        if let (Some((custody, path, hold)), Ok(_)) = (self.0.take(), Handle::try_current()) {
            drop(custody.remove(path, hold));
        }
    }
}
