//! A batch's scratch: a row of each grid for each slot.

use std::cell::Cell;

use crate::model::Model;
use crate::processor::grid::Grid;
use crate::processor::inputs::Inputs;
use crate::processor::{Slot, elementwise};
use crate::spec::experts::Route;
use crate::spec::memory::Scratch;

/// Each slot's [`Scratch`], and what saves it work.
#[derive(Default)]
pub struct Grids {
    pub residual: Grid<i32>,
    pub inputs: Inputs,
    pub query: Grid<i16>,
    pub product: Grid<i32>,
    pub logits: Grid<i32>,
    /// Each slot's in turn.
    pub routes: Vec<Route>,
    /// RoPE's cosines and sines, which heads and layers share.
    pub rotations: Grid<i32>,
    /// One layer's keys and values, on their way to the cache.
    pub cached: Grid<i16>,
}

thread_local!(static KEPT: Cell<Grids> = Cell::default());

impl Grids {
    /// The grids that this thread kept from its last batch, in the shape of the next.
    pub fn take(model: &Model, slots: &[Slot], samplers: usize) -> Self {
        let (shape, layout, count) = (model.shape(), model.scratch_layout(), slots.len());
        let mut grids = KEPT.take();
        grids.residual.reshape(count, shape.padded_width());
        grids.inputs.reshape(count, shape.input_width(), shape.precision);
        grids.query.reshape(count, shape.query_width());
        grids.product.reshape(count, layout.product.len() / size_of::<i32>());
        grids.logits.reshape(samplers, shape.padded_vocabulary());
        grids.routes.resize(count * layout.routes.len() / size_of::<Route>(), Route::default());
        grids.cached.reshape(count, 2 * shape.kv_width());
        grids.rotations.reshape(count, shape.ropes() * shape.padded_head());
        for (slot, row) in slots.iter().zip(grids.rotations.rows_mut(0..count)) {
            elementwise::rotations(model.weights(), slot.position, row);
        }
        grids
    }

    /// Leaves them for this thread's next batch.
    pub fn put_back(&mut self) {
        KEPT.set(std::mem::take(self));
    }

    /// Sets the scratch of the first slot, which must be one that samples.
    pub fn load(&mut self, scratch: &Scratch) {
        self.residual.row_mut(0).copy_from_slice(&scratch.residual);
        self.inputs.load(&scratch.input, scratch.input_shift);
        self.query.row_mut(0).copy_from_slice(&scratch.query);
        self.product.row_mut(0).copy_from_slice(&scratch.product);
        self.logits.row_mut(0).copy_from_slice(&scratch.logits);
        self.routes.copy_from_slice(&scratch.routes);
    }

    /// The inverse of [`Self::load`].
    pub fn store(&self, scratch: &mut Scratch) {
        scratch.residual.copy_from_slice(self.residual.row(0));
        let width = scratch.input.len();
        scratch.input.copy_from_slice(&self.inputs.vectors(0..1, 0..width).values[..width]);
        scratch.input_shift = self.inputs.shifts()[0];
        scratch.query.copy_from_slice(self.query.row(0));
        scratch.product.copy_from_slice(self.product.row(0));
        scratch.logits.copy_from_slice(self.logits.row(0));
        scratch.routes.copy_from_slice(&self.routes);
    }
}
