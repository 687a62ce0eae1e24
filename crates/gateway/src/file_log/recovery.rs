//! Reading the logs of other processes. All of this blocks.

use std::fs::{self, File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use super::record::{Files, Framing};
use crate::{disk, twin_file};

/// A file in each log, which its process keeps locked. The kernel frees that when the process dies.
const LOCK: &str = "lock";
/// Another, which is locked unless the process is [moving](super::moves) a file out of its log.
const SETTLED: &str = "settled";
/// Only a process that is paused, or whose disk hangs, takes longer over a move.
const MOVE_TIMEOUT_MS: u32 = 1000;
/// A file beside the logs, which is locked to begin one or to recover one.
const GUARD: &str = "guard";

/// All the logs of one kind of file in one folder.
#[derive(Clone, Debug)]
pub struct Logs {
    folder: PathBuf,
    /// Beside `folder`, with the kind as its extension.
    home: PathBuf,
}

impl Logs {
    pub fn of(folder: &Path, kind: &str) -> Self {
        Self { folder: folder.to_owned(), home: folder.with_added_extension(kind) }
    }

    pub(super) fn new_path(&self) -> PathBuf {
        self.home.join(hex::encode(tollgate_wire::random::<16>()))
    }

    /// Whether the log at `path` still has what shows that its process lives.
    pub(super) fn is_begun(path: &Path) -> bool {
        path.join(LOCK).exists()
    }

    /// Makes the log at `path`, and gives its two locks.
    pub(super) fn begin(&self, path: &Path) -> io::Result<[File; 2]> {
        disk::make_folder(&self.home)?;
        let _guard = self.guard()?;
        disk::make_folder(path)?;
        // A cleaner may have left this one, and its lock is then still this process's.
        _ = fs::remove_file(path.join(SETTLED));
        // On a disk with no locks the log still serves for a restart.
        let locked = |name| disk::open(&path.join(name)).inspect(|file| _ = file.lock());
        Ok([locked(LOCK)?, locked(SETTLED)?])
    }

    /// Waits until the folder has every file that a live process has begun to move there.
    pub fn wait_for_moves(&self) -> io::Result<()> {
        for log in self.list()? {
            for _ in 0..MOVE_TIMEOUT_MS {
                if is_locked(&log.join(SETTLED))? || !is_alive(&log)? {
                    break;
                }
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        Ok(())
    }

    /// Makes the files that are in the logs of dead processes, and removes those logs.
    pub fn recover(&self) -> io::Result<()> {
        for log in self.list()? {
            if !is_alive(&log)? {
                let _guard = self.guard()?;
                if log.exists() && !is_alive(&log)? {
                    self.make_files(&log)?;
                    // The oldest go first, since a later one may say that their files are removed.
                    segments(&log)?
                        .into_iter()
                        .try_for_each(|(_, path)| twin_file::remove(&path))?;
                    fs::remove_dir_all(log)?;
                }
            }
        }
        Ok(())
    }

    /// Each file that is in a log, and whether that log's process lives. The oldest come first.
    pub fn files(&self) -> io::Result<Vec<(PathBuf, bool)>> {
        let mut all = vec![];
        for log in self.list()? {
            let is_alive = is_alive(&log)?;
            all.extend(read(&log)?.0.values().map(|it| (self.folder.join(&it.name), is_alive)));
        }
        Ok(all)
    }

    /// Their dates are the log's, and keep the order in which they were made.
    fn make_files(&self, log: &Path) -> io::Result<()> {
        let (files, written_at) = read(log)?;
        disk::make_folder(&self.folder)?;
        let paths = Vec::from_iter(files.values().map(|it| self.folder.join(&it.name)));
        for (age_us, (logged, path)) in (0..).zip(files.values().zip(&paths).rev()) {
            let file = disk::open(path)?;
            if file.metadata()?.len() < logged.bytes.len() as u64 {
                file.write_all_at(&logged.bytes, 0)?;
            }
            file.set_modified(written_at - Duration::from_micros(age_us))?;
        }
        // After all are written, so that the first flush does most of the work.
        paths.iter().filter_map(|path| File::open(path).ok()).try_for_each(|it| it.sync_all())?;
        disk::flush_names(&paths)
    }

    fn guard(&self) -> io::Result<File> {
        let guard = disk::open(&self.home.join(GUARD))?;
        _ = guard.lock();
        Ok(guard)
    }

    fn list(&self) -> io::Result<Vec<PathBuf>> {
        let entries = disk::if_readable(fs::read_dir(&self.home))?.into_iter().flatten().flatten();
        Ok(entries
            .filter(|it| it.file_type().is_ok_and(|it| it.is_dir()))
            .map(|it| it.path())
            .collect())
    }
}

fn is_alive(log: &Path) -> io::Result<bool> {
    is_locked(&log.join(LOCK))
}

fn is_locked(path: &Path) -> io::Result<bool> {
    let lock = disk::if_readable(File::open(path))?;
    Ok(lock.is_some_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock))))
}

fn segments(log: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let entries = disk::if_readable(fs::read_dir(log))?.into_iter().flatten().flatten();
    let paths = entries.map(|it| twin_file::path_of(it.path()));
    let numbered = |path: PathBuf| Some((path.file_name()?.to_str()?.parse().ok()?, path));
    let mut segments = Vec::from_iter(paths.filter_map(numbered));
    segments.sort_unstable();
    segments.dedup();
    Ok(segments)
}

/// The files in a log, and when it was last written.
fn read(log: &Path) -> io::Result<(Files, SystemTime)> {
    let mut files = Files::new();
    let mut written_at = SystemTime::UNIX_EPOCH;
    let listed = segments(log)?;
    for (segment, path) in &listed {
        let copies = match twin_file::read(path, 0) {
            // Its writer has copied its files to a segment that is not in the list.
            Err(_) if segments(log)? != listed => return read(log),
            result => result?,
        };
        written_at = written_at.max(copies.written_at);
        let (records, is_damaged) = Framing::of(log).parse(&copies.bytes);
        if is_damaged {
            tracing::warn!(file = %path.display(), "some records are damaged in both copies; their purchases may be forgotten");
        }
        records.into_iter().for_each(|record| record.apply(&mut files, *segment));
    }
    Ok((files, written_at))
}

#[cfg(test)]
impl Logs {
    /// Frees their locks, as the death of their processes would.
    pub fn kill(&self) {
        self.list().unwrap().iter().for_each(|log| _ = fs::remove_file(log.join(LOCK)));
    }

    pub fn segments(&self) -> Vec<PathBuf> {
        self.list().unwrap().iter().flat_map(|log| segments(log).unwrap()).map(|it| it.1).collect()
    }
}
