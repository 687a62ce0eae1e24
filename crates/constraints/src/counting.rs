//! Holds strings to their lengths with the [automaton's counter](tollgate_model::spec::automaton).
//!
//! A string's opening quote and each of its characters add one to the count. Each state within a string
//! has the highest count from which the string can still end in time, so no text runs into a dead end,
//! whether in the middle of an escape or of a pattern.

use std::collections::BinaryHeap;

use tollgate_model::spec::automaton::{Action, BOUND_SHIFT, END, MAX_BOUND};

use crate::error::Error;

/// A state's symbols in ascending order, each with the state that it leads to. Others lead nowhere.
/// The last may be no symbol but the state's [`Guard`], as its word.
pub type Row = Vec<(u32, usize)>;

/// How many characters a string may have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Lengths {
    pub least: u64,
    pub most: u64,
    /// Whether that is left to the counter. Otherwise the string's states see to it.
    pub is_counted: bool,
}

/// Where a state lies, as to counted strings.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Place {
    Outside,
    /// After the opening quote or a whole character.
    Boundary(Lengths),
    /// After the backslash that starts an escape.
    Escape,
    /// Elsewhere between the quotes.
    Inside,
    /// After the closing quote of a string that needs so many characters.
    Closed(u64),
}

impl Place {
    /// The place after `byte`, which leads to a state that is marked with the lengths of these `strings`.
    /// There is one counter, so its bounds must hold for all strings that the text may be in.
    pub fn after(self, byte: u8, strings: &[Lengths]) -> Result<Self, Error> {
        let mut place = match (self, byte) {
            (Self::Boundary(Lengths { least: least @ 1.., .. }), b'"') => Self::Closed(least),
            (Self::Escape, _) => Self::Inside,
            (Self::Outside | Self::Closed(_), _) | (_, b'"') => Self::Outside,
            (_, b'\\') => Self::Escape,
            _ => Self::Inside,
        };
        for &counted in strings.iter().filter(|it| it.is_counted) {
            if strings.iter().any(|it| it.least < counted.least || it.most > counted.most) {
                return Err(Error::Uncountable);
            }
            place = Self::Boundary(counted);
        }
        Ok(place)
    }

    fn is_in_string(self) -> bool {
        !matches!(self, Self::Outside | Self::Closed(_))
    }
}

/// A row's first word: its bound, a bit that no symbol has, and the action of the entries that lead to it.
#[derive(Clone, Copy)]
pub struct Guard(u32);

impl Guard {
    const MARK: u32 = 1 << (BOUND_SHIFT - 1);

    fn word(action: Action, bound: u32) -> u32 {
        bound << BOUND_SHIFT | Self::MARK | action as u32
    }

    /// The guard that a row has in place of a `symbol`, if that is none.
    pub fn of(symbol: u32) -> Option<Self> {
        (symbol >= Self::MARK).then_some(Self(symbol))
    }

    pub fn action(self) -> u32 {
        self.0 % Self::MARK
    }
}

/// Ends each of `rows` that needs one with its guard.
pub fn add_guards(rows: &mut [Row], places: &[Place]) -> Result<(), Error> {
    if places.iter().all(|&place| place == Place::Outside) {
        return Ok(());
    }
    let bounds = highest_counts(rows, places);
    for (state, row) in rows.iter_mut().enumerate().filter(|(_, row)| !row.is_empty()) {
        // A string's pattern leaves no text short enough. Only spelling it out prunes the ways to it.
        if !places[state].is_in_string() && row.iter().any(|&(_, next)| bounds[next] == 0) {
            return Err(Error::Uncountable);
        }
        let guard = match places[state] {
            Place::Outside => continue,
            Place::Boundary(_) => Guard::word(Action::Increase, bounds[state]),
            Place::Escape | Place::Inside => Guard::word(Action::Keep, bounds[state]),
            Place::Closed(least) => Guard::word(Action::Finish, count_of(least)),
        };
        row.push((guard, 0));
    }
    Ok(())
}

/// For each state, the highest count with which a text can go on from it to an end.
fn highest_counts(rows: &[Row], places: &[Place]) -> Vec<u32> {
    let mut sources = vec![Vec::new(); rows.len()];
    for (state, row) in rows.iter().enumerate().filter(|&(it, _)| places[it].is_in_string()) {
        row.iter().filter(|it| it.0 != END).for_each(|&(_, next)| sources[next].push(state));
    }
    let outside = (0..rows.len()).filter(|&state| !places[state].is_in_string());
    let mut found = BinaryHeap::from_iter(outside.map(|state| (MAX_BOUND, state)));
    let mut bounds = vec![0; rows.len()];
    // As in Dijkstra's algorithm, a state is first taken with its best bound.
    while let Some((bound, state)) = found.pop() {
        bounds[state] = bound.max(bounds[state]);
        let before = bound.saturating_sub(matches!(places[state], Place::Boundary(_)).into());
        found.extend(sources[state].drain(..).map(|source| match places[source] {
            Place::Boundary(lengths) => (before.min(count_of(lengths.most)), source),
            _ => (before, source),
        }));
    }
    bounds
}

/// The count after an opening quote and so many characters.
fn count_of(characters: u64) -> u32 {
    characters.saturating_add(1).min(MAX_BOUND.into()) as u32
}
