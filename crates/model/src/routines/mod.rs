//! Every kind of node as a routine for the VM.
//!
//! This code runs once, when a model is loaded, and what it does is write the program: `a * b`
//! here emits a `mul`. Each function has a namesake in [`spec`](crate::spec) that says what the
//! emitted code must compute, and tests hold the two to the same bytes.

mod attention;
mod byte_inputs;
mod experts;
mod fixed;
mod steering;
mod tokens;
mod vectors;

use std::ops::Range;

use tollgate_vm::{Graph, Program, Routine, Segment, Value};

use self::fixed::Fixed;
use crate::spec::graph::{LayerNodes, NodeKind};
use crate::spec::layout::{CacheLayout, ScratchLayout, WeightLayout};
use crate::spec::ops::{Op, Target};
use crate::spec::shape::Shape;

/// The program for `shape`, and the steps that each of its nodes may take.
pub fn assemble(shape: &Shape) -> (Program, Graph) {
    let (weights, scratch) = (&WeightLayout::new(shape), &ScratchLayout::new(shape));
    let routine = |&kind: &NodeKind| {
        Routine::new(|code| {
            let (cache, fixed) = (CacheLayout::new(shape), Fixed::new(code, weights.tables.start));
            Author { code, shape, weights, cache, scratch, fixed }.node(kind);
        })
    };
    let stage = |repeat: usize, kinds: &[NodeKind]| {
        (repeat as u32, kinds.iter().map(routine).collect::<Vec<_>>())
    };
    tollgate_vm::link(&[
        stage(1, &NodeKind::OPENING),
        stage(shape.layers, LayerNodes::of(shape).kinds()),
        stage(1, &NodeKind::CLOSING),
    ])
}

/// A routine being written, and what it needs to know.
struct Author<'r> {
    code: &'r Routine,
    shape: &'r Shape,
    weights: &'r WeightLayout,
    cache: CacheLayout,
    scratch: &'r ScratchLayout,
    fixed: Fixed<'r>,
}

impl<'r> Author<'r> {
    fn node(&self, kind: NodeKind) {
        if kind.serves_sampling() {
            self.halt_within_prompt();
        }
        match kind.op(self.shape, self.weights, 0) {
            Op::Embed { matrix, gains } => self.embed(&matrix, &gains),
            Op::AdjustHeads { biases, gains } => self.adjust_heads(&biases, &gains),
            Op::AddNormalised { gains } => self.add_normalised(&gains),
            Op::Normalise { gains } => self.normalise(&gains),
            Op::Project { matrix, into } => match into {
                Target::Product => self.project(&matrix, &self.scratch.product),
                Target::Residual => self.project_into_residual(&matrix),
                Target::Logits => self.project(&matrix, &self.scratch.logits),
            },
            Op::Rotate { .. } => self.rotate(),
            Op::Attend { sinks, .. } => self.attend(&sinks),
            Op::Activate => self.activate(),
            Op::Route { biases } => self.route(&biases),
            Op::ProjectExperts { matrix, spread } => self.project_experts(&matrix, &spread),
            Op::Mix => self.mix_experts(),
            Op::Steer => self.steer(),
            Op::Truncate => self.truncate(),
            Op::Sample => self.sample(),
            Op::Finish => self.finish(),
        }
    }

    /// A pointer to `region` of the weights. All layers share their routines, which name the first
    /// layer's regions; the stage's round then finds the node's own. Other stages have one round.
    fn weights(&self, region: &Range<usize>) -> Value<'r> {
        let first = &self.weights.layers[0];
        let layer_bytes = first.feed_post_norm.end - first.attention_norm.start;
        let start = Segment::Weights.address_within(region.start, self.weights.bytes);
        self.code.constant(start as i64) + self.code.round() * layer_bytes
    }

    /// A pointer to byte number `offset` of the cache's first row.
    fn first_row(&self, offset: usize) -> Value<'r> {
        self.code.constant(Segment::Cache.address_within(offset, self.cache.bytes) as i64)
    }

    /// A pointer to `region` of scratch.
    fn scratch(&self, region: &Range<usize>) -> Value<'r> {
        self.code.address(Segment::Scratch, region.start)
    }

    /// Zeroes `leaves` leaves from `pointer` on.
    fn clear(&self, pointer: Value<'_>, leaves: usize) {
        self.code.repeat(leaves, || self.code.clear(&pointer));
    }
}
