//! The product by ARM's instructions on bytes: `sdot` makes 16 products, and `smmla` 32.
//!
//! Both want signed bytes, and a vector's low bytes are unsigned. So each number is split as
//! `256 * high + low + 128`, with both parts signed, and the 128 is left out. That takes the same
//! amount from a row's sum with every vector, which its sum with a vector of zeros then shows.
//! All sums wrap, so the identity holds in all 32 bits, whatever the numbers.
//!
//! [`Codes`] are signed bytes already. Two vectors of them take the places of one vector's two parts.
#![allow(unsafe_code)]

use std::arch::aarch64::*;
use std::arch::{asm, is_aarch64_feature_detected};
use std::cell::Cell;

use bytemuck::{Zeroable, cast, cast_slice, cast_slice_mut};

use super::Neon;
use crate::{COLUMN_STEP, Checked, Codes, ColumnPair, Element, PANEL_ROWS, Vectors};

/// With fewer vectors, the regrouping and the vector of zeros cost more than the instructions save.
const MIN_VECTORS: usize = 3;

/// The rows of a panel that a register holds two columns of: a **strip**.
const STRIP_ROWS: usize = 8;

/// The vectors whose sums with a strip stay in registers together, four each.
const GROUP: usize = 6;

/// One step of a vector: eight low bytes, and then the eight high ones. Or one step of two vectors' codes.
type Planes = int8x16_t;

/// One step of a panel.
type Step = [ColumnPair<i8>; COLUMN_STEP / 2];

/// The sums of a strip and a vector, in an order that is the instruction's own.
type Sums = [int32x4_t; 4];

thread_local!(static PLANES: Cell<Vec<[Planes; GROUP]>> = Cell::default());

/// An instruction that multiplies bytes. A value is proof that the processor has it.
trait Instruction: Copy {
    /// Rearranges one step of a strip. It comes as columns 0 to 3 of rows 0 to 3 and of rows 4 to
    /// 7, and then columns 4 to 7 of the same.
    fn arrange(self, weights: [int32x4_t; 4]) -> [int32x4_t; 4];

    fn add_products(self, sums: &mut Sums, weights: &[int32x4_t; 4], planes: Planes);

    /// The low bytes' sums with rows 0 to 3 and with rows 4 to 7, and then the high bytes'.
    fn by_plane(self, sums: Sums) -> Sums;
}

/// Proof that the processor has the dot-product instructions.
#[derive(Clone, Copy)]
pub struct Dot(pub(crate) Neon);

/// Proof that the processor multiplies matrices of bytes.
#[derive(Clone, Copy)]
pub struct I8mm(pub(crate) Neon);

impl Dot {
    pub(crate) fn detect() -> Option<Self> {
        Neon::detect().filter(|_| is_aarch64_feature_detected!("dotprod")).map(Self)
    }

    pub(crate) fn multiply<W: Element>(self, product: Checked<W>) {
        #[target_feature(enable = "dotprod")]
        fn enabled<W: Element>(dot: Dot, product: Checked<W>) {
            multiply(dot, dot.0, product);
        }
        // SAFETY: `self` proves the feature.
        unsafe { enabled(self, product) }
    }

    pub(crate) fn multiply_codes(self, product: Checked<i8>, codes: Codes) {
        #[target_feature(enable = "dotprod")]
        fn enabled(dot: Dot, product: Checked<i8>, codes: Codes) {
            multiply_codes(dot, product, codes);
        }
        // SAFETY: `self` proves the feature.
        unsafe { enabled(self, product, codes) }
    }
}

impl I8mm {
    pub(crate) fn detect() -> Option<Self> {
        Neon::detect().filter(|_| is_aarch64_feature_detected!("i8mm")).map(Self)
    }

    pub(crate) fn multiply<W: Element>(self, product: Checked<W>) {
        #[target_feature(enable = "i8mm")]
        fn enabled<W: Element>(i8mm: I8mm, product: Checked<W>) {
            multiply(i8mm, i8mm.0, product);
        }
        // SAFETY: `self` proves the feature.
        unsafe { enabled(self, product) }
    }

