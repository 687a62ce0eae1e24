//! How an honest standby plays: for right answers only.
//!
//! True roots cannot save a wrong answer, and would only put its verdict off.

use tollgate_model::Replay;
use tollgate_protocol::{
    Act, Course, Duty, Interval, NodeIndex, Root, StepIndex, Token, Transcript,
};

use crate::{Honest, Line, Strategy, Trace, respond};

/// Plays by the true runs of a model, and makes no move for a claim that they do not bear out.
pub struct Vouching(pub Honest);

impl Strategy for Vouching {
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        let replay = self.0.replay(transcript);
        Box::new(UntilWrong { replay, claimed: transcript.output.clone() })
    }

    fn respond(
        &self,
        _: Line,
        transcript: &Transcript,
        course: Course<'_>,
        trace: &mut dyn Trace,
        duty: &Duty,
    ) -> Option<Act> {
        trace.ends_in(transcript.root).then(|| respond(course, trace, duty))?
    }
}

/// A replay that stops at the first wrong token. From there on it would have to decode, which takes
/// longer than the batched replay that a server's deadlines allow for.
struct UntilWrong {
    replay: Replay,
    claimed: Vec<Token>,
}

impl UntilWrong {
    fn may_be_right(&self) -> bool {
        self.claimed.starts_with(self.replay.run().output())
    }
}

impl Trace for UntilWrong {
    fn advance(&mut self, interval: Interval) -> bool {
        // Every move waits for the whole run, which says whether the claim is right.
        self.may_be_right() && (self.replay.advance() || Trace::advance(&mut self.replay, interval))
    }

    fn ends_in(&mut self, root: Root) -> bool {
        while self.advance_to_end() {}
        self.may_be_right() && self.replay.root() == root
    }

    fn roots(&mut self, interval: Interval, cuts: &[u32]) -> Vec<Root> {
        self.replay.roots(interval, cuts)
    }

    fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8> {
        self.replay.prove(node, step)
    }

    fn shed(&mut self) {
        self.replay.shed();
    }

    fn heap_bytes(&self) -> usize {
        self.replay.bytes() + size_of_val(&self.claimed[..])
    }
}
