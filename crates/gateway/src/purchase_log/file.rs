//! The file of the log of purchases: making it, opening it, and committing to it. All of this blocks.
//!
//! Nobody can take SQLite's lock from a gateway that is paused in a write. So another that has waited in vain
//! copies what has been committed, and gives the copy the file's name. It makes that copy's draft before it reads,
//! and every gateway looks for a draft after it has committed. A commit is therefore either in the copy, or made again.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::{Connection, ErrorCode, Transaction, TransactionBehavior};
use tollgate_protocol::ClusterId;

use super::drafts::{CalledOff, Draft, Drafts, unless_gone};
use super::pairing::State;
use super::progress::Progress;
use super::{damage, pairing, rows};
use crate::disk;

/// A gateway that has held the lock for so long, with no commit, is taken to be paused.
const PAUSED_AFTER: Duration = Duration::from_secs(2);
/// How many such spans a write waits while other gateways commit.
const WAITS: u32 = 10;
/// The extension of the note of its [`Progress`].
const PROGRESS: &str = "progress";

/// Where a gateway's log is. Any number of gateways on one host may share it.
#[derive(Clone)]
pub struct Location {
    pub folder: PathBuf,
    /// Each market has its own log.
    pub cluster: ClusterId,
}

/// Of the file, and of its write-ahead log.
type Inodes = [Option<u64>; 2];

pub struct OpenFile {
    pub db: Connection,
    pub location: Location,
    inodes: Inodes,
    /// How long it waits for another's draft to grow. That doubles whenever its own is called off, so that gateways
    /// on a slow disk do not undo each other for ever.
    patience: Cell<Duration>,
    /// The time of the file's last change that is known not to have been a copy over it.
    checked_change: Option<(i64, i64)>,
    /// Of the file itself, since that change.
    state: Option<State>,
}

/// The file is no longer the one that the next gateway would find, so it must be opened again.
#[derive(Debug, thiserror::Error)]
#[error("it has been replaced")]
pub struct Replaced;

impl Location {
    pub fn path(&self) -> PathBuf {
        self.folder.join(format!("purchases{}", self.suffix()))
    }

    /// How the names of this market's logs end.
    pub fn suffix(&self) -> String {
        format!(".{}.sqlite", &self.cluster.to_string()[..16])
    }

    fn beside(&self, extension: &str) -> PathBuf {
        self.path().with_extension(extension)
    }

    /// Opens and checks the file. If there is none, it begins as a copy of what `source` gives, or else empty.
    pub fn open(
        &self,
        source: impl Fn() -> anyhow::Result<Option<OpenFile>>,
    ) -> anyhow::Result<OpenFile> {
        let mut lock = self.lock()?;
        while !self.path().try_exists()? {
            drop(lock);
            // Another gateway may have the only copy, and be putting it back.
            self.drafts().wait_for_makers()?;
            if !self.path().try_exists()? {
                let draft = self.draft(source()?.as_ref().map(|file| &file.db));
                match draft.and_then(|draft| self.install(draft)) {
                    Err(error) if error.is::<CalledOff>() => {}
                    installed => installed?,
                }
            }
            lock = self.lock()?;
        }
        if pairing::is_foreign(&self.beside("sqlite-wal"), &self.path())? {
            self.set_log_aside()?;
        }
        let noted = Progress::read(&self.beside(PROGRESS));
        let [inode, _] = self.inodes()?;
        let db = damage::open(&self.path(), rows::FORMAT)?;
        db.execute_batch(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA user_version",
        )?;
        let inodes = [inode, self.inodes()?[1]];
        drop(lock);
        damage::check(&db, rows::adds_up)?;
        let state = pairing::state_of(&self.path());
        let progress = Progress::of(&db, state)?;
        if let Some(noted) = noted.filter(|&noted| progress.is_behind(noted)) {
            // Any tool that opens the file may checkpoint what is left, which would then pass for a backup.
            _ = noted.of_any_file().write(&self.beside(PROGRESS));
            bail!(
                "its last purchases are missing. If it is a backup, or to go on without them, remove {}. \
                 Otherwise its -wal file is damaged or gone, so put that back",
                self.beside(PROGRESS).display()
            );
        }
        db.busy_timeout(PAUSED_AFTER)?;
        Ok(OpenFile {
            db,
            location: self.clone(),
            inodes,
            patience: PAUSED_AFTER.into(),
            checked_change: None,
            state,
        })
    }

