//! An answer with its tokens, as the judge gives it to those who may read them.

use borsh::BorshSerialize;
use tollgate_vm::{Image, MAX_STOP_TOKENS, MAX_TOKENS};

use crate::{
    AnswerId, AnswerNo, ClaimSummary, Lengths, LogTime, OutputKey, PartyKey, PassLock, PassProof,
    Payload, PayloadContext, PayloadId, Root, Task, Token, Transaction,
};

/// All that anyone needs to check an answer or to defend it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Transcript {
    /// The claim's place in the log.
    pub answer: AnswerNo,
    /// The answer's id.
    pub id: AnswerId,
    /// Who bought it. No [summary](Self::summary) covers this, and no verdict depends on it.
    pub user: PartyKey,
    /// Who claimed it.
    pub server: PartyKey,
    /// The model's root.
    pub model: Root,
    /// What was ordered.
    pub task: Task,
    /// The prompt.
    pub prompt: Vec<Token>,
    /// The claimed output.
    pub output: Vec<Token>,
    /// The claimed final state.
    pub root: Root,
    /// As in the claim.
    pub pass_lock: PassLock,
    /// From this time on, only its auditor may challenge it, or a seat until the
    /// [frontier](crate::Staffing::frontier) has passed it.
    pub window_closes_at: LogTime,
}

impl Transcript {
    /// The answer's size.
    pub fn lengths(&self) -> Lengths {
        Lengths::of(&self.task, self.output.len() as u32)
    }

    /// What is public of it, on the model of `image`. None if the tokens cannot be those of any claim, or
    /// the prompt is not that of the task.
    pub fn summary(&self, image: &Image) -> Option<ClaimSummary> {
        let Self { answer, id, server, model, ref task, root, pass_lock, window_closes_at, .. } =
            *self;
        let is_possible = self.output.len() <= MAX_TOKENS
            && task.stop.len() <= MAX_STOP_TOKENS
            && task.has_input(&self.prompt);
        is_possible.then(|| ClaimSummary {
            answer,
            id,
            server,
            model,
            lengths: self.lengths(),
            start_root: image.start_root(task),
            output_root: OutputKey::of(task.salt).root(&self.output),
            root,
            pass_lock,
            window_closes_at,
        })
    }

    /// An auditor's pass, given the two `children` of the cache's root that its replay has found.
    pub fn pass(&self, children: [Root; 2]) -> Transaction {
        let proof = PassProof::new(self.pass_lock, &self.task, &self.output, children);
        Transaction::Pass { answer: self.answer, proof: Box::new(proof) }
    }
}

/// What the rules know of an answer whose tokens are still kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeptClaim {
    /// What is public of it.
    pub summary: ClaimSummary,
    /// Where the rest is.
    pub payload_id: PayloadId,
}

impl KeptClaim {
    /// The whole answer, given the payload with that id.
    pub fn join(&self, payload: Payload) -> Transcript {
        let ClaimSummary { answer, id, server, model, root, pass_lock, window_closes_at, .. } =
            self.summary;
        let Payload { user, context: PayloadContext { task, .. }, prompt, output } = payload;
        Transcript {
            answer,
            id,
            user,
            server,
            model,
            task,
            prompt,
            output,
            root,
            pass_lock,
            window_closes_at,
        }
    }
}
