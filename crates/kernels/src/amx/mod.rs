//! AMX: 16,384 products of bytes in one instruction.
//!
//! Tiles multiply only bytes. So each vector is split into two **planes**, its unsigned low bytes
//! and its signed high bytes, and the product is `low + 256 * high`. Tile sums wrap as ours do, so
//! that identity holds in all 32 bits, whatever the numbers. Cached keys and values are split too.
//!
//! The columns are taken a **slab** at a time. A slab's planes stay in the second-level cache while
//! every panel meets them, and a panel's part stays in the first while it meets every vector.
#![allow(unsafe_code)]

mod operands;
mod panels;
#[cfg(test)]
mod tests;
mod tiles;

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::cell::Cell;
use std::ops::Range;

use bytemuck::Zeroable;

use self::operands::{STEP_COLUMNS, is_wide, strip_rows};
use self::panels::{Coded, Panels};
use self::tiles::{Permission, ROW_BYTES, Row, TILE_ROWS, Tile, Tiles};
use super::avx512::Avx512;
use super::blocks::{BLOCK_COLUMNS, CheckedBlocks, MAX_NIBBLE_MULTIPLIER};
use super::{Blocking, Checked, Element, PANEL_ROWS, Vectors};

/// The vectors are split once for all of a block's panels, and a panel regrouped once for all its vectors.
pub const BLOCKING: Blocking = Blocking { vectors: 256, panels: 20 };

/// With fewer vectors, much of a tile would be padding, and AVX-512 is as fast.
const MIN_VECTORS: usize = 12;

/// The same for keys and values, which take twice the multiplications and a dearer regrouping.
const MIN_QUERIES: usize = 32;

/// The queries that attend together. More would push their scores out of the second-level cache.
pub const QUERIES_TOGETHER: usize = 3 * TILE_ROWS;

/// A head that does not fill a step is quicker without tiles.
pub const MIN_HEAD_SIZE: usize = STEP_COLUMNS;

/// The most steps in a slab. A panel's part of it takes 18 of the first-level cache's 48 KiB.
const SLAB_STEPS: usize = 9;

/// Proof that this process can use tiles, and all else that this module enables.
#[derive(Clone, Copy)]
pub struct Amx {
    /// For all that tiles are no good at.
    pub(super) avx512: Avx512,
    permission: Permission,
}

/// One thread's operands, in the shape that tiles load.
#[derive(Default)]
struct Buffers {
    /// For each group of vectors, both planes of each step of the slab.
    planes: Vec<[Tile; 2]>,
    /// For each step of the slab, both tiles of one strip.
    weights: Vec<[Tile; 2]>,
}

impl Amx {
    pub(super) fn detect() -> Option<Self> {
        let avx512 = Avx512::detect().filter(|_| is_x86_feature_detected!("avx512vbmi"))?;
        Some(Self { avx512, permission: Permission::request()? })
    }

    pub(super) fn multiply<W: Element>(self, product: Checked<W>) {
        let least = if is_wide::<W>() { MIN_QUERIES } else { MIN_VECTORS };
        if product.vectors.count < least || product.sums.is_empty() {
            return self.avx512.multiply(product);
        }
        self.multiply_panels(product.panels, product.vectors, product.sums);
    }

    pub(super) fn multiply_blocks(self, product: CheckedBlocks) {
        let CheckedBlocks { blocks, vectors, .. } = product;
        // No import makes a larger multiplier, but the sums must be right for any bytes.
        let outgrows_a_byte = || {
            let magnitudes = blocks.multipliers.as_flattened().iter().map(|it| it.unsigned_abs());
            blocks.are_nibbles && magnitudes.fold(0, u8::max) > MAX_NIBBLE_MULTIPLIER
        };
        if vectors.count < MIN_VECTORS || product.sums.is_empty() || outgrows_a_byte() {
            return self.avx512.multiply_blocks(product);
        }
        let in_a_panel = vectors.columns / BLOCK_COLUMNS;
        match blocks.are_nibbles {
            true => self.multiply_panels(Coded::<true>(blocks, in_a_panel), vectors, product.sums),
            false => {
                self.multiply_panels(Coded::<false>(blocks, in_a_panel), vectors, product.sums)
            }
        }
    }

