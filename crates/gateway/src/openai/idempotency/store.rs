//! The table, and the files that let it outlast a restart and reach the gateways that share a cache.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::executor::block_on;
use futures::future::OptionFuture;
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use tollgate_protocol::PartyKey;

use super::batcher::Batcher;
use super::call_log::{CallReader, CallWriter};
use super::files;
use super::locks::{self, FileLock, Hold, Lock};
use super::table::{Fingerprint, Nonce, PurchaseKey, Table, Try};
use super::unlogged::Warning;
use crate::books::{PurchaseLog, Unfinished};
use crate::disk;
use crate::file_log::FileLog;
use crate::openai::error::ApiError;
use crate::watchdog::{Hung, Watchdog};

/// How often old purchases are forgotten and the peers' calls are read, if no request does that.
const TIDIED_EVERY_S: u64 = 10;
/// How often the file of a purchase that is under way is dated, since a peer takes up no old one.
const DATED_EVERY_S: u64 = 60;
/// A write of calls that takes so long may hang, and holds all later ones up.
const STUCK_AFTER: Duration = Duration::from_secs(5);
/// Small, since the next gateway reads the whole log while it waits for a purchase that is in it.
const LOG_SEGMENT_BYTES: usize = 256 << 10;

/// How long a request waits for a peer to find out that the client of a like request has left.
const PEER_PATIENCE: Duration = Duration::from_secs(1);
/// The first pause in that wait. Each is twice the last.
const PEER_POLL: Duration = Duration::from_millis(4);

/// What all the tries at one purchase share at this gateway.
#[derive(Debug, Default)]
pub struct Handle {
    pub file: Arc<FileLock>,
    /// Whether the only servers that it may use have answered a retry with a claim that the judge refused.
    pub is_stuck: AtomicBool,
    /// Whether a try here has saved it, and so may have ordered it.
    pub is_saved: AtomicBool,
    /// When the judge was last asked whether it has a claim.
    pub asked_at: tokio::sync::Mutex<Option<Instant>>,
}

pub struct Store {
    table: Mutex<Table<Arc<Handle>>>,
    disk: OnceLock<Disk>,
    /// What outlasts that disk.
    copy: OnceLock<Unfinished>,
    is_stopping: AtomicBool,
    /// Whether other gateways' folders were beside this one's at the last look.
    has_peers: AtomicBool,
    /// The locks on the files that requests here have saved.
    under_way: Mutex<Vec<Weak<Hold>>>,
    writing_calls: Batcher,
    pub watchdog: Watchdog,
}

struct Disk {
    folder: PathBuf,
    /// Whether no gateway had used that before.
    is_new: bool,
    log: FileLog,
    reader: Mutex<CallReader>,
    writer: Mutex<CallWriter>,
    warning: Warning,
}

