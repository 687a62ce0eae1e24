//! Every token that the judge has acknowledged can be read back, until its retention is over.

use std::sync::Arc;

use tollgate_judge::Replica;
use tollgate_protocol::{AnswerNo, Claim, Effect, LogTime, Outcome, Payload, Transcript};
use tollgate_segments::{Lookup, Store};

use super::history::{Answer, History, Knowledge};
use super::require;
use crate::scenario::{Kind, Scenario};
use crate::world::{Node, World};

/// What a power cut would leave of a replica's payloads. It is read from the disk, and takes nobody's word.
struct Stored(Store);

impl Stored {
    fn on(node: Node, world: &World) -> Self {
        let files = world.disks[node.index()].lock().payloads.0.fork();
        files.crash(world.scenario.seed);
        Self(Store::inspect(Arc::new(files)).expect("memory can be read"))
    }

    fn lacks(&self, number: AnswerNo, answer: &Answer) -> bool {
        let found = answer.payload_id.map(|id| self.0.get(&id.0, Some(number.0)));
        found.is_some_and(|it| !matches!(it, Ok(Lookup::Found(_))))
    }
}

impl Knowledge {
    /// The claims must still be kept, but not the tokens that `survivor` has yet to fetch.
    pub fn forget_tokens_not_on(&mut self, survivor: Node, world: &World) {
        let stored = Stored::on(survivor, world);
        for (&number, answer) in &mut self.answers {
            if stored.lacks(number, answer) {
                answer.tokens = None;
            }
        }
    }

    /// `node` calls itself whole, so the operator may now give up another disk.
    pub fn require_tokens_on(&self, node: Node, world: &World) {
        let stored = Stored::on(node, world);
        let replicas = Node::REPLICAS.map(|it| world.network.service::<Replica>(it));
        let now = replicas.iter().flatten().map(|it| it.status().now).max();
        let history = &mut *world.history.lock();
        for (&number, answer) in &self.answers {
            let is_owed = history.tokens_kept_until(number, &world.scenario) > now;
            let is_lacking = is_owed && stored.lacks(number, answer);
            require!(history.story, Durability, !is_lacking, "{node} is whole without {number}");
            history.story.count_many("tokens found on a refilled disk", is_owed.into());
        }
    }
}

impl History {
    /// `claim` was sent with `payload`, and has `got` this outcome.
    pub(super) fn learn_tokens(&mut self, claim: &Claim, payload: &[u8], got: &Outcome) {
        // A claim of an order that has been claimed already gets the first one's receipt.
        if let Ok(Effect::Claimed(receipt)) = got
            && receipt.body.root == claim.root
        {
            let Payload { prompt, output, .. } =
                borsh::from_slice(payload).expect("it was accepted");
            let answer = self.answers.entry(receipt.body.answer).or_default();
            answer.tokens = Some([prompt, output]);
            answer.payload_id = Some(claim.payload_id());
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
