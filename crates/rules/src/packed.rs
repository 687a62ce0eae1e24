//! Tokens in a row, each in as many bytes as the largest of them needs.
//!
//! Tokens are most of a replica's disk, and few vocabularies need more than two of their four bytes.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::Token;

pub fn write(tokens: &[Token], writer: &mut impl Write) -> io::Result<()> {
    let largest = tokens.iter().fold(1, |bits, token| bits | token);
    let width = largest.ilog2() as usize / 8 + 1;
    // A byte of every token at a time, which the compiler turns into vector instructions.
    let mut bytes = Vec::with_capacity(width * tokens.len());
    for place in 0..width {
        bytes.extend(tokens.iter().map(|token| (token >> (8 * place)) as u8));
    }
    (width as u8, bytes).serialize(writer)
}

pub fn read(reader: &mut impl Read) -> io::Result<Vec<Token>> {
    let (width, bytes) = <(u8, Vec<u8>)>::deserialize_reader(reader)?;
    let mut tokens = vec![0; bytes.len() / usize::from(width)];
    for (place, bytes) in bytes.chunks(tokens.len().max(1)).enumerate() {
        for (token, &byte) in tokens.iter_mut().zip(bytes) {
            *token |= Token::from(byte) << (8 * place);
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
            wide in vec(any::<Token>(), 0..50),
            width in 1..=4_usize,
        ) {
            let tokens = Vec::from_iter(wide.iter().map(|token| token >> (32 - 8 * width)));
            let mut row = vec![];
            write(&tokens, &mut row).unwrap();
            prop_assert!(row.len() <= 5 + width * tokens.len());
            prop_assert_eq!(read(&mut &row[..]).unwrap(), tokens);
        }
    }
}
