//! From a regular expression to the words of an [automaton](tollgate_model::spec::automaton).
//!
//! `regex-automata` makes the DFA, a transition at a time. Here its equal states are merged, and its rows are packed.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::Duration;

use regex_automata::hybrid::dfa::{Config, DFA};
use regex_automata::nfa::thompson::{self, WhichCaptures};
use regex_automata::util::start;
use regex_automata::{Anchored, MatchKind};
use regex_syntax::ast::{self, Ast, ClassSetBinaryOp, ClassSetItem, Flag};
use regex_syntax::hir::{Hir, Look};
use rustix::time::{ClockId, clock_gettime};
use tollgate_model::spec::automaton::{END, FIRST_CLASS, START, SYMBOL_BITS};
use tollgate_vm::MAX_STEERING;

use crate::Error;

/// A user's expression can name a class of 700 ranges in two bytes, so it is held to much less than a schema's.
const MAX_REGEX_BYTES: usize = 4096;
/// To fold the case of a class that has most of Unicode takes 5 ms.
const MAX_FOLDS: usize = 64;
const MAX_NFA_BYTES: usize = 2 << 20;
/// For the DFA and the sets of NFA states that it is made from.
const MAX_DFA_BYTES: usize = 4 << 20;
/// Memory does not bound the time well, since any transition may visit the whole NFA. An automaton that
/// fits an order usually takes less than a twentieth of this. It is processor time, since the refusal is final.
const MAX_DFA_TIME: Duration = Duration::from_secs(2);
/// The transitions that merging may look at, over all its rounds.
const MERGING_STEPS: usize = 20_000_000;

/// A state's symbols in ascending order, each with the state that it leads to. Others lead nowhere.
type Row = Vec<(u32, usize)>;

pub fn of_users_regex(regex: &str) -> Result<Vec<u32>, Error> {
    if regex.len() > MAX_REGEX_BYTES {
        return Err(Error::Regex(format!("it is longer than {MAX_REGEX_BYTES} bytes")));
    }
    let parsed = ast::parse::Parser::new().parse(regex).ok();
    let folds = parsed.and_then(|parsed| ast::visit(&parsed, Folds::default()).ok());
    if folds.is_some_and(|folds| folds > MAX_FOLDS) {
        return Err(Error::Regex(format!("it has over {MAX_FOLDS} classes and the flag i")));
    }
    of_regex(regex)
}

/// Counts the classes whose case may have to be folded, which is done before any deadline starts.
#[derive(Default)]
struct Folds {
    classes: usize,
    ignores_case: bool,
}

impl ast::Visitor for Folds {
    type Output = usize;
    type Err = Infallible;

    fn finish(self) -> Result<usize, Infallible> {
        Ok(if self.ignores_case { self.classes } else { 0 })
    }

    fn visit_pre(&mut self, part: &Ast) -> Result<(), Infallible> {
        let flags = match part {
            Ast::Flags(set) => Some(&set.flags),
            Ast::Group(group) => group.flags(),
            _ => None,
        };
        self.ignores_case |=
            flags.and_then(|it| it.flag_state(Flag::CaseInsensitive)) == Some(true);
        self.classes += usize::from(matches!(part, Ast::ClassBracketed(_) | Ast::ClassUnicode(_)));
        Ok(())
    }

    fn visit_class_set_item_pre(&mut self, item: &ClassSetItem) -> Result<(), Infallible> {
        self.classes +=
            usize::from(matches!(item, ClassSetItem::Bracketed(_) | ClassSetItem::Unicode(_)));
        Ok(())
    }

    fn visit_class_set_binary_op_pre(&mut self, _: &ClassSetBinaryOp) -> Result<(), Infallible> {
        self.classes += 2;
        Ok(())
    }
}

pub fn of_regex(regex: &str) -> Result<Vec<u32>, Error> {
    let dfa = lazy_dfa(regex)?;
    let classes: [u8; 256] = std::array::from_fn(|byte| dfa.byte_classes().get(byte as u8));
    let rows = merge(prune(rows(&dfa, &classes).ok_or(Error::TooLarge)?));
    if rows[0].is_empty() {
        return Err(Error::Regex("no text matches it".to_owned()));
    }
    let mut words = bytemuck::pod_collect_to_vec(&classes);
    words.extend(pack(&rows)?);
    Ok(words)
}

fn lazy_dfa(regex: &str) -> Result<DFA, Error> {
    let parsed = regex_syntax::parse(regex).map_err(|error| match error {
        regex_syntax::Error::Parse(error) => Error::Regex(error.kind().to_string()),
        regex_syntax::Error::Translate(error) => Error::Regex(error.kind().to_string()),
        _ => Error::Regex("it cannot be read".to_owned()),
    })?;
    if parsed.properties().look_set().contains_word_unicode() {
        return Err(Error::Regex(r"it has a word boundary; (?-u:\b) is one for ASCII".to_owned()));
    }
    let config = thompson::Config::new().which_captures(WhichCaptures::None);
    let nfa = (thompson::Compiler::new().configure(config.nfa_size_limit(Some(MAX_NFA_BYTES))))
        .build_from_hir(&Hir::concat(vec![parsed, Hir::look(Look::End)]))
        .map_err(|_| Error::TooLarge)?;
    // A full cache is an error, and is never cleared.
    let config = (Config::new().match_kind(MatchKind::All).cache_capacity(MAX_DFA_BYTES))
        .minimum_cache_clear_count(Some(0));
    DFA::builder().configure(config).build_from_nfa(nfa).map_err(|_| Error::TooLarge)
}

/// The states that can be reached, with the start first, unless a limit is passed. [`END`] leads back to
/// the start.
fn rows(dfa: &DFA, classes: &[u8; 256]) -> Option<Vec<Row>> {
    let (cache, deadline) = (&mut dfa.create_cache(), processor_time() + MAX_DFA_TIME);
    let mut states =
        vec![dfa.start_state(cache, &start::Config::new().anchored(Anchored::Yes)).ok()?];
    let mut numbers = HashMap::from([(states[0], 0)]);
    let mut bytes: Vec<u8> = (0..=255).collect();
    bytes.dedup_by_key(|byte| classes[usize::from(*byte)]);
    let mut rows = Vec::new();
    while let Some(&state) = states.get(rows.len()) {
        if processor_time() > deadline {
            return None;
        }
        let accepts = dfa.next_eoi_state(cache, state).ok()?.is_match();
        let mut row = Row::from_iter(accepts.then_some((END, 0)));
        for &byte in &bytes {
            let next = dfa.next_state(cache, state, byte).ok()?;
            if !next.is_dead() {
                let number = *numbers.entry(next).or_insert_with(|| {
                    states.push(next);
                    states.len() - 1
                });
                row.push((FIRST_CLASS + u32::from(classes[usize::from(byte)]), number));
            }
        }
        rows.push(row);
    }
    Some(rows)
}

/// This thread's, which stands still while it is paused or waits for a core.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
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
        let symbols: Vec<_> = rows[state].iter().map(|&(symbol, _)| symbol as usize).collect();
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
            table[place + symbol as usize] = (places[next] as u32) << SYMBOL_BITS | symbol;
        }
    }
    Ok(table)
}
