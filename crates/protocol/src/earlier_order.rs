//! Orders that were signed before there were salts.
//!
//! A server may have run one just before an upgrade, and have the claim in its outbox. The user's signature
//! covers the nonce and the task in the clear. So the claim shows them, as it would have under that release.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{LogTime, PartyKey, Root, Salt, Sampling, Signable, Tariff, Task, Token};

/// A frozen copy of such an order, with its task's fields in line.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EarlierOrder {
    /// Names the purchase.
    pub nonce: [u8; 16],
    pub(crate) server: PartyKey,
    pub(crate) model: Root,
    prompt_len: u32,
    steering_len: u32,
    prompt_root: Root,
    sampling: Sampling,
    stop: Vec<Token>,
    max_tokens: u32,
    pub(crate) tariff: Tariff,
    pub(crate) expires_at: LogTime,
    pub(crate) audit: bool,
}

impl Signable for EarlierOrder {
    const PURPOSE: &'static str = "tollgate 1 order";
}

impl EarlierOrder {
    /// What it asks for.
    pub fn task(&self) -> Task {
        let Self { prompt_len, steering_len, prompt_root, sampling, max_tokens, .. } = *self;
        let stop = self.stop.clone();
        Task { prompt_len, steering_len, prompt_root, sampling, stop, max_tokens, salt: Salt::NONE }
    }
}
