//! Finding Qwen3-Coder's calls in an answer's text.
//!
//! A call is `<tool_call>`, `<function=NAME>`, each `<parameter=KEY>VALUE</parameter>`, `</function>` and `</tool_call>`.
//! The format escapes nothing, so only what follows a closing tag shows whether a value has ended there. All text from
//! the first `<function=` on is therefore held, and [read](reading) once the answer has ended.

mod reading;
mod tags;

use std::collections::BTreeMap;
use std::sync::Arc;

use tollgate_model_import::CallFormat;

use self::reading::Reading;
use self::tags::FUNCTION;
use super::piece::{End, Piece};
use crate::openai::request::{ParameterTypes, Tools};

pub struct XmlCalls {
    tools: BTreeMap<String, Arc<ParameterTypes>>,
    /// The tags around a function, such as `<tool_call>` and `</tool_call>`.
    wrapper: [String; 2],
    /// Whether the wrapper's tags are tokens. Where they are spelt in pieces, they are then only quoted.
    has_tokens: bool,
    held: String,
    /// The place in the held text of each token of the wrapper.
    marks: Vec<usize>,
    follows_mark: bool,
    /// Whether the held text begins a line.
    begins_line: bool,
    /// How many functions the held text has opened, and how many of those it has closed.
    opened: usize,
    closed: usize,
    /// Whether the held text begins with the wrapper's token and a brace.
    has_json: bool,
    /// Whether a second call would end the answer, and has not yet been met.
    awaits_second_call: bool,
}

impl XmlCalls {
    pub fn new(format: &CallFormat, tools: &Tools) -> Self {
        Self {
            tools: tools.callable.iter().map(|it| (it.name.clone(), it.types.clone())).collect(),
            wrapper: [format.open.clone(), format.close.clone()],
            has_tokens: format.mark.is_some(),
            held: String::new(),
            marks: Vec::new(),
            follows_mark: false,
            begins_line: true,
            opened: 0,
            closed: 0,
            has_json: false,
            awaits_second_call: !tools.is_parallel,
        }
    }

    /// Takes a [mark](super::marks).
    pub fn mark(&mut self, name: &str) {
        self.follows_mark = self.wrapper.iter().any(|tag| tag == name);
    }

    /// The pieces that `text` completes. They never depend on how the text was split.
    pub fn push(&mut self, text: &str) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for character in text.chars() {
            if !character.is_whitespace() && std::mem::take(&mut self.follows_mark) {
                self.marks.push(self.held.len());
            }
            self.held.push(character);
            if self.opened == 0 && !self.has_json {
                self.has_json = character == '{'
                    && self.marks.first() == Some(&0)
                    && self.held[..self.held.len() - 1].trim_end() == self.wrapper[0];
                if !self.has_json {
                    self.release_text(character, &mut pieces);
                }
            }
            if self.held.ends_with(FUNCTION[1]) {
                self.closed = self.opened.min(self.closed + 1);
            } else if self.held.ends_with(FUNCTION[0]) {
                let is_second = self.opened > 0 && self.opened == self.closed;
                self.opened += 1;
                if is_second && std::mem::take(&mut self.awaits_second_call) {
                    pieces.extend(self.end_at_first_call());
                }
            }
        }
        pieces
    }

    /// Reads all that it holds.
    pub fn finish(&mut self, end: End) -> Vec<Piece> {
        // A client may stop the model at the wrapper's end. Any other stop string may have cut a value.
        let has_ended = match end {
            End::Own => true,
            End::AtStop(string) => string.trim() == self.wrapper[1],
            End::CutOff => false,
        };
        self.read(has_ended)
    }

    fn read(&self, has_ended: bool) -> Vec<Piece> {
        let is_token = |place| !self.has_tokens || self.marks.binary_search(&place).is_ok();
        let tags = tags::find(&self.held, &self.wrapper, self.begins_line, is_token);
        Reading {
            text: &self.held,
            tags: &tags,
            tools: &self.tools,
            has_ended,
            has_tokens: self.has_tokens,
        }
        .pieces()
    }

    /// If the held text has a whole call before the function that it has just opened, gives it all.
    fn end_at_first_call(&mut self) -> Vec<Piece> {
        let pieces = self.read(false);
        if !pieces.iter().any(|piece| matches!(piece, Piece::Call(_))) {
            return Vec::new();
        }
        self.held.clear();
        self.marks.clear();
        pieces
    }

    /// Gives out all that cannot lead up to a function, now that the held text ends in `character`.
    fn release_text(&mut self, character: char, pieces: &mut Vec<Piece>) {
        let wrapper = self.wrapper[0].as_str();
        let before = &self.held[..self.held.len() - character.len_utf8()];
        let is_after_wrapper = before.starts_with(wrapper)
            && (before == wrapper || before.ends_with(char::is_whitespace));
        if is_after_wrapper && character.is_whitespace() {
            return;
        }
        let may_lead = |&(start, _): &(usize, &str)| {
            let rest = &self.held[start..];
            let tag = rest.strip_prefix(wrapper).map_or(rest, str::trim_start);
            wrapper.starts_with(rest) || FUNCTION[0].starts_with(tag)
        };
        let kept = self.held.match_indices('<').find(may_lead).map_or(self.held.len(), |it| it.0);
        let released = String::from_iter(self.held.drain(..kept));
        self.marks = self.marks.iter().filter_map(|place| place.checked_sub(kept)).collect();
        self.begins_line = tags::ends_line(&released, self.begins_line);
        match pieces.last_mut() {
            Some(Piece::Text(text)) => *text += &released,
            _ => pieces.push(Piece::Text(released)),
        }
    }
}
