//! A party that believes in a false run.

use tollgate_model::Replay;
use tollgate_player::{Honest, Strategy, Trace};
use tollgate_protocol::{Image, Interval, NodeIndex, Root, StepIndex, Transcript};

/// Its run goes wrong at this step of this node, and stays wrong.
pub struct Liar {
    pub honest: Honest,
    pub node: u32,
    pub step: u32,
}

struct FalseRun {
    truth: Replay,
    node: u32,
    step: u32,
}

impl Strategy for Liar {
    fn trace(&self, transcript: &Transcript) -> Box<dyn Trace> {
        Box::new(FalseRun {
            truth: self.honest.replay(transcript),
            node: self.node,
            step: self.step,
        })
    }

    fn plays_again(&self) -> bool {
        false
    }
}

impl Trace for FalseRun {
    fn advance(&mut self, interval: Interval) -> bool {
        Trace::advance(&mut self.truth, interval)
    }

    fn roots(&mut self, interval: Interval, cuts: &[u32]) -> Vec<Root> {
        let is_false = |cut| match interval {
            Interval::Nodes { .. } => cut > self.node,
            Interval::Steps { node, .. } => (node.0, cut) > (self.node, self.step),
        };
        let roots = cuts.iter().zip(self.truth.roots(interval, cuts));
        roots.map(|(&cut, root)| if is_false(cut) { Root::default() } else { root }).collect()
    }

    fn image(&self) -> Image {
        self.truth.image()
    }

    fn start_root(&self) -> Root {
        self.truth.start_root()
    }

    fn cache_children(&mut self) -> [Root; 2] {
        self.truth.cache_children()
    }

    fn prove(&mut self, node: NodeIndex, step: StepIndex) -> Vec<u8> {
        self.truth.prove(node, step)
    }

    fn shed(&mut self) {}

    fn heap_bytes(&self) -> usize {
        0
    }
}
