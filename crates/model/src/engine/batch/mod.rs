//! Many positions, of many runs, going through the graph together.
//!
//! The caller's thread walks the graph, and hands each node out to the helpers in pieces.

mod heads;
mod projection;
mod scratch;
mod survey;
mod vectors;

use tollgate_vm::Token;

pub use self::projection::BAND;
use self::scratch::Grids;
use super::threads::Pass;
use super::{Engine, Run, Slot};
use crate::kernels::Isa;
use crate::spec::graph::{Node, NodeKind};
use crate::spec::memory::Scratch;
use crate::weights::Weights;

/// Slots, and their scratch.
pub struct Batch<'a, 'b> {
    isa: Isa,
    weights: &'a Weights,
    pass: Pass<'a>,
    runs: &'a mut [&'b mut Run],
    slots: &'a [Slot],
    /// How many slots, from the first, sample a token.
    samplers: usize,
    /// How many slots, from the first, are still worked on.
    live: usize,
    grids: Grids,
}

impl Drop for Batch<'_, '_> {
    fn drop(&mut self) {
        self.grids.put_back();
    }
}

impl<'a, 'b> Batch<'a, 'b> {
    /// The runs' caches must have a row for each slot.
    pub fn new(
        engine: &'a Engine,
        runs: &'a mut [&'b mut Run],
        slots: &'a [Slot],
        samplers: usize,
    ) -> Self {
        let (isa, weights, live) = (engine.isa, engine.model.weights(), slots.len());
        let grids = Grids::take(&engine.model, slots, samplers);
        Self { isa, weights, pass: engine.begin_pass(live), runs, slots, samplers, live, grids }
    }

    /// Takes every slot from its token to its keys and values, and to its logits if it samples.
    pub fn forward(&mut self) {
        let (weights, layers) = (self.weights, self.weights.shape().layers);
        self.embed();
        for index in 0..layers {
            let layer = weights.layer(index);
            self.normalise(layer.attention_norm);
            // Scratch is zero after a position, so all that lasts of one that samples nothing is
            // its keys and values. The rest of its last layer would be dead work.
            if index + 1 == layers {
                self.live = self.samplers;
            }
            self.project_qkv(layer.qkv);
            self.rotate_and_attend(index);
            self.project_into_residual(layer.attention_output);

            self.normalise(layer.feed_norm);
            self.project(layer.gate_up);
            self.activate();
            self.project_into_residual(layer.down);
        }
        self.normalise(weights.output_norm());
        self.project_into_logits(weights.output());
    }

    /// Applies one `node` to a batch of one slot, whose scratch is `scratch`.
    pub fn apply(&mut self, node: Node, scratch: &mut Scratch) {
        self.grids.load(scratch);
        self.compute(node);
        self.grids.store(scratch);
    }

    fn compute(&mut self, node: Node) {
        let (weights, layer) = (self.weights, self.weights.layer(node.layer));
        match node.kind {
            NodeKind::Embed => self.embed(),
            NodeKind::AttentionNorm => self.normalise(layer.attention_norm),
            NodeKind::Qkv => self.project(layer.qkv),
            NodeKind::Rotate => self.rotate(node.layer),
            NodeKind::Attend => self.attend(node.layer),
            NodeKind::AttentionOutput => self.project_into_residual(layer.attention_output),
            NodeKind::FeedNorm => self.normalise(layer.feed_norm),
            NodeKind::GateUp => self.project(layer.gate_up),
            NodeKind::Activate => self.activate(),
            NodeKind::Down => self.project_into_residual(layer.down),
            NodeKind::OutputNorm => self.normalise(weights.output_norm()),
            NodeKind::Logits => self.project_into_logits(weights.output()),
            NodeKind::Sample | NodeKind::Finish => unreachable!("{node} needs no batch"),
        }
    }

    /// The logits of a slot that samples.
    pub fn logits(&self, slot: usize) -> &[i32] {
        &self.grids.logits.row(slot)[..self.weights.shape().vocabulary]
    }

    /// The token of each slot that samples.
    pub fn sample(&self) -> Vec<Token> {
        let mut tokens = vec![0; self.samplers];
        let cycles = self.samplers * self.weights.shape().vocabulary;
        self.pass.for_each(cycles, tokens.iter_mut().enumerate(), |(index, token)| {
            let Slot { run, position, .. } = self.slots[index];
            *token = self.runs[run].sampler(position).sample(self.isa, self.logits(index));
        });
        tokens
    }
}
