//! Attention with one key head: two products, with a softmax between them.

use std::cell::Cell;

use tollgate_kernels::{COLUMN_STEP, Isa, Vectors, vectorised};

use super::cache::Head;
use super::grid::Grid;
use super::{Slot, elementwise};
use crate::spec::layout::PANEL_ROWS;
use crate::spec::shape::Shape;

/// What one thread needs for one head. All but the last have a row for each query.
#[derive(Default)]
struct Buffers {
    queries: Grid<i16>,
    sums: Grid<i32>,
    weights: Grid<i16>,
    reciprocals: Vec<i32>,
    /// A key and a value, on their way to the cache.
    cached: Grid<i16>,
}

thread_local!(static BUFFERS: Cell<Buffers> = Cell::default());

/// For each of some consecutive positions of a run, the group of queries that share a key head.
pub struct Queries<'a> {
    pub isa: Isa,
    pub shape: &'a Shape,
    pub layer: usize,
    pub slots: &'a [Slot],
    /// Those of all the layer's query heads, if it has any.
    pub sinks: &'a [i32],
    /// The key head's number.
    pub number: usize,
}

impl Queries<'_> {
    /// Fills each slot's `means` from its group of rotated queries.
    pub fn attend<'g>(
        &self,
        groups: impl Iterator<Item = &'g [i16]>,
        head: &Head,
        means: &mut [&mut [i32]],
    ) {
        let mut buffers = BUFFERS.take();
        buffers.queries.reshape(self.slots.len(), self.shape.group_width());
        for (row, group) in buffers.queries.rows_mut(0..self.slots.len()).zip(groups) {
            row.copy_from_slice(group);
        }
        self.weigh(&mut buffers, head);
        self.mix(&mut buffers, head, means);
        BUFFERS.set(buffers);
    }

    /// Scores every query against every key, and takes each one's softmax over the keys it sees.
    fn weigh(&self, buffers: &mut Buffers, head: &Head) {
        let Buffers { queries, sums: scores, weights, reciprocals, .. } = buffers;
        let (count, size) = (self.count(), self.shape.padded_head());
        let start = self.start();
        let padded = (self.horizon() - start).next_multiple_of(PANEL_ROWS);
        let queries = Vectors { values: queries.rows_from(0), stride: size, count, columns: size };
        scores.reshape(1, count * padded);
        self.isa.multiply(head.keys(start..start + padded), queries, scores.row_mut(0));

        weights.reshape(count, padded);
        reciprocals.clear();
        let group = self.shape.group();
        let window = self.shape.window(self.layer);
        let bits = self.shape.score_bits;
        let dithered_from = self.shape.dithers().then_some(start);
        let rows = scores.row_mut(0).chunks_mut(padded).zip(weights.rows_mut(0..count));
        reciprocals.extend(rows.enumerate().map(|(query, (scores, weights))| {
            let position = self.slots[query / group].position;
            let sink = self.sinks.get(self.number * group + query % group).copied();
            let visible = (position + 1).saturating_sub(window) - start..position + 1 - start;
            vectorised!(
                self.isa,
                elementwise::softmax(self.isa, scores, sink, bits, visible, dithered_from, weights)
            )
        }));
    }

    /// Fills `means` with each query's weighted mean of the values, a panel of dimensions at a time.
    fn mix(&self, buffers: &mut Buffers, head: &Head, means: &mut [&mut [i32]]) {
        let Buffers { sums, weights, reciprocals, .. } = buffers;
        let (count, start) = (self.count(), self.start());
        let columns = (self.horizon() - start).next_multiple_of(COLUMN_STEP);
        let weights =
            Vectors { values: weights.rows_from(0), stride: weights.width(), count, columns };
        sums.reshape(1, count * PANEL_ROWS);
        for (index, panel) in head.values(start..start + columns).enumerate() {
            self.isa.multiply(panel, weights, sums.row_mut(0));
            let sums = sums.row(0).as_chunks().0.iter().zip(&*reciprocals);
            let means = means.iter_mut().flat_map(|part| part.chunks_mut(self.shape.padded_head()));
            vectorised!(self.isa, {
                for ((sums, &reciprocal), means) in sums.zip(means) {
                    means.as_chunks_mut().0[index] = elementwise::means(sums, reciprocal);
                }
            });
        }
    }

    fn count(&self) -> usize {
        self.slots.len() * self.shape.group()
    }

    /// The start of the earliest panel that any query sees.
    fn start(&self) -> usize {
        self.shape.first_seen(self.layer, self.slots[0].position) / PANEL_ROWS * PANEL_ROWS
    }

    /// The position after the last query's.
    fn horizon(&self) -> usize {
        self.slots[0].position + self.slots.len()
    }
}

/// The one position that a run has in a batch, from its projections on. Each key head's part is
/// then independent of all else, the cache's new row included.
pub struct Newest<'a> {
    pub isa: Isa,
    pub shape: &'a Shape,
    pub layer: usize,
    pub sinks: &'a [i32],
    pub slot: Slot,
    /// Those of the position, for any layer.
    pub rotations: &'a [i32],
    /// All its projected keys, and then its values.
    pub projected: &'a [i32],
}

impl Newest<'_> {
    /// Adds the position to key head `number`, and replaces the projected queries of its `group`
    /// with their means.
    pub fn attend(&self, number: usize, head: &mut Head, group: &mut [i32]) {
        let Self { isa, shape, layer, sinks, slot, rotations, projected } = *self;
        let rotations = elementwise::rotations_of(shape, layer, rotations);
        let (size, mut buffers) = (shape.padded_head(), BUFFERS.take());
        let (keys, values) = projected[number * size..].split_at(shape.kv_width());
        buffers.queries.reshape(1, group.len());
        buffers.cached.reshape(1, 2 * size);
        let (queries, cached) = (buffers.queries.row_mut(0), buffers.cached.row_mut(0));
        vectorised!(isa, {
            elementwise::rotate_queries(rotations, group, queries);
            elementwise::rotate_keys_and_narrow_values(rotations, keys, values, cached);
            head.write(slot.position, &cached[..size], &cached[size..]);
        });
        let queries = Queries { isa, shape, layer, slots: &[slot], sinks, number };
        queries.weigh(&mut buffers, head);
        queries.mix(&mut buffers, head, &mut [group]);
        BUFFERS.set(buffers);
    }
}
