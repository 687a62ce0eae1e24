//! The product's loops, for any width of register.
//!
//! A tile is some of a panel's rows times a few vectors, with all its sums held in registers.
#![allow(unsafe_code)]

use super::{COLUMN_STEP, Checked, ColumnPair, Element, PANEL_ROWS, Twins};

/// How far ahead of a tile its panel is fetched. The processor's own prefetcher stops at each page.
pub const PREFETCH_BYTES: usize = 4096;

/// The same for a single vector, which keeps all the lines that the first-level cache can have in flight
/// busy anyway. The second level can have more, and is asked for the farther ones.
pub const LONE_PREFETCH_BYTES: usize = 1024;

/// The pairs of columns in one turn of the innermost loop.
pub const STEP_PAIRS: usize = COLUMN_STEP / 2;

pub const LINE_BYTES: usize = 64;

/// A register of `i32` sums, or of as many pairs of `i16`.
///
/// # Safety
/// Every method needs the implementor's instruction set, and a pointer must be valid for
/// [`Self::LANES`] pairs or sums.
pub trait Register: Copy {
    const LANES: usize;

    /// Loads pairs, widening them to `i16`.
    unsafe fn load<W: Element>(pairs: *const W) -> Self;
    /// Loads a byte for each lane, as both numbers of its pair.
    unsafe fn load_doubled(bytes: *const i8) -> Self;

    /// Nibble number `index` of each `i16`, with its sign.
    unsafe fn nibble(self, index: usize) -> Self;

    /// Multiplies each `i16` by its like.
    unsafe fn times(self, other: Self) -> Self;

    /// The same pair in every lane.
    unsafe fn splat(pair: i32) -> Self;
    /// Adds to each lane the dot product of its two pairs, wrapping.
    unsafe fn add_products(self, a: Self, b: Self) -> Self;
    unsafe fn add(self, other: Self) -> Self;
    unsafe fn store(self, sums: *mut i32);
    /// Starts to fetch a line into the first-level cache. Any address will do.
    unsafe fn prefetch(line: *const i8);
    /// The same for the second-level cache, where that has been found to pay.
    #[inline(always)]
    unsafe fn prefetch_far(_: *const i8) {}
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

impl<W: Element> Checked<'_, W> {
    /// Cuts the product into tiles of at most `most` vectors, as even as can be. A panel's tiles
    /// are consecutive, so it comes from memory once.
    #[inline(always)]
    pub fn for_each_tile(mut self, most: usize, mut run: impl FnMut(&Tile<W>)) {
        let (count, whole) = (self.vectors.count, self.whole_first_panel());
        let each = count.div_ceil(count.div_ceil(most));
        for panel in 0..whole.sum_stride / PANEL_ROWS {
            let mut first = 0;
            while first < count {
                run(&whole.part(panel, first, each.min(count - first)));
                first += each;
            }
        }
    }

    #[inline(always)]
    fn whole_first_panel(&mut self) -> Tile<W> {
        let Self { panels, vectors, sums } = self;
        Tile {
            count: vectors.count,
            panel: panels.as_ptr(),
            pairs: vectors.columns / 2,
            vectors: vectors.values.as_ptr(),
            vector_stride: vectors.stride,
            sum_stride: sums.len() / vectors.count,
            sums: sums.as_mut_ptr(),
        }
    }
}

impl<W: Element> Twins<'_, W> {
    /// Cuts both products into tiles, a panel of each at a time.
    #[inline(always)]
    pub fn for_each_tile(mut self, mut run: impl FnMut([&Tile<W>; 2])) {
        let [first, second] = self.0.each_mut().map(Checked::whole_first_panel);
        for panel in 0..first.sum_stride / PANEL_ROWS {
            run([&first.part(panel, 0, 1), &second.part(panel, 0, 1)]);
        }
    }
}

/// Works through the rows of `TILES` panels side by side, `ACROSS` registers of each at a time.
/// With few vectors each sum would wait on its own last addition, so the columns are dealt out to
/// `SETS` of sums.
///
/// # Safety
/// The processor has `R`'s instruction set, and `ACROSS` registers divide a panel's rows. Every
/// tile has `COUNT` vectors, and as many pairs as the first.
#[inline(always)]
#[allow(clippy::needless_range_loop, reason = "constant indexes keep the sums in registers")]
pub unsafe fn run<
    R: Register,
    W: Element,
    const TILES: usize,
    const ACROSS: usize,
    const COUNT: usize,
    const SETS: usize,
