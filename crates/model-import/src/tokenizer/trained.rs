//! A trained model's tokenizer: find the control tokens, cut the rest into words, and merge each.

use std::borrow::Cow;
use std::collections::HashMap;

use aho_corasick::{AhoCorasick, AhoCorasickKind, MatchKind};
use tollgate_vm::{MAX_STOP_TOKENS, Token};
use unicode_normalization::{UnicodeNormalization, is_nfc};

use super::dividers::Dividers;
use super::foreign::ForeignTemplate;
use super::merge::{Merge, Merger, Symbol};
use super::scheme::{Algorithm, PreTokenizer, Scheme, SpacePrefix};
use super::vocabulary::{Kind, TURN_ENDS, Vocabulary, byte_characters, damaged};
use super::words::Cutter;
use super::{Encoder, Template, TextError, Tokenizer};
use crate::refusal::Refusal;

/// Places in a text are 32-bit numbers, and SentencePiece writes a space as three bytes.
const MAX_TEXT_BYTES: usize = 1 << 30;
/// For all the tokens that are never merged. Gemma 3, which has thousands, needs a tenth of it.
const MAX_LITERAL_BYTES: usize = 1 << 20;

pub(super) struct TrainedEncoder {
    /// Finds the tokens that are never split or merged, as indexes into `literal_tokens`.
    literals: AhoCorasick,
    literal_tokens: Vec<Token>,
    /// How each of those is written.
    literal_texts: Vec<String>,
    index: HashMap<Box<str>, Token>,
    rules: Rules,
}

enum Rules {
    SentencePiece(SentencePiece),
    BytePairs(Box<BytePairs>),
}

struct SentencePiece {
    prefix: SpacePrefix,
    /// The rank of each token. If there are none, only `pairs` are joined.
    ranks: Vec<u32>,
    pairs: HashMap<(Token, Token), Merge>,
    byte_tokens: Vec<Option<Token>>,
}

struct BytePairs {
    pre: &'static PreTokenizer,
    cutter: Cutter,
    characters: [char; 256],
    byte_tokens: [Option<Token>; 256],
    pairs: HashMap<(Token, Token), Merge>,
}

/// What a model's files say of its tokenizer. Every token in it is inside the vocabulary.
pub(super) struct Description {
    pub scheme: Scheme,
    pub vocabulary: Vocabulary,
    pub start: Option<Token>,
    pub end: Token,
    /// The other tokens that end an answer.
    pub other_ends: Vec<Token>,
    pub template: Option<String>,
    pub tool_template: Option<String>,
}

impl Tokenizer {
    pub(super) fn trained(description: Description, context: usize) -> Result<Self, Refusal> {
        let Description { scheme, vocabulary, start, end, other_ends, template, tool_template } =
            description;
        let Scheme { algorithm, adds_start } = scheme;
        let encoder = TrainedEncoder::new(&vocabulary, algorithm)?;

        let turn_ends = TURN_ENDS.iter().filter_map(|&text| {
            Some(encoder.literal_tokens[encoder.literal_texts.iter().rposition(|it| it == text)?])
        });
        let mut stop: Vec<_> = turn_ends.chain([end]).chain(other_ends).collect();
        stop.sort_unstable();
        stop.dedup();
        if stop.len() > MAX_STOP_TOKENS {
            return Err(damaged(format!("more than {MAX_STOP_TOKENS} tokens end an answer")));
        }

        let text = |token: Token| &vocabulary.texts[token as usize];
        let foreign = |source| {
            Template::Foreign(ForeignTemplate {
                source,
                start_text: start.map(text).cloned().unwrap_or_default(),
                end_text: text(end).clone(),
            })
        };
        let digest = (vocabulary.digest(algorithm))
            .numbers(&[start.unwrap_or(Token::MAX), end, adds_start.into()])
            .numbers(&stop)
            .texts(template.as_slice())
            .texts(tool_template.as_slice());
        Ok(Self {
            encoder: Encoder::Trained(Box::new(encoder)),
            pieces: vocabulary.pieces(algorithm),
            context: context as u32,
            start: start.filter(|_| adds_start),
            starts_chats: true,
            stop,
            turn_ends: Vec::new(),
            template: template
                .map_or_else(|| Template::Trusted(Err("its file has none".to_owned())), foreign),
            tool_template: tool_template.map(foreign),
            tool_support: Default::default(),
            dividers: Default::default(),
            digest: digest.finish(),
        })
    }
}

