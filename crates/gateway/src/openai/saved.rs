//! Unfinished purchases on disk, so that a retry with no key is the same purchase after a restart.
//!
//! Each is an empty file, whose name says all. It is there before the first order goes out, and until
//! the response has. Its making is flushed and its removal is not: one that comes back after a power
//! cut only gives an answer again, for nothing. It has another name while it is [offered](super::sharing).

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use tokio::runtime::Handle;
use tollgate_protocol::PartyKey;

use crate::disk;

/// No client still waits for a purchase that was last tried so long ago.
const STALE_AFTER: Duration = Duration::from_secs(24 * 3600);

const OFFERED: &str = "free";

/// The user, the fingerprint of its request, and the nonce.
pub type Record = (PartyKey, [u8; 32], [u8; 16]);

pub fn path(folder: &Path, (user, fingerprint, nonce): &Record) -> PathBuf {
    folder.join(hex::encode([&user.0[..], fingerprint, nonce].concat()))
}

pub fn offered(path: &Path) -> PathBuf {
    path.with_extension(OFFERED)
}

/// The purchase that a file is of, and whether it is offered.
fn record(name: &Path) -> Option<(Record, bool)> {
    let is_offered = name.extension().is_some_and(|it| it == OFFERED);
    let stem = if is_offered { name.file_stem() } else { name.file_name() };
    let bytes = hex::decode(stem?.as_encoded_bytes()).ok()?;
    let (user, rest) = bytes.split_first_chunk()?;
    let (fingerprint, nonce) = rest.split_first_chunk()?;
    Some(((PartyKey(*user), *fingerprint, nonce.try_into().ok()?), is_offered))
}

/// The files in `folder` that are of this request, each with its [`record`].
pub fn matching(
    folder: &Path,
    user: PartyKey,
    fingerprint: [u8; 32],
) -> Vec<(fs::DirEntry, Record, bool)> {
    let start = hex::encode([user.0, fingerprint].concat());
    let matching = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok().filter(|it| it.starts_with(&start))?;
        record(name.as_ref()).map(|(record, is_offered)| (entry, record, is_offered))
    };
    fs::read_dir(folder).into_iter().flatten().flatten().filter_map(matching).collect()
}

/// Makes `folder` if need be, and reads what it holds. The one that was last tried comes last.
pub fn read(folder: &Path) -> io::Result<Vec<(Record, bool)>> {
    disk::make_folder(folder)?;
    let mut records = vec![];
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let Some(record) = record(entry.file_name().as_ref()) else { continue };
        // One entry must not cost the rest. The last gateway may still be removing those that it finishes.
        let Ok(tried_at) = entry.metadata().and_then(|it| it.modified()) else { continue };
        if tried_at.elapsed().is_ok_and(|age| age > STALE_AFTER) {
            _ = fs::remove_file(entry.path());
        } else {
            records.push((tried_at, record));
        }
    }
    records.sort_unstable();
    Ok(records.into_iter().map(|(_, record)| record).collect())
}

/// If the disk cannot say, it is taken to be there.
pub fn is_gone(folder: &Path, record: &Record) -> bool {
    let path = path(folder, record);
    [&path, &offered(&path)].iter().all(|it| it.try_exists().is_ok_and(|exists| !exists))
}

/// It blocks. A disk that fails stops no purchase, since memory still serves until a restart.
pub fn write(path: &Path) {
    if let Err(error) = disk::update(path, |file| file.set_modified(SystemTime::now())) {
        tracing::warn!(%error, "cannot save a purchase; its retry would pay again after a restart");
    }
}

/// It goes ahead whether or not anyone waits for it.
pub fn remove(path: PathBuf) -> impl Future + Send {
    tokio::task::spawn_blocking(move || {
        fs::remove_file(&path).or_else(|_| fs::remove_file(offered(&path)))
    })
}

/// Has [`read`] give it before those whose tries were cut short. It goes ahead whether or not anyone waits for it.
pub fn put_first(path: PathBuf) -> impl Future + Send {
    let long_ago = SystemTime::now() - STALE_AFTER / 24;
    tokio::task::spawn_blocking(move || {
        fs::File::open(&path).or_else(|_| fs::File::open(offered(&path)))?.set_modified(long_ago)
    })
}

/// Removes a file when it is dropped.
pub struct Removal(Option<PathBuf>);

impl Removal {
    pub fn new(path: PathBuf) -> Self {
        Self(Some(path))
    }

    pub fn call_off(mut self) {
        self.0 = None;
    }
}

impl Drop for Removal {
    fn drop(&mut self) {
        if let (Some(path), Ok(_)) = (self.0.take(), Handle::try_current()) {
            drop(remove(path));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// W35. A retry takes the last, whose order may be running still.
    #[test]
    fn purchases_are_read_in_the_order_in_which_they_were_last_tried() {
        let folder = tempfile::tempdir().unwrap();
        let records = [5, 2, 8, 1, 9, 3, 7, 4].map(|byte| (PartyKey([0; 32]), [0; 32], [byte; 16]));
        for place in [3, 0, 6, 1, 7, 4, 2, 5] {
            let file = fs::File::create(path(folder.path(), &records[place])).unwrap();
            file.set_modified(SystemTime::now() - Duration::from_secs(600 - 60 * place as u64))
                .unwrap();
        }
        assert_eq!(read(folder.path()).unwrap(), records.map(|it| (it, false)));
    }

    #[test]
    fn an_entry_that_cannot_be_dealt_with_loses_no_other_purchase() {
        let folder = tempfile::tempdir().unwrap();
        let [sound, stuck] = [1, 2].map(|byte| (PartyKey([0; 32]), [0; 32], [byte; 16]));
        fs::write(path(folder.path(), &sound), []).unwrap();
        let stuck = path(folder.path(), &stuck);
        fs::create_dir(&stuck).unwrap();
        fs::File::open(stuck).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_eq!(read(folder.path()).unwrap(), [(sound, false)]);
    }
}
