//! NEON, which every 64-bit ARM processor has: four products an instruction.
//!
//! Where the processor also multiplies bytes, [`bytes`] takes the products of weights and batches.
#![allow(unsafe_code)]

mod bytes;

use std::arch::aarch64::*;
use std::arch::{asm, is_aarch64_feature_detected};

pub use self::bytes::{Dot, I8mm};
use super::block_tile;
use super::blocks::CheckedBlocks;
use super::tile::{self, Register};
use super::{Blocking, Checked, Element, Twins};

/// For [`bytes`], which splits the vectors once for all the panels.
pub const BLOCKING: Blocking = Blocking { vectors: 96, panels: 16 };

/// Proof that the processor has NEON.
#[derive(Clone, Copy)]
pub struct Neon(());

impl Neon {
    pub(super) fn detect() -> Option<Self> {
        is_aarch64_feature_detected!("neon").then_some(Self(()))
    }

    pub(super) fn multiply_blocks(self, product: CheckedBlocks) {
        // SAFETY: `self` proves the instruction set, and each arm names its own count.
        product.for_each_tile(6, |tile| unsafe {
            match tile.count {
                1 => block_tile::run::<Lanes, 1, 4, 1, 1>([tile]),
                2 => block_tile::run::<Lanes, 1, 4, 2, 1>([tile]),
                3 => block_tile::run::<Lanes, 1, 2, 3, 1>([tile]),
                4 => block_tile::run::<Lanes, 1, 2, 4, 1>([tile]),
                5 => block_tile::run::<Lanes, 1, 2, 5, 1>([tile]),
                6 => block_tile::run::<Lanes, 1, 2, 6, 1>([tile]),
                count => unreachable!("a tile of {count} vectors"),
            }
        });
    }

    pub(super) fn multiply<W: Element>(self, product: Checked<W>) {
        // SAFETY: `self` proves the feature. Each arm names its own count, and a number of
        // registers that divides a panel's eight.
        product.for_each_tile(6, |tile| unsafe {
            match tile.count {
                1 => tile::run::<Lanes, W, 1, 8, 1, 1>([tile]),
                2 => tile::run::<Lanes, W, 1, 4, 2, 1>([tile]),
                3 => tile::run::<Lanes, W, 1, 2, 3, 1>([tile]),
                4 => tile::run::<Lanes, W, 1, 2, 4, 1>([tile]),
                5 => tile::run::<Lanes, W, 1, 2, 5, 1>([tile]),
                6 => tile::run::<Lanes, W, 1, 2, 6, 1>([tile]),
                count => unreachable!("a tile of {count} vectors"),
            }
        });
    }

    /// One panel's sums take half of the registers, so twins take turns.
    pub(super) fn multiply_twins<W: Element>(self, twins: Twins<W>) {
        twins.for_each_tile(|tiles| {
            for tile in tiles {
                // SAFETY: `self` proves the feature, and a twin has one vector.
                unsafe { tile::run::<Lanes, W, 1, 8, 1, 1>([tile]) }
            }
        });
    }
}

/// Four lanes. NEON has no instruction that adds up the products of a pair, so a lane's two are
/// summed apart until they are stored, and sums take two registers. Pairs use only the first.
#[derive(Clone, Copy)]
struct Lanes(int32x4_t, int32x4_t);

#[allow(
    unsafe_op_in_unsafe_fn,
    reason = "each method is a few instructions, under the trait's terms"
)]
impl Register for Lanes {
    const LANES: usize = 4;

    #[inline(always)]
    unsafe fn load<W: Element>(pairs: *const W) -> Self {
        let pairs = vreinterpretq_s32_s16(match size_of::<W>() {
            1 => vmovl_s8(vld1_s8(pairs.cast())),
            _ => vld1q_s16(pairs.cast()),
        });
        Self(pairs, pairs)
    }

    #[inline(always)]
    unsafe fn load_doubled(bytes: *const i8) -> Self {
        let bytes = vreinterpret_s8_s32(vdup_n_s32(bytes.cast::<i32>().read_unaligned()));
        let pairs = vreinterpretq_s32_s16(vmovl_s8(vzip1_s8(bytes, bytes)));
        Self(pairs, pairs)
    }

    #[inline(always)]
    unsafe fn nibble(self, index: usize) -> Self {
        let highest = vshlq_s16(vreinterpretq_s16_s32(self.0), vdupq_n_s16(12 - 4 * index as i16));
        let pairs = vreinterpretq_s32_s16(vshrq_n_s16::<12>(highest));
        Self(pairs, pairs)
    }

    #[inline(always)]
    unsafe fn times(self, other: Self) -> Self {
        let pairs = vreinterpretq_s32_s16(vmulq_s16(
            vreinterpretq_s16_s32(self.0),
            vreinterpretq_s16_s32(other.0),
        ));
        Self(pairs, pairs)
    }

    #[inline(always)]
    unsafe fn splat(pair: i32) -> Self {
        Self(vdupq_n_s32(pair), vdupq_n_s32(pair))
    }

    #[inline(always)]
    unsafe fn add_products(self, a: Self, b: Self) -> Self {
        let (a, b) = (vreinterpretq_s16_s32(a.0), vreinterpretq_s16_s32(b.0));
        Self(vmlal_s16(self.0, vget_low_s16(a), vget_low_s16(b)), vmlal_high_s16(self.1, a, b))
    }

    #[inline(always)]
    unsafe fn add(self, other: Self) -> Self {
        Self(vaddq_s32(self.0, other.0), vaddq_s32(self.1, other.1))
    }

    #[inline(always)]
    unsafe fn store(self, sums: *mut i32) {
        vst1q_s32(sums, vpaddq_s32(self.0, self.1));
    }

    #[inline(always)]
    unsafe fn prefetch(line: *const i8) {
        asm!("prfm pldl1keep, [{}]", in(reg) line, options(nostack, readonly, preserves_flags));
    }
}
