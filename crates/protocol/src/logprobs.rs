//! Log-probabilities, which a buyer may ask for and no claim covers.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Token;

/// Which log-probabilities a user would like. They are in no signature and no claim, so nothing holds a
/// server to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WantedLogprobs {
    /// For each token, those of so many of the likeliest too. At most [`Self::MAX_RIVALS`] count.
    pub rivals: u32,
    /// Whether the prompt's tokens have them too, from the second.
    pub with_prompt: bool,
}

impl WantedLogprobs {
    /// As at OpenAI.
    pub const MAX_RIVALS: u32 = 20;
}

/// How likely the model found a token, before any steering or temperature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Logprob {
    /// The token.
    pub token: Token,
    /// The natural logarithm of its probability, times -65,536.
    pub surprise_q16: u32,
}
