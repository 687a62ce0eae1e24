//! Which request has an unfinished purchase, among all the gateways that share a cache.
//!
//! One rule decides: a request has a purchase for as long as it holds the [`Lock`] on that purchase's
//! [file](super::files). A file that is not locked is free for a retry at any gateway, which moves it to its own
//! folder. The kernel frees the locks of a gateway that dies. What a gateway remembers only says where to try.
//!
//! A new purchase is only in its gateway's [log](crate::file_log), where no other can take it. It gets its
//! file if it is left unfinished, or if that gateway dies.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, SystemTime};

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tollgate_protocol::PartyKey;

use super::files;
use super::table::{Fingerprint, PurchaseKey, SHARED_FOR_S};
use crate::disk;
use crate::file_log::FileLog;

/// The least for which a peer takes a purchase up. A file may be older by as much as it is [dated back](files::put_first).
pub const TAKEN_WITHIN: Duration = Duration::from_secs(SHARED_FOR_S);
/// The extension of a file beside each folder whose gateway follows the rule. Older releases do not.
const MARK: &str = "shared";
/// How long a look at a lock is waited out. Only a gateway that is paused takes longer over one.
const LOOK_TIMEOUT_MS: u32 = 1000;
/// How often a file that could not be removed is tried again.
const REMOVAL_POLL: Duration = Duration::from_secs(1);

/// A purchase's file, which no other request can have until this is dropped.
#[derive(Debug)]
pub struct Lock(Arc<File>);

/// Where a request keeps its lock. The disk's threads refer to it weakly, so it goes as soon as the request does.
pub type Hold = OnceLock<Lock>;

impl Lock {
    /// None if a request has it. It blocks.
    pub fn take(path: &Path) -> io::Result<Option<Self>> {
        // A network disk locks only a file that is open for writing, which a read-only disk refuses.
        let file =
            File::options().read(true).write(true).open(path).or_else(|_| File::open(path))?;
        for _ in 0..LOOK_TIMEOUT_MS {
            match file.try_lock() {
                Ok(()) => {
                    let lock = Self(file.into());
                    // The request that had it may have removed or moved it since it was opened.
                    return Ok(lock.is_at(path)?.then_some(lock));
                }
                Err(TryLockError::WouldBlock) if is_held(&file) => break,
                Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(1)),
                Err(TryLockError::Error(error)) => return Err(error),
            }
        }
        Ok(None)
    }

    fn is_at(&self, path: &Path) -> io::Result<bool> {
        Ok(path.metadata()?.ino() == self.0.metadata()?.ino())
    }

    /// Makes the file, which is locked before it has its name. It blocks.
    fn make(path: &Path) -> io::Result<Self> {
        let draft = files::draft(path);
        let lock = Self(disk::open(&draft)?.into());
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
    // An early release took purchases from a folder that had this file, unless the file was locked.
    let old_mark = folder.with_added_extension("lock");
    let last = File::options().write(true).open(&old_mark).ok();
    let mark = mark_of(folder);
    let enter = move || {
        _ = fs::remove_file(old_mark);
        // One that is there keeps its date.
        File::options().append(true).create(true).open(mark).map(drop)
    };
    match last {
        // A gateway of that release is still stopping here, and its purchases have no locks.
        Some(last) if matches!(last.try_lock(), Err(TryLockError::WouldBlock)) => {
            std::thread::Builder::new().spawn(move || last.lock().and_then(|()| enter())).map(drop)
        }
        _ => enter(),
    }
}

/// Whether some gateway has [entered](enter) `folder`.
pub fn is_entered(folder: &Path) -> bool {
    mark_of(folder).exists()
}

pub fn mark_of(folder: &Path) -> PathBuf {
    folder.with_added_extension(MARK)
}

/// Whether a cleaner has removed `folder`, or its mark.
pub fn is_cleaned(folder: &Path) -> bool {
    !folder.exists() || !is_entered(folder) && !folder.with_added_extension("lock").exists()
}

