//! One hash of every claim so far.
//!
//! The judge tells it in its [overview](crate::Overview). A party that is sent the claims by somebody
//! else works out the same hash from them. So one small reply from the judge confirms any number of
//! claims, with their tokens, and shows that none was left out.

use borsh::BorshSerialize;
use tollgate_vm::{MAX_TOKENS, tokens_root};

use crate::{AnswerId, AnswerNo, LogTime, PartyKey, Root, Task, Transcript, encode};

/// A [`Transcript`] with roots in place of its tokens.
#[derive(BorshSerialize)]
pub struct ClaimSummary<'a> {
    /// The claim's place in the log.
    pub answer: AnswerNo,
    /// The answer's id.
    pub id: AnswerId,
    /// Who claimed it.
    pub server: PartyKey,
    /// The model's root.
    pub model: Root,
    /// What was ordered, with the prompt's length and root.
    pub task: &'a Task,
    /// How many tokens were claimed.
    pub output_len: u32,
    /// Their Merkle root.
    pub output_root: Root,
    /// The claimed final state.
    pub root: Root,
    /// No challenge is accepted from this time on.
    pub window_closes_at: LogTime,
}

impl ClaimSummary<'_> {
    /// The hash of all claims up to this one, given that of all `before` it.
    pub fn hash_after(&self, before: Root) -> Root {
        let bytes = encode(&(before, self));
        tollgate_meter::charge_hashes(1, bytes.len());
        blake3::derive_key("tollgate 1 claims", &bytes).into()
    }
}

impl Transcript {
    /// None if the tokens cannot be those of any claim, or the prompt is not that of the task.
    pub fn summary(&self) -> Option<ClaimSummary<'_>> {
        let Self { answer, id, server, model, task, prompt, output, root, window_closes_at } = self;
        let is_possible = output.len() <= MAX_TOKENS && task.has_input(prompt);
        is_possible.then(|| ClaimSummary {
            answer: *answer,
            id: *id,
            server: *server,
            model: *model,
            task,
            output_len: output.len() as u32,
            output_root: tokens_root(output),
            root: *root,
            window_closes_at: *window_closes_at,
        })
    }
}
