//! A file that is written twice, so that damage to one copy, or its loss, loses nothing. All of this blocks.
//!
//! A gateway that forgets a purchase lets its retry pay again, and nobody else has its records. Only the first
//! copy is flushed, so the second costs one write and no wait. The caller's checksums say which copy of a record is sound.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::disk;

/// What the second copy adds to the name of the first.
const EXTENSION: &str = "twin";

pub struct TwinFile([File; 2]);

/// What the two copies hold. One that cannot be read is empty.
pub struct Copies {
    pub bytes: [Vec<u8>; 2],
    pub written_at: SystemTime,
}

impl TwinFile {
    /// Opens both copies for writing. They are made if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        let [first, second] = paths(path);
        Ok(Self([disk::open(&first)?, disk::open(&second)?]))
    }

    pub fn write_all_at(&self, bytes: &[u8], offset: usize) -> io::Result<()> {
        self.0.iter().try_for_each(|file| file.write_all_at(bytes, offset as u64))
    }

    pub fn clear(&self) -> io::Result<()> {
        self.0.iter().try_for_each(|file| file.set_len(0))
    }

    /// Whether either copy has lost its name, as when a cache is cleaned.
    pub fn is_removed(&self) -> bool {
        self.0.iter().any(|file| file.metadata().is_ok_and(|it| it.nlink() == 0))
    }

    /// The copy to flush.
    pub fn first(&self) -> &File {
        &self.0[0]
    }
}

/// The path by which a file is known, given that of either copy.
pub fn path_of(copy: PathBuf) -> PathBuf {
    if copy.extension().is_some_and(|it| it == EXTENSION) { copy.with_extension("") } else { copy }
}

/// Reads both copies from `offset`. It fails if neither can be read, or for a [shortage](disk::is_shortage).
pub fn read(path: &Path, offset: u64) -> io::Result<Copies> {
    match paths(path).map(|copy| read_copy(&copy, offset)) {
        [Err(error), _] | [_, Err(error)] if disk::is_shortage(&error) => Err(error),
        [Err(error), Err(_)] => Err(error),
        copies => {
            let [first, second] = copies.map(|it| it.unwrap_or((vec![], SystemTime::UNIX_EPOCH)));
            Ok(Copies { written_at: first.1.max(second.1), bytes: [first.0, second.0] })
        }
    }
}

/// Removes whichever copies there are.
pub fn remove(path: &Path) -> io::Result<()> {
    paths(path).into_iter().try_for_each(|copy| match fs::remove_file(copy) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    })
}

fn paths(path: &Path) -> [PathBuf; 2] {
    [path.to_owned(), path.with_added_extension(EXTENSION)]
}

fn read_copy(path: &Path, offset: u64) -> io::Result<(Vec<u8>, SystemTime)> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(offset))?;
    let mut bytes = vec![];
    file.read_to_end(&mut bytes)?;
    Ok((bytes, file.metadata()?.modified()?))
}