/// The other gateways' folders. It blocks.
pub fn peer_folders(own: &Path) -> io::Result<Vec<PathBuf>> {
    let Some(cache) = own.parent() else { return Ok(vec![]) };
    let entries = disk::if_readable(cache.read_dir())?.into_iter().flatten().flatten();
    let marks =
        entries.map(|it| it.path()).filter(|it| it.extension().is_some_and(|it| it == MARK));
    Ok(marks.map(|mark| mark.with_extension("")).filter(|folder| folder != own).collect())
}

/// The free purchases for a request in `folders`, each with its file and how long ago it was tried.
/// The newest comes last. It blocks.
pub fn free_in(
    folders: &[PathBuf],
    user: PartyKey,
    fingerprint: Fingerprint,
) -> io::Result<Vec<(PurchaseKey, PathBuf, Duration)>> {
    let age = |file: File| {
        let age = file.metadata().ok()?.modified().ok()?.elapsed().unwrap_or_default();
        (age <= TAKEN_WITHIN + files::DATED_BACK).then_some(age)
    };
    let mut free = vec![];
    for folder in folders {
        files::logs(folder).wait_for_moves()?;
        disk::if_readable(files::logs(folder).recover())?;
        for (path, key) in files::matching(folder, user, fingerprint)? {
            let file = disk::if_readable(File::open(&path))?.filter(|file| !is_held(file));
            free.extend(file.and_then(age).map(|age| (key, path, age)));
        }
    }
    free.sort_by_key(|(.., age)| std::cmp::Reverse(*age));
    Ok(free)
}

/// The purchases for a request that other requests have, at the gateways with these `folders`. It blocks.
pub fn held_in(
    folders: &[PathBuf],
    user: PartyKey,
    fingerprint: Fingerprint,
) -> io::Result<Vec<PurchaseKey>> {
    let mut held = vec![];
    for folder in folders {
        // The log comes first, since a purchase moves from there to a file.
        let logged = disk::if_readable(files::logs(folder).files())?.unwrap_or_default();
        let logged =
            logged.iter().filter(|(_, is_alive)| *is_alive).filter_map(|it| files::key(&it.0));
        held.extend(logged.filter(|key| key.fingerprint == fingerprint));
        for (path, key) in files::matching(folder, user, fingerprint)? {
            held.extend(disk::if_readable(File::open(path))?.filter(is_held).map(|_| key));
        }
    }
    Ok(held)
}

/// How a request's attempt to take up a purchase ends.
#[derive(Debug, PartialEq)]
pub enum Outcome {
    Taken,
    /// It is in this gateway's folder and locked, as by the last gateway while that stops.
    Held,
    /// It has been delivered, or is another gateway's.
    Gone,
    /// Nothing is known of it, since its file cannot be opened just now.
    OutOfFiles,
}

/// One purchase's file. All its tries at this gateway share this.
#[derive(Debug, Default)]
pub struct FileLock {
    /// Where it was last seen in another gateway's folder.
    found_at: Mutex<Option<PathBuf>>,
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
    /// It was in the log of the last gateway in this folder.
    LastLog,
}

impl FileLock {
    /// Of a file in this gateway's folder.
    pub fn here() -> Self {
        Self { last_seen: Place::Here.into(), ..Self::default() }
    }

    /// Of a file that is known only by where it [was found](Self::note_found_at).
    pub fn elsewhere() -> Self {
        Self { last_seen: Place::Elsewhere.into(), ..Self::default() }
    }

    /// Of a purchase that the last gateway in this folder has in its log.
    pub fn in_last_log() -> Self {
        Self { last_seen: Place::LastLog.into(), ..Self::default() }
    }

    pub fn note_found_at(&self, path: PathBuf) {
        *self.found_at.lock() = Some(path);
    }

    /// Notes that a peer has taken the file, if it is no longer at `path` and no cleaner has come. It blocks.
    pub fn note_if_taken(&self, path: &Path) {
        let mut last_seen = self.last_seen.lock();
        if *last_seen == Place::Here && path.metadata().is_err_and(|error| was_taken(path, &error))
        {
            *last_seen = Place::Elsewhere;
        }
    }

    /// Whether it is another gateway's to keep. It blocks.
    pub fn is_elsewhere(&self) -> bool {
        *self.last_seen.lock() == Place::Elsewhere
    }

