//! A matrix times a batch's inputs.

use std::cell::Cell;
use std::ops::Range;

use super::grid::{Block, Grid, cut};
use super::threads::Pass;
use crate::kernels::{Isa, Vectors};
use crate::spec::fixed;
use crate::spec::layout::PANEL_ROWS;
use crate::weights::Matrix;

/// The positions that share one reading of the weights: enough to hide memory behind arithmetic,
/// and few enough for their inputs to stay in the second-level cache.
pub const BAND: usize = 96;

/// Blocks for each thread. With many, the last to finish keeps the others waiting less.
const BLOCKS_PER_THREAD: usize = 8;

/// About how long a product takes. Fetching a weight costs as much as using it for eight slots.
pub fn cycles(weights: usize, slots: usize) -> usize {
    weights * (slots + 8) / 64
}

/// What becomes of a product.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Replace,
    Add,
}

/// Some rows of a matrix, times the inputs of some of a batch's positions.
pub struct Projection<'a> {
    pub matrix: Matrix<'a>,
    pub matrix_rows: Range<usize>,
    pub inputs: &'a Grid<i16>,
    pub input_shifts: &'a [u32],
    /// How many of the batch's slots, from the first.
    pub slots: usize,
    pub effect: Effect,
}

impl Projection<'_> {
    pub fn run(&self, isa: Isa, pass: &Pass, results: &mut Grid<i32>) {
        if self.slots == 0 {
            return;
        }
        let cycles = cycles(self.matrix_rows.len() * self.matrix.columns, self.slots);
        let bands = self.slots.div_ceil(BAND);
        let blocks_across = match pass.threads_for(cycles) {
            1 => 1,
            threads => (threads * BLOCKS_PER_THREAD).div_ceil(bands),
        };
        let across = self.matrix_rows.len().div_ceil(blocks_across).next_multiple_of(PANEL_ROWS);
        let bands = cut(0..self.slots, self.slots.div_ceil(bands));
        let mut blocks = results.blocks(bands, self.matrix_rows.clone(), across);
        pass.for_each(cycles, &mut blocks, |block| self.fill(isa, block));
    }

    fn fill(&self, isa: Isa, block: &mut Block<i32>) {
        thread_local!(static SUMS: Cell<Grid<i32>> = Cell::default());
        let mut sums = SUMS.take();
        let vectors = Vectors {
            values: self.inputs.rows_from(block.rows.start),
            stride: self.inputs.width(),
            count: block.rows.len(),
            columns: self.matrix.columns,
        };
        let shifts = &self.input_shifts[block.rows.clone()];
        // A band's worth of sums at a time, so that they are scaled before they leave the cache.
        for rows in cut(block.columns.clone(), BAND / vectors.count * PANEL_ROWS) {
            let (start, matrix) = (rows.start - block.columns.start, self.matrix.slice(rows));
            sums.reshape(1, vectors.count * matrix.rows());
            isa.multiply(matrix.panels.as_chunks().0, vectors, sums.row_mut(0));
            let sums = sums.row(0).chunks_exact(matrix.rows());
            isa.vectorised(
                #[inline(always)]
                || {
                    for ((sums, &shift), part) in sums.zip(shifts).zip(&mut block.parts) {
                        scale(sums, matrix.scales, shift, self.effect, &mut part[start..]);
                    }
                },
            );
        }
        SUMS.set(sums);
    }
}

/// A panel at a time: there is often only one, which a loop of unknown length would leave to its
/// scalar tail.
#[inline(always)]
pub fn scale(sums: &[i32], scales: &[i32], input_shift: u32, effect: Effect, results: &mut [i32]) {
    let shift = fixed::product_shift(input_shift);
    let panels = sums.as_chunks::<PANEL_ROWS>().0.iter().zip(scales.as_chunks::<PANEL_ROWS>().0);
    for ((sums, scales), results) in panels.zip(results.as_chunks_mut::<PANEL_ROWS>().0) {
        let mut products = [0; PANEL_ROWS];
        for row in 0..PANEL_ROWS {
            products[row] = fixed::multiply(sums[row], scales[row], shift);
        }
        if effect == Effect::Add {
            for row in 0..PANEL_ROWS {
                products[row] = results[row].saturating_add(products[row]);
            }
        }
        *results = products;
    }
}
