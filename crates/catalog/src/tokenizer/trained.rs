//! The tokenizer in a GGUF file. A library does the merging; control tokens and decoding are
//! done here, because it finds the first in quadratic time and gives only whole characters back.

use aho_corasick::{AhoCorasick, MatchKind};
use shimmytok::byte_encoder::unicode_to_bytes;
use shimmytok::{GGUFValue, TokenType};
use tollgate_model::Shape;
use tollgate_vm::{MAX_STOP_TOKENS, Token};

use super::chat::ChatTemplate;
use super::{Encoder, TextError, Tokenizer};
use crate::gguf::{Gguf, GgufError};

/// Control tokens that end a turn. Files often name only the one that ends a document.
const TURN_ENDS: [&str; 5] =
    ["<|im_end|>", "<|eot_id|>", "<|eom_id|>", "<|end_of_text|>", "<|endoftext|>"];
const STOP_KEYS: [&str; 3] =
    ["tokenizer.ggml.eos_token_id", "tokenizer.ggml.eot_token_id", "tokenizer.ggml.eom_token_id"];
const _: () = assert!(TURN_ENDS.len() + STOP_KEYS.len() <= MAX_STOP_TOKENS);

/// The most that the library's regular expressions see at once. On a megabyte of spaces they
/// overflow their stack, and the library retries for ever.
const MAX_PART_BYTES: usize = 16 << 10;

/// How a vocabulary writes the bytes of its tokens.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Spelling {
    /// As text, with `▁` for a space and `<0x0A>` for a lone byte: Llama 2, Mistral.
    SentencePiece,
    /// Each byte as one printable character: Llama 3, SmolLM.
    Gpt2,
}

pub(super) struct TrainedEncoder {
    merger: shimmytok::Tokenizer,
    spelling: Spelling,
    /// Whether SentencePiece starts each stretch of text with a space that nobody wrote.
    adds_space: bool,
    /// Finds the tokens that are never split or merged, as indexes into `literal_tokens`.
    literals: AhoCorasick,
    literal_tokens: Vec<Token>,
}

impl Tokenizer {
    pub(crate) fn from_gguf(gguf: &Gguf, shape: &Shape) -> Result<Self, GgufError> {
        let spelling = Spelling::of(gguf)?;
        check_token_ids(gguf)?;
        let merger = shimmytok::Tokenizer::from_bytes(&gguf.metadata_bytes()?).map_err(damaged)?;
        let texts = (0..merger.vocab_size() as Token).map(|token| merger.token_to_piece(token));
        let texts = texts.collect::<Result<Vec<_>, _>>().map_err(damaged)?;
        let pieces =
            (0..).zip(&texts).map(|(id, text)| spelling.piece(text, merger.token_type(id)));

        let is_sentence_piece = spelling == Spelling::SentencePiece;
        let is_llama_3 = matches!(merger.pre_type(), Some("llama3" | "llama-v3" | "llama-bpe"));
        let has_start = flag(&merger, "add_bos_token").unwrap_or(is_sentence_piece || is_llama_3);
        let [start_text, end_text] =
            [merger.bos_token(), merger.eos_token()].map(|token| &texts[token as usize]);
        let template = match merger.chat_template() {
            Some(source) => ChatTemplate::new(source, start_text, end_text),
            None => Err("its file has none".to_owned()),
        };
        Ok(Self {
            pieces: pieces.collect(),
            context: shape.context as u32,
            start: has_start.then(|| merger.bos_token()),
            stop: stop_tokens(gguf, &merger)?,
            template,
            encoder: Encoder::Trained(Box::new(TrainedEncoder::new(merger, &texts, spelling)?)),
        })
    }
}

impl TrainedEncoder {
    fn new(
        merger: shimmytok::Tokenizer,
        texts: &[String],
        spelling: Spelling,
    ) -> Result<Self, GgufError> {
        use TokenType::{Control, Unknown, UserDefined};
        let (literal_tokens, literal_texts): (Vec<Token>, Vec<&String>) = ((0..).zip(texts))
            .filter(|(token, _)| {
                matches!(merger.token_type(*token), Control | Unknown | UserDefined)
            })
            .filter(|(_, text)| !text.is_empty())
            .unzip();
        let literals = (AhoCorasick::builder().match_kind(MatchKind::LeftmostLongest))
            .build(literal_texts)
            .map_err(damaged)?;
        let adds_space = flag(&merger, "add_space_prefix").unwrap_or(true);
        Ok(Self { merger, spelling, adds_space, literals, literal_tokens })
    }

