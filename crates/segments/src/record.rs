//! A segment file: records, end to end.
//!
//! A record is a head and a body. The body starts with the payload's *literal* bytes: all but the runs
//! that the segment already had. If any were left out, a trailer says where they are.
//!
//! Each segment has a random salt, in its name. Heads start with it and are checksummed with it. So a
//! scan can find the next record after a torn one, and no buyer can plant a false record in a prompt.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::files::{Files, ReadAhead, Source};
use crate::packed::Packed;

/// Names a payload by its content.
pub type Id = [u8; 32];

pub const HEAD_BYTES: usize = CHECKED_HEAD_BYTES + 4;
const CHECKED_HEAD_BYTES: usize = 52;

/// Where a record is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub segment: u32,
    pub offset: u32,
    pub len: u32,
}

impl Location {
    /// An empty place, which comes before every record of the segment.
    pub fn start_of(segment: u32) -> Self {
        Self { segment, offset: 0, len: 0 }
    }

    pub fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }
}

/// What a segment holds. Each kind has its own open segment, so a new claim's flush never waits for a refill.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Payloads that arrived ahead of their claims.
    Fresh,
    /// Payloads of known answers: refilled, repaired, restored or copied forward.
    Copied,
}

/// All that a segment's file name says.
#[derive(Clone, Copy, Debug)]
pub struct SegmentName {
    pub number: u32,
    pub salt: u64,
    pub kind: Kind,
}

