//! The file of the log of purchases: making it, opening it, and putting it back. All of this blocks.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use rusqlite::Connection;
use tollgate_protocol::ClusterId;

use super::damage::open_checked;
use super::{import, rows};
use crate::disk;

/// Where a gateway's log is. Any number of gateways on one host may share it.
#[derive(Clone)]
pub struct Location {
    /// The gateway's data directory.
    pub data: PathBuf,
    /// Where earlier releases kept a log for each address.
    pub earlier: Option<PathBuf>,
    /// Each market has its own log.
    pub cluster: ClusterId,
}

pub struct OpenFile {
    pub db: Connection,
    inode: u64,
}

impl Location {
    pub fn path(&self) -> PathBuf {
        self.data.join(format!("purchases{}", self.suffix()))
    }

    fn suffix(&self) -> String {
        format!(".{}.sqlite", &self.cluster.to_string()[..16])
    }

    /// Makes the file if there is none, checks it, and takes over what earlier releases have left.
    pub fn open(&self) -> anyhow::Result<OpenFile> {
        self.make_unless_present(|draft| {
            let db = Connection::open(draft)?;
            db.execute_batch(&format!("BEGIN; {} COMMIT", rows::SCHEMA))?;
            db.pragma_update(None, "user_version", rows::FORMAT)
        })?;
        let inode = self.path().metadata()?.ino();
        self.set_stale_log_aside()?;
        let db = open_checked(&self.path(), rows::FORMAT, rows::adds_up)?;
        db.pragma_update(None, "synchronous", "FULL")?;
        // With no room for the note, the file can still be read.
        _ = fs::write(self.path().with_extension("pair"), self.identities().join("\n"));
        if let Some(folder) = &self.earlier {
            import::take_over(&db, folder, &self.suffix())?;
        }
        Ok(OpenFile { db, inode })
    }

    /// What tells the file, and its write-ahead log, from any copy.
    fn identities(&self) -> [String; 2] {
        ["sqlite", "sqlite-wal"].map(|extension| {
            let found = self.path().with_extension(extension).metadata().ok();
            format!("{:?}", found.map(|it| (it.ino(), it.created().ok())))
        })
    }

    /// If the file has been replaced and its write-ahead log has not, SQLite would corrupt the one with the other.
    fn set_stale_log_aside(&self) -> std::io::Result<()> {
        let folder = File::open(&self.data)?;
        folder.lock()?;
        let beside = |extension| self.path().with_extension(extension);
        let noted = fs::read_to_string(beside("pair")).unwrap_or_default();
        let [file, log] = self.identities();
        if noted.split_once('\n').is_some_and(|noted| noted.0 != file && noted.1 == log) {
            for (from, to) in [("sqlite-shm", "replaced-shm"), ("sqlite-wal", "replaced-wal")] {
                if beside(from).try_exists()? {
                    fs::rename(beside(from), beside(to))?;
                }
            }
        }
        Ok(())
    }

    /// Whether the next gateway would find what is written to `file`.
    pub fn holds(&self, file: &OpenFile) -> std::io::Result<bool> {
        Ok(self.path().try_exists()? && self.path().metadata()?.ino() == file.inode)
    }

    /// Copies a `file` that has been removed while it was open, unless another has taken its place.
    pub fn put_back(&self, file: &OpenFile) -> anyhow::Result<()> {
        self.make_unless_present(|draft| {
            file.db.execute("VACUUM INTO ?", [draft.to_string_lossy()]).map(drop)
        })?;
        tracing::warn!(path = %self.path().display(), "the log of purchases was removed or replaced while in use");
        Ok(())
    }

    /// The file gets its name only once it is whole, so one that is empty has been damaged.
    fn make_unless_present(
        &self,
        fill: impl FnOnce(&Path) -> rusqlite::Result<()>,
    ) -> anyhow::Result<()> {
        let path = self.path();
        disk::make_folder(&self.data)
            .context("name a directory that can be written with --data")?;
        let folder = File::open(&self.data)?;
        folder.lock()?;
        if path.try_exists()? {
            return Ok(());
        }
        // SQLite would apply an earlier file's write-ahead log to this one.
        for extension in ["draft", "draft-journal", "draft-wal", "sqlite-wal", "sqlite-shm"] {
            let leftover = path.with_extension(extension);
            if leftover.try_exists()? {
                fs::remove_file(leftover)?;
            }
        }
        let draft = path.with_extension("draft");
        // Only the gateway's own account may read who bought what.
        let file = disk::open(&draft)?;
        fill(&draft)?;
        Connection::open(&draft)?.execute_batch("PRAGMA journal_mode = WAL")?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        Ok(disk::flush_names(&[path])?)
    }
}
