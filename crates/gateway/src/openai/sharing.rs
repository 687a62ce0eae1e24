//! Unfinished purchases that pass between gateways whose folders are side by side.
//!
//! A purchase belongs to the gateway whose folder has its [file](super::saved). Another may take it only if
//! no request can still get its answer there: its owner has *offered* it, by adding `.free` to the name, or
//! no gateway runs in that folder, which a lock shows. Taking it is one rename, and so is withdrawing an
//! offer. So only one request gets it. A purchase that has been taken is the taker's own from then on.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::spawn_blocking;
use tollgate_protocol::PartyKey;

use super::nonces::Fingerprint;
use super::saved::{self, Record, offered};

/// Half an hour more than a failed purchase's file is [dated back](saved::put_first).
const TAKEN_WITHIN: Duration = Duration::from_secs(90 * 60);

/// Shows, until it is dropped or the process ends, that a gateway runs in a folder.
#[derive(Debug)]
pub struct Presence {
    folder: PathBuf,
    _lock: File,
    /// Two looks at one lock would each take the other for its gateway.
    looking: Mutex<()>,
}

impl Presence {
    /// Also says whether it is alone there. The last gateway may still be finishing its purchases.
    pub fn enter(folder: &Path) -> io::Result<(Self, bool)> {
        let path = folder.with_added_extension("lock");
        let lock = File::options().read(true).append(true).create(true).open(&path)?;
        let is_alone = lock.try_lock().is_ok();
        // Others leave a folder alone if it has no lock file.
        lock.lock_shared().inspect_err(|_| _ = fs::remove_file(path))?;
        Ok((Self { folder: folder.to_owned(), _lock: lock, looking: Mutex::default() }, is_alone))
    }

    /// Moves here the newest purchase for this request that another folder can spare. It blocks.
    pub fn take(&self, user: PartyKey, fingerprint: Fingerprint) -> Option<Record> {
        let locks = fs::read_dir(self.folder.parent()?).ok()?.flatten().map(|entry| entry.path());
        let locks = locks.filter(|path| path.extension().is_some_and(|it| it == "lock"));
        let mut found = vec![];
        for lock in locks.filter(|lock| lock.with_extension("") != self.folder) {
            let is_deserted = self.if_deserted(&lock, || true);
            for (entry, record, is_offered) in
                saved::matching(&lock.with_extension(""), user, fingerprint)
            {
                if (is_offered || is_deserted)
                    && let Ok(tried_at) = entry.metadata().and_then(|it| it.modified())
                    && !tried_at.elapsed().is_ok_and(|age| age > TAKEN_WITHIN)
                {
                    found.push((
                        tried_at,
                        record,
                        entry.path(),
                        (!is_offered).then(|| lock.clone()),
                    ));
                }
            }
        }
        found.sort_unstable();
        found.into_iter().rev().find_map(|(_, record, path, lock)| {
            let take = || fs::rename(&path, saved::path(&self.folder, &record)).is_ok();
            lock.map_or_else(take, |lock| self.if_deserted(&lock, take)).then_some(record)
        })
    }

    /// Does `act` if no gateway has this lock. None can start there meanwhile.
    fn if_deserted(&self, lock: &Path, act: impl FnOnce() -> bool) -> bool {
        let _looking = self.looking.lock();
        File::options().write(true).open(lock).is_ok_and(|lock| lock.try_lock().is_ok() && act())
    }
}

/// Where one purchase's file is. All its tries share this.
#[derive(Debug, Default)]
pub struct Custody {
    /// How often the purchase has been taken up here. That calls off an offer which is still to be made.
    tries: AtomicU64,
    /// It is held across the disk's work, so only threads that may block take it.
    place: Mutex<Place>,
}

#[derive(Debug, Default, PartialEq)]
enum Place {
    #[default]
    Here,
    Offered,
    Taken,
}

impl Custody {
    pub fn offered() -> Self {
        Self { place: Place::Offered.into(), ..Self::default() }
    }

    /// A request has the purchase, and must [withdraw](Self::withdraw) any offer before it orders.
    pub fn take_up(&self) {
        self.tries.fetch_add(1, SeqCst);
    }

    /// No request has the purchase. This goes ahead by itself.
    pub fn offer(self: Arc<Self>, path: PathBuf) {
        let Ok(runtime) = Handle::try_current() else { return };
        let tries = self.tries.load(SeqCst);
        runtime.spawn_blocking(move || {
            let mut place = self.place.lock();
            if *place == Place::Here
                && self.tries.load(SeqCst) == tries
                && fs::rename(&path, offered(&path)).is_ok()
            {
                *place = Place::Offered;
            }
        });
    }

    /// Says whether the purchase is still this gateway's. If the disk has failed or been wiped, it is.
    pub async fn withdraw(self: Arc<Self>, path: PathBuf) -> bool {
        let withdraw = move || {
            let mut place = self.place.lock();
            if *place != Place::Taken {
                let result = fs::rename(offered(&path), &path);
                let is_taken = *place == Place::Offered
                    && result.is_err_and(|error| error.kind() == ErrorKind::NotFound)
                    && path.parent().is_some_and(Path::exists);
                *place = if is_taken { Place::Taken } else { Place::Here };
            }
            *place == Place::Here
        };
        spawn_blocking(withdraw).await.unwrap_or(false)
    }

    /// Writes the file, unless its request has gone meanwhile and it has been offered.
    pub async fn save(self: Arc<Self>, path: PathBuf) {
        let save = move || {
            let place = self.place.lock();
            if *place == Place::Here {
                saved::write(&path);
            }
        };
        _ = spawn_blocking(save).await;
    }
}
