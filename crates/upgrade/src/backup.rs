//! The file of a backup, as earlier releases framed it.
//!
//! These types are frozen copies: they describe files that exist, and do not follow the judge's own.
//! A file is a header and then frames. Each frame is its length, a message, and the hash of all the
//! messages so far. The rows come first, in protobuf. In version 2 the payloads follow, in Borsh, and an
//! empty frame ends the file.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::Path;

use bytes::Bytes;
use itertools::Itertools;
use prost::Message;
use tollgate_judge_state::Position;
use tollgate_protocol::ClusterId;
use tollgate_segments::{Id, Packed};
use tollgate_wire::Row;

const MAGIC_1: [u8; 18] = *b"tollgate backup 1\n";
const MAGIC_2: [u8; 18] = *b"tollgate backup 2\n";
/// Above any part that a release wrote, so a damaged length cannot exhaust memory.
const MAX_PART_BYTES: u64 = 256 << 20;

#[derive(Message)]
struct Part {
    #[prost(message, repeated, tag = "1")]
    rows: Vec<PartRow>,
    /// Only the last part has this.
    #[prost(message, optional, tag = "2")]
    end: Option<End>,
}

#[derive(Message)]
struct PartRow {
    #[prost(uint32, tag = "1")]
    table: u32,
    #[prost(bytes = "bytes", tag = "2")]
    key: Bytes,
    #[prost(bytes = "bytes", tag = "3")]
    value: Bytes,
}

#[derive(Message)]
struct End {
    #[prost(message, optional, tag = "2")]
    position: Option<EndPosition>,
}

#[derive(Message)]
struct EndPosition {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "2")]
    index: u64,
}

/// A backup's rows, in order of table and key. No row comes before its checksum has been verified.
pub struct BackupRows {
    pub cluster: ClusterId,
    has_payloads: bool,
    file: BufReader<File>,
    hasher: blake3::Hasher,
    part: std::vec::IntoIter<PartRow>,
    has_ended: bool,
    position: Option<Position>,
}

impl BackupRows {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = BufReader::new(File::open(path)?);
        let has_payloads = match read_array(&mut file)? {
            MAGIC_1 => false,
            MAGIC_2 => true,
            _ => {
                return Err(io::Error::new(
                    ErrorKind::InvalidData,
                    "it is not a backup of a judge",
                ));
            }
        };
        Ok(Self {
            cluster: ClusterId(read_array(&mut file)?),
            has_payloads,
            file,
            hasher: blake3::Hasher::new(),
            part: Vec::new().into_iter(),
            has_ended: false,
            position: None,
        })
    }

    /// The last entry that the rows reflect. It is at the end of the file.
    pub fn into_position(mut self) -> io::Result<Position> {
        while self.next_row()?.is_some() {}
        self.position.ok_or_else(damaged)
    }

    /// The payloads that follow the rows, in order of their answers' numbers.
    pub fn into_payloads(
        mut self,
    ) -> io::Result<impl Iterator<Item = io::Result<(u64, Id, Packed)>>> {
        while self.has_payloads && self.next_row()?.is_some() {}
        let frames = std::iter::from_fn(move || self.has_payloads.then(|| self.read_payloads()));
        Ok(frames.flatten_ok())
    }

    fn read_payloads(&mut self) -> io::Result<Vec<(u64, Id, Packed)>> {
        self.has_payloads = false;
        let frame = self.read_frame()?;
        if frame.is_empty() {
            return Ok(vec![]);
        }
        let fields: Vec<(u64, Id, Vec<u8>)> = borsh::from_slice(&frame).map_err(|_| damaged())?;
        self.has_payloads = true;
        let parse = |(answer, id, bytes)| Ok((answer, id, Packed::parse(Bytes::from(bytes))?));
        fields.into_iter().map(parse).collect()
    }

    fn read_part(&mut self) -> io::Result<Part> {
        Part::decode(self.read_frame()?).map_err(|_| damaged())
    }

    fn read_frame(&mut self) -> io::Result<Bytes> {
        let length = u64::from_le_bytes(read_array(&mut self.file)?).min(MAX_PART_BYTES);
        let mut bytes = vec![];
        (&mut self.file).take(length).read_to_end(&mut bytes)?;
        if self.hasher.update(&bytes).finalize() != read_array::<32>(&mut self.file)? {
            return Err(damaged());
        }
        Ok(bytes.into())
    }

    fn next_row(&mut self) -> io::Result<Option<Row>> {
        loop {
            if let Some(PartRow { table, key, value }) = self.part.next() {
                let table = table.try_into().map_err(|_| damaged())?;
                return Ok(Some(Row { table, key, value }));
            }
            if self.has_ended {
                return Ok(None);
            }
            let part = self.read_part().inspect_err(|_| self.has_ended = true)?;
            self.has_ended = part.end.is_some();
            let position = part.end.and_then(|end| end.position);
            self.position = position.map(|EndPosition { term, index }| Position { term, index });
            self.part = part.rows.into_iter();
        }
    }
}

impl Iterator for BackupRows {
    type Item = io::Result<Row>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_row().transpose()
    }
}

fn read_array<const N: usize>(file: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    match file.read_exact(&mut bytes) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(damaged()),
        result => result.map(|()| bytes),
    }
}

/// The error for a backup that is not as it was written.
pub fn damaged() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it is damaged or cut short")
}
