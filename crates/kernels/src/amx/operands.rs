//! Moving numbers into the shape that tiles want, and their sums out of it.

use std::arch::x86_64::*;
use std::array::from_fn;
use std::ops::Range;

use bytemuck::{Pod, bytes_of, cast};

use super::tiles::{ROW_BYTES, Row, TILE_ROWS, Tile};
use crate::{ColumnPair, Element, PANEL_ROWS, Vectors};

/// The columns that one multiplication of tiles takes: a **step**.
pub const STEP_COLUMNS: usize = ROW_BYTES;

/// How many vectors ahead of [`split`] they are fetched. Another core has often just written them.
const VECTORS_AHEAD: usize = 4;

#[inline(always)]
fn register<T: Pod>(numbers: &T) -> __m512i {
    cast(*numbers)
}

/// Splits some `columns` of the vectors into `planes`: for each group of [`TILE_ROWS`] vectors, the
/// low and the high bytes of each step.
///
/// Zeros fill the last step. The last group's spare rows keep what they held; their sums are unused.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi")]
pub fn split(vectors: Vectors, columns: Range<usize>, planes: &mut [[Tile; 2]]) {
    let bytes = |odd| register(&from_fn::<_, ROW_BYTES, _>(|i| 2 * i as u8 + odd));
    let (indexes, steps) = ([bytes(0), bytes(1)], columns.len().div_ceil(STEP_COLUMNS));
    let split_step = |step: &[i16; STEP_COLUMNS], row: usize, planes: &mut [Tile; 2]| {
        let [left, right]: [__m512i; 2] = cast(*step);
        for (plane, indexes) in planes.iter_mut().zip(indexes) {
            plane[row] = cast(_mm512_permutex2var_epi8(left, indexes, right));
        }
    };
    for vector in 0..vectors.count {
        let values = &vectors.values[vector * vectors.stride..][columns.clone()];
        let (whole, rest) = values.as_chunks::<STEP_COLUMNS>();
        let planes = &mut planes[vector / TILE_ROWS * steps..][..steps];
        for (step, planes) in whole.iter().zip(&mut *planes) {
            let ahead = step.as_ptr().wrapping_add(VECTORS_AHEAD * vectors.stride);
            _mm_prefetch::<_MM_HINT_T1>(ahead.cast());
            _mm_prefetch::<_MM_HINT_T1>(ahead.wrapping_byte_add(ROW_BYTES).cast());
            split_step(step, vector % TILE_ROWS, planes);
        }
        if !rest.is_empty() {
            let mut padded = [0; STEP_COLUMNS];
            padded[..rest.len()].copy_from_slice(rest);
            split_step(&padded, vector % TILE_ROWS, &mut planes[steps - 1]);
        }
    }
}

/// Whether a panel's numbers must be split into planes, as the vectors' are.
pub const fn is_wide<W>() -> bool {
    size_of::<W>() == 2
}

/// The rows of a panel that two tiles hold: a **strip**. Wide numbers need both for half a panel.
pub const fn strip_rows<W>() -> usize {
    PANEL_ROWS / size_of::<W>()
}

/// What picks the low bytes, and the high ones, of four columns from two registers of wide pairs.
#[inline(always)]
pub fn plane_indexes() -> [__m512i; 2] {
    let byte = |i: usize| (i / 4 * 4 + i % 2 * 2 + i % 4 / 2 * ROW_BYTES) as u8;
    [0, 1].map(|odd| register(&from_fn::<_, ROW_BYTES, _>(|i| byte(i) + odd)))
}

/// Regroups part of a `strip` from two columns at a time to four, as two tiles for each step. The
/// rest of a short last step keeps what it held, and meets only zeros.
///
/// Wide numbers leave their low bytes in the first tile and their high bytes in the second. Bytes are
/// dealt out by the cheapest shuffle: rows 0 to 3 go to the first, 4 to 7 to the second, and so on.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512vbmi")]
pub fn regroup<W: Element>(pairs: &[ColumnPair<W>], strip: usize, weights: &mut [[Tile; 2]]) {
    let planes = plane_indexes();
    let strip = |pair| register(&bytes_of(pair).as_chunks::<ROW_BYTES>().0[strip]);
    for (step, [first, second]) in pairs.as_chunks::<2>().0.chunks(TILE_ROWS).zip(weights) {
        for ([left, right], (first, second)) in step.iter().zip(first.iter_mut().zip(second)) {
            let (left, right) = (strip(left), strip(right));
            [*first, *second] = cast(match is_wide::<W>() {
                true => [0, 1].map(|plane| _mm512_permutex2var_epi8(left, planes[plane], right)),
                false => [_mm512_unpacklo_epi16(left, right), _mm512_unpackhi_epi16(left, right)],
            });
        }
    }
}

/// Joins the four `sums` of one vector and one strip, which undoes the splitting and [`regroup`].
/// Adds them to `results`, or to zeros if they are the first.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn join<W>(sums: [&Row; 4], is_first: bool, results: &mut [[i32; TILE_ROWS]]) {
    let whole = |low, high| _mm512_add_epi32(low, _mm512_slli_epi32::<8>(high));
    let first = whole(register(sums[0]), register(sums[2]));
    let second = whole(register(sums[1]), register(sums[3]));
    let orders = [[0_i64, 1, 8, 9, 2, 3, 10, 11], [4, 5, 12, 13, 6, 7, 14, 15]];
    for (results, order) in results[..strip_rows::<W>() / TILE_ROWS].iter_mut().zip(&orders) {
        let sums = match is_wide::<W>() {
            true => whole(first, second),
            false => _mm512_permutex2var_epi64(first, register(order), second),
        };
        *results = cast(if is_first { sums } else { _mm512_add_epi32(sums, register(results)) });
    }
}
