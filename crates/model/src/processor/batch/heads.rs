//! The nodes of a batch that write the caches and read them.

use std::ops::Range;

use tollgate_kernels::vectorised;

use super::{Batch, Grids};
use crate::processor::attention::{Newest, Queries};
use crate::processor::{Slot, elementwise};
use crate::spec::layout::PANEL_ROWS;
use crate::spec::shape::Shape;

impl Batch<'_, '_> {
    pub(super) fn rotate_and_attend(&mut self, layer: usize, sinks: &[i32]) {
        let is_one_each = self.slots.iter().map(|slot| slot.run).eq(0..self.caches.len());
        let is_decoding = is_one_each && self.samplers == self.slots.len();
        if is_decoding && self.samplers >= self.pass.threads() {
            return self.rotate_and_attend_run_by_run(layer, sinks);
        }
        self.rotate(layer);
        self.attend(layer, sinks);
    }

    /// Every slot's keys and values are needed. The queries of those that are not live are rubbish.
    pub(super) fn adjust_heads(&mut self, biases: &[i32], gains: &[i32]) {
        let (isa, shape, all) = (self.isa, self.weights.shape(), self.slots.len());
        let rows = self.grids.product.rows_mut(0..all);
        self.pass.for_each(all * shape.qkv_width(), rows, |product| {
            vectorised!(isa, elementwise::adjust_heads(shape, biases, gains, product));
        });
    }

    /// Rotates the queries of live slots, and caches the keys and values of all.
    pub(super) fn rotate(&mut self, layer: usize) {
        let (isa, live, all) = (self.isa, self.live, self.slots.len());
        let shape = self.weights.shape();
        let Grids { query, product, rotations, cached, .. } = &mut self.grids;
        let cycles = all * (query.width() + cached.width());
        let rows = query.rows_mut(0..all).zip(cached.rows_mut(0..all)).enumerate();
        self.pass.for_each(cycles, rows, |(slot, (query, cached))| {
            let (queries, rest) = product.row(slot).split_at(query.len());
            let (keys, values) = rest.split_at(cached.len() / 2);
            let rotations = elementwise::rotations_of(shape, layer, rotations.row(slot));
            vectorised!(isa, {
                if slot < live {
                    elementwise::rotate_queries(rotations, queries, query);
                }
                elementwise::rotate_keys_and_narrow_values(rotations, keys, values, cached);
            });
        });
        self.write_caches(layer);
    }

    /// A piece of work is one key head of one run.
    fn write_caches(&mut self, layer: usize) {
        let (isa, shape, slots) = (self.isa, self.weights.shape(), self.slots);
        let (cached, size) = (&self.grids.cached, shape.padded_head());
        let heads = self.caches.iter_mut().enumerate().flat_map(|(run, cache)| {
            let heads = &mut cache.heads_mut()[layer * shape.kv_heads..][..shape.kv_heads];
            heads.iter_mut().enumerate().map(move |(number, head)| (run, number, head))
        });
        self.pass.for_each(slots.len() * cached.width(), heads, |(run, number, head)| {
            vectorised!(isa, {
                for (index, slot) in slots.iter().enumerate().filter(|(_, slot)| slot.run == run) {
                    let key = &cached.row(index)[number * size..];
                    head.write(slot.position, key, &key[shape.kv_width()..]);
                }
            });
        });
    }

    /// A piece of work is one key head, for a few neighbouring slots.
    pub(super) fn attend(&mut self, layer: usize, sinks: &[i32]) {
        let (isa, shape, slots) = (self.isa, self.weights.shape(), &self.slots[..self.live]);
        let Grids { query, product, .. } = &mut self.grids;
        let together = isa.queries_together(shape.padded_head());
        let bands = neighbours(slots, (together / shape.group()).max(1));
        let mut blocks = product.blocks(bands, 0..shape.query_width(), shape.group_width());
        // One head's blocks in a row find its keys and values still in the cache.
        blocks.sort_by_key(|block| (slots[block.rows.start].run, block.columns.start));
        self.pass.for_each(cycles(shape, layer, slots), &mut blocks, |block| {
            let cache = &self.caches[slots[block.rows.start].run];
            let number = block.columns.start / shape.group_width();
            let head = cache.head(layer, number);
            let groups = block.rows.clone().map(|slot| &query.row(slot)[block.columns.clone()]);
            let queries =
                Queries { isa, shape, layer, slots: &slots[block.rows.clone()], sinks, number };
            queries.attend(groups, head, &mut block.parts);
        });
        self.set_inputs(shape.query_width(), shape.query_width(), |_, _| {});
    }

    /// Where every run decodes one position and there are enough to go round, a piece of work is a
    /// run. The threads then meet once, where the two nodes would make them meet three times.
    fn rotate_and_attend_run_by_run(&mut self, layer: usize, sinks: &[i32]) {
        let (isa, shape, slots) = (self.isa, self.weights.shape(), self.slots);
        let Grids { inputs, product, rotations, .. } = &mut self.grids;
        let rows = product.rows_mut(0..slots.len()).zip(inputs.rows_mut(slots.len()));
        let runs = self.caches.iter_mut().zip(rows).enumerate();
        self.pass.for_each(cycles(shape, layer, slots), runs, |(index, (cache, row))| {
            let (product, input) = row;
            let (means, projected) = product.split_at_mut(shape.query_width());
            let (slot, rotations) = (slots[index], rotations.row(index));
            let newest = Newest { isa, shape, layer, sinks, slot, rotations, projected };
            let heads = &mut cache.heads_mut()[layer * shape.kv_heads..];
            for (number, (group, head)) in
                means.chunks_mut(shape.group_width()).zip(heads).enumerate()
            {
                newest.attend(number, head, group);
            }
            vectorised!(isa, input.set(isa, shape, means, means.len()));
        });
    }
}

/// Cuts `slots` into consecutive positions of one run, at `most` so many at a time.
fn neighbours(slots: &[Slot], most: usize) -> impl Iterator<Item = Range<usize>> {
    let runs = slots.chunk_by(|a, b| a.run == b.run && a.position + 1 == b.position);
    runs.flat_map(move |slots| slots.chunks(most)).scan(0, |end, band| {
        *end += band.len();
        Some(*end - band.len()..*end)
    })
}

/// About how long one layer's attention takes.
fn cycles(shape: &Shape, layer: usize, slots: &[Slot]) -> usize {
    let window = shape.window(layer);
    slots.iter().map(|slot| slot.position.min(window) + PANEL_ROWS).sum::<usize>()
        * shape.query_width()
        / 8
}
