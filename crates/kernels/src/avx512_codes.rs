//! The product with [`Codes`], by `vpdpbusd`: 64 products an instruction.
//!
//! That wants four columns of a row together, and one operand unsigned. Two shuffles regroup the panel's
//! pairs, and 128 is added to each weight. So a vector's sums start from minus 128 times the sum of its codes.
#![allow(unsafe_code)]
#![allow(clippy::needless_range_loop, reason = "constant indexes keep the sums in registers")]

use std::arch::asm;
use std::arch::x86_64::*;

use bytemuck::cast;

use super::avx512::Avx512;
use super::tile::{LINE_BYTES, PREFETCH_BYTES};
use super::{COLUMN_STEP, Checked, Codes, PANEL_ROWS};

/// The vectors whose sums fit in registers together.
const TOGETHER: usize = 12;
/// The bytes of a panel in one turn of the innermost loop.
const STEP_BYTES: usize = COLUMN_STEP * PANEL_ROWS;

/// One panel and a few vectors, all within the bounds of a [`Checked`] and its [`Codes`].
#[derive(Clone, Copy)]
struct CodeTile<'a> {
    panel: *const i8,
    steps: usize,
    codes: *const i8,
    code_stride: usize,
    /// What each vector's sums start from.
    corrections: &'a [i32],
    multipliers: &'a [i32],
    sums: *mut i32,
    sum_stride: usize,
    /// This tile's share of the next panel, and how much of it goes with each step. So the next panel comes
    /// from memory while all of this one's tiles work, and not in a burst that its first tile waits for.
    ahead: *const i8,
    ahead_step: usize,
}

impl Avx512 {
    /// The caller has checked that `codes` has every column of every vector.
    pub(super) fn multiply_codes(
        self,
        Checked { panels, vectors, sums }: Checked<i8>,
        codes: Codes,
    ) {
        let (count, columns) = (vectors.count, vectors.columns);
        let correction = |vector: usize| {
            // SAFETY: `self` proves the features.
            unsafe { total(&codes.codes[vector * codes.stride..][..columns]) }.wrapping_mul(-128)
        };
        let corrections = Vec::from_iter((0..count).map(correction));
        let (tiles, steps) = (count.div_ceil(TOGETHER), columns / COLUMN_STEP);
        let sum_stride = sums.len() / count;
        for (index, panel) in panels.chunks_exact(columns / 2).enumerate() {
            let next: *const i8 = panel.as_ptr_range().end.cast();
            for number in 0..tiles {
                let own = count * number / tiles..count * (number + 1) / tiles;
                let tile = CodeTile {
                    panel: panel.as_ptr().cast(),
                    steps,
                    codes: codes.codes[own.start * codes.stride..].as_ptr(),
                    code_stride: codes.stride,
                    corrections: &corrections[own.clone()],
                    multipliers: &codes.multipliers[own.clone()],
                    sums: sums[own.start * sum_stride + index * PANEL_ROWS..].as_mut_ptr(),
                    sum_stride,
                    ahead: next.wrapping_add(steps * STEP_BYTES * number / tiles),
                    ahead_step: STEP_BYTES / tiles,
                };
                // SAFETY: `self` proves the features, and each arm names its own count.
                unsafe {
                    match own.len() {
                        1 => run::<1>(&tile),
                        2 => run::<2>(&tile),
                        3 => run::<3>(&tile),
                        4 => run::<4>(&tile),
                        5 => run::<5>(&tile),
                        6 => run::<6>(&tile),
                        7 => run::<7>(&tile),
                        8 => run::<8>(&tile),
                        9 => run::<9>(&tile),
                        10 => run::<10>(&tile),
                        11 => run::<11>(&tile),
                        12 => run::<12>(&tile),
                        count => unreachable!("a tile of {count} vectors"),
                    }
                }
            }
        }
    }
}

/// The sum of `codes`.
#[target_feature(enable = "avx512f,avx512bw,avx512vnni")]
fn total(codes: &[i8]) -> i32 {
    let (lines, rest) = codes.as_chunks::<LINE_BYTES>();
    let mut sums = _mm512_setzero_si512();
    for &line in lines {
        let four = _mm512_dpbusd_epi32(_mm512_setzero_si512(), _mm512_set1_epi8(1), cast(line));
        sums = _mm512_add_epi32(sums, four);
    }
    rest.iter().fold(_mm512_reduce_add_epi32(sums), |sum, &code| sum.wrapping_add(code.into()))
}

