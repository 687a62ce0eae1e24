//! Telling the parsers where an output has a token that gives it structure.
//!
//! A model that quotes a tag spells it in pieces, and one that means it writes the tag's own token. Text cannot show
//! that difference, and the search for stop strings holds some text back. So each such *mark* is noted with its place,
//! and is passed on beside the text once that has come so far.

use std::collections::VecDeque;

use tollgate_constraints::REASONING_TAGS;
use tollgate_model_import::{CallFormat, Decoder, Tokenizer};
use tollgate_protocol::Token;

use crate::openai::request::{Endpoint, Request};
use crate::openai::stop::OTHER_REASONING_TAGS;

/// A part of an output, before its structure is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Span {
    Text(String),
    /// The token of this name stands here. If a parser reads it as text too, that text follows.
    Mark(String),
}

pub struct Marks {
    /// All the text that the parsers look for.
    sought: String,
    /// The token that begins a call. The format's text may lack it.
    call: Option<String>,
    /// Whether every control token is a mark, and none is read as text.
    has_channels: bool,
    decoder: Decoder,
    /// How many bytes of text the tokens have had, and how many of those have been passed on.
    decoded: usize,
    passed: usize,
    /// What is yet to be passed on, after the number of bytes that come before it.
    waiting: VecDeque<(usize, Span)>,
}

impl Marks {
    pub fn new(request: &Request) -> Self {
        let mut sought = String::new();
        if request.endpoint != Endpoint::Text {
            sought.extend(REASONING_TAGS);
        }
        if let Some(CallFormat { open, middle, between, close, .. }) = &request.call_format {
            sought.extend([open, middle, close].into_iter().chain(between).map(String::as_str));
        }
        Self {
            sought,
            call: request.call_format.as_ref().and_then(|format| format.mark.clone()),
            has_channels: request.has_channels,
            decoder: Decoder::default(),
            decoded: 0,
            passed: 0,
            waiting: VecDeque::new(),
        }
    }

    /// Takes the output's next token, and gives the text that it completes.
    pub fn note(&mut self, tokenizer: &Tokenizer, token: Token) -> String {
        let text = self.decoder.push(tokenizer, token).unwrap_or_default();
        self.decoded += text.len();
        if let (Ok(piece), Some(name)) = (tokenizer.piece(token), tokenizer.literal(token)) {
            let place = self.decoded.saturating_sub(piece.len()).max(self.passed);
            let spans = self.spans_of(name, piece.is_empty());
            self.waiting.extend(spans.into_iter().map(|span| (place, span)));
        }
        text
    }

    fn spans_of(&self, name: &str, is_control: bool) -> Vec<Span> {
        if self.has_channels {
            return Vec::from_iter(is_control.then(|| Span::Mark(name.to_owned())));
        }
        let other = OTHER_REASONING_TAGS.iter().position(|&other| is_control && other == name);
        let name = other.map_or(name, |index| REASONING_TAGS[index]);
        let is_sought = !name.trim().is_empty() && self.sought.contains(name);
        let mark =
            (is_sought || self.call.as_deref() == Some(name)).then_some(Span::Mark as fn(_) -> _);
        let text = (is_sought && is_control).then_some(Span::Text as fn(_) -> _);
        mark.into_iter().chain(text).map(|span| span(name.to_owned())).collect()
    }

    /// The next `text` of the output, with the marks that lie in it or at its end.
    pub fn show(&mut self, mut text: &str) -> Vec<Span> {
        let mut shown = Vec::new();
        let end = self.passed + text.len();
        while let Some((place, span)) = self.waiting.pop_front_if(|(place, _)| *place <= end) {
            let before;
            (before, text) = text.split_at(text.floor_char_boundary(place - self.passed));
            shown.extend((!before.is_empty()).then(|| Span::Text(before.to_owned())));
            shown.push(span);
            self.passed = place;
        }
        self.passed = end;
        shown.extend((!text.is_empty()).then(|| Span::Text(text.to_owned())));
        shown
    }

    /// The spans of the output's next token, where no text is held back.
    pub fn read(&mut self, tokenizer: &Tokenizer, token: Token) -> Vec<Span> {
        let text = self.note(tokenizer, token);
        self.show(&text)
    }
}
