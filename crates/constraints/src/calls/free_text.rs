//! The parts of an output that no schema holds: reasoning, text, and the arguments of tools with none.
//!
//! Any byte is allowed there, and so is the end. The states only keep track of where the output is.

use std::collections::HashMap;

use super::REASONING_TAGS;
use super::leads::{Leads, Target};
use crate::error::Error;
use crate::nfa::{Nfa, State};

/// Each takes a whole row, so more would not fit an order.
const MAX_SPOTS: usize = 512;
/// Brackets in free arguments are counted to this depth. Deeper ones go on as text, which is as free.
const MAX_DEPTH: usize = 8;

/// Where in its free parts an output is.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Spot {
    Text {
        /// The nodes that leads have reached.
        leads: Vec<usize>,
        /// How much of the tag that opens reasoning has been read, for as long as that may still come.
        tag: Option<usize>,
    },
    Reasoning {
        /// How much of the closing tag has been read.
        tag: usize,
    },
    Arguments {
        depth: usize,
        is_in_string: bool,
        is_escaped: bool,
    },
}

impl Spot {
    pub const TEXT: Self = Self::Text { leads: Vec::new(), tag: None };
    /// After their first brace.
    pub const ARGUMENTS: Self =
        Self::Arguments { depth: 1, is_in_string: false, is_escaped: false };

    /// Before an output's first byte.
    pub fn first(is_reasoning: bool) -> Self {
        match is_reasoning {
            true => Self::Reasoning { tag: 0 },
            false => Self::Text { leads: Vec::new(), tag: Some(0) },
        }
    }
}

/// What one byte does.
#[derive(PartialEq)]
enum Move {
    To(Spot),
    /// This state follows it.
    Before(State),
    /// This state reads it.
    Into(State),
}

pub struct FreeText {
    leads: Leads,
    /// What follows free arguments, unless text does.
    after_arguments: Option<State>,
    states: HashMap<Spot, State>,
    unwritten: Vec<(Spot, State)>,
}

impl FreeText {
    pub fn new(leads: Leads, after_arguments: Option<State>) -> Self {
        Self { leads, after_arguments, states: HashMap::new(), unwritten: Vec::new() }
    }

    /// The state of the `first` spot, with those of all that follow it.
    pub fn write(&mut self, nfa: &mut Nfa, first: Spot) -> Result<State, Error> {
        let start = self.state_of(nfa, first)?;
        while let Some((spot, state)) = self.unwritten.pop() {
            nfa.link(state, nfa.end)?;
            let moves = Vec::from_iter((0..=u8::MAX).map(|byte| (byte, self.step(&spot, byte))));
            for run in moves.chunk_by(|a, b| a.1 == b.1) {
                let bytes = run[0].0..=run[run.len() - 1].0;
                let option = match &run[0].1 {
                    Move::To(spot) => {
                        let next = self.state_of(nfa, spot.clone())?;
                        nfa.byte(bytes, next)?
                    }
                    Move::Before(next) => nfa.byte(bytes, *next)?,
                    Move::Into(reader) => *reader,
                };
                nfa.link(state, option)?;
            }
        }
        Ok(start)
    }

    fn state_of(&mut self, nfa: &mut Nfa, spot: Spot) -> Result<State, Error> {
        if let Some(&known) = self.states.get(&spot) {
            return Ok(known);
        }
        if self.states.len() == MAX_SPOTS {
            return Err(Error::TooLarge);
        }
        let state = nfa.junction()?;
        self.states.insert(spot.clone(), state);
        self.unwritten.push((spot, state));
        Ok(state)
    }

    fn step(&self, spot: &Spot, byte: u8) -> Move {
        match *spot {
            Spot::Text { ref leads, tag } => self.step_in_text(leads, tag, byte),
            Spot::Reasoning { tag } => {
                let close = REASONING_TAGS[1].as_bytes();
                // Only the tag's first byte can begin it anew.
                let tag = if close[tag] == byte { tag + 1 } else { usize::from(close[0] == byte) };
                Move::To(if tag == close.len() { Spot::TEXT } else { Spot::Reasoning { tag } })
            }
            Spot::Arguments { depth, is_in_string, is_escaped } => {
                let depth = match byte {
                    b'{' | b'[' if !is_in_string => depth + 1,
                    b'}' | b']' if !is_in_string => depth - 1,
                    _ => depth,
                };
                match depth {
                    0 => self.after_arguments.map_or(Move::To(Spot::TEXT), Move::Before),
                    1..=MAX_DEPTH => Move::To(Spot::Arguments {
                        depth,
                        is_in_string: is_in_string != (byte == b'"' && !is_escaped),
                        is_escaped: is_in_string && byte == b'\\' && !is_escaped,
                    }),
                    _ => Move::To(Spot::TEXT),
                }
            }
        }
    }

    fn step_in_text(&self, reached: &[usize], tag: Option<usize>, byte: u8) -> Move {
        let open = REASONING_TAGS[0].as_bytes();
        let tag = match tag {
            Some(read) if open[read] == byte => Some(read + 1),
            Some(0) if byte.is_ascii_whitespace() => Some(0),
            _ => None,
        };
        if tag == Some(open.len()) {
            return Move::To(Spot::Reasoning { tag: 0 });
        }
        let mut leads = Vec::new();
        for target in self.leads.step(reached, byte) {
            match target {
                Target::Node(node) => leads.push(node),
                Target::Names(state) => return Move::Before(state),
                Target::Held(state) => return Move::Into(state),
                Target::Free => return Move::To(Spot::ARGUMENTS),
            }
        }
        leads.sort_unstable();
        leads.dedup();
        Move::To(Spot::Text { leads, tag })
    }
}
