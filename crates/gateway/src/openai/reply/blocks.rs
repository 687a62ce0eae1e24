//! An answer as a list of blocks, each reasoning, text or a call, and the changes by which that list grows.

use serde_json::value::RawValue;

use super::marks::Span;
use super::piece::{End, Piece};
use super::reader::Reader;
use super::reasoning::Section;
use crate::openai::request::Request;

pub struct Block {
    pub kind: Kind,
    /// The text, or the call's arguments.
    pub body: String,
}

#[derive(PartialEq, Eq)]
pub enum Kind {
    Reasoning,
    Text,
    /// Of the tool with this name.
    Call(String),
}

impl Block {
    /// The tool that it calls, if any.
    pub fn tool(&self) -> Option<&str> {
        if let Kind::Call(name) = &self.kind { Some(name) } else { None }
    }

    /// Its arguments, if it is a whole call.
    pub fn arguments(&self) -> Option<&RawValue> {
        self.tool().and_then(|_| serde_json::from_str(&self.body).ok())
    }
}

/// Each names a block by its place. A block is closed before the next is opened.
pub enum Change {
    Open(usize),
    Add(usize, String),
    Close(usize),
}

pub struct Blocks {
    pub all: Vec<Block>,
    reader: Reader,
    has_tools: bool,
    /// Whether the first call ends the answer.
    allows_one_call: bool,
    /// Whether more has followed that call, and is left out.
    has_surplus: bool,
    /// Then only its automaton can say that it is complete.
    is_constrained: bool,
    /// White space that gets no block of its own if only calls are around it.
    blank: String,
}

impl Blocks {
    pub fn of(request: &Request, first: Section) -> Self {
        Self {
            all: Vec::new(),
            reader: Reader::of(request, first),
            has_tools: request.tools.is_some(),
            allows_one_call: request.tools.as_ref().is_some_and(|tools| !tools.is_parallel),
            has_surplus: false,
            is_constrained: request.is_constrained,
            blank: String::new(),
        }
    }

    /// The last `spans` come with their `end`. After those there is at least one block.
    pub fn push(&mut self, spans: &[Span], end: Option<End>) -> Vec<Change> {
        let mut changes = Vec::new();
        for piece in self.reader.push(spans, end) {
            let last = self.all.last().map(|block| &block.kind);
            let is_over = self.allows_one_call && matches!(last, Some(Kind::Call(_)));
            match piece {
                Piece::Arguments(more) if !self.has_surplus => self.add(more, &mut changes),
                Piece::Text(more) if is_over && more.trim().is_empty() => {}
                _ if is_over => self.has_surplus = true,
                Piece::Arguments(_) => {}
                Piece::Reasoning(more) => {
                    if last != Some(&Kind::Reasoning) {
                        self.open(Kind::Reasoning, &mut changes);
                    }
                    self.add(more, &mut changes);
                }
                Piece::Call(name) => {
                    self.blank.clear();
                    self.open(Kind::Call(name), &mut changes);
                }
                Piece::Text(more) if last == Some(&Kind::Text) => self.add(more, &mut changes),
                Piece::Text(more) if self.has_tools && more.trim().is_empty() => {
                    self.blank += &more
                }
                Piece::Text(more) => self.open_text(&more, &mut changes),
            }
        }
        if end.is_some() {
            if self.all.is_empty() {
                self.open_text("", &mut changes);
            }
            changes.push(Change::Close(self.all.len() - 1));
        }
        changes
    }

    /// Whether the answer has all of its one call. It is then complete, wherever its run has ended.
    pub fn has_its_one_call(&self) -> bool {
        let is_whole =
            || self.reader.is_done() || self.all.last().is_some_and(|it| it.arguments().is_some());
        !self.is_constrained && self.allows_one_call && is_whole()
    }

    /// Whether text has come that is left out.
    pub fn has_surplus(&self) -> bool {
        self.has_surplus || self.reader.has_surplus()
    }

    fn open_text(&mut self, text: &str, changes: &mut Vec<Change>) {
        self.open(Kind::Text, changes);
        let text = std::mem::take(&mut self.blank) + text;
        self.add(text, changes);
    }

    fn open(&mut self, kind: Kind, changes: &mut Vec<Change>) {
        changes.extend(self.all.len().checked_sub(1).map(Change::Close));
        changes.push(Change::Open(self.all.len()));
        self.all.push(Block { kind, body: String::new() });
    }

    fn add(&mut self, more: String, changes: &mut Vec<Change>) {
        let last = self.all.len() - 1;
        self.all[last].body += &more;
        changes.extend((!more.is_empty()).then_some(Change::Add(last, more)));
    }
}

pub fn has_call(blocks: &[Block]) -> bool {
    blocks.iter().any(|block| block.tool().is_some())
}
