//! The lists that say what a model's tokens are.

use std::collections::HashMap;

use tollgate_vm::Token;

use super::digest::Digest;
use super::merge::Merge;
use super::scheme::Algorithm;
use crate::gguf::{Element, Gguf};
use crate::refusal::Refusal;

/// Control tokens that end a turn. Files often name only the one that ends a document, and often
/// fail to mark the others as control tokens.
pub(super) const TURN_ENDS: [&str; 6] =
    ["<|im_end|>", "<|eot_id|>", "<|eom_id|>", "<|end_of_text|>", "<|endoftext|>", "<end_of_turn>"];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// Made by merging.
    Normal,
    /// Found in the text as it is written, and decoded to nothing.
    Control,
    /// Found in the text as it is written, and decoded so.
    Literal,
    /// One byte of a character that SentencePiece has no token for.
    Byte,
}

pub(super) struct Vocabulary {
    pub texts: Vec<String>,
    pub kinds: Vec<Kind>,
    /// For SentencePiece in GGUF: the bits of a float for each token. The highest is merged first.
    pub scores: Vec<u32>,
    /// Where there are no scores: two tokens with a space between them. The first is merged first.
    pub merges: Vec<String>,
}

impl Vocabulary {
    pub fn read(gguf: &Gguf, algorithm: Algorithm) -> Result<Self, Refusal> {
        let missing = |name| Refusal::Damaged(format!("tokenizer.ggml.{name} is missing"));
        let texts = gguf.texts("tokenizer.ggml.tokens")?.ok_or_else(|| missing("tokens"))?;
        let types = gguf.words("tokenizer.ggml.token_type", Element::I32)?;
        let types = types.ok_or_else(|| missing("token_type"))?;
        let scores = gguf.words("tokenizer.ggml.scores", Element::F32)?;
        let merges = gguf.texts("tokenizer.ggml.merges")?;
        if types.len() != texts.len() || scores.as_ref().is_some_and(|it| it.len() != texts.len()) {
            return Err(damaged("its lists differ in length"));
        }
        let (scores, merges) = match algorithm {
            Algorithm::SentencePiece { .. } => (scores.ok_or_else(|| missing("scores"))?, vec![]),
            Algorithm::BytePairs(_) => (vec![], merges.ok_or_else(|| missing("merges"))?),
        };
        let kind = |(text, type_id): (&String, u32)| match type_id {
            _ if TURN_ENDS.contains(&text.as_str()) => Ok(Kind::Control),
            // Undefined, normal and unused.
            0 | 1 | 5 => Ok(Kind::Normal),
            // Unknown and user-defined.
            2 | 4 => Ok(Kind::Literal),
            3 => Ok(Kind::Control),
            6 => Ok(Kind::Byte),
            _ => Err(damaged(format!("a token has the type {type_id}"))),
        };
        let kinds = texts.iter().zip(types).map(kind).collect::<Result<_, _>>()?;
        Ok(Self { texts, kinds, scores, merges })
    }

    /// Of all its lists, and of the rules by which they are used.
    pub fn digest(&self, algorithm: Algorithm) -> Digest {
        let Self { texts, kinds, scores, merges } = self;
        let digest = match algorithm {
            Algorithm::SentencePiece { prefix } => {
                Digest::of("sentencepiece").numbers(&[prefix as u32])
            }
            Algorithm::BytePairs(pre) => Digest::of("byte pairs").text(pre.names[0]),
        };
        let kinds = Vec::from_iter(kinds.iter().map(|&kind| kind as u32));
        digest.texts(texts).numbers(&kinds).numbers(scores).texts(merges)
    }

    /// The bytes that each token stands for.
    pub fn pieces(&self, algorithm: Algorithm) -> Vec<Box<[u8]>> {
        let bytes: HashMap<char, u8> = byte_characters().into_iter().zip(0..=u8::MAX).collect();
        let piece = |(text, kind): (&String, &Kind)| {
            let piece = match (kind, algorithm) {
                (Kind::Control, _) => Some(Vec::new()),
                // `tokenizer.json` writes spaces as `▁` even in these, where GGUF has real ones.
                (Kind::Literal, Algorithm::SentencePiece { .. }) if self.scores.is_empty() => {
                    Some(text.replace('▁', " ").into_bytes())
                }
                (Kind::Literal, _) => None,
                (Kind::Byte, _) => (text.strip_prefix("<0x"))
                    .and_then(|digits| hex::decode(digits.strip_suffix('>')?).ok()),
                (_, Algorithm::SentencePiece { .. }) => Some(text.replace('▁', " ").into_bytes()),
                (_, Algorithm::BytePairs(_)) => {
                    text.chars().map(|it| bytes.get(&it).copied()).collect()
                }
            };
            piece.unwrap_or_else(|| text.as_str().into()).into()
        };
        self.texts.iter().zip(&self.kinds).map(piece).collect()
    }

    /// Each token by its text. Of two with one text the later counts, as in llama.cpp.
    pub fn index(&self) -> HashMap<Box<str>, Token> {
        self.texts.iter().map(|text| text.as_str().into()).zip(0..).collect()
    }

    /// The scores as ranks: a float's bits are in order, but backwards among negative numbers.
    pub fn ranks(&self) -> Vec<u32> {
        const SIGN: u32 = 1 << 31;
        let rank = |&bits: &u32| if bits & SIGN == 0 { SIGN - bits } else { bits };
        self.scores.iter().map(rank).collect()
    }

    /// What each pair of tokens becomes.
    pub fn pairs(
        &self,
        index: &HashMap<Box<str>, Token>,
    ) -> Result<HashMap<(Token, Token), Merge>, Refusal> {
        let mut pairs = HashMap::with_capacity(self.merges.len());
        for (rank, merge) in (0..).zip(&self.merges) {
            let token = |text: &str| index.get(text).copied();
            let tokens = merge.split_once(' ').and_then(|(left, right)| {
                Some(((token(left)?, token(right)?), token(&[left, right].concat())?))
            });
            let unknown = || damaged(format!("the merge {merge:?} is not of its tokens"));
            let (pair, token) = tokens.ok_or_else(unknown)?;
            pairs.entry(pair).or_insert(Merge { rank, token });
        }
        Ok(pairs)
    }
}

/// How GPT-2 writes each byte: as itself if that is printable, and otherwise from U+0100 on.
pub(super) fn byte_characters() -> [char; 256] {
    let mut spare = '\u{100}'..;
    std::array::from_fn(|byte| match byte as u8 {
        byte @ (b'!'..=b'~' | 0xa1..=0xac | 0xae..) => byte.into(),
        _ => spare.next().expect("there are characters enough"),
    })
}

pub(super) fn damaged(why: impl ToString) -> Refusal {
    Refusal::Damaged(format!("the tokenizer is unusable: {:.200}", why.to_string()))
}
