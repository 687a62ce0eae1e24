//! Many positions, of many runs, going through the graph together.

mod heads;

use std::cell::Cell;
use std::ops::Range;

use tollgate_vm::Token;

use super::grid::Grid;
use super::projection::{self, Effect, Projection};
use super::threads::Pass;
use super::{Engine, Run, elementwise};
use crate::spec::graph::NodeKind;
use crate::spec::memory::Scratch;
use crate::spec::sampling;
use crate::spec::tables::Tables;
use crate::weights::Matrix;

/// One position in a batch.
#[derive(Clone, Copy)]
pub struct Slot {
    /// An index into the batch's runs.
    pub run: usize,
    pub position: usize,
    pub token: Token,
}

/// Each slot's [`Scratch`], and what saves it work. Kept by a thread from one batch to the next.
#[derive(Default)]
struct Grids {
    residual: Grid<i32>,
    input: Grid<i16>,
    input_shift: Vec<u32>,
    query: Grid<i16>,
    product: Grid<i32>,
    logits: Grid<i32>,
    /// RoPE's cosines and sines, which are the same in every head and layer.
    rotations: Grid<i32>,
    /// One layer's keys and values, on their way to the cache.
    cached: Grid<i16>,
}

thread_local!(static GRIDS: Cell<Grids> = Cell::default());

/// Slots, and their scratch.
///
/// Scratch is zero after a position, so all that lasts of one that samples nothing is its keys and
/// values: the rest of its last layer is dead work. Such slots come last, and are left out of it.
pub struct Batch<'a, 'b> {
    engine: &'a Engine,
    pass: Pass<'a>,
    runs: &'a mut [&'b mut Run],
    slots: &'a [Slot],
    /// How many slots, from the first, need their logits.
    sampling: usize,
    grids: Grids,
}

impl Drop for Batch<'_, '_> {
    fn drop(&mut self) {
        GRIDS.set(std::mem::take(&mut self.grids));
    }
}

