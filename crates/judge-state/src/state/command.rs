//! What an entry holds.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_protocol::{Batch, Refusal, Transaction};
use tollgate_rules::Entry;

/// One of the things that an entry says.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Input for the rules: transactions, a tick or entropy.
    Rules(Entry),
    /// Every replica hashes its rows as they are after this entry.
    HashState,
    /// The leader's wall clock, once for each second of log time. It decides nothing, and lets a
    /// reader of old entries say when they were made.
    WallClock {
        /// Milliseconds since 1970.
        unix_ms: u64,
    },
    /// Every replica makes a checkpoint after this entry, which may become its anchor.
    Checkpoint,
}

impl Command {
    /// More than a full batch and a place for each of its transactions. Decoding stops there, since
    /// a command can take many times its length in memory.
    const MAX_BYTES: usize = 2 * Batch::MAX_SIGNED_BYTES;

    /// The ids of the payloads that a replica needs before it stores this.
    pub fn payload_ids(&self) -> Vec<[u8; 32]> {
        let Self::Rules(Entry::Transactions { batch, skipped }) = self else { return vec![] };
        let claims = batch.body.without(skipped).flatten().filter_map(|it| match it {
            Transaction::Claim(claim) => Some(claim.payload_id().0),
            _ => None,
        });
        claims.collect()
    }

    /// The commands in `bytes`, up to the first that is none.
    pub fn all_in(mut bytes: &[u8]) -> impl Iterator<Item = Result<Self, Refusal>> {
        std::iter::from_fn(move || {
            let mut first = bytes.get(..Self::MAX_BYTES).unwrap_or(bytes);
            let length = Some(first.len()).filter(|&length| length > 0)?;
            let command = Self::deserialize(&mut first);
            bytes = if command.is_ok() { &bytes[length - first.len()..] } else { &[] };
            Some(command.map_err(|_| Refusal::malformed("these bytes are no command")))
        })
    }
}