    pub fn encode(&self, text: &str) -> Result<Vec<Token>, TextError> {
        let mut tokens = Vec::new();
        let mut done = 0;
        for literal in self.literals.find_iter(text) {
            self.encode_plain(&text[done..literal.start()], &mut tokens)?;
            tokens.push(self.literal_tokens[literal.pattern()]);
            done = literal.end();
        }
        self.encode_plain(&text[done..], &mut tokens)?;
        Ok(tokens)
    }

    fn encode_plain(&self, mut text: &str, tokens: &mut Vec<Token>) -> Result<(), TextError> {
        let mut merge = |part: &str| {
            let merged = self.merger.encode(part, false);
            tokens.extend(merged.map_err(|error| TextError::Unencodable(error.to_string()))?);
            Ok(())
        };
        match self.spelling {
            // SentencePiece adds its space even before another; the library would not.
            Spelling::SentencePiece if self.adds_space && text.starts_with(' ') => {
                merge(&format!(" {text}"))
            }
            Spelling::SentencePiece => merge(text),
            Spelling::Gpt2 => {
                while text.len() > MAX_PART_BYTES {
                    let (part, rest) = text.split_at(part_end(text));
                    merge(part)?;
                    text = rest;
                }
                merge(text)
            }
        }
    }
}

/// Where to cut a long text: between a letter and white space, which no token spans, if it can be.
fn part_end(text: &str) -> usize {
    let ends_word = |pair: &[u8]| pair[0].is_ascii_alphabetic() && pair[1].is_ascii_whitespace();
    let last_letter = text.as_bytes()[..MAX_PART_BYTES].windows(2).rposition(ends_word);
    last_letter.map_or(text.floor_char_boundary(MAX_PART_BYTES), |letter| letter + 1)
}

impl Spelling {
    fn of(gguf: &Gguf) -> Result<Self, GgufError> {
        match gguf.text("tokenizer.ggml.model")?.unwrap_or("none") {
            "llama" => Ok(Self::SentencePiece),
            "gpt2" => Ok(Self::Gpt2),
            other => Err(GgufError::Unsupported {
                what: format!("the tokenizer {other:.64}"),
                advice: "use a model with a SentencePiece or GPT-2 tokenizer",
            }),
        }
    }

    fn piece(self, text: &str, kind: TokenType) -> Box<[u8]> {
        let bytes = match (kind, self) {
            (TokenType::Control, _) => Some(Vec::new()),
            (TokenType::UserDefined | TokenType::Unknown, _) => None,
            (TokenType::Byte, _) => (text.strip_prefix("<0x"))
                .and_then(|digits| hex::decode(digits.strip_suffix('>')?).ok()),
            (_, Self::SentencePiece) => Some(text.replace('▁', " ").into_bytes()),
            (_, Self::Gpt2) => text.chars().map(|c| unicode_to_bytes().get(&c).copied()).collect(),
        };
        bytes.unwrap_or_else(|| text.into()).into()
    }
}

/// The library assumes that the ids in a file exist, as do 0, 1 and 2, which it falls back on.
fn check_token_ids(gguf: &Gguf) -> Result<(), GgufError> {
    let vocabulary = gguf.array_len("tokenizer.ggml.tokens")?.unwrap_or(0);
    for name in ["bos", "eos", "eot", "eom", "unknown"] {
        let id = gguf.count(&format!("tokenizer.ggml.{name}_token_id"))?.unwrap_or(0);
        if id.max(2) >= vocabulary {
            return Err(damaged(format!("its {name} token is outside the vocabulary")));
        }
    }
    Ok(())
}

fn stop_tokens(gguf: &Gguf, merger: &shimmytok::Tokenizer) -> Result<Vec<Token>, GgufError> {
    let mut stop: Vec<Token> = (TURN_ENDS.iter().filter_map(|text| merger.get_token(text)))
        .filter(|token| merger.token_type(*token) == TokenType::Control)
        .collect();
    for key in STOP_KEYS {
        stop.extend(gguf.count(key)?);
    }
    stop.sort_unstable();
    stop.dedup();
    Ok(stop)
}

fn flag(merger: &shimmytok::Tokenizer, name: &str) -> Option<bool> {
    match merger.metadata().get(&format!("tokenizer.ggml.{name}")) {
        Some(GGUFValue::Bool(flag)) => Some(*flag),
        _ => None,
    }
}

fn damaged(why: impl ToString) -> GgufError {
    GgufError::Damaged(format!("the tokenizer is unusable: {:.200}", why.to_string()))
}
