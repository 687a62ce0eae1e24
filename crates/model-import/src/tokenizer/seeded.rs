//! The tokenizer of the seeded models, which learnt no language: a token for each byte.

use tollgate_model::{Shape, seeded_spelling};
use tollgate_vm::Token;

use super::digest::Digest;
use super::{Encoder, Template, Tokenizer};

const END: Token = 256;
const TEMPLATE: &str = "{% for message in messages %}{{ message.role }}: {{ message.content }}\n{% endfor %}assistant:";

impl Tokenizer {
    /// Text encodes to bytes alone, but such a model may answer with any id.
    pub(crate) fn seeded(shape: &Shape) -> Self {
        let vocabulary = shape.vocabulary as u32;
        assert!(vocabulary > END, "a seeded model needs a token for each byte and one to stop");
        let pieces: Vec<_> = (0..vocabulary).map(seeded_spelling).collect();
        Self {
            digest: Digest::of("bytes").texts(&pieces).numbers(&[END]).text(TEMPLATE).finish(),
            encoder: Encoder::Bytes,
            pieces,
            context: shape.context as u32,
            start: None,
            starts_chats: true,
            stop: vec![END],
            turn_ends: Vec::new(),
            template: Template::trusted(TEMPLATE),
            tool_template: None,
            tool_support: Default::default(),
            dividers: Default::default(),
        }
    }
}
