//! The tokenizer in a GGUF file. A library does the merging; control tokens and decoding are
//! done here, because it finds the first in quadratic time and gives only whole characters back.

use aho_corasick::{AhoCorasick, MatchKind};
use shimmytok::TokenType;
use shimmytok::byte_encoder::unicode_to_bytes;
use tollgate_vm::{MAX_STOP_TOKENS, Token};

use super::chat::ChatTemplate;
use super::scheme::{Scheme, Spelling};
use super::{Encoder, TextError, Tokenizer};
use crate::gguf::{Element, Gguf, GgufError};

/// Control tokens that end a turn. Files often name only the one that ends a document, and often
/// fail to mark the others as control tokens.
const TURN_ENDS: [&str; 6] =
    ["<|im_end|>", "<|eot_id|>", "<|eom_id|>", "<|end_of_text|>", "<|endoftext|>", "<end_of_turn>"];
const STOP_KEYS: [&str; 3] =
    ["tokenizer.ggml.eos_token_id", "tokenizer.ggml.eot_token_id", "tokenizer.ggml.eom_token_id"];

/// The most that the library's regular expressions see at once. On a megabyte of spaces they
/// overflow their stack, and the library retries for ever.
const MAX_PART_BYTES: usize = 16 << 10;

/// In SentencePiece too, the library takes this letter for a space, as GPT-2 spells one.
const FALSE_SPACE: &str = "Ġ";
/// A non-character, which merges with nothing. See [`TrainedEncoder::merge_verbatim`].
const GUARD: &str = "\u{10ffff}";

pub(super) struct TrainedEncoder {
    merger: shimmytok::Tokenizer,
    scheme: Scheme,
    /// Finds the tokens that are never split or merged, as indexes into `literal_tokens`.
    literals: AhoCorasick,
    literal_tokens: Vec<Token>,
}

impl Tokenizer {
    pub(crate) fn from_gguf(gguf: &Gguf, context: usize) -> Result<Self, GgufError> {
        let scheme = Scheme::read(gguf)?;
        check_token_ids(gguf)?;
        let (start, end) = (token_id(gguf, "bos")?, token_id(gguf, "eos")?);
        let merger = shimmytok::Tokenizer::from_bytes(&gguf.metadata_bytes()?).map_err(damaged)?;
        let texts = (0..merger.vocab_size() as Token).map(|token| merger.token_to_piece(token));
        let texts = texts.collect::<Result<Vec<_>, _>>().map_err(damaged)?;
        let kind = |(token, text): (Token, &String)| match TURN_ENDS.contains(&text.as_str()) {
            true => TokenType::Control,
            false => merger.token_type(token),
        };
        let kinds: Vec<_> = (0..).zip(&texts).map(kind).collect();
        let pieces =
            texts.iter().zip(&kinds).map(|(text, &kind)| scheme.spelling.piece(text, kind));
        let template = match merger.chat_template() {
            Some(source) => ChatTemplate::new(source, &texts[start as usize], &texts[end as usize]),
            None => Err("its file has none".to_owned()),
        };
        Ok(Self {
            pieces: pieces.collect(),
            context: context as u32,
            start: scheme.adds_start.then_some(start),
            stop: stop_tokens(gguf, &merger)?,
            turn_ends: Vec::new(),
            template,
            encoder: Encoder::Trained(Box::new(TrainedEncoder::new(
                merger, &texts, &kinds, scheme,
            )?)),
        })
    }
}

