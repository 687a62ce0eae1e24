//! Prompts and outputs in chunks that can each be checked alone.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::{LEAF_BYTES, empty, parent, root_of};
use tollgate_vm::{MAX_TOKENS, TOKEN_DEPTH};

use crate::{Root, Token};

/// Tokens in every chunk but a stream's last.
pub const CHUNK_TOKENS: u32 = 256;
const CHUNK_DEPTH: u8 = (CHUNK_TOKENS as usize * size_of::<Token>() / LEAF_BYTES).ilog2() as u8;

/// One of an answer's two sequences of tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Stream {
    /// What the user sent: the prompt's tokens, and then the steering.
    Prompt,
    /// What the server made of it.
    Output,
}

/// A run of tokens with the Merkle path that ties it to its stream's root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    /// The stream that it is part of.
    pub stream: Stream,
    /// Its first token is number `index * CHUNK_TOKENS` of the stream.
    pub index: u32,
    /// The tokens.
    pub tokens: Vec<Token>,
    /// Its siblings from the bottom up, less those that lie wholly past the stream's end. Leaving
    /// those to the checker makes most paths empty, and proves that nothing hides past the end.
    pub path: Vec<Root>,
}

impl Chunk {
    /// Cuts a whole stream into chunks.
    pub fn cut(stream: Stream, tokens: &[Token]) -> Vec<Self> {
        let mut chunks: Vec<_> = (0..)
            .zip(tokens.chunks(CHUNK_TOKENS as usize))
            .map(|(index, tokens)| Self { stream, index, tokens: tokens.to_vec(), path: vec![] })
            .collect();
        if chunks.len() < 2 {
            return chunks;
        }
        let mut level: Vec<_> = chunks.iter().map(Self::root).collect();
        for (height, depth) in (CHUNK_DEPTH..TOKEN_DEPTH).enumerate() {
            for (index, chunk) in chunks.iter_mut().enumerate() {
                chunk.path.extend(level.get((index >> height) ^ 1));
            }
            let join = |pair: &[Root]| parent(&pair[0], pair.get(1).unwrap_or(&empty(depth)));
            level = level.chunks(2).map(join).collect();
        }
        chunks
    }

    /// How many chunks a stream of `len` tokens has.
    pub fn count(len: u32) -> u32 {
        len.div_ceil(CHUNK_TOKENS)
    }

    /// Whether this is exactly chunk `index` of the stream of `len` tokens under `root`.
    pub fn opens(&self, root: Root, len: u32) -> bool {
        if len as usize > MAX_TOKENS || self.index >= Self::count(len) {
            return false;
        }
        if self.tokens.len() != (len - self.index * CHUNK_TOKENS).min(CHUNK_TOKENS) as usize {
            return false;
        }
        let (mut index, mut last) = (self.index, Self::count(len) - 1);
        let mut path = self.path.iter().copied();
        let mut node = self.root();
        for depth in CHUNK_DEPTH..TOKEN_DEPTH {
            let sibling = if index ^ 1 <= last { path.next() } else { Some(empty(depth)) };
            let Some(sibling) = sibling else { return false };
            node = if index % 2 == 0 { parent(&node, &sibling) } else { parent(&sibling, &node) };
            (index, last) = (index / 2, last / 2);
        }
        path.next().is_none() && node == root
    }

    /// Each token with its place in the stream. Only for a chunk that [`opens`](Self::opens).
    pub fn placed(&self) -> impl Iterator<Item = (u32, Token)> {
        (self.index * CHUNK_TOKENS..).zip(self.tokens.iter().copied())
    }

    fn root(&self) -> Root {
        let bytes: Vec<_> = self.tokens.iter().flat_map(|token| token.to_le_bytes()).collect();
        root_of(&bytes, CHUNK_DEPTH)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tollgate_vm::tokens_root;

    use super::*;

    proptest! {
        #[test]
        fn every_chunk_opens_and_no_altered_one_does(tokens in vec(1..u32::MAX, 1..3000)) {
            let (root, len) = (tokens_root(&tokens), tokens.len() as u32);
            for mut chunk in Chunk::cut(Stream::Prompt, &tokens) {
                prop_assert!(chunk.opens(root, len));
                let moved = Chunk { index: chunk.index ^ 1, ..chunk.clone() };
                prop_assert!(!moved.opens(root, len));
                chunk.tokens[0] ^= 1;
                prop_assert!(!chunk.opens(root, len));
            }
        }

        #[test]
        fn tokens_hidden_past_the_stated_length_are_noticed(
            tokens in vec(1..u32::MAX, 2..3000),
            cut in any::<prop::sample::Index>(),
        ) {
            let len = 1 + cut.index(tokens.len() - 1);
            let mut last = Chunk::cut(Stream::Prompt, &tokens).swap_remove((len - 1) / 256);
            last.tokens.truncate((len - 1) % 256 + 1);
            prop_assert!(!last.opens(tokens_root(&tokens), len as u32));
        }
    }
}
