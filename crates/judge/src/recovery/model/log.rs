//! A model log. An entry is only its term: with its index, that names it.

use std::fmt;

use crate::Position;

const CAPACITY: usize = 11;

/// The terms of the entries after the founding one, which is entry 0 of term 0.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Log {
    terms: [u8; CAPACITY],
    len: u8,
}

impl Log {
    pub fn len(self) -> u8 {
        self.len
    }

    pub fn last_term(self) -> u8 {
        self.terms().last().copied().unwrap_or(0)
    }

    pub fn last(self) -> Position {
        Position { term: self.last_term().into(), index: self.len.into() }
    }

    pub fn push(&mut self, term: u8) {
        self.terms[usize::from(self.len)] = term;
        self.len += 1;
    }

    pub fn prefix(mut self, len: u8) -> Self {
        self.len = self.len.min(len);
        self.terms[usize::from(self.len)..].fill(0);
        self
    }

    /// How many entries the two logs share.
    pub fn shared(self, other: Self) -> u8 {
        self.terms().iter().zip(other.terms()).take_while(|(a, b)| a == b).count() as u8
    }

    pub fn holds(self, other: Self) -> bool {
        self.shared(other) == other.len
    }

    fn terms(&self) -> &[u8] {
        &self.terms[..self.len.into()]
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.terms().fmt(f)
    }
}
