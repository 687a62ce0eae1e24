//! The log of calls, from which a gateway learns what its predecessor and its peers were asked.
//!
//! Each process appends to files of its own in one folder, and reads all the others. A record is
//! written before its purchase is ordered, so it outlasts a kill. It is not flushed. After a power
//! cut a retry still finds an unfinished purchase by [its file](super::files), which is.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use borsh::BorshDeserialize;
use tollgate_protocol::encode;

use super::table::{CALLS_KEPT, CALLS_KEPT_FOR_S, CallRecord};
use crate::disk;

const HEADER: &[u8] = b"tollgate calls 1\n";
/// Seconds since 1970 and a record, padded with zeros. So damage to one loses no other.
const FRAME_BYTES: usize = 112;
/// A writer keeps this many files, which together hold as many calls as a table does.
const FILES_KEPT: usize = 5;
const FRAMES_PER_FILE: usize = CALLS_KEPT / (FILES_KEPT - 1);
const KEPT_FOR: Duration = Duration::from_secs(CALLS_KEPT_FOR_S);

pub struct CallWriter {
    folder: PathBuf,
    /// The names of its files begin with this.
    prefix: String,
    current: Option<OpenFile>,
    /// The oldest first.
    files: VecDeque<PathBuf>,
    files_made: u64,
    is_failing: bool,
}

struct OpenFile {
    file: File,
    frames: usize,
    made_at: SystemTime,
}

pub struct CallReader {
    folder: PathBuf,
    own_prefix: String,
    /// How far each file has been read. None for one of another format.
    offsets: BTreeMap<OsString, Option<u64>>,
}

impl CallWriter {
    /// Makes nothing until there is a record.
    pub fn new(folder: PathBuf) -> Self {
        let prefix = hex::encode(tollgate_wire::random::<8>());
        Self {
            folder,
            prefix,
            current: None,
            files: VecDeque::new(),
            files_made: 0,
            is_failing: false,
        }
    }

    /// A reader of all the other writers' files.
    pub fn reader(&self) -> CallReader {
        let offsets = BTreeMap::new();
        CallReader { folder: self.folder.clone(), own_prefix: self.prefix.clone(), offsets }
    }

    /// A disk that fails stops no purchase, since memory still serves until a restart. It blocks.
    pub fn append(&mut self, records: &[CallRecord]) {
        if records.is_empty() {
            return;
        }
        let written = self.try_append(records);
        if let (Err(error), false) = (&written, self.is_failing) {
            let folder = self.folder.display();
            tracing::warn!(%error, %folder, "cannot log calls; a retry after a restart may pay again");
        }
        self.is_failing = written.is_err();
    }

    fn try_append(&mut self, records: &[CallRecord]) -> io::Result<()> {
        // Readers remove a file that has lain unwritten, so none is written for that long.
        let is_usable = |it: &OpenFile| {
            it.frames < FRAMES_PER_FILE && it.made_at.elapsed().is_ok_and(|age| age < KEPT_FOR / 2)
        };
        // A failed write may leave part of a frame, so its file is not used again.
        let mut current = match self.current.take().filter(is_usable) {
            Some(current) => current,
            None => self.make_file()?,
        };
        let now_s = unix_s();
        let mut frames = Vec::new();
        for (record, count) in records.iter().zip(1..) {
            frames.extend(encode(&(now_s, record)));
            frames.resize(count * FRAME_BYTES, 0);
        }
        current.file.write_all(&frames)?;
        current.frames += records.len();
        self.current = Some(current);
        Ok(())
    }

    fn make_file(&mut self) -> io::Result<OpenFile> {
        fs::create_dir_all(&self.folder)?;
        self.files_made += 1;
        let path = self.folder.join(format!("{}-{}.log", self.prefix, self.files_made));
        let mut file = disk::open(&path)?;
        file.write_all(HEADER).inspect_err(|_| _ = fs::remove_file(&path))?;
        self.files.push_back(path);
        if self.files.len() > FILES_KEPT {
            _ = self.files.pop_front().map(fs::remove_file);
        }
        Ok(OpenFile { file, frames: 0, made_at: SystemTime::now() })
    }
}

