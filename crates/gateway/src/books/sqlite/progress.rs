//! A note beside the books of how far they had got. It shows what no database can know about itself.
//!
//! SQLite takes a damaged frame for the end of its write-ahead log, and opens an older state that is sound. An old
//! copy that is put in the file's place is sound too. Either would lift a limit. The note is written after each
//! flush and is not flushed itself, so it may be behind the books, and is never ahead of them.
//!
//! The note also names its own file, by inode and time of birth, so a copy of the whole folder is known for one. That
//! file is made anew now and then, so an old note that is written over it is known too. `chown` changes neither.
//! Books that a running gateway has open are no copy, whatever the note says.

use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use tollgate_protocol::encode;

use super::generations::{Generations, unless_gone};
use crate::disk;

/// A file whose last change is this much later than the time in it was written by something else.
const WRITE_MS: i64 = 1000;
/// The file is made anew at this age, and whenever a gateway opens or closes the books.
const RENEWED_AFTER: Duration = Duration::from_secs(10);

/// What a gateway is doing with the books when it writes the note.
#[derive(Clone, Copy, PartialEq)]
pub enum Occasion {
    Opening,
    Flush,
    /// It is the last to stop, and leaves the books in one file.
    Closing,
}

/// What was found beside the books.
pub struct Progress {
    path: PathBuf,
    note: Option<Note>,
    /// Whether a gateway wrote this very file. If not, the books have been copied, moved or restored.
    is_original: bool,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Note {
    revision: i64,
    /// Whether the last gateway has stopped, and left the books in one file.
    is_closed: bool,
    inode: u64,
    /// None on a file system that does not record it.
    born_ns: Option<u128>,
    written_ms: i64,
}

/// Shows that a process has the books open, by a shared lock on a file beside them. That file names the books' inode.
pub struct Presence {
    _lock: File,
}

impl Presence {
    /// Also says whether another process has the file with this `inode` open. The caller must have the books locked.
    pub fn enter(books: &Generations, inode: u64) -> io::Result<(Self, bool)> {
        let path = books.beside("users");
        let lock = disk::open(&path)?;
        let is_locked = matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
        let is_in_use = is_locked && fs::read(&path)? == inode.to_le_bytes();
        // With no locks or no room, the note alone decides.
        _ = lock.try_lock_shared();
        _ = lock.write_all_at(&inode.to_le_bytes(), 0);
        Ok((Self { _lock: lock }, is_in_use))
    }
}

/// The number of the last commit.
pub fn revision(db: &Connection) -> Result<i64> {
    let mut select = db.prepare_cached("SELECT coalesce(max(revision), 0) FROM changes")?;
    Ok(select.query_row([], |row| row.get(0))?)
}

/// The books have flushed this `revision`.
pub fn note(books: &Generations, revision: i64, occasion: Occasion) -> io::Result<()> {
    let write = |file: &File, found: &Metadata| {
        let note = Note {
            revision,
            is_closed: occasion == Occasion::Closing,
            inode: found.ino(),
            born_ns: born_ns(found),
            written_ms: jiff::Timestamp::now().as_millisecond(),
        };
        file.write_all_at(&encode(&(note, checksum(&note))), 0)?;
        // So a later time shows another program's write. The time of this one could be late, as after a pause, or be
        // kept without its data, as after a power cut.
        _ = found.created().and_then(|born| file.set_modified(born));
        io::Result::Ok(())
    };
    let path = books.beside("progress");
    let file = disk::open(&path)?;
    let found = file.metadata()?;
    write(&file, &found)?;
    let is_old = |born: SystemTime| born.elapsed().map_or(true, |age| age >= RENEWED_AFTER);
    if born_ns(&found).is_none() || occasion == Occasion::Flush && !is_old(found.created()?) {
        return Ok(());
    }
    let draft =
        books.beside(&format!("progress-{:x}", u64::from_le_bytes(tollgate_wire::random())));
    let file = disk::open(&draft)?;
    let renew = || {
        write(&file, &file.metadata()?)?;
        file.sync_data()?;
        fs::rename(&draft, path)
    };
    renew().inspect_err(|_| _ = fs::remove_file(&draft))
}

fn born_ns(file: &Metadata) -> Option<u128> {
    let born = file.created().ok()?.duration_since(SystemTime::UNIX_EPOCH).ok()?;
    Some(born.as_nanos()).filter(|&it| it > 0)
}

impl Progress {
    /// It must be read before the books are, since a peer may go on writing both.
    pub fn read(books: &Generations) -> io::Result<Self> {
        let path = books.beside("progress");
        let Some(mut file) = unless_gone(File::open(&path))? else {
            return Ok(Self { path, note: None, is_original: false });
        };
        let found = file.metadata()?;
        // With no time of birth, any later change must count, even one of owner.
        let changed_ms = match born_ns(&found) {
            Some(_) => found.mtime() * 1000 + found.mtime_nsec() / 1_000_000,
            None => found.ctime() * 1000 + found.ctime_nsec() / 1_000_000,
        };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        let of_format_2 = checked::<(Option<[u8; 8]>, i64)>(&bytes);
        let note = checked::<Note>(&bytes)
            .or(of_format_2.map(|(_, revision)| Note { revision, ..Note::default() }));
        let is_original = note.is_some_and(|it| {
            (it.inode, it.born_ns) == (found.ino(), born_ns(&found))
                && changed_ms - it.written_ms < WRITE_MS
        });
        Ok(Self { path, note, is_original })
    }

    /// Fails if there have been books here.
    pub fn ensure_new(&self) -> Result<()> {
        ensure!(
            self.note.is_none(),
            "they have gone. Put them back, or restore a backup. To start every key's spending from nothing, remove {}",
            self.path.display()
        );
        Ok(())
    }

    /// Fails if `db` has lost commits, and otherwise says whether it is a copy. An older file that was put in
    /// place after a stop is taken for a backup.
    pub fn is_copy(&self, db: &Connection) -> Result<bool> {
        let Note { revision: noted, is_closed, .. } = self.note.unwrap_or_default();
        let is_behind = revision(db)? < noted;
        ensure!(
            is_closed || !is_behind,
            "their last purchases are missing. If this is a backup, or to go on without them, remove {}. \
             Otherwise the -wal file is damaged or gone, so put that back",
            self.path.display()
        );
        Ok(is_behind || !self.is_original)
    }
}

fn checked<T: BorshSerialize + BorshDeserialize>(mut bytes: &[u8]) -> Option<T> {
    let (value, sum): (T, [u8; 32]) = BorshDeserialize::deserialize(&mut bytes).ok()?;
    (checksum(&value) == sum).then_some(value)
}

fn checksum(value: &impl BorshSerialize) -> [u8; 32] {
    blake3::hash(&encode(value)).into()
}