/// # Safety
/// The processor has the features, and the tile has `COUNT` vectors.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
unsafe fn run<const COUNT: usize>(tile: &CodeTile) {
    let tile = *tile;
    let mut sums = [[_mm512_setzero_si512(); 2]; COUNT];
    for vector in 0..COUNT {
        sums[vector] = [_mm512_set1_epi32(tile.corrections[vector]); 2];
    }
    // SAFETY: the panel and each vector's codes have so many steps, and each vector has sums for all of the
    // panel's rows. A prefetch may name any address. Offsets within a slice cannot wrap.
    unsafe {
        let mut trios = [tile.codes; TOGETHER / 3];
        for trio in 0..COUNT.div_ceil(3) {
            trios[trio] = tile.codes.add(tile.code_stride.wrapping_mul(3 * trio));
        }
        let (mut pairs, mut ahead) = (tile.panel, tile.ahead);
        for _ in 0..tile.steps {
            // Two lines are all of its share, unless the panel has only one tile.
            _mm_prefetch::<_MM_HINT_T1>(ahead);
            _mm_prefetch::<_MM_HINT_T1>(ahead.wrapping_add(LINE_BYTES));
            add_four_columns::<COUNT, 0>(pairs, trios, tile.code_stride, &mut sums);
            add_four_columns::<COUNT, 4>(pairs, trios, tile.code_stride, &mut sums);
            pairs = pairs.add(STEP_BYTES);
            ahead = ahead.wrapping_add(tile.ahead_step);
            trios = trios.map(|codes| codes.add(COLUMN_STEP));
        }
        let orders: [__m512i; 2] =
            cast([[0_i64, 1, 8, 9, 2, 3, 10, 11], [4, 5, 12, 13, 6, 7, 14, 15]]);
        for vector in 0..COUNT {
            let multiplier = _mm512_set1_epi32(tile.multipliers[vector]);
            let results = tile.sums.add(vector.wrapping_mul(tile.sum_stride)).cast::<__m512i>();
            for half in 0..2 {
                let rows =
                    _mm512_permutex2var_epi64(sums[vector][0], orders[half], sums[vector][1]);
                _mm512_storeu_si512(results.add(half), _mm512_mullo_epi32(rows, multiplier));
            }
        }
    }
}

/// Adds four columns of a step to the sums, from its column number `FIRST` on. `trios` point to that step of
/// every third vector's codes.
///
/// Each vector's load and products are one piece of assembly. Left to itself, LLVM loads all the codes first,
/// and keeps the sums in memory.
///
/// # Safety
/// The processor has the features. The panel and all `COUNT` vectors have the step.
#[inline]
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
unsafe fn add_four_columns<const COUNT: usize, const FIRST: usize>(
    step: *const i8,
    trios: [*const i8; TOGETHER / 3],
    stride: usize,
    sums: &mut [[__m512i; 2]; COUNT],
) {
    // SAFETY: the caller's promise. A prefetch may name any address.
    unsafe {
        let unsigned = |line: usize| {
            let pair = step.add(FIRST * PANEL_ROWS + line * LINE_BYTES);
            _mm_prefetch::<_MM_HINT_T0>(pair.wrapping_add(PREFETCH_BYTES));
            _mm512_xor_si512(_mm512_loadu_si512(pair.cast()), _mm512_set1_epi8(-128))
        };
        let (left, right) = (unsigned(0), unsigned(1));
        // Rows 0 to 3 go to the first, 4 to 7 to the second, and so on.
        let weights = [_mm512_unpacklo_epi16(left, right), _mm512_unpackhi_epi16(left, right)];
        // LLVM would not unroll a loop of assembly, and its sums would then live in memory.
        macro_rules! add_products {
            ($trio:literal, $place:literal, $offset:literal $(, $stride:expr)?) => {
                if let Some([first, second]) = sums.get_mut(3 * $trio + $place) {
                    let _codes: __m512i;
                    asm!(
                        concat!("vpbroadcastd {codes}, dword ptr [{trio} + ", $offset, " + {column}]"),
                        "vpdpbusd {first}, {first_weights}, {codes}",
                        "vpdpbusd {second}, {second_weights}, {codes}",
                        $(in(reg) $stride,)?
                        trio = in(reg) trios[$trio], column = const FIRST,
                        codes = out(zmm_reg) _codes,
                        first = inout(zmm_reg) *first, first_weights = in(zmm_reg) weights[0],
                        second = inout(zmm_reg) *second, second_weights = in(zmm_reg) weights[1],
                        options(readonly, nostack, preserves_flags),
                    )
                }
            };
        }
        macro_rules! add_trios {
            ($($trio:literal),+) => {$(
                add_products!($trio, 0, "0");
                add_products!($trio, 1, "{0}", stride);
                add_products!($trio, 2, "2 * {0}", stride);
            )+};
        }
        add_trios!(0, 1, 2, 3);
    }
}