impl TrainedEncoder {
    pub fn new(vocabulary: &Vocabulary, algorithm: Algorithm) -> Result<Self, Refusal> {
        let is_literal = |&(token, text): &(Token, &String)| {
            matches!(vocabulary.kinds[token as usize], Kind::Control | Kind::Literal)
                && !text.is_empty()
        };
        let (literal_tokens, literal_texts): (Vec<Token>, Vec<String>) = (0..)
            .zip(&vocabulary.texts)
            .filter(is_literal)
            .map(|(token, text)| (token, text.clone()))
            .unzip();
        if literal_texts.iter().map(String::len).sum::<usize>() > MAX_LITERAL_BYTES {
            return Err(damaged("its control tokens come to over 1 MiB"));
        }
        // Left to choose, it would make a table of up to 1 KiB for each of those bytes.
        let literals = (AhoCorasick::builder().match_kind(MatchKind::LeftmostLongest))
            .kind(Some(AhoCorasickKind::ContiguousNFA))
            .build(&literal_texts)
            .map_err(damaged)?;
        let mut index = vocabulary.index();
        let token = |text: String| index.get(text.as_str()).copied();
        // A control token that is taken as plain text must not be put together again from its parts.
        let is_plain = |token: Token| vocabulary.kinds[token as usize] != Kind::Control;
        let mut pairs = vocabulary.pairs(&index)?;
        pairs.retain(|_, merge| is_plain(merge.token));
        let rules = match algorithm {
            Algorithm::SentencePiece { prefix } => Rules::SentencePiece(SentencePiece {
                prefix,
                ranks: vocabulary.ranks(),
                pairs,
                byte_tokens: (0..256).map(|byte| token(format!("<0x{byte:02X}>"))).collect(),
            }),
            Algorithm::BytePairs(pre) => Rules::BytePairs(Box::new(BytePairs {
                pre,
                cutter: Cutter::new(pre.patterns),
                characters: byte_characters(),
                byte_tokens: byte_characters().map(|character| token(character.into())),
                pairs,
            })),
        };
        index.retain(|_, token| is_plain(*token));
        Ok(Self { literals, literal_tokens, literal_texts, index, rules })
    }

    pub fn literal(&self, token: Token) -> Option<&str> {
        Some(&self.literal_texts[self.literal_tokens.binary_search(&token).ok()?])
    }

    /// A decoded `stretch` between literal tokens, less any space that encoding puts before it.
    pub fn without_added_space<'a>(&self, stretch: &'a str, is_at_start: bool) -> &'a str {
        let Rules::SentencePiece(rules) = &self.rules else { return stretch };
        let rest = stretch.strip_prefix(' ').filter(|rest| !rest.is_empty());
        rest.filter(|rest| rules.prefix.applies_to(rest, is_at_start)).unwrap_or(stretch)
    }

    /// Each token that `text` spells out, with the place where that begins.
    pub fn literals_in(&self, text: &str) -> impl Iterator<Item = (usize, Token)> {
        self.literals.find_iter(text).map(|it| (it.start(), self.literal_tokens[it.pattern()]))
    }

    /// A token that is spelt out after an `escape` is taken as plain text. The escapes are left out.
    /// No plain text is merged into one of the `dividers`.
    pub fn encode(
        &self,
        text: &str,
        escape: Option<char>,
        dividers: &Dividers,
    ) -> Result<Vec<Token>, TextError> {
        if text.len() > MAX_TEXT_BYTES {
            return Err(TextError::Unencodable("it is over 1 GiB".into()));
        }
        let mut encoding = Encoding {
            index: &self.index,
            dividers,
            merger: Merger::default(),
            tokens: Vec::new(),
        };
        let mut done = 0;
        let plain = |part| match escape {
            Some(escape) => Cow::Owned(str::replace(part, escape, "")),
            None => Cow::Borrowed(part),
        };
        for literal in self.literals.find_iter(text) {
            if escape.is_some_and(|escape| text[..literal.start()].ends_with(escape)) {
                continue;
            }
            encoding.push_text(&self.rules, &plain(&text[done..literal.start()]))?;
            encoding.tokens.push(self.literal_tokens[literal.pattern()]);
            done = literal.end();
        }
        encoding.push_text(&self.rules, &plain(&text[done..]))?;
        Ok(encoding.tokens)
    }
}

