//! The end of the file that is being appended to, written past the system's cache.
//!
//! The system's cache would take a new page for every 4 KiB of tokens, and push out the state's pages to make
//! room. So appended bytes go into a ring of memory, and from there straight to the disk. The ring also serves
//! the reads of watchers, which mostly follow a claim within a second. `journal/decisions/direct-writes.md` has the figures.

use std::fs::File;
use std::io;

use memmap2::MmapMut;
use parking_lot::{RwLock, RwLockWriteGuard};
use tollgate_durable::DirectFile;

/// About a second of a market's payloads.
const RING_BYTES: usize = 32 << 20;

/// One thread at a time appends, and any may read meanwhile.
pub struct Tail(RwLock<Ring>);

struct Ring {
    /// The file, and its name.
    file: Option<(String, DirectFile)>,
    /// How much has been appended to it.
    len: usize,
    /// The file's byte `n` is at `n` modulo the ring's length.
    bytes: MmapMut,
}

impl Tail {
    pub fn new() -> io::Result<Self> {
        Self::with_ring(RING_BYTES)
    }

    fn with_ring(len: usize) -> io::Result<Self> {
        let bytes = MmapMut::map_anon(len)?;
        // A write then pins one page, and not dozens. A system without huge pages refuses.
        #[cfg(target_os = "linux")]
        let _ = bytes.advise(memmap2::Advice::HugePage);
        Ok(Self(RwLock::new(Ring { file: None, len: 0, bytes })))
    }

    /// Turns to the empty `file`.
    pub fn begin(&self, name: &str, file: File) {
        let file = DirectFile::new(file);
        let mut ring = self.0.write();
        ring.len = 0;
        ring.file = Some((name.to_owned(), file));
    }

    /// Closes the file `name`, if it is this one.
    pub fn forget(&self, name: &str) {
        if self.0.read().block_bytes(name).is_some() {
            self.0.write().file.take_if(|(own, _)| own == name);
        }
    }

    /// Writes whole blocks. So the last one is filled up with zeros, and is written again by the next call.
    pub fn append(&self, name: &str, offset: u64, mut rest: &[u8]) -> io::Result<()> {
        let mut offset = offset as usize;
        while !rest.is_empty() {
            let mut ring = self.0.write();
            let Some(block_bytes) = ring.block_bytes(name).filter(|_| ring.len == offset) else {
                return Err(io::Error::other(format!("{name} does not end at byte {offset}")));
            };
            let start = offset % ring.bytes.len();
            let piece;
            (piece, rest) = rest.split_at(rest.len().min(ring.bytes.len() - start));
            let end = start + piece.len();
            let blocks = start - start % block_bytes..end.next_multiple_of(block_bytes);
            ring.bytes[start..end].copy_from_slice(piece);
            ring.bytes[end..blocks.end].fill(0);
            ring.len += piece.len();
            let ring = RwLockWriteGuard::downgrade(ring);
            let (_, file) = ring.file.as_ref().expect("it was checked under this lock");
            file.write_blocks(&ring.bytes[blocks], (offset - offset % block_bytes) as u64)?;
            offset = ring.len;
        }
        Ok(())
    }

    /// Fills `buffer` from the file `name`, if the ring has all those bytes. Says whether it has.
    pub fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> bool {
        let ring = self.0.read();
        let Some(block_bytes) = ring.block_bytes(name) else { return false };
        let first_kept = ring.len.next_multiple_of(block_bytes).saturating_sub(ring.bytes.len());
        let offset = offset as usize;
        if offset < first_kept || offset + buffer.len() > ring.len {
            return false;
        }
        let (earlier, later) = ring.bytes.split_at(offset % ring.bytes.len());
        let (before_wrap, after_wrap) = buffer.split_at_mut(buffer.len().min(later.len()));
        before_wrap.copy_from_slice(&later[..before_wrap.len()]);
        after_wrap.copy_from_slice(&earlier[..after_wrap.len()]);
        true
    }
}

impl Ring {
    /// The size of the blocks of the file `name`, if that is this one.
    fn block_bytes(&self, name: &str) -> Option<usize> {
        self.file.as_ref().filter(|(own, _)| own == name).map(|(_, file)| file.block_bytes())
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use rand::rngs::ChaCha8Rng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const BLOCK_BYTES: usize = 4 << 10;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn the_ring_and_the_file_give_what_was_appended(
            lengths in vec(prop_oneof![0..100_usize, Just(BLOCK_BYTES), 0..6 * BLOCK_BYTES], 1..9),
        ) {
            let tail = Tail::with_ring(4 * BLOCK_BYTES).unwrap();
            let mut noise = ChaCha8Rng::seed_from_u64(0);
            for name in ["first", "second"] {
                let file = tempfile::NamedTempFile::new().unwrap();
                tail.begin(name, file.reopen().unwrap());
                let mut all = vec![];
                for &len in &lengths {
                    let bytes = Vec::from_iter((0..len).map(|_| noise.random::<u8>()));
                    tail.append(name, all.len() as u64, &bytes).unwrap();
                    all.extend(bytes);
                    let stored = std::fs::read(file.path()).unwrap();
                    let (appended, filling) = stored.split_at(all.len());
                    prop_assert!(appended == all && filling.iter().all(|&byte| byte == 0));
                    for start in (0..all.len()).step_by(97) {
                        let mut read = vec![0; all.len() - start];
                        match tail.read(name, start as u64, &mut read) {
                            true => prop_assert!(read == all[start..]),
                            false => prop_assert!(read.len() > 3 * BLOCK_BYTES),
                        }
                    }
                }
                prop_assert!(!tail.read(name, all.len() as u64, &mut [0]));
                prop_assert!(!tail.read("another", 0, &mut []));
                prop_assert!(tail.append(name, all.len() as u64 + 1, &[1]).is_err());
            }
        }
    }
}
