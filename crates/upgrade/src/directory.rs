//! Replaces the contents of a data directory, such that a kill at any point loses nothing.
//!
//! The directory itself may be a mount point, so all the work is inside it. Its *mark* is an empty file
//! whose name gives the format, and a release opens only a directory that has its own mark.
//!
//! 1. The mark is renamed to a *seal*, which no release opens, and which names the backup.
//! 2. The new files are written in `upgrade-draft`, which is then renamed to `upgrade-whole`.
//! 3. The old files move to a folder of their own, and `upgrade-whole` is renamed to `upgrade-moving`.
//! 4. The new files move up, and the seal is renamed to this release's mark.
//!
//! Each rename is flushed, and the names that are there say where to go on.
//!
//! No release opens the folder of old files. If one ran there, the new files would go stale unnoticed.
//! To go back, they are removed and the old ones move up again.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use tollgate_judge_state::store::FORMAT as DIRECTORY_FORMAT;

/// That of the oldest release.
pub const OLDEST_FORMAT: u32 = 1;
const MARK: &str = "format-";
const SEAL: &str = "-upgrading-from-";
const KEPT: &str = "-kept-for-undo";
const UNDOING: &str = "-undoing";
const DRAFT: &str = "upgrade-draft";
const WHOLE: &str = "upgrade-whole";
const MOVING: &str = "upgrade-moving";
const IN_USE: &str = "a process is running on it; stop that first";
/// A process that has been killed may take a moment to let go of its locks.
const LOCK_TIMEOUT: Duration = Duration::from_secs(3);

/// What to tell whoever upgrades a directory at [`Stage::Undoing`].
pub const UNDO_WAS_CUT_SHORT: &str = "`tollgate upgrade --undo` was cut short; run that again";

/// How far a data directory has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stage {
    /// No release has used it.
    Unused,
    /// It is this release's.
    Current,
    /// An earlier release can still run on it.
    Old { format: u32 },
    /// Its upgrade has begun, from the backup with this id.
    Sealed { format: u32, backup: String },
    /// Its old files are being put back.
    Undoing { format: u32 },
}

/// A replica's or a mirror's data directory.
pub struct DataDirectory {
    pub path: PathBuf,
}

impl DataDirectory {
    pub fn stage(&self) -> anyhow::Result<Stage> {
        let marks = self.names(|name| name.starts_with(MARK))?;
        let Some(mark) = marks.iter().max_by_key(|name| name.contains(SEAL)) else {
            return Ok(Stage::Unused);
        };
        ensure!(
            !mark.ends_with(KEPT),
            "it has the old files of the directory above; `tollgate upgrade --undo` puts them back"
        );
        if let Some(format) = format_in(mark, UNDOING) {
            return Ok(Stage::Undoing { format });
        }
        let (format, backup) = mark.split_once(SEAL).unzip();
        let format = format.unwrap_or(mark)[MARK.len()..].parse();
        let format = format.with_context(|| format!("no release writes `{mark}`"))?;
        Ok(match backup {
            Some(backup) => Stage::Sealed { format, backup: backup.to_owned() },
            None if format < OLDEST_FORMAT => {
                bail!("nothing converts `{mark}`; run the release that wrote it")
            }
            None if format < DIRECTORY_FORMAT => Stage::Old { format },
            None if format == DIRECTORY_FORMAT => Stage::Current,
            None => bail!("a later release wrote it; run that release"),
        })
    }

    /// The format of its old files.
    pub fn old_format(&self) -> anyhow::Result<u32> {
        match self.stage()? {
            Stage::Old { format } | Stage::Sealed { format, .. } | Stage::Undoing { format } => {
                Ok(format)
            }
            Stage::Unused | Stage::Current => {
                let names = self.names_in(&self.old_files(), |_| true)?;
                let format = names.iter().find_map(|name| format_in(name, KEPT));
                format.with_context(|| format!("it has no {}", self.old_files().display()))
            }
        }
    }

