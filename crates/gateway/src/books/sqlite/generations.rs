//! The numbered files of one market's books. Only the one with the highest number counts.
//!
//! Nobody can take SQLite's lock from a gateway that is paused. So a gateway that has waited in vain copies
//! generation N to a draft, and renames that to N + 1. It holds no lock meanwhile, and nobody waits for it.
//!
//! A copier makes its draft before it reads. A writer removes all drafts after it commits, and only then looks for a
//! later generation. If it finds none, every later one will have its commit. A number is never used again, so a
//! gateway that wakes can touch only files that no longer count.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rusqlite::Connection;
use tollgate_protocol::ClusterId;

use super::damage;
use crate::disk;

/// The files of one market's books in one folder.
#[derive(Clone)]
pub struct Generations {
    pub folder: PathBuf,
    /// The start of the market's id.
    pub market: String,
}

/// A file in the making. Its own folder keeps SQLite from making it again once it has been removed.
pub struct Draft(PathBuf);

/// The part of a market's id that names its files.
pub fn market(cluster: ClusterId) -> String {
    format!("{:.16}", cluster.to_string())
}

/// The market and the generation of the database with this `name`, if it is named as books are.
pub fn parse(name: &str) -> Option<(&str, u64)> {
    let middle = name.strip_prefix("purchases.")?.strip_suffix(".sqlite")?;
    let (market, generation) = middle.split_once('.').unwrap_or((middle, "0"));
    Some((market, generation.parse().ok()?))
}

/// The names in `folder`, or none if it does not exist.
pub fn names(folder: &Path) -> io::Result<Vec<String>> {
    let entries = unless_gone(folder.read_dir())?.into_iter().flatten();
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

impl Generations {
    pub fn path(&self, generation: u64) -> PathBuf {
        match generation {
            0 => self.beside("sqlite"),
            later => self.beside(&format!("{later}.sqlite")),
        }
    }

    pub fn beside(&self, extension: &str) -> PathBuf {
        self.folder.join(format!("purchases.{}.{extension}", self.market))
    }

    /// Where format 3 has moved the books, by the note that it left beside them.
    pub fn moved_to(&self) -> io::Result<Option<String>> {
        unless_gone(fs::read_to_string(self.beside("moved")))
    }

    /// The books have a seal in place of that note.
    pub fn remove_note_of_move(&self) -> io::Result<()> {
        let note = self.beside("moved");
        unless_gone(fs::remove_file(&note))?.map_or(Ok(()), |()| disk::flush_names(&[note]))
    }

    pub fn latest(&self) -> io::Result<Option<u64>> {
        Ok(names(&self.folder)?.iter().filter_map(|name| self.generation_of(name)).max())
    }

    fn generation_of(&self, name: &str) -> Option<u64> {
        parse(name).filter(|(market, _)| *market == self.market).map(|(_, generation)| generation)
    }

    /// Removes the files of the generations before this one.
    pub fn remove_before(&self, generation: u64) -> io::Result<()> {
        for name in names(&self.folder)? {
            let database = name.trim_end_matches("-wal").trim_end_matches("-shm");
            if self.generation_of(database).is_some_and(|it| it < generation) {
                unless_gone(fs::remove_file(self.folder.join(name)))?;
            }
        }
        Ok(())
    }

    /// Makes sure that no draft which has been begun can become a generation.
    pub fn call_off_drafts(&self) -> io::Result<()> {
        loop {
            match unless_gone(fs::remove_dir_all(self.beside("drafts"))) {
                Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {}
                removed => return removed.map(drop),
            }
        }
    }

    /// Makes a `generation` of what `fill` puts in a draft. It does nothing if the draft is called off, or that
    /// generation or a later one exists, so the caller must look which is the latest.
    pub fn add(&self, generation: u64, fill: impl FnOnce(&Draft) -> Result<()>) -> Result<()> {
        disk::make_folder(&self.folder)
            .context("name a directory that can be written with --data")?;
        let draft = Draft(self.beside("drafts").join(hex::encode(tollgate_wire::random::<8>())));
        // Only the gateway's own account may read who bought what.
        let begun = fs::create_dir_all(&draft.0).and_then(|()| disk::open(&draft.path()));
        let Some(file) = unless_gone(begun)? else { return Ok(()) };
        if self.latest()? >= Some(generation) {
            return Ok(());
        }
        let installed = fill(&draft).and_then(|()| {
            damage::connect(&draft.path())?.execute_batch("PRAGMA journal_mode = WAL")?;
            file.sync_all()?;
            if !is_removed(&file)? {
                fs::hard_link(draft.path(), self.path(generation))?;
            }
            Ok(disk::flush_names(&[self.path(generation)])?)
        });
        let is_needless = is_removed(&file)? || self.latest()? >= Some(generation);
        if is_needless { Ok(()) } else { installed }
    }
}

impl Draft {
    pub fn path(&self) -> PathBuf {
        self.0.join("books")
    }

    /// Fills the draft with what `source` has committed.
    pub fn copy(&self, source: &Connection) -> Result<()> {
        damage::copy(source, &self.path())
    }

    /// Fills the draft from the bytes of the database at `source`, whose locks may keep out even a reader.
    /// To close that file frees this process's own locks on it, so the caller must have no connection to it.
    pub fn copy_locked(&self, source: &Path) -> Result<()> {
        let read_log = || unless_gone(fs::read(log_of(source))).map(Option::unwrap_or_default);
        let log = read_log()?;
        fs::copy(source, self.path())?;
        // A checkpoint only moves pages from the log to the file. So the two fit, unless the log has changed.
        let is_still = read_log()? == log;
        let mut copied_log = disk::open(&log_of(&self.path()))?;
        copied_log.write_all(&log)?;
        if is_still {
            damage::connect(&self.path())?.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")?;
        }
        if !is_still || is_removed(&copied_log)? {
            fs::remove_file(self.path())?;
        }
        Ok(())
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.0);
        _ = self.0.parent().map(fs::remove_dir);
    }
}

/// The write-ahead log of the database at `path`.
pub fn log_of(path: &Path) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push("-wal");
    name.into()
}

fn is_removed(file: &File) -> io::Result<bool> {
    Ok(file.metadata()?.nlink() == 0)
}

/// None if the file is not there.
pub fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}
