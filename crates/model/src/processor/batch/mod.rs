//! Many positions, of many runs, going through the graph together.
//!
//! The caller's thread walks the graph, and hands each node out to the helpers in pieces.

mod experts;
mod heads;
mod projection;
mod scratch;
mod survey;
mod vectors;

use tollgate_kernels::Isa;

use self::scratch::Grids;
use super::cache::Cache;
use super::threads::Pass;
use super::{Processor, Slot};
use crate::backend::Sampler;
use crate::spec::memory::Scratch;
use crate::spec::ops::Op;
use crate::spec::sampling::Sample;
use crate::weights::Weights;

/// Slots, and their scratch.
pub struct Batch<'a, 'b> {
    isa: Isa,
    weights: &'a Weights,
    pass: Pass<'a>,
    caches: &'a mut [&'b mut Cache],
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
    /// The caches must have a row for each slot.
    pub fn new(
        processor: &'a Processor,
        caches: &'a mut [&'b mut Cache],
        slots: &'a [Slot],
        samplers: usize,
    ) -> Self {
        let (isa, weights, live) = (processor.isa, processor.model.weights(), slots.len());
        let grids = Grids::take(&processor.model, slots, samplers);
        let pass = processor.begin_pass(live);
        Self { isa, weights, pass, caches, slots, samplers, live, grids }
    }

    /// Takes every slot from its token to its keys and values, and to its logits if it samples.
    pub fn forward(&mut self) {
        let weights = self.weights;
        let mut ops = weights.ops();
        loop {
            let done = match ops {
                [] | [Op::Steer, ..] => return,
                // Scratch is zero after a position, so all that lasts of one that samples nothing is
                // its keys and values. Whatever comes after the last of those would be dead work.
                [Op::Project { matrix, .. }, Op::Rotate { .. }, later @ ..]
                | [
                    Op::Project { matrix, .. },
                    Op::AdjustHeads { .. },
                    Op::Rotate { .. },
                    later @ ..,
                ] if !later.iter().any(|op| matches!(op, Op::Rotate { .. })) => {
                    self.live = self.samplers;
                    self.project_qkv(weights.matrix(matrix));
                    1
                }
                [Op::Project { matrix, .. }, Op::Activate, ..] => {
                    self.project_and_activate(weights.matrix(matrix));
                    2
                }
                [Op::Rotate { layer }, Op::Attend { layer: read, sinks }, ..] if read == layer => {
                    self.rotate_and_attend(*layer, weights.numbers(sinks));
                    2
                }
                [op, ..] => {
                    self.compute(op);
                    1
                }
            };
            ops = &ops[done..];
        }
    }

    /// Does one node for a batch of one slot, whose scratch is `scratch`.
    pub fn apply(&mut self, op: &Op, scratch: &mut Scratch) {
        self.grids.load(scratch);
        self.compute(op);
        self.grids.store(scratch);
    }

    fn compute(&mut self, op: &Op) {
        let weights = self.weights;
        match op {
            Op::Embed { matrix, gains } => {
                self.embed(weights.matrix(matrix), weights.numbers(gains))
            }
            Op::AdjustHeads { biases, gains } => {
                self.adjust_heads(weights.numbers(biases), weights.numbers(gains))
            }
            Op::AddNormalised { gains } => self.add_normalised(weights.numbers(gains)),
            Op::Normalise { gains } => self.normalise(weights.numbers(gains)),
            Op::Project { matrix, into } => self.project(weights.matrix(matrix), *into),
            Op::Rotate { layer } => self.rotate(*layer),
            Op::Attend { layer, sinks } => self.attend(*layer, weights.numbers(sinks)),
            Op::Activate => self.activate(),
            Op::Route { biases } => self.route(weights.numbers(biases)),
            Op::ProjectExperts { matrix, spread } => {
                self.project_experts(weights.matrix(matrix), spread)
            }
            Op::Mix => self.mix(),
            Op::Steer | Op::Truncate | Op::Sample | Op::Finish => {
                unreachable!("{op:?} needs no batch")
            }
        }
    }

    /// The logits of a slot that samples.
    pub fn logits(&self, slot: usize) -> &[i32] {
        &self.grids.logits.row(slot)[..self.weights.shape().vocabulary]
    }

    /// The token of each slot that samples.
    pub fn sample(&self, samplers: &[Sampler]) -> Vec<Sample> {
        let mut samples = vec![Sample::default(); self.samplers];
        let cycles = self.samplers * self.weights.shape().vocabulary;
        self.pass.for_each(cycles, samples.iter_mut().enumerate(), |(index, sample)| {
            *sample = samplers[index].sample(self.isa, self.logits(index));
        });
        samples
    }
}
