//! Reading the state's files before their rows are needed.
//!
//! After a power cut the kernel has none of them, and the thread that applies entries would wait for
//! the disk a row at a time. A restart must stay quick, so a large state is only partly read.

use std::cmp::Reverse;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use super::footprint::files_under;

const TIMEOUT: Duration = Duration::from_secs(1);
const MAX_BYTES: usize = 256 << 20;
const PIECE_BYTES: usize = 256 << 10;
/// A file of the index by id ends with its filter and its index, which are less than this part of it.
const TAIL_PARTS: u64 = 12;

/// Reads the filters of the index by id, which every claim consults. Then reads the files under
/// `directories`, the newest first, since the log goes on from those.
pub fn warm<'a>(index: &Path, directories: impl Iterator<Item = &'a Path>) {
    let until = Instant::now() + TIMEOUT;
    let tails = files_under(index).into_iter();
    let tails = tails.map(|(path, file)| (path, file.len() - file.len() / TAIL_PARTS));
    let mut files: Vec<_> = directories.flat_map(files_under).collect();
    files.sort_by_key(|(_, file)| Reverse(file.modified().ok()));
    let mut piece = vec![0; PIECE_BYTES];
    let mut bytes_read = 0;
    for (path, from) in tails.chain(files.into_iter().map(|(path, _)| (path, 0))) {
        // A damaged file stops the replica only if a row is needed from it.
        let Ok(mut file) = File::open(path) else { continue };
        let _ = file.seek(SeekFrom::Start(from));
        while let Ok(bytes @ 1..) = file.read(&mut piece) {
            bytes_read += bytes;
            if bytes_read >= MAX_BYTES || Instant::now() >= until {
                return;
            }
        }
    }
}

/// Reads the files under `directory` into the kernel's cache, for as long as `work` runs.
pub fn warm_during<T>(directory: &Path, work: impl FnOnce() -> T) -> T {
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut piece = vec![0; PIECE_BYTES];
            for mut file in files_under(directory).iter().flat_map(|(path, _)| File::open(path)) {
                while let Ok(1..) = file.read(&mut piece) {
                    if is_done.load(Relaxed) {
                        return;
                    }
                }
            }
        });
        let result = work();
        is_done.store(true, Relaxed);
        result
    })
}
