//! Cutting text into the words that no token may span.
//!
//! The owners' patterns end in `\s+(?!\S)|\s+`: a run of white space leaves its last character to the
//! word that follows. That look-ahead needs an engine that backtracks, whose stack a long run of
//! spaces overflows. Here it is a line of code, so the patterns run as automata on text of any length.

use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input, Match};

/// A regular expression for one word.
pub(super) struct Pattern {
    expression: &'static str,
    /// Whether a run of white space is its last alternative.
    ends_in_spaces: bool,
}

pub(super) const DIGIT: Pattern = only(r"\p{N}");
pub(super) const GPT_2: Pattern =
    or_spaces(r"'s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+");
pub(super) const LLAMA_3: Pattern = or_spaces(concat!(
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+",
    r"|\p{N}{1,3}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+",
));
pub(super) const QWEN_2: Pattern = or_spaces(concat!(
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+",
    r"|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+",
));
pub(super) const TEKKEN: Pattern = or_spaces(concat!(
    r"[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]*[\p{Ll}\p{Lm}\p{Lo}\p{M}]+",
    r"|[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]+[\p{Ll}\p{Lm}\p{Lo}\p{M}]*",
    r"|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+",
));
pub(super) const QWEN_3_5: Pattern = or_spaces(concat!(
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?[\p{L}\p{M}]+",
    r"|\p{N}| ?[^\s\p{L}\p{M}\p{N}]+[\r\n]*|\s*[\r\n]+",
));
pub(super) const O200K: Pattern = or_spaces(concat!(
    r"[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]*[\p{Ll}\p{Lm}\p{Lo}\p{M}]+",
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)?",
    r"|[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]+[\p{Ll}\p{Lm}\p{Lo}\p{M}]*",
    r"(?i:'s|'t|'re|'ve|'m|'ll|'d)?",
    r"|\p{N}{1,3}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+",
));
pub(super) const DEEPSEEK_3: &[Pattern] = &[
    only(r"\p{N}{1,3}"),
    only("[\u{4e00}-\u{9fa5}\u{3040}-\u{309f}\u{30a0}-\u{30ff}]+"),
    or_spaces(concat!(
        r##"[!"#$%&'()*+,\-./:;<=>?@\[\\\]^_`{|}~][A-Za-z]+"##,
        r"|[^\r\n\p{L}\p{P}\p{S}]?[\p{L}\p{M}]+| ?[\p{P}\p{S}]+[\r\n]*|\s*[\r\n]+",
    )),
];
pub(super) const DEEPSEEK_CODER: &[Pattern] = &[
    only(r"[\r\n]"),
    only(r"\s?\p{L}+"),
    only(r"\s?\p{P}+"),
    only("[\u{4e00}-\u{9fa5}\u{800}-\u{4e00}\u{ac00}-\u{d7ff}]+"),
    DIGIT,
];

impl Pattern {
    /// The expression as `tokenizer.json` has it.
    pub fn as_published(&self) -> String {
        [self.expression, if self.ends_in_spaces { r"|\s+(?!\S)|\s+" } else { "" }].concat()
    }
}

const fn only(expression: &'static str) -> Pattern {
    Pattern { expression, ends_in_spaces: false }
}

const fn or_spaces(expression: &'static str) -> Pattern {
    Pattern { expression, ends_in_spaces: true }
}

/// Compiled patterns. Within each, number 1 is the run of white space.
pub(super) struct Cutter(Vec<Regex>);

impl Cutter {
    pub fn new(patterns: &[Pattern]) -> Self {
        let compile = |pattern: &Pattern| match pattern.ends_in_spaces {
            true => Regex::new_many(&[pattern.expression, r"\s+"]).ok(),
            false => Regex::new(pattern.expression).ok(),
        };
        Self(patterns.iter().map(|it| compile(it).expect("our own patterns are valid")).collect())
    }

    /// Calls `each` with every word in order. Text that no pattern matches is a word too.
    pub fn for_each_word(&self, text: &str, each: &mut impl FnMut(&str)) {
        cut(&self.0, text, each);
    }
}

fn cut(patterns: &[Regex], text: &str, each: &mut impl FnMut(&str)) {
    let (pattern, later) = match patterns.split_first() {
        _ if text.is_empty() => return,
        None => return each(text),
        Some(split) => split,
    };
    let mut done = 0;
    while let Some(found) = next_match(pattern, Input::new(text).range(done..)) {
        let end = word_end(text, found);
        cut(later, &text[done..found.start()], each);
        cut(later, &text[found.start()..end], each);
        done = end;
    }
    cut(later, &text[done..], each);
}

/// A word nearly always begins where the last one ended, and then its start needs no second search.
fn next_match(pattern: &Regex, rest: Input) -> Option<Match> {
    pattern.search(&rest.clone().anchored(Anchored::Yes)).or_else(|| pattern.search(&rest))
}

fn word_end(text: &str, found: Match) -> usize {
    let last = text.floor_char_boundary(found.end() - 1);
    let is_spaces_before_a_word = found.pattern().as_usize() == 1 && found.end() < text.len();
    if is_spaces_before_a_word && last > found.start() { last } else { found.end() }
}
