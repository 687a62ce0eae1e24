//! From a nondeterministic automaton to the words of an order's [automaton](tollgate_model::spec::automaton).
//!
//! `regex-automata` makes the DFA, a transition at a time. Here its equal states and equal bytes are merged,
//! and its rows are packed.

use std::collections::HashMap;

use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, Config, DFA};
use regex_automata::nfa::thompson::NFA;
use regex_automata::util::start;
use regex_automata::{Anchored, MatchKind};
use tollgate_model::spec::automaton::{END, FIRST_CLASS, ROW_BITS, START, SYMBOL_BITS};
use tollgate_vm::MAX_STEERING;

use crate::counting::{self, Guard, Lengths, Place, Row};
use crate::error::{Deadline, Error};

/// For the DFA and the sets of NFA states that it is made from.
const MAX_DFA_BYTES: usize = 8 << 20;
/// The transitions that merging may look at, over all its rounds.
const MERGING_STEPS: usize = 20_000_000;

/// The words for the texts that `nfa` accepts, or `None` if there are no such texts. Its patterns after
/// the first are `marks`.
pub fn words(nfa: NFA, marks: &[Lengths], deadline: Deadline) -> Result<Option<Vec<u32>>, Error> {
    let mut dfa = LazyDfa::new(nfa, MAX_DFA_BYTES)?;
    let mut classes = std::array::from_fn(|byte| dfa.dfa.byte_classes().get(byte as u8));
    let (rows, places) = rows(&mut dfa, &classes, marks, deadline)?;
    let mut rows = prune(rows);
    if rows[0].is_empty() {
        return Ok(None);
    }
    counting::add_guards(&mut rows, &places)?;
    // The first pass shortens the rows that merging reads. Merged states then make more bytes equal.
    merge_classes(&mut rows, &mut classes);
    let mut rows = merge(rows);
    merge_classes(&mut rows, &mut classes);
    let mut words = bytemuck::pod_collect_to_vec(&classes);
    words.extend(pack(&rows)?);
    Ok(Some(words))
}

/// A DFA whose states are made when they are first reached.
pub struct LazyDfa {
    dfa: DFA,
    cache: Cache,
    pub start: LazyStateID,
}

impl LazyDfa {
    /// A step fails once the states take more than `bytes`.
    pub fn new(nfa: NFA, bytes: usize) -> Result<Self, Error> {
        // A full cache is never cleared, so a state keeps its id.
        let config = (Config::new().match_kind(MatchKind::All).cache_capacity(bytes))
            .minimum_cache_clear_count(Some(0));
        let dfa = DFA::builder().configure(config).build_from_nfa(nfa);
        let dfa = dfa.map_err(|_| Error::TooLarge)?;
        let mut cache = dfa.create_cache();
        let start = dfa.start_state(&mut cache, &start::Config::new().anchored(Anchored::Yes));
        Ok(Self { start: start.map_err(|_| Error::TooLarge)?, dfa, cache })
    }

    pub fn step(&mut self, state: LazyStateID, byte: u8) -> Result<LazyStateID, Error> {
        self.dfa.next_state(&mut self.cache, state, byte).map_err(|_| Error::TooLarge)
    }

    pub fn accepts(&mut self, state: LazyStateID) -> Result<bool, Error> {
        let last = self.dfa.next_eoi_state(&mut self.cache, state);
        last.map(|last| last.is_match()).map_err(|_| Error::TooLarge)
    }

    /// Whether the first pattern may end in `state`, and those of `marks` whose patterns may.
    fn endings(
        &mut self,
        state: LazyStateID,
        marks: &[Lengths],
    ) -> Result<(bool, Vec<Lengths>), Error> {
        let last = self.dfa.next_eoi_state(&mut self.cache, state).map_err(|_| Error::TooLarge)?;
        let count = if last.is_match() { self.dfa.match_len(&self.cache, last) } else { 0 };
        let patterns =
            (0..count).map(|it| self.dfa.match_pattern(&self.cache, last, it).as_usize());
        let found = Vec::from_iter(patterns.filter_map(|it| Some(marks[it.checked_sub(1)?])));
        Ok((found.len() < count, found))
    }
}

/// The states that can be reached, with the start first. [`END`] leads back to the start.
fn rows(
    dfa: &mut LazyDfa,
    classes: &[u8; 256],
    marks: &[Lengths],
    deadline: Deadline,
) -> Result<(Vec<Row>, Vec<Place>), Error> {
    let mut states = vec![(dfa.start, Place::Outside)];
    let mut numbers = HashMap::from([(states[0], 0)]);
    let mut bytes: Vec<u8> = (0..=255).collect();
    bytes.dedup_by_key(|byte| classes[usize::from(*byte)]);
    let mut rows = Vec::new();
    while let Some(&(state, place)) = states.get(rows.len()) {
        // Memory does not bound the time well, since any transition may visit the whole NFA.
        deadline.check()?;
        let mut row = Row::from_iter(dfa.endings(state, marks)?.0.then_some((END, 0)));
        for &byte in &bytes {
            let next = dfa.step(state, byte)?;
            if !next.is_dead() {
                let next = (next, place.after(byte, &dfa.endings(next, marks)?.1)?);
                let number = *numbers.entry(next).or_insert_with(|| {
                    states.push(next);
                    states.len() - 1
                });
                row.push((FIRST_CLASS + u32::from(classes[usize::from(byte)]), number));
            }
        }
        rows.push(row);
    }
    Ok((rows, states.into_iter().map(|(_, place)| place).collect()))
}

