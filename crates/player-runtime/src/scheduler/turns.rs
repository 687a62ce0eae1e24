//! Sharing the workers among several challengers' keys.
//!
//! A key's deadlines count only its own moves. In the judge's one order, a key that owes little would
//! wait behind all that another owes. So each key has a line of its own, in the order in which the judge
//! counted that key's moves, and the line that has had the least work done goes next. A move that several
//! keys owe is still worked out once.

use std::collections::BTreeSet;

use rustc_hash::FxHashMap;
use tollgate_player::PartyNo;
use tollgate_protocol::{AnswerNo, SequenceNo, Work};

use super::Candidate;

/// A process with more keys than this is a generator of load, and keeps to the judge's one order.
pub(crate) const MOST_KEYS: usize = 16;

#[derive(Default)]
pub(super) struct Turns {
    keys: Vec<Key>,
    /// For each answer, the keys that have a clock there, and the number under which each last arrived.
    debtors: FxHashMap<AnswerNo, Vec<(PartyNo, SequenceNo)>>,
    /// The work that the latest key to go next had had. One that owed nothing has saved up no more.
    reached_us: u64,
}

#[derive(Default)]
struct Key {
    line: BTreeSet<(SequenceNo, Candidate)>,
    served_us: u64,
}

impl Turns {
    /// The answer must not be listed.
    pub fn note(&mut self, answer: AnswerNo, party: PartyNo, arrival: SequenceNo) {
        self.keys.resize_with(self.keys.len().max(party.index() + 1), Key::default);
        let debtors = self.debtors.entry(answer).or_default();
        match debtors.iter_mut().find(|it| it.0 == party) {
            Some((_, latest)) => *latest = arrival.max(*latest),
            None => debtors.push((party, arrival)),
        }
    }

    /// The answer must not be listed.
    pub fn forget(&mut self, answer: AnswerNo) {
        self.debtors.remove(&answer);
    }

    pub fn list(&mut self, candidate @ (urgency, answer): Candidate) {
        for &(party, arrival) in self.debtors.get(&answer).into_iter().flatten() {
            if urgency.is_owed() {
                self.keys[party.index()].line.insert((arrival.max(urgency.sequence()), candidate));
            }
        }
    }

    pub fn unlist(&mut self, candidate @ (urgency, answer): Candidate) {
        for &(party, arrival) in self.debtors.get(&answer).into_iter().flatten() {
            self.keys[party.index()].line.remove(&(arrival.max(urgency.sequence()), candidate));
        }
    }

    /// Whose turn it is, where `first` is first in the judge's order.
    pub fn next(&self, first: Candidate) -> Candidate {
        // Nobody may be known to owe it, or a worker may have another move of its answer in hand.
        let is_in_line = |&(party, arrival): &(PartyNo, SequenceNo)| {
            self.keys[party.index()].line.contains(&(arrival.max(first.0.sequence()), first))
        };
        if !self.debtors.get(&first.1).is_some_and(|debtors| debtors.iter().any(is_in_line)) {
            return first;
        }
        let head = |key: &Key| Some((key.served_us.max(self.reached_us), key.head()?));
        self.keys.iter().filter_map(head).min().map_or(first, |(_, candidate)| candidate)
    }

    /// A listed move is taken. It counts for the keys whose lines it heads.
    pub fn charge(&mut self, candidate: Candidate, work: Work) {
        let served = self.keys.iter().filter(|key| key.head().is_some()).map(|key| key.served_us);
        self.reached_us = self.reached_us.max(served.min().unwrap_or(0));
        for key in self.keys.iter_mut().filter(|key| key.head() == Some(candidate)) {
            key.served_us = key.served_us.max(self.reached_us).saturating_add(work.0);
        }
    }

    /// How many different moves are at the heads of the lines.
    pub fn heads(&self) -> usize {
        let is_new = |&(index, key): &(usize, &Key)| {
            key.head().is_some() && self.keys[..index].iter().all(|it| it.head() != key.head())
        };
        self.keys.iter().enumerate().filter(is_new).count()
    }
}

impl Key {
    fn head(&self) -> Option<Candidate> {
        self.line.first().map(|&(_, candidate)| candidate)
    }
}
