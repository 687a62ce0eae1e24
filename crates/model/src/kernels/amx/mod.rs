//! AMX: 16,384 products of bytes in one instruction.
//!
//! Tiles multiply only bytes. So each vector is split into two **planes**, its unsigned low bytes
//! and its signed high bytes, and the product is `low + 256 * high`. Tile sums wrap as ours do, so
//! that identity holds in all 32 bits, whatever the numbers.
//!
//! The columns are taken a **slab** at a time. A slab's planes stay in the second-level cache while
//! every panel meets them, and a panel's part stays in the first while it meets every vector.
#![allow(unsafe_code)]

mod operands;
#[cfg(test)]
mod tests;
mod tiles;

use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
use std::cell::Cell;
use std::ops::Range;

use bytemuck::Zeroable;

use self::operands::STEP_COLUMNS;
use self::tiles::{Permission, TILE_ROWS, Tile, Tiles};
use super::avx512::Avx512;
use super::{Blocking, Checked, ColumnPair, Element};
use crate::spec::layout::PANEL_ROWS;

/// The vectors are split once for all of a block's panels, and a panel regrouped once for all its vectors.
pub const BLOCKING: Blocking = Blocking { vectors: 256, panels: 20 };

/// With fewer vectors, most of a tile would be padding, and AVX-512 is as fast.
const MIN_VECTORS: usize = 6;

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
    /// For each step of the slab, both halves of one panel.
    weights: Vec<[Tile; 2]>,
}

impl Amx {
    pub(super) fn detect() -> Option<Self> {
        let avx512 = Avx512::detect().filter(|_| is_x86_feature_detected!("avx512vbmi"))?;
        Some(Self { avx512, permission: Permission::request()? })
    }

    pub(super) fn multiply<W: Element>(self, product: Checked<W>) {
        thread_local!(static BUFFERS: Cell<Buffers> = Cell::default());
        if size_of::<W>() > 1 || product.vectors.count < MIN_VECTORS || product.sums.is_empty() {
            return self.avx512.multiply(product);
        }
        let Checked { panels, vectors, sums } = product;
        let product = Checked { panels: bytemuck::cast_slice(panels), vectors, sums };
        let mut buffers = BUFFERS.take();
        // SAFETY: `self` proves the features, and `multiply` configures no tiles.
        unsafe { self.permission.with_tiles(|tiles| multiply(tiles, product, &mut buffers)) };
        BUFFERS.set(buffers);
    }
}

#[target_feature(enable = "avx512f,avx512bw,avx512vbmi")]
fn multiply(tiles: &mut Tiles, product: Checked<i8>, Buffers { planes, weights }: &mut Buffers) {
    let Checked { panels, vectors, sums } = product;
    let (pairs, steps) = (vectors.columns / 2, vectors.columns.div_ceil(STEP_COLUMNS));
    let slab_columns = steps.div_ceil(steps.div_ceil(SLAB_STEPS)) * STEP_COLUMNS;
    let mut pending = Pending::new(sums.as_chunks_mut().0, vectors.count);

    for start in (0..vectors.columns).step_by(slab_columns) {
        let slab = start..vectors.columns.min(start + slab_columns);
        let (steps, groups) =
            (slab.len().div_ceil(STEP_COLUMNS), vectors.count.div_ceil(TILE_ROWS));
        let (planes, weights) = (room(planes, groups * steps), room(weights, steps));
        operands::split(vectors, slab.clone(), planes);

        for (index, panel) in panels.chunks_exact(pairs).enumerate() {
            operands::regroup(&panel[slab.start / 2..slab.end / 2], weights);
            let is_last = (index + 1) * pairs == panels.len();
            let next = match is_last && slab.end < vectors.columns {
                true => slab.end / 2,
                false => (index + 1) * pairs + if is_last { 0 } else { slab.start / 2 },
            };
            let mut ahead = panels.as_ptr().wrapping_add(next);
            let (lines, rows) = ((STEP_COLUMNS / 2).div_ceil(groups), TILE_ROWS.div_ceil(steps));

            for (group, planes) in planes.chunks_exact(steps).enumerate() {
                tiles.clear_sums();
                // The vector units and the memory would be idle while the tiles multiply.
                for (planes, weights) in planes.iter().zip(&*weights) {
                    tiles.add_products(planes, weights);
                    ahead = prefetch(ahead, lines);
                    pending.finish(rows);
                }
                pending.replace(tiles, index, group, start == 0);
            }
        }
        pending.finish(TILE_ROWS);
    }
}

fn room(tiles: &mut Vec<[Tile; 2]>, length: usize) -> &mut [[Tile; 2]] {
    tiles.resize(length.max(tiles.len()), Zeroable::zeroed());
    &mut tiles[..length]
}

/// Fetches so many `lines` into the second-level cache, and returns where they end.
#[inline]
#[target_feature(enable = "avx512f")]
fn prefetch(from: *const ColumnPair<i8>, lines: usize) -> *const ColumnPair<i8> {
    for line in 0..lines {
        _mm_prefetch::<_MM_HINT_T1>(from.wrapping_add(line).cast());
    }
    from.wrapping_add(lines)
}

/// The sums of one panel and one group of vectors, on their way from the tiles to the results.
struct Pending<'a> {
    sums: [Tile; 4],
    /// The rows of the tiles that have yet to go, one for each vector.
    rows: Range<usize>,
    /// The next row's place in `results`.
    place: usize,
    /// Whether they are the first slab's, and replace what `results` holds.
    is_first: bool,
    results: &'a mut [[i32; PANEL_ROWS]],
    vectors: usize,
    panels: usize,
}

impl<'a> Pending<'a> {
    fn new(results: &'a mut [[i32; PANEL_ROWS]], vectors: usize) -> Self {
        let (sums, panels) = (Zeroable::zeroed(), results.len() / vectors);
        Self { sums, rows: 0..0, place: 0, is_first: true, results, vectors, panels }
    }

    /// Takes the sums that `tiles` hold. The last ones must be finished.
    #[inline(always)]
    fn replace(&mut self, tiles: &mut Tiles, panel: usize, group: usize, is_first: bool) {
        assert!(self.rows.is_empty());
        tiles.store_sums(&mut self.sums);
        self.rows = 0..TILE_ROWS.min(self.vectors - group * TILE_ROWS);
        self.place = group * TILE_ROWS * self.panels + panel;
        self.is_first = is_first;
    }

    /// Moves up to so many `rows` to the results.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn finish(&mut self, rows: usize) {
        let end = self.rows.end.min(self.rows.start.wrapping_add(rows));
        let mut place = self.place;
        for row in self.rows.start..end {
            let sums = self.sums.each_ref().map(|tile| &tile[row % TILE_ROWS]);
            operands::join(sums, self.is_first, &mut self.results[place]);
            prefetch(self.results.as_ptr().wrapping_add(place).wrapping_add(1).cast(), 2);
            place = place.wrapping_add(self.panels);
        }
        (self.rows.start, self.place) = (end, place);
    }
}
