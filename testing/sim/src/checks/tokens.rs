//! Every token that the judge has acknowledged can be read back, until its retention is over.

use tollgate_protocol::{AnswerNo, Claim, Effect, LogTime, Outcome, Payload, Transcript};

use super::history::History;
use super::require;
use crate::world::Node;

impl History {
    /// `claim` was sent with `payload`, and has `got` this outcome.
    pub(super) fn learn_tokens(&mut self, claim: &Claim, payload: &[u8], got: &Outcome) {
        // A claim of an order that has been claimed already gets the first one's receipt.
        if let Ok(Effect::Claimed(receipt)) = got
            && receipt.body.root == claim.root
        {
            let Payload { prompt, output, .. } =
                borsh::from_slice(payload).expect("it was accepted");
            self.answers.entry(receipt.body.answer).or_default().tokens = Some([prompt, output]);
        }
    }

    pub(super) fn check_transcript(&mut self, replica: Node, read: &Transcript) {
        if let Some([prompt, output]) =
            self.answers.get(&read.answer).and_then(|it| it.tokens.as_ref())
        {
            let is_same = read.prompt == *prompt && read.output == *output;
            require!(
                self.story,
                Durability,
                is_same,
                "{replica} has other tokens for {}",
                read.answer
            );
            self.story.count("transcripts read back");
        }
    }

    /// The log time until which the tokens of an acknowledged answer are kept, at least.
    pub fn tokens_kept_until(&self, answer: AnswerNo, retention_ms: u64) -> Option<LogTime> {
        let (receipt, _) = self.answers.get(&answer)?.receipt.as_ref()?;
        Some(receipt.window_closes_at.after(retention_ms))
    }
}