impl TrainedEncoder {
    fn new(
        merger: shimmytok::Tokenizer,
        texts: &[String],
        kinds: &[TokenType],
        scheme: Scheme,
    ) -> Result<Self, GgufError> {
        use TokenType::{Control, Unknown, UserDefined};
        let is_literal =
            |token: Token| matches!(kinds[token as usize], Control | Unknown | UserDefined);
        let (literal_tokens, literal_texts): (Vec<Token>, Vec<&String>) =
            (0..).zip(texts).filter(|(token, text)| is_literal(*token) && !text.is_empty()).unzip();
        let literals = (AhoCorasick::builder().match_kind(MatchKind::LeftmostLongest))
            .build(literal_texts)
            .map_err(damaged)?;
        let misleads = |text: &&String| {
            text.contains(GUARD) || text.contains(FALSE_SPACE) && *text != FALSE_SPACE
        };
        if scheme.spelling == Spelling::SentencePiece
            && let Some(text) = texts.iter().find(misleads)
        {
            return Err(GgufError::Unsupported {
                what: format!("the SentencePiece token {:.64}", format!("{text:?}")),
                advice: "use another model",
            });
        }
        Ok(Self { merger, scheme, literals, literal_tokens })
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
        match self.scheme.spelling {
            _ if text.is_empty() => {}
            Spelling::SentencePiece => {
                let text = [if self.scheme.adds_space { " " } else { "" }, text].concat();
                for (index, part) in text.split(FALSE_SPACE).enumerate() {
                    if index > 0 {
                        tokens.extend(self.false_space()?);
                    }
                    tokens.extend(self.merge_verbatim(part)?);
                }
            }
            Spelling::Gpt2 => {
                while text.len() > MAX_PART_BYTES {
                    let (part, rest) = text.split_at(part_end(text));
                    tokens.extend(self.merge(part)?);
                    text = rest;
                }
                tokens.extend(self.merge(text)?);
            }
        }
        Ok(())
    }

    fn merge(&self, text: &str) -> Result<Vec<Token>, TextError> {
        self.merger.encode(text, false).map_err(|error| TextError::Unencodable(error.to_string()))
    }

    /// The library adds a space to the start of a text by rules of its own. So the text follows a
    /// guard, whose tokens are then dropped together with that space.
    fn merge_verbatim(&self, text: &str) -> Result<Vec<Token>, TextError> {
        let guard = self.merge(GUARD)?;
        Ok(self.merge(&[GUARD, text].concat())?.into_iter().skip(guard.len()).collect())
    }

    /// Its own token, or else those of its bytes.
    fn false_space(&self) -> Result<Vec<Token>, TextError> {
        let token = |text: &str| self.merger.get_token(text);
        let bytes = || FALSE_SPACE.bytes().map(|byte| token(&format!("<0x{byte:02X}>"))).collect();
        let tokens = token(FALSE_SPACE).map(|token| vec![token]).or_else(bytes);
        tokens.ok_or_else(|| TextError::Unencodable(format!("no token spells {FALSE_SPACE}")))
    }
}

/// Where to cut a long text: between a letter and white space, which no token spans, if it can be.
fn part_end(text: &str) -> usize {
    let ends_word = |pair: &[u8]| pair[0].is_ascii_alphabetic() && pair[1].is_ascii_whitespace();
    let last_letter = text.as_bytes()[..MAX_PART_BYTES].windows(2).rposition(ends_word);
    last_letter.map_or(text.floor_char_boundary(MAX_PART_BYTES), |letter| letter + 1)
}

impl Spelling {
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
    let vocabulary = gguf.array_len("tokenizer.ggml.tokens", Element::Text)?.unwrap_or(0);
    for name in ["bos", "eos", "eot", "eom", "unknown"] {
        let id = gguf.count(&format!("tokenizer.ggml.{name}_token_id"))?.unwrap_or(0);
        if id.max(2) >= vocabulary {
            return Err(damaged(format!("its {name} token is outside the vocabulary")));
        }
    }
    Ok(())
}

fn stop_tokens(gguf: &Gguf, merger: &shimmytok::Tokenizer) -> Result<Vec<Token>, GgufError> {
    let mut stop: Vec<Token> = TURN_ENDS.iter().filter_map(|text| merger.get_token(text)).collect();
    for key in STOP_KEYS {
        stop.extend(gguf.count(key)?);
    }
    stop.sort_unstable();
    stop.dedup();
    if stop.len() > MAX_STOP_TOKENS {
        return Err(damaged(format!("more than {MAX_STOP_TOKENS} tokens end an answer")));
    }
    Ok(stop)
}

/// The library and llama.cpp each have their own guess at one that is missing.
fn token_id(gguf: &Gguf, name: &str) -> Result<Token, GgufError> {
    let key = format!("tokenizer.ggml.{name}_token_id");
    gguf.count(&key)?.ok_or_else(|| damaged(format!("{key} is missing")))
}

fn damaged(why: impl ToString) -> GgufError {
    GgufError::Damaged(format!("the tokenizer is unusable: {:.200}", why.to_string()))
}
