//! The layout of a backup.
//!
//! After the header come *frames*. A frame is a length, that many bytes, and the hash of all frames so
//! far, so nothing is used before it has been checked. The first frames are the parts of a snapshot. The
//! rest each hold some payloads in Borsh, in order of their answers. An empty frame ends the file.

use std::io::{self, Read, Write};

use bytes::Bytes;
use prost::Message;
use tollgate_protocol::{ClusterId, encode};
use tollgate_segments::{Id, Packed};

use crate::Position;
use crate::host::os::MAX_MESSAGE_BYTES;
use crate::proto::SnapshotPart;

pub const MAGIC: &[u8; 18] = b"tollgate backup 2\n";
/// Such a backup has its tokens in its rows, and ends with the snapshot.
const FIRST_MAGIC: &[u8; 18] = b"tollgate backup 1\n";
/// How a backup of any release begins.
pub const ANY_MAGIC: &[u8] = b"tollgate backup ";
/// The header is the magic and the cluster's id.
pub const HEADER_BYTES: usize = MAGIC.len() + size_of::<ClusterId>();

/// An answer's number, with its payload's id and content.
pub type AnswerPayload = (u64, Id, Packed);

pub struct BackupWriter<W> {
    file: W,
    hasher: blake3::Hasher,
}

impl<W: Write> BackupWriter<W> {
    pub fn new(mut file: W, cluster: ClusterId) -> io::Result<Self> {
        file.write_all(MAGIC)?;
        file.write_all(&encode(&cluster))?;
        Ok(Self { file, hasher: blake3::Hasher::new() })
    }

    pub fn write_part(&mut self, part: &SnapshotPart) -> io::Result<()> {
        self.write_frame(&part.encode_to_vec())
    }

    pub fn write_payloads(&mut self, payloads: &[AnswerPayload]) -> io::Result<()> {
        let fields = payloads.iter().map(|(answer, id, packed)| (answer, id, &packed.bytes()[..]));
        self.write_frame(&encode(&Vec::from_iter(fields)))
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.write_frame(&[])?;
        self.file.flush()
    }

    fn write_frame(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all(&(bytes.len() as u64).to_le_bytes())?;
        self.file.write_all(bytes)?;
        self.file.write_all(self.hasher.update(bytes).finalize().as_bytes())
    }
}

pub struct BackupReader<R> {
    pub cluster: ClusterId,
    pub has_payloads: bool,
    file: R,
    hasher: blake3::Hasher,
}

impl<R: Read> BackupReader<R> {
    pub fn new(mut file: R) -> io::Result<Self> {
        let has_payloads = match &take(&mut file)? {
            MAGIC => true,
            FIRST_MAGIC => false,
            _ => {
                let why = "it is not a backup, or is one from another release";
                return Err(io::Error::new(io::ErrorKind::InvalidData, why));
            }
        };
        let cluster = ClusterId(take(&mut file)?);
        Ok(Self { cluster, has_payloads, file, hasher: blake3::Hasher::new() })
    }

    pub fn read_part(&mut self) -> io::Result<SnapshotPart> {
        SnapshotPart::decode(self.read_frame()?).map_err(|_| damaged())
    }

    /// The next payloads, once the snapshot has been read. None at the end of the file.
    pub fn read_payloads(&mut self) -> io::Result<Option<Vec<AnswerPayload>>> {
        let frame = self.read_frame()?;
        if frame.is_empty() {
            return Ok(None);
        }
        let fields: Vec<(u64, Id, Vec<u8>)> = borsh::from_slice(&frame).map_err(|_| damaged())?;
        let parse = |(answer, id, bytes)| Ok((answer, id, Packed::parse(Bytes::from(bytes))?));
        fields.into_iter().map(parse).collect::<io::Result<_>>().map(Some)
    }

    fn read_frame(&mut self) -> io::Result<Bytes> {
        let length = usize::try_from(u64::from_le_bytes(take(&mut self.file)?)).ok();
        let mut bytes = vec![0; length.filter(|&it| it <= MAX_MESSAGE_BYTES).ok_or_else(damaged)?];
        fill(&mut self.file, &mut bytes)?;
        if self.hasher.update(&bytes).finalize() != take::<32>(&mut self.file)? {
            return Err(damaged());
        }
        Ok(bytes.into())
    }
}

/// The snapshot's entry, if `part` is its last.
pub fn end(part: &SnapshotPart) -> Option<Position> {
    part.end?.position.map(|at| Position { term: at.term, index: at.index })
}

fn take<const N: usize>(file: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    fill(file, &mut bytes).map(|()| bytes)
}

fn fill(file: &mut impl Read, bytes: &mut [u8]) -> io::Result<()> {
    let is_short = |error: &io::Error| error.kind() == io::ErrorKind::UnexpectedEof;
    file.read_exact(bytes).map_err(|error| if is_short(&error) { damaged() } else { error })
}

pub fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged or cut short; use another backup")
}
