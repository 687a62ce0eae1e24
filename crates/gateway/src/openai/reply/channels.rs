//! Reading gpt-oss's messages as reasoning, text and calls.
//!
//! An output begins inside a message. Each later message has a header, which names a channel and perhaps a tool, and
//! which the user is not shown. Only control tokens delimit a header, so no text can pass for one.

use tollgate_model_import::RECIPIENT;

use super::nesting::Nesting;
use super::piece::{BETWEEN_THOUGHTS, End, Piece};
use super::reasoning::Section;
use crate::openai::stop::{BEFORE_HEADER, END_OF_HEADER, REASONING_CHANNEL};

#[derive(Clone)]
pub struct Channels {
    tools: Vec<String>,
    part: Part,
    /// Whether the latest message is reasoning.
    is_reasoning: bool,
    /// Whether that has had text, and what parts the next text of reasoning from it.
    has_reasoned: bool,
    gap: &'static str,
}

/// Where in a turn the next text belongs.
#[derive(Clone)]
enum Part {
    /// A header, with its text so far.
    Header(String),
    Reasoning,
    Text,
    /// The start of a message to this tool. It is a call if an object follows.
    Addressed(String),
    Arguments(Nesting),
    /// A model may close one brace too many.
    AfterArguments,
}

impl Channels {
    /// `tools` are the names of those that may be called.
    pub fn new(first: Section, tools: Vec<String>) -> Self {
        let is_reasoning = first == Section::Reasoning;
        let part = if is_reasoning { Part::Reasoning } else { Part::Text };
        Self { tools, part, is_reasoning, has_reasoned: false, gap: "" }
    }

    /// Whether the output is in reasoning, or in the header that ends it.
    pub fn is_reasoning(&self) -> bool {
        self.is_reasoning
    }

    /// What the output's next `text` adds. That never depends on how the text was split.
    pub fn text(&mut self, text: &str) -> Vec<Piece> {
        match &mut self.part {
            Part::Header(header) => {
                *header += text;
                Vec::new()
            }
            _ if text.is_empty() => Vec::new(),
            Part::Reasoning => {
                self.has_reasoned = true;
                vec![Piece::Reasoning(std::mem::take(&mut self.gap).to_owned() + text)]
            }
            Part::Text => vec![Piece::Text(text.to_owned())],
            Part::Arguments(nesting) => {
                let mut ends = text
                    .char_indices()
                    .filter(|&(_, it)| nesting.after(it).map(|next| *nesting = next).is_none());
                let Some((last, _)) = ends.next() else {
                    return vec![Piece::Arguments(text.to_owned())];
                };
                self.part = Part::AfterArguments;
                [vec![Piece::Arguments(text[..=last].to_owned())], self.text(&text[last + 1..])]
                    .concat()
            }
            Part::AfterArguments => {
                let text = text.trim_start_matches(|it: char| it == '}' || it.is_whitespace());
                if text.is_empty() {
                    return Vec::new();
                }
                self.part = Part::Text;
                self.text(text)
            }
            Part::Addressed(tool) => {
                let text = text.trim_start();
                let (first, next, rest) = match text.strip_prefix('{') {
                    _ if text.is_empty() => return Vec::new(),
                    Some(rest) => {
                        let first = vec![
                            Piece::Call(std::mem::take(tool)),
                            Piece::Arguments("{".to_owned()),
                        ];
                        (first, Part::Arguments(Nesting::OPENED), rest)
                    }
                    None => (vec![address(tool)], Part::Text, text),
                };
                self.part = next;
                [first, self.text(rest)].concat()
            }
        }
    }

    /// What the control token of this `name` adds.
    pub fn mark(&mut self, name: &str) -> Vec<Piece> {
        if !matches!(self.part, Part::Header(_))
            && name != END_OF_HEADER
            && !BEFORE_HEADER.contains(&name)
        {
            return Vec::new();
        }
        let mut pieces = self.finish(End::Own);
        let header = match std::mem::replace(&mut self.part, Part::Text) {
            Part::Header(header) => header,
            _ => String::new(),
        };
        if name == END_OF_HEADER {
            pieces.extend(self.begin_message(&header));
        } else {
            self.part = Part::Header(header + " ");
        }
        pieces
    }

    /// What the end of a message adds. An empty message to a tool is a call with no arguments.
    pub fn finish(&self, end: End) -> Vec<Piece> {
        match (&self.part, end) {
            (Part::Addressed(tool), End::Own) => {
                vec![Piece::Call(tool.clone()), Piece::Arguments("{}".to_owned())]
            }
            _ => Vec::new(),
        }
    }

    fn begin_message(&mut self, header: &str) -> Option<Piece> {
        let has = |word| header.split_whitespace().any(|it| it == word);
        let recipient = header.split_whitespace().find_map(|word| word.strip_prefix("to="));
        let namespace = &RECIPIENT["to=".len()..];
        let names =
            recipient.into_iter().flat_map(|it| it.strip_prefix(namespace).into_iter().chain([it]));
        let tool = names.into_iter().find(|&name| self.tools.iter().any(|it| it == name));
        let unknown =
            recipient.filter(|it| !has("final") && !["user", "all", "assistant"].contains(it));
        self.has_reasoned &= std::mem::take(&mut self.is_reasoning);
        self.part = match (tool, unknown) {
            (Some(tool), _) => Part::Addressed(tool.to_owned()),
            (None, Some(unknown)) => return Some(address(unknown)),
            (None, None) if has(REASONING_CHANNEL) => {
                self.is_reasoning = true;
                self.gap = if self.has_reasoned { BETWEEN_THOUGHTS } else { "" };
                Part::Reasoning
            }
            (None, None) => Part::Text,
        };
        None
    }
}

/// A message that is no call of a known tool stays text, and says whom it was for.
fn address(recipient: &str) -> Piece {
    Piece::Text(format!("to={recipient} "))
}