impl Store {
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            table: Table::new(seed).into(),
            disk: OnceLock::new(),
            copy: OnceLock::new(),
            is_stopping: AtomicBool::new(false),
            has_peers: AtomicBool::new(true),
            under_way: Mutex::default(),
            writing_calls: Batcher::default(),
            watchdog: Watchdog::default(),
        }
    }

    /// The time of what it reads starts again, since no retry could reach a gateway that was away.
    pub fn open(&self, folder: PathBuf) -> io::Result<()> {
        disk::make_folder(&folder)?;
        let is_new = !locks::is_entered(&folder);
        if let Err(error) = locks::enter(&folder) {
            tracing::warn!(%error, "cannot share the cache; a retry at another gateway pays again");
        }
        let log = FileLog::new(files::logs(&folder), LOG_SEGMENT_BYTES);
        // The logs come first, since the last gateway may be moving a purchase from its log to a file.
        let warn = |error: &io::Error| {
            tracing::warn!(%error, "cannot take up the last gateway's log; its retries may pay again");
        };
        let logged = log.logs().files().inspect_err(warn).unwrap_or_default();
        _ = log.logs().recover().inspect_err(warn);
        let saved = files::read(&folder)?.into_iter().map(|key| (key, FileLock::here()));
        let logged = logged
            .iter()
            .filter_map(|(path, _)| Some((files::key(path)?, FileLock::in_last_log())));
        let writer = CallWriter::new(folder.with_file_name("calls"));
        let warning = Warning::inherited_in(&folder);
        let reader = writer.reader().into();
        let disk = Disk { folder, is_new, log, reader, writer: writer.into(), warning };
        self.disk.set(disk).map_err(|_| io::Error::other("the gateway has a folder already"))?;
        self.learn_calls();
        for (key, file) in saved.chain(logged) {
            let handle = Handle { file: file.into(), ..Handle::default() };
            self.with_table(|table| table.find(key, handle.into(), false));
        }
        Ok(())
    }

    /// Keeps a copy of the unfinished purchases in `log`. If the cache has been lost, takes up those of the last copy.
    pub async fn keep_copy_in(self: &Arc<Self>, log: &PurchaseLog) {
        let Some(disk) = self.disk.get() else { return };
        let address = disk.folder.file_name().unwrap_or_default().to_string_lossy();
        let copy = self.copy.get_or_init(|| log.unfinished(address.into_owned()));
        for (user, fingerprint, nonce) in copy.read().await.unwrap_or_default() {
            let key = PurchaseKey { user, fingerprint, nonce };
            if disk.is_new {
                let path = files::path(&disk.folder, &key);
                let made = spawn_blocking(move || disk::update(&path, |_| Ok(()))).await;
                let file =
                    if matches!(made, Ok(Ok(()))) { FileLock::here() } else { FileLock::default() };
                let handle = Handle { file: file.into(), ..Handle::default() };
                self.with_table(|table| table.find(key, handle.into(), false));
            } else if !self.with_table(|table| table.nonces_of(fingerprint).0.contains(&nonce)) {
                // A peer has taken it up meanwhile.
                copy.remove(nonce, false);
            }
        }
    }

    /// See [`Unfinished::remove`].
    pub fn remove_copy(&self, nonce: Nonce, is_over: bool) {
        self.copy.get().inspect(|copy| copy.remove(nonce, is_over));
    }

    pub fn add_copy(&self, PurchaseKey { user, fingerprint, nonce }: PurchaseKey) {
        self.copy.get().inspect(|copy| copy.add((user, fingerprint, nonce)));
    }

    /// Runs `change`, and removes the files of the purchases that the table then forgets.
    pub fn with_table<T>(&self, change: impl FnOnce(&mut Table<Arc<Handle>>) -> T) -> T {
        let mut table = self.table.lock();
        let result = change(&mut table);
        let forgotten = table.poll_forgotten();
        drop(table);
        forgotten.iter().for_each(|key| self.remove_copy(key.nonce, false));
        for path in forgotten.iter().filter_map(|key| self.path(key)) {
            self.log().remove(&path);
            locks::forget(path);
        }
        result
    }

    /// Where this gateway keeps a purchase, if it has a folder.
    pub fn path(&self, key: &PurchaseKey) -> Option<PathBuf> {
        self.disk.get().map(|disk| files::path(&disk.folder, key))
    }

    /// # Panics
    /// Unless purchases have a [path](Self::path).
    pub fn log(&self) -> FileLog {
        self.disk.get().expect("the gateway has a folder").log.clone()
    }

    pub fn wind_down(&self) {
        self.is_stopping.store(true, SeqCst);
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(SeqCst)
    }

    pub fn had_peers(&self) -> bool {
        self.has_peers.load(SeqCst)
    }

    /// Keeps the date of a file recent for as long as it is held.
    pub fn keep_dated(&self, hold: Weak<Hold>) {
        self.under_way.lock().push(hold);
    }

    /// Counts seconds and reads no clock, since retries wait in the sockets of a gateway that is paused.
    /// Nor does it count a second in which there is no file with which to accept them.
    pub async fn keep_time(store: Weak<Self>) {
        let mut tidying = None::<tokio::task::JoinHandle<()>>;
        for second in 1_u64.. {
            sleep(Duration::from_secs(1)).await;
            let Some(store) = store.upgrade() else { return };
            if disk::has_a_file_to_spare() {
                store.with_table(Table::tick);
            }
            // Refused tries wait for this, or for the next purchase. One write at a time is enough for a disk that hangs.
            if store.disk.get().is_some_and(|disk| !disk.writer.is_locked()) {
                drop(store.write_calls());
            }
            let mut under_way = store.under_way.lock();
            under_way.retain(|hold| hold.strong_count() > 0);
            if second.is_multiple_of(DATED_EVERY_S) && !under_way.is_empty() {
                locks::date(under_way.clone());
                store.log().touch();
            }
            drop(under_way);
            if tidying.as_ref().is_some_and(|it| !it.is_finished()) {
                continue;
            }
            if second.is_multiple_of(TIDIED_EVERY_S) {
                tidying = Some(spawn_blocking(move || store.tidy()));
            } else if store.disk.get().is_some() {
                // A disk that fails is warned of when a purchase is saved.
                tidying = Some(spawn_blocking(move || _ = store.restore_folder()));
            }
        }
    }

    /// Puts back what a cleaner has removed, so that peers and the next gateway find its purchases. Until one comes, it
    /// notes those that peers take, which must not come back. It blocks.
    pub fn restore_folder(&self) -> io::Result<()> {
        let Some(Disk { folder, .. }) = self.disk.get() else { return Ok(()) };
        if !locks::is_cleaned(folder) {
            // With no peer, a file that has gone shows only a cleaner which has yet to reach the mark.
            if locks::peer_folders(folder)?.is_empty() {
                return Ok(());
            }
            for (key, handle) in self.with_table(|table| table.all_unfinished()) {
                handle.file.note_if_taken(&files::path(folder, &key));
            }
            return Ok(());
        }
        disk::make_folder(folder)?;
        let log = self.log();
        // Under the table's lock, so that none is finished or left in between.
        let (unfinished, has_held) = self.with_table(|table| {
            let mut held = table.held();
            held.retain(|(_, handle)| handle.is_saved.load(SeqCst));
            held.iter().for_each(|(key, _)| log.write(&files::path(folder, key), []));
            (table.all_unfinished(), !held.is_empty())
        });
        let own = unfinished.iter().filter(|(_, handle)| !handle.file.is_elsewhere());
        let paths = Vec::from_iter(own.map(|(key, _)| files::path(folder, key)));
        paths.iter().try_for_each(|path| disk::open(path).map(drop))?;
        disk::flush_names(&paths)?;
        if has_held {
            block_on(log.flush()).map_err(io::Error::other)?;
        }
        // This comes last, since the next gateway uses the copy in the log of purchases only while there is no mark.
        locks::enter(folder)
    }

    /// It blocks.
    fn tidy(&self) {
        _ = self.restore_folder();
        self.catch_up_calls();
        self.learn_calls();
        let peers = self.disk.get().map_or(Ok(vec![]), |disk| locks::peer_folders(&disk.folder));
        if let Ok(peers) = peers {
            self.has_peers.store(!peers.is_empty(), SeqCst);
            self.with_table(|table| table.expire(!peers.is_empty()));
        }
    }

    /// Tells the table of the purchases for `request` that are free in peer gateways' folders.
    ///
    /// A retry can overtake its client's close, which only the peer that has that connection can see. So before
    /// it would buy anew, it waits a moment for the purchases that like requests had when it came.
    pub async fn look_at_peers(self: &Arc<Self>, request: &Try) -> Result<(), ApiError> {
        let deadline = Instant::now() + PEER_PATIENCE;
        let mut awaited = self.look_once(request).await?;
        let mut pause = PEER_POLL;
        while !awaited.is_empty()
            && Instant::now() < deadline
            && !self.with_table(|table| table.has_own(request))
        {
            sleep(pause).await;
            pause *= 2;
            let held = self.look_once(request).await?;
            awaited.retain(|key| held.contains(key));
        }
        Ok(())
    }

    /// Gives the purchases that are held.
    async fn look_once(self: &Arc<Self>, request: &Try) -> Result<BTreeSet<PurchaseKey>, ApiError> {
        let Some(disk) = self.disk.get() else {
            self.with_table(|table| table.expire(false));
            return Ok(BTreeSet::new());
        };
        let (folder, user, fingerprint) =
            (disk.folder.clone(), request.user(), request.fingerprint());
        let look = move || {
            let peers = locks::peer_folders(&folder)?;
            let held = locks::held_in(&peers, user, fingerprint)?;
            io::Result::Ok((!peers.is_empty(), held, locks::free_in(&peers, user, fingerprint)?))
        };
        let seen = self.watchdog.run(look).await?;
        let (has_peers, held, free) = seen.map_err(|_| ApiError::out_of_files())?;
        let has_candidates = self.with_table(|table| {
            for (key, path, age) in free {
                let handle = Handle { file: FileLock::elsewhere().into(), ..Handle::default() };
                let known = table.find(key, handle.into(), age >= files::DATED_BACK);
                known.inspect(|handle| handle.file.note_found_at(path));
            }
            table.expire(has_peers);
            !table.candidates(request).is_empty()
        });
        // A retry at a peer may have repeated one of them.
        if has_candidates {
            self.read_calls().await?;
        }
        Ok(held.into_iter().collect())
    }

    /// The purchases that a retry with this fingerprint could get, each with its file if it is unfinished.
    pub async fn purchases_of(
        &self,
        user: PartyKey,
        fingerprint: Fingerprint,
    ) -> Result<Vec<(Nonce, Option<PathBuf>)>, ApiError> {
        let Some(folder) = self.disk.get().map(|disk| disk.folder.clone()) else {
            return Ok(Vec::new());
        };
        let look = move || locks::free_in(&locks::peer_folders(&folder)?, user, fingerprint);
        let at_peers = self.watchdog.run(look).await?;
        let at_peers = at_peers.map_err(|_| ApiError::out_of_files())?;
        let mut found = Vec::from_iter(at_peers.into_iter().map(|it| (it.0.nonce, Some(it.1))));
        self.with_table(|table| {
            let (unfinished, of_calls) = table.nonces_of(fingerprint);
            let with_file = |nonce| (nonce, self.path(&PurchaseKey { user, fingerprint, nonce }));
            found.extend(unfinished.into_iter().map(with_file));
            found.extend(of_calls.into_iter().map(|nonce| (nonce, None)));
        });
        Ok(found)
    }

    /// Gives a purchase, and its call, the fingerprint of `key`. A `file` that is not free stays as it is.
    pub async fn refile(
        self: &Arc<Self>,
        key: PurchaseKey,
        file: Option<PathBuf>,
    ) -> Result<(), Hung> {
        let store = self.clone();
        let refile = move || {
            store.with_table(|table| table.refile_call(key));
            if let Some((from, to)) = file.zip(store.path(&key))
                && let Ok(Some(_lock)) = Lock::take(&from)
            {
                // On a disk that cannot be written, the file serves where it is.
                let file = match std::fs::rename(&from, to) {
                    Ok(()) => FileLock::here(),
                    Err(_) => FileLock::elsewhere(),
                };
                file.note_found_at(from);
                store.with_table(|table| {
                    table.finish(key.nonce);
                    table.find(
                        key,
                        Handle { file: file.into(), ..Handle::default() }.into(),
                        false,
                    );
                });
            }
        };
        self.watchdog.run(refile).await
    }

    /// Tells the table of the calls that other gateways have logged. If they have had others, it gives the
    /// age from which calls are [doubtful](Warning::doubtful_from_s).
    pub async fn read_calls(self: &Arc<Self>) -> Result<Option<u64>, Hung> {
        if self.disk.get().is_none() {
            return Ok(None);
        }
        let store = self.clone();
        let read = move || {
            // This comes first, since a warning is taken back only after the calls are written.
            let doubt = store.disk.get().and_then(|it| it.warning.doubtful_from_s(&it.folder));
            store.learn_calls();
            doubt
        };
        self.watchdog.run(read).await
    }

    /// Logs the calls whose writes have failed, and tells peers whether any are still missing. It blocks.
    pub fn catch_up_calls(&self) {
        let Some(disk) = self.disk.get() else { return };
        let mut writer = disk.writer.try_lock_for(STUCK_AFTER);
        writer.iter_mut().for_each(|writer| writer.catch_up());
        disk.warning.set(&disk.folder, writer.as_ref().is_none_or(|writer| writer.is_behind()));
    }

    /// It blocks.
    fn learn_calls(&self) {
        let Some(disk) = self.disk.get() else { return };
        disk.reader.lock().read(|record, age_s| self.with_table(|it| it.learn(record, age_s)));
    }

    /// Logs the calls that have changed. This goes ahead whether or not anyone waits for it.
    pub fn write_calls(self: &Arc<Self>) -> impl Future + use<> {
        let store = self.clone();
        let write = move || {
            let Some(disk) = store.disk.get() else { return };
            let mut writer = disk.writer.lock();
            writer.append(&store.with_table(Table::poll_records));
            if writer.is_behind() {
                disk.warning.set(&disk.folder, true);
            }
        };
        let runtime = tokio::runtime::Handle::try_current().ok();
        let is_due =
            |disk: &Disk| self.with_table(|it| it.has_records()) || disk.writer.is_locked();
        let runtime = runtime.filter(|_| self.disk.get().is_some_and(is_due));
        OptionFuture::from(runtime.map(|_| self.writing_calls.run(write)))
    }
}
