//! A deterministic automaton over bytes, as an order carries it.
//!
//! Bytes that it never tells apart share a class, and the first [`CLASS_WORDS`] words hold each byte's
//! class. A table follows, in which the states' rows overlap. A state is the place where its row begins,
//! and each entry names the symbol that it is for. So a state with one way out takes one word.
//!
//! Any words are an automaton. Zeros follow the table, and a zero is for no symbol.

/// The words that hold a class for each of the 256 bytes.
pub const CLASS_WORDS: usize = 64;
/// The state before the first byte.
pub const START: u32 = 0;
/// The state after a byte that is not allowed. Its row lies beyond any table, so nothing leads out of it.
pub const DEAD: u32 = 0xffff;
/// The symbol for the end of the text. A state accepts if this does not lead to [`DEAD`].
pub const END: u32 = 1;
/// The symbol of class 0. The other classes follow.
pub const FIRST_CLASS: u32 = 2;
/// An entry has its symbol in so many low bits, and the next state in the rest.
pub const SYMBOL_BITS: u32 = 16;

/// An automaton, read from its words.
#[derive(Clone, Debug)]
pub struct Automaton<'a> {
    classes: [u8; 256],
    table: &'a [u32],
}

impl<'a> Automaton<'a> {
    /// The automaton that consists of `words`, and zeros after them.
    pub fn new(words: &'a [u32]) -> Self {
        let (given, table) = words.split_at(words.len().min(CLASS_WORDS));
        let mut classes = [0; CLASS_WORDS];
        classes[..given.len()].copy_from_slice(given);
        Self { classes: bytemuck::cast(classes), table }
    }

    /// The state that `byte` leads to.
    #[inline]
    pub fn step(&self, state: u32, byte: u8) -> u32 {
        self.follow(state, FIRST_CLASS + u32::from(self.classes[usize::from(byte)]))
    }

    /// The state that `bytes` lead to.
    pub fn read(&self, state: u32, bytes: &[u8]) -> u32 {
        bytes.iter().fold(state, |state, &byte| self.step(state, byte))
    }

    /// Whether the text may end in `state`.
    pub fn accepts(&self, state: u32) -> bool {
        self.follow(state, END) != DEAD
    }

    #[inline]
    fn follow(&self, state: u32, symbol: u32) -> u32 {
        let entry = self.table.get(state as usize + symbol as usize).copied().unwrap_or(0);
        if entry % (1 << SYMBOL_BITS) == symbol { entry >> SYMBOL_BITS } else { DEAD }
    }
}