    /// Takes the lock that a running replica or mirror holds. There is none once the old files have moved.
    pub fn lock_old_state(&self) -> anyhow::Result<Option<File>> {
        // The oldest release locks only its log. So does whoever reads that, so this lock is not kept.
        if let Ok(log) = File::open(self.path.join("log/LOCK")) {
            lock(&log).context(IN_USE)?;
            // Closing it would leave it locked while a child that another thread is starting has a copy.
            log.unlock()?;
        }
        let state = match File::open(self.path.join("state")) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            state => state?,
        };
        lock(&state).context(IN_USE)?;
        Ok(Some(state))
    }

    /// Where the old files are kept.
    pub fn old_files(&self) -> PathBuf {
        self.path.join(old_files_name())
    }

    /// From now on no release runs on the directory, and only this `backup` can upgrade it.
    pub fn seal(&self, backup: &str) -> anyhow::Result<()> {
        match self.stage()? {
            Stage::Old { format } => {
                let kept = self.old_files();
                ensure!(
                    self.names_in(&kept, |_| true)?.is_empty(),
                    "an earlier upgrade has left {}; move it away",
                    kept.display()
                );
                Ok(self.rename(&mark(format), &seal(format, backup))?)
            }
            Stage::Sealed { backup: begun, .. } if begun != backup => {
                bail!("its upgrade began from another backup; use that file")
            }
            Stage::Undoing { .. } => bail!(UNDO_WAS_CUT_SHORT),
            Stage::Sealed { .. } | Stage::Current | Stage::Unused => Ok(()),
        }
    }

    /// Puts what `write` makes in the place of the files that are `old`. It must have been sealed.
    pub fn replace(
        &self,
        is_old: impl Fn(&str) -> bool,
        write: impl FnOnce(&Path) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let [draft, whole, moving] = [DRAFT, WHOLE, MOVING].map(|name| self.path.join(name));
        if let Stage::Sealed { format, backup } = self.stage()? {
            if !whole.try_exists()? && !moving.try_exists()? {
                if draft.try_exists()? {
                    fs::remove_dir_all(&draft)?;
                }
                fs::create_dir(&draft)?;
                write(&draft)?;
                flush(&draft)?;
                self.rename(DRAFT, WHOLE)?;
            }
            if whole.try_exists()? {
                let kept = self.old_files();
                fs::create_dir_all(&kept)?;
                File::create(kept.join(mark(format) + KEPT))?;
                self.move_all(&self.path, &kept, &is_old)?;
                self.rename(WHOLE, MOVING)?;
            }
            self.move_all(&moving, &self.path, |_| true)?;
            // An old replica that was starting just as it was sealed may have made its mark again.
            unless_missing(fs::remove_file(self.path.join(mark(format))))?;
            self.rename(&seal(format, &backup), &mark(DIRECTORY_FORMAT))?;
        }
        self.tidy()
    }

    /// Puts the old files back in the place of those that `is_replaced`, from any stage of an upgrade.
    pub fn undo(&self, is_replaced: impl Fn(&str) -> bool) -> anyhow::Result<()> {
        let [draft, whole, moving] = [DRAFT, WHOLE, MOVING].map(|name| self.path.join(name));
        if let Stage::Sealed { format, backup } = self.stage()? {
            if !whole.try_exists()? && !moving.try_exists()? {
                unless_missing(fs::remove_dir_all(draft))?;
                return Ok(self.rename(&seal(format, &backup), &mark(format))?);
            }
            self.replace(&is_replaced, |_| bail!("its new files are gone"))?;
        }
        if self.stage()? == Stage::Current {
            self.tidy()?;
            self.rename(&mark(DIRECTORY_FORMAT), &(mark(self.old_format()?) + UNDOING))?;
        }
        let Stage::Undoing { format } = self.stage()? else { return Ok(()) };
        if self.old_files().try_exists()? {
            for path in self.names(is_replaced)?.iter().map(|name| self.path.join(name)) {
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
            }
            flush(&self.path)?;
            self.rename(&old_files_name(), MOVING)?;
        }
        if moving.try_exists()? {
            self.move_all(&moving, &self.path, |name| !name.starts_with(MARK))?;
            fs::remove_dir_all(moving)?;
        }
        Ok(self.rename(&(mark(format) + UNDOING), &mark(format))?)
    }

    /// Removes the empty folder that a kill after the last rename leaves.
    pub fn tidy(&self) -> anyhow::Result<()> {
        Ok(unless_missing(fs::remove_dir(self.path.join(MOVING)))?)
    }

    fn move_all(&self, from: &Path, to: &Path, is_moved: impl Fn(&str) -> bool) -> io::Result<()> {
        flush(&self.path)?;
        for name in self.names_in(from, is_moved)? {
            fs::rename(from.join(&name), to.join(&name))?;
            #[cfg(test)]
            tests::may_be_killed()?;
        }
        flush(to)?;
        flush(from)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        #[cfg(test)]
        tests::may_be_killed()?;
        fs::rename(self.path.join(from), self.path.join(to))?;
        #[cfg(test)]
        tests::may_be_killed()?;
        flush(&self.path)
    }

    fn names(&self, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<String>> {
        self.names_in(&self.path, is_wanted)
    }

    fn names_in(&self, folder: &Path, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<String>> {
        let mut names = vec![];
        if folder.try_exists()? {
            for entry in fs::read_dir(folder)? {
                names.extend(entry?.file_name().into_string().ok().filter(|it| is_wanted(it)));
            }
        }
        Ok(names)
    }
}

/// Locks `file` until it is closed.
pub fn lock(file: &File) -> Result<(), TryLockError> {
    let until = Instant::now() + LOCK_TIMEOUT;
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if Instant::now() < until => {
                std::thread::sleep(Duration::from_millis(20));
            }
            result => return result,
        }
    }
}

