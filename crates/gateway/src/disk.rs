//! Writing files that outlast a power cut.

use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

/// Whether the process or its host is out of files or memory. That passes, and says nothing of what is on the disk.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Whether the process could accept a connection just now. It touches no disk.
pub fn has_a_file_to_spare() -> bool {
    if_readable(File::open("/dev/null")).is_ok()
}

/// What is on a disk that has failed counts as missing. So the only error is a [shortage](is_shortage).
pub fn if_readable<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| if is_shortage(&error) { Err(error) } else { Ok(None) })
}

/// The version of the names and meanings of a gateway's files. The first release wrote none, and had this one.
const FORMAT: &str = "1";

/// Fails with `InvalidData` if `folder` is of a format that this release does not know. The version
/// is in a file beside it, which is made if need be.
pub fn check_format(folder: &Path) -> io::Result<()> {
    let path = folder.with_added_extension("format");
    let found = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        found => found?,
    };
    match String::from_utf8_lossy(&found).trim() {
        FORMAT => Ok(()),
        // Every release writes a number, so anything else is damage.
        mark if mark.parse::<NonZeroU64>().is_err() => {
            make_folder(folder)?;
            // On a disk that cannot be written, what is there can still be read.
            _ = update(&path, |mut file| file.set_len(0).and_then(|()| writeln!(file, "{FORMAT}")));
            Ok(())
        }
        other => {
            let problem = format!(
                "{} says format {other:.20}, and this release reads format {FORMAT}; run the release that wrote it",
                path.display()
            );
            Err(io::Error::new(io::ErrorKind::InvalidData, problem))
        }
    }
}

/// Makes `folder` and those above it, if need be.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    let missing = folder.ancestors().take_while(|it| !it.as_os_str().is_empty() && !it.exists());
    let missing = Vec::from_iter(missing);
    fs::create_dir_all(folder)?;
    missing.into_iter().try_for_each(flush_name)
}

/// Opens the file at `path`, which is made if need be, and flushes what `change` does to it.
pub fn update(path: &Path, change: impl FnOnce(&File) -> io::Result<()>) -> io::Result<()> {
    let file = open(path)?;
    let is_new = file.metadata()?.len() == 0;
    change(&file)?;
    file.sync_all()?;
    if is_new { flush_name(path) } else { Ok(()) }
}

/// Opens the file at `path` for writing. It is made if need be.
pub fn open(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Flushes `file`, and the name that it has been given.
pub fn flush(file: &File, path: &Path) -> io::Result<()> {
    file.sync_all()?;
    flush_name(path)
}

fn flush_name(path: &Path) -> io::Result<()> {
    flush_names(&[path.to_owned()])
}

/// Flushes these names, which are all in one folder.
pub fn flush_names(paths: &[PathBuf]) -> io::Result<()> {
    let Some(path) = paths.first() else { return Ok(()) };
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()?;
    #[cfg(test)]
    power::FLUSHED.lock().extend_from_slice(paths);
    Ok(())
}

#[test]
fn a_damaged_mark_of_the_format_is_written_again_and_a_later_one_is_refused() {
    let cache = tempfile::tempdir().unwrap();
    let mark = cache.path().join("gateway.format");
    fs::write(&mark, [0; 3]).unwrap();
    check_format(&cache.path().join("gateway")).unwrap();
    assert_eq!(fs::read_to_string(&mark).unwrap(), "1\n");
    fs::write(&mark, "2\n").unwrap();
    assert_eq!(
        check_format(&cache.path().join("gateway")).unwrap_err().kind(),
        io::ErrorKind::InvalidData
    );
}

#[cfg(test)]
pub mod few_files {
    use std::fs::File;
    use std::process::Command;

    use rustix::process::{Resource, Rlimit, setrlimit};

    pub const LIMIT: usize = 256;

    /// Runs the calling test in a process of its own, which may open [`LIMIT`] files. It is true only there.
    pub fn is_limited() -> bool {
        const MARK: &str = "TOLLGATE_TEST_FEW_FILES";
        if std::env::var_os(MARK).is_some() {
            let limit = Some(LIMIT as u64);
            setrlimit(Resource::Nofile, Rlimit { current: limit, maximum: limit }).unwrap();
            return true;
        }
        let mut test = Command::new(std::env::current_exe().unwrap());
        test.args(["--exact", std::thread::current().name().unwrap()]).env(MARK, "1");
        let said = String::from_utf8(test.output().unwrap().stdout).unwrap();
        assert!(said.contains(" 1 passed"), "{said}");
        false
    }

    /// All the files that the process may still open.
    pub fn use_up() -> Vec<File> {
        Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()))
    }
}

#[cfg(test)]
pub mod power {
    use std::path::{Path, PathBuf};

    use parking_lot::Mutex;

    pub(super) static FLUSHED: Mutex<Vec<PathBuf>> = Mutex::new(vec![]);

    /// Loses all under `folder` whose name was never flushed.
    pub fn cut(folder: &Path) {
        for path in folder.read_dir().unwrap().map(|entry| entry.unwrap().path()) {
            let is_flushed = FLUSHED.lock().contains(&path);
            match (is_flushed, path.is_dir()) {
                (true, true) => cut(&path),
                (true, false) => {}
                (false, true) => std::fs::remove_dir_all(path).unwrap(),
                (false, false) => std::fs::remove_file(path).unwrap(),
            }
        }
    }
}
