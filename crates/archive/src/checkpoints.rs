//! Moving the write-ahead log into the database, such that later damage to the log shows.
//!
//! SQLite takes damage to its log for the end of it. That only loses the last transactions, unless
//! their pages have been moved already: the earlier frames then hide some of those and not others. Every
//! page would have a right checksum, and an index would not match its table.
//!
//! So the checkpoints are counted, in the page that every transaction writes and in a *mark* beside the
//! database. A log that ends too early shows a lower count than the mark. The mark is the length of a
//! file, which no crash can tear: twice the count, less one until every page has been moved.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use tollgate_protocol::encode;

use crate::columns::single;
use crate::error::{Error, Result};

/// The write-ahead log is moved into the file when it has this many pages.
const CHECKPOINT_PAGES: i64 = 16_384;

pub struct Mark(PathBuf);

impl Mark {
    pub fn beside(database: &Path) -> Self {
        Self(database.with_extension("sqlite-mark"))
    }

    /// It must be read before the transaction that is held against it begins.
    pub fn read(&self) -> Result<u64> {
        match fs::metadata(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
            found => Ok(found?.len()),
        }
    }

    pub fn set(&self, mark: u64) -> Result<()> {
        let file = File::options().write(true).create(true).truncate(false).open(&self.0)?;
        file.set_len(mark)?;
        Ok(file.sync_all()?)
    }
}

/// Fails if the log ends before a checkpoint that had begun.
pub fn require_count(db: &Connection, mark: u64) -> Result<()> {
    if single::<u64>(db, "checkpoints")? < mark.div_ceil(2) { Err(Error::Damaged) } else { Ok(()) }
}

/// The same for the writer, which also finishes a checkpoint that was cut short.
pub fn resume(db: &Connection, file: &Mark) -> Result<()> {
    let mark = file.read()?;
    require_count(db, mark)?;
    match mark % 2 {
        0 => Ok(()),
        _ if logged_pages(db)? == 0 => Err(Error::Damaged),
        _ => move_pages(db, file, mark),
    }
}

/// SQLite's own checkpoints give way to readers, so one who always reads would make the log grow
/// without end. This one waits for those who are reading, which is never long.
pub fn checkpoint_if_due(db: &Connection, file: &Mark) -> Result<()> {
    if logged_pages(db)? >= CHECKPOINT_PAGES { checkpoint(db, file) } else { Ok(()) }
}

fn checkpoint(db: &Connection, file: &Mark) -> Result<()> {
    let mark = begin(db, file)?;
    move_pages(db, file, mark)
}

fn begin(db: &Connection, file: &Mark) -> Result<u64> {
    let count = single::<u64>(db, "checkpoints")? + 1;
    db.execute("REPLACE INTO singles VALUES ('checkpoints', ?)", [encode(&count)])?;
    let mark = 2 * count - 1;
    file.set(mark).map(|()| mark)
}

fn move_pages(db: &Connection, file: &Mark, mark: u64) -> Result<()> {
    let pages = |row: &rusqlite::Row| Ok((row.get::<_, i64>(1)?, row.get::<_, i64>(2)?));
    let (logged, moved) = db.query_row("PRAGMA wal_checkpoint(RESTART)", [], pages)?;
    if logged >= 0 && moved == logged { file.set(mark + 1) } else { Ok(()) }
}