    /// Whoever changes which files have the log's names holds this.
    fn lock(&self) -> anyhow::Result<File> {
        disk::make_folder(&self.folder)
            .context("name a directory that can be written with --data")?;
        let folder = File::open(&self.folder)?;
        folder.lock()?;
        Ok(folder)
    }

    fn drafts(&self) -> Drafts {
        Drafts(self.beside("drafts"))
    }

    fn remove(&self, extensions: &[&str]) -> io::Result<()> {
        let remove =
            |path: PathBuf| if path.try_exists()? { fs::remove_file(path) } else { Ok(()) };
        extensions.iter().map(|extension| self.beside(extension)).try_for_each(remove)
    }

    fn inodes(&self) -> io::Result<Inodes> {
        let inode = |extension| {
            Ok::<_, io::Error>(unless_gone(self.beside(extension).metadata())?.map(|it| it.ino()))
        };
        Ok([inode("sqlite")?, inode("sqlite-wal")?])
    }

    /// A copy of `source`, or an empty log. A file gets its name only once it is whole, so an empty one has been damaged.
    fn draft(&self, source: Option<&Connection>) -> anyhow::Result<Draft> {
        let draft = self.drafts().begin()?;
        let filled = fill(&draft, source);
        draft.ensure_wanted().and(filled).map(|()| draft)
    }

    /// Gives `draft` the file's name, unless there is a file by now.
    fn install(&self, draft: Draft) -> anyhow::Result<()> {
        let _lock = self.lock()?;
        if self.path().try_exists()? {
            return Ok(());
        }
        self.set_log_aside()?;
        self.remove(&[PROGRESS])?;
        draft.rename(&self.path())
    }

    /// Puts `draft` in the place of a file that has nothing more, unless others than these `inodes` have taken it.
    fn replace(&self, draft: Draft, inodes: Inodes, why: &str) -> anyhow::Result<()> {
        let _lock = self.lock()?;
        let found = self.inodes()?;
        if found != inodes && found[0].is_some() {
            return Ok(());
        }
        draft.rename(&self.path())?;
        tracing::warn!(path = %self.path().display(), "the log of purchases goes on in a copy, since {why}");
        Ok(self.remove(&["sqlite-shm", "sqlite-wal"])?)
    }

    fn set_log_aside(&self) -> io::Result<()> {
        self.remove(&["sqlite-shm"])?;
        if self.beside("sqlite-wal").try_exists()? {
            let kept =
                self.beside(&format!("replaced-wal-{}", jiff::Timestamp::now().as_millisecond()));
            fs::rename(self.beside("sqlite-wal"), &kept)?;
            tracing::error!(
                kept = %kept.display(),
                "the log of purchases has been replaced or removed without its -wal file, whose purchases no longer count"
            );
        }
        Ok(())
    }
}

fn fill(draft: &Draft, source: Option<&Connection>) -> anyhow::Result<()> {
    if let Some(source) = source {
        source.execute("VACUUM INTO ?", [pairing::uri(&draft.path, "")])?;
    }
    let db = Connection::open(pairing::uri(&draft.path, "mode=rw"))?;
    db.pragma_update(None, "synchronous", "OFF")?;
    if source.is_none() {
        db.execute_batch(rows::SCHEMA)?;
        db.pragma_update(None, "user_version", rows::FORMAT)?;
    }
    pairing::stamp(&db)?;
    db.execute_batch("PRAGMA journal_mode = WAL")?;
    drop(db);
    Ok(draft.file.sync_all()?)
}

impl OpenFile {
    /// Fails with [`Replaced`] unless the next gateway would find this file. One that has been removed is put back.
    pub fn ensure_current(&mut self) -> anyhow::Result<()> {
        let state = self.state;
        loop {
            self.location.drafts().outwait(self.patience.get())?;
            if self.is_in_place()? {
                return Ok(());
            }
            let lock = self.location.lock()?;
            let inodes = self.location.inodes()?;
            drop(lock);
            let has_gone = match inodes {
                [None, _] => true,
                [file, None] => file == self.inodes[0] && self.state == state,
                _ => false,
            };
            if !has_gone {
                bail!(Replaced);
            }
            self.replace_with(&self.db, inodes, || Ok(true), "it was removed while in use")?;
        }
    }

