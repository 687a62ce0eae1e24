//! The product with [`Codes`], by `vpmaddubsw`: 32 products in three instructions, where 16-bit inputs take four.
//!
//! That instruction wants one operand unsigned, so 128 is added to each weight, and a vector's sums start from minus
//! 128 times the sum of its codes. It adds two neighbouring products in 16 bits, and saturates. It cannot saturate
//! if the two codes add up to at most 128 in magnitude, and after the Hadamard transform 99 pairs in 100 do. Any
//! other is a *large pair*. It is left out of the product of bytes, and multiplied afterwards as 16-bit numbers.
#![allow(unsafe_code)]
#![allow(clippy::needless_range_loop, reason = "constant indexes keep the sums in registers")]

use std::arch::asm;
use std::arch::x86_64::*;
use std::cell::Cell;

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};

use super::avx2::Avx2;
use super::tile::{LINE_BYTES, Register};
use super::{COLUMN_STEP, Checked, Codes, ColumnPair, PANEL_ROWS, Vectors};

/// With fewer vectors, regrouping a panel costs more than the instruction saves.
const MIN_VECTORS: usize = 4;
/// The vectors whose sums with half a panel fit in registers together.
const TOGETHER: usize = 5;
/// The largest sum of two codes that cannot saturate with weights of up to 255.
const MOST_IN_A_PAIR: i16 = i16::MAX / 255;
/// If more than one pair in so many is large, the product of 16-bit inputs is quicker.
const PAIRS_TO_A_LARGE_ONE: usize = 10;
const REGISTER_BYTES: usize = size_of::<__m256i>();

/// One step of half a panel: for each four columns, those of eight rows and then those of the other eight.
type HalfStep = [[__m256i; 2]; 2];

/// What one thread keeps between products.
#[derive(Default)]
struct Buffers {
    /// Each vector's codes without its large pairs, padded to an odd number of cache lines.
    codes: Vec<__m256i>,
    /// What each vector's sums start from.
    corrections: Vec<i32>,
    large: Vec<LargePair>,
    /// One panel, regrouped and unsigned: its first half, and then its second.
    halves: Vec<HalfStep>,
}

struct LargePair {
    vector: u32,
    place: u32,
    /// The vector's own two numbers, which include its multiplier.
    values: i32,
}

/// Half a panel and a few vectors.
struct CodeTile<'a> {
    half: &'a [HalfStep],
    /// From the start of the first vector's.
    codes: &'a [i8],
    code_stride: usize,
    corrections: &'a [i32],
    multipliers: &'a [i32],
    /// From the first vector's sums with this half.
    sums: &'a mut [i32],
    sum_stride: usize,
    /// This tile's share of the next panel, and how much of it goes with each step.
    ahead: *const i8,
    ahead_step: usize,
}

impl Avx2 {
    /// The caller has checked that `codes` has every column of every vector.
    pub(super) fn multiply_codes(self, product: Checked<i8>, codes: Codes) {
        thread_local!(static BUFFERS: Cell<Buffers> = Cell::default());
        let mut buffers = BUFFERS.take();
        // SAFETY: `self` proves the feature.
        unsafe {
            match product.vectors.count >= MIN_VECTORS && buffers.split(product.vectors, codes) {
                true => buffers.multiply(product, codes.multipliers),
                false => self.multiply(product),
            }
        }
        BUFFERS.set(buffers);
    }
}

impl Buffers {
    /// Copies the codes, and sets the large pairs aside. Gives up if there are too many of those.
    #[target_feature(enable = "avx2")]
    fn split(&mut self, vectors: Vectors, codes: Codes) -> bool {
        let Vectors { count, columns, .. } = vectors;
        let registers = (columns.div_ceil(LINE_BYTES) | 1) * (LINE_BYTES / REGISTER_BYTES);
        self.codes.resize(count * registers, Zeroable::zeroed());
        self.corrections.clear();
        self.large.clear();
        for (vector, own) in self.codes.chunks_exact_mut(registers).enumerate() {
            let (used, padding) = cast_slice_mut::<_, i8>(own).split_at_mut(columns);
            used.copy_from_slice(&codes.codes[vector * codes.stride..][..columns]);
            padding.fill(0);
            let values: &[[i16; 2]] = vectors.values[vector * vectors.stride..].as_chunks().0;
            let mut total = _mm256_setzero_si256();
            for (index, register) in own.iter_mut().enumerate() {
                let sums = _mm256_maddubs_epi16(_mm256_set1_epi8(1), *register);
                let is_large =
                    _mm256_cmpgt_epi16(_mm256_abs_epi16(sums), _mm256_set1_epi16(MOST_IN_A_PAIR));
                *register = _mm256_andnot_si256(is_large, *register);
                let kept = _mm256_andnot_si256(is_large, sums);
                total = _mm256_add_epi32(total, _mm256_madd_epi16(kept, _mm256_set1_epi16(-128)));
                let mut bytes = _mm256_movemask_epi8(is_large) & 0x5555_5555;
                while bytes != 0 {
                    let place = (index * REGISTER_BYTES + bytes.trailing_zeros() as usize) / 2;
                    let values = cast(values[place]);
                    self.large.push(LargePair {
                        vector: vector as u32,
                        place: place as u32,
                        values,
                    });
                    bytes &= bytes - 1;
                }
            }
            self.corrections
                .push(cast::<_, [i32; 8]>(total).into_iter().fold(0, i32::wrapping_add));
        }
        self.large.len() * PAIRS_TO_A_LARGE_ONE <= count * columns / 2
    }

