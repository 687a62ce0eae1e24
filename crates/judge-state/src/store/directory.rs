//! The mark on a data directory, which says in which format all that is in it was written.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Changes with the layout of the directory, with the encoding of the log or of its commands, and in every
/// release that has new rules. `tollgate upgrade` converts a directory that has a lower number.
pub const FORMAT: u32 = 10;
const PREFIX: &str = "format-";

/// Marks `data` as being in this release's format, unless it is marked as being in another.
///
/// The mark is an empty file's name, so that no crash can leave half of one.
pub fn claim_directory(data: &Path) -> io::Result<()> {
    create_directory(data)?;
    let ours = format!("{PREFIX}{FORMAT}");
    for entry in fs::read_dir(data)? {
        let name = entry?.file_name();
        if let Some(name) = name.to_str().filter(|name| name.starts_with(PREFIX) && *name != ours) {
            let advice = match name[PREFIX.len()..].parse::<u32>() {
                Ok(format) if format > FORMAT => "run the release that wrote it",
                Ok(_) => "an earlier release wrote it, so run `tollgate upgrade` first",
                Err(_) => "its upgrade was cut short, so run `tollgate upgrade` again",
            };
            let why = format!("it is in {name}, not {ours}; {advice}");
            return Err(io::Error::new(io::ErrorKind::Unsupported, why));
        }
    }
    File::create(data.join(ours))?;
    flush_directory(data)
}

/// Takes any release's mark off `data`, which must hold nothing that the mark speaks of.
pub fn release_directory(data: &Path) -> io::Result<()> {
    for entry in fs::read_dir(data)? {
        let name = entry?.file_name();
        if name.to_str().is_some_and(|name| name.starts_with(PREFIX)) {
            fs::remove_file(data.join(name))?;
        }
    }
    flush_directory(data)
}

/// Makes `path` and whatever is missing above it, such that a power cut cannot undo that.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|directory| !directory.exists()).count();
    fs::create_dir_all(&path)?;
    // Whoever made one that is there may not have flushed its name.
    for parent in path.ancestors().skip(1).take(missing.max(1)) {
        match flush_directory(parent) {
            Err(error) if error.kind() == io::ErrorKind::PermissionDenied => {}
            flushed => flushed?,
        }
    }
    Ok(())
}

/// The same, for a directory that no other account may read. Step proofs show tokens of private answers, and the
/// libraries that write the log, the tables and the archive choose their files' modes themselves.
pub fn create_private_directory(path: &Path) -> io::Result<()> {
    create_directory(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o700))
}

/// Makes the names in a directory durable.
pub fn flush_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()?;
    #[cfg(test)]
    tests::note_flush(path);
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::collections::BTreeSet;
    use std::path::PathBuf;

    use super::*;
    use crate::host::StateDisk;
    use crate::store::{FileLog, FileState};

    thread_local! {
        /// The names that a power cut would leave, of those that this thread has made.
        static DURABLE: RefCell<BTreeSet<PathBuf>> = RefCell::default();
    }

    fn names_in(directory: &Path) -> Vec<PathBuf> {
        fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path()).collect()
    }

    pub fn note_flush(directory: &Path) {
        DURABLE.with_borrow_mut(|durable| durable.extend(names_in(directory)));
    }

    #[test]
    fn no_other_account_can_read_the_log_or_the_tables() {
        let data = tempfile::tempdir().unwrap();
        let [log, state] = ["log", "state"].map(|name| data.path().join(name));
        fs::create_dir(&log).unwrap();
        let _open = (FileLog::open(&log).unwrap(), FileState::open(&state).unwrap());
        let modes = [log, state].map(|it| it.metadata().unwrap().permissions().mode() & 0o777);
        assert_eq!(modes, [0o700; 2]);
    }

    #[test]
    fn every_name_on_the_way_to_the_log_and_the_tables_is_flushed_before_they_are_used() {
        let root = tempfile::tempdir().unwrap();
        let assert_durable = |paths: &[PathBuf]| {
            assert!(!paths.is_empty());
            let names =
                paths.iter().flat_map(|it| it.ancestors().take_while(|&it| it != root.path()));
            for name in names {
                assert!(DURABLE.with_borrow(|it| it.contains(name)), "{name:?} was not flushed");
            }
        };
        let assert_chosen = |generation: PathBuf| {
            assert_durable(&names_in(&generation.join("keyspaces")));
            assert_durable(&[generation.join("chosen")]);
        };
        let data = root.path().join("two/missing/data");
        claim_directory(&data).unwrap();
        assert_durable(&names_in(&data));
        let state = FileState::open(&data.join("state")).unwrap();
        assert_chosen(data.join("state/0"));
        let _log = FileLog::open(&data.join("log")).unwrap();
        assert_durable(&names_in(&data.join("log")));
        state.stage().unwrap().install(<_>::default()).unwrap();
        assert_chosen(data.join("state/1"));

        let made_by_hand = root.path().join("other");
        fs::create_dir(&made_by_hand).unwrap();
        claim_directory(&made_by_hand).unwrap();
        assert_durable(&[made_by_hand]);
    }
}
