//! What an entry holds.

use std::ops::Range;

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
    /// The operator has given entries up, so a new history begins. A term cannot show that, since one replica can
    /// push it into any epoch. The leader puts this ahead of all else, until it has been applied.
    BeginHistory {
        /// The history's first. The command does nothing unless that is above the last history's.
        epoch: u64,
    },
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
    pub fn all_in(bytes: &[u8]) -> impl Iterator<Item = Result<Self, Refusal>> {
        Self::spans_in(bytes).map(|(_, command)| command)
    }

    /// The same, each with where it lies in `bytes`.
    pub(crate) fn spans_in(
        bytes: &[u8],
    ) -> impl Iterator<Item = (Range<usize>, Result<Self, Refusal>)> {
        let mut end = 0;
        std::iter::from_fn(move || {
            let start = Some(end).filter(|&start| start < bytes.len())?;
            let limit = bytes.len().min(start + Self::MAX_BYTES);
            let mut unread = &bytes[start..limit];
            let command = Self::deserialize(&mut unread);
            end = if command.is_ok() { limit - unread.len() } else { bytes.len() };
            Some((
                start..end,
                command.map_err(|_| Refusal::malformed("these bytes are no command")),
            ))
        })
    }
}
