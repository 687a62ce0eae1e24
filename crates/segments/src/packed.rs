//! A payload as bytes, with each token in as many bits as the largest in its chunk needs.
//!
//! The layout is the owner, the opaque bytes and the streams' lengths in Borsh, and then each stream's
//! chunks. A chunk is one byte for its width, and its tokens. Chunks are cut from the stream's start,
//! so two prompts that begin alike have chunks with equal bytes.

use std::io;
use std::ops::Range;

use bitpacking::{BitPacker, BitPacker1x, BitPacker8x};
use borsh::BorshDeserialize;
use bytes::Bytes;

/// A whole chunk is packed in eight lanes, with vector instructions if there are any. A shorter one is
/// packed in one lane, so that its unused bytes are at its end and can be left out.
const CHUNK_TOKENS: usize = BitPacker8x::BLOCK_LEN;
const BLOCK_TOKENS: usize = BitPacker1x::BLOCK_LEN;
const MAX_STREAMS: usize = 16;

/// The buyer. Only payloads of one owner share chunks.
pub type Owner = [u8; 32];

/// A payload in the form in which it is stored. It is always well formed, and cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packed(Bytes);

/// A payload's parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unpacked {
    /// The buyer.
    pub owner: Owner,
    /// Whatever else the caller keeps with the tokens.
    pub opaque: Vec<u8>,
    /// Sequences of tokens, such as a prompt and an output.
    pub streams: Vec<Vec<u32>>,
}

#[derive(BorshDeserialize)]
struct Preamble {
    owner: Owner,
    opaque: Vec<u8>,
    lengths: Vec<u32>,
}

struct Chunk {
    tokens: usize,
    /// Where its width and tokens are in the payload.
    bytes: Range<usize>,
}

impl Packed {
    /// The longest payload that can be parsed or stored.
    pub const MAX_BYTES: usize = 32 << 20;

    /// Packs a payload.
    ///
    /// # Panics
    /// If there are more than 16 streams.
    pub fn new(owner: &Owner, opaque: &[u8], streams: &[&[u32]]) -> Self {
        assert!(streams.len() <= MAX_STREAMS);
        let lengths = Vec::from_iter(streams.iter().map(|stream| stream.len() as u32));
        let chunks = || streams.iter().flat_map(|stream| stream.chunks(CHUNK_TOKENS));
        let chunk_bytes: usize = chunks().map(|it| chunk_len(it.len(), width_of(it))).sum();
        let preamble_bytes = owner.len() + 4 + opaque.len() + 4 + size_of_val(&lengths[..]);
        let mut bytes = Vec::with_capacity(preamble_bytes + chunk_bytes);
        borsh::to_writer(&mut bytes, &(owner, opaque, lengths)).expect("a vector takes any write");
        chunks().for_each(|chunk| pack_chunk(chunk, &mut bytes));
        Self(bytes.into())
    }

    /// Accepts what [`bytes`](Self::bytes) gave. It unpacks no token.
    pub fn parse(bytes: Bytes) -> io::Result<Self> {
        if bytes.len() > Self::MAX_BYTES || walk(&bytes, drop).is_none() {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a payload is malformed"));
        }
        Ok(Self(bytes))
    }

    /// Its encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// How many tokens it has in all. A byte can hold eight, so check this before unpacking a stranger's.
    pub fn token_count(&self) -> usize {
        let mut count = 0;
        walk(&self.0, |chunk| count += chunk.tokens);
        count
    }

    /// Its parts.
    pub fn unpack(&self) -> Unpacked {
        let mut rest = &self.0[..];
        let Preamble { owner, opaque, lengths } =
            Preamble::deserialize(&mut rest).expect("it was checked when it was made");
        let mut streams = Vec::from_iter(lengths.iter().map(|&len| vec![0; len as usize]));
        for tokens in streams.iter_mut().flat_map(|stream| stream.chunks_mut(CHUNK_TOKENS)) {
            let chunk;
            (chunk, rest) = rest.split_at(chunk_len(tokens.len(), rest[0]));
            unpack_chunk(chunk, tokens);
        }
        Unpacked { owner, opaque, streams }
    }

    /// Where in its [`bytes`](Self::bytes) the first stream begins.
    pub fn tokens_start(&self) -> usize {
        let mut rest = &self.0[..];
        Preamble::deserialize(&mut rest).expect("it was checked when it was made");
        self.0.len() - rest.len()
    }

    /// Its buyer.
    pub fn owner(&self) -> &Owner {
        self.0.first_chunk().expect("it was checked when it was made")
    }

