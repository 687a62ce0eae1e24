//! Files that are slow to make, shared by every process of a user.
//!
//! Each has a directory of its own, which holds a lock and the file under the name of its version.
//! The file gets that name only when it is whole and on disk, and never changes afterwards, so
//! readers take no lock and may map it. The lock only keeps several processes from making it at
//! once; the kernel releases it if the maker dies.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use crate::error::Error;

const LOCK: &str = "lock";
const SMALL_BYTES: u64 = 16 << 20;

pub(crate) struct Entry {
    directory: PathBuf,
    file: PathBuf,
}

impl Entry {
    pub fn new(cache: &Path, name: &str, version: &str) -> Self {
        let directory = cache.join(name);
        Self { file: directory.join(version), directory }
    }

    /// Opens the file. If `open` cannot, `make` first writes it to the path that it is given, in
    /// a directory that it may also use for scratch.
    pub fn open_or_make<T>(
        &self,
        open: impl Fn(&Path) -> io::Result<T>,
        make: impl FnOnce(&Path) -> Result<(), Error>,
    ) -> Result<T, Error> {
        if let Ok(opened) = open(&self.file) {
            return Ok(opened);
        }
        let _lock = lock(&self.directory.join(LOCK)).map_err(|cause| self.error(cause))?;
        if let Ok(opened) = open(&self.file) {
            return Ok(opened);
        }
        let scratch = self.clear().map_err(|cause| self.error(cause))?;
        let draft = scratch.path().join("draft");
        make(&draft)?;
        self.publish(&draft).and_then(|()| open(&self.file)).map_err(|cause| self.error(cause))
    }

    /// Puts what `make` writes in the file's place. There is no moment with neither.
    pub fn replace(&self, make: impl FnOnce(&Path) -> io::Result<()>) -> io::Result<()> {
        let _lock = lock(&self.directory.join(LOCK))?;
        let scratch = self.clear()?;
        let draft = scratch.path().join("draft");
        make(&draft)?;
        self.publish(&draft)
    }

    pub fn file(&self) -> &Path {
        &self.file
    }

    pub fn error(&self, cause: io::Error) -> Error {
        Error::Cache { directory: self.directory.clone(), cause }
    }

    /// Removes other versions, which their readers keep until they close them, and whatever a
    /// killed maker left. Gives a scratch directory in their place. A small file of this version stays until
    /// it is replaced, since even a damaged one shows that there was one. A large one must make room.
    fn clear(&self) -> io::Result<tempfile::TempDir> {
        for entry in fs::read_dir(&self.directory)? {
            let entry = entry?;
            if entry.file_type()?.is_dir() {
                fs::remove_dir_all(entry.path())?;
            } else if entry.path() == self.file && entry.metadata()?.len() <= SMALL_BYTES {
                continue;
            } else if entry.file_name() != LOCK {
                fs::remove_file(entry.path())?;
            }
        }
        tempfile::tempdir_in(&self.directory)
    }

    fn publish(&self, draft: &Path) -> io::Result<()> {
        tollgate_durable::publish(draft, &self.file)?;
        // The directory may be new too.
        tollgate_durable::flush_name(&self.directory.canonicalize()?)
    }
}

/// Waits for the lock at `path`, which is held until the file is closed.
pub(crate) fn lock(path: &Path) -> io::Result<File> {
    path.parent().map(fs::create_dir_all).transpose()?;
    let lock = File::create(path)?;
    lock.lock()?;
    Ok(lock)
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::sync::atomic::{AtomicU32, Ordering};

    use super::*;

    fn get(entry: &Entry, content: &str) -> String {
        let make = |path: &Path| fs::write(path, content).map_err(|cause| entry.error(cause));
        entry.open_or_make(|path| fs::read_to_string(path), make).unwrap()
    }

    fn names(entry: &Entry) -> Vec<String> {
        let entries = fs::read_dir(&entry.directory).unwrap();
        let mut names: Vec<_> =
            entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }

    #[test]
    fn of_many_who_ask_at_once_one_makes_the_file_and_all_get_it_whole() {
        let cache = tempfile::tempdir().unwrap();
        let entry = Entry::new(cache.path(), "model", "v1");
        let (start, makers) = (Barrier::new(16), AtomicU32::new(0));
        let make = |path: &Path| {
            makers.fetch_add(1, Ordering::Relaxed);
            fs::write(path, vec![7; 1 << 20]).map_err(|cause| entry.error(cause))
        };
        std::thread::scope(|scope| {
            for _ in 0..16 {
                scope.spawn(|| {
                    start.wait();
                    let content = entry.open_or_make(|path| fs::read(path), make).unwrap();
                    assert_eq!(content.len(), 1 << 20);
                });
            }
        });
        assert_eq!(makers.into_inner(), 1);
    }

    #[test]
    fn a_maker_that_fails_half_way_leaves_nothing() {
        let cache = tempfile::tempdir().unwrap();
        let entry = Entry::new(cache.path(), "model", "v1");
        let make = |path: &Path| {
            fs::write(path, "half").unwrap();
            Err(entry.error(io::ErrorKind::StorageFull.into()))
        };
        assert!(entry.open_or_make(|path| fs::read(path), make).is_err());
        assert_eq!(names(&entry), [LOCK]);
    }

    #[test]
    fn a_new_version_replaces_the_old_one_and_what_a_killed_maker_left() {
        let cache = tempfile::tempdir().unwrap();
        let [old, new] = ["v1", "v2"].map(|version| Entry::new(cache.path(), "model", version));
        assert_eq!(get(&old, "old"), "old");
        assert_eq!(get(&old, "never made"), "old");
        fs::create_dir_all(old.directory.join(".tmpKilled/draft")).unwrap();
        assert_eq!(get(&new, "new"), "new");
        assert_eq!(names(&new), [LOCK, "v2"]);
    }
}
