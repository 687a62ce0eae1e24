//! The search for stop strings in an output's text. Buyer, server and judge all run this one.
//!
//! A control token has no text. Only the strings that name one see its name. The other strings apply to the answer
//! alone, so they count neither in a model's reasoning nor in the white space around that.
//!
//! While an output is only white space or the start of the opening tag, nobody knows whether it is an answer.
//! A string that is completed there is *pending*. It ends the run once the answer has begun, and is forgotten
//! if reasoning begins.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// The text at which a run ends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StopText {
    /// The first to be completed ends it.
    #[borsh(deserialize_with = "read_at_most::<_, { Self::MAX_STRINGS }>")]
    pub strings: Vec<StopString>,
    /// None if the whole output is the answer.
    pub reasoning: Option<Reasoning>,
}

/// One stop string.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct StopString {
    /// It is not empty.
    pub text: String,
    /// Whether it is looked for with control tokens spelt out.
    pub sees_names: bool,
}

/// How an output marks the reasoning that comes before its answer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Reasoning {
    /// Begins it, if only white space has come before.
    pub open: String,
    /// Ends it.
    pub close: String,
    /// Where the output starts.
    pub start: ReasoningStart,
}

/// Whether an output starts in reasoning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum ReasoningStart {
    /// It may begin reasoning, but a string that comes first ends the run at once. Orders said so before
    /// version 40 of the rules, and their stored claims are still checked by it.
    UnlessStopped,
    /// The prompt has begun the reasoning.
    InPrompt,
    /// It may begin reasoning.
    InOutput,
    /// The output is messages, which only tokens divide. An [opening](TokenKind::Opening) one begins a header, and a
    /// [closing](TokenKind::Closing) one ends it. A message is reasoning if its header has the opening tag.
    InChannels {
        /// Whether the first message, whose header is in the prompt, is reasoning.
        is_in_prompt: bool,
    },
    /// The model has a token for each tag. Reasoning that the prompt or a token has begun ends only at a token, since
    /// the same tag in pieces is only quoted. A token with a text counts if that text is the whole tag.
    WithTokens {
        /// Whether the prompt has begun the reasoning. Otherwise the output may.
        is_in_prompt: bool,
    },
}

/// What a token's spelling stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TokenKind {
    /// Bytes of the text.
    Text,
    /// A control token's name.
    Control,
    /// The name of one that begins reasoning.
    Opening,
    /// The name of one that ends reasoning.
    Closing,
}

impl StopText {
    /// The most strings in an order.
    pub const MAX_STRINGS: usize = 4;
    /// The most bytes in one, or in a tag.
    pub const MAX_BYTES: usize = 1024;

    /// Strings that name no control token, for an output with no reasoning.
    pub fn plain(strings: impl IntoIterator<Item = String>) -> Self {
        let strings = strings.into_iter().map(|text| StopString { text, sees_names: false });
        Self { strings: strings.collect(), reasoning: None }
    }

    pub(super) fn tags(&self) -> impl Iterator<Item = &str> {
        self.reasoning.iter().flat_map(|it| [&*it.open, &*it.close])
    }

    /// All that a search looks for.
    pub(super) fn patterns(&self) -> impl Iterator<Item = &str> {
        self.strings.iter().map(|it| &*it.text).chain(self.tags())
    }

    /// Whoever names a tag or a control token means the output's structure, and not its answer.
    pub fn counts_in_reasoning(&self, string: &StopString) -> bool {
        string.sees_names
            || !self.has_channels() && self.tags().any(|tag| string.text.contains(tag))
    }

    fn has_channels(&self) -> bool {
        matches!(self.start(), Some(ReasoningStart::InChannels { .. }))
    }

    fn start(&self) -> Option<ReasoningStart> {
        self.reasoning.as_ref().map(|it| it.start)
    }
}