    /// Locks the file for `hold`. One in another folder goes to `path`, if it `may_move`.
    pub async fn take(
        self: Arc<Self>,
        path: PathBuf,
        log: FileLog,
        may_move: bool,
        hold: Weak<Hold>,
    ) -> Outcome {
        let take = move || {
            let mut last_seen = self.last_seen.lock();
            last_seen.move_out_of(&log, &path, drop);
            if *last_seen == Place::LastLog {
                match is_in_a_live_log(&log, &path) {
                    Ok(true) => return Outcome::Held,
                    Ok(false) => *last_seen = Place::Here,
                    Err(error) if disk::is_shortage(&error) => return Outcome::OutOfFiles,
                    Err(_) => *last_seen = Place::Memory,
                }
            }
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
                    Err(error) if was_taken(&path, &error) => {}
                    Err(error) if disk::is_shortage(&error) => return Outcome::OutOfFiles,
                    // The disk has failed or been wiped, and memory must serve.
                    Err(_) => return Outcome::Taken,
                }
            }
            let Some(found_at) = &self.found_at.lock().clone() else { return Outcome::Gone };
            let lock = match Lock::take(found_at) {
                Ok(Some(lock)) => lock,
                Err(error) if disk::is_shortage(&error) => return Outcome::OutOfFiles,
                _ => return Outcome::Gone,
            };
            // The lock serves as well where the file is.
            *last_seen = Place::Elsewhere;
            if may_move && fs::rename(found_at, &path).is_ok() {
                *last_seen = Place::Here;
            }
            keep(lock)
        };
        spawn_blocking(take).await.unwrap_or(Outcome::Gone)
    }

    /// Dates and flushes the file, or logs the purchase if `hold` has none. A disk that fails stops no purchase,
    /// since memory still serves until a restart. It is false only after a [shortage](disk::is_shortage), which passes.
    pub async fn save(path: PathBuf, log: FileLog, hold: Weak<Hold>) -> bool {
        let Some(file) = hold.upgrade().map(|hold| hold.get().map(|lock| lock.0.clone())) else {
            return true;
        };
        let Some(file) = file else {
            log.write(&path, []);
            return !log.flush().await.is_err_and(|error| disk::is_shortage(&error));
        };
        let save =
            move || file.set_modified(SystemTime::now()).and_then(|()| disk::flush(&file, &path));
        if let Ok(Err(error)) = spawn_blocking(save).await {
            if disk::is_shortage(&error) {
                return false;
            }
            tracing::warn!(%error, "cannot save a purchase; its retry would pay again after a restart");
        }
        true
    }

    /// Gives a purchase that has been left its file. This goes ahead by itself.
    pub fn offer(self: Arc<Self>, path: PathBuf, log: FileLog) {
        let Some(runtime) = Handle::try_current().ok().filter(|_| log.holds(&path)) else { return };
        let moving = log.begin_move();
        runtime.spawn_blocking(move || {
            self.last_seen.lock().move_out_of(&log, &path, |lock| drop((lock, moving)));
        });
    }

    /// Has the next gateway [try it last](files::put_first). This goes ahead whether or not anyone waits for it.
    pub fn mark_failed(
        self: Arc<Self>,
        path: PathBuf,
        log: FileLog,
        hold: Weak<Hold>,
    ) -> impl Future + Send + use<> {
        spawn_blocking(move || {
            let keep = |lock| _ = hold.upgrade().map(|hold| hold.set(lock));
            self.last_seen.lock().move_out_of(&log, &path, keep);
            files::put_first(&path)
        })
    }

    /// The file stays locked until it has gone. This goes ahead whether or not anyone waits for the first try.
    pub fn remove(
        self: Arc<Self>,
        path: PathBuf,
        log: &FileLog,
        hold: Arc<Hold>,
    ) -> impl Future + Send + use<> {
        let has_file = !log.remove(&path) || hold.get().is_some();
        let remove = move || {
            let last_seen = self.last_seen.lock();
            let elsewhere = self.found_at.lock().clone().filter(|_| *last_seen == Place::Elsewhere);
            let path = elsewhere.unwrap_or(path);
            if !try_remove(&path) && hold.get().is_some() {
                tokio::spawn(self.clone().remove_later(path, hold));
            }
        };
        OptionFuture::from(has_file.then(|| spawn_blocking(remove)))
    }

    /// Waits out a disk that is read-only. With its lock freed, the file would give its answer to another request.
    async fn remove_later(self: Arc<Self>, path: PathBuf, hold: Arc<Hold>) {
        let is_gone = move || {
            let _last_seen = self.last_seen.lock();
            // A purchase whose response was lost has been saved again, in another file.
            let is_there = hold.get().is_some_and(|lock| lock.is_at(&path).unwrap_or(false));
            !is_there || try_remove(&path)
        };
        while let Ok(false) = spawn_blocking(is_gone.clone()).await {
            sleep(REMOVAL_POLL).await;
        }
    }
}