    /// Where its whole chunks are. A stream's shorter last chunk is seldom repeated.
    pub(crate) fn whole_chunks(&self) -> Vec<Range<usize>> {
        let mut whole = vec![];
        walk(&self.0, |chunk| whole.extend((chunk.tokens == CHUNK_TOKENS).then_some(chunk.bytes)));
        whole
    }
}

/// Visits each chunk. Returns nothing if the payload is malformed.
fn walk(bytes: &[u8], mut visit: impl FnMut(Chunk)) -> Option<Preamble> {
    let mut rest = bytes;
    let preamble =
        Preamble::deserialize(&mut rest).ok().filter(|it| it.lengths.len() <= MAX_STREAMS)?;
    let mut start = bytes.len() - rest.len();
    for &len in &preamble.lengths {
        for first in (0..len as usize).step_by(CHUNK_TOKENS) {
            let tokens = CHUNK_TOKENS.min(len as usize - first);
            let width = *bytes.get(start).filter(|width| (1..=32).contains(*width))?;
            let end = start + chunk_len(tokens, width);
            visit(Chunk { tokens, bytes: start..end });
            start = end;
        }
    }
    (start == bytes.len()).then_some(preamble)
}

fn width_of(tokens: &[u32]) -> u8 {
    tokens.iter().fold(1, |bits, token| bits | token).ilog2() as u8 + 1
}

fn chunk_len(tokens: usize, width: u8) -> usize {
    1 + (tokens * usize::from(width)).div_ceil(8)
}

fn pack_chunk(tokens: &[u32], bytes: &mut Vec<u8>) {
    let width = width_of(tokens);
    if tokens.len() == CHUNK_TOKENS {
        let start = bytes.len();
        bytes.resize(start + chunk_len(CHUNK_TOKENS, width), width);
        BitPacker8x::new().compress(tokens, &mut bytes[start + 1..], width);
        return;
    }
    let mut padded = [0; CHUNK_TOKENS];
    padded[..tokens.len()].copy_from_slice(tokens);
    let mut packed = [width; 1 + 4 * CHUNK_TOKENS];
    let mut end = 1;
    for block in padded[..tokens.len().next_multiple_of(BLOCK_TOKENS)].chunks(BLOCK_TOKENS) {
        end += BitPacker1x.compress(block, &mut packed[end..], width);
    }
    bytes.extend_from_slice(&packed[..chunk_len(tokens.len(), width)]);
}

fn unpack_chunk(chunk: &[u8], tokens: &mut [u32]) {
    if tokens.len() == CHUNK_TOKENS {
        BitPacker8x::new().decompress(&chunk[1..], tokens, chunk[0]);
        return;
    }
    let mut padded = [0; 1 + 4 * CHUNK_TOKENS];
    padded[..chunk.len()].copy_from_slice(chunk);
    let mut block = [0; BLOCK_TOKENS];
    let mut start = 1;
    for tokens in tokens.chunks_mut(BLOCK_TOKENS) {
        start += BitPacker1x.decompress(&padded[start..], &mut block, chunk[0]);
        tokens.copy_from_slice(&block[..tokens.len()]);
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    /// Replicas exchange and keep these bytes, so they must not depend on the processor or the library's version.
    #[test]
    fn the_encoding_is_fixed() {
        let prompt = Vec::from_iter((0..300).map(|place| place * 433));
        let packed = Packed::new(&[7; 32], b"task", &[&prompt]);
        assert_eq!(xxhash_rust::xxh3::xxh3_64(packed.bytes()), 16352229483037569889);
    }

    proptest! {
        #[test]
        fn tokens_come_back_from_no_more_bits_than_they_need(
            wide in vec(vec(any::<u32>(), 0..600), 0..3),
            width in 1..=32_usize,
        ) {
            let narrow = |stream: &Vec<u32>| stream.iter().map(|it| it >> (32 - width)).collect();
            let streams: Vec<Vec<u32>> = wide.iter().map(narrow).collect();
            let slices = Vec::from_iter(streams.iter().map(Vec::as_slice));
            let bytes = Packed::new(&[7; 32], b"task", &slices).bytes().clone();
            let count = slices.concat().len();
            prop_assert!(bytes.len() <= 60 + width * count / 8);
            prop_assert!(Packed::parse(bytes.slice(..bytes.len() - 1)).is_err());
            prop_assert!(Packed::parse([&bytes[..], &[1]].concat().into()).is_err());
            let parsed = Packed::parse(bytes).unwrap();
            prop_assert_eq!(parsed.token_count(), count);
            let parts = Unpacked { owner: [7; 32], opaque: b"task".into(), streams };
            prop_assert_eq!(parsed.unpack(), parts);
        }
    }
}
