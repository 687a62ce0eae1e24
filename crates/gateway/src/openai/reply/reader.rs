//! From the spans of an output to its typed pieces.
//!
//! The first step parts reasoning from the answer, by tags or by the headers of messages. The second looks for calls in
//! what the first has called text, unless the model makes its calls by headers.

use tollgate_model_import::{Dialect, Tokenizer};
use tollgate_protocol::Token;

use super::calls::CallParser;
use super::channels::Channels;
use super::marks::{Marks, Span};
use super::piece::{End, Piece};
use super::reasoning::{ReasoningParser, Section};
use super::xml::XmlCalls;
use crate::openai::request::Request;

pub struct Reader {
    sections: Sections,
    calls: Option<Calls>,
    /// Whether the answer may be any text.
    is_free: bool,
}

#[derive(Clone)]
enum Sections {
    Tags(ReasoningParser),
    Channels(Channels),
}

enum Calls {
    Json(Box<CallParser>),
    Xml(XmlCalls),
}

impl Reader {
    pub fn of(request: &Request, first: Section) -> Self {
        Self {
            sections: Sections::of(request, first),
            calls: Calls::of(request),
            is_free: first != Section::Answer || request.has_channels,
        }
    }

    /// The pieces that `spans` complete. They never depend on how the output was split.
    pub fn push(&mut self, spans: &[Span], end: Option<End>) -> Vec<Piece> {
        let mut pieces = Vec::new();
        for span in spans {
            let parted = self.sections.push(span);
            self.find_calls(parted, &mut pieces);
            match (span, &mut self.calls) {
                (Span::Mark(_), _) if self.sections.is_reasoning() => {}
                (Span::Mark(name), Some(Calls::Json(parser))) => parser.mark(name),
                (Span::Mark(name), Some(Calls::Xml(parser))) => parser.mark(name),
                _ => {}
            }
        }
        let Some(end) = end else { return pieces };
        let parted = self.sections.finish(end);
        self.find_calls(parted, &mut pieces);
        match &mut self.calls {
            // What it holds of an answer that was cut off is the start of a call, if that has its marker.
            Some(Calls::Json(parser))
                if end != End::CutOff || self.is_free && parser.is_in_text() =>
            {
                pieces.extend(parser.push("", true));
            }
            Some(Calls::Xml(parser)) => pieces.extend(parser.finish(end)),
            _ => {}
        }
        pieces
    }

    fn find_calls(&mut self, parted: Vec<Piece>, pieces: &mut Vec<Piece>) {
        for piece in parted {
            match (piece, &mut self.calls) {
                (Piece::Text(text), Some(Calls::Json(parser))) => {
                    pieces.extend(parser.push(&text, false))
                }
                (Piece::Text(text), Some(Calls::Xml(parser))) => pieces.extend(parser.push(&text)),
                (other, Some(Calls::Json(parser)))
                    if matches!(self.sections, Sections::Channels(_)) =>
                {
                    pieces.extend(parser.interrupt().into_iter().chain([other]));
                }
                (other, _) => pieces.push(other),
            }
        }
    }

    /// Whether the one call that was allowed has ended, even if its arguments are no JSON.
    pub fn is_done(&self) -> bool {
        matches!(&self.calls, Some(Calls::Json(parser)) if parser.is_done())
    }

    /// Whether it has passed over more than the format's close after that call.
    pub fn has_surplus(&self) -> bool {
        matches!(&self.calls, Some(Calls::Json(parser)) if parser.has_surplus())
    }
}

impl Sections {
    fn of(request: &Request, first: Section) -> Self {
        if !request.has_channels {
            return Self::Tags(ReasoningParser::new(first, request.has_tag_tokens));
        }
        let tools = request.tools.iter().flat_map(|tools| &tools.callable);
        Self::Channels(Channels::new(first, tools.map(|tool| tool.name.clone()).collect()))
    }

    fn push(&mut self, span: &Span) -> Vec<Piece> {
        match (self, span) {
            (Self::Channels(channels), Span::Text(text)) => channels.text(text),
            (Self::Channels(channels), Span::Mark(name)) => channels.mark(name),
            (Self::Tags(parser), span) => {
                let added = match span {
                    Span::Text(text) => parser.push(text, false),
                    Span::Mark(name) => parser.mark(name),
                };
                tagged_pieces(added, parser)
            }
        }
    }

    fn finish(&mut self, end: End) -> Vec<Piece> {
        match self {
            Self::Channels(channels) => channels.finish(end),
            Self::Tags(parser) => tagged_pieces(parser.push("", true), parser),
        }
    }

    fn is_reasoning(&self) -> bool {
        match self {
            Self::Channels(channels) => channels.is_reasoning(),
            Self::Tags(parser) => parser.section() == Section::Reasoning,
        }
    }
}

/// An answer that has begun has a piece of text, even if that is empty.
fn tagged_pieces([reasoning, text]: [String; 2], parser: &ReasoningParser) -> Vec<Piece> {
    let reasoning = (!reasoning.is_empty()).then_some(Piece::Reasoning(reasoning));
    let text = (parser.section() == Section::Answer).then_some(Piece::Text(text));
    reasoning.into_iter().chain(text).collect()
}

impl Calls {
    fn of(request: &Request) -> Option<Self> {
        let (tools, format) = request.tools.as_ref().zip(request.call_format.as_ref())?;
        match format.dialect {
            Dialect::Harmony => None,
            Dialect::Xml => Some(Self::Xml(XmlCalls::new(format, tools))),
            Dialect::Json => {
                let names = Vec::from_iter(tools.callable.iter().map(|tool| tool.name.as_str()));
                let parser =
                    CallParser::new(format, &names, tools.is_parallel, tools.steering.clone());
                let has_free_text = !request.is_constrained || request.has_free_text;
                let strict = tools.callable.iter().filter(|tool| tool.is_strict);
                let strict = Vec::from_iter(strict.map(|tool| tool.name.as_str()));
                let parser =
                    if has_free_text { parser } else { parser.without_free_text(format, &strict) };
                Some(Self::Json(Box::new(parser)))
            }
        }
    }
}

/// Counts the tokens of one output that are reasoning, with their tags or headers.
pub struct ReasoningCounter {
    marks: Marks,
    sections: Sections,
}

impl ReasoningCounter {
    pub fn of(request: &Request, first: Section) -> Self {
        Self { marks: Marks::new(request), sections: Sections::of(request, first) }
    }

    pub fn count(&mut self, tokenizer: &Tokenizer, output: &[Token]) -> usize {
        let mut count = 0;
        for (index, &token) in output.iter().enumerate() {
            if matches!(&self.sections, Sections::Tags(it) if it.section() == Section::Answer) {
                break;
            }
            let was_reasoning = self.sections.is_reasoning();
            for span in self.marks.read(tokenizer, token) {
                self.sections.push(&span);
            }
            match self.sections {
                Sections::Channels(_) => count += usize::from(was_reasoning),
                Sections::Tags(_) if was_reasoning || self.sections.is_reasoning() => {
                    count = index + 1
                }
                Sections::Tags(_) => {}
            }
        }
        count
    }
}
