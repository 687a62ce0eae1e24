//! The nodes of a batch that prepare each slot's vector for a matrix.

use tollgate_kernels::vectorised;

use super::{Batch, Grids};
use crate::processor::elementwise;
use crate::weights::Matrix;

impl Batch<'_, '_> {
    pub(super) fn embed(&mut self, embedding: Matrix, gains: &[i32]) {
        let cycles = self.live * self.weights.shape().width * 4;
        let rows = self.slots.iter().zip(self.grids.residual.rows_mut(0..self.live));
        self.pass.for_each(cycles, rows, |(slot, residual)| {
            let row = self.weights.shape().embedding_row(slot.token);
            vectorised!(self.isa, elementwise::embed(embedding, gains, row, residual));
        });
    }

    pub(super) fn normalise(&mut self, gains: &[i32]) {
        let shape = self.weights.shape();
        self.set_inputs(
            gains.len(),
            gains.len(),
            #[inline(always)]
            |residual, product| elementwise::normalise(shape, residual, gains, product),
        );
    }

    pub(super) fn add_normalised(&mut self, gains: &[i32]) {
        let (isa, shape, live) = (self.isa, self.weights.shape(), self.live);
        let Grids { residual, product, .. } = &mut self.grids;
        let rows = residual.rows_mut(0..live).enumerate();
        self.pass.for_each(live * gains.len() * 2, rows, |(slot, residual)| {
            vectorised!(
                isa,
                elementwise::add_normalised(shape, product.row(slot), gains, residual)
            );
        });
    }

    pub(super) fn activate(&mut self) {
        let shape = self.weights.shape();
        let hidden = shape.active_hidden();
        self.set_inputs(
            hidden,
            shape.padded_hidden(),
            #[inline(always)]
            |_, product| {
                let (gates, ups) = product.split_at_mut(hidden);
                elementwise::activate(shape.architecture.activation, gates, ups);
            },
        );
    }

    /// For each live slot, lets `make` turn its residual stream and product into `length`
    /// activations at the start of the product, and narrows those into its input for matrices of so many
    /// `columns`.
    #[inline(always)]
    pub(super) fn set_inputs(
        &mut self,
        length: usize,
        columns: usize,
        make: impl Fn(&[i32], &mut [i32]) + Sync,
    ) {
        let (isa, shape, live) = (self.isa, self.weights.shape(), self.live);
        let Grids { residual, inputs, product, .. } = &mut self.grids;
        let rows = product.rows_mut(0..live).zip(inputs.rows_mut(live));
        self.pass.for_each(live * length * 2, rows.enumerate(), |(slot, (product, input))| {
            vectorised!(isa, {
                make(residual.row(slot), product);
                input.set(isa, shape, &product[..length], columns);
            });
        });
    }
}