    pub(crate) fn multiply_codes(self, product: Checked<i8>, codes: Codes) {
        #[target_feature(enable = "i8mm")]
        fn enabled(i8mm: I8mm, product: Checked<i8>, codes: Codes) {
            multiply_codes(i8mm, product, codes);
        }
        // SAFETY: `self` proves the feature.
        unsafe { enabled(self, product, codes) }
    }
}

/// Adds to each lane the dot product of its four `weights` and the four bytes in `LANE` of `planes`.
#[inline]
#[target_feature(enable = "dotprod")]
fn sdot<const LANE: u8>(mut sums: int32x4_t, weights: int32x4_t, planes: Planes) -> int32x4_t {
    // SAFETY: the instruction is enabled, and touches only its three registers.
    unsafe {
        asm!(
            "sdot {:v}.4s, {:v}.16b, {:v}.4b[{}]",
            inout(vreg) sums, in(vreg) weights, in(vreg) planes, const LANE,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}

/// Adds the dot product of each plane with each of two rows of eight `weights`.
#[inline]
#[target_feature(enable = "i8mm")]
fn smmla(mut sums: int32x4_t, weights: int32x4_t, planes: Planes) -> int32x4_t {
    // SAFETY: the instruction is enabled, and touches only its three registers.
    unsafe {
        asm!(
            "smmla {:v}.4s, {:v}.16b, {:v}.16b",
            inout(vreg) sums, in(vreg) planes, in(vreg) weights,
            options(pure, nomem, nostack, preserves_flags),
        );
    }
    sums
}

impl Instruction for Dot {
    #[inline(always)]
    fn arrange(self, weights: [int32x4_t; 4]) -> [int32x4_t; 4] {
        weights
    }

    #[inline(always)]
    fn add_products(self, sums: &mut Sums, weights: &[int32x4_t; 4], planes: Planes) {
        for half in 0..2 {
            let (left, right) = (weights[half], weights[2 + half]);
            // SAFETY: `self` proves the feature.
            unsafe {
                sums[half] = sdot::<1>(sdot::<0>(sums[half], left, planes), right, planes);
                sums[2 + half] = sdot::<3>(sdot::<2>(sums[2 + half], left, planes), right, planes);
            }
        }
    }

    #[inline(always)]
    fn by_plane(self, sums: Sums) -> Sums {
        sums
    }
}

impl Instruction for I8mm {
    #[inline(always)]
    fn arrange(self, [a, b, c, d]: [int32x4_t; 4]) -> [int32x4_t; 4] {
        // SAFETY: `self` proves NEON.
        unsafe { [vzip1q_s32(a, c), vzip2q_s32(a, c), vzip1q_s32(b, d), vzip2q_s32(b, d)] }
    }

    #[inline(always)]
    fn add_products(self, sums: &mut Sums, weights: &[int32x4_t; 4], planes: Planes) {
        for (sums, &weights) in sums.iter_mut().zip(weights) {
            // SAFETY: `self` proves the feature.
            *sums = unsafe { smmla(*sums, weights, planes) };
        }
    }

    #[inline(always)]
    fn by_plane(self, sums: Sums) -> Sums {
        let [a, b, c, d]: [[[i32; 2]; 2]; 4] = cast(sums);
        cast([a[0], b[0], c[0], d[0], a[1], b[1], c[1], d[1]])
    }
}

#[inline(always)]
fn multiply<W: Element>(instruction: impl Instruction, neon: Neon, product: Checked<W>) {
    if size_of::<W>() > 1 || product.vectors.count < MIN_VECTORS {
        return neon.multiply(product);
    }
    let Checked { panels, vectors, sums } = product;
    let (panels, steps): (&[Step], _) = (cast_slice(panels), vectors.columns / COLUMN_STEP);
    let (results, strips) = (sums.as_chunks_mut::<STRIP_ROWS>().0, PANEL_ROWS / STRIP_ROWS);
    let stride = results.len() / vectors.count;
    let mut planes = PLANES.take();
    split(vectors, &mut planes);

    for (index, panel) in panels.chunks_exact(steps).enumerate() {
        for strip in 0..strips {
            let mut with_zeros = [0; STRIP_ROWS];
            for (group, planes) in planes.chunks_exact(steps).enumerate() {
                let sums = strip_times(instruction, panel, strip, planes);
                for (place, [low, high]) in (group * GROUP..=vectors.count).zip(sums) {
                    let sums = std::array::from_fn(|row| low[row].wrapping_add(high[row] << 8));
                    match place.checked_sub(1) {
                        None => with_zeros = sums,
                        Some(vector) => {
                            results[vector * stride + index * strips + strip] =
                                std::array::from_fn(|row| sums[row].wrapping_sub(with_zeros[row]));
                        }
                    }
                }
            }
        }
    }
    PLANES.set(planes);
}

/// Leaves each step of each group of vectors. The first vector is the zeros, and more fill the last group.
#[inline(always)]
fn split(vectors: Vectors, planes: &mut Vec<[Planes; GROUP]>) {
    let split_step = |step: &[i16; COLUMN_STEP]| -> Planes {
        cast([step.map(|value| value as i8 ^ i8::MIN), step.map(|value| (value >> 8) as i8)])
    };
    let steps = vectors.columns / COLUMN_STEP;
    planes.clear();
    planes.resize((vectors.count + 1).div_ceil(GROUP) * steps, [split_step(&[0; _]); GROUP]);
    for place in 1..=vectors.count {
        let values = &vectors.values[(place - 1) * vectors.stride..][..vectors.columns];
        for (planes, step) in planes[place / GROUP * steps..].iter_mut().zip(values.as_chunks().0) {
            planes[place % GROUP] = split_step(step);
        }
    }
}

#[inline(always)]
fn multiply_codes(instruction: impl Instruction, product: Checked<i8>, codes: Codes) {
    let Checked { panels, vectors: Vectors { count, columns, .. }, sums } = product;
    let (panels, steps): (&[Step], _) = (cast_slice(panels), columns / COLUMN_STEP);
    let (results, strips) = (sums.as_chunks_mut::<STRIP_ROWS>().0, PANEL_ROWS / STRIP_ROWS);
    let stride = results.len() / count;
    let mut planes = PLANES.take();
    planes.clear();
    planes.resize(count.div_ceil(2 * GROUP) * steps, Zeroable::zeroed());
    for vector in 0..count {
        let group: &mut [[[i8; COLUMN_STEP]; 2 * GROUP]] =
            cast_slice_mut(&mut planes[vector / (2 * GROUP) * steps..]);
        let own = &codes.codes[vector * codes.stride..][..columns];
        for (places, &step) in group.iter_mut().zip(own.as_chunks().0) {
            places[vector % (2 * GROUP)] = step;
        }
    }

    for (index, panel) in panels.chunks_exact(steps).enumerate() {
        for strip in 0..strips {
            for (group, planes) in planes.chunks_exact(steps).enumerate() {
                let sums = strip_times(instruction, panel, strip, planes);
                for (vector, sums) in (2 * group * GROUP..count).zip(sums.as_flattened()) {
                    results[vector * stride + index * strips + strip] =
                        sums.map(|sum| sum.wrapping_mul(codes.multipliers[vector]));
                }
            }
        }
    }
    PLANES.set(planes);
}

/// The sums of one `strip` of a panel with each of a group's two planes.
#[inline(always)]
fn strip_times(
    instruction: impl Instruction,
    panel: &[Step],
    strip: usize,
    planes: &[[Planes; GROUP]],
) -> [[[i32; STRIP_ROWS]; 2]; GROUP] {
    let mut sums = [Sums::zeroed(); GROUP];
    for (step, planes) in panel.iter().zip(planes) {
        let pair = |index: usize| cast::<[i8; 2 * STRIP_ROWS], _>(step[index].as_chunks().0[strip]);
        let (a, b, c, d) = (pair(0), pair(1), pair(2), pair(3));
        // SAFETY: `instruction` proves NEON.
        let fours =
            unsafe { [vzip1q_s16(a, b), vzip2q_s16(a, b), vzip1q_s16(c, d), vzip2q_s16(c, d)] };
        let weights = instruction.arrange(cast(fours));
        for (sums, &planes) in sums.iter_mut().zip(planes) {
            instruction.add_products(sums, &weights, planes);
        }
    }
    sums.map(|sums| cast(instruction.by_plane(sums)))
}
