//! Reads the write-ahead logs in which earlier releases kept short-lived files.
//!
//! The logs for `FOLDER` are in `FOLDER.KIND`, with a subfolder for each process. A log is a run of numbered
//! segments, and a segment is a run of frames: a mark, a length, a checksum and a record. Each segment was written
//! twice, and the second copy has the extension `twin`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use borsh::BorshDeserialize;

const MARK: [u8; 4] = *b"\xf7TG1";

/// A file that was only in a log when its gateway ended.
pub struct LoggedFile {
    pub name: String,
    pub bytes: Vec<u8>,
    /// When its log was last written.
    pub written_at: SystemTime,
}

#[derive(BorshDeserialize)]
enum Record {
    Create { file: u64, name: String, bytes: Vec<u8> },
    Write { file: u64, offset: u32, bytes: Vec<u8> },
    Remove { file: u64 },
    Touch,
}

/// The files in the logs of this `kind` for `folder`, oldest first.
pub fn logged_files(folder: &Path, kind: &str) -> Vec<LoggedFile> {
    let logs = entries(&folder.with_added_extension(kind));
    let mut files = Vec::from_iter(logs.flat_map(|log| replay(&log)));
    files.sort_by_key(|file| file.written_at);
    files
}

/// Both copies of a file that was written twice. A copy that cannot be read is empty.
pub fn twin_copies(path: &Path) -> [Vec<u8>; 2] {
    [path, &path.with_added_extension("twin")].map(|copy| fs::read(copy).unwrap_or_default())
}

/// The paths in `folder`, if there is such a folder.
pub(super) fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn replay(log: &Path) -> Vec<LoggedFile> {
    let number = |path: PathBuf| path.file_stem()?.to_str()?.parse::<u64>().ok();
    let segments = BTreeSet::from_iter(entries(log).filter_map(number));
    let dates = entries(log).filter_map(|path| path.metadata().ok()?.modified().ok());
    let written_at = dates.max().unwrap_or(SystemTime::UNIX_EPOCH);
    let key = blake3::hash(log.file_name().unwrap_or_default().as_encoded_bytes()).into();
    let mut files = BTreeMap::new();
    for record in segments.iter().flat_map(|it| records(&log.join(it.to_string()), &key)) {
        match record {
            Record::Create { file, name, bytes } => {
                files.insert(file, LoggedFile { name, bytes, written_at });
            }
            Record::Write { file, offset, bytes } => {
                let Some(file) = files.get_mut(&file) else { continue };
                let range = offset as usize..offset as usize + bytes.len();
                file.bytes.resize(file.bytes.len().max(range.end), 0);
                file.bytes[range].copy_from_slice(&bytes);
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
    for copy in twin_copies(segment) {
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