fn logged_pages(db: &Connection) -> Result<i64> {
    Ok(db.query_row("PRAGMA wal_checkpoint(NOOP)", [], |row| row.get(1))?)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::schema::{open_to_read, open_to_write};

    /// Cuts a log, in which each of twenty transactions has added a row, after every frame.
    fn each_cut(end: fn(&Connection, &Mark), mut check: impl FnMut(&Path, bool, bool)) {
        let directory = tempfile::tempdir().unwrap();
        let genesis = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
        let (db, mark) = open_to_write(directory.path(), &genesis).unwrap();
        checkpoint(&db, &mark).unwrap();
        db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
        for at in 0..20_u8 {
            let transaction = db.unchecked_transaction().unwrap();
            db.execute("INSERT INTO totals VALUES (?, zeroblob(2000))", [at]).unwrap();
            db.execute("REPLACE INTO singles VALUES ('head', ?)", [[at]]).unwrap();
            transaction.commit().unwrap();
        }
        end(&db, &mark);
        drop(db);
        let log = fs::read(directory.path().join("archive.sqlite-wal")).unwrap();
        for bytes in (32..=log.len()).step_by(4096 + 24) {
            let copy = tempfile::tempdir().unwrap();
            for name in ["archive.sqlite", "archive.sqlite-mark"] {
                fs::copy(directory.path().join(name), copy.path().join(name)).unwrap();
            }
            fs::write(copy.path().join("archive.sqlite-wal"), &log[..bytes]).unwrap();
            let opens = match open_to_write(copy.path(), &genesis) {
                Err(Error::Damaged) => false,
                opened => opened.map(|_| true).unwrap(),
            };
            assert!(opens || bytes < log.len(), "a whole log is refused");
            check(copy.path(), opens, bytes == 32);
        }
    }

    fn rows(directory: &Path) -> Result<u8> {
        Ok(open_to_read(directory)?
            .query_row("SELECT count(*) FROM totals", [], |row| row.get(0))?)
    }

    #[test]
    fn a_log_that_is_cut_after_its_pages_were_moved_is_refused_or_does_no_harm() {
        each_cut(
            |db, mark| checkpoint(db, mark).unwrap(),
            |directory, opens, _| assert_eq!(rows(directory).ok(), opens.then_some(20)),
        );
    }

    #[test]
    fn a_log_that_is_lost_while_its_pages_are_moved_is_refused() {
        let move_unmarked = |db: &Connection, mark: &Mark| {
            begin(db, mark).unwrap();
            db.execute_batch("PRAGMA wal_checkpoint(RESTART)").unwrap();
        };
        each_cut(move_unmarked, |directory, opens, is_lost| {
            assert!(!opens || (!is_lost && rows(directory).unwrap() == 20));
        });
    }

    #[test]
    fn a_log_that_is_cut_before_any_page_was_moved_gives_an_earlier_archive() {
        each_cut(|_, _| {}, |directory, opens, _| assert!(opens && rows(directory).is_ok()));
    }

    #[test]
    fn a_power_cut_that_tears_pages_while_they_are_moved_does_no_harm() {
        let directory = tempfile::tempdir().unwrap();
        let genesis = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
        let (db, mark) = open_to_write(directory.path(), &genesis).unwrap();
        checkpoint(&db, &mark).unwrap();
        for at in 0..20_u8 {
            db.execute("INSERT INTO totals VALUES (?, ?)", (at, [at; 2000])).unwrap();
        }
        begin(&db, &mark).unwrap();
        let read = |name: &str| fs::read(directory.path().join(name)).unwrap();
        let mut old = read("archive.sqlite");
        db.execute_batch("PRAGMA wal_checkpoint(RESTART)").unwrap();
        let new = read("archive.sqlite");
        old.resize(new.len(), 0);
        for (period, phase) in [(2, 0), (2, 1), (3, 0), (8, 7), (11, 5)] {
            let sectors = old.chunks(512).zip(new.chunks(512)).enumerate();
            let torn =
                sectors.map(|(nth, (old, new))| if nth % period == phase { old } else { new });
            let copy = tempfile::tempdir().unwrap();
            fs::write(copy.path().join("archive.sqlite"), Vec::from_iter(torn).concat()).unwrap();
            for name in ["archive.sqlite-wal", "archive.sqlite-mark"] {
                fs::write(copy.path().join(name), read(name)).unwrap();
            }
            assert_eq!(rows(copy.path()).unwrap(), 20);
            let (db, _) = open_to_write(copy.path(), &genesis).unwrap();
            db.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)").unwrap();
            assert_eq!(rows(copy.path()).unwrap(), 20);
        }
    }
}
