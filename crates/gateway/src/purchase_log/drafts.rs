//! Copies of a log that are being made, and will be given its name. All of this blocks.
//!
//! Each has a name of its own, and is made under no lock. To remove one calls it off for certain, since it can then
//! never be renamed. So a gateway that is paused over its copy stops nobody.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use crate::disk;

const POLL: Duration = Duration::from_millis(10);

/// The folder of one log's drafts. It exists only while it has any.
pub struct Drafts(pub PathBuf);

/// Is removed unless it has been renamed.
pub struct Draft {
    pub path: PathBuf,
    /// Its lock says that its maker lives.
    pub file: File,
}

/// Another gateway has removed the draft, or a cleaner has.
#[derive(Debug, thiserror::Error)]
#[error("its copy was called off")]
pub struct CalledOff;

impl Drafts {
    pub fn begin(&self) -> io::Result<Draft> {
        let path = self.0.join(hex::encode(tollgate_wire::random::<8>()));
        loop {
            disk::make_folder(&self.0)?;
            // Only the gateway's own account may read who bought what.
            let file = match disk::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                file => file?,
            };
            file.lock()?;
            return Ok(Draft { path, file });
        }
    }

    /// Waits until there are none. It calls them off once none has grown for as long as `patience`.
    pub fn outwait(&self, patience: Duration) -> io::Result<()> {
        let mut lengths = self.lengths()?;
        let mut waited = Duration::ZERO;
        while !lengths.is_empty() {
            if waited >= patience {
                lengths.keys().try_for_each(|path| unless_gone(fs::remove_file(path)).map(drop))?;
                _ = fs::remove_dir(&self.0);
            }
            sleep(POLL);
            let before = std::mem::replace(&mut lengths, self.lengths()?);
            waited = if before == lengths { waited + POLL } else { Duration::ZERO };
        }
        Ok(())
    }

    /// Waits until no living gateway has one.
    pub fn wait_for_makers(&self) -> io::Result<()> {
        let has_maker = |path| File::open(path).is_ok_and(|file| file.try_lock_shared().is_err());
        while self.lengths()?.into_keys().any(has_maker) {
            sleep(POLL);
        }
        Ok(())
    }

    fn lengths(&self) -> io::Result<BTreeMap<PathBuf, u64>> {
        let mut lengths = BTreeMap::new();
        for entry in unless_gone(self.0.read_dir())?.into_iter().flatten() {
            let path = entry?.path();
            lengths.extend(unless_gone(path.metadata())?.map(|it| (path, it.len())));
        }
        Ok(lengths)
    }
}

impl Draft {
    /// SQLite would make a draft again that was removed before it had opened it, so the name proves nothing.
    pub fn ensure_wanted(&self) -> anyhow::Result<()> {
        let named = unless_gone(self.path.metadata())?.map(|it| it.ino());
        anyhow::ensure!(named == Some(self.file.metadata()?.ino()), CalledOff);
        Ok(())
    }

    pub fn rename(self, to: &Path) -> anyhow::Result<()> {
        unless_gone(fs::rename(&self.path, to))?.ok_or(CalledOff)?;
        Ok(disk::flush_names(&[to.to_owned()])?)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.path);
        _ = self.path.parent().map(fs::remove_dir);
    }
}

/// None if the file is not there.
pub fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}
