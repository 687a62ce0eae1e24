//! Reads the write-ahead logs in which earlier releases kept the files of streams under way.
//!
//! The logs for `FOLDER` are in `FOLDER.tokens`, with a subfolder for each process. A log is a run of numbered
//! segments, and a segment is a run of frames: a mark, a length, a checksum and a record. Each segment was written
//! twice, and the second copy has the extension `twin`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;

const MARK: [u8; 4] = *b"\xf7TG1";

#[derive(BorshDeserialize)]
enum Record {
    Create { file: u64, name: String, bytes: Vec<u8> },
    Write { file: u64, offset: u32, bytes: Vec<u8> },
    Remove { file: u64 },
    Touch,
}

/// The name and the bytes of each file in the logs for `folder`.
pub fn logged_files(folder: &Path) -> impl Iterator<Item = (String, Vec<u8>)> {
    entries(&folder.with_added_extension("tokens")).flat_map(|log| replay(&log))
}

/// The paths in `folder`, if there is such a folder.
pub fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn replay(log: &Path) -> Vec<(String, Vec<u8>)> {
    let number = |path: PathBuf| path.file_stem()?.to_str()?.parse::<u64>().ok();
    let segments = BTreeSet::from_iter(entries(log).filter_map(number));
    let key = blake3::hash(log.file_name().unwrap_or_default().as_encoded_bytes()).into();
    let mut files = BTreeMap::new();
    for record in segments.iter().flat_map(|it| records(&log.join(it.to_string()), &key)) {
        match record {
            Record::Create { file, name, bytes } => {
                files.insert(file, (name, bytes));
            }
            Record::Write { file, offset, bytes } => {
                let Some((_, contents)) = files.get_mut(&file) else { continue };
                let range = offset as usize..offset as usize + bytes.len();
                contents.resize(contents.len().max(range.end), 0);
                contents[range].copy_from_slice(&bytes);
            }
            Record::Remove { file } => drop(files.remove(&file)),
            Record::Touch => {}
        }
    }
    files.into_values().collect()
}

/// The records that are sound in either copy of a segment. The first copy prevails, since only that was flushed.
fn records(segment: &Path, key: &[u8; 32]) -> Vec<Record> {
    let mut by_offset = BTreeMap::new();
    for path in [segment, &segment.with_added_extension("twin")] {
        let copy = fs::read(path).unwrap_or_default();
        let mut offset = 0;
        while offset < copy.len() {
            if let Some((record, rest)) = first_frame(&copy[offset..], key) {
                by_offset.entry(offset).or_insert(record);
                offset = copy.len() - rest.len();
            } else {
                offset += 1;
            }
        }
    }
    by_offset.into_values().collect()
}

fn first_frame<'a>(bytes: &'a [u8], key: &[u8; 32]) -> Option<(Record, &'a [u8])> {
    let (length, rest) = bytes.strip_prefix(&MARK)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk::<8>()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    blake3::keyed_hash(key, body).as_bytes().starts_with(checksum).then_some(())?;
    Some((borsh::from_slice(body).ok()?, rest))
}
