//! An answer as a list of blocks, each either text or a call, and the changes by which that list grows.

use super::calls::{CallParser, Piece};

pub struct Block {
    /// The tool that it calls, unless it is text.
    pub tool: Option<String>,
    /// The text, or the call's arguments.
    pub body: String,
}

/// Each names a block by its place. A block is closed before the next is opened.
pub enum Change {
    Open(usize),
    Add(usize, String),
    Close(usize),
}

pub struct Blocks {
    pub all: Vec<Block>,
    /// Only if the request has tools.
    parser: Option<CallParser>,
    /// White space that gets no block of its own if only calls are around it.
    blank: String,
}

impl Blocks {
    pub fn new(parser: Option<CallParser>) -> Self {
        Self { all: Vec::new(), parser, blank: String::new() }
    }

    /// Once the last text is in, there is at least one block.
    pub fn push(&mut self, text: &str, is_last: bool) -> Vec<Change> {
        let pieces = match &mut self.parser {
            Some(parser) => parser.push(text, is_last),
            None => vec![Piece::Text(text.to_owned())],
        };
        let mut changes = Vec::new();
        for piece in pieces {
            let is_in_text = self.all.last().is_some_and(|block| block.tool.is_none());
            match piece {
                Piece::Call(name) => {
                    self.blank.clear();
                    self.open(Some(name), &mut changes);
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

    fn open_text(&mut self, text: &str, changes: &mut Vec<Change>) {
        self.open(None, changes);
        let text = std::mem::take(&mut self.blank) + text;
        self.add(text, changes);
    }

    fn open(&mut self, tool: Option<String>, changes: &mut Vec<Change>) {
        changes.extend(self.all.len().checked_sub(1).map(Change::Close));
        changes.push(Change::Open(self.all.len()));
        self.all.push(Block { tool, body: String::new() });
    }

    fn add(&mut self, more: String, changes: &mut Vec<Change>) {
        let last = self.all.len() - 1;
        self.all[last].body += &more;
        changes.extend((!more.is_empty()).then_some(Change::Add(last, more)));
    }
}

pub fn has_call(blocks: &[Block]) -> bool {
    blocks.iter().any(|block| block.tool.is_some())
}