impl<'a, 'b> Batch<'a, 'b> {
    /// The runs' caches must have a row for each slot.
    pub fn new(
        engine: &'a Engine,
        runs: &'a mut [&'b mut Run],
        slots: &'a [Slot],
        sampling: usize,
    ) -> Self {
        let (weights, layout) = (engine.model.weights(), engine.model.scratch_layout());
        let (shape, count) = (weights.shape(), slots.len());
        let mut grids = GRIDS.take();
        grids.residual.reshape(count, shape.padded_width());
        grids.input.reshape(count, layout.input.len() / size_of::<i16>());
        grids.input_shift.resize(count, 0);
        grids.query.reshape(count, shape.query_width());
        grids.product.reshape(count, layout.product.len() / size_of::<i32>());
        grids.logits.reshape(sampling, shape.padded_vocabulary());
        grids.cached.reshape(count, 2 * shape.kv_width());
        grids.rotations.reshape(count, shape.padded_head());
        for (slot, row) in slots.iter().zip(grids.rotations.rows_mut(0..count)) {
            elementwise::rotations(Tables::get(), slot.position, weights.frequencies(), row);
        }
        let pass = engine.threads.begin_pass(projection::cycles(weights.bytes().len(), count));
        Self { engine, pass, runs, slots, sampling, grids }
    }

    /// Takes every slot from its token to its keys and values, and its logits if it samples.
    pub fn forward(&mut self) {
        let layers = self.engine.model.shape().layers;
        let is_run_by_run = self.suits_run_by_run();
        self.apply(NodeKind::Embed, 0, self.slots.len());
        for layer in 0..layers {
            let live = if layer + 1 < layers { self.slots.len() } else { self.sampling };
            for kind in NodeKind::LAYER {
                match kind {
                    NodeKind::Rotate if is_run_by_run => {}
                    NodeKind::Attend if is_run_by_run => self.attend_run_by_run(layer),
                    _ => self.apply(kind, layer, live),
                }
            }
        }
        self.apply(NodeKind::OutputNorm, 0, self.sampling);
        self.apply(NodeKind::Logits, 0, self.sampling);
    }

    /// Applies a node to the first `live` slots, and to the rest as far as the cache needs it.
    pub fn apply(&mut self, kind: NodeKind, layer_index: usize, live: usize) {
        let weights = self.engine.model.weights();
        let (shape, layer, all) = (weights.shape(), weights.layer(layer_index), self.slots.len());
        match kind {
            NodeKind::Embed => self.embed(),
            NodeKind::AttentionNorm => self.normalise(layer.attention_norm, all),
            NodeKind::Qkv if live == all => self.project_all(kind, layer.qkv, all),
            NodeKind::Qkv => {
                self.project(kind, layer.qkv, 0..shape.query_width(), live);
                self.project(kind, layer.qkv, shape.query_width()..layer.qkv.rows(), all);
            }
            NodeKind::Rotate => self.rotate(layer_index, live),
            NodeKind::Attend => self.attend(layer_index, live),
            NodeKind::AttentionOutput => self.project_all(kind, layer.attention_output, live),
            NodeKind::FeedNorm => self.normalise(layer.feed_norm, live),
            NodeKind::GateUp => self.project_all(kind, layer.gate_up, live),
            NodeKind::Activate => self.activate(live),
            NodeKind::Down => self.project_all(kind, layer.down, live),
            NodeKind::OutputNorm => self.normalise(weights.output_norm(), live),
            NodeKind::Logits => self.project_all(kind, weights.output(), live),
            NodeKind::Sample | NodeKind::Finish => unreachable!("{kind:?} changes a run's tokens"),
        }
    }

    /// The logits of a slot that samples.
    pub fn logits(&self, slot: usize) -> &[i32] {
        &self.grids.logits.row(slot)[..self.engine.model.shape().vocabulary]
    }

    /// The token that each sampling slot draws.
    pub fn sample(&self) -> Vec<Token> {
        let mut tokens = vec![0; self.sampling];
        let cycles = self.sampling * self.engine.model.shape().vocabulary;
        let (isa, tables) = (self.engine.isa, Tables::get());
        self.pass.for_each(cycles, tokens.iter_mut().enumerate(), |(index, token)| {
            let (slot, logits) = (self.slots[index], self.logits(index));
            let run = &self.runs[slot.run];
            let number = run.sampled_at(slot.position).expect("only sampling slots come first");
            *token = isa.vectorised(
                #[inline(always)]
                || sampling::sample(tables, logits, &run.task().sampling, number),
            );
        });
        tokens
    }

    /// Sets the scratch of the first slot, which samples.
    pub fn load(&mut self, scratch: &Scratch) {
        let grids = &mut self.grids;
        grids.residual.row_mut(0).copy_from_slice(&scratch.residual);
        grids.input.row_mut(0).copy_from_slice(&scratch.input);
        grids.input_shift[0] = scratch.input_shift;
        grids.query.row_mut(0).copy_from_slice(&scratch.query);
        grids.product.row_mut(0).copy_from_slice(&scratch.product);
        grids.logits.row_mut(0).copy_from_slice(&scratch.logits);
    }

    /// The inverse of [`Self::load`].
    pub fn store(&self, scratch: &mut Scratch) {
        let grids = &self.grids;
        scratch.residual.copy_from_slice(grids.residual.row(0));
        scratch.input.copy_from_slice(grids.input.row(0));
        scratch.input_shift = grids.input_shift[0];
        scratch.query.copy_from_slice(grids.query.row(0));
        scratch.product.copy_from_slice(grids.product.row(0));
        scratch.logits.copy_from_slice(grids.logits.row(0));
    }

    fn embed(&mut self) {
        let (engine, count) = (self.engine, self.slots.len());
        let (shape, embedding) = (engine.model.shape(), engine.model.weights().embedding());
        let rows = self.slots.iter().zip(self.grids.residual.rows_mut(0..count));
        self.pass.for_each(count * shape.width * 4, rows, |(slot, residual)| {
            let row = (slot.token as usize).min(shape.vocabulary - 1);
            engine.isa.vectorised(
                #[inline(always)]
                || elementwise::embed(embedding, row, residual),
            );
        });
    }

    /// For each live slot, lets `make` turn its residual stream and product into `length`
    /// activations at the start of the product, and narrows those into its input.
    #[inline(always)]
    fn set_inputs(&mut self, live: usize, length: usize, make: impl Fn(&[i32], &mut [i32]) + Sync) {
        let (engine, Grids { residual, input, input_shift, product, .. }) =
            (self.engine, &mut self.grids);
        let rows = product.rows_mut(0..live).zip(input.rows_mut(0..live)).zip(input_shift);
        self.pass.for_each(live * length * 2, rows.enumerate(), |(slot, row)| {
            let ((product, input), shift) = row;
            *shift = engine.isa.vectorised(
                #[inline(always)]
                || {
                    make(residual.row(slot), product);
                    elementwise::narrow(&product[..length], input)
                },
            );
        });
    }

    fn normalise(&mut self, gains: &[i32], live: usize) {
        let shape = self.engine.model.shape();
        self.set_inputs(
            live,
            gains.len(),
            #[inline(always)]
            |residual, product| elementwise::normalise(shape, residual, gains, product),
        );
    }

    fn activate(&mut self, live: usize) {
        let (hidden, tables) = (self.engine.model.shape().padded_hidden(), Tables::get());
        self.set_inputs(
            live,
            hidden,
            #[inline(always)]
            |_, product| {
                let (gates, ups) = product.split_at_mut(hidden);
                elementwise::activate(tables, gates, ups);
            },
        );
    }

    fn project_all(&mut self, kind: NodeKind, matrix: Matrix, live: usize) {
        self.project(kind, matrix, 0..matrix.rows(), live);
    }

    fn project(&mut self, kind: NodeKind, matrix: Matrix, matrix_rows: Range<usize>, live: usize) {
        let Grids { residual, input: inputs, input_shift, product, logits, .. } = &mut self.grids;
        let (results, effect) = match kind {
            NodeKind::AttentionOutput | NodeKind::Down => (residual, Effect::Add),
            NodeKind::Logits => (logits, Effect::Replace),
            _ => (product, Effect::Replace),
        };
        let (input_shifts, slots) = (&input_shift[..], live);
        Projection { matrix, matrix_rows, inputs, input_shifts, slots, effect }.run(
            self.engine.isa,
            &self.pass,
            results,
        );
    }
}
