//! What steering needs of a run while a batch has that run's cache.

use std::sync::Arc;

use tollgate_vm::Token;

use crate::spec::automaton::State;
use crate::spec::spellings::Spellings;
use crate::spec::steering::{Context, Steering};

pub struct History {
    /// The steering.
    pub words: Arc<[u32]>,
    /// The prompt, the output, and then the tokens that the batch expects to follow.
    pub tokens: Vec<Token>,
    pub prompt_len: usize,
    pub stop: Vec<Token>,
    /// A length of the output, and the automaton's state after it.
    pub known_state: (usize, State),
}

impl History {
    /// The context of each output token that the batch may sample, from the first.
    pub fn contexts<'a>(
        &'a self,
        steering: &Steering,
        spellings: Spellings<'a>,
    ) -> Vec<Context<'a>> {
        let (prompt, output) = self.tokens.split_at(self.prompt_len);
        let (mut read, mut state) = self.known_state;
        let context = |len: usize| {
            state = steering.advance(spellings, state, &output[read..len]);
            read = len;
            Context { spellings, prompt, output: &output[..len], stop: &self.stop, state }
        };
        (self.known_state.0..=output.len()).map(context).collect()
    }
}
