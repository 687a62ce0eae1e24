//! A note of how far a log had got, which shows when its write-ahead log has lost commits. All of this blocks.
//!
//! SQLite takes a damaged frame for the end of that log, and opens an older state that is sound. The note is
//! written after each commit and is not flushed, so it may be behind the log, and is never ahead.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::Connection;
use tollgate_protocol::encode;

use super::pairing::State;
use crate::disk;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    /// Of the database without its write-ahead log. A backup that has taken its place has another.
    file: Option<State>,
    revision: i64,
}

impl Progress {
    pub fn of(db: &Connection, file: Option<State>) -> rusqlite::Result<Self> {
        let mut select = db.prepare_cached("SELECT ifnull(max(revision), 0) FROM main.changes")?;
        Ok(Self { file, revision: select.query_row([], |row| row.get(0))? })
    }

    /// None if there is no sound note.
    pub fn read(path: &Path) -> Option<Self> {
        let bytes = fs::read(path).ok()?;
        let (noted, checksum): (Self, [u8; 32]) =
            BorshDeserialize::deserialize(&mut &bytes[..]).ok()?;
        (noted.checksum() == checksum).then_some(noted)
    }

    pub fn write(self, path: &Path) -> io::Result<()> {
        disk::open(path)?.write_all_at(&encode(&(self, self.checksum())), 0)
    }

    /// The same, for whatever file has the log's name.
    pub fn of_any_file(self) -> Self {
        Self { file: None, ..self }
    }

    /// Whether the same file had got further by an `earlier` time.
    pub fn is_behind(self, earlier: Self) -> bool {
        (earlier.file.is_none() || self.file == earlier.file) && self.revision < earlier.revision
    }

    fn checksum(self) -> [u8; 32] {
        blake3::hash(&encode(&self)).into()
    }
}
