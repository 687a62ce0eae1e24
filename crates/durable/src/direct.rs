//! Reads and writes that go past the system's cache.
//!
//! A check of what is stored must use these. The cache would give it the bytes that were once written, whatever has
//! become of them on the disk.

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;

/// The size of a page, which suits every disk whose sectors are no larger.
const LEAST_BLOCK_BYTES: usize = 4 << 10;

/// A file whose reads come from the disk, and whose writes go straight to it.
///
/// Some file systems have no such access. Writes then go through the cache, and a read first drops the file from it.
pub struct DirectFile {
    file: File,
    block_bytes: usize,
    /// Where the next call of [`Read::read`] begins.
    position: u64,
}

impl DirectFile {
    /// Takes over `file`, which must share its handle with no other.
    pub fn new(file: File) -> Self {
        let block_bytes = system::bypass_cache(&file).max(LEAST_BLOCK_BYTES);
        Self { file, block_bytes, position: 0 }
    }

    /// A power of two. A write begins and ends at a multiple of it in the file, and at a page's start in memory.
    pub fn block_bytes(&self) -> usize {
        self.block_bytes
    }

    /// Writes whole [blocks](Self::block_bytes). It does not flush them.
    pub fn write_blocks(&self, blocks: &[u8], offset: u64) -> io::Result<()> {
        self.or_through_cache(|| self.file.write_all_at(blocks, offset))
    }

    /// Reads from any `offset`, and says how many bytes it has read. None are only at the file's end.
    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let skipped = offset as usize % self.block_bytes;
        let len = (skipped + buffer.len()).next_multiple_of(self.block_bytes);
        let mut room = vec![0; len + self.block_bytes];
        let start = room.as_ptr().align_offset(self.block_bytes);
        let blocks = &mut room[start..][..len];
        let count = self.or_through_cache(|| {
            if !system::bypasses_cache(&self.file) {
                forget_cached(&self.file);
            }
            self.file.read_at(blocks, offset - skipped as u64)
        })?;
        blocks[..count].get(skipped..).unwrap_or_default().read(buffer)
    }

    /// A file system may want another alignment than it has said, and refuse the call.
    fn or_through_cache<T>(&self, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        match call() {
            Err(error) if error.kind() == ErrorKind::InvalidInput => {
                system::use_cache(&self.file);
                call()
            }
            result => result,
        }
    }
}

impl Read for DirectFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.read_at(buffer, self.position).inspect(|&count| self.position += count as u64)
    }
}

pub use system::forget_cached;

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;

    use rustix::fs::{
        Advice, AtFlags, OFlags, StatxFlags, fadvise, fcntl_getfl, fcntl_setfl, statx,
    };

    /// Returns the alignment that the file then needs, or zero if the system does not say.
    pub fn bypass_cache(file: &File) -> usize {
        let _ = fcntl_setfl(file, OFlags::DIRECT);
        let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN);
        found.map_or(0, |it| it.stx_dio_offset_align as usize)
    }

    pub fn bypasses_cache(file: &File) -> bool {
        fcntl_getfl(file).is_ok_and(|flags| flags.contains(OFlags::DIRECT))
    }

    pub fn use_cache(file: &File) {
        let _ = fcntl_setfl(file, OFlags::empty());
    }

    /// Has the system forget what it has cached of `file`, but for what it has yet to write.
    ///
    /// After a flush that has failed, the cache holds bytes that the disk lacks, and a new process would believe them.
    pub fn forget_cached(file: &File) {
        let _ = fadvise(file, 0, None, Advice::DontNeed);
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;

    pub fn bypass_cache(_: &File) -> usize {
        0
    }

    pub fn bypasses_cache(_: &File) -> bool {
        false
    }

    pub fn use_cache(_: &File) {}

    /// Only Linux is asked to forget what it has cached of a file.
    pub fn forget_cached(_: &File) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_may_begin_and_end_anywhere() {
        let stored = tempfile::NamedTempFile::new().unwrap();
        let bytes = Vec::from_iter((0..10_000).map(|place| (place % 251) as u8));
        std::fs::write(stored.path(), &bytes).unwrap();
        let mut file = DirectFile::new(stored.reopen().unwrap());
        for (offset, len) in [(0, 1), (4095, 2), (17, 9000), (9999, 50), (10_000, 1), (50_000, 9)] {
            let mut buffer = vec![0; len];
            let count = file.read_at(&mut buffer, offset as u64).unwrap();
            let rest = bytes.get(offset..).unwrap_or_default();
            assert_eq!(buffer[..count], rest[..len.min(rest.len())]);
        }
        let mut all = vec![];
        file.read_to_end(&mut all).unwrap();
        assert_eq!(all, bytes);
    }

    /// A disk with larger sectors refuses whole pages in the same way.
    #[test]
    fn a_write_that_the_disk_refuses_for_its_alignment_goes_through_the_cache() {
        let stored = tempfile::NamedTempFile::new().unwrap();
        DirectFile::new(stored.reopen().unwrap()).write_blocks(b"tokens", 1).unwrap();
        assert_eq!(std::fs::read(stored.path()).unwrap(), b"\0tokens");
    }
}
