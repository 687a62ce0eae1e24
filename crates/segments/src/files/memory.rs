//! Files in memory, with the faults of a real disk. The same seed gives the same fault.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};

use super::{Files, UNLIMITED_BYTES};

/// Smaller than any disk's, so that short records are torn too.
const SECTOR_BYTES: usize = 64;

/// A folder for tests and the simulator.
#[derive(Default)]
pub struct MemoryFiles(Mutex<Folder>);

#[derive(Clone, Default)]
struct Folder {
    files: BTreeMap<String, File>,
    /// Files removed since the last sync, which a power cut may bring back.
    removed: BTreeMap<String, File>,
    changes_left: Option<u64>,
    free_bytes: Option<u64>,
    unreadable_suffix: Option<&'static str>,
    failed_reads: u64,
    payload_reads: u64,
}

#[derive(Clone, Default)]
struct File {
    visible: Vec<u8>,
    /// Its content at its last sync.
    durable: Option<Vec<u8>>,
    unsynced: Vec<Range<usize>>,
    /// The bytes that are inverted on the disk, and whole in the cache.
    rotten: Vec<usize>,
}

fn write_into(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}

impl File {
    fn after_power_cut(self, rng: &mut ChaCha8Rng) -> Option<Self> {
        let mut left = self.durable.or_else(|| rng.random::<bool>().then(Vec::new))?;
        let eighths_kept = [0, 4, 7, 8][rng.random_range(0..4)];
        for range in self.unsynced {
            for sector in range.start / SECTOR_BYTES..range.end.div_ceil(SECTOR_BYTES) {
                let start = sector * SECTOR_BYTES;
                let end = self.visible.len().min(start + SECTOR_BYTES);
                if rng.random_ratio(eighths_kept, 8) {
                    write_into(&mut left, start, &self.visible[start..end]);
                }
            }
        }
        for at in self.rotten {
            left.get_mut(at).into_iter().for_each(|byte| *byte = !*byte);
        }
        Some(Self { visible: left.clone(), durable: Some(left), ..Self::default() })
    }
}

impl MemoryFiles {
    /// A power cut: each sector that was not synced is kept or lost.
    pub fn crash(&self, seed: u64) {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let folder = &mut *self.0.lock();
        let mut files = std::mem::take(&mut folder.removed);
        files.retain(|_, _| rng.random());
        files.append(&mut folder.files);
        let cut = |(name, file): (String, File)| Some((name, file.after_power_cut(&mut rng)?));
        folder.files = files.into_iter().filter_map(cut).collect();
    }

    /// Flips one bit, drawn evenly from all that are stored. Returns its file's name.
    pub fn flip_bit(&self, seed: u64) -> Option<String> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let files = &mut self.0.lock().files;
        let total: usize = files.values().map(|file| file.visible.len()).sum();
        let mut offset = rng.random_range(0..total.max(1));
        let bit = 1 << rng.random_range(0..8);
        for (name, file) in files {
            if offset < file.visible.len() {
                let copies = file.durable.iter_mut().chain([&mut file.visible]);
                copies.filter_map(|copy| copy.get_mut(offset)).for_each(|byte| *byte ^= bit);
                return Some(name.clone());
            }
            offset -= file.visible.len();
        }
        None
    }

    /// Damages one byte of a file on the disk alone. Ordinary reads find it whole until the next power cut.
    pub fn rot_behind_cache(&self, name: &str, offset: u64) {
        let files = &mut self.0.lock().files;
        files.get_mut(name).into_iter().for_each(|file| file.rotten.push(offset as usize));
    }

    /// How many reads of segments there have been, so that a simulated disk can take its time over each.
    pub fn payload_reads(&self) -> u64 {
        self.0.lock().payload_reads
    }

    /// Lets this many more writes, syncs and removals succeed, and fails the rest. `None` lifts the limit.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.0.lock().changes_left = changes;
    }

    /// Fails every read of a file whose name ends in `suffix`. `None` ends that.
    pub fn fail_reads(&self, suffix: Option<&'static str>) {
        self.0.lock().unreadable_suffix = suffix;
    }

    /// Sets how much room it reports. No write fails for that.
    pub fn set_free_bytes(&self, bytes: u64) {
        self.0.lock().free_bytes = Some(bytes);
    }

    /// A copy that shares nothing with this one.
    pub fn fork(&self) -> Self {
        Self(Mutex::new(self.0.lock().clone()))
    }

    fn read_and_then(
        &self,
        name: &str,
        offset: u64,
        buffer: &mut [u8],
        alter: impl FnOnce(&File, &mut [u8]),
    ) -> io::Result<()> {
        let mut folder = self.0.lock();
        let fails = folder.unreadable_suffix.is_some_and(|suffix| name.ends_with(suffix));
        folder.failed_reads += u64::from(fails);
        folder.payload_reads += u64::from(name.ends_with(".fresh") || name.ends_with(".copied"));
        let file = folder.files.get(name).filter(|_| !fails);
        let rest = file.and_then(|file| file.visible.get(offset as usize..));
        let filled = io::Read::read(&mut rest.unwrap_or_default(), buffer)?;
        buffer[filled..].fill(0);
        if let Some(file) = file {
            alter(file, &mut buffer[..filled]);
        }
        Ok(())
    }

    fn to_change(&self) -> io::Result<MutexGuard<'_, Folder>> {
        let mut folder = self.0.lock();
        if let Some(left) = &mut folder.changes_left {
            *left = left.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        Ok(folder)
    }
}

impl Files for MemoryFiles {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let files = &self.0.lock().files;
        Ok(files.iter().map(|(name, file)| (name.clone(), file.visible.len() as u64)).collect())
    }

    fn read(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_and_then(name, offset, buffer, |_, _| {})
    }

    fn read_from_disk(&self, name: &str, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_and_then(name, offset, buffer, |file, buffer| {
            let places = file.rotten.iter().filter_map(|at| at.checked_sub(offset as usize));
            places.for_each(|place| buffer.get_mut(place).into_iter().for_each(|it| *it = !*it));
        })
    }

    fn failed_reads(&self) -> u64 {
        self.0.lock().failed_reads
    }

    fn write(&self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let mut folder = self.to_change()?;
        let file = folder.files.entry(name.to_owned()).or_default();
        let offset = offset as usize;
        write_into(&mut file.visible, offset, bytes);
        let written = offset..offset + bytes.len();
        file.rotten.retain(|at| !written.contains(at));
        file.unsynced.push(written);
        Ok(())
    }

    fn sync(&self, name: &str) -> io::Result<()> {
        let mut folder = self.to_change()?;
        folder.removed.clear();
        let file = folder.files.get_mut(name).ok_or(io::ErrorKind::NotFound)?;
        let durable = file.durable.get_or_insert_default();
        for range in file.unsynced.drain(..) {
            write_into(durable, range.start, &file.visible[range]);
        }
        Ok(())
    }

    fn free_bytes(&self) -> u64 {
        self.0.lock().free_bytes.unwrap_or(UNLIMITED_BYTES)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let folder = &mut *self.to_change()?;
        folder.removed.extend(folder.files.remove_entry(name));
        Ok(())
    }
}
