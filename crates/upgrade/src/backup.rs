//! The file of a backup, as releases framed it before payloads left the rows.
//!
//! These types are frozen copies: they describe files that exist, and do not follow the judge's own.
//! A file is a header and then parts. Each part is its length, a protobuf message, and the hash of
//! all the messages so far.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::Path;

use bytes::Bytes;
use prost::Message;
use tollgate_judge_state::Position;
use tollgate_protocol::ClusterId;
use tollgate_wire::Row;

const MAGIC: [u8; 18] = *b"tollgate backup 1\n";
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
    file: BufReader<File>,
    hasher: blake3::Hasher,
    part: std::vec::IntoIter<PartRow>,
    has_ended: bool,
    position: Option<Position>,
}

impl BackupRows {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = BufReader::new(File::open(path)?);
        if read_array(&mut file)? != MAGIC {
            return Err(io::Error::new(ErrorKind::InvalidData, "it is not a backup of a judge"));
        }
        Ok(Self {
            cluster: ClusterId(read_array(&mut file)?),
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

    fn read_part(&mut self) -> io::Result<Part> {
        let length = u64::from_le_bytes(read_array(&mut self.file)?).min(MAX_PART_BYTES);
        let mut bytes = vec![];
        (&mut self.file).take(length).read_to_end(&mut bytes)?;
        if self.hasher.update(&bytes).finalize() != read_array::<32>(&mut self.file)? {
            return Err(damaged());
        }
        Part::decode(Bytes::from(bytes)).map_err(|_| damaged())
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
