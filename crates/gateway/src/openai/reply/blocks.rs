//! An answer as a list of blocks, each reasoning, text or a call, and the changes by which that list grows.

use serde_json::value::RawValue;
use tollgate_model_import::Dialect;

use super::calls::{CallParser, Piece};
use super::reasoning::{ReasoningParser, Section};
use super::xml::XmlCalls;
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
    reasoning: ReasoningParser,
    /// Only if the request has tools.
    parser: Option<CallParser>,
    /// Only if the model calls them in XML.
    xml: Option<XmlCalls>,
    /// Whether the answer may be any text.
    is_free: bool,
    /// Then only its automaton can say that it is complete.
    is_constrained: bool,
    /// White space that gets no block of its own if only calls are around it.
    blank: String,
}

impl Blocks {
    pub fn of(request: &Request, first: Section) -> Self {
        let calls = request.tools.as_ref().zip(request.call_format.as_ref());
        let parser = calls.map(|(tools, format)| {
            let names = Vec::from_iter(tools.callable.iter().map(|tool| tool.name.as_str()));
            let parser = CallParser::new(format, &names, tools.is_parallel, tools.steering.clone());
            let has_free_text = !request.is_constrained || request.has_free_text;
            let strict = tools.callable.iter().filter(|tool| tool.is_strict);
            let strict = Vec::from_iter(strict.map(|tool| tool.name.as_str()));
            if has_free_text { parser } else { parser.without_free_text(format, &strict) }
        });
        Self {
            all: Vec::new(),
            reasoning: ReasoningParser::new(first),
            parser,
            xml: calls
                .filter(|it| it.1.dialect == Dialect::Xml)
                .map(|(tools, format)| XmlCalls::new(format, tools)),
            is_free: first != Section::Answer,
            is_constrained: request.is_constrained,
            blank: String::new(),
        }
    }

    /// The last text says whether the answer `is_complete`. After it there is at least one block.
    pub fn push(&mut self, text: &str, is_complete: Option<bool>) -> Vec<Change> {
        let is_last = is_complete.is_some();
        let mut changes = Vec::new();
        let [reasoning, text] = self.reasoning.push(text, is_last);
        if !reasoning.is_empty() {
            if self.all.is_empty() {
                self.open(Kind::Reasoning, &mut changes);
            }
            self.add(reasoning, &mut changes);
        }
        let text = self.xml.as_mut().map(|it| it.push(&text, is_complete)).unwrap_or(text);
        let pieces = match &mut self.parser {
            Some(parser) => {
                let mut pieces = parser.push(&text, is_complete == Some(true));
                // What it holds of an answer that was cut off is the start of a call, if that has its marker.
                if is_last && self.is_free && parser.is_in_text() {
                    pieces.extend(parser.push("", true));
                }
                pieces
            }
            None if text.is_empty() && self.reasoning.may_follow() => Vec::new(),
            None => vec![Piece::Text(text)],
        };
        for piece in pieces {
            let is_in_text = self.all.last().is_some_and(|block| block.kind == Kind::Text);
            match piece {
                Piece::Call(name) => {
                    self.blank.clear();
                    self.open(Kind::Call(name), &mut changes);
                }
                Piece::Arguments(more) => self.add(more, &mut changes),
                Piece::Text(more) if is_in_text => self.add(more, &mut changes),
                Piece::Text(more) if self.parser.is_some() && more.trim().is_empty() => {
                    self.blank += &more
                }
                Piece::Text(more) => self.open_text(&more, &mut changes),
            }
        }
        if is_last {
            if self.all.is_empty() {
                self.open_text("", &mut changes);
            }
            changes.push(Change::Close(self.all.len() - 1));
        }
        changes
    }

    /// Takes the last text. An answer that has all of its one call `is_complete`, wherever its run has ended.
    pub fn finish(&mut self, text: &str, is_complete: &mut bool) -> Vec<Change> {
        let changes = self.push(text, Some(*is_complete));
        *is_complete |=
            !self.is_constrained && self.parser.as_ref().is_some_and(CallParser::is_done);
        changes
    }

    /// Whether text has come that is left out.
    pub fn has_surplus(&self) -> bool {
        self.parser.as_ref().is_some_and(CallParser::has_surplus)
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