impl CallReader {
    /// Gives `learn` each record that is new, with its age in seconds. It blocks.
    pub fn read(&mut self, mut learn: impl FnMut(CallRecord, u64)) {
        let Ok(entries) = fs::read_dir(&self.folder) else { return };
        let mut known = std::mem::take(&mut self.offsets);
        for entry in entries.flatten() {
            let (name, path) = (entry.file_name(), entry.path());
            let Ok(metadata) = entry.metadata() else { continue };
            if metadata.modified().is_ok_and(|at| at.elapsed().is_ok_and(|age| age > KEPT_FOR)) {
                _ = fs::remove_file(path);
                continue;
            }
            let is_own = name.as_encoded_bytes().starts_with(self.own_prefix.as_bytes());
            let mut offset = known.remove(&name).unwrap_or(Some(0));
            if let Some(from) = offset.filter(|&from| !is_own && from < metadata.len()) {
                match read_from(&path, from, &mut learn) {
                    Ok(end) => offset = Some(end),
                    Err(error) if disk::is_shortage(&error) => {}
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    Err(error) => {
                        let file = path.display();
                        tracing::warn!(%error, %file, "cannot read a log of calls; their retries may pay again");
                        offset = None;
                    }
                }
            }
            self.offsets.insert(name, offset);
        }
    }
}

/// Gives the offset after the last whole frame.
fn read_from(path: &Path, from: u64, learn: &mut impl FnMut(CallRecord, u64)) -> io::Result<u64> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(from))?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    let frames = match from {
        0 if HEADER.starts_with(&bytes) => return Ok(0),
        0 => {
            bytes.strip_prefix(HEADER).ok_or_else(|| io::Error::other("it is of another format"))?
        }
        _ => &bytes,
    };
    let now_s = unix_s();
    for mut frame in frames.chunks_exact(FRAME_BYTES) {
        match <(u64, CallRecord)>::deserialize(&mut frame) {
            Ok((at_s, record)) => learn(record, now_s.saturating_sub(at_s)),
            Err(error) => {
                tracing::warn!(%error, file = %path.display(), "a logged call is damaged")
            }
        }
    }
    Ok(from + (bytes.len() - frames.len() % FRAME_BYTES) as u64)
}

fn unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use tollgate_protocol::PartyKey;

    use super::super::table::Table;
    use super::*;

    /// Records of the longest kind, which have a nonce.
    fn records(count: u8) -> Vec<CallRecord> {
        let mut table = Table::<()>::new([0; 32]);
        for body in 0..count {
            let request = table.begin_try(PartyKey([1; 32]), [body; 32], Some(0));
            table.choose(&request);
        }
        table.poll_records()
    }

    fn read(reader: &mut CallReader) -> Vec<CallRecord> {
        let mut records = Vec::new();
        reader.read(|record, _| records.push(record));
        records
    }

    #[test]
    fn each_whole_record_is_read_once_however_the_file_grows() {
        let (records, folder) = (records(3), tempfile::tempdir().unwrap());
        let mut writer = CallWriter::new(folder.path().into());
        writer.append(&records);
        assert_eq!(read(&mut writer.reader()), []);
        let bytes = fs::read(&writer.files[0]).unwrap();
        let mut reader = CallWriter::new(folder.path().into()).reader();
        let grow = |length| {
            fs::write(&writer.files[0], &bytes[..length]).unwrap();
            read(&mut reader)
        };
        assert_eq!(Vec::from_iter((0..=bytes.len()).flat_map(grow)), records);
    }

    #[test]
    fn a_damaged_record_or_a_file_of_another_version_loses_no_other() {
        let (records, folder) = (records(3), tempfile::tempdir().unwrap());
        let mut writer = CallWriter::new(folder.path().into());
        writer.append(&records);
        let mut bytes = fs::read(&writer.files[0]).unwrap();
        let newer = [b"tollgate calls 2\n", &bytes[HEADER.len()..]].concat();
        fs::write(folder.path().join("newer.log"), newer).unwrap();
        bytes[HEADER.len()..][..FRAME_BYTES].fill(0xff);
        fs::write(&writer.files[0], bytes).unwrap();
        assert_eq!(read(&mut CallWriter::new(folder.path().into()).reader()), records[1..]);
    }
}
