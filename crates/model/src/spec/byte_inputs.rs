//! Inputs of 8 bits, for [`Precision::ByteInputs`](super::precision::Precision::ByteInputs).
//!
//! A few channels of a model's activations are far larger than the rest, and one step for a whole vector
//! would round the rest away. So each *span* of columns first goes through a Hadamard transform, which
//! shares every channel among the whole span. The import has put the inverse into the weights.
//!
//! Each number then becomes a *code* from -127 to 127. The input holds the code times the vector's
//! *multiplier*, so a product is defined as for any other input. A backend may instead multiply by the
//! codes, and then each sum by the multiplier: sums wrap, so that is the same number.

use std::ops::{Add, Sub};

use super::fixed::bit_length;

/// The most columns that are transformed together. See journal/decisions/byte-inputs.md for other spans.
pub const MAX_SPAN: usize = 256;
/// The magnitude of a number before the transform, in bits. Afterwards it is at most 2^30.
pub const HEADROOM_BITS: u32 = 30 - MAX_SPAN.ilog2();
/// The largest magnitude of a code.
pub const MAX_CODE: u32 = 127;
/// A multiplier is at most two to this power. So a step is at most an eighth larger than it need be.
pub const MULTIPLIER_BITS: u32 = 4;
/// The bits below a step's shift that count in rounding to it.
pub const GUARD_BITS: u32 = 4;
/// The reciprocal of a step.
pub const STEP_RECIPROCAL_BITS: u32 = 22;

/// The span for a matrix of so many `columns`: the largest power of two that divides them, within the limit.
pub fn span(columns: usize) -> usize {
    MAX_SPAN.min(1 << columns.trailing_zeros())
}

/// The shift that makes room for the transform, given the largest magnitude in a vector.
#[inline(always)]
pub fn headroom_shift(largest: u32) -> u32 {
    bit_length(largest.into()).saturating_sub(HEADROOM_BITS)
}

/// The Hadamard transform of each `span` of `values`. Doing it twice multiplies them by the span.
pub fn hadamard<T: Copy + Add<Output = T> + Sub<Output = T>>(values: &mut [T], span: usize) {
    for half in (0..span.ilog2()).map(|stage| 1 << stage) {
        for both in values.chunks_exact_mut(2 * half) {
            let (lows, highs) = both.split_at_mut(half);
            for (low, high) in lows.iter_mut().zip(highs) {
                (*low, *high) = (*low + *high, *low - *high);
            }
        }
    }
}

/// What one unit of a vector's codes is worth: `multiplier * 2^shift`.
#[derive(Clone, Copy, Debug)]
pub struct Step {
    /// From 1 to 16.
    pub multiplier: i32,
    /// It adds to the [`headroom_shift`].
    pub shift: u32,
    /// The low bits of a number that rounding ignores.
    ignored: u32,
    reciprocal: i32,
}

impl Step {
    /// The least step that has a code for magnitudes up to `largest`, which is at most 2^30.
    #[inline(always)]
    pub fn new(largest: u32) -> Self {
        let least = largest.div_ceil(MAX_CODE).max(1);
        let shift = bit_length(least.into()).saturating_sub(MULTIPLIER_BITS);
        let multiplier = ((least - 1) >> shift).cast_signed() + 1;
        let ignored = shift.saturating_sub(GUARD_BITS);
        let reciprocal = (1 << STEP_RECIPROCAL_BITS) / (multiplier << (shift - ignored));
        Self { multiplier, shift, ignored, reciprocal }
    }

    /// The nearest code. Nothing wraps, but saying that it may lets a loop vectorise.
    #[inline(always)]
    pub fn code(self, value: i32) -> i8 {
        let exact = value.wrapping_shr(self.ignored).wrapping_mul(self.reciprocal);
        (exact.wrapping_add(1 << (STEP_RECIPROCAL_BITS - 1)) >> STEP_RECIPROCAL_BITS) as i8
    }

    /// What the input holds for `code`.
    #[inline(always)]
    pub fn input(self, code: i8) -> i16 {
        i16::from(code).wrapping_mul(self.multiplier as i16)
    }
}
