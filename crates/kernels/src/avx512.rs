//! AVX-512 with VNNI: 32 products an instruction, and registers for twelve vectors' sums.
#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use super::block_tile::{self, BlockTile};
use super::blocks::CheckedBlocks;
use super::tile::{self, Register, Tile};
use super::{Checked, Element, Twins};

/// Proof that the processor has every feature that this module enables.
#[derive(Clone, Copy)]
pub struct Avx512(());

impl Avx512 {
    pub(super) fn detect() -> Option<Self> {
        let present = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512dq")
            && is_x86_feature_detected!("avx512vl")
            && is_x86_feature_detected!("avx512vnni");
        present.then_some(Self(()))
    }

    #[inline(always)]
    pub(super) fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
        fn enabled<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` proves the features.
        unsafe { enabled(work) }
    }

    pub(super) fn multiply_blocks(self, product: CheckedBlocks) {
        // SAFETY: `self` proves the instruction set, and each arm names its own count.
        product.for_each_tile(12, |tile| unsafe {
            match tile.count {
                1 => run_blocks::<1, 1, 4>([tile]),
                2 => run_blocks::<1, 2, 2>([tile]),
                3 => run_blocks::<1, 3, 2>([tile]),
                4 => run_blocks::<1, 4, 1>([tile]),
                5 => run_blocks::<1, 5, 1>([tile]),
                6 => run_blocks::<1, 6, 1>([tile]),
                7 => run_blocks::<1, 7, 1>([tile]),
                8 => run_blocks::<1, 8, 1>([tile]),
                9 => run_blocks::<1, 9, 1>([tile]),
                10 => run_blocks::<1, 10, 1>([tile]),
                11 => run_blocks::<1, 11, 1>([tile]),
                12 => run_blocks::<1, 12, 1>([tile]),
                count => unreachable!("a tile of {count} vectors"),
            }
        });
    }

    pub(super) fn multiply_twin_blocks(self, twins: [CheckedBlocks; 2]) {
        // SAFETY: `self` proves the instruction set, and twins are alike, with one vector.
        CheckedBlocks::for_each_twin(twins, |tiles| unsafe { run_blocks::<2, 1, 2>(tiles) });
    }

    pub(super) fn multiply<W: Element>(self, product: Checked<W>) {
        // SAFETY: `self` proves the features, and each arm names its own count.
        product.for_each_tile(12, |tile| unsafe {
            match tile.count {
                1 => run::<W, 1, 1, 4>([tile]),
                2 => run::<W, 1, 2, 2>([tile]),
                3 => run::<W, 1, 3, 2>([tile]),
                4 => run::<W, 1, 4, 1>([tile]),
                5 => run::<W, 1, 5, 1>([tile]),
                6 => run::<W, 1, 6, 1>([tile]),
                7 => run::<W, 1, 7, 1>([tile]),
                8 => run::<W, 1, 8, 1>([tile]),
                9 => run::<W, 1, 9, 1>([tile]),
                10 => run::<W, 1, 10, 1>([tile]),
                11 => run::<W, 1, 11, 1>([tile]),
                12 => run::<W, 1, 12, 1>([tile]),
                count => unreachable!("a tile of {count} vectors"),
            }
        });
    }

    pub(super) fn multiply_twins<W: Element>(self, twins: Twins<W>) {
        // SAFETY: `self` proves the instruction set, and twins are alike, with one vector.
        twins.for_each_tile(|tiles| unsafe { run::<W, 2, 1, 2>(tiles) });
    }
}

/// # Safety
/// The processor has the features. Every tile has `COUNT` vectors, and as many pairs as the first.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
unsafe fn run<W: Element, const TILES: usize, const COUNT: usize, const SETS: usize>(
    tiles: [&Tile<W>; TILES],
) {
    // SAFETY: the features are enabled, and two registers are a panel's rows.
    unsafe { tile::run::<__m512i, W, TILES, 2, COUNT, SETS>(tiles) }
}

/// # Safety
/// The processor has the features. Every tile has `COUNT` vectors, and is like the first.
#[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")]
unsafe fn run_blocks<const TILES: usize, const COUNT: usize, const SETS: usize>(
    tiles: [&BlockTile; TILES],
) {
    // SAFETY: the features are enabled, and two registers are a panel's rows.
    unsafe { block_tile::run::<__m512i, TILES, 2, COUNT, SETS>(tiles) }
}

/// `vpdpwssd`. Given the intrinsic, LLVM splits it into a multiplication and an addition.
#[inline]
#[target_feature(enable = "avx512f,avx512vnni")]
fn add_products(mut sums: __m512i, a: __m512i, b: __m512i) -> __m512i {
    // SAFETY: the instruction is enabled, and touches only its three registers.
    unsafe {
        asm!(
            "vpdpwssd {}, {}, {}",
            inout(zmm_reg) sums, in(zmm_reg) a, in(zmm_reg) b,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}

#[allow(
    unsafe_op_in_unsafe_fn,
    reason = "each method is a few instructions, under the trait's terms"
)]
impl Register for __m512i {
    const LANES: usize = 16;

    #[inline(always)]
    unsafe fn load<W: Element>(pairs: *const W) -> Self {
        match size_of::<W>() {
            1 => _mm512_cvtepi8_epi16(_mm256_loadu_si256(pairs.cast())),
            _ => _mm512_loadu_si512(pairs.cast()),
        }
    }

    #[inline(always)]
    unsafe fn load_doubled(bytes: *const i8) -> Self {
        let lanes = _mm512_cvtepi8_epi32(_mm_loadu_si128(bytes.cast()));
        _mm512_mask_blend_epi16(0xaaaa_aaaa, lanes, _mm512_slli_epi32::<16>(lanes))
    }

    #[inline(always)]
    unsafe fn nibble(self, index: usize) -> Self {
        _mm512_srai_epi16::<12>(_mm512_sll_epi16(self, _mm_cvtsi32_si128(12 - 4 * index as i32)))
    }

    #[inline(always)]
    unsafe fn times(self, other: Self) -> Self {
        _mm512_mullo_epi16(self, other)
    }

    #[inline(always)]
    unsafe fn splat(pair: i32) -> Self {
        _mm512_set1_epi32(pair)
    }

    #[inline(always)]
    unsafe fn add_products(self, a: Self, b: Self) -> Self {
        add_products(self, a, b)
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        _mm512_add_epi32(self, other)
    }

    #[inline(always)]
    unsafe fn store(self, sums: *mut i32) {
        _mm512_storeu_si512(sums.cast(), self);
    }

    #[inline(always)]
    unsafe fn prefetch(line: *const i8) {
        _mm_prefetch::<_MM_HINT_T0>(line);
    }

    #[inline(always)]
    unsafe fn prefetch_far(line: *const i8) {
        _mm_prefetch::<_MM_HINT_T1>(line);
    }
}
