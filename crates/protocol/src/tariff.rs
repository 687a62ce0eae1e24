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

/// The start of a prompt that a server says it had cached, and what it takes off the price for that.
///
/// Nobody can check it, and nobody needs to: it only ever lowers the price. A watcher has no such cache, so
/// collateral, fees and audits count the whole prompt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CachedPrefix {
    /// How many tokens.
    pub tokens: u32,
    /// So many percent of their price are not charged.
    pub discount: u8,
}

impl CachedPrefix {
    /// No server bills fewer tokens as cached. Short prompts thus cost the same each time, and go to any server.
    pub const LEAST_TOKENS: u32 = 64;

    /// Whether it can be said of a prompt of so many tokens.
    pub fn fits(self, prompt: u32) -> bool {
        (1..=prompt).contains(&self.tokens) && (1..=100).contains(&self.discount)
    }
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

    /// The same, less the discount for any `cached` part of its prompt. A fraction of a credit is charged in full.
    pub fn price_with(self, lengths: Lengths, cached: Option<CachedPrefix>) -> Credits {
        let cached = cached.filter(|it| it.fits(lengths.prompt)).unwrap_or_default();
        let undiscounted = self.prompt_token.times(cached.tokens.into());
        let discount = u128::from(undiscounted.0) * u128::from(cached.discount) / 100;
        self.price(lengths) - Credits(discount as u64)
    }
}