fn mark(format: u32) -> String {
    format!("{MARK}{format}")
}

/// The format that `name` gives, if it is a mark with this `ending`.
fn format_in(name: &str, ending: &str) -> Option<u32> {
    name.strip_prefix(MARK)?.strip_suffix(ending)?.parse().ok()
}

fn old_files_name() -> String {
    format!("before-{}", mark(DIRECTORY_FORMAT))
}

fn seal(format: u32, backup: &str) -> String {
    format!("{MARK}{format}{SEAL}{backup}")
}

fn flush(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

pub fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// How many changes a whole upgrade makes.
    const CHANGES: usize = 14;

    thread_local! {
        /// How many more changes this thread makes before it stops as a killed process would.
        static CHANGES_LEFT: Cell<usize> = const { Cell::new(usize::MAX) };
    }

    pub fn may_be_killed() -> io::Result<()> {
        let left = CHANGES_LEFT.get().checked_sub(1).ok_or(ErrorKind::Interrupted)?;
        CHANGES_LEFT.set(left);
        Ok(())
    }

    fn old_directory(root: &Path) -> DataDirectory {
        for name in ["format-5", "state", "log", "unrelated"] {
            fs::write(root.join(name), "old").unwrap();
        }
        DataDirectory { path: root.to_owned() }
    }

    fn upgrade(data: &DataDirectory, changes: usize) -> anyhow::Result<()> {
        CHANGES_LEFT.set(changes);
        data.seal("backup")?;
        data.replace(
            |name| ["state", "log"].contains(&name),
            |draft| {
                for name in ["state", "log"] {
                    fs::write(draft.join(name), "new")?;
                    may_be_killed()?;
                }
                Ok(())
            },
        )
    }

    #[test]
    fn after_any_two_kills_the_next_run_ends_with_all_the_new_files_and_all_the_old() {
        for first in 0..=CHANGES {
            for second in 0..CHANGES {
                let root = tempfile::tempdir().unwrap();
                let data = old_directory(root.path());
                let read = |folder: &Path, name| fs::read_to_string(folder.join(name)).ok();
                let holds = |folder: &Path, text| {
                    ["state", "log"].iter().all(|name| read(folder, name).as_deref() == Some(text))
                };
                assert_eq!(upgrade(&data, first).is_ok(), first == CHANGES);
                match data.stage().unwrap() {
                    Stage::Old { .. } => assert!(holds(root.path(), "old")),
                    Stage::Current => assert!(holds(root.path(), "new")),
                    Stage::Sealed { .. } => {}
                    Stage::Unused | Stage::Undoing { .. } => panic!("it has lost its mark"),
                }
                let _ = upgrade(&data, second);
                upgrade(&data, usize::MAX).unwrap();

                assert!(holds(root.path(), "new") && holds(&data.old_files(), "old"));
                let mut names = data.names(|name| !name.starts_with("before-")).unwrap();
                names.sort();
                assert_eq!(names, [&*mark(DIRECTORY_FORMAT), "log", "state", "unrelated"]);
                assert_eq!(data.old_format().unwrap(), 5);
                // The last release runs only where every mark is its own.
                let marks = data.names_in(&data.old_files(), |name| name.starts_with(MARK));
                assert_eq!(marks.unwrap(), ["format-5-kept-for-undo"]);
            }
        }
    }

    #[test]
    fn an_undo_from_any_point_of_an_upgrade_survives_a_kill_and_leaves_just_the_old_files() {
        let undo = |data: &DataDirectory, changes| {
            CHANGES_LEFT.set(changes);
            data.undo(|name| ["state", "log"].contains(&name))
        };
        for upgraded in 0..=CHANGES {
            for undone in 0.. {
                let root = tempfile::tempdir().unwrap();
                let data = old_directory(root.path());
                let _ = upgrade(&data, upgraded);
                let was_whole = undo(&data, undone).is_ok();
                undo(&data, usize::MAX).unwrap();

                let mut names = data.names(|_| true).unwrap();
                names.sort();
                assert_eq!(names, ["format-5", "log", "state", "unrelated"]);
                for name in names {
                    assert_eq!(fs::read_to_string(root.path().join(name)).unwrap(), "old");
                }
                upgrade(&data, usize::MAX).unwrap();
                if was_whole {
                    break;
                }
            }
        }
    }

    #[test]
    fn an_upgrade_that_has_begun_goes_on_only_from_the_same_backup() {
        let root = tempfile::tempdir().unwrap();
        let data = old_directory(root.path());
        data.seal("one").unwrap();
        assert!(data.seal("other").unwrap_err().to_string().contains("another backup"));
        data.seal("one").unwrap();
    }
}
