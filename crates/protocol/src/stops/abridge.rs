//! Shortens a token's spelling to what a search for given stop strings could notice.
//!
//! A character matters only if some string or tag could cover it, whatever tokens come before and after. Each run
//! of the others becomes one *filler*, a character that no string has. Most tokens are then the filler alone.

use super::search::{StopText, TokenKind};

pub struct Abridger<'a> {
    patterns: Vec<Pattern<'a>>,
    pub filler: char,
    /// The same for white space, which matters around reasoning.
    blank: Option<char>,
    /// Stands for every token that is sure to end an answer, and does nothing else.
    stopper: Option<String>,
}

struct Pattern<'a> {
    bytes: &'a [u8],
    /// Sorted, to find a token in its middle.
    suffixes: Vec<&'a [u8]>,
    has_byte: [bool; 256],
    counts_in_reasoning: bool,
}

impl<'a> Pattern<'a> {
    fn new(text: &'a str, counts_in_reasoning: bool) -> Self {
        let bytes = text.as_bytes();
        let mut suffixes = Vec::from_iter((0..bytes.len()).map(|start| &bytes[start..]));
        suffixes.sort_unstable();
        let has_byte = std::array::from_fn(|byte| bytes.contains(&(byte as u8)));
        Self { bytes, suffixes, has_byte, counts_in_reasoning }
    }

    /// Marks the bytes of `token` that it could cover, and says whether there are any.
    fn cover(&self, token: &[u8], is_covered: &mut [bool]) -> bool {
        let mut covers = false;
        for (at, &byte) in token.iter().enumerate() {
            let (before, after) = (&token[..=at], &token[at..]);
            if Some(&byte) == self.bytes.first()
                && after.iter().zip(self.bytes).all(|(a, b)| a == b)
            {
                is_covered[at..][..after.len().min(self.bytes.len())].fill(true);
                covers = true;
            }
            if Some(&byte) == self.bytes.last() && self.bytes.ends_with(before) {
                is_covered[..=at].fill(true);
                covers = true;
            }
        }
        let is_inside = token.iter().all(|&byte| self.has_byte[usize::from(byte)])
            && (self.suffixes.get(self.suffixes.partition_point(|&suffix| suffix < token)))
                .is_some_and(|suffix| suffix.starts_with(token));
        if is_inside {
            is_covered.fill(true);
        }
        covers || is_inside
    }
}

impl<'a> Abridger<'a> {
    pub fn new(sought: &'a StopText) -> Self {
        let strings =
            sought.strings.iter().map(|it| Pattern::new(&it.text, sought.counts_in_reasoning(it)));
        let patterns = strings.chain(sought.tags().map(|tag| Pattern::new(tag, true))).collect();
        let unused = |is_blank| {
            let mut candidates = ('\0'..'\u{d000}').filter(|it| it.is_whitespace() == is_blank);
            candidates.find(|&it| !sought.patterns().any(|pattern| pattern.contains(it)))
        };
        let filler = unused(false).expect("there are more characters than the strings have bytes");
        let plain = sought.strings.iter().filter(|it| !sought.counts_in_reasoning(it));
        let shortest = plain.map(|it| &it.text).min_by_key(|text| text.len());
        let stopper = shortest.map(|text| format!("{filler}{text}{filler}"));
        Self { patterns, filler, blank: unused(true), stopper }
    }

    /// A spelling with which a search stops at the same token of every output.
    pub fn abridge(&self, kind: TokenKind, spelling: &[u8]) -> Vec<u8> {
        // What a part of a character comes to depends on its neighbours.
        let Ok(text) = str::from_utf8(spelling) else { return spelling.to_vec() };
        let mut is_covered = vec![false; text.len()];
        let mut is_structural = kind != TokenKind::Text;
        let mut ends_answer = false;
        for pattern in self.patterns.iter().filter(|it| it.cover(spelling, &mut is_covered)) {
            let mut places = text.trim_start().as_bytes().windows(pattern.bytes.len());
            ends_answer |= places.any(|it| it == pattern.bytes);
            is_structural |= pattern.counts_in_reasoning;
        }
        if let Some(stopper) = self.stopper.as_ref().filter(|_| ends_answer && !is_structural) {
            return stopper.clone().into();
        }
        let mut abridged = String::new();
        let mut rest = text;
        for run in is_covered.chunk_by(bool::eq) {
            let part;
            (part, rest) = rest.split_at(run.len());
            let stand_in = if part.trim().is_empty() { self.blank } else { Some(self.filler) };
            match stand_in.filter(|_| !run[0]) {
                Some(character) => abridged.push(character),
                None => abridged.push_str(part),
            }
        }
        abridged.into()
    }
}
