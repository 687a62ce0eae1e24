//! One vector for each position of a batch.

use std::marker::PhantomData;
use std::ops::Range;
use std::slice::ChunksExactMut;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([u8; 64]);

/// Rows of equal width, each starting on a cache line. A row holds rubbish until it is written.
#[derive(Default)]
pub struct Grid<T> {
    lines: Vec<CacheLine>,
    width: usize,
    numbers: PhantomData<T>,
}

/// A rectangle of a grid, for one thread to fill.
pub struct Block<'a, T> {
    pub rows: Range<usize>,
    pub columns: Range<usize>,
    /// Each row's part.
    pub parts: Vec<&'a mut [T]>,
}

impl<T: Pod> Grid<T> {
    /// Makes room for `rows` of `width`, a multiple of 32.
    pub fn reshape(&mut self, rows: usize, width: usize) {
        let lines = rows * width * size_of::<T>() / size_of::<CacheLine>();
        self.lines.resize(lines.max(self.lines.len()), CacheLine::zeroed());
        self.width = width;
    }

    pub fn width(&self) -> usize {
        self.width
    }

    /// Everything from the start of `row` on.
    pub fn rows_from(&self, row: usize) -> &[T] {
        &cast_slice(&self.lines)[row * self.width..]
    }

    pub fn row(&self, row: usize) -> &[T] {
        &self.rows_from(row)[..self.width]
    }

    pub fn row_mut(&mut self, row: usize) -> &mut [T] {
        &mut cast_slice_mut(&mut self.lines)[row * self.width..][..self.width]
    }

    pub fn rows_mut(&mut self, rows: Range<usize>) -> ChunksExactMut<'_, T> {
        let numbers = cast_slice_mut(&mut self.lines);
        numbers[rows.start * self.width..rows.end * self.width].chunks_exact_mut(self.width)
    }

    /// Cuts `columns` of each band of rows into blocks at most `across` wide. The bands must follow
    /// one another without gaps, from the first row.
    pub fn blocks(
        &mut self,
        bands: impl Iterator<Item = Range<usize>>,
        columns: Range<usize>,
        across: usize,
    ) -> Vec<Block<'_, T>> {
        let numbers: &mut [T] = cast_slice_mut(&mut self.lines);
        let mut remaining = numbers.chunks_exact_mut(self.width);
        let mut blocks = Vec::new();
        for rows in bands {
            let band = blocks.len();
            blocks.extend(cut(columns.clone(), across).map(|columns| Block {
                rows: rows.clone(),
                columns,
                parts: Vec::with_capacity(rows.len()),
            }));
            for row in remaining.by_ref().take(rows.len()) {
                let parts = row[columns.clone()].chunks_mut(across);
                blocks[band..]
                    .iter_mut()
                    .zip(parts)
                    .for_each(|(block, part)| block.parts.push(part));
            }
        }
        blocks
    }
}

/// `whole` in consecutive pieces of `length`, and perhaps a shorter last one.
pub fn cut(whole: Range<usize>, length: usize) -> impl Iterator<Item = Range<usize>> {
    whole.clone().step_by(length).map(move |start| start..whole.end.min(start + length))
}