    fn multiply_panels(self, panels: impl Panels, vectors: Vectors, sums: &mut [i32]) {
        thread_local!(static BUFFERS: Cell<Buffers> = Cell::default());
        let mut buffers = BUFFERS.take();
        // SAFETY: `self` proves the features, and `multiply` configures no tiles.
        unsafe {
            self.permission.with_tiles(|tiles| multiply(tiles, panels, vectors, sums, &mut buffers))
        };
        BUFFERS.set(buffers);
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi")]
fn multiply<W: Element, P: Panels<Weight = W>>(
    tiles: &mut Tiles,
    panels: P,
    vectors: Vectors,
    sums: &mut [i32],
    buffers: &mut Buffers,
) {
    let count = sums.len() / vectors.count / PANEL_ROWS;
    let steps = vectors.columns.div_ceil(STEP_COLUMNS);
    let slab_columns = steps.div_ceil(steps.div_ceil(SLAB_STEPS)) * STEP_COLUMNS;
    let groups = vectors.count.div_ceil(TILE_ROWS);
    let mut pending = Pending::new(sums, vectors.count);

    for start in (0..vectors.columns).step_by(slab_columns) {
        let slab = start..vectors.columns.min(start + slab_columns);
        let steps = slab.len().div_ceil(STEP_COLUMNS);
        let planes = room(&mut buffers.planes, groups * steps);
        let weights = room(&mut buffers.weights, steps);
        operands::split(vectors, slab.clone(), planes);
        // Each step does its share of fetching the next panel, and of finishing the last sums.
        let strip_lines = STEP_COLUMNS * P::COLUMN_BYTES / size_of::<W>() / ROW_BYTES;
        let (lines, rows) = (strip_lines.div_ceil(groups), TILE_ROWS.div_ceil(steps));
        for index in 0..count {
            let before = index * vectors.columns;
            let next = match before + vectors.columns {
                next if index + 1 < count => next + slab.start,
                _ if slab.end < vectors.columns => slab.end,
                // The caller's next product is likely to start there.
                end => end,
            };
            let mut ahead = panels.start().wrapping_add(next * P::COLUMN_BYTES).cast();

            for strip in 0..PANEL_ROWS / strip_rows::<W>() {
                // SAFETY: the features are enabled.
                unsafe { panels.regroup(before + slab.start..before + slab.end, strip, weights) };
                let row = index * PANEL_ROWS + strip * strip_rows::<W>();
                for (group, planes) in planes.chunks_exact(steps).enumerate() {
                    tiles.clear_sums();
                    for (planes, weights) in planes.iter().zip(&*weights) {
                        tiles.add_products(planes, weights, is_wide::<W>());
                        ahead = prefetch(ahead, lines);
                        pending.finish::<W>(rows);
                    }
                    pending.replace(tiles, row, group * TILE_ROWS, start == 0);
                }
            }
        }
        pending.finish::<W>(TILE_ROWS);
    }
}

fn room(tiles: &mut Vec<[Tile; 2]>, length: usize) -> &mut [[Tile; 2]] {
    tiles.resize(length.max(tiles.len()), Zeroable::zeroed());
    &mut tiles[..length]
}

/// Fetches so many `lines` into the second-level cache, and returns where they end.
#[inline]
#[target_feature(enable = "avx512f")]
fn prefetch(from: *const Row, lines: usize) -> *const Row {
    for line in 0..lines {
        _mm_prefetch::<_MM_HINT_T1>(from.wrapping_add(line).cast());
    }
    from.wrapping_add(lines)
}

/// The sums of one strip and one group of vectors, on their way from the tiles to the results. The
/// vector units move them while the tiles work on the next.
struct Pending<'a> {
    sums: [Tile; 4],
    /// The rows of the tiles that have yet to go, one for each vector.
    rows: Range<usize>,
    /// The next row's place in `results`.
    place: usize,
    /// Whether they are the first slab's, and replace what `results` holds.
    is_first: bool,
    results: &'a mut [[i32; TILE_ROWS]],
    /// The distance from one vector's results to the next's.
    stride: usize,
    vectors: usize,
}

impl<'a> Pending<'a> {
    fn new(results: &'a mut [i32], vectors: usize) -> Self {
        let results = results.as_chunks_mut().0;
        let (sums, stride) = (Zeroable::zeroed(), results.len() / vectors);
        Self { sums, rows: 0..0, place: 0, is_first: true, results, stride, vectors }
    }

    /// Takes the sums that `tiles` hold, which start at this `row` of the panels and this `vector`.
    #[inline(always)]
    fn replace(&mut self, tiles: &mut Tiles, row: usize, vector: usize, is_first: bool) {
        assert!(self.rows.is_empty(), "the last sums are finished");
        tiles.store_sums(&mut self.sums);
        self.rows = 0..TILE_ROWS.min(self.vectors - vector);
        self.place = vector * self.stride + row / TILE_ROWS;
        self.is_first = is_first;
    }

    /// Moves up to so many `rows` to the results.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn finish<W>(&mut self, rows: usize) {
        let end = self.rows.end.min(self.rows.start.wrapping_add(rows));
        let (mut place, lines) = (self.place, strip_rows::<W>() / TILE_ROWS);
        for row in self.rows.start..end {
            let sums = self.sums.each_ref().map(|tile| &tile[row % TILE_ROWS]);
            let results = &mut self.results[place..];
            operands::join::<W>(sums, self.is_first, results);
            // The next strip's results have often been evicted since the last slab.
            prefetch(results.as_ptr().wrapping_add(lines).cast(), lines);
            place = place.wrapping_add(self.stride);
        }
        (self.rows.start, self.place) = (end, place);
    }
}
