//! The nodes of a batch that write the caches and read them.

use super::{Batch, Grids};
use crate::engine::attention::{self, Attention, Newest};
use crate::engine::elementwise;

impl Batch<'_, '_> {
    pub(super) fn rotate(&mut self, layer: usize, live: usize) {
        let (engine, all) = (self.engine, self.slots.len());
        let Grids { query, product, rotations, cached, .. } = &mut self.grids;
        let cycles = all * (query.width() + cached.width());
        let rows = query.rows_mut(0..all).zip(cached.rows_mut(0..all)).enumerate();
        self.pass.for_each(cycles, rows, |(slot, (query, cached))| {
            let (queries, rest) = product.row(slot).split_at(query.len());
            let (rotations, (keys, values)) =
                (rotations.row(slot), rest.split_at(cached.len() / 2));
            engine.isa.vectorised(
                #[inline(always)]
                || {
                    if slot < live {
                        elementwise::rotate_queries(rotations, queries, query);
                    }
                    elementwise::rotate_keys_and_narrow_values(rotations, keys, values, cached);
                },
            );
        });
        engine.isa.vectorised(
            #[inline(always)]
            || {
                for (index, slot) in self.slots.iter().enumerate() {
                    self.runs[slot.run].cache.write(layer, slot.position, cached.row(index));
                }
            },
        );
    }

    pub(super) fn attend(&mut self, layer: usize, live: usize) {
        let (slots, queries) = (&self.slots[..live], &self.grids.query);
        Attention { layer, runs: self.runs, slots, queries }.run(
            self.engine,
            &self.pass,
            &mut self.grids.product,
        );
        self.set_inputs(live, self.engine.model.shape().query_width(), |_, _| {});
    }

    /// Whether every run is decoding one position, and there are enough of them to go round.
    pub(super) fn suits_run_by_run(&self) -> bool {
        let is_one_each = self.slots.iter().map(|slot| slot.run).eq(0..self.runs.len());
        is_one_each && self.sampling == self.slots.len() && self.sampling >= self.pass.threads()
    }

    /// Rotates and attends in one step, where the two would make the threads meet three times.
    pub(super) fn attend_run_by_run(&mut self, layer: usize) {
        let (isa, shape, slots) = (self.engine.isa, self.engine.model.shape(), self.slots);
        let Grids { input, input_shift, product, rotations, .. } = &mut self.grids;
        let rows = product.rows_mut(0..slots.len()).zip(input.rows_mut(0..slots.len()));
        let runs = self.runs.iter_mut().zip(rows.zip(input_shift)).enumerate();
        self.pass.for_each(attention::cycles(shape, slots), runs, |(index, (run, row))| {
            let ((product, input), shift) = row;
            let (means, projected) = product.split_at_mut(shape.query_width());
            let newest = Newest { slot: slots[index], rotations: rotations.row(index), projected };
            let heads = &mut run.cache.heads_mut()[layer * shape.kv_heads..];
            let groups = means.chunks_mut(shape.group() * shape.padded_head());
            for (number, (group, head)) in groups.zip(heads).enumerate() {
                newest.attend(isa, shape, number, head, group);
            }
            *shift = isa.vectorised(
                #[inline(always)]
                || elementwise::narrow(means, input),
            );
        });
    }
}
