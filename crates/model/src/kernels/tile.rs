//! The product's loops, for any width of register.
//!
//! A tile is some of a panel's rows times a few vectors, with all its sums held in registers.
#![allow(unsafe_code)]

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

use super::{COLUMN_STEP, Checked, ColumnPair, Element};
use crate::spec::layout::PANEL_ROWS;

/// How far ahead of a tile its panel is fetched. The processor's own prefetcher stops at each page.
const PREFETCH_BYTES: usize = 4096;

const LINE_BYTES: usize = 64;

/// A register of `i32` sums, or of as many pairs of `i16`.
///
/// # Safety
/// Every method needs the implementor's instruction set, and a pointer must be valid for
/// [`Self::LANES`] pairs or sums.
pub trait Register: Copy {
    const LANES: usize;

    /// Loads pairs, widening them to `i16`.
    unsafe fn load<W: Element>(pairs: *const W) -> Self;
    /// The same pair in every lane.
    unsafe fn splat(pair: i32) -> Self;
    /// Adds to each lane the dot product of its two pairs, wrapping.
    unsafe fn add_products(self, a: Self, b: Self) -> Self;
    unsafe fn add(self, other: Self) -> Self;
    unsafe fn store(self, sums: *mut i32);
}

/// One panel and `count` vectors, all within the bounds of a [`Checked`].
#[derive(Clone, Copy)]
pub struct Tile<W> {
    pub count: usize,
    panel: *const ColumnPair<W>,
    pairs: usize,
    vectors: *const i16,
    vector_stride: usize,
    sums: *mut i32,
    sum_stride: usize,
}

/// Cuts a product into tiles of at most `most` vectors, as even as can be. A panel's tiles are
/// consecutive, so it comes from memory once.
#[inline(always)]
pub fn for_each<W>(product: Checked<W>, most: usize, mut run: impl FnMut(Tile<W>)) {
    let Checked { panels, vectors, sums } = product;
    let (pairs, sum_stride) = (vectors.columns / 2, sums.len() / vectors.count);
    let (sums, each) = (sums.as_mut_ptr(), vectors.count.div_ceil(vectors.count.div_ceil(most)));
    for (index, panel) in panels.chunks_exact(pairs).enumerate() {
        let mut first = 0;
        while first < vectors.count {
            run(Tile {
                count: each.min(vectors.count - first),
                panel: panel.as_ptr(),
                pairs,
                vectors: vectors.values.as_ptr().wrapping_add(first * vectors.stride),
                vector_stride: vectors.stride,
                sums: sums.wrapping_add(first * sum_stride + index * PANEL_ROWS),
                sum_stride,
            });
            first += each;
        }
    }
}

impl<W: Element> Tile<W> {
    /// Works through the panel's rows, `ACROSS` registers of them at a time. With few vectors each
    /// sum would wait on its own last addition, so the columns are dealt out to `SETS` of sums.
    ///
    /// # Safety
    /// The processor has `R`'s instruction set, `COUNT` is `self.count`, and `ACROSS` registers
    /// divide a panel's rows.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "constant indexes keep the sums in registers")]
    pub unsafe fn run<R: Register, const ACROSS: usize, const COUNT: usize, const SETS: usize>(
        self,
    ) {
        for pass in 0..PANEL_ROWS / (ACROSS * R::LANES) {
            let row = |register: usize| (pass * ACROSS + register) * R::LANES;
            // SAFETY: `Isa::multiply` checked that the panel and each vector have `pairs` pairs, a
            // multiple of the step, and that each vector has a panel's worth of sums. A prefetch
            // may name any address.
            unsafe {
                let mut sums = [[[R::splat(0); ACROSS]; COUNT]; SETS];
                for step in 0..self.pairs / (COLUMN_STEP / 2) {
                    for within in 0..COLUMN_STEP / 2 {
                        let pair = step * (COLUMN_STEP / 2) + within;
                        self.add_pair(pair, row(0), &mut sums[within % SETS]);
                    }
                }
                for vector in 0..COUNT {
                    for register in 0..ACROSS {
                        let mut sum = sums[0][vector][register];
                        for set in 1..SETS {
                            sum = sum.add(sums[set][vector][register]);
                        }
                        sum.store(self.sums.add(vector * self.sum_stride + row(register)));
                    }
                }
            }
        }
    }

    /// Adds one pair of columns to the sums of the rows from `row` on.
    ///
    /// # Safety
    /// As for [`Self::run`], and `pair` is one of the panel's.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "constant indexes keep the sums in registers")]
    unsafe fn add_pair<R: Register, const ACROSS: usize, const COUNT: usize>(
        self,
        pair: usize,
        row: usize,
        sums: &mut [[R; ACROSS]; COUNT],
    ) {
        // SAFETY: the caller's.
        unsafe {
            let columns = self.panel.add(pair).cast::<W>().add(2 * row);
            for line in 0..(2 * ACROSS * R::LANES * size_of::<W>()).div_ceil(LINE_BYTES) {
                let ahead = PREFETCH_BYTES + line * LINE_BYTES;
                _mm_prefetch::<_MM_HINT_T0>(columns.cast::<i8>().wrapping_add(ahead));
            }
            let mut weights = [R::splat(0); ACROSS];
            for register in 0..ACROSS {
                weights[register] = R::load(columns.add(2 * register * R::LANES));
            }
            for vector in 0..COUNT {
                let values = self.vectors.add(vector * self.vector_stride + 2 * pair);
                let values = R::splat(values.cast::<i32>().read_unaligned());
                for register in 0..ACROSS {
                    let sum = &mut sums[vector][register];
                    *sum = sum.add_products(weights[register], values);
                }
            }
        }
    }
}
