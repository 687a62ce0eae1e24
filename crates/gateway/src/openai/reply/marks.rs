//! Showing the parsers those control tokens that give an answer its structure.
//!
//! An answer's text has no control tokens, and the search for stop strings holds some of it back. So each
//! such mark is noted with its place in the text, and is spelt out there once the text has come so far.

use std::collections::VecDeque;

use tollgate_constraints::REASONING_TAGS;
use tollgate_model_import::{CallFormat, Decoder, Tokenizer};
use tollgate_protocol::Token;

use super::channels::Channels;
use crate::openai::request::{Endpoint, Request};
use crate::openai::stop::OTHER_REASONING_TAGS;

pub struct Marks {
    /// All the text that the parsers look for.
    sought: String,
    /// Only if the output has headers, which are then respelt.
    channels: Option<Channels>,
    decoder: Decoder,
    /// How many bytes of text the tokens have had, and how many of those have been passed on.
    decoded: usize,
    passed: usize,
    /// Each mark that is yet to be shown, after the number of bytes that come before it.
    waiting: VecDeque<(usize, String)>,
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
            channels: request.has_channels.then(|| Channels::new(request.call_format.clone())),
            decoder: Decoder::default(),
            decoded: 0,
            passed: 0,
            waiting: VecDeque::new(),
        }
    }

    /// Takes the output's next token.
    pub fn note(&mut self, tokenizer: &Tokenizer, token: Token) {
        self.decoded += self.decoder.push(tokenizer, token).unwrap_or_default().len();
        let (Ok([]), Some(name)) = (tokenizer.piece(token), tokenizer.literal(token)) else {
            return;
        };
        let other = OTHER_REASONING_TAGS.iter().position(|&other| other == name);
        let name = other.map_or(name, |index| REASONING_TAGS[index]);
        if self.channels.is_some() || self.sought.contains(name) {
            self.waiting.push_back((self.decoded, name.to_owned()));
        }
    }

    /// The next `text` of the answer, with the marks that lie in it or at its end.
    pub fn show(&mut self, mut text: &str) -> String {
        let mut shown = String::new();
        let end = self.passed + text.len();
        while let Some((place, name)) = self.waiting.pop_front_if(|(place, _)| *place <= end) {
            let before;
            (before, text) = text.split_at(text.floor_char_boundary(place - self.passed));
            match &mut self.channels {
                Some(channels) => {
                    shown += &(channels.text(before).to_owned() + &channels.mark(&name))
                }
                None => shown.extend([before, &name]),
            }
            self.passed = place;
        }
        self.passed = end;
        shown + self.channels.as_mut().map_or(text, |channels| channels.text(text))
    }
}
