//! JSON's strings, in every spelling.
//!
//! Where a backslash is allowed, so is each escape of each allowed character. Otherwise a model that has
//! begun `\u00fc` would be forced on to `\n`, and its text would be valid and wrong.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::rc::Rc;

use regex_automata::hybrid::LazyStateID;
use regex_syntax::hir::ClassUnicode;
use regex_syntax::utf8::Utf8Sequences;

use super::pattern::{MAX_PATTERNS, Pattern, class};
use crate::counting::Lengths;
use crate::error::{Deadline, Error};
use crate::nfa::{Nfa, State, by_leading_digit};

/// The characters that a string may hold as they are.
const UNESCAPED: [(char, char); 3] = [(' ', '!'), ('#', '['), (']', char::MAX)];
/// The characters that nobody escapes by choice, but among others.
const PLAIN: [(char, char); 3] = [(' ', '!'), ('#', '['), (']', '~')];
const SHORT_ESCAPES: [(char, u8); 8] = [
    ('"', b'"'),
    ('\\', b'\\'),
    ('/', b'/'),
    ('\u{8}', b'b'),
    ('\u{c}', b'f'),
    ('\n', b'n'),
    ('\r', b'r'),
    ('\t', b't'),
];

/// What a schema asks of a string.
pub struct Strings {
    pub least: u64,
    pub most: Option<u64>,
    pub patterns: Vec<Rc<Pattern>>,
}

/// Each pattern's state, and how many characters have been counted.
type Progress = (Vec<LazyStateID>, u64);

impl Strings {
    pub fn contain(&self, text: &str, deadline: Deadline) -> Result<bool, Error> {
        let length = text.chars().count() as u64;
        let has_length = (self.least..=self.most.unwrap_or(u64::MAX)).contains(&length);
        self.patterns
            .iter()
            .try_fold(has_length, |fits, pattern| Ok(fits && pattern.fits(text, deadline)?))
    }

    /// Each such string, in its quotes. Without a counter, a `\u` escape takes the count of characters up to the next
    /// multiple of `escape_stride`, so that neighbouring counts share the escape's many states.
    pub fn write(
        &self,
        nfa: &mut Nfa,
        escape_stride: u64,
        deadline: Deadline,
        next: State,
    ) -> Result<State, Error> {
        if self.patterns.len() > MAX_PATTERNS {
            return Err(Error::TooLarge);
        }
        let most = self.most.unwrap_or(u64::MAX);
        if self.least > most {
            return Ok(nfa.dead);
        }
        // A pattern may come to its end too soon, which only states can foresee.
        let counted_least = if self.patterns.is_empty() { self.least } else { 0 };
        let wants_counter = self.most.is_some() || counted_least > 1;
        nfa.misses_counter |= wants_counter && !nfa.has_counter;
        let is_counted = wants_counter && nfa.has_counter;
        let least = if is_counted { counted_least } else { self.least };
        let mark = nfa.mark(Lengths { least, most, is_counted })?;
        // What is left for the states to enforce.
        let (least, most) =
            if is_counted { (self.least - least, None) } else { (least, self.most) };

        let alphabet = self.alphabet(deadline)?;
        let close = nfa.text("\"", next)?;
        let start = nfa.junction()?;
        let first: Progress = (self.patterns.iter().map(|it| it.start()).collect(), 0);
        let mut junctions = HashMap::from([(first.clone(), start)]);
        let mut unvisited = vec![(first, start)];
        while let Some(((states, count), junction)) = unvisited.pop() {
            deadline.check()?;
            if is_counted || junction == start {
                nfa.link(junction, mark)?;
            }
            if count >= least && self.accept(&states)? {
                nfa.link(junction, close)?;
            }
            let (after_one, after_escape) = match most {
                None => ((count + 1).min(least), (count + 1).min(least)),
                Some(most) if count >= most => continue,
                Some(_) if count < least => (count + 1, count + 1),
                Some(most) => (count + 1, (count + 1).next_multiple_of(escape_stride).min(most)),
            };
            let steps = self.steps(&states, &alphabet)?;
            let has_escapes = steps.values().any(invites_escapes);
            for (states, characters) in steps {
                let mut junction_at = |count| {
                    let progress = (states.clone(), count);
                    if let Some(&known) = junctions.get(&progress) {
                        return Ok(known);
                    }
                    let new = nfa.junction()?;
                    junctions.insert(progress.clone(), new);
                    unvisited.push((progress, new));
                    Ok::<_, Error>(new)
                };
                let (next, next_if_escaped) = (junction_at(after_one)?, junction_at(after_escape)?);
                let step = character(nfa, &characters, has_escapes, next, next_if_escaped)?;
                nfa.link(junction, step)?;
            }
        }
        nfa.text("\"", start)
    }

    /// All characters, in classes that no pattern splits.
    fn alphabet(&self, deadline: Deadline) -> Result<Vec<ClassUnicode>, Error> {
        let mut alphabet = vec![class(&[('\0', char::MAX)])];
        for splitter in self.patterns.iter().flat_map(|pattern| &pattern.classes) {
            deadline.check()?;
            let split = |mut inside: ClassUnicode| {
                let mut outside = inside.clone();
                inside.intersect(splitter);
                outside.difference(splitter);
                [inside, outside]
            };
            let parts = alphabet.into_iter().flat_map(split);
            alphabet = parts.filter(|part| !part.ranges().is_empty()).collect();
        }
        Ok(alphabet)
    }

