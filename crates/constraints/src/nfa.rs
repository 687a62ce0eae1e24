//! A nondeterministic automaton over bytes, built from its end to its start.
//!
//! Each method takes the state that follows a piece of text, and returns the state before that piece.
//! So a list loops back to its one item, where a regular expression would have to spell the item twice.

use std::collections::{BTreeSet, HashMap};
use std::ops::RangeInclusive;

use regex_automata::nfa::thompson::{BuildError, Builder, NFA, Transition};
use regex_automata::util::look::Look;
pub use regex_automata::util::primitives::StateID as State;

use crate::counting::Lengths;
use crate::error::Error;

pub const MAX_NFA_BYTES: usize = 2 << 20;

enum Exit {
    Byte(RangeInclusive<u8>, State),
    Options(Vec<State>),
}

/// Which texts a schema's automaton allows, of those that fit the schema.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Grammar {
    /// For new orders.
    #[default]
    Current,
    /// Only for knowing an answer that an earlier release has bought. It has the integer `-0`, and gives up nesting for size.
    Earlier,
}

pub struct Nfa {
    pub grammar: Grammar,
    builder: Builder,
    /// The state from which no text is accepted.
    pub dead: State,
    /// The state in which the text must end.
    pub end: State,
    /// Equal states are made once.
    ranges: HashMap<(RangeInclusive<u8>, State), State>,
    unions: HashMap<Vec<State>, State>,
    /// Where each state leads, which the builder does not tell.
    exits: HashMap<State, Exit>,
    /// Whether strings may leave their lengths to the counter.
    pub has_counter: bool,
    /// Whether some string would have, and has states for each character instead.
    pub misses_counter: bool,
    /// Whether earlier releases may have made another automaton of the same constraint.
    pub is_revised: bool,
    /// Which of the [editions](crate::EDITIONS) has last revised it.
    pub edition: usize,
    /// What each pattern after the first stands for; see [`mark`](Self::mark).
    pub marks: Vec<Lengths>,
    mark_states: HashMap<Lengths, State>,
}

impl Nfa {
    pub fn new(has_counter: bool) -> Result<Self, Error> {
        let mut builder = Builder::new();
        builder.set_size_limit(Some(MAX_NFA_BYTES)).map_err(too_large)?;
        let dead = builder.add_fail().map_err(too_large)?;
        let end = end_of_new_pattern(&mut builder)?;
        let (ranges, unions, exits, marks, mark_states) = Default::default();
        Ok(Self {
            grammar: Grammar::Current,
            builder,
            dead,
            end,
            ranges,
            unions,
            exits,
            has_counter,
            misses_counter: false,
            is_revised: false,
            edition: 0,
            marks,
            mark_states,
        })
    }

    /// A state that takes no text, but shows `lengths` in each state of the DFA that has it. It is the
    /// end of a pattern of its own, since the library tells nothing else of what such a state is made of.
    pub fn mark(&mut self, lengths: Lengths) -> Result<State, Error> {
        if !self.has_counter {
            return Ok(self.dead);
        }
        if let Some(&state) = self.mark_states.get(&lengths) {
            return Ok(state);
        }
        let state = end_of_new_pattern(&mut self.builder)?;
        self.marks.push(lengths);
        self.mark_states.insert(lengths, state);
        Ok(state)
    }

    /// One byte of `range`.
    pub fn byte(&mut self, range: RangeInclusive<u8>, next: State) -> Result<State, Error> {
        if next == self.dead || range.is_empty() {
            return Ok(self.dead);
        }
        let transition = Transition { start: *range.start(), end: *range.end(), next };
        let key = (range, next);
        if let Some(&state) = self.ranges.get(&key) {
            return Ok(state);
        }
        let state = self.builder.add_range(transition).map_err(too_large)?;
        self.exits.insert(state, Exit::Byte(key.0.clone(), next));
        self.ranges.insert(key, state);
        Ok(state)
    }

    pub fn text(&mut self, text: &str, next: State) -> Result<State, Error> {
        text.bytes().rev().try_fold(next, |next, byte| self.byte(byte..=byte, next))
    }

