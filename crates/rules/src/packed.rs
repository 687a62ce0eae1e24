//! Tokens in a row, each in as many bytes as the largest of them needs.
//!
//! Tokens are most of a replica's disk, and few vocabularies need more than two of their four bytes.

use std::array;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::Token;

/// How many bytes [`write`] makes of `tokens`.
pub fn len(tokens: &[Token]) -> usize {
    size_of::<u8>() + size_of::<u32>() + width(tokens) * tokens.len()
}

pub fn write(tokens: &[Token], writer: &mut impl Write) -> io::Result<()> {
    let (width, (blocks, rest)) = (width(tokens), tokens.as_chunks::<64>());
    (width as u8, (width * tokens.len()) as u32).serialize(writer)?;
    // A byte of every token at a time, which the compiler turns into vector instructions.
    for place in 0..width {
        let byte = |token: Token| (token >> (8 * place)) as u8;
        for block in blocks {
            writer.write_all(&array::from_fn::<_, 64, _>(|at| byte(block[at])))?;
        }
        rest.iter().try_for_each(|&token| writer.write_all(&[byte(token)]))?;
    }
    Ok(())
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

fn width(tokens: &[Token]) -> usize {
    tokens.iter().fold(1, |bits, token| bits | token).ilog2() as usize / 8 + 1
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
            let mut row = vec![];
            write(&tokens, &mut row).unwrap();
            prop_assert!(row.len() <= 5 + width * tokens.len());
            prop_assert_eq!(row.len(), len(&tokens));
            prop_assert_eq!(read(&mut &row[..]).unwrap(), tokens);
        }
    }
}
