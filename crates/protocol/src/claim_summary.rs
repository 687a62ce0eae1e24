//! What is public of a filed claim, and one hash of every claim so far.
//!
//! The judge tells that hash in its [overview](crate::Overview). A party that is sent the claims by somebody
//! else works out the same hash from them. So one small reply from the judge confirms any number of
//! claims, and shows that none was left out.

use borsh::{BorshDeserialize, BorshSerialize};
use tollgate_merkle::Domain;

use crate::{AnswerId, AnswerNo, Lengths, LogTime, PartyKey, PassLock, Root, encode};

const CLAIMS: Domain = Domain::new("tollgate claims");

/// A [`Transcript`](crate::Transcript) with roots in place of its task and tokens.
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
    /// The run's first state, which commits to the task and the prompt.
    pub start_root: Root,
    /// The [commitment](crate::OutputKey::root) to the output.
    pub output_root: Root,
    /// The claimed final state.
    pub root: Root,
    /// As in the claim.
    pub pass_lock: PassLock,
    /// As in its [`Transcript`](crate::Transcript::window_closes_at).
    pub window_closes_at: LogTime,
}

impl ClaimSummary {
    /// The hash of all claims up to this one, given that of all `before` it.
    pub fn hash_after(&self, before: Root) -> Root {
        CLAIMS.hash(&encode(&(before, self)))
    }
}
