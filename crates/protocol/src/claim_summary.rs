//! What the feed says of a claim. It never carries tokens.
//!
//! A [`ClaimSummary`] commits to all that a replay needs. A [`ClaimNote`] is the few bytes of it that a watcher
//! needs to draw its sample and to plan its work. The watcher fetches the transcripts of its sample, and holds
//! each against the digest in its note.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AnswerId, AnswerNo, Lengths, LogTime, PartyKey, PassLock, Root, encode};

/// The public facts of an accepted claim. They never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimSummary {
    /// The claim's place in the log.
    pub answer: AnswerNo,
    /// The answer's id.
    pub id: AnswerId,
    /// Who claimed it.
    pub server: PartyKey,
    /// The model's root.
    pub model: Root,
    /// The answer's size.
    pub lengths: Lengths,
    /// The state that the run starts in. It commits to the task and the prompt.
    pub start_root: Root,
    /// The commitment to the claimed tokens, as in the receipt.
    pub output_root: Root,
    /// The claimed final state.
    pub root: Root,
    /// As in the claim.
    pub pass_lock: PassLock,
    /// When its challenge window closes.
    pub window_closes_at: LogTime,
}

impl ClaimSummary {
    /// The [hash of all claims](crate::Overview::claims_hash) up to this one, given that of all `before` it.
    ///
    /// A party that gets its claims from a mirror works out the same hash. So one small reply from the judge
    /// confirms any number of them, and shows that none was left out.
    pub fn hash_after(&self, before: Root) -> Root {
        let bytes = encode(&(before, self));
        tollgate_meter::charge_hashes(1, bytes.len());
        blake3::derive_key("tollgate 1 claims", &bytes).into()
    }

    /// What a watcher is told of it.
    pub fn note(&self) -> ClaimNote {
        let Lengths { prompt, steering, output } = self.lengths;
        ClaimNote {
            answer: self.answer,
            window_closes_at: self.window_closes_at,
            id: self.id.into(),
            root: Prefix::from(self.root).half(),
            server: self.server.into(),
            model: self.model.into(),
            tokens: prompt.saturating_add(steering).saturating_add(output),
            digest: Prefix::of(&blake3::derive_key("tollgate 1 claim note", &encode(self))),
        }
    }
}

/// A claim in under 40 bytes on the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClaimNote {
    /// The claim's place in the log.
    pub answer: AnswerNo,
    /// When its challenge window closes.
    pub window_closes_at: LogTime,
    /// The start of the answer's id.
    pub id: Prefix,
    /// The first four bytes of the claimed final state.
    pub root: u32,
    /// The start of its server's key.
    pub server: Prefix,
    /// The start of its model's root.
    pub model: Prefix,
    /// The length of its prompt, steering and output together.
    pub tokens: u32,
    /// The start of the hash of its summary. That covers the answer's number, so to pass off another
    /// transcript takes 2^64 hashes for each answer.
    pub digest: Prefix,
}

/// The first eight bytes of a key, id or hash, as a big-endian number.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Prefix(pub u64);

impl Prefix {
    /// The first four of the bytes.
    pub fn half(self) -> u32 {
        (self.0 >> 32) as u32
    }

    fn of(name: &[u8; 32]) -> Self {
        Self(u64::from_be_bytes(*name.first_chunk().expect("a name is longer")))
    }
}

impl From<AnswerId> for Prefix {
    fn from(id: AnswerId) -> Self {
        Self::of(&id.0)
    }
}

impl From<PartyKey> for Prefix {
    fn from(key: PartyKey) -> Self {
        Self::of(&key.0)
    }
}

impl From<Root> for Prefix {
    fn from(root: Root) -> Self {
        Self::of(root.as_bytes())
    }
}

/// The first sixteen hexadecimal digits of the whole name.
impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}
