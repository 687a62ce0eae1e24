//! The loops of [`tile`](super::tile), for weights in [blocks](super::blocks).

#![allow(unsafe_code)]
#![allow(clippy::needless_range_loop, reason = "constant indexes keep the sums in registers")]

use super::blocks::{BLOCK_COLUMNS, CheckedBlocks, block_bytes};
use super::tile::{LINE_BYTES, LONE_PREFETCH_BYTES, PREFETCH_BYTES, Register, STEP_PAIRS};
use super::{COLUMN_STEP, PANEL_ROWS};

const BLOCK_STEPS: usize = BLOCK_COLUMNS / COLUMN_STEP;
/// How far ahead multipliers are fetched: those of twelve blocks.
const MULTIPLIERS_AHEAD: usize = 12 * PANEL_ROWS;

/// One panel and `count` vectors, all within the bounds of a [`CheckedBlocks`].
#[derive(Clone, Copy)]
pub struct BlockTile {
    pub count: usize,
    are_nibbles: bool,
    blocks: usize,
    codes: *const i8,
    multipliers: *const i8,
    vectors: *const i16,
    vector_stride: usize,
    sums: *mut i32,
    sum_stride: usize,
}

impl CheckedBlocks<'_> {
    /// Cuts the product into tiles of at most `most` vectors, as even as can be.
    #[inline(always)]
    pub fn for_each_tile(mut self, most: usize, mut run: impl FnMut(&BlockTile)) {
        let whole = self.whole_first_panel();
        let each = whole.count.div_ceil(whole.count.div_ceil(most));
        for panel in 0..whole.sum_stride / PANEL_ROWS {
            for first in (0..whole.count).step_by(each) {
                run(&whole.part(panel, first, each.min(whole.count - first)));
            }
        }
    }

    /// Cuts two like products with one vector into tiles, a panel of each at a time.
    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub fn for_each_twin(mut twins: [Self; 2], mut run: impl FnMut([&BlockTile; 2])) {
        let [first, second] = twins.each_mut().map(Self::whole_first_panel);
        for panel in 0..first.sum_stride / PANEL_ROWS {
            run([&first.part(panel, 0, 1), &second.part(panel, 0, 1)]);
        }
    }

    #[inline(always)]
    fn whole_first_panel(&mut self) -> BlockTile {
        let Self { blocks, vectors, sums } = self;
        BlockTile {
            count: vectors.count,
            are_nibbles: blocks.are_nibbles,
            blocks: vectors.columns / BLOCK_COLUMNS,
            codes: blocks.codes.as_ptr(),
            multipliers: blocks.multipliers.as_ptr().cast(),
            vectors: vectors.values.as_ptr(),
            vector_stride: vectors.stride,
            sum_stride: sums.len() / vectors.count,
            sums: sums.as_mut_ptr(),
        }
    }
}

/// As [`tile::run`](super::tile::run).
///
/// # Safety
/// The processor has `R`'s instruction set, and `ACROSS` registers divide a panel's rows. Every
/// tile has `COUNT` vectors, and the first one's number of blocks and width of codes.
#[inline(always)]
pub unsafe fn run<
    R: Register,
    const TILES: usize,
    const ACROSS: usize,
    const COUNT: usize,
    const SETS: usize,
>(
    tiles: [&BlockTile; TILES],
) {
    let tiles = tiles.map(|tile| *tile);
    // SAFETY: the caller's promise, and each arm names the tiles' own width.
    unsafe {
        match tiles[0].are_nibbles {
            true => run_codes::<R, true, TILES, ACROSS, COUNT, SETS>(tiles),
            false => run_codes::<R, false, TILES, ACROSS, COUNT, SETS>(tiles),
        }
    }
}

/// # Safety
/// As for [`run`], and `NIBBLES` is true of the tiles.
#[inline(always)]
unsafe fn run_codes<
    R: Register,
    const NIBBLES: bool,
    const TILES: usize,
    const ACROSS: usize,
    const COUNT: usize,
    const SETS: usize,
