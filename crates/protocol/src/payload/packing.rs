//! Tokens in as few bytes as they need, since few vocabularies need all four.
//!
//! A sequence is its length, and then chunks of 256 tokens. A chunk is the width in bytes of its largest
//! token, then the lowest byte of every token, then the next byte of every token, and so on.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_vm::MAX_TOKENS;

use crate::Token;

const CHUNK: usize = 256;

fn width_of(chunk: &[Token]) -> u8 {
    chunk.iter().fold(1, |bits, token| bits | token).ilog2() as u8 / 8 + 1
}

/// A prompt and its output, as they end a [`Payload`](crate::Payload)'s encoding.
pub fn pack_tokens(prompt: &[Token], output: &[Token]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(size_of_val(prompt) + size_of_val(output));
    let written = write(prompt, &mut bytes).and_then(|()| write(output, &mut bytes));
    written.expect("a vector takes any write");
    bytes
}

/// Undoes [`pack_tokens`].
pub fn unpack_tokens(mut bytes: &[u8]) -> Option<[Vec<Token>; 2]> {
    Some([read(&mut bytes).ok()?, read(&mut bytes).ok()?]).filter(|_| bytes.is_empty())
}

pub fn write(tokens: &[Token], writer: &mut impl io::Write) -> io::Result<()> {
    (tokens.len() as u32).serialize(writer)?;
    let mut bytes = [0; CHUNK];
    for chunk in tokens.chunks(CHUNK) {
        let width = width_of(chunk);
        width.serialize(writer)?;
        // A byte of every token at a time, which the compiler turns into vector instructions.
        for place in 0..width {
            for (byte, token) in bytes.iter_mut().zip(chunk) {
                *byte = (token >> (8 * place)) as u8;
            }
            writer.write_all(&bytes[..chunk.len()])?;
        }
    }
    Ok(())
}

pub fn read(reader: &mut impl io::Read) -> io::Result<Vec<Token>> {
    let invalid = |why| Err(io::Error::new(io::ErrorKind::InvalidData, why));
    let len = u32::deserialize_reader(reader)? as usize;
    if len > MAX_TOKENS {
        return invalid("a prompt or an output has over 131,072 tokens");
    }
    let mut tokens = Vec::with_capacity(len);
    let mut bytes = [0; CHUNK];
    for start in (0..len).step_by(CHUNK) {
        tokens.resize(len.min(start + CHUNK), 0);
        let chunk = &mut tokens[start..];
        let width = u8::deserialize_reader(reader)?;
        for place in 0..width.min(size_of::<Token>() as u8) {
            reader.read_exact(&mut bytes[..chunk.len()])?;
            for (token, &byte) in chunk.iter_mut().zip(&bytes) {
                *token |= Token::from(byte) << (8 * place);
            }
        }
        if width != width_of(chunk) {
            return invalid("a chunk's width is not that of its largest token");
        }
    }
    Ok(tokens)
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
            let mut bytes = Vec::new();
            write(&tokens, &mut bytes).unwrap();
            prop_assert!(bytes.len() <= 4 + 3 + width * tokens.len());
            prop_assert_eq!(read(&mut &bytes[..]).unwrap(), tokens);
        }
    }

    #[test]
    fn a_sequence_has_one_encoding_and_a_length_past_the_limit_is_refused() {
        assert_eq!(read(&mut &[1, 0, 0, 0, 1, 7][..]).unwrap(), [7]);
        for width in [0, 2, 5] {
            assert!(read(&mut &[1, 0, 0, 0, width, 7, 0, 0, 0, 0][..]).is_err());
        }
        assert_eq!(read(&mut &[255; 4][..]).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}
