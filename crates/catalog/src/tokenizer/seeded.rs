//! The tokenizer of the seeded models, which learnt no language: a token for each byte.

use tollgate_model::Shape;
use tollgate_vm::Token;

use super::chat::ChatTemplate;
use super::{Encoder, Tokenizer};

const END: Token = 256;
const TEMPLATE: &str = "{% for message in messages %}{{ message.role }}: {{ message.content }}\n{% endfor %}assistant:";

impl Tokenizer {
    /// Text encodes to bytes alone, but such a model may answer with any id.
    pub(crate) fn seeded(shape: &Shape) -> Self {
        let vocabulary = shape.vocabulary as u32;
        assert!(vocabulary > END, "a seeded model needs a token for each byte and one to stop");
        Self {
            encoder: Encoder::Bytes,
            pieces: (0..vocabulary).map(piece).collect(),
            context: shape.context as u32,
            start: None,
            stop: vec![END],
            turn_ends: Vec::new(),
            template: ChatTemplate::new(TEMPLATE, "", ""),
        }
    }
}

fn piece(token: Token) -> Box<[u8]> {
    match token {
        ..END => [token as u8].into(),
        END => [].into(),
        _ => word(token - END).into(),
    }
}

/// A pronounceable word for each number, so that a person can see when two answers differ.
fn word(mut number: u32) -> Vec<u8> {
    const CONSONANTS: &[u8; 16] = b"bdfghjklmnprstvz";
    const VOWELS: &[u8; 4] = b"aeio";
    let mut word = vec![b' '];
    while number > 0 {
        word.extend([CONSONANTS[number as usize % 16], VOWELS[number as usize / 16 % 4]]);
        number /= 64;
    }
    word
}
