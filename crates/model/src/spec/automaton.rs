//! A deterministic automaton over bytes, as an order carries it.
//!
//! Bytes that it never tells apart share a class, and the first [`CLASS_WORDS`] words hold each byte's
//! class. A table follows, in which the states' rows overlap. A state is the place where its row begins,
//! and each entry names the symbol that it is for. So a state with one way out takes one word.
//!
//! Where the model's [`Revision`] has a counter, a state also holds a count. An entry then names the next
//! row and an [`Action`], which changes the count and holds it against the bound in that row's first word.
//! So a string of at most a million characters takes no more states than one of any length.
//!
//! Any words are an automaton. Zeros follow the table, and a zero is for no symbol.

use std::hint::select_unpredictable;

use super::revision::Revision;

/// The high half of the entry that led here, and above that the count.
pub type State = u64;

/// The words that hold a class for each of the 256 bytes.
pub const CLASS_WORDS: usize = 64;
/// The state before the first byte.
pub const START: State = 0;
/// The state after a byte that is not allowed. Its row lies beyond any table, so nothing leads out of it.
pub const DEAD: State = 0xffff;
/// The symbol for the end of the text. A state accepts if this does not lead to [`DEAD`].
pub const END: u32 = 1;
/// The symbol of class 0. The other classes follow.
pub const FIRST_CLASS: u32 = 2;
/// An entry has its symbol in so many low bits, and the next state in the rest.
pub const SYMBOL_BITS: u32 = 16;
/// With a counter, a state has its row in so many low bits. The next two are an [`Action`].
pub const ROW_BITS: u32 = 14;
/// Where a state's count begins.
pub const COUNT_SHIFT: u32 = 16;
/// Where the bound begins in a row's first word. The bits below can keep the word from being any symbol's.
pub const BOUND_SHIFT: u32 = 10;
/// The highest bound. No output has so many bytes.
pub const MAX_BOUND: u32 = u32::MAX >> BOUND_SHIFT;

const _: () = assert!(tollgate_vm::MAX_STEERING <= 1 << ROW_BITS);
const _: () =
    assert!(tollgate_vm::MAX_TOKENS * super::spellings::MAX_SPELLING < MAX_BOUND as usize);

/// What entering a row does with the count. A count on the wrong side of the bound leads to [`DEAD`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// It becomes zero.
    Reset,
    /// It must not be above the bound.
    Keep,
    /// It grows by one, and must then not be above the bound.
    Increase,
    /// It must not be below the bound, and then becomes zero.
    Finish,
}

/// An automaton, read from its words.
#[derive(Clone, Debug)]
pub struct Automaton<'a> {
    classes: [u8; 256],
    table: &'a [u32],
    has_counter: bool,
}

impl<'a> Automaton<'a> {
    /// The automaton that consists of `words`, and zeros after them.
    pub fn new(words: &'a [u32], revision: Revision) -> Self {
        let (given, table) = words.split_at(words.len().min(CLASS_WORDS));
        let mut classes = [0; CLASS_WORDS];
        classes[..given.len()].copy_from_slice(given);
        Self { classes: bytemuck::cast(classes), table, has_counter: revision.has_counter() }
    }

    /// The state that `byte` leads to.
    #[inline]
    pub fn step(&self, state: State, byte: u8) -> State {
        let next = self.follow(state, FIRST_CLASS + u32::from(self.classes[usize::from(byte)]));
        if !self.has_counter {
            return next;
        }
        let bound = State::from(self.word(next, 0) >> BOUND_SHIFT);
        let is = |action: Action| next >> ROW_BITS == action as State;
        let count = (state >> COUNT_SHIFT) + State::from(is(Action::Increase));
        // An order chooses the actions, so a branch on them could be made to miss at every byte.
        let stays = is(Action::Keep) | is(Action::Increase);
        let is_out = stays & (count > bound) | is(Action::Finish) & (count < bound);
        let kept = select_unpredictable(stays, count, 0);
        select_unpredictable(is_out, DEAD, kept << COUNT_SHIFT | next)
    }

    /// The state that `bytes` lead to.
    pub fn read(&self, state: State, bytes: &[u8]) -> State {
        bytes.iter().fold(state, |state, &byte| self.step(state, byte))
    }

    /// Whether the text may end in `state`.
    pub fn accepts(&self, state: State) -> bool {
        self.follow(state, END) != DEAD
    }

    #[inline]
    fn follow(&self, state: State, symbol: u32) -> State {
        let entry = self.word(state, symbol);
        if entry % (1 << SYMBOL_BITS) == symbol { (entry >> SYMBOL_BITS).into() } else { DEAD }
    }

    /// The word at `offset` in the row of `state`.
    #[inline]
    fn word(&self, state: State, offset: u32) -> u32 {
        let row = if self.has_counter { state % (1 << ROW_BITS) } else { state };
        self.table.get(row as u32 as usize + offset as usize).copied().unwrap_or(0)
    }
}