    /// The product with the vectors that were last [split](Self::split).
    #[target_feature(enable = "avx2")]
    fn multiply(&mut self, Checked { panels, vectors, sums }: Checked<i8>, multipliers: &[i32]) {
        let (count, steps) = (vectors.count, vectors.columns / COLUMN_STEP);
        let (tiles, sum_stride) = (count.div_ceil(TOGETHER), sums.len() / count);
        let codes: &[i8] = cast_slice(&self.codes);
        let code_stride = codes.len() / count;
        let (ahead_step, ahead_share) =
            (size_of::<HalfStep>() / tiles, steps * size_of::<HalfStep>() / tiles);
        let (fewest, fuller_tiles) = (count / tiles, count % tiles);
        let first_of = |tile: usize| tile * fewest + tile.min(fuller_tiles);
        self.halves.resize(2 * steps, Zeroable::zeroed());
        for (index, panel) in panels.chunks_exact(vectors.columns / 2).enumerate() {
            regroup(panel, &mut self.halves);
            let mut ahead: *const i8 = panel.as_ptr_range().end.cast();
            for (number, half) in self.halves.chunks_exact(steps).enumerate() {
                let row = index * PANEL_ROWS + number * PANEL_ROWS / 2;
                for own in (0..tiles).map(|it| first_of(it)..first_of(it + 1)) {
                    let tile = CodeTile {
                        half,
                        codes: &codes[own.start * code_stride..],
                        code_stride,
                        corrections: &self.corrections[own.clone()],
                        multipliers: &multipliers[own.clone()],
                        sums: &mut sums[own.start * sum_stride + row..],
                        sum_stride,
                        ahead,
                        ahead_step,
                    };
                    ahead = ahead.wrapping_add(ahead_share);
                    match own.len() {
                        3 => run::<3>(tile),
                        4 => run::<4>(tile),
                        5 => run::<5>(tile),
                        count => unreachable!("a tile of {count} vectors"),
                    }
                }
            }
            for pair in &self.large {
                let own = &mut sums[pair.vector as usize * sum_stride + index * PANEL_ROWS..];
                add_large_pair(&panel[pair.place as usize], pair.values, own);
            }
        }
    }
}

/// Puts four columns of a row together, and adds 128 to each weight.
#[target_feature(enable = "avx2")]
fn regroup(panel: &[ColumnPair<i8>], halves: &mut [HalfStep]) {
    let (firsts, seconds) = halves.split_at_mut(halves.len() / 2);
    let steps = panel.as_chunks::<{ COLUMN_STEP / 2 }>().0;
    for ((pairs, first), second) in steps.iter().zip(firsts).zip(seconds) {
        let pairs: [[__m256i; 2]; COLUMN_STEP / 2] = cast(*pairs);
        for (half, step) in [first, second].into_iter().enumerate() {
            for four in 0..2 {
                let left = _mm256_xor_si256(pairs[2 * four][half], _mm256_set1_epi8(-128));
                let right = _mm256_xor_si256(pairs[2 * four + 1][half], _mm256_set1_epi8(-128));
                // Rows 0 to 3 go to the first, 4 to 7 to the second, and so on.
                step[four] =
                    [_mm256_unpacklo_epi16(left, right), _mm256_unpackhi_epi16(left, right)];
            }
        }
    }
}

