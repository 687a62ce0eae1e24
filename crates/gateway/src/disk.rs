//! Writing files that outlast a power cut.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;

/// Whether the process or its host is out of files or memory. That passes, and says nothing of what is on the disk.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM))
}

/// Makes `folder` and those above it, if need be.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    let missing = folder.ancestors().take_while(|it| !it.as_os_str().is_empty() && !it.exists());
    let missing = Vec::from_iter(missing);
    fs::create_dir_all(folder)?;
    missing.into_iter().try_for_each(flush_name)
}

/// Opens the file at `path` for writing. It is made if need be.
pub fn open(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(false).mode(0o600).open(path)
}

fn flush_name(path: &Path) -> io::Result<()> {
    flush_names(&[path.to_owned()])
}

/// Flushes these names, which are all in one folder.
pub fn flush_names(paths: &[PathBuf]) -> io::Result<()> {
    let Some(path) = paths.first() else { return Ok(()) };
    let folder = path.parent().filter(|it| !it.as_os_str().is_empty());
    File::open(folder.unwrap_or(Path::new(".")))?.sync_all()
}

#[cfg(test)]
pub mod few_files {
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
}
