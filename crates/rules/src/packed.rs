//! The row with an answer's tokens, each in as many bytes as the largest in its chunk needs.
//!
//! Tokens are most of a replica's disk, and few vocabularies need more than two of their four bytes.
//! A chunk is packed when its piece arrives, so the last piece has only to put them end to end.

use borsh::BorshDeserialize;
use bytes::Bytes;
use tollgate_meter::{Unit, charge};
use tollgate_protocol::{CHUNK_TOKENS, Claim, Task, Token, encode};

use crate::answer::Tokens;

pub fn chunk(tokens: &[Token]) -> Vec<u8> {
    charge(Unit::CodedByte, size_of_val(tokens));
    let largest = tokens.iter().fold(1, |bits, token| bits | token);
    let width = largest.ilog2() as usize / 8 + 1;
    let mut bytes = Vec::with_capacity(1 + width * tokens.len());
    bytes.push(width as u8);
    // A byte of every token at a time, which the compiler turns into vector instructions.
    for place in 0..width {
        bytes.extend(tokens.iter().map(|token| (token >> (8 * place)) as u8));
    }
    bytes
}

/// `chunks` are all those of the prompt and then of the output, in order.
pub fn row(claim: &Claim, chunks: impl Iterator<Item = Vec<u8>>) -> Bytes {
    let head = encode(&(&claim.order.body.task, claim.output_len));
    Vec::from_iter([head].into_iter().chain(chunks)).concat().into()
}

/// Unpacks no token.
pub fn task(mut row: &[u8]) -> Task {
    Task::deserialize(&mut row).expect("a row holds what the rules wrote to it")
}

pub fn read(mut row: &[u8]) -> Tokens {
    let (task, output_len) =
        <(Task, u32)>::deserialize(&mut row).expect("a row holds what the rules wrote to it");
    let [prompt, output] = [task.input_len(), output_len].map(|len| stream(&mut row, len));
    Tokens { task, prompt, output }
}

fn stream(row: &mut &[u8], len: u32) -> Vec<Token> {
    let mut tokens = vec![0; len as usize];
    for chunk in tokens.chunks_mut(CHUNK_TOKENS as usize) {
        let (bytes, rest) = row[1..].split_at(usize::from(row[0]) * chunk.len());
        for (place, bytes) in bytes.chunks(chunk.len()).enumerate() {
            for (token, &byte) in chunk.iter_mut().zip(bytes) {
                *token |= Token::from(byte) << (8 * place);
            }
        }
        *row = rest;
    }
    tokens
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn tokens_come_back_from_no_more_bytes_than_they_need(
            wide in vec(any::<Token>(), 0..600),
            width in 1..=4_usize,
        ) {
            let tokens = Vec::from_iter(wide.iter().map(|token| token >> (32 - 8 * width)));
            let row = Vec::from_iter(tokens.chunks(CHUNK_TOKENS as usize).flat_map(chunk));
            prop_assert!(row.len() <= 3 + width * tokens.len());
            prop_assert_eq!(stream(&mut &row[..], tokens.len() as u32), tokens);
        }
    }
}
