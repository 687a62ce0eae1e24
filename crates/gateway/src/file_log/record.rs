//! What a log holds, and its bytes.
//!
//! A log is a folder of numbered *segments*. A segment is a run of frames: a mark, a length, a checksum and
//! a record. A reader looks for the next mark after any damage, and takes what it missed from the segment's
//! [second copy](crate::twin_file).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

/// Its last byte is the version of the format.
const MARK: [u8; 4] = *b"\xf7TG1";
const HEADER_BYTES: usize = 16;

/// Names a file within one log. Later files have higher numbers.
pub type FileNo = u64;

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// It replaces all that earlier records said of the file.
    Create {
        file: FileNo,
        name: String,
        bytes: Vec<u8>,
    },
    Write {
        file: FileNo,
        offset: u32,
        bytes: Vec<u8>,
    },
    Remove {
        file: FileNo,
    },
    /// It only changes the date of its segment.
    Touch,
}

pub struct LoggedFile {
    pub name: String,
    pub bytes: Vec<u8>,
    /// The segment in which it was last created. It needs that one and all later ones.
    pub segment: u64,
}

pub type Files = BTreeMap<FileNo, LoggedFile>;

/// Frames the records of one log. Its checksums are keyed by the log's random name, so that a server
/// cannot put a frame among the tokens that it sends.
pub struct Framing([u8; 32]);

impl Framing {
    pub fn of(log: &std::path::Path) -> Self {
        Self(blake3::hash(log.file_name().unwrap_or_default().as_encoded_bytes()).into())
    }

    pub fn append(&self, record: &Record, frames: &mut Vec<u8>) {
        let body = tollgate_protocol::encode(record);
        frames.extend(MARK);
        frames.extend((body.len() as u32).to_le_bytes());
        frames.extend(self.checksum(&body));
        frames.extend(body);
    }

    /// The records that are sound in either copy of a segment, and whether any before the last of them is lost.
    ///
    /// After a power cut the second copy may be older than the emptying of the first. So the first prevails, and
    /// what else the second has is about files that were removed, whose numbers are never used again.
    pub fn parse(&self, copies: &[Vec<u8>; 2]) -> (Vec<Record>, bool) {
        let [first, second] = copies;
        let mut frames = BTreeMap::new();
        for copy in [first].into_iter().chain((second != first).then_some(second)) {
            let mut start = 0;
            while start < copy.len() {
                if let Some((record, rest)) = self.first_of(&copy[start..]) {
                    let end = copy.len() - rest.len();
                    frames.entry(start).or_insert((record, end));
                    start = end;
                } else {
                    start += 1;
                }
            }
        }
        let ends = [0].into_iter().chain(frames.values().map(|(_, end)| *end));
        let has_gap = ends.zip(frames.keys()).any(|(end, &next)| end < next);
        (frames.into_values().map(|(record, _)| record).collect(), has_gap)
    }

    fn first_of<'a>(&self, bytes: &'a [u8]) -> Option<(Record, &'a [u8])> {
        let (header, rest) = bytes.split_at_checked(HEADER_BYTES)?;
        let (length, checksum) = header.strip_prefix(&MARK)?.split_first_chunk()?;
        let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        (self.checksum(body) == checksum).then_some(())?;
        Some((borsh::from_slice(body).ok()?, rest))
    }

    fn checksum(&self, body: &[u8]) -> [u8; 8] {
        *blake3::keyed_hash(&self.0, body).as_bytes().first_chunk().expect("a hash is longer")
    }
}

impl Record {
    /// Records of a file that is not there are left over from before its removal.
    pub fn apply(self, files: &mut Files, segment: u64) {
        match self {
            Self::Create { file, name, bytes } => {
                files.insert(file, LoggedFile { name, bytes, segment });
            }
            Self::Write { file, offset, bytes } => {
                let Some(file) = files.get_mut(&file) else { return };
                let range = offset as usize..offset as usize + bytes.len();
                file.bytes.resize(file.bytes.len().max(range.end), 0);
                file.bytes[range].copy_from_slice(&bytes);
            }
            Self::Remove { file } => drop(files.remove(&file)),
            Self::Touch => {}
        }
    }
}