/// One text on its way to tokens.
struct Encoding<'a> {
    index: &'a HashMap<Box<str>, Token>,
    dividers: &'a Dividers,
    merger: Merger,
    tokens: Vec<Token>,
}

impl Encoding<'_> {
    fn push_text(&mut self, rules: &Rules, text: &str) -> Result<(), TextError> {
        match rules {
            _ if text.is_empty() => {}
            Rules::SentencePiece(rules) => self.push_sentence(rules, text)?,
            Rules::BytePairs(rules) => {
                let text = match rules.pre.composes && !is_nfc(text) {
                    true => Cow::Owned(text.nfc().collect()),
                    false => Cow::Borrowed(text),
                };
                rules.cutter.for_each_word(&text, &mut |word| self.push_word(rules, word));
            }
        }
        Ok(())
    }

    /// Begins with characters, and joins neighbours that spell a token.
    fn push_sentence(&mut self, rules: &SentencePiece, text: &str) -> Result<(), TextError> {
        let adds_space = rules.prefix.applies_to(text, self.tokens.is_empty());
        let text = [if adds_space { " " } else { "" }, text].concat().replace(' ', "▁");
        let part = |start: u32, end: u32| &text[start as usize..end as usize];
        let is_plain = |&token: &Token| !self.dividers.has_or_tags(token);
        let token = |start, end| self.index.get(part(start, end)).copied().filter(is_plain);
        let characters = text.char_indices().map(|(start, character)| {
            let (start, end) = (start as u32, (start + character.len_utf8()) as u32);
            Symbol { start, end, token: token(start, end) }
        });
        let join = |left: Symbol, right: Symbol| {
            if rules.ranks.is_empty() {
                let merge = rules.pairs.get(&(left.token?, right.token?)).copied();
                return merge.filter(|merge| is_plain(&merge.token));
            }
            let token = token(left.start, right.end)?;
            Some(Merge { rank: rules.ranks[token as usize], token })
        };
        for symbol in self.merger.merge(characters, join) {
            if let Some(token) = symbol.token {
                self.tokens.push(token);
                continue;
            }
            let character = part(symbol.start, symbol.end);
            let unspelt = || TextError::Unencodable(format!("no token spells {character:?}"));
            for byte in character.bytes() {
                self.tokens.push(rules.byte_tokens[usize::from(byte)].ok_or_else(unspelt)?);
            }
        }
        Ok(())
    }

    /// Begins with bytes, and joins the pairs in the file's list.
    fn push_word(&mut self, rules: &BytePairs, word: &str) {
        let bytes = || word.bytes().map(usize::from);
        let is_plain = |token: Token| !self.dividers.has_or_tags(token);
        if rules.pre.keeps_known_words {
            let spelling: String = bytes().map(|byte| rules.characters[byte]).collect();
            if let Some(&token) = self.index.get(spelling.as_str()).filter(|&&it| is_plain(it)) {
                return self.tokens.push(token);
            }
        }
        // SmolLM has no token for some control characters, and its owner's tokenizer skips them.
        let symbols = (0..).zip(bytes()).filter_map(|(start, byte)| {
            Some(Symbol { start, end: start + 1, token: Some(rules.byte_tokens[byte]?) })
        });
        let join = |left: Symbol, right: Symbol| {
            rules
                .pairs
                .get(&(left.token?, right.token?))
                .copied()
                .filter(|merge| is_plain(merge.token))
        };
        self.tokens.extend(self.merger.merge(symbols, join).filter_map(|symbol| symbol.token));
    }
}
