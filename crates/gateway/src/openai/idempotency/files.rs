//! Unfinished purchases on disk, so that a retry with no key is the same purchase after a restart.
//!
//! Each is an empty file, whose name says all. It is there, or in a [log](logs), before the first order goes
//! out and until the response has. Its making is flushed and its removal is not: one that comes back after a power
//! cut only gives an answer again, for nothing. The request that has the purchase [locks](super::locks) it.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use tollgate_protocol::PartyKey;

use super::table::{Fingerprint, PurchaseKey};
use crate::disk;
use crate::file_log::Logs;

/// No client still waits for a purchase that was last tried so long ago.
const STALE_AFTER: Duration = Duration::from_secs(24 * 3600);
/// How much older the file of a purchase that has failed is made.
pub const DATED_BACK: Duration = Duration::from_secs(3600);

/// The extension of a file that is being made.
const DRAFT: &str = "new";
/// An early release gave this extension to the files that no request had.
const OFFERED: &str = "free";

pub fn path(folder: &Path, PurchaseKey { user, fingerprint, nonce }: &PurchaseKey) -> PathBuf {
    folder.join(hex::encode([&user.0[..], fingerprint, nonce].concat()))
}

pub fn draft(path: &Path) -> PathBuf {
    path.with_extension(DRAFT)
}

pub fn logs(folder: &Path) -> Logs {
    Logs::of(folder, "purchases")
}

pub fn key(name: &Path) -> Option<PurchaseKey> {
    let bytes = hex::decode(name.file_name()?.as_encoded_bytes()).ok()?;
    let (user, rest) = bytes.split_first_chunk()?;
    let (fingerprint, nonce) = rest.split_first_chunk()?;
    Some(PurchaseKey {
        user: PartyKey(*user),
        fingerprint: *fingerprint,
        nonce: nonce.try_into().ok()?,
    })
}

/// The files in `folder` that are of this request.
pub fn matching(
    folder: &Path,
    user: PartyKey,
    fingerprint: Fingerprint,
) -> io::Result<Vec<(PathBuf, PurchaseKey)>> {
    let start = hex::encode([user.0, fingerprint].concat());
    let matching = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok().filter(|it| it.starts_with(&start))?;
        Some((entry.path(), key(name.as_ref())?))
    };
    let entries = disk::if_readable(fs::read_dir(folder))?;
    Ok(entries.into_iter().flatten().flatten().filter_map(matching).collect())
}

/// Makes `folder` if need be, and reads what it holds. The one that was last tried comes last.
pub fn read(folder: &Path) -> io::Result<Vec<PurchaseKey>> {
    disk::make_folder(folder)?;
    let mut keys = vec![];
    for entry in fs::read_dir(folder)?.collect::<io::Result<Vec<_>>>()? {
        let path = entry.path().with_extension("");
        let Some(key) = key(&path) else {
            // Files with an extension are the buyer's, which reports on them itself.
            if entry.path().extension().is_none() {
                tracing::warn!(file = %path.display(), "this is not a purchase's file; it is left alone");
            }
            continue;
        };
        // One entry must not cost the rest. The last gateway may still be removing those that it finishes.
        match entry.path().extension() {
            None => {}
            Some(it) if it == OFFERED => _ = fs::rename(entry.path(), &path),
            Some(it) if it == DRAFT => {
                _ = fs::remove_file(entry.path());
                continue;
            }
            Some(_) => continue,
        }
        let tried_at = match path.metadata().and_then(|it| it.modified()) {
            Ok(tried_at) => tried_at,
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            Err(error) => {
                tracing::warn!(%error, file = %path.display(), "cannot read a purchase; its retry may pay again");
                continue;
            }
        };
        if tried_at.elapsed().is_ok_and(|age| age > STALE_AFTER) {
            _ = fs::remove_file(path);
        } else {
            keys.push((tried_at, key));
        }
    }
    keys.sort_unstable();
    Ok(keys.into_iter().map(|(_, key)| key).collect())
}

/// Has [`read`] give it before those whose tries were cut short. It blocks.
pub fn put_first(path: &Path) -> io::Result<()> {
    fs::File::open(path)?.set_modified(SystemTime::now() - DATED_BACK)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbered(byte: u8) -> PurchaseKey {
        PurchaseKey { user: PartyKey([0; 32]), fingerprint: [0; 32], nonce: [byte; 16] }
    }

    /// A retry takes the last, whose order may be running still.
    #[test]
    fn purchases_are_read_in_the_order_in_which_they_were_last_tried() {
        let folder = tempfile::tempdir().unwrap();
        let keys = [5, 2, 8, 1, 9, 3, 7, 4].map(numbered);
        for place in [3, 0, 6, 1, 7, 4, 2, 5] {
            let file = fs::File::create(path(folder.path(), &keys[place])).unwrap();
            file.set_modified(SystemTime::now() - Duration::from_secs(600 - 60 * place as u64))
                .unwrap();
        }
        assert_eq!(read(folder.path()).unwrap(), keys);
    }

    #[test]
    fn an_entry_that_cannot_be_dealt_with_loses_no_other_purchase() {
        let folder = tempfile::tempdir().unwrap();
        let [sound, stuck] = [1, 2].map(numbered);
        fs::write(path(folder.path(), &sound), []).unwrap();
        let stuck = path(folder.path(), &stuck);
        fs::create_dir(&stuck).unwrap();
        fs::File::open(stuck).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
        assert_eq!(read(folder.path()).unwrap(), [sound]);
    }
}