/// Gives one class to all the bytes that no state tells apart. The library joins only neighbouring bytes.
fn merge_classes(rows: &mut [Row], classes: &mut [u8; 256]) {
    let mut columns = vec![Vec::new(); classes.len()];
    for (state, row) in rows.iter().enumerate() {
        for &(symbol, next) in row.iter().filter(|&&(symbol, _)| is_class(symbol)) {
            columns[(symbol - FIRST_CLASS) as usize].push((state, next));
        }
    }
    let mut numbers = HashMap::new();
    let renumber = |column| {
        let number = numbers.len() as u8;
        *numbers.entry(column).or_insert(number)
    };
    let merged = Vec::from_iter(columns.into_iter().map(renumber));
    *classes = classes.map(|class| merged[usize::from(class)]);
    for row in rows {
        for (symbol, _) in row.iter_mut().filter(|(symbol, _)| is_class(*symbol)) {
            *symbol = FIRST_CLASS + u32::from(merged[(*symbol - FIRST_CLASS) as usize]);
        }
        row.sort_unstable();
        row.dedup();
    }
}

fn is_class(symbol: u32) -> bool {
    symbol != END && Guard::of(symbol).is_none()
}

/// Cuts every way into a state from which no text is accepted.
fn prune(mut rows: Vec<Row>) -> Vec<Row> {
    let mut sources = vec![Vec::new(); rows.len()];
    let mut found = Vec::new();
    for (state, row) in rows.iter().enumerate() {
        for &(symbol, next) in row {
            if symbol == END { found.push(state) } else { sources[next].push(state) }
        }
    }
    let mut is_live = vec![false; rows.len()];
    while let Some(state) = found.pop() {
        is_live[state] = true;
        found.append(&mut sources[state]);
    }
    rows.iter_mut().for_each(|row| row.retain(|&(symbol, next)| symbol == END || is_live[next]));
    rows
}

/// Merges the states that accept the same texts, by Moore's algorithm, unless that takes too long. The
/// library's own minimiser has no limit on its time.
fn merge(rows: Vec<Row>) -> Vec<Row> {
    let steps_a_round: usize = rows.iter().map(|row| row.len() + 8).sum();
    let (mut groups, mut count) = (vec![0; rows.len()], 1);
    for _ in 0..MERGING_STEPS / steps_a_round {
        let mut numbers = HashMap::<Row, usize>::new();
        let regroup = |row: &Row| {
            let number = numbers.len();
            let row = row.iter().map(|&(symbol, next)| (symbol, groups[next])).collect();
            *numbers.entry(row).or_insert(number)
        };
        groups = rows.iter().map(regroup).collect();
        // Groups are numbered by their first states, so the same count means the same numbers.
        if numbers.len() == std::mem::replace(&mut count, numbers.len()) {
            let mut merged = vec![Row::new(); count];
            numbers.into_iter().for_each(|(row, number)| merged[number] = row);
            return merged;
        }
    }
    rows
}

/// Gives each row the first place of its own at which its entries are free.
fn pack(rows: &[Row]) -> Result<Vec<u32>, Error> {
    if rows.iter().map(|row| row.len().max(1)).sum::<usize>() > MAX_STEERING {
        return Err(Error::TooLarge);
    }
    let (mut is_place, mut is_used) = (vec![false; MAX_STEERING], vec![false; 2 * MAX_STEERING]);
    let mut places = vec![START as usize; rows.len()];
    // The start must be first. Long rows leave gaps, which short ones fill.
    let mut order: Vec<_> = (0..rows.len()).collect();
    order[1..].sort_by_key(|&state| std::cmp::Reverse(rows[state].len()));
    // No place before one that was found for the same symbols can fit them now.
    let mut searched = HashMap::<Vec<usize>, usize>::new();
    for state in order {
        let offset =
            |&(symbol, _): &_| if Guard::of(symbol).is_some() { 0 } else { symbol as usize };
        let symbols: Vec<_> = rows[state].iter().map(offset).collect();
        let fits =
            |&at: &usize| !is_place[at] && symbols.iter().all(|symbol| !is_used[at + symbol]);
        let from = searched.entry(symbols.clone()).or_default();
        let place = (*from..MAX_STEERING).find(fits).ok_or(Error::TooLarge)?;
        symbols.iter().for_each(|symbol| is_used[place + symbol] = true);
        (places[state], is_place[place], *from) = (place, true, place);
    }
    let mut table = vec![0; is_used.iter().rposition(|&is| is).map_or(0, |last| last + 1)];
    for (row, place) in rows.iter().zip(&places) {
        for &(symbol, next) in row {
            if Guard::of(symbol).is_some() {
                table[*place] = symbol;
                continue;
            }
            let action = rows[next].last().and_then(|it| Guard::of(it.0)).map_or(0, Guard::action);
            let next = action << ROW_BITS | places[next] as u32;
            table[place + symbol as usize] = next << SYMBOL_BITS | symbol;
        }
    }
    Ok(table)
}
