//! Attention: two products, with a softmax between them.

use std::cell::Cell;
use std::ops::Range;

use super::batch::Slot;
use super::cache::Head;
use super::grid::Grid;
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
        let positions: usize = self.slots.iter().map(|slot| slot.position + PANEL_ROWS).sum();
        let cycles = positions * shape.query_width() / 8;
        let bands = self.bands((QUERIES_TOGETHER / group).max(1));
        let mut blocks = means.blocks(bands, 0..shape.query_width(), group * size);
        // One head's blocks in a row find its keys and values still in the cache.
        blocks.sort_by_key(|block| (self.slots[block.rows.start].run, block.columns.start));
        pass.for_each(cycles, &mut blocks, |block| {
            let slots = &self.slots[block.rows.clone()];
            let head = self.runs[slots[0].run]
                .cache
                .head(self.layer, block.columns.start / (group * size));
            let groups =
                block.rows.clone().map(|slot| &self.queries.row(slot)[block.columns.clone()]);
            Queries::new(shape, slots).attend(engine.isa, head, groups, &mut block.parts);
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

/// The attention of one position, whose keys and values are not in the cache yet.
pub struct Newest<'a> {
    pub slot: Slot,
    pub query: &'a [i16],
    /// Its part of the cache's row.
    pub cached: &'a [i16],
}

impl Newest<'_> {
    /// Adds the position to key head `number`, and gives the `means` of the queries that share it.
    pub fn attend(
        &self,
        isa: Isa,
        shape: &Shape,
        number: usize,
        head: &mut Head,
        means: &mut [i32],
    ) {
        isa.vectorised(
            #[inline(always)]
            || head.write(number, self.slot.position, self.cached),
        );
        let group = &self.query[number * means.len()..][..means.len()];
        Queries::new(shape, &[self.slot]).attend(isa, head, std::iter::once(group), &mut [means]);
    }
}

/// For each of some consecutive positions, the group of queries that share one head.
struct Queries<'a> {
    slots: &'a [Slot],
    group: usize,
    size: usize,
}

impl<'a> Queries<'a> {
    fn new(shape: &Shape, slots: &'a [Slot]) -> Self {
        Self { slots, group: shape.group(), size: shape.padded_head() }
    }

    /// Takes each slot's group of queries to its `means`.
    fn attend(
        &self,
        isa: Isa,
        head: &Head,
        groups: impl Iterator<Item = &'a [i16]>,
        means: &mut [&mut [i32]],
    ) {
        thread_local!(static BUFFERS: Cell<Buffers> = Cell::default());
        let mut buffers = BUFFERS.take();
        buffers.queries.reshape(self.slots.len(), self.group * self.size);
        let rows = buffers.queries.rows_mut(0..self.slots.len());
        rows.zip(groups).for_each(|(row, group)| row.copy_from_slice(group));
        buffers.weigh(isa, self, head);
        buffers.average(isa, self, head, means);
        BUFFERS.set(buffers);
    }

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
}

impl Buffers {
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