/// A list's items take more memory than bytes, so its length is checked first.
pub(super) fn read_at_most<T: BorshDeserialize, const MOST: usize>(
    reader: &mut impl io::Read,
) -> io::Result<Vec<T>> {
    let len = u32::deserialize_reader(reader)? as usize;
    if len > MOST {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a stop rule's list is too long"));
    }
    (0..len).map(|_| T::deserialize_reader(reader)).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Section {
    /// Reasoning may yet begin. So many bytes of its tag have come.
    Start(usize),
    Reasoning,
    BeforeAnswer,
    Answer,
    /// A message's header, and whether it has named reasoning.
    Header(bool),
}

/// A search through one output. No string or tag may be empty.
#[derive(Debug)]
pub struct StopSearch {
    sought: StopText,
    matchers: Vec<Matcher>,
    /// Looks for the end of reasoning, or in a header for its name.
    closing: Matcher,
    has_channels: bool,
    /// Whether only a token can end the reasoning, and whether the token that is being read is a whole tag.
    needs_token: bool,
    is_whole_tag: bool,
    section: Section,
    /// For each byte, a bit for each string that begins with it.
    starting_with: Box<[u16; 256]>,
    /// A bit for each string whose start is at the end of the text.
    begun: u16,
    /// A bit for each string that counts in reasoning.
    structural: u16,
    /// The start of a character whose end has not come yet.
    unfinished: Vec<u8>,
    last_read: String,
    /// While a string is pending, the bytes of text that have come since.
    past_pending: Option<usize>,
    has_stopped: bool,
    comparisons: usize,
}

impl StopSearch {
    /// A buyer may look for more strings than its order has.
    pub const MAX_STRINGS: usize = u16::BITS as usize;

    /// # Panics
    /// If there are more than [`Self::MAX_STRINGS`].
    pub fn new(sought: StopText) -> Self {
        assert!(sought.strings.len() <= Self::MAX_STRINGS);
        let mut starting_with = Box::new([0; 256]);
        let mut structural = 0;
        for (index, string) in sought.strings.iter().enumerate() {
            starting_with[usize::from(string.text.as_bytes()[0])] |= 1 << index;
            structural |= u16::from(sought.counts_in_reasoning(string)) << index;
        }
        let (section, close) = match &sought.reasoning {
            Some(Reasoning {
                start: ReasoningStart::InPrompt | ReasoningStart::WithTokens { is_in_prompt: true },
                close,
                ..
            }) => (Section::Reasoning, &**close),
            Some(Reasoning {
                start: ReasoningStart::InChannels { is_in_prompt }, open, ..
            }) => (if *is_in_prompt { Section::Reasoning } else { Section::Answer }, &**open),
            Some(Reasoning { close, .. }) => (Section::Start(0), &**close),
            None => (Section::Answer, ""),
        };
        Self {
            matchers: sought.strings.iter().map(|it| Matcher::new(&it.text)).collect(),
            closing: Matcher::new(close),
            has_channels: sought.has_channels(),
            needs_token: matches!(sought.start(), Some(ReasoningStart::WithTokens { .. })),
            is_whole_tag: false,
            sought,
            section,
            starting_with,
            begun: 0,
            structural,
            unfinished: vec![],
            last_read: String::new(),
            past_pending: None,
            has_stopped: false,
            comparisons: 0,
        }
    }

    /// Takes the next token. Gives the characters that it completes, as far as the search has read.
    /// Bytes that can never be UTF-8 become U+FFFD.
    pub fn push(&mut self, kind: TokenKind, spelling: &[u8]) -> &str {
        if kind != TokenKind::Text {
            self.read(&String::from_utf8_lossy(spelling), false);
            if self.has_channels {
                self.follow_header(kind);
            } else if (kind, self.section) == (TokenKind::Opening, Section::Start(0)) {
                self.begin_reasoning();
            } else if (kind, self.section) == (TokenKind::Closing, Section::Reasoning) {
                self.section = Section::BeforeAnswer;
            }
            return &self.last_read;
        }
        self.is_whole_tag =
            self.needs_token && self.sought.tags().any(|it| it.as_bytes() == spelling);
        let mut bytes = std::mem::take(&mut self.unfinished);
        bytes.extend_from_slice(spelling);
        let is_unfinished =
            |tail: &&[u8]| str::from_utf8(tail).is_err_and(|error| error.error_len().is_none());
        let tail = bytes.utf8_chunks().last().map(|chunk| chunk.invalid()).filter(is_unfinished);
        let ready = bytes.len() - tail.map_or(0, <[u8]>::len);
        self.read(&String::from_utf8_lossy(&bytes[..ready]), true);
        bytes.drain(..ready);
        self.unfinished = bytes;
        &self.last_read
    }

    /// The output has ended. Gives U+FFFD if that was inside a character. A pending string now counts.
    pub fn finish(&mut self) -> &str {
        let rest = std::mem::take(&mut self.unfinished);
        self.read(&String::from_utf8_lossy(&rest), true);
        self.has_stopped |= self.past_pending.is_some();
        &self.last_read
    }

    /// Whether a stop string has been found. Nothing is read after that.
    pub fn has_stopped(&self) -> bool {
        self.has_stopped
    }

    /// Each string, with how many bytes have been read since its match began. That is more than its length
    /// if it has been pending.
    pub fn matches(&self) -> impl Iterator<Item = (&StopString, usize)> {
        let strings = self.sought.strings.iter().zip(&self.matchers).enumerate();
        strings.map(|(index, (string, matcher))| {
            let is_pending = matcher.is_complete() && self.structural & 1 << index == 0;
            (string, matcher.matched + self.past_pending.filter(|_| is_pending).unwrap_or(0))
        })
    }

    /// Its work so far: one for each byte, and one for each string that the byte was held against.
    pub(super) fn comparisons(&self) -> usize {
        self.comparisons
    }

    fn read(&mut self, piece: &str, is_text: bool) {
        let mut rest = piece;
        while let Some(character) = rest.chars().next().filter(|_| !self.has_stopped) {
            let is_answer = is_text && self.follow_section(character, rest);
            let is_undecided = self.is_undecided();
            let counted =
                if is_answer && self.past_pending.is_none() { u16::MAX } else { self.structural };
            let (read, unread) = rest.split_at(character.len_utf8());
            let found =
                read.bytes().fold(0, |found, it| found | self.compare(it, counted, is_text));
            match &mut self.past_pending {
                Some(bytes) if is_text => *bytes += read.len(),
                None if found & !self.structural != 0 && is_undecided => {
                    self.past_pending = Some(0)
                }
                _ => {}
            }
            let ends_answer = !is_undecided && (found != 0 || self.past_pending.is_some());
            self.has_stopped = ends_answer || found & self.structural != 0;
            rest = unread;
        }
        piece[..piece.len() - rest.len()].clone_into(&mut self.last_read);
    }

    /// Whether a string that was completed now would be pending.
    fn is_undecided(&self) -> bool {
        matches!(self.section, Section::Start(_))
            && self.sought.start() != Some(ReasoningStart::UnlessStopped)
    }

    /// Says whether `character`, with which the `rest` of a token begins, may belong to the answer.
    fn follow_section(&mut self, character: char, rest: &str) -> bool {
        let Some(Reasoning { open, .. }) = &self.sought.reasoning else { return true };
        match self.section {
            Section::Start(seen) if rest.starts_with(&open[seen..]) => {
                self.needs_token &= self.is_whole_tag;
                self.begin_reasoning();
            }
            Section::Start(seen) if open[seen..].starts_with(character) => {
                self.section = Section::Start(seen + character.len_utf8());
            }
            Section::Start(0) | Section::BeforeAnswer if character.is_whitespace() => {}
            Section::Header(is_reasoning) => {
                let names_it =
                    rest.bytes().take(character.len_utf8()).any(|byte| self.closing.push(byte));
                self.section = Section::Header(is_reasoning || names_it);
            }
            Section::Reasoning if self.has_channels || self.needs_token && !self.is_whole_tag => {}
            Section::Reasoning => {
                if rest.bytes().take(character.len_utf8()).any(|byte| self.closing.push(byte)) {
                    self.section = Section::BeforeAnswer;
                }
            }
            Section::Start(_) | Section::BeforeAnswer | Section::Answer => {
                self.section = Section::Answer;
            }
        }
        matches!(self.section, Section::Start(_) | Section::Answer)
    }

    /// Takes a control token of this `kind`. No string is matched across it, unless it names such a token.
    fn follow_header(&mut self, kind: TokenKind) {
        if self.has_stopped || kind == TokenKind::Control {
            return;
        }
        let names_reasoning = self.section == Section::Header(true);
        self.begin_reasoning();
        self.closing.matched = 0;
        match kind {
            TokenKind::Closing if names_reasoning => {}
            TokenKind::Closing => self.section = Section::Answer,
            TokenKind::Text | TokenKind::Control | TokenKind::Opening => {
                self.section = Section::Header(names_reasoning)
            }
        }
    }

    fn begin_reasoning(&mut self) {
        self.section = Section::Reasoning;
        self.past_pending = None;
        bits(self.begun & !self.structural).for_each(|index| self.matchers[index].matched = 0);
        self.begun &= self.structural;
    }

    /// Gives a bit for each of the `counted` strings that `byte` completes.
    fn compare(&mut self, byte: u8, counted: u16, is_text: bool) -> u16 {
        let mut found = 0;
        self.comparisons += 1;
        for index in bits((self.begun | self.starting_with[usize::from(byte)]) & counted) {
            self.comparisons += 1;
            if is_text || self.sought.strings[index].sees_names {
                let matcher = &mut self.matchers[index];
                found |= u16::from(matcher.push(byte)) << index;
                self.begun = self.begun & !(1 << index) | u16::from(matcher.matched > 0) << index;
            }
        }
        found
    }
}

fn bits(set: u16) -> impl Iterator<Item = usize> {
    let sets = std::iter::successors(Some(set), |set| Some(set & set.wrapping_sub(1)));
    sets.take_while(|&set| set != 0).map(|set| set.trailing_zeros() as usize)
}

/// Knuth, Morris and Pratt's search for one string. Unlike a library's, it tells how much has matched, and its work can be metered.
#[derive(Debug)]
struct Matcher {
    pattern: Vec<u8>,
    /// For each length of a match, that of the longest shorter one at its end.
    borders: Vec<u16>,
    matched: usize,
}

impl Matcher {
    fn new(pattern: &str) -> Self {
        let mut matcher = Self { pattern: pattern.into(), borders: vec![0, 0], matched: 0 };
        for byte in pattern.bytes().skip(1) {
            matcher.push(byte);
            matcher.borders.push(matcher.matched as u16);
        }
        Self { matched: 0, ..matcher }
    }

    /// Says whether the string is complete.
    fn push(&mut self, byte: u8) -> bool {
        while self.matched > 0 && self.pattern.get(self.matched) != Some(&byte) {
            self.matched = self.borders[self.matched].into();
        }
        self.matched += usize::from(self.pattern[self.matched] == byte);
        self.is_complete()
    }

    fn is_complete(&self) -> bool {
        self.matched == self.pattern.len()
    }
}