impl Place {
    /// Makes the file of a purchase that is in `log`, and hands its lock to `keep`. If that fails, the purchase
    /// stays in the log. It blocks.
    fn move_out_of(&mut self, log: &FileLog, path: &Path, keep: impl FnOnce(Lock)) {
        if !log.holds(path) {
            return;
        }
        let Ok(lock) = Lock::make(path) else { return *self = Self::Memory };
        *self = Self::Here;
        let file = lock.0.clone();
        keep(lock);
        if let Err(error) = disk::flush(&file, path) {
            tracing::warn!(%error, "cannot save a purchase; its retry would pay again after a power cut");
        }
        // It may have been finished or forgotten meanwhile.
        if !log.remove(path) {
            remove_unless_held(path);
        }
    }
}

/// If not, the purchase has its file by now, unless it has been finished. It blocks.
fn is_in_a_live_log(own: &FileLog, path: &Path) -> io::Result<bool> {
    let is_there = own.logs().files()?.iter().any(|(it, is_alive)| *is_alive && it == path);
    if is_there { Ok(true) } else { own.logs().recover().map(|()| false) }
}

/// Dates the files that are still held. This goes ahead by itself.
pub fn date(holds: Vec<Weak<Hold>>) {
    spawn_blocking(move || {
        for hold in holds {
            // A disk that hangs must not keep the lock.
            let file = hold.upgrade().and_then(|hold| hold.get().map(|lock| lock.0.clone()));
            _ = file.map(|file| file.set_modified(SystemTime::now()));
        }
    });
}

/// Removes a file unless a request has it. This goes ahead by itself.
pub fn forget(path: PathBuf) {
    let Ok(runtime) = Handle::try_current() else { return };
    runtime.spawn_blocking(move || remove_unless_held(&path));
}

fn remove_unless_held(path: &Path) {
    match Lock::take(path) {
        Ok(None) => {}
        Err(error) if is_missing(&error) || disk::is_shortage(&error) => {}
        _lock => _ = fs::remove_file(path),
    }
}

/// Whether the file has gone.
fn try_remove(path: &Path) -> bool {
    fs::remove_file(path).err().is_none_or(|error| is_missing(&error))
}

/// Whether this failure to find a purchase's file shows that another gateway has moved or removed it.
fn was_taken(path: &Path, error: &io::Error) -> bool {
    is_missing(error) && path.parent().is_some_and(|folder| !is_cleaned(folder))
}

fn is_missing(error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound
}

/// [Removes](FileLock::remove) a file when it is dropped, and keeps it locked until then.
pub struct Removal {
    held: Option<(Arc<FileLock>, PathBuf, Arc<Hold>)>,
    log: FileLog,
}

impl Removal {
    pub fn new(file: Arc<FileLock>, path: PathBuf, hold: Arc<Hold>, log: FileLog) -> Self {
        Self { held: Some((file, path, hold)), log }
    }

    pub fn call_off(mut self) {
        self.held = None;
    }
}

impl Drop for Removal {
    fn drop(&mut self) {
        if let (Some((file, path, hold)), Ok(_)) = (self.held.take(), Handle::try_current()) {
            drop(file.remove(path, &self.log, hold));
        }
    }
}
