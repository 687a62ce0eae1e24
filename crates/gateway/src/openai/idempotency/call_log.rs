//! The log of calls, from which a gateway learns what its predecessor and its peers were asked.
//!
//! Each process appends to files of its own in one folder, and reads all the others. A record is
//! flushed before its purchase is ordered. The retry of a call that was forgotten could get an earlier call's answer.

use std::collections::{BTreeMap, VecDeque};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use borsh::BorshDeserialize;
use tollgate_protocol::encode;

use super::table::{CALLS_KEPT, CALLS_KEPT_FOR_S, CallRecord};
use crate::disk;
use crate::twin_file::{self, TwinFile};

const HEADER: &[u8] = b"tollgate calls 1\n";
/// Seconds since 1970 and a record, padded with zeros.
const BODY_BYTES: usize = 112;
/// A body and its checksum. All are of one size, so a damaged one is found in the file's [second copy](twin_file).
const FRAME_BYTES: usize = BODY_BYTES + 8;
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
    /// What failed writes have left, the oldest first.
    unwritten: VecDeque<CallRecord>,
}

struct OpenFile {
    file: TwinFile,
    frames: usize,
    made_at: SystemTime,
}

pub struct CallReader {
    folder: PathBuf,
    own_prefix: String,
    /// How far each file has been read. None for one of another format.
    offsets: BTreeMap<PathBuf, Option<u64>>,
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
            unwritten: VecDeque::new(),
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
            tracing::warn!(%error, %folder, "cannot log calls; a retry at a peer or after a restart may pay again");
        }
        self.is_failing = written.is_err();
        if self.is_failing {
            self.unwritten.extend(records.iter().cloned());
            self.unwritten.drain(..self.unwritten.len().saturating_sub(CALLS_KEPT));
        }
    }

    /// Whether some calls are known only to this process.
    pub fn is_behind(&self) -> bool {
        !self.unwritten.is_empty()
    }

    /// Tries the failed writes again. It blocks.
    pub fn catch_up(&mut self) {
        let records = Vec::from(std::mem::take(&mut self.unwritten));
        self.append(&records);
    }

    fn try_append(&mut self, records: &[CallRecord]) -> io::Result<()> {
        // Readers remove a file that has lain unwritten, so none is written for that long.
        let is_usable = |it: &OpenFile| {
            it.frames < FRAMES_PER_FILE
                && it.made_at.elapsed().is_ok_and(|age| age < KEPT_FOR / 2)
                && !it.file.is_removed()
        };
        // A failed write may leave part of a frame, so its file is not used again.
        let mut current = match self.current.take().filter(is_usable) {
            Some(current) => current,
            None => self.make_file()?,
        };
        let now_s = unix_s();
        let mut frames = Vec::new();
        for record in records {
            let mut body = encode(&(now_s, record));
            body.resize(BODY_BYTES, 0);
            frames.extend(&body);
            frames.extend(checksum(&body));
        }
        let written =
            current.file.write_all_at(&frames, HEADER.len() + current.frames * FRAME_BYTES);
        written.and_then(|()| current.file.first().sync_data()).inspect_err(|_| {
            // A disk that stays full must not push the sound files out, one with each try.
            _ = self.files.pop_back_if(|_| current.frames == 0).map(|it| twin_file::remove(&it));
        })?;
        if self.files.len() > FILES_KEPT {
            _ = self.files.pop_front().map(|oldest| twin_file::remove(&oldest));
        }
        current.frames += records.len();
        self.current = Some(current);
        Ok(())
    }

    fn make_file(&mut self) -> io::Result<OpenFile> {
        disk::make_folder(&self.folder)?;
        self.files_made += 1;
        let path = self.folder.join(format!("{}-{}.log", self.prefix, self.files_made));
        let file = TwinFile::open(&path)
            .and_then(|file| file.write_all_at(HEADER, 0).map(|()| file))
            .and_then(|file| disk::flush(file.first(), &path).map(|()| file))
            .inspect_err(|_| _ = twin_file::remove(&path))?;
        self.files.push_back(path);
        Ok(OpenFile { file, frames: 0, made_at: SystemTime::now() })
    }
}

