//! What the store needs from a disk.

pub mod directory;
pub mod memory;
mod tail;

use std::io;

const UNLIMITED_BYTES: u64 = 1 << 50;

/// A flat folder. Every method may block.
///
/// A power cut may keep or lose each sector that was written since its file's last sync. It may also
/// bring back a file that was removed.
pub trait Files: Send + Sync + 'static {
    /// Each file's name and length.
    fn list(&self) -> io::Result<Vec<(String, u64)>>;

    /// Fills `buffer`. What is missing, unreadable or past the end reads as zeros, which no checksum accepts.
    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// The same, but past every cache, so it shows what would be left after a restart of the machine.
    fn read_from_disk(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// How many reads have met an error of the disk so far. Unlike damage, that may pass.
    fn failed_reads(&self) -> u64;

    /// Writes `bytes`, and creates or extends the file if need be.
    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Writes `bytes` where the last call ended, or else at the start of a new file. It may add zeros after them.
    /// One thread at a time calls it, and [`write`](Self::write) is not used on the same file.
    fn append(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write(name, offset, bytes)
    }

    /// Makes the file's name and content survive a power cut.
    fn sync(&self, name: &str) -> io::Result<()>;

    /// Removes the file, if it exists.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// How much more can be written. A disk that does not say counts as having a petabyte.
    fn free_bytes(&self) -> u64;
}

/// Where bytes are read from.
#[derive(Clone, Copy)]
pub enum Source {
    /// For whoever wants the bytes. A cache may have them after the disk has lost them.
    Anywhere,
    /// For whoever wants to know that they are safe.
    Disk,
}

impl Source {
    pub fn read(self, files: &dyn Files, name: &str, offset: u64, to: &mut [u8]) -> io::Result<()> {
        match self {
            Self::Anywhere => files.read(name, offset, to),
            Self::Disk => files.read_from_disk(name, offset, to),
        }
    }
}

/// Serves small reads of one file from larger reads of the [disk](Source::Disk).
pub struct ReadAhead<'a> {
    files: &'a dyn Files,
    name: String,
    file_len: usize,
    step: usize,
    start: usize,
    buffer: Vec<u8>,
}

impl<'a> ReadAhead<'a> {
    /// Reads `step` bytes at a time, or more if more are asked for. It reads no further ahead than `file_len`.
    pub fn new(files: &'a dyn Files, name: String, file_len: usize, step: usize) -> Self {
        Self { files, name, file_len, step, start: 0, buffer: vec![] }
    }

    /// The `len` bytes at `offset`.
    pub fn read(&mut self, offset: usize, len: usize) -> io::Result<&[u8]> {
        if offset < self.start || offset + len > self.start + self.buffer.len() {
            self.start = offset;
            self.buffer.resize(self.step.min(self.file_len.saturating_sub(offset)).max(len), 0);
            self.files.read_from_disk(&self.name, offset as u64, &mut self.buffer)?;
        }
        Ok(&self.buffer[offset - self.start..][..len])
    }
}
