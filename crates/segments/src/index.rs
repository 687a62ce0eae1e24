//! The index on disk, from an answer's number to its record.
//!
//! Answers are numbered without gaps, so the index is an array, cut into files of 1 MiB. Each slot has
//! its own checksum. One that is damaged reads as empty, and its payload then counts as missing.

use std::io;
use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::files::{Files, Source};
use crate::record::Location;

const SLOTS_IN_FILE: u64 = 1 << 16;
const LOCATION_BYTES: usize = 12;
const SLOT_BYTES: usize = LOCATION_BYTES + 4;
const EXTENSION: &str = ".index";

/// An answer's number, and its record if it has one.
pub type Slot = (u64, Option<Location>);

pub fn file_name(file: u64) -> String {
    format!("{file:08}{EXTENSION}")
}

pub fn parse_name(name: &str) -> Option<u64> {
    let file = name.strip_suffix(EXTENSION)?.parse::<u32>().ok()?.into();
    (file_name(file) == name).then_some(file)
}

pub fn file_of(answer: u64) -> u64 {
    answer / SLOTS_IN_FILE
}

pub fn answers_in(file: u64) -> Range<u64> {
    file * SLOTS_IN_FILE..(file + 1).saturating_mul(SLOTS_IN_FILE)
}

fn offset_of(answer: u64) -> u64 {
    answer % SLOTS_IN_FILE * SLOT_BYTES as u64
}

fn are_adjacent(before: &Slot, after: &Slot) -> bool {
    before.0 + 1 == after.0 && file_of(before.0) == file_of(after.0)
}

/// Never zero, so that a hole in a file is an empty slot.
fn checksum(answer: u64, location: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(location, answer) as u32).max(1).to_le_bytes()
}

/// Fills in the locations of `slots`, with one read for each run of adjacent answers.
pub fn read(files: &dyn Files, source: Source, slots: &mut [Slot]) -> io::Result<()> {
    for run in slots.chunk_by_mut(are_adjacent) {
        let first = run[0].0;
        let mut bytes = vec![0; run.len() * SLOT_BYTES];
        source.read(files, &file_name(file_of(first)), offset_of(first), &mut bytes)?;
        for ((answer, found), slot) in run.iter_mut().zip(bytes.chunks(SLOT_BYTES)) {
            let (location, stored) = slot.split_at(LOCATION_BYTES);
            *found =
                borsh::from_slice(location).ok().filter(|_| stored == checksum(*answer, location));
        }
    }
    Ok(())
}

/// Writes `slots` without a sync. Returns each file that it wrote to, and how far.
pub fn write(files: &dyn Files, slots: &[Slot]) -> io::Result<Vec<(u64, u64)>> {
    let mut written = vec![];
    for run in slots.chunk_by(are_adjacent) {
        let first = run[0].0;
        let mut bytes = vec![0; run.len() * SLOT_BYTES];
        for ((answer, location), slot) in run.iter().zip(bytes.chunks_mut(SLOT_BYTES)) {
            if let Some(location) = location {
                let (encoded, stored) = slot.split_at_mut(LOCATION_BYTES);
                borsh::to_writer(&mut *encoded, location)?;
                stored.copy_from_slice(&checksum(*answer, encoded));
            }
        }
        files.write(&file_name(file_of(first)), offset_of(first), &bytes)?;
        written.push((file_of(first), offset_of(first) + bytes.len() as u64));
    }
    Ok(written)
}
