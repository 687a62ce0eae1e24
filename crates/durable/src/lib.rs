//! Writes a file so that a crash, a power cut or a full disk leaves it whole, or as it was.
//!
//! The bytes go to a draft in the same folder. The draft is flushed and renamed, and then the folder is
//! flushed. Without the first flush a power cut could leave the name on a file with holes in it, and
//! without the second it could lose the name.
//!
//! A [`DirectFile`] shows what the disk really holds.

mod direct;

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tempfile::NamedTempFile;

pub use self::direct::{DirectFile, forget_cached};

/// Who may read a new file.
#[derive(Clone, Copy)]
pub enum Readers {
    /// Nobody else.
    Owner,
    /// Whoever the umask allows.
    Anyone,
}

/// Makes `bytes` the file at `path`, in place of any that is there.
pub fn replace(path: &Path, readers: Readers, bytes: &[u8]) -> io::Result<()> {
    write_draft(path, readers, bytes)?.persist(path)?;
    flush_name(path)
}

/// The same, but it fails if there is a file at `path` already.
pub fn create(path: &Path, readers: Readers, bytes: &[u8]) -> io::Result<()> {
    write_draft(path, readers, bytes)?.persist_noclobber(path)?;
    flush_name(path)
}

/// Moves a `draft` that the caller has written to `path`, in place of any file that is there.
pub fn publish(draft: &Path, path: &Path) -> io::Result<()> {
    File::open(draft)?.sync_all()?;
    fs::rename(draft, path)?;
    flush_name(path)
}

/// Flushes the folder that lists `path`.
pub fn flush_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

fn write_draft(path: &Path, readers: Readers, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let mode = Permissions::from_mode(match readers {
        Readers::Owner => 0o600,
        Readers::Anyone => 0o666,
    });
    let mut draft = tempfile::Builder::new().permissions(mode).tempfile_in(folder_of(path))?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    Ok(draft)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

#[test]
fn a_file_that_must_be_new_leaves_the_old_one_and_no_draft() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    create(&path, Readers::Owner, b"first").unwrap();
    let refusal = create(&path, Readers::Owner, b"second").unwrap_err();
    assert_eq!(refusal.kind(), io::ErrorKind::AlreadyExists);
    assert_eq!(fs::read(&path).unwrap(), b"first");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn a_secret_that_replaces_a_public_file_is_its_owners_alone() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("plan");
    fs::write(&path, "public").unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o644)).unwrap();
    replace(&path, Readers::Owner, b"secret").unwrap();
    assert_eq!(fs::read(&path).unwrap(), b"secret");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}
