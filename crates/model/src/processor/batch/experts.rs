//! The nodes of a batch that make up a mixture of experts.
//!
//! The slots that chose an expert are multiplied together, so its weights are read once for all of them.

use std::cell::Cell;

use tollgate_kernels::{product_cycles, vectorised};

use super::projection::Projection;
use super::{Batch, Grids};
use crate::processor::elementwise::Effect;
use crate::processor::grid::{Block, cut};
use crate::processor::inputs::Inputs;
use crate::spec::experts;
use crate::spec::layout::PANEL_ROWS;
use crate::spec::ops::Spread;
use crate::weights::Matrix;

/// Experts are unevenly popular, so each thread needs several pieces for all to end together.
const PIECES_PER_THREAD: usize = 4;

impl Batch<'_, '_> {
    pub(super) fn route(&mut self, biases: &[i32]) {
        let shape = self.weights.shape();
        let Grids { product, routes, .. } = &mut self.grids;
        let slots = routes.chunks_mut(shape.active_experts()).take(self.live).enumerate();
        self.pass.for_each(self.live * shape.expert_count() * 32, slots, |(slot, routes)| {
            let scores = &product.row(slot)[..shape.routed_experts()];
            experts::route(scores, biases, shape.extras.shared_experts.into(), routes);
        });
    }

    pub(super) fn mix(&mut self) {
        let (isa, active) = (self.isa, self.weights.shape().active_experts());
        let Grids { residual, product, routes, .. } = &mut self.grids;
        let cycles = self.live * active * residual.width();
        let slots = residual.rows_mut(0..self.live).zip(routes.chunks(active)).enumerate();
        self.pass.for_each(cycles, slots, |(slot, (residual, routes))| {
            vectorised!(isa, experts::mix(routes, product.row(slot), residual));
        });
    }

    /// A piece of work is some of one expert's rows, for some of the routes that lead to it.
    pub(super) fn project_experts(&mut self, matrix: Matrix, spread: &Spread) {
        thread_local!(static GATHERED: Cell<Inputs> = Cell::default());
        let (isa, shape) = (self.isa, self.weights.shape());
        let (count, active) = (shape.expert_count(), shape.active_experts());
        let Grids { inputs, product, routes, .. } = &mut self.grids;

        let mut visitors = Vec::from_iter((0..count).map(|_| Vec::new()));
        let results = product
            .rows_mut(0..self.live)
            .flat_map(|row| row[spread.results(active)].chunks_mut(spread.rows));
        for (number, (route, results)) in routes.iter().zip(results).enumerate() {
            visitors[route.expert_among(count)].push((number, results));
        }

        let cycles_for = |routes: usize| product_cycles(spread.rows * matrix.columns, routes);
        let cycles =
            visitors.iter().map(Vec::len).filter(|&routes| routes > 0).map(cycles_for).sum();
        let piece_cycles = match self.pass.threads_for(cycles) {
            1 => cycles,
            threads => cycles.div_ceil(threads * PIECES_PER_THREAD),
        };
        let mut pieces = Vec::new();
        for (expert, visitors) in visitors.iter_mut().enumerate() {
            for band in visitors.chunks_mut(isa.blocking().vectors) {
                let cuts = cycles_for(band.len()).div_ceil(piece_cycles);
                let across = spread.rows.div_ceil(cuts).next_multiple_of(PANEL_ROWS);
                let numbers = Vec::from_iter(band.iter().map(|&(number, _)| number));
                let mut parts =
                    Vec::from_iter(band.iter_mut().map(|(_, results)| results.chunks_mut(across)));
                for columns in cut(spread.rows_of(expert), across) {
                    let parts = parts.iter_mut().flat_map(Iterator::next).collect();
                    pieces
                        .push((numbers.clone(), Block { rows: 0..numbers.len(), columns, parts }));
                }
            }
        }

        self.pass.for_each(cycles, &mut pieces, |(numbers, block)| {
            let mut gathered = GATHERED.take();
            let place = |number: &usize| (number / active, number % active * spread.input_stride);
            gathered.gather(inputs, numbers.iter().map(place), matrix.columns);
            Projection { isa, matrix, operands: None, inputs: &gathered, effect: Effect::Replace }
                .fill(block);
            GATHERED.set(gathered);
        });
    }
}
