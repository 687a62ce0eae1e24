//! One generation of the books, open.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE;
use rusqlite::{Connection, TransactionBehavior};

use super::generations::{Generations, log_of, unless_gone};
use super::{damage, progress};

/// How many commits can be looked up by a gateway that was paused while it made one.
const COMMITS_KEPT: i64 = 100_000;
/// SQLite keeps a write-ahead log to about 4 MiB, unless a reader is in its way.
const LONG_LOG_BYTES: u64 = 64 << 20;

pub struct OpenFile {
    pub db: Connection,
    pub generation: u64,
    /// Set once the books have been made ready.
    pub presence: Option<progress::Presence>,
    path: PathBuf,
    inodes: Inodes,
}

/// Of the file, and of its write-ahead log.
type Inodes = [Option<u64>; 2];

/// Names one commit that has changed something.
#[derive(Clone, Copy)]
pub struct Commit {
    pub revision: i64,
    mark: i64,
}

impl OpenFile {
    pub fn open(books: &Generations, generation: u64) -> Result<Self> {
        let path = books.path(generation);
        let db = damage::open(&path)?;
        // The second statement opens the write-ahead log of a backup that had none.
        db.execute_batch("PRAGMA journal_mode = WAL; PRAGMA user_version")?;
        Ok(Self { db, generation, presence: None, inodes: inodes(&path)?, path })
    }

    /// Whether a gateway that opened this generation now would get the same files.
    pub fn is_in_place(&self) -> io::Result<bool> {
        Ok(inodes(&self.path)? == self.inodes)
    }

    /// Commits `work`. The commit counts only if this is still the latest generation afterwards.
    pub fn commit<T>(
        &mut self,
        must_flush: bool,
        work: impl FnOnce(&Connection) -> Result<T>,
    ) -> Result<(T, Option<Commit>)> {
        self.db.pragma_update(None, "synchronous", if must_flush { "FULL" } else { "NORMAL" })?;
        let db = self.db.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let changes_before = db.total_changes();
        let result = work(&db)?;
        let commit = (db.total_changes() > changes_before).then(|| name_commit(&db)).transpose()?;
        db.commit()?;
        Ok((result, commit))
    }

    /// Whether this generation has a `commit` that was made in an earlier one.
    pub fn has(&self, Commit { revision, mark }: Commit) -> Result<bool> {
        let select = "SELECT 1 FROM changes WHERE revision = ? AND mark = ?";
        let is_found = self.db.prepare(select)?.exists([revision, mark])?;
        ensure!(
            is_found || progress::revision(&self.db)? < revision + COMMITS_KEPT,
            "this gateway was paused for too long to tell whether its last write was kept"
        );
        Ok(is_found)
    }

    /// Moves on to a new generation if the write-ahead log has outgrown the file. A peer that is paused in a read
    /// keeps that log from being reused, and it would fill the disk.
    pub fn shed_overgrown_log(&mut self, books: &Generations) -> Result<()> {
        if log_of(&self.path).metadata()?.len() <= self.path.metadata()?.len().max(LONG_LOG_BYTES) {
            return Ok(());
        }
        // Another gateway's commit would call the copy off.
        let _write_lock = self.db.transaction_with_behavior(TransactionBehavior::Immediate)?;
        books.add(self.generation + 1, |draft| draft.copy(&damage::connect(&self.path)?))
    }

    /// Leaves all that has been committed in the file itself.
    pub fn close(self, books: &Generations) -> Result<()> {
        self.db.execute_batch("PRAGMA wal_checkpoint")?;
        self.db.set_db_config(SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, false)?;
        let revision = progress::revision(&self.db)?;
        drop(self.db);
        // Only the last connection removes the write-ahead log.
        if !log_of(&self.path).try_exists()? && books.latest()? == Some(self.generation) {
            progress::note(books, revision, progress::Occasion::Closing)?;
        }
        Ok(())
    }
}

fn name_commit(db: &Connection) -> Result<Commit> {
    let insert = "INSERT INTO changes (id, mark) VALUES (x'04', random()) RETURNING revision, mark";
    let read = |row: &rusqlite::Row| Ok(Commit { revision: row.get(0)?, mark: row.get(1)? });
    let commit = db.prepare_cached(insert)?.query_row([], read)?;
    // To delete a row at every commit would write another page each time.
    if commit.revision % 1024 == 0 {
        db.execute("DELETE FROM changes WHERE revision <= ?", [commit.revision - COMMITS_KEPT])?;
    }
    Ok(commit)
}

fn inodes(path: &Path) -> io::Result<Inodes> {
    let inode = |path: &Path| io::Result::Ok(unless_gone(path.metadata())?.map(|it| it.ino()));
    Ok([inode(path)?, inode(&log_of(path))?])
}