/// The loop is one piece of assembly. It needs every register but one, and LLVM would keep some sums in memory.
#[target_feature(enable = "avx2")]
fn run<const COUNT: usize>(tile: CodeTile) {
    let CodeTile { half, codes, code_stride, sum_stride, .. } = tile;
    assert!(
        !half.is_empty() && codes.len() >= (COUNT - 1) * code_stride + half.len() * COLUMN_STEP
    );
    let mut sums = [[_mm256_setzero_si256(); 2]; TOGETHER];
    for vector in 0..COUNT {
        sums[vector] = [_mm256_set1_epi32(tile.corrections[vector]); 2];
    }
    #[rustfmt::skip]
    macro_rules! add_four_columns {
        ($column:literal, $($vector:literal at $offset:literal to $first:literal $second:literal),+) => {concat!(
            "vmovdqa {first_weights}, [{weights} + 16 * ", $column, "]\n",
            "vmovdqa {second_weights}, [{weights} + 16 * ", $column, " + 32]\n",
            $(
                ".if {count} > ", $vector, "\n",
                "vpbroadcastd {second}, dword ptr [{codes} + ", $offset, " + ", $column, "]\n",
                "vpmaddubsw {first}, {first_weights}, {second}\n",
                "vpmaddubsw {second}, {second_weights}, {second}\n",
                "vpmaddwd {first}, {first}, {ones}\n",
                "vpmaddwd {second}, {second}, {ones}\n",
                "vpaddd ", $first, ", ", $first, ", {first}\n",
                "vpaddd ", $second, ", ", $second, ", {second}\n",
                ".endif\n",
            )+
        )};
        ($column:literal) => {add_four_columns!(
            $column,
            0 at "0" to "{0}" "{1}",
            1 at "{stride}" to "{2}" "{3}",
            2 at "2 * {stride}" to "{4}" "{5}",
            3 at "{three_strides}" to "{6}" "{7}",
            4 at "4 * {stride}" to "{8}" "{9}"
        )};
    }
    // SAFETY: the feature is enabled. The loop reads each step of `half`, and as many of `COUNT` vectors' codes, which
    // the assertion has shown to be there. A prefetch may name any address.
    unsafe {
        asm!(
            "2:",
            "prefetcht1 [{ahead}]",
            add_four_columns!(0),
            add_four_columns!(4),
            "add {ahead}, {ahead_step}",
            "add {codes}, {step_columns}",
            "add {weights}, {step_bytes}",
            "cmp {weights}, {end}",
            "jb 2b",
            inout(ymm_reg) sums[0][0], inout(ymm_reg) sums[0][1],
            inout(ymm_reg) sums[1][0], inout(ymm_reg) sums[1][1],
            inout(ymm_reg) sums[2][0], inout(ymm_reg) sums[2][1],
            inout(ymm_reg) sums[3][0], inout(ymm_reg) sums[3][1],
            inout(ymm_reg) sums[4][0], inout(ymm_reg) sums[4][1],
            first = out(ymm_reg) _, first_weights = out(ymm_reg) _,
            second = out(ymm_reg) _, second_weights = out(ymm_reg) _,
            ones = in(ymm_reg) _mm256_set1_epi16(1),
            weights = inout(reg) half.as_ptr() => _, end = in(reg) half.as_ptr_range().end,
            codes = inout(reg) codes.as_ptr() => _,
            stride = in(reg) code_stride, three_strides = in(reg) 3 * code_stride,
            ahead = inout(reg) tile.ahead => _, ahead_step = in(reg) tile.ahead_step,
            count = const COUNT, step_columns = const COLUMN_STEP, step_bytes = const size_of::<HalfStep>(),
            options(readonly, nostack),
        );
    }
    for vector in 0..COUNT {
        let multiplier = _mm256_set1_epi32(tile.multipliers[vector]);
        let first = _mm256_mullo_epi32(sums[vector][0], multiplier);
        let second = _mm256_mullo_epi32(sums[vector][1], multiplier);
        let rows: [i32; PANEL_ROWS / 2] = cast([
            _mm256_permute2x128_si256::<0x20>(first, second),
            _mm256_permute2x128_si256::<0x31>(first, second),
        ]);
        tile.sums[vector * sum_stride..][..rows.len()].copy_from_slice(&rows);
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn add_large_pair(weights: &ColumnPair<i8>, values: i32, sums: &mut [i32]) {
    let sums = sums[..PANEL_ROWS].as_chunks_mut::<8>().0;
    for (sums, weights) in sums.iter_mut().zip(cast::<_, [__m128i; 4]>(*weights)) {
        let (weights, values) = (_mm256_cvtepi8_epi16(weights), _mm256_set1_epi32(values));
        // SAFETY: the feature is enabled.
        *sums = cast(unsafe { cast::<_, __m256i>(*sums).add_products(weights, values) });
    }
}