>(
    tiles: [BlockTile; TILES],
) {
    for pass in 0..PANEL_ROWS / (ACROSS * R::LANES) {
        let row = pass * ACROSS * R::LANES;
        // SAFETY: every tile has these blocks, and sums for all of a panel's rows for each vector.
        unsafe {
            let mut sums = [[[[R::splat(0); ACROSS]; COUNT]; SETS]; TILES];
            for block in 0..tiles[0].blocks {
                // A loop this long would not be unrolled, and its sums would then live in memory.
                const { assert!(TILES <= 2) };
                tiles[0].add_block::<R, NIBBLES, _, _, _>(block, row, &mut sums[0]);
                if TILES == 2 {
                    tiles[TILES - 1].add_block::<R, NIBBLES, _, _, _>(
                        block,
                        row,
                        &mut sums[TILES - 1],
                    );
                }
            }
            for tile in 0..TILES {
                for vector in 0..COUNT {
                    for register in 0..ACROSS {
                        let mut sum = sums[tile][0][vector][register];
                        for set in 1..SETS {
                            sum = sum.add(sums[tile][set][vector][register]);
                        }
                        let place = vector * tiles[tile].sum_stride + row + register * R::LANES;
                        sum.store(tiles[tile].sums.add(place));
                    }
                }
            }
        }
    }
}

impl BlockTile {
    /// The tile that lies so many `panels` on, with `count` of the vectors from the `first`.
    #[inline(always)]
    fn part(self, panels: usize, first: usize, count: usize) -> Self {
        Self {
            count,
            codes: self.codes.wrapping_add(panels * self.blocks * block_bytes(self.are_nibbles)),
            multipliers: self.multipliers.wrapping_add(panels * self.blocks * PANEL_ROWS),
            vectors: self.vectors.wrapping_add(first * self.vector_stride),
            sums: self.sums.wrapping_add(first * self.sum_stride + panels * PANEL_ROWS),
            ..self
        }
    }

    /// Adds one block of columns to the sums of the rows from `row` on.
    ///
    /// # Safety
    /// As for [`run_codes`], and `block` is one of the panel's.
    #[inline(always)]
    unsafe fn add_block<
        R: Register,
        const NIBBLES: bool,
        const ACROSS: usize,
        const COUNT: usize,
        const SETS: usize,
    >(
        self,
        block: usize,
        row: usize,
        sums: &mut [[[R; ACROSS]; COUNT]; SETS],
    ) {
        let step_bytes = block_bytes(NIBBLES) / BLOCK_STEPS;
        // SAFETY: the panel and each of the `COUNT` vectors have this block, and the registers end within
        // the panel's rows. A prefetch may name any address. Offsets within a slice cannot wrap.
        unsafe {
            let first = self.multipliers.add(block.wrapping_mul(PANEL_ROWS)).add(row);
            R::prefetch(first.wrapping_add(MULTIPLIERS_AHEAD));
            let mut multipliers = [R::splat(0); ACROSS];
            for register in 0..ACROSS {
                multipliers[register] = R::load_doubled(first.add(register * R::LANES));
            }
            for step in 0..BLOCK_STEPS {
                let step = block.wrapping_mul(BLOCK_STEPS).wrapping_add(step);
                let codes = self.codes.add(step.wrapping_mul(step_bytes));
                let ahead = if COUNT == 1 { LONE_PREFETCH_BYTES } else { PREFETCH_BYTES };
                for line in 0..step_bytes / LINE_BYTES {
                    let line = codes.wrapping_add(line * LINE_BYTES);
                    if COUNT == 1 {
                        R::prefetch_far(line.wrapping_add(PREFETCH_BYTES));
                    }
                    R::prefetch(line.wrapping_add(ahead));
                }
                let columns = self.vectors.add(step.wrapping_mul(COLUMN_STEP));
                for pair in 0..STEP_PAIRS {
                    let mut weights = multipliers;
                    for register in 0..ACROSS {
                        let place = 2 * (row + register * R::LANES);
                        weights[register] = weights[register].times(match NIBBLES {
                            true => R::load(codes.cast::<i16>().add(place)).nibble(pair),
                            false => R::load(codes.add(pair * 2 * PANEL_ROWS + place)),
                        });
                    }
                    for vector in 0..COUNT {
                        let values = columns.add(vector.wrapping_mul(self.vector_stride));
                        let values = R::splat(values.cast::<i32>().add(pair).read_unaligned());
                        for register in 0..ACROSS {
                            let sum = &mut sums[pair % SETS][vector][register];
                            *sum = sum.add_products(weights[register], values);
                        }
                    }
                }
            }
        }
    }
}