    /// Any one byte of `bytes`.
    pub fn one_of(&mut self, bytes: &[u8], next: State) -> Result<State, Error> {
        let options = bytes.iter().map(|&byte| self.byte(byte..=byte, next));
        let options = options.collect::<Result<Vec<_>, _>>()?;
        self.either(options)
    }

    /// `mark`, and then at most one space.
    pub fn punctuation(&mut self, mark: &str, next: State) -> Result<State, Error> {
        let spaced = self.text(" ", next)?;
        let after = self.either([spaced, next])?;
        self.text(mark, after)
    }

    pub fn either(&mut self, options: impl IntoIterator<Item = State>) -> Result<State, Error> {
        let mut options = Vec::from_iter(options.into_iter().filter(|&it| it != self.dead));
        options.sort_unstable();
        options.dedup();
        if let [] | [_] = options[..] {
            return Ok(options.pop().unwrap_or(self.dead));
        }
        if let Some(&state) = self.unions.get(&options) {
            return Ok(state);
        }
        let state = self.builder.add_union(options.clone()).map_err(too_large)?;
        self.exits.insert(state, Exit::Options(options.clone()));
        self.unions.insert(options, state);
        Ok(state)
    }

    /// A state whose options are given later by [`link`](Self::link), which is how a loop is closed.
    /// Every loop must read a byte.
    pub fn junction(&mut self) -> Result<State, Error> {
        self.builder.add_union(Vec::new()).map_err(too_large)
    }

    pub fn link(&mut self, junction: State, option: State) -> Result<(), Error> {
        if let Exit::Options(options) = self.exits.entry(junction).or_insert(Exit::Options(vec![]))
        {
            options.push(option);
        }
        self.builder.patch(junction, option).map_err(too_large)
    }

    /// The bytes that `state` takes and the state after them, unless it takes no text.
    pub fn transition(&self, state: State) -> Option<(RangeInclusive<u8>, State)> {
        match self.exits.get(&state)? {
            Exit::Byte(range, next) => Some((range.clone(), *next)),
            Exit::Options(_) => None,
        }
    }

    /// The states that `unvisited` stand for, with every union and junction spelt out.
    pub fn options_of(&self, mut unvisited: Vec<State>) -> BTreeSet<State> {
        let mut visited = BTreeSet::new();
        while let Some(state) = unvisited.pop() {
            if let (true, Some(Exit::Options(options))) =
                (visited.insert(state), self.exits.get(&state))
            {
                unvisited.extend(options);
            }
        }
        visited.retain(|state| !matches!(self.exits.get(state), Some(Exit::Options(_))));
        visited
    }

    pub fn finish(&self, start: State) -> Result<NFA, Error> {
        self.builder.build(start, start).map_err(too_large)
    }
}

fn end_of_new_pattern(builder: &mut Builder) -> Result<State, Error> {
    builder.start_pattern().map_err(too_large)?;
    let accept = builder.add_match().map_err(too_large)?;
    let end = builder.add_look(accept, Look::End).map_err(too_large)?;
    builder.finish_pattern(end).map_err(too_large)?;
    Ok(end)
}

/// Splits the numbers of `range` by their leading digit, of which each is worth `unit`. Each part is a
/// range of leading digits, and the range of what may follow any of them.
pub fn by_leading_digit(range: RangeInclusive<u128>, unit: u128) -> Vec<[RangeInclusive<u128>; 2]> {
    let (low, high) = range.into_inner();
    let (first, last) = (low / unit, high / unit);
    if first == last {
        return vec![[first..=first, low % unit..=high % unit]];
    }
    let starts_whole = low % unit == 0;
    let ends_whole = high % unit == unit - 1;
    let whole = first + u128::from(!starts_whole)..=last - u128::from(!ends_whole);
    let parts = [
        (!starts_whole).then(|| [first..=first, low % unit..=unit - 1]),
        (!whole.is_empty()).then(|| [whole, 0..=unit - 1]),
        (!ends_whole).then(|| [last..=last, 0..=high % unit]),
    ];
    parts.into_iter().flatten().collect()
}

fn too_large(_: BuildError) -> Error {
    Error::TooLarge
}
