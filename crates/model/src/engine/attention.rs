//! Attention: two products, with a softmax between them.

use std::cell::Cell;
use std::ops::Range;

use super::batch::Slot;
use super::cache::Head;
use super::grid::{Block, Grid};
use super::threads::Pass;
use super::{Engine, Run, elementwise};
use crate::kernels::{COLUMN_STEP, Isa, Vectors};
use crate::spec::fixed;
use crate::spec::layout::PANEL_ROWS;
use crate::spec::shape::Shape;
use crate::spec::tables::Tables;

/// The queries that share one reading of a head's keys and values: a full tile of the kernels.
const QUERIES_TOGETHER: usize = 12;

/// One layer's attention for some of a batch's positions.
pub struct Attention<'a> {
    pub layer: usize,
    pub runs: &'a [&'a mut Run],
    pub slots: &'a [Slot],
    pub queries: &'a Grid<i16>,
}

impl Attention<'_> {
    pub fn run(&self, engine: &Engine, pass: &Pass, means: &mut Grid<i32>) {
        let shape = engine.model.shape();
        let (size, group) = (shape.padded_head(), shape.group());
        let bands = self.bands((QUERIES_TOGETHER / group).max(1));
        let mut blocks = means.blocks(bands, 0..shape.query_width(), group * size);
        // One head's blocks in a row find its keys and values still in the cache.
        blocks.sort_by_key(|block| (self.slots[block.rows.start].run, block.columns.start));
        pass.for_each(cycles(shape, self.slots), &mut blocks, |block| {
            let run = &self.runs[self.slots[block.rows.start].run];
            let head = run.cache.head(self.layer, block.columns.start / (group * size));
            let mut buffers = BUFFERS.take();
            let queries = Queries { slots: &self.slots[block.rows.clone()], group, size };
            buffers.gather(self.queries, block);
            buffers.weigh(engine.isa, &queries, head);
            buffers.average(engine.isa, &queries, head, &mut block.parts);
            BUFFERS.set(buffers);
        });
    }

    /// Neighbouring slots of one run, at most `most` at a time.
    fn bands(&self, most: usize) -> impl Iterator<Item = Range<usize>> {
        let runs = self.slots.chunk_by(|a, b| a.run == b.run && a.position + 1 == b.position);
        runs.flat_map(move |slots| slots.chunks(most)).scan(0, |end, band| {
            *end += band.len();
            Some(*end - band.len()..*end)
        })
    }
}

/// The attention of a run's one position in a batch, from its projections on. Each key head's part
/// is then independent of all else, the cache's new row included.
pub struct Newest<'a> {
    pub slot: Slot,
    pub rotations: &'a [i32],
    /// All its projected keys, and then its values.
    pub projected: &'a [i32],
}

impl Newest<'_> {
    /// Adds the position to key head `number`, and replaces the projected queries of its `group`
    /// with their means.
    pub fn attend(
        &self,
        isa: Isa,
        shape: &Shape,
        number: usize,
        head: &mut Head,
        group: &mut [i32],
    ) {
        let (size, mut buffers) = (shape.padded_head(), BUFFERS.take());
        let keys = &self.projected[number * size..];
        buffers.queries.reshape(1, group.len());
        buffers.cached.reshape(1, 2 * size);
        let (queries, cached) = (buffers.queries.row_mut(0), buffers.cached.row_mut(0));
        isa.vectorised(
            #[inline(always)]
            || {
                elementwise::rotate_queries(self.rotations, group, queries);
                let values = &keys[shape.kv_width()..];
                elementwise::rotate_keys_and_narrow_values(self.rotations, keys, values, cached);
                head.write(self.slot.position, &cached[..size], &cached[size..]);
            },
        );
        let queries = Queries { slots: &[self.slot], group: shape.group(), size };
        buffers.weigh(isa, &queries, head);
        buffers.average(isa, &queries, head, &mut [group]);
        BUFFERS.set(buffers);
    }
}

/// About how long one layer's attention takes.
pub fn cycles(shape: &Shape, slots: &[Slot]) -> usize {
    slots.iter().map(|slot| slot.position + PANEL_ROWS).sum::<usize>() * shape.query_width() / 8
}

/// For each of some consecutive positions, the group of queries that share one head.
struct Queries<'a> {
    slots: &'a [Slot],
    group: usize,
    size: usize,
}

impl Queries<'_> {
    fn count(&self) -> usize {
        self.slots.len() * self.group
    }

    /// How many positions the last query sees.
    fn horizon(&self) -> usize {
        self.slots[0].position + self.slots.len()
    }
}

/// What one thread needs for one block. Each has a row for each query.
#[derive(Default)]
struct Buffers {
    queries: Grid<i16>,
    sums: Grid<i32>,
    weights: Grid<i16>,
    reciprocals: Vec<i32>,
    /// Only one row: a key and a value, on their way to the cache.
    cached: Grid<i16>,
}

thread_local!(static BUFFERS: Cell<Buffers> = Cell::default());

impl Buffers {
    fn gather(&mut self, all: &Grid<i16>, block: &Block<i32>) {
        self.queries.reshape(block.rows.len(), block.columns.len());
        for (slot, group) in block.rows.clone().zip(self.queries.rows_mut(0..block.rows.len())) {
            group.copy_from_slice(&all.row(slot)[block.columns.clone()]);
        }
    }

    /// Scores every query against every key, and takes each one's softmax over the keys it sees.
    fn weigh(&mut self, isa: Isa, queries: &Queries, head: &Head) {
        let (count, size) = (queries.count(), queries.size);
        let padded = queries.horizon().next_multiple_of(PANEL_ROWS);
        let vectors =
            Vectors { values: self.queries.rows_from(0), stride: size, count, columns: size };
        self.sums.reshape(1, count * padded);
        isa.multiply(head.keys(padded), vectors, self.sums.row_mut(0));

        self.weights.reshape(count, padded);
        self.reciprocals.clear();
        let tables = Tables::get();
        let rows = self.sums.row_mut(0).chunks_mut(padded).zip(self.weights.rows_mut(0..count));
        for (query, (scores, weights)) in rows.enumerate() {
            let visible = queries.slots[query / queries.group].position + 1;
            self.reciprocals.push(isa.vectorised(
                #[inline(always)]
                || elementwise::softmax(tables, scores, visible, weights),
            ));
        }
    }

    /// Fills `means` with each query's weighted mean of the values.
    fn average(&mut self, isa: Isa, queries: &Queries, head: &Head, means: &mut [&mut [i32]]) {
        let (count, columns) = (queries.count(), queries.horizon().next_multiple_of(COLUMN_STEP));
        let (values, stride) = (self.weights.rows_from(0), self.weights.width());
        self.sums.reshape(1, count * PANEL_ROWS);
        for (index, panel) in head.values(columns).enumerate() {
            isa.multiply(panel, Vectors { values, stride, count, columns }, self.sums.row_mut(0));
            let sums = self.sums.row(0).as_chunks::<PANEL_ROWS>().0.iter().zip(&self.reciprocals);
            let heads = means.iter_mut().flat_map(|part| part.chunks_mut(queries.size));
            isa.vectorised(
                #[inline(always)]
                || {
                    for ((sums, &reciprocal), means) in sums.zip(heads) {
                        let mut panel = [0; PANEL_ROWS];
                        for row in 0..PANEL_ROWS {
                            panel[row] = fixed::attention_mean(sums[row], reciprocal);
                        }
                        means.as_chunks_mut().0[index] = panel;
                    }
                },
            );
        }
    }
}
