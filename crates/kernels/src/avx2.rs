//! AVX2: 16 products in two instructions, and registers for six vectors' sums over half a panel.
#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use super::block_tile::{self, BlockTile};
use super::blocks::CheckedBlocks;
use super::tile::{self, Register, Tile};
use super::{Checked, Element, Twins};

/// Proof that the processor has AVX2.
#[derive(Clone, Copy)]
pub struct Avx2(());

impl Avx2 {
    pub(super) fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    #[inline(always)]
    pub(super) fn enable<T>(self, work: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2")]
        fn enabled<T>(work: impl FnOnce() -> T) -> T {
            work()
        }
        // SAFETY: `self` proves the feature.
        unsafe { enabled(work) }
    }

    pub(super) fn multiply_blocks(self, product: CheckedBlocks) {
        // SAFETY: `self` proves the instruction set, and each arm names its own count.
        product.for_each_tile(6, |tile| unsafe {
            match tile.count {
                1 => run_blocks::<1, 4, 1>([tile]),
                2 => run_blocks::<1, 4, 2>([tile]),
                3 => run_blocks::<1, 2, 3>([tile]),
                4 => run_blocks::<1, 2, 4>([tile]),
                5 => run_blocks::<1, 2, 5>([tile]),
                6 => run_blocks::<1, 2, 6>([tile]),
                count => unreachable!("a tile of {count} vectors"),
            }
        });
    }

    pub(super) fn multiply_twin_blocks(self, twins: [CheckedBlocks; 2]) {
        // SAFETY: `self` proves the instruction set, and twins are alike, with one vector.
        CheckedBlocks::for_each_twin(twins, |tiles| unsafe { run_blocks::<2, 4, 1>(tiles) });
    }

    pub(super) fn multiply<W: Element>(self, product: Checked<W>) {
        // SAFETY: `self` proves the feature, and each arm names its own count.
        product.for_each_tile(6, |tile| unsafe {
            match tile.count {
                1 => run::<W, 1, 4, 1>([tile]),
                2 => run::<W, 1, 4, 2>([tile]),
                3 => run::<W, 1, 2, 3>([tile]),
                4 => run::<W, 1, 2, 4>([tile]),
                5 => run::<W, 1, 2, 5>([tile]),
                6 => run::<W, 1, 2, 6>([tile]),
                count => unreachable!("a tile of {count} vectors"),
            }
        });
    }

    pub(super) fn multiply_twins<W: Element>(self, twins: Twins<W>) {
        // SAFETY: `self` proves the instruction set, and twins are alike, with one vector.
        twins.for_each_tile(|tiles| unsafe { run::<W, 2, 4, 1>(tiles) });
    }
}

/// # Safety
/// The processor has AVX2. Every tile has `COUNT` vectors, and as many pairs as the first.
/// `ACROSS` is 2 or 4.
#[target_feature(enable = "avx2")]
unsafe fn run<W: Element, const TILES: usize, const ACROSS: usize, const COUNT: usize>(
    tiles: [&Tile<W>; TILES],
) {
    // SAFETY: the feature is enabled, and four registers are a panel's rows.
    unsafe { tile::run::<__m256i, W, TILES, ACROSS, COUNT, 1>(tiles) }
}

/// # Safety
/// As for [`run`].
#[target_feature(enable = "avx2")]
unsafe fn run_blocks<const TILES: usize, const ACROSS: usize, const COUNT: usize>(
    tiles: [&BlockTile; TILES],
) {
    // SAFETY: the feature is enabled, and four registers are a panel's rows.
    unsafe { block_tile::run::<__m256i, TILES, ACROSS, COUNT, 1>(tiles) }
}

/// Given the intrinsics, LLVM regroups a tile's additions, and runs out of registers for its sums.
#[inline]
#[target_feature(enable = "avx2")]
fn add_products(mut sums: __m256i, a: __m256i, b: __m256i) -> __m256i {
    // SAFETY: the instructions are enabled, and touch only their registers.
    unsafe {
        asm!(
            "vpmaddwd {products}, {a}, {b}",
            "vpaddd {sums}, {sums}, {products}",
            sums = inout(ymm_reg) sums, products = lateout(ymm_reg) _,
            a = in(ymm_reg) a, b = in(ymm_reg) b,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}

#[allow(
    unsafe_op_in_unsafe_fn,
    reason = "each method is a few instructions, under the trait's terms"
)]
impl Register for __m256i {
    const LANES: usize = 8;

    #[inline(always)]
    unsafe fn load<W: Element>(pairs: *const W) -> Self {
        match size_of::<W>() {
            1 => _mm256_cvtepi8_epi16(_mm_loadu_si128(pairs.cast())),
            _ => _mm256_loadu_si256(pairs.cast()),
        }
    }

    #[inline(always)]
    unsafe fn load_doubled(bytes: *const i8) -> Self {
        let bytes = _mm_loadl_epi64(bytes.cast());
        _mm256_cvtepi8_epi16(_mm_unpacklo_epi8(bytes, bytes))
    }

    #[inline(always)]
    unsafe fn nibble(self, index: usize) -> Self {
        _mm256_srai_epi16::<12>(_mm256_sll_epi16(self, _mm_cvtsi32_si128(12 - 4 * index as i32)))
    }

    #[inline(always)]
    unsafe fn times(self, other: Self) -> Self {
        _mm256_mullo_epi16(self, other)
    }

    #[inline(always)]
    unsafe fn splat(pair: i32) -> Self {
        _mm256_set1_epi32(pair)
    }

    #[inline(always)]
    unsafe fn add_products(self, a: Self, b: Self) -> Self {
        add_products(self, a, b)
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        _mm256_add_epi32(self, other)
    }

    #[inline(always)]
    unsafe fn store(self, sums: *mut i32) {
        _mm256_storeu_si256(sums.cast(), self);
    }

    #[inline(always)]
    unsafe fn prefetch(line: *const i8) {
        _mm_prefetch::<_MM_HINT_T0>(line);
    }
}
