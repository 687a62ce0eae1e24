//! What the parsers make of an output.

/// What parts two messages of reasoning where a response has one text for both.
pub const BETWEEN_THOUGHTS: &str = "\n\n";

/// A part of an answer. Once a parser has named a part's kind, no later one reads it as anything else, unless it is text.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Piece {
    Reasoning(String),
    Text(String),
    /// The start of a call of the tool with this name.
    Call(String),
    /// More of the latest call's arguments.
    Arguments(String),
}

/// How an output ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End<'a> {
    /// The model has ended it.
    Own,
    /// This stop string comes next.
    AtStop(&'a str),
    /// A limit has cut it off.
    CutOff,
}
