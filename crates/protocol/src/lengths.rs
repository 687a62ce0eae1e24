//! The size of an answer, in tokens.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Task;

/// The size of an answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lengths {
    /// Tokens in the prompt.
    pub prompt: u32,
    /// Words of steering.
    pub steering: u32,
    /// Tokens in the output.
    pub output: u32,
}

impl Lengths {
    /// So many words of steering count as one token of the prompt, in prices and in deadlines.
    pub const STEERING_A_TOKEN: u32 = 32;

    /// The lengths of an answer to `task` that has so many tokens of `output`.
    pub fn of(task: &Task, output: u32) -> Self {
        Self { prompt: task.prompt_len, steering: task.steering_len, output }
    }

    /// The lengths of an answer with no steering.
    pub const fn plain(prompt: u32, output: u32) -> Self {
        Self { prompt, steering: 0, output }
    }

    /// The tokens of the prompt that the steering counts as.
    pub fn steering_tokens(self) -> u32 {
        self.steering.div_ceil(Self::STEERING_A_TOKEN)
    }

    /// The tokens that are billed at the price of a prompt's: its own, and the steering's.
    pub fn input_tokens(self) -> u32 {
        self.prompt.saturating_add(self.steering_tokens())
    }

    /// The last output token is sampled but never embedded, so it has no position.
    pub fn positions(self) -> u32 {
        self.prompt + self.output - 1
    }
}