impl CallReader {
    /// Gives `learn` each record that is new, with its age in seconds. It blocks.
    pub fn read(&mut self, mut learn: impl FnMut(CallRecord, u64)) {
        let Ok(entries) = fs::read_dir(&self.folder) else { return };
        let mut known = std::mem::take(&mut self.offsets);
        let mut lengths = BTreeMap::<PathBuf, u64>::new();
        for entry in entries.flatten() {
            let Ok(metadata) = entry.metadata() else { continue };
            if metadata.modified().is_ok_and(|at| at.elapsed().is_ok_and(|age| age > KEPT_FOR)) {
                _ = fs::remove_file(entry.path());
            } else if !entry.file_name().as_encoded_bytes().starts_with(self.own_prefix.as_bytes())
            {
                let longest = lengths.entry(twin_file::path_of(entry.path())).or_default();
                *longest = metadata.len().max(*longest);
            }
        }
        for (path, length) in lengths {
            let mut offset = known.remove(&path).unwrap_or(Some(0));
            if let Some(from) = offset.filter(|&from| from < length) {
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
            self.offsets.insert(path, offset);
        }
    }
}

/// Gives the offset after the last whole frame.
fn read_from(path: &Path, from: u64, learn: &mut impl FnMut(CallRecord, u64)) -> io::Result<u64> {
    let copies = twin_file::read(path, from)?.bytes;
    let header = if from == 0 { HEADER } else { &[] };
    if !copies.iter().any(|copy| copy.starts_with(header)) {
        let is_new = copies.iter().all(|copy| header.starts_with(copy));
        return if is_new { Ok(0) } else { Err(io::Error::other("it is of another format")) };
    }
    let now_s = unix_s();
    let mut start = header.len();
    while copies.iter().any(|copy| start + FRAME_BYTES <= copy.len()) {
        match copies.iter().find_map(|copy| parse(copy.get(start..start + FRAME_BYTES)?)) {
            Some((at_s, record)) => learn(record, now_s.saturating_sub(at_s)),
            None => {
                tracing::warn!(file = %path.display(), "a logged call is damaged in both copies")
            }
        }
        start += FRAME_BYTES;
    }
    Ok(from + start as u64)
}

fn parse(frame: &[u8]) -> Option<(u64, CallRecord)> {
    let (mut body, stated) = frame.split_at(BODY_BYTES);
    (checksum(body) == stated).then(|| BorshDeserialize::deserialize(&mut body).ok())?
}

fn checksum(body: &[u8]) -> [u8; 8] {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash is longer")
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
        fs::remove_file(writer.files[0].with_added_extension("twin")).unwrap();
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
        fs::write(writer.files[0].with_added_extension("twin"), &bytes).unwrap();
        fs::write(&writer.files[0], bytes).unwrap();
        assert_eq!(read(&mut CallWriter::new(folder.path().into()).reader()), records[1..]);
    }

    #[test]
    fn a_flipped_bit_a_cut_or_a_loss_in_one_copy_changes_no_record() {
        let (records, folder) = (records(3), tempfile::tempdir().unwrap());
        let mut writer = CallWriter::new(folder.path().into());
        writer.append(&records);
        let bytes = fs::read(&writer.files[0]).unwrap();
        let read_anew = || read(&mut CallWriter::new(folder.path().into()).reader());
        for copy in [writer.files[0].clone(), writer.files[0].with_added_extension("twin")] {
            for at in 0..bytes.len() {
                let flipped = [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
                for damaged in [&flipped[..], &bytes[..at]] {
                    fs::write(&copy, damaged).unwrap();
                    assert_eq!(read_anew(), records);
                }
            }
            fs::remove_file(&copy).unwrap();
            assert_eq!(read_anew(), records);
            fs::write(&copy, &bytes).unwrap();
        }
    }
}
