//! Unfinished purchases on disk, so that a retry with no key is the same purchase after a restart.
//!
//! Each is an empty file, whose name says all. It is there before the first order goes out, and until
//! the response has. Its making is flushed and its removal is not: one that comes back after a power
//! cut only gives an answer again, for nothing.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use tollgate_protocol::PartyKey;

use crate::disk;

/// No client still waits for a purchase that was last tried so long ago.
const STALE_AFTER: Duration = Duration::from_secs(24 * 3600);

/// The user, the fingerprint of its request, and the nonce.
pub type Record = (PartyKey, [u8; 32], [u8; 16]);

pub fn path(folder: &Path, (user, fingerprint, nonce): &Record) -> PathBuf {
    folder.join(hex::encode([&user.0[..], fingerprint, nonce].concat()))
}

fn record(name: &[u8]) -> Option<Record> {
    let bytes = hex::decode(name).ok()?;
    let (user, rest) = bytes.split_first_chunk()?;
    let (fingerprint, nonce) = rest.split_first_chunk()?;
    Some((PartyKey(*user), *fingerprint, nonce.try_into().ok()?))
}

/// Makes `folder` if need be, and reads what it holds.
pub fn read(folder: &Path) -> io::Result<Vec<Record>> {
    disk::make_folder(folder)?;
    let mut records = vec![];
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let Some(record) = record(entry.file_name().as_encoded_bytes()) else { continue };
        // One entry must not cost the rest. The last gateway may still be removing those that it finishes.
        let Ok(tried_at) = entry.metadata().and_then(|it| it.modified()) else { continue };
        if tried_at.elapsed().is_ok_and(|age| age > STALE_AFTER) {
            _ = fs::remove_file(entry.path());
        } else {
            records.push(record);
        }
    }
    Ok(records)
}

/// If the disk cannot say, it is taken to be there.
pub fn is_gone(folder: &Path, record: &Record) -> bool {
    path(folder, record).try_exists().is_ok_and(|exists| !exists)
}

/// A disk that fails stops no purchase, since memory still serves until a restart.
pub async fn write(path: PathBuf) {
    let touch = move || disk::update(&path, |file| file.set_modified(SystemTime::now()));
    if let Ok(Err(error)) = tokio::task::spawn_blocking(touch).await {
        tracing::warn!(%error, "cannot save a purchase; its retry would pay again after a restart");
    }
}

/// It goes ahead whether or not anyone waits for it.
pub fn remove(path: PathBuf) -> impl Future {
    tokio::task::spawn_blocking(|| fs::remove_file(path))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_that_cannot_be_dealt_with_loses_no_other_purchase() {
        let folder = tempfile::tempdir().unwrap();
        let [sound, stuck] = [1, 2].map(|byte| (PartyKey([0; 32]), [0; 32], [byte; 16]));
        fs::write(path(folder.path(), &sound), []).unwrap();
        let stuck = path(folder.path(), &stuck);
        fs::create_dir(&stuck).unwrap();
        fs::File::open(stuck).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_eq!(read(folder.path()).unwrap(), [sound]);
    }
}