>(
    tiles: [&Tile<W>; TILES],
) {
    let tiles = tiles.map(|tile| *tile);
    for pass in 0..PANEL_ROWS / (ACROSS * R::LANES) {
        let row = pass * ACROSS * R::LANES;
        // SAFETY: a `Checked`'s panels and vectors have `pairs` pairs, a multiple of the step, and
        // the rest is the caller's promise.
        unsafe {
            let mut sums = [[[[R::splat(0); ACROSS]; COUNT]; SETS]; TILES];
            for step in 0..tiles[0].pairs / STEP_PAIRS {
                for within in 0..STEP_PAIRS {
                    let pair = step.wrapping_mul(STEP_PAIRS).wrapping_add(within);
                    for tile in 0..TILES {
                        tiles[tile].add_pair(pair, row, &mut sums[tile][within % SETS]);
                    }
                }
            }
            for tile in 0..TILES {
                tiles[tile].store(row, &sums[tile]);
            }
        }
    }
}

impl<W: Element> Tile<W> {
    /// The tile that lies so many `panels` on, with `count` of the vectors from the `first`.
    #[inline(always)]
    fn part(self, panels: usize, first: usize, count: usize) -> Self {
        Self {
            count,
            panel: self.panel.wrapping_add(panels * self.pairs),
            vectors: self.vectors.wrapping_add(first * self.vector_stride),
            sums: self.sums.wrapping_add(first * self.sum_stride + panels * PANEL_ROWS),
            ..self
        }
    }

    /// Adds up the sets of sums of the rows from `row` on, and stores them.
    ///
    /// # Safety
    /// As for [`run`].
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "constant indexes keep the sums in registers")]
    unsafe fn store<R: Register, const ACROSS: usize, const COUNT: usize, const SETS: usize>(
        self,
        row: usize,
        sums: &[[[R; ACROSS]; COUNT]; SETS],
    ) {
        for vector in 0..COUNT {
            for register in 0..ACROSS {
                // SAFETY: each of the tile's `COUNT` vectors has sums for all of a panel's rows.
                unsafe {
                    let mut sum = sums[0][vector][register];
                    for set in 1..SETS {
                        sum = sum.add(sums[set][vector][register]);
                    }
                    sum.store(self.sums.add(vector * self.sum_stride + row + register * R::LANES));
                }
            }
        }
    }

    /// Adds one pair of columns to the sums of the rows from `row` on.
    ///
    /// # Safety
    /// As for [`run`], and `pair` is one of the panel's.
    #[inline(always)]
    #[allow(clippy::needless_range_loop, reason = "constant indexes keep the sums in registers")]
    unsafe fn add_pair<R: Register, const ACROSS: usize, const COUNT: usize>(
        self,
        pair: usize,
        row: usize,
        sums: &mut [[R; ACROSS]; COUNT],
    ) {
        // SAFETY: the panel and each of the `COUNT` vectors have this pair, and the registers end
        // within the panel's rows. A prefetch may name any address.
        unsafe {
            let columns = self.panel.add(pair).cast::<W>().add(2 * row);
            let ahead = if COUNT == 1 { LONE_PREFETCH_BYTES } else { PREFETCH_BYTES };
            for line in 0..(2 * ACROSS * R::LANES * size_of::<W>()).div_ceil(LINE_BYTES) {
                let line = columns.cast::<i8>().wrapping_add(line * LINE_BYTES);
                if COUNT == 1 {
                    R::prefetch_far(line.wrapping_add(PREFETCH_BYTES));
                }
                R::prefetch(line.wrapping_add(ahead));
            }
            let mut weights = [R::splat(0); ACROSS];
            for register in 0..ACROSS {
                weights[register] = R::load(columns.add(2 * register * R::LANES));
            }
            for vector in 0..COUNT {
                // Offsets within a slice cannot wrap, and checking that they do not is dear here.
                let values = self.vectors.add(vector.wrapping_mul(self.vector_stride));
                let values = values.cast::<i32>().add(pair);
                let values = R::splat(values.read_unaligned());
                for register in 0..ACROSS {
                    let sum = &mut sums[vector][register];
                    *sum = sum.add_products(weights[register], values);
                }
            }
        }
    }
}
