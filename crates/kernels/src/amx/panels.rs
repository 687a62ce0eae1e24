//! The kinds of panels that tiles are filled from.

use std::arch::x86_64::*;
use std::ops::Range;

use bytemuck::cast;

use super::operands::{self, STEP_COLUMNS, plane_indexes};
use super::tiles::{ROW_BYTES, Tile};
use crate::blocks::{BLOCK_COLUMNS, Blocks, block_bytes};
use crate::tile::Register;
use crate::{ColumnPair, Element, PANEL_ROWS};

/// Consecutive panels. Their columns are counted on from one panel to the next.
pub trait Panels: Copy {
    /// What holds one weight.
    type Weight: Element;
    /// The memory that a column of a panel takes.
    const COLUMN_BYTES: usize;

    fn start(self) -> *const u8;

    /// As [`operands::regroup`].
    ///
    /// # Safety
    /// The processor has AVX-512 with BW and VBMI.
    unsafe fn regroup(self, columns: Range<usize>, strip: usize, weights: &mut [[Tile; 2]]);
}

impl<W: Element> Panels for &[ColumnPair<W>] {
    type Weight = W;
    const COLUMN_BYTES: usize = PANEL_ROWS * size_of::<W>();

    fn start(self) -> *const u8 {
        self.as_ptr().cast()
    }

    #[inline(always)]
    unsafe fn regroup(self, columns: Range<usize>, strip: usize, weights: &mut [[Tile; 2]]) {
        // SAFETY: the caller's promise.
        unsafe { operands::regroup(&self[columns.start / 2..columns.end / 2], strip, weights) }
    }
}

/// The rows of a tile that one block fills.
const BLOCK_ROWS: usize = BLOCK_COLUMNS / 4;
const STEP_BLOCKS: usize = STEP_COLUMNS / BLOCK_COLUMNS;

/// Blocks, and how many of them a panel has.
#[derive(Clone, Copy)]
pub struct Coded<'a, const NIBBLES: bool>(pub Blocks<'a>, pub usize);

impl<'a, const NIBBLES: bool> Coded<'a, NIBBLES> {
    /// The codes and multipliers of each block of `columns`. It fetches the next panel's multipliers.
    #[inline(always)]
    fn blocks(
        self,
        columns: Range<usize>,
    ) -> impl Iterator<Item = (&'a [i8], &'a [i8; PANEL_ROWS])> {
        let bytes = block_bytes(NIBBLES);
        (columns.start / BLOCK_COLUMNS..columns.end / BLOCK_COLUMNS).map(move |block| {
            let ahead = self.0.multipliers.as_ptr().wrapping_add(block + self.1);
            // SAFETY: every x86-64 processor has the instruction, and it may name any address.
            unsafe { _mm_prefetch::<_MM_HINT_T1>(ahead.cast()) };
            (&self.0.codes[block * bytes..][..bytes], &self.0.multipliers[block])
        })
    }
}

/// A byte times its multiplier is a wide number.
impl Panels for Coded<'_, false> {
    type Weight = i16;
    const COLUMN_BYTES: usize = PANEL_ROWS;

    fn start(self) -> *const u8 {
        self.0.codes.as_ptr().cast()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi")]
    unsafe fn regroup(self, columns: Range<usize>, strip: usize, weights: &mut [[Tile; 2]]) {
        let planes = plane_indexes();
        for (block, (codes, multipliers)) in self.blocks(columns).enumerate() {
            let multipliers = &multipliers.as_chunks::<{ PANEL_ROWS / 2 }>().0[strip];
            // SAFETY: the features are enabled, and there is a byte for each lane.
            let multipliers = unsafe { __m512i::load_doubled(multipliers.as_ptr()) };
            let tiles = &mut weights[block / STEP_BLOCKS];
            for (row, four) in codes.as_chunks::<{ 4 * PANEL_ROWS }>().0.iter().enumerate() {
                let strips = four.as_chunks::<PANEL_ROWS>().0;
                let left =
                    _mm512_mullo_epi16(_mm512_cvtepi8_epi16(cast(strips[strip])), multipliers);
                let right =
                    _mm512_mullo_epi16(_mm512_cvtepi8_epi16(cast(strips[2 + strip])), multipliers);
                for (tile, plane) in tiles.iter_mut().zip(planes) {
                    tile[block % STEP_BLOCKS * BLOCK_ROWS + row] =
                        cast(_mm512_permutex2var_epi8(left, plane, right));
                }
            }
        }
    }
}

/// For multipliers that are small enough for each weight to be a byte.
impl Panels for Coded<'_, true> {
    type Weight = i8;
    const COLUMN_BYTES: usize = PANEL_ROWS / 2;

    fn start(self) -> *const u8 {
        self.0.codes.as_ptr().cast()
    }

    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,avx512vbmi")]
    unsafe fn regroup(self, columns: Range<usize>, _: usize, weights: &mut [[Tile; 2]]) {
        let [low_bytes, _] = plane_indexes();
        // Rows go to the two tiles four at a time, as those of plain bytes do.
        let deal = |[upper, lower]: [__m512i; 2]| {
            [_mm512_shuffle_i32x4::<0x88>(upper, lower), _mm512_shuffle_i32x4::<0xdd>(upper, lower)]
        };
        for (block, (codes, multipliers)) in self.blocks(columns).enumerate() {
            let (upper, lower) = multipliers.split_at(PANEL_ROWS / 2);
            // SAFETY: the features are enabled, and each half has a byte for each lane.
            let multipliers = deal(unsafe {
                [__m512i::load_doubled(upper.as_ptr()), __m512i::load_doubled(lower.as_ptr())]
            });
            let tiles = &mut weights[block / STEP_BLOCKS];
            for (step, eight) in codes.as_chunks::<{ 2 * ROW_BYTES }>().0.iter().enumerate() {
                for ((tile, words), multipliers) in
                    tiles.iter_mut().zip(deal(cast(*eight))).zip(multipliers)
                {
                    // SAFETY: the features are enabled.
                    let pair = |index| unsafe { words.nibble(index).times(multipliers) };
                    let row = block % STEP_BLOCKS * BLOCK_ROWS + 2 * step;
                    tile[row] = cast(_mm512_permutex2var_epi8(pair(0), low_bytes, pair(1)));
                    tile[row + 1] = cast(_mm512_permutex2var_epi8(pair(2), low_bytes, pair(3)));
                }
            }
        }
    }
}
