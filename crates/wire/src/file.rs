//! Small versioned TOML files.

use std::fs;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::de::{DeserializeOwned, IntoDeserializer};
use serde::{Deserialize, Serialize};
use tollgate_durable::Readers;
use toml::de::DeTable;

/// Something that has a file.
pub(crate) trait Versioned {
    /// Changes with the file's fields.
    const VERSION: i64;
}

/// A cluster file or a key file cannot be used.
#[derive(Debug, thiserror::Error)]
#[error("{}: {problem}", path.display())]
pub struct FileError {
    path: PathBuf,
    problem: String,
}

impl FileError {
    pub(crate) fn new(path: &Path, problem: impl ToString) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

pub(crate) fn read<T: DeserializeOwned + Versioned>(path: &Path) -> Result<T, FileError> {
    let text = read_text(path).map_err(|error| FileError::new(path, error))?;
    // A whole TOML error quotes the offending line, which may be a secret.
    let malformed = |error: toml::de::Error| {
        let line =
            error.span().map(|span| format!("line {}: ", line_at(text.as_bytes(), span.start)));
        FileError::new(path, line.unwrap_or_default() + error.message())
    };
    // This kind of table remembers where each value was.
    let mut table = DeTable::parse(&text).map_err(malformed)?;
    let stated = table.get_mut().remove("version");
    if stated.and_then(|it| i64::deserialize(it.into_deserializer()).ok()) != Some(T::VERSION) {
        let problem = format!("expected `version = {}`; use the release that wrote it", T::VERSION);
        return Err(FileError::new(path, problem));
    }
    T::deserialize(table.into_deserializer()).map_err(malformed)
}

/// The version that the file at `path` states, if it can be read.
pub(crate) fn version(path: &Path) -> Option<i64> {
    read_text(path).ok()?.parse::<toml::Table>().ok()?.get("version")?.as_integer()
}

/// The text of a file that a person may have saved, without any byte-order mark.
pub fn read_text(path: &Path) -> io::Result<String> {
    decode_text(fs::read(path)?)
}

/// The same, given the file's `bytes`.
pub fn decode_text(bytes: Vec<u8>) -> io::Result<String> {
    let text = String::from_utf8(bytes).map_err(|error| {
        let line = line_at(error.as_bytes(), error.utf8_error().valid_up_to());
        io::Error::other(format!("line {line} is in another encoding; save it as UTF-8"))
    })?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

fn line_at(text: &[u8], offset: usize) -> usize {
    1 + text.iter().take(offset).filter(|&&byte| byte == b'\n').count()
}

pub(crate) fn read_secret<T: DeserializeOwned + Versioned>(path: &Path) -> Result<T, FileError> {
    check_secret(path).and_then(|()| read(path))
}

/// Checks that only its owner can read the file at `path`. Mode 0440 passes too, since Kubernetes
/// mounts a secret so, with the pod's own group.
pub fn check_secret(path: &Path) -> Result<(), FileError> {
    let metadata = fs::metadata(path).map_err(|error| FileError::new(path, error))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & 0o077 != 0 && mode != 0o440 {
        return Err(FileError::new(
            path,
            "others can read this secret; run `chmod 600` on it, or mount it with mode 0440",
        ));
    }
    Ok(())
}

pub(crate) fn write(path: &Path, value: &(impl Serialize + Versioned)) -> Result<(), FileError> {
    save(path, value, Readers::Anyone, tollgate_durable::replace)
}

/// The same, unless there is a file at `path` already.
pub(crate) fn write_new(
    path: &Path,
    value: &(impl Serialize + Versioned),
) -> Result<(), FileError> {
    save(path, value, Readers::Anyone, tollgate_durable::create)
}

/// Never replaces a file: a key that is overwritten is gone, with all that it owned.
pub(crate) fn write_secret(
    path: &Path,
    value: &(impl Serialize + Versioned),
) -> Result<(), FileError> {
    save(path, value, Readers::Owner, tollgate_durable::create)
}

fn save<T: Serialize + Versioned>(
    path: &Path,
    value: &T,
    readers: Readers,
    write: fn(&Path, Readers, &[u8]) -> io::Result<()>,
) -> Result<(), FileError> {
    let body = toml::to_string(value).map_err(|error| FileError::new(path, error))?;
    let save = || -> io::Result<()> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        write(path, readers, format!("version = {}\n{body}", T::VERSION).as_bytes())
    };
    save().map_err(|error| FileError::new(path, error))
}
