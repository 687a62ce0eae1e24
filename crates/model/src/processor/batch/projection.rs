//! The nodes of a batch that multiply a matrix by its inputs.

use std::cell::Cell;
use std::ops::Range;

use tollgate_kernels::{Isa, product_cycles, vectorised};

use super::{Batch, Grids};
use crate::processor::elementwise::{self, Effect};
use crate::processor::grid::{Block, Grid, cut};
use crate::processor::inputs::Inputs;
use crate::processor::product;
use crate::spec::architecture::Activation;
use crate::spec::layout::PANEL_ROWS;
use crate::spec::ops::Target;
use crate::weights::Matrix;

/// A band is the positions that share one reading of the weights. If every thread can have one this
/// large, it does: their vectors then stay in its cache from node to node.
const MIN_OWN_BAND: usize = 48;

/// A band is a multiple of this, which fills the kernels' tiles.
const BAND_STEP: usize = 16;

/// Blocks for each thread. With many, the last to finish keeps the others waiting less.
const BLOCKS_PER_THREAD: usize = 8;

impl Batch<'_, '_> {
    pub(super) fn project(&mut self, matrix: Matrix, into: Target) {
        let slots = if into == Target::Logits { self.samplers } else { self.live };
        self.multiply(matrix, None, 0..matrix.rows(), slots, into);
    }

    /// Gates and their operands are multiplied together, so only their activations leave the cache.
    pub(super) fn project_and_activate(&mut self, both: Matrix) {
        let hidden = both.rows() / 2;
        let operands =
            (both.slice(hidden..both.rows()), self.weights.shape().architecture.activation);
        self.multiply(both, Some(operands), 0..hidden, self.live, Target::Product);
        self.set_inputs(hidden, hidden, |_, _| {});
    }

    /// Only live slots need queries, but the cache needs every slot's keys and values.
    pub(super) fn project_qkv(&mut self, qkv: Matrix) {
        let (queries, all) = (self.weights.shape().query_width(), self.slots.len());
        if self.live == all {
            return self.project(qkv, Target::Product);
        }
        self.multiply(qkv, None, 0..queries, self.live, Target::Product);
        self.multiply(qkv, None, queries..qkv.rows(), all, Target::Product);
    }

    /// Some `rows` of `matrix`, times the inputs of so many `slots` from the first.
    fn multiply(
        &mut self,
        matrix: Matrix,
        operands: Option<Operands>,
        rows: Range<usize>,
        slots: usize,
        target: Target,
    ) {
        if slots == 0 {
            return;
        }
        let Grids { residual, inputs, product, logits, .. } = &mut self.grids;
        let (results, effect) = match target {
            Target::Product => (product, Effect::Replace),
            Target::Residual => (residual, Effect::Add),
            Target::Logits => (logits, Effect::Replace),
        };
        let cycles =
            product_cycles(rows.len() * matrix.columns, slots) << u32::from(operands.is_some());
        let (threads, best) = (self.pass.threads_for(cycles), self.isa.blocking());
        let bands = match slots.div_ceil(best.vectors) {
            bands if slots >= threads * MIN_OWN_BAND => bands.next_multiple_of(threads),
            bands => bands,
        };
        let across = match threads {
            1 => rows.len(),
            // Smaller blocks than the kernels like are made only to give every thread two.
            _ => {
                let across = |each: usize| rows.len().div_ceil((threads * each).div_ceil(bands));
                (best.panels * PANEL_ROWS).clamp(across(BLOCKS_PER_THREAD), across(2))
            }
        };
        let across = across.next_multiple_of(PANEL_ROWS);
        let band = slots.div_ceil(bands).next_multiple_of(BAND_STEP);
        let mut blocks = results.blocks(cut(0..slots, band), rows, across);
        let projection = Projection { isa: self.isa, matrix, operands, inputs, effect };
        self.pass.for_each(cycles, &mut blocks, |block| projection.fill(block));
    }
}

/// The rows that a matrix of gates has its operands from, and its activation.
type Operands<'a> = (Matrix<'a>, Activation);

/// What all the blocks of one product have in common.
pub(super) struct Projection<'a> {
    pub isa: Isa,
    pub matrix: Matrix<'a>,
    pub operands: Option<Operands<'a>>,
    pub inputs: &'a Inputs,
    pub effect: Effect,
}

impl Projection<'_> {
    /// A block's rows are slots, and its columns are rows of the matrix.
    pub fn fill(&self, block: &mut Block<i32>) {
        thread_local!(static SUMS: Cell<Grid<i32>> = Cell::default());
        let mut sums = SUMS.take();
        let vectors = self.inputs.vectors(block.rows.clone(), 0..self.matrix.columns);
        let codes = self.inputs.codes(block.rows.clone());
        let shifts = &self.inputs.shifts()[block.rows.clone()];
        // So few sums at a time that they are scaled before they leave the cache.
        let (best, panels) = (self.isa.blocking(), block.columns.len() / PANEL_ROWS);
        let pieces = panels.div_ceil(best.panels * best.vectors / vectors.count);
        for rows in cut(block.columns.clone(), panels.div_ceil(pieces) * PANEL_ROWS) {
            let (start, matrix) =
                (rows.start - block.columns.start, self.matrix.slice(rows.clone()));
            sums.reshape(1, vectors.count * matrix.rows());
            product::multiply(self.isa, matrix, vectors, codes, sums.row_mut(0));
            vectorised!(self.isa, {
                let sums = sums.row(0).chunks_exact(matrix.rows());
                for ((sums, &shift), part) in sums.zip(shifts).zip(&mut block.parts) {
                    elementwise::scale(sums, matrix, shift, self.effect, &mut part[start..]);
                }
            });
            let Some((operands, activation)) = self.operands else { continue };
            let matrix = operands.slice(rows);
            sums.reshape(1, (1 + vectors.count) * matrix.rows());
            let (ups, sums) = sums.row_mut(0).split_at_mut(matrix.rows());
            product::multiply(self.isa, matrix, vectors, codes, sums);
            let sums = sums.chunks_exact(matrix.rows());
            vectorised!(self.isa, {
                for ((sums, &shift), part) in sums.zip(shifts).zip(&mut block.parts) {
                    elementwise::scale(sums, matrix, shift, Effect::Replace, ups);
                    elementwise::activate(activation, &mut part[start..], ups);
                }
            });
        }
        SUMS.set(sums);
    }
}
