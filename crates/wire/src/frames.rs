//! Frames on a stream of bytes: a kind in one byte, the body's length in four, and the body.
//!
//! The codec knows no socket and no meaning of a kind. Parties' lines and the links between replicas
//! each number their own kinds.

use std::io;

use bytes::Bytes;
use tokio::io::{AsyncBufRead, AsyncBufReadExt};

/// The bytes before a frame's body.
pub const HEADER_BYTES: usize = 5;

/// A header alone reserves no more than this, so a false length costs its reader little.
const FIRST_RESERVE_BYTES: usize = 32 << 10;

/// One whole frame. Its body has a buffer of its own, so keeping it keeps no other frame in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// What the body means.
    pub kind: u8,
    /// All that follows the header.
    pub body: Bytes,
}

/// A header has announced a body that is longer than its reader allows. The stream cannot be read on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a frame has {length} bytes, and the limit is {limit}")]
pub struct TooLong {
    length: usize,
    limit: usize,
}

/// The header of a frame whose body has `length` bytes, which must be under 4 GiB.
pub fn header(kind: u8, length: usize) -> [u8; HEADER_BYTES] {
    let [a, b, c, d] = u32::try_from(length).expect("no frame has 4 GiB").to_le_bytes();
    [kind, a, b, c, d]
}

/// Appends a frame to `out`. Its body is whatever `write_body` appends.
pub fn put(out: &mut Vec<u8>, kind: u8, write_body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    write_body(out);
    let length = out.len() - start - HEADER_BYTES;
    out[start..][..HEADER_BYTES].copy_from_slice(&header(kind, length));
}

/// Puts frames together from pieces of any size. Between frames it holds no memory.
#[derive(Debug)]
pub struct Decoder {
    max_body_bytes: usize,
    header: arrayvec::ArrayVec<u8, HEADER_BYTES>,
    body: Vec<u8>,
}

impl Decoder {
    /// For a stream whose bodies have at most `max_body_bytes`.
    pub fn new(max_body_bytes: usize) -> Self {
        Self { max_body_bytes, header: <_>::default(), body: vec![] }
    }

    /// Takes bytes from the front of `input` until a frame is whole. None once `input` is used up.
    pub fn decode(&mut self, input: &mut &[u8]) -> Result<Option<Frame>, TooLong> {
        self.header.extend(take(input, self.header.remaining_capacity()).iter().copied());
        let [kind, a, b, c, d] = self.header[..] else { return Ok(None) };
        let length = u32::from_le_bytes([a, b, c, d]) as usize;
        if length > self.max_body_bytes {
            return Err(TooLong { length, limit: self.max_body_bytes });
        }
        let piece = take(input, length - self.body.len());
        let needed = self.body.len() + piece.len();
        if needed > self.body.capacity() {
            let capacity = (4 * needed).max(FIRST_RESERVE_BYTES).min(length);
            self.body.reserve_exact(capacity - self.body.len());
        }
        self.body.extend_from_slice(piece);
        if needed < length {
            return Ok(None);
        }
        self.header.clear();
        Ok(Some(Frame { kind, body: std::mem::take(&mut self.body).into() }))
    }

    /// The next frame from `reader`. Nothing is lost if the future is dropped.
    pub async fn read(&mut self, reader: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Frame> {
        loop {
            let mut input = reader.fill_buf().await?;
            let available = input.len();
            if available == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            let frame = self.decode(&mut input);
            let taken = available - input.len();
            reader.consume(taken);
            if let Some(frame) =
                frame.map_err(|why| io::Error::new(io::ErrorKind::InvalidData, why))?
            {
                return Ok(frame);
            }
        }
    }

    /// The memory that an unfinished frame holds.
    pub fn held_bytes(&self) -> usize {
        self.body.capacity()
    }
}

/// Splits at most `count` bytes off the front of `input`.
fn take<'a>(input: &mut &'a [u8], count: usize) -> &'a [u8] {
    let (front, rest) = input.split_at(count.min(input.len()));
    *input = rest;
    front
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn frames_arrive_whole_however_the_stream_is_cut(
            sent in vec((any::<u8>(), vec(any::<u8>(), 0..40)), 0..8),
            piece_bytes in 1..64usize,
        ) {
            let mut stream = vec![];
            sent.iter().for_each(|(kind, body)| put(&mut stream, *kind, |out| out.extend(body)));
            let mut decoder = Decoder::new(40);
            let mut received = vec![];
            for mut piece in stream.chunks(piece_bytes) {
                while let Some(frame) = decoder.decode(&mut piece).unwrap() {
                    received.push((frame.kind, frame.body.to_vec()));
                }
            }
            prop_assert_eq!(received, sent);
            prop_assert_eq!(decoder.held_bytes(), 0);
        }
    }

    #[test]
    fn a_false_length_is_refused_or_reserves_little() {
        let too_long = Decoder::new(100).decode(&mut &header(1, 101)[..]);
        assert_eq!(too_long, Err(TooLong { length: 101, limit: 100 }));

        let mut decoder = Decoder::new(1 << 30);
        let start = [&header(1, 1 << 30)[..], &[7]].concat();
        assert_eq!(decoder.decode(&mut &start[..]), Ok(None));
        assert_eq!(decoder.held_bytes(), FIRST_RESERVE_BYTES);
    }

    #[tokio::test]
    async fn a_stream_that_ends_within_a_frame_is_an_error() {
        let stream = [&header(1, 0)[..], &header(2, 3), &[0; 2]].concat();
        let mut reader = &stream[..];
        let mut decoder = Decoder::new(100);
        assert_eq!(decoder.read(&mut reader).await.unwrap(), Frame { kind: 1, body: Bytes::new() });
        let cut_short = decoder.read(&mut reader).await.unwrap_err();
        assert_eq!(cut_short.kind(), io::ErrorKind::UnexpectedEof);
    }
}