/// A run of a payload's bytes that is stored earlier in the segment.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct SharedRun {
    /// How many literal bytes lie between the run before and this one.
    pub literals_before: u32,
    pub offset: u32,
    pub len: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Trailer {
    runs: Vec<SharedRun>,
    payload_checksum: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Head {
    marker: u32,
    id: Id,
    literal_len: u32,
    body_len: u32,
    body_checksum: u64,
}

impl SegmentName {
    pub fn parse(file: &str) -> Option<Self> {
        let (number, rest) = file.split_once('-')?;
        let number = number.parse().ok()?;
        let salt = u64::from_str_radix(rest.split_once('.')?.0, 16).ok()?;
        let names = [Kind::Fresh, Kind::Copied].map(|kind| Self { number, salt, kind });
        names.into_iter().find(|name| name.file() == file)
    }

    pub fn file(self) -> String {
        let extension = if self.kind == Kind::Fresh { "fresh" } else { "copied" };
        format!("{:08}-{:016x}.{extension}", self.number, self.salt)
    }

    /// Completes a record at `offset` in the segment. From `start` on, `buffer` holds room for its head
    /// and then its literal bytes.
    pub fn finish_record(
        self,
        offset: usize,
        (buffer, start): (&mut Vec<u8>, usize),
        (id, payload): (&Id, &Packed),
        runs: Vec<SharedRun>,
    ) -> io::Result<Location> {
        let literal_len = (buffer.len() - start - HEAD_BYTES) as u32;
        if !runs.is_empty() {
            Trailer { runs, payload_checksum: xxh3_64(payload.bytes()) }.serialize(buffer)?;
        }
        let (head, body) = buffer[start..].split_at_mut(HEAD_BYTES);
        let body_len = body.len() as u32;
        let marker = self.salt as u32;
        let fields = Head { marker, id: *id, literal_len, body_len, body_checksum: xxh3_64(body) };
        let (checked, checksum) = head.split_at_mut(CHECKED_HEAD_BYTES);
        borsh::to_writer(&mut *checked, &fields)?;
        checksum.copy_from_slice(&self.head_checksum(checked, offset));
        let len = HEAD_BYTES as u32 + body_len;
        Ok(Location { segment: self.number, offset: offset as u32, len })
    }

    fn head_checksum(self, checked: &[u8], offset: usize) -> [u8; 4] {
        (xxh3_64_with_seed(checked, self.salt ^ offset as u64) as u32).to_le_bytes()
    }

    fn parse_head(self, bytes: &[u8], offset: usize) -> Option<Head> {
        let (checked, checksum) = bytes.get(..HEAD_BYTES)?.split_at(CHECKED_HEAD_BYTES);
        if !checked.starts_with(&(self.salt as u32).to_le_bytes())
            || checksum != self.head_checksum(checked, offset)
        {
            return None;
        }
        borsh::from_slice(checked).ok().filter(|head: &Head| head.literal_len <= head.body_len)
    }

    /// The payload at `location`, or nothing if it is damaged.
    pub fn read(
        self,
        files: &dyn Files,
        source: Source,
        location: Location,
    ) -> io::Result<Option<(Id, Packed)>> {
        let mut record = vec![0; location.len as usize];
        source.read(files, &self.file(), location.offset.into(), &mut record)?;
        self.unpack(files, source, location, record)
    }

    /// The same for a `record` that has been read. Only the runs that it shares come from `source`.
    pub fn unpack(
        self,
        files: &dyn Files,
        source: Source,
        location: Location,
        record: Vec<u8>,
    ) -> io::Result<Option<(Id, Packed)>> {
        let Some(head) = self.parse_head(&record, location.offset as usize) else {
            return Ok(None);
        };
        let body = Bytes::from(record).slice(HEAD_BYTES..);
        if body.len() != head.body_len as usize || xxh3_64(&body) != head.body_checksum {
            return Ok(None);
        }
        let payload = match body.split_at(head.literal_len as usize) {
            (_, []) => Some(body),
            (literals, trailer) => assemble(files, source, &self.file(), literals, trailer)?,
        };
        Ok(payload.and_then(|bytes| Some((head.id, Packed::parse(bytes).ok()?))))
    }

    /// Visits each undamaged record from `offset` on.
    pub fn scan(
        self,
        files: &dyn Files,
        mut offset: usize,
        file_len: usize,
        mut visit: impl FnMut(Id, Location),
    ) -> io::Result<()> {
        let mut reader = ReadAhead::new(files, self.file(), file_len, 1 << 20);
        // From then on, a record whose own bytes are whole may share some that are not.
        let mut has_seen_damage = false;
        while offset + HEAD_BYTES <= file_len {
            let body_start = offset + HEAD_BYTES;
            let head = self.parse_head(reader.read(offset, HEAD_BYTES)?, offset);
            let Some(head) = head.filter(|it| body_start + it.body_len as usize <= file_len) else {
                has_seen_damage = true;
                offset += 1;
                continue;
            };
            let len = HEAD_BYTES as u32 + head.body_len;
            let location = Location { segment: self.number, offset: offset as u32, len };
            let is_whole = if has_seen_damage && head.literal_len < head.body_len {
                self.read(files, Source::Disk, location)?.is_some()
            } else {
                xxh3_64(reader.read(body_start, head.body_len as usize)?) == head.body_checksum
            };
            if is_whole {
                visit(head.id, location);
            }
            has_seen_damage |= !is_whole;
            offset += len as usize;
        }
        Ok(())
    }
}

/// Puts the shared runs back between the literal bytes.
fn assemble(
    files: &dyn Files,
    source: Source,
    file: &str,
    mut literals: &[u8],
    trailer: &[u8],
) -> io::Result<Option<Bytes>> {
    let Ok(Trailer { runs, payload_checksum }) = borsh::from_slice(trailer) else {
        return Ok(None);
    };
    let len = literals.len() + runs.iter().map(|run| run.len as usize).sum::<usize>();
    if len > Packed::MAX_BYTES {
        return Ok(None);
    }
    let mut payload = Vec::with_capacity(len);
    for run in runs {
        let Some(before) = literals.split_off(..run.literals_before as usize) else {
            return Ok(None);
        };
        payload.extend_from_slice(before);
        let start = payload.len();
        payload.resize(start + run.len as usize, 0);
        source.read(files, file, run.offset.into(), &mut payload[start..])?;
    }
    payload.extend_from_slice(literals);
    Ok((xxh3_64(&payload) == payload_checksum).then(|| payload.into()))
}
