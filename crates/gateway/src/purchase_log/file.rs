//! The file of the log of purchases: making it, opening it, and committing to it. All of this blocks.
//!
//! Nobody can take SQLite's lock from a gateway that is paused in a write. So another that has waited in vain
//! copies what has been committed, and gives the copy the file's name. It makes that copy's draft before it reads,
//! and every gateway looks for a draft after it has committed. A commit is therefore either in the copy, or made again.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::{Connection, ErrorCode, Transaction, TransactionBehavior};
use tollgate_protocol::ClusterId;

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

pub struct OpenFile {
    pub db: Connection,
    pub location: Location,
    /// Of the file, and of its write-ahead log.
    inodes: [Option<u64>; 2],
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
        source: impl FnOnce() -> anyhow::Result<Option<OpenFile>>,
    ) -> anyhow::Result<OpenFile> {
        let lock = self.lock()?;
        if !self.path().try_exists()? {
            let draft = self.draft(source()?.as_ref().map(|file| &file.db))?;
            self.install(draft)?;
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
                "its last purchases are missing, since its -wal file is damaged or gone. Put that file \
                 back. Or, to go on from this file or a backup without them, remove {}",
                self.beside(PROGRESS).display()
            );
        }
        db.busy_timeout(PAUSED_AFTER)?;
        Ok(OpenFile { db, location: self.clone(), inodes, checked_change: None, state })
    }

    /// Whoever changes which files have the log's names holds this.
    fn lock(&self) -> anyhow::Result<File> {
        disk::make_folder(&self.folder)
            .context("name a directory that can be written with --data")?;
        let folder = File::open(&self.folder)?;
        folder.lock()?;
        // Whoever made these has died.
        self.remove(&["draft-journal", "draft-wal", "draft-shm", "draft"])?;
        Ok(folder)
    }

    fn remove(&self, extensions: &[&str]) -> io::Result<()> {
        let remove =
            |path: PathBuf| if path.try_exists()? { fs::remove_file(path) } else { Ok(()) };
        extensions.iter().map(|extension| self.beside(extension)).try_for_each(remove)
    }

    fn inodes(&self) -> io::Result<[Option<u64>; 2]> {
        let inode =
            |extension| Ok::<_, io::Error>(metadata(&self.beside(extension))?.map(|it| it.ino()));
        Ok([inode("sqlite")?, inode("sqlite-wal")?])
    }

    /// A copy of `source`, or an empty log. A file gets its name only once it is whole, so an empty one has been damaged.
    fn draft(&self, source: Option<&Connection>) -> anyhow::Result<Draft> {
        let draft = Draft(self.beside("draft"));
        // Only the gateway's own account may read who bought what.
        let file = disk::open(&draft.0)?;
        if let Some(source) = source {
            source.execute("VACUUM INTO ?", [pairing::uri(&draft.0, "")])?;
        }
        let db = Connection::open(&draft.0)?;
        db.pragma_update(None, "synchronous", "OFF")?;
        if source.is_none() {
            db.execute_batch(rows::SCHEMA)?;
            db.pragma_update(None, "user_version", rows::FORMAT)?;
        }
        pairing::stamp(&db)?;
        db.execute_batch("PRAGMA journal_mode = WAL")?;
        drop(db);
        file.sync_all()?;
        Ok(draft)
    }

    /// Puts `draft` where there is no file.
    fn install(&self, draft: Draft) -> io::Result<()> {
        self.set_log_aside()?;
        self.remove(&[PROGRESS])?;
        fs::rename(&draft.0, self.path())?;
        disk::flush_names(&[self.path()])
    }

    /// Puts `draft` in the place of a file that has nothing more.
    fn replace(&self, draft: &Draft, why: &str) -> io::Result<()> {
        fs::rename(&draft.0, self.path())?;
        disk::flush_names(&[self.path()])?;
        tracing::warn!(path = %self.path().display(), "the log of purchases goes on in a copy, since {why}");
        self.remove(&["sqlite-shm", "sqlite-wal"])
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

/// Is removed unless it has been given the file's name.
struct Draft(PathBuf);

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.0);
    }
}

impl OpenFile {
    /// Fails with [`Replaced`] unless the next gateway would find this file. One that has been removed is put back.
    pub fn ensure_current(&mut self) -> anyhow::Result<()> {
        if self.location.beside("draft").try_exists()? {
            self.location.lock()?;
        }
        let state = self.state;
        if self.is_in_place()? {
            return Ok(());
        }
        let _lock = self.location.lock()?;
        let has_gone = match self.location.inodes()? {
            [None, _] => true,
            [file, None] => file == self.inodes[0] && self.state == state,
            _ => false,
        };
        if has_gone {
            self.location
                .replace(&self.location.draft(Some(&self.db))?, "it was removed while in use")?;
        }
        bail!(Replaced)
    }

    /// Gives the file's name to a copy of `later`, unless another has taken it. It ends in [`Replaced`].
    pub fn give_way_to(&self, later: &Connection) -> anyhow::Result<()> {
        let _lock = self.location.lock()?;
        if self.location.inodes()? == self.inodes {
            self.location
                .replace(&self.location.draft(Some(later))?, "its spare had got further")?;
        }
        bail!(Replaced)
    }

    /// Whether the next gateway would find this file.
    pub fn is_in_place(&mut self) -> io::Result<bool> {
        let path = self.location.path();
        let change = metadata(&path)?.map(|it| (it.ctime(), it.ctime_nsec()));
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
            let _lock = self.location.lock()?;
            if self.location.inodes()? != self.inodes {
                bail!(Replaced);
            }
            if version()? != before {
                continue;
            }
            let draft = self.location.draft(Some(&self.db))?;
            // On a disk that is merely slow, the other's write has ended by now.
            if version()? == before {
                self.location.replace(&draft, "another process is stuck in a write to it")?;
                bail!(Replaced);
            }
        }
        bail!("other gateways keep it locked")
    }

    /// Leaves all that has been committed in the file itself.
    pub fn close(mut self) {
        if self.is_in_place().unwrap_or(false) {
            _ = self.db.execute_batch("PRAGMA wal_checkpoint");
            _ = self.db.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false);
        }
    }
}

fn metadata(path: &Path) -> io::Result<Option<Metadata>> {
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}