    /// Gives the file's name to a copy of `later`, unless another has taken it. It ends in [`Replaced`].
    pub fn give_way_to(&self, later: &Connection) -> anyhow::Result<()> {
        self.replace_with(later, self.inodes, || Ok(true), "its spare had got further")?;
        bail!(Replaced)
    }

    /// Has a copy of `source` [replace](Location::replace) the file, and then fails with [`Replaced`]. It returns only if the
    /// copy was called off, or `is_needed` no more once it is made.
    fn replace_with(
        &self,
        source: &Connection,
        inodes: Inodes,
        is_needed: impl FnOnce() -> rusqlite::Result<bool>,
        why: &str,
    ) -> anyhow::Result<()> {
        let replacing = self.location.draft(Some(source)).and_then(|draft| {
            if is_needed()? {
                self.location.replace(draft, inodes, why)?;
                bail!(Replaced);
            }
            Ok(())
        });
        if replacing.as_ref().is_err_and(|error| error.is::<CalledOff>()) {
            self.patience.set(self.patience.get().saturating_mul(2));
            return Ok(());
        }
        replacing
    }

    /// Whether the next gateway would find this file.
    pub fn is_in_place(&mut self) -> io::Result<bool> {
        let path = self.location.path();
        let change = unless_gone(path.metadata())?.map(|it| (it.ctime(), it.ctime_nsec()));
        let is_in_place = self.location.inodes()? == self.inodes
            && (change == self.checked_change
                || !pairing::is_foreign(&self.location.beside("sqlite-wal"), &path)?);
        if change != self.checked_change {
            self.state = pairing::state_of(&path);
        }
        self.checked_change = change.filter(|_| is_in_place);
        Ok(is_in_place)
    }

    /// Commits `work`, and also says whether it changed anything. After [`Replaced`] it may or may not have taken effect.
    pub fn commit<T>(
        &mut self,
        work: impl FnOnce(&Connection) -> anyhow::Result<T>,
    ) -> anyhow::Result<(T, bool)> {
        self.ensure_current()?;
        let db = self.begin()?;
        let changes_before = db.total_changes();
        let result = work(&db)?;
        let has_written = db.total_changes() > changes_before;
        if has_written {
            pairing::stamp(&db)?;
        }
        db.commit()?;
        self.ensure_current()?;
        if has_written {
            // The commit stands, with or without room for the note.
            _ = Progress::of(&self.db, self.state)?.write(&self.location.beside(PROGRESS));
        }
        Ok((result, has_written))
    }

    fn begin(&self) -> anyhow::Result<Transaction<'_>> {
        let version =
            || self.db.pragma_query_value(None, "data_version", |row| row.get::<_, i64>(0));
        for _ in 0..WAITS {
            let before = version()?;
            match Transaction::new_unchecked(&self.db, TransactionBehavior::Immediate) {
                Err(error) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {}
                begun => return Ok(begun?),
            }
            self.location.drafts().outwait(self.patience.get())?;
            if self.location.inodes()? != self.inodes {
                bail!(Replaced);
            }
            // On a disk that is merely slow, the other's write ends before the copy does.
            let is_stuck = || Ok(version()? == before);
            if is_stuck()? {
                let why = "another process is stuck in a write to it";
                self.replace_with(&self.db, self.inodes, is_stuck, why)?;
            }
        }
        bail!("other gateways keep it locked")
    }

    /// Leaves all that has been committed in the file itself.
    pub fn close(mut self) {
        if self.is_in_place().unwrap_or(false) {
            _ = self.db.execute_batch("PRAGMA wal_checkpoint");
            _ = self.db.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false);
            // A copy from before this checkpoint would otherwise pass for this file without its write-ahead log.
            let progress = Progress::of(&self.db, pairing::state_of(&self.location.path()));
            _ = progress.map(|progress| progress.write(&self.location.beside(PROGRESS)));
        }
    }
}
