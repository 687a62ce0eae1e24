//! Moving numbers into the shape that tiles want, and their sums out of it.

use std::arch::x86_64::*;
use std::ops::Range;

use bytemuck::{Pod, cast};

use super::tiles::{ROW_BYTES, Row, TILE_ROWS, Tile};
use crate::kernels::{ColumnPair, Vectors};
use crate::spec::layout::PANEL_ROWS;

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
    let bytes = |odd| register(&std::array::from_fn::<_, ROW_BYTES, _>(|i| 2 * i as u8 + odd));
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

/// Regroups part of a panel from two columns at a time to four, as two tiles for each step.
///
/// The cheapest shuffle deals the rows out in fours: 0 to 3 go to the first tile, 4 to 7 to the
/// second, and so on. The rest of a short last step keeps what it held, and meets only zeros.
#[inline]
#[target_feature(enable = "avx512f,avx512bw")]
pub fn regroup(pairs: &[ColumnPair<i8>], weights: &mut [[Tile; 2]]) {
    for (step, [first, second]) in pairs.as_chunks::<2>().0.chunks(TILE_ROWS).zip(weights) {
        for ([left, right], (first, second)) in step.iter().zip(first.iter_mut().zip(second)) {
            *first = cast(_mm512_unpacklo_epi16(register(left), register(right)));
            *second = cast(_mm512_unpackhi_epi16(register(left), register(right)));
        }
    }
}

/// Joins one vector's sums with both planes, undoes the dealing of [`regroup`], and adds them to
/// `results`, or to zeros if they are the first.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn join(sums: [&Row; 4], is_first: bool, results: &mut [i32; PANEL_ROWS]) {
    let whole = |low, high| _mm512_add_epi32(register(low), _mm512_slli_epi32::<8>(register(high)));
    let (first, second) = (whole(sums[0], sums[2]), whole(sums[1], sums[3]));
    let orders = [[0_i64, 1, 8, 9, 2, 3, 10, 11], [4, 5, 12, 13, 6, 7, 14, 15]];
    for (results, order) in results.as_chunks_mut::<TILE_ROWS>().0.iter_mut().zip(&orders) {
        let sums = _mm512_permutex2var_epi64(first, register(order), second);
        *results = cast(if is_first { sums } else { _mm512_add_epi32(sums, register(results)) });
    }
}