    fn accept(&self, states: &[LazyStateID]) -> Result<bool, Error> {
        let mut each = self.patterns.iter().zip(states);
        each.try_fold(true, |all, (pattern, &state)| Ok(all && pattern.accepts(state)?))
    }

    /// The states that one more character can lead to, each with the characters that do.
    fn steps(
        &self,
        states: &[LazyStateID],
        alphabet: &[ClassUnicode],
    ) -> Result<BTreeMap<Vec<LazyStateID>, ClassUnicode>, Error> {
        let mut steps = BTreeMap::new();
        for characters in alphabet {
            let sample = characters.ranges()[0].start().to_string();
            let each = self.patterns.iter().zip(states);
            let after = each.map(|(pattern, &state)| pattern.read(state, &sample));
            if let Some(after) = after.collect::<Result<Option<Vec<_>>, _>>()? {
                steps.entry(after).or_insert_with(ClassUnicode::empty).union(characters);
            }
        }
        Ok(steps)
    }
}

/// Exactly `text`, in its quotes.
pub fn constant(nfa: &mut Nfa, text: &str, next: State) -> Result<State, Error> {
    // No state would be added, so the limit on the automaton's size would not end the work.
    if next == nfa.dead {
        return Ok(next);
    }
    let mut state = nfa.text("\"", next)?;
    for one in text.chars().rev() {
        let one = class(&[(one, one)]);
        state = character(nfa, &one, invites_escapes(&one), state, state)?;
    }
    let length = text.chars().count() as u64;
    let mark = nfa.mark(Lengths { least: length, most: length, is_counted: false })?;
    let state = nfa.either([state, mark])?;
    nfa.text("\"", state)
}

/// Where only plain characters may come, no backslash is allowed, which keeps the automaton small.
fn invites_escapes(characters: &ClassUnicode) -> bool {
    let mut others = characters.clone();
    others.difference(&class(&PLAIN));
    !others.ranges().is_empty()
}

/// One of `characters`. After a `\u` escape comes `next_if_escaped`.
fn character(
    nfa: &mut Nfa,
    characters: &ClassUnicode,
    has_escapes: bool,
    next: State,
    next_if_escaped: State,
) -> Result<State, Error> {
    let mut options = Vec::new();
    let mut unescaped = class(&UNESCAPED);
    unescaped.intersect(characters);
    for bytes in unescaped.iter().flat_map(|range| Utf8Sequences::new(range.start(), range.end())) {
        let mut backwards = bytes.as_slice().iter().rev();
        options.push(backwards.try_fold(next, |next, it| nfa.byte(it.start..=it.end, next))?);
    }
    if has_escapes {
        let has = |one| characters.iter().any(|range| (range.start()..=range.end()).contains(&one));
        let letters = SHORT_ESCAPES.iter().filter(|(one, _)| has(*one)).map(|&(_, letter)| letter);
        let short = nfa.one_of(&Vec::from_iter(letters), next)?;
        let units = utf16(nfa, characters, next_if_escaped)?;
        let long = nfa.text("u", units)?;
        let escape = nfa.either([short, long])?;
        options.push(nfa.text("\\", escape)?);
    }
    nfa.either(options)
}

/// What follows `\u` for one of `characters`: four digits, or the two halves of a surrogate pair.
fn utf16(nfa: &mut Nfa, characters: &ClassUnicode, next: State) -> Result<State, Error> {
    let mut options = Vec::new();
    for range in characters.iter() {
        let (low, high) = (u128::from(range.start()), u128::from(range.end()));
        for units in [low..=high.min(0xd7ff), low.max(0xe000)..=high.min(0xffff)] {
            if !units.is_empty() {
                options.push(hex(nfa, 4, units, next)?);
            }
        }
        let Some(high) = high.checked_sub(0x1_0000) else { continue };
        for [first, second] in by_leading_digit(low.saturating_sub(0x1_0000)..=high, 0x400) {
            let second = hex(nfa, 4, 0xdc00 + second.start()..=0xdc00 + second.end(), next)?;
            let second = nfa.text("\\u", second)?;
            options.push(hex(nfa, 4, 0xd800 + first.start()..=0xd800 + first.end(), second)?);
        }
    }
    nfa.either(options)
}

/// A number of `range` as `count` hexadecimal digits, in either case.
fn hex(
    nfa: &mut Nfa,
    count: u32,
    range: RangeInclusive<u128>,
    next: State,
) -> Result<State, Error> {
    if count == 0 {
        return Ok(next);
    }
    let mut options = Vec::new();
    for [digits, rest] in by_leading_digit(range, 16_u128.pow(count - 1)) {
        let after = hex(nfa, count - 1, rest, next)?;
        let (low, high) = (*digits.start() as u8, *digits.end() as u8);
        options.push(nfa.byte(b'0' + low..=b'0' + high.min(9), after)?);
        for ten in [b'a', b'A'] {
            options.push(nfa.byte(ten + low.max(10) - 10..=ten + high - 10, after)?);
        }
    }
    nfa.either(options)
}
