//! How an honest standby plays: for right answers only.
//!
//! True roots cannot save a wrong answer, and would only put its verdict off.

use tollgate_model::Replay;
use tollgate_protocol::{
    Bisection, Image, Interval, NodeIndex, PendingMove, Root, StepIndex, Transaction, Transcript,
};

use crate::{Honest, Line, Strategy, Trace, respond};

/// Plays by the true runs of a model, and makes no move for a claim that they do not bear out.
pub struct Vouching(pub Honest);

impl Strategy for Vouching {
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        Box::new(UntilWrong(self.0.replay(transcript)))
    }

    fn respond(
        &self,
        _: Line,
        transcript: &Transcript,
        bisection: Bisection<'_>,
        trace: &mut dyn Trace,
        pending_move: &PendingMove,
    ) -> Option<Transaction> {
        trace.ends_in(transcript.root).then(|| respond(bisection, trace, pending_move))?
    }
}

/// A replay that stops at the first wrong token. From there on it would have to decode, which takes
/// longer than the batched replay that a server's deadlines allow for.
struct UntilWrong(Replay);

impl Trace for UntilWrong {
    /// Every move waits for the whole run, which says whether the claim is right.
    fn advance(&mut self, interval: Interval) -> bool {
        !self.refutes_claim() && (self.0.advance() || Trace::advance(&mut self.0, interval))
    }

    fn refutes_claim(&self) -> bool {
        self.0.refutes_claim()
    }

    fn roots(&mut self, interval: Interval, cuts: &[u32]) -> Vec<Root> {
        self.0.roots(interval, cuts)
    }

    fn image(&self) -> Image {
        self.0.image()
    }

    fn start_root(&self) -> Root {
        self.0.start_root()
    }

    fn cache_children(&mut self) -> [Root; 2] {
        self.0.cache_children()
    }

    fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8> {
        self.0.prove(node, step)
    }

    fn is_narrowed(&self) -> bool {
        self.0.is_narrowed()
    }

    fn shed(&mut self) {
        self.0.shed();
    }

    fn heap_bytes(&self) -> usize {
        self.0.bytes()
    }
}
