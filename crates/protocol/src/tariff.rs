//! What a server asks for each token.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Credits, Lengths};

/// A price for each token.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct Tariff {
    /// For each token of the prompt, and each that the steering counts as.
    pub prompt_token: Credits,
    /// For each token of the output.
    pub output_token: Credits,
}

impl Tariff {
    /// Whether it pays at least as much as `other` for every answer.
    pub fn covers(self, other: Self) -> bool {
        self.prompt_token >= other.prompt_token && self.output_token >= other.output_token
    }

    /// The price of an answer of these lengths.
    pub fn price(self, lengths: Lengths) -> Credits {
        self.prompt_token.times(u64::from(lengths.prompt) + u64::from(lengths.steering_tokens()))
            + self.output_token.times(lengths.output.into())
    }
}
