//! Reading the state's files before their rows are needed.
//!
//! After a power cut the kernel has none of them, and the thread that applies entries would wait for
//! the disk a row at a time. A restart must stay quick, so a large state is only partly read.

use std::cmp::Reverse;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::time::{Duration, Instant};

use super::footprint::files_under;

const PATIENCE: Duration = Duration::from_secs(1);
const PIECE_BYTES: usize = 256 << 10;

/// Reads the files under `directories`, the newest first, since the log goes on from those.
pub fn warm<'a>(directories: impl Iterator<Item = &'a Path>) {
    let until = Instant::now() + PATIENCE;
    let mut files: Vec<_> = directories.flat_map(files_under).collect();
    files.sort_by_key(|(_, file)| Reverse(file.modified().ok()));
    let mut piece = vec![0; PIECE_BYTES];
    // A damaged file stops the replica only if a row is needed from it.
    for mut file in files.iter().filter_map(|(path, _)| File::open(path).ok()) {
        while Instant::now() < until && file.read(&mut piece).is_ok_and(|bytes| bytes > 0) {}
    }
}
