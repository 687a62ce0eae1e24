//! Every token that the judge has acknowledged can be read back, until its retention is over.

use tollgate_protocol::{AnswerNo, Claim, Effect, LogTime, Outcome, Payload, Transcript};

use super::history::History;
use super::require;
use crate::scenario::{Kind, Scenario};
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
    pub fn tokens_kept_until(&self, answer: AnswerNo, scenario: &Scenario) -> Option<LogTime> {
        let answer = self.answers.get(&answer)?;
        // A salvage need keep no claim that its survivor lacked, and may keep the header alone.
        let is_owed = answer.tokens.is_some() || scenario.kind != Kind::Salvages;
        let (receipt, _) = answer.receipt.as_ref().filter(|_| is_owed)?;
        Some(receipt.window_closes_at.after(scenario.genesis.settings.retention_ms))
    }
}
