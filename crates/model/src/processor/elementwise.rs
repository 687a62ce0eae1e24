//! The specification's formulas over whole vectors, in loops that the compiler vectorises.
//!
//! Everything here is inlined into [`vectorised`](tollgate_kernels::vectorised).

use std::ops::Range;
use std::sync::LazyLock;

use tollgate_kernels::{ColumnPair, Exponentials, Isa};

use crate::spec::architecture::Activation;
use crate::spec::fixed::{
    self, ACTIVATION_BITS, EXPONENT_BITS, GAIN_BITS, KEY_BITS, QUERY_BITS, SCALE_BITS, VALUE_BITS,
};
use crate::spec::layout::PANEL_ROWS;
use crate::spec::precise;
use crate::spec::shape::{MAX_COLUMNS, Shape};
use crate::spec::tables::Tables;
use crate::weights::{Matrix, Weights};

/// What becomes of a product.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Effect {
    Replace,
    Add,
}

/// The sum of up to 2^16 numbers, which is as many as a vector has. It is kept as the sums
/// of their halves, since one 64-bit sum would halve the lanes of the whole loop that it is in.
#[derive(Default)]
struct Total {
    low: u32,
    high: u32,
}

const _: () = assert!(MAX_COLUMNS <= 1 << 16);

impl Total {
    #[inline(always)]
    fn add(&mut self, number: u32) {
        self.low = self.low.wrapping_add(number & 0xffff);
        self.high = self.high.wrapping_add(number >> 16);
    }

    #[inline(always)]
    fn get(self) -> u64 {
        (u64::from(self.high) << 16) + u64::from(self.low)
    }
}

#[inline(always)]
pub fn embed(embedding: Matrix, gains: &[i32], row: usize, residual: &mut [i32]) {
    let first = row / PANEL_ROWS * PANEL_ROWS;
    let own = embedding.slice(first..first + PANEL_ROWS);
    let mut multipliers = own.multipliers.iter().skip(row - first).step_by(PANEL_ROWS);
    let panel: &[ColumnPair<i8>] = own.panels.as_chunks().0;
    let (panel, scale) = (panel.as_chunks::<{ PANEL_ROWS / 2 }>().0, embedding.scales[row]);
    for (values, pairs) in residual.as_chunks_mut::<PANEL_ROWS>().0.iter_mut().zip(panel) {
        let mut weights = [0; PANEL_ROWS];
        for (weights, pair) in weights.as_chunks_mut::<2>().0.iter_mut().zip(pairs) {
            *weights = pair.as_chunks().0[row % PANEL_ROWS];
        }
        let multiplier = multipliers.next().map_or(1, |&multiplier| i32::from(multiplier));
        for (value, code) in values.iter_mut().zip(weights) {
            let weight = i32::from(code).wrapping_mul(multiplier);
            *value = fixed::multiply(weight, scale, SCALE_BITS - ACTIVATION_BITS);
        }
    }
    for (value, &gain) in residual.iter_mut().zip(gains) {
        *value = fixed::multiply(*value, gain, GAIN_BITS);
    }
}

/// Narrows `activations` into `input`, and returns the shift.
#[inline(always)]
pub fn narrow(shape: &Shape, activations: &[i32], input: &mut [i16]) -> u32 {
    let shift = if shape.precision.has_blocks() {
        let mut squares = 0_u64;
        for &value in activations {
            squares = squares.wrapping_add(fixed::coarse_square(value));
        }
        fixed::length_shift(squares)
    } else {
        let (mut largest, mut sum) = (0, Total::default());
        for value in activations {
            largest = value.unsigned_abs().max(largest);
            sum.add(value.unsigned_abs());
        }
        fixed::narrowing_shift(largest, sum.get())
    };
    for (input, &value) in input.iter_mut().zip(activations) {
        *input = fixed::narrow(value, shift);
    }
    shift
}

/// Turns the `sums` of a matrix's rows into activations.
///
/// A panel at a time: there is often only one, which a loop of unknown length would leave to its
/// scalar tail.
#[inline(always)]
pub fn scale(sums: &[i32], matrix: Matrix, input_shift: u32, effect: Effect, results: &mut [i32]) {
    let (scales, shift) = (matrix.scales, fixed::product_shift(input_shift));
    let mut biases = matrix.biases.as_chunks::<PANEL_ROWS>().0.iter();
    let panels = sums.as_chunks::<PANEL_ROWS>().0.iter().zip(scales.as_chunks::<PANEL_ROWS>().0);
    for ((sums, scales), results) in panels.zip(results.as_chunks_mut::<PANEL_ROWS>().0) {
        let mut products = [0; PANEL_ROWS];
        for row in 0..PANEL_ROWS {
            products[row] = fixed::multiply(sums[row], scales[row], shift);
        }
        if let Some(biases) = biases.next() {
            for row in 0..PANEL_ROWS {
                products[row] = products[row].saturating_add(biases[row]);
            }
        }
        if effect == Effect::Add {
            for row in 0..PANEL_ROWS {
                products[row] = results[row].saturating_add(products[row]);
            }
        }
        *results = products;
    }
}

#[inline(always)]
fn normaliser(values: &[i32], width: usize, epsilon_q32: u32) -> fixed::Normaliser {
    let mut squares = 0_u64;
    for &value in values {
        squares = squares.wrapping_add(i64::from(value).wrapping_mul(value.into()) as u64);
    }
    fixed::Normaliser::new(squares, width, epsilon_q32)
}

#[inline(always)]
pub fn normalise(shape: &Shape, residual: &[i32], gains: &[i32], normalised: &mut [i32]) {
    let normaliser = normaliser(residual, shape.width, shape.epsilon_q32);
    for ((normalised, &value), &gain) in normalised.iter_mut().zip(residual).zip(gains) {
        *normalised = normaliser.apply(value, gain);
    }
}

#[inline(always)]
pub fn add_normalised(shape: &Shape, product: &[i32], gains: &[i32], residual: &mut [i32]) {
    let normaliser = normaliser(&product[..gains.len()], shape.width, shape.inner_epsilon_q32);
    for ((value, &change), &gain) in residual.iter_mut().zip(product).zip(gains) {
        *value = value.saturating_add(normaliser.apply(change, gain));
    }
}

#[inline(always)]
pub fn adjust_heads(shape: &Shape, biases: &[i32], gains: &[i32], product: &mut [i32]) {
    for (value, &bias) in product.iter_mut().zip(biases) {
        *value = value.saturating_add(bias);
    }
    let mut heads = product.chunks_mut(shape.padded_head());
    for (gains, count) in gains.chunks(shape.padded_head()).zip([shape.heads, shape.kv_heads]) {
        for head in heads.by_ref().take(count) {
            let normaliser = normaliser(head, shape.head_size, shape.inner_epsilon_q32);
            for (value, &gain) in head.iter_mut().zip(gains) {
                *value = normaliser.apply(*value, gain);
            }
        }
    }
}

/// Fills `rotations` with cosines and then sines, for each of the model's sets of frequencies in turn.
#[inline(always)]
pub fn rotations(weights: &Weights, position: usize, rotations: &mut [i32]) {
    for (rope, rotations) in rotations.chunks_mut(weights.shape().padded_head()).enumerate() {
        let (tables, frequencies) = (Tables::get(), weights.frequencies(rope));
        let (cosines, sines) = rotations.split_at_mut(frequencies.len());
        for ((cosine, sine), &frequency) in cosines.iter_mut().zip(sines).zip(frequencies) {
            (*cosine, *sine) = match weights.shape().precision.allows_long_attention() {
                true => fixed::fine_rotation(tables, position, frequency),
                false => fixed::rotation(tables, position, frequency),
            };
        }
    }
}

/// The part of a position's [`rotations`] that `layer` uses.
#[inline(always)]
pub fn rotations_of<'a>(shape: &Shape, layer: usize, rotations: &'a [i32]) -> &'a [i32] {
    &rotations[shape.rope(layer) * shape.padded_head()..][..shape.padded_head()]
}

#[inline(always)]
pub fn rotate_queries(rotations: &[i32], product: &[i32], queries: &mut [i16]) {
    rotate_heads(rotations, product, queries, QUERY_BITS);
}

/// Makes a `part` of a cache row from the start of projected keys and values.
#[inline(always)]
pub fn rotate_keys_and_narrow_values(
    rotations: &[i32],
    keys: &[i32],
    values: &[i32],
    part: &mut [i16],
) {
    let (cached_keys, cached_values) = part.split_at_mut(part.len() / 2);
    rotate_heads(rotations, keys, cached_keys, KEY_BITS);
    for (cached, &value) in cached_values.iter_mut().zip(values) {
        *cached = fixed::narrow(value, ACTIVATION_BITS - VALUE_BITS);
    }
}

#[inline(always)]
fn rotate_heads(rotations: &[i32], from: &[i32], to: &mut [i16], bits: u32) {
    /// Half of the smallest head. Loops of so few turns vectorise only if their length is constant.
    const LANES: usize = PANEL_ROWS / 2;
    let (rotations, half) = (rotations.as_chunks::<LANES>().0, rotations.len() / 2 / LANES);
    let (from, to) = (from.as_chunks::<LANES>().0, to.as_chunks_mut::<LANES>().0);
    for (from, to) in from.chunks(2 * half).zip(to.chunks_mut(2 * half)) {
        for i in 0..half {
            let (x, y, cosines, sines) =
                (from[i], from[half + i], rotations[i], rotations[half + i]);
            let (mut first, mut second) = ([0; LANES], [0; LANES]);
            for lane in 0..LANES {
                let rotation = (cosines[lane], sines[lane]);
                (first[lane], second[lane]) = fixed::rotate((x[lane], y[lane]), rotation, bits);
            }
            (to[i], to[half + i]) = (first, second);
        }
    }
}

/// The table of [`fixed::exp2_minus`], whose entries lie in the middle of their steps.
static EXPONENTIALS: LazyLock<Exponentials> = LazyLock::new(|| {
    let factor = |half_steps: usize, bits: u32| {
        let exponent = (half_steps as i64) << (precise::BITS - EXPONENT_BITS - 1);
        precise::round_shift(precise::exp2_minus(exponent), precise::BITS - bits) as u32
    };
    let coarse = std::array::from_fn(|i| factor(64 * i + 1, 32));
    let fine = std::array::from_fn(|j| factor(2 * j, 31));
    Exponentials::new(Tables::get().exp2, coarse, fine).expect("the factors are exact enough")
});

/// Turns `scores` into narrowed `weights`, and returns the reciprocal of their sum with the `sink`'s.
///
/// Only the `visible` ones count; the others' weights are zero. Both slices are whole panels
/// long, so no loop has a scalar tail. A model that dithers gives the position of the first score.
#[inline(always)]
pub fn softmax(
    isa: Isa,
    scores: &mut [i32],
    sink: Option<i32>,
    bits: u32,
    visible: Range<usize>,
    dithered_from: Option<usize>,
    weights: &mut [i16],
) -> i32 {
    let first = scores[visible.start];
    scores[..visible.start].fill(first);
    scores[visible.end..].fill(first);
    let best = scores.iter().fold(sink.unwrap_or(i32::MIN), |best, &score| best.max(score));
    // The distance from the best wraps, so this is as far behind as can be, and weighs nothing.
    scores[..visible.start].fill(best.wrapping_add(1));
    scores[visible.end..].fill(best.wrapping_add(1));
    let sink = sink.map_or(0, |sink| fixed::attention_weight(Tables::get(), sink, best, bits));
    let total = isa.exponentials(&EXPONENTIALS, scores, best, bits - EXPONENT_BITS);
    let shift = fixed::attention_shift(total + sink as u64);
    let mut sum;
    if let Some(first) = dithered_from {
        sum = fixed::dither(sink, 0, shift) as u32;
        for (index, (weight, &wide)) in weights.iter_mut().zip(&*scores).enumerate() {
            *weight = fixed::dither(wide, first.wrapping_add(index), shift);
            sum = sum.wrapping_add(*weight as u32);
        }
    } else {
        sum = fixed::narrow(sink, shift) as u32;
        for (weight, &wide) in weights.iter_mut().zip(&*scores) {
            *weight = fixed::narrow(wide, shift);
            sum = sum.wrapping_add(*weight as u32);
        }
    }
    fixed::attention_reciprocal(sum)
}

/// A panel of weighted `sums` of values, divided by the sum of their weights.
#[inline(always)]
pub fn means(sums: &[i32; PANEL_ROWS], reciprocal: i32) -> [i32; PANEL_ROWS] {
    let mut means = [0; PANEL_ROWS];
    for row in 0..PANEL_ROWS {
        means[row] = fixed::attention_mean(sums[row], reciprocal);
    }
    means
}

/// Replaces each gate with its activation.
#[inline(always)]
pub fn activate(activation: Activation, gates: &mut [i32], ups: &[i32]) {
    activate_by(Tables::of(activation), activation == Activation::ClampedSilu, gates, ups);
}

/// As an argument, `tables` is known not to overlap the gates, and the loop vectorises.
#[inline(always)]
fn activate_by(tables: &Tables, clamps: bool, gates: &mut [i32], ups: &[i32]) {
    if clamps {
        for (gate, &up) in gates.iter_mut().zip(ups) {
            let (clamped, up) = fixed::clamp_factors(*gate, up);
            *gate = fixed::swiglu(tables, clamped, up);
        }
    } else {
        for (gate, &up) in gates.iter_mut().zip(ups) {
            *gate = fixed::swiglu(tables, *gate, up);
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_kernels::Kernels;

    use super::*;

    #[test]
    fn every_kernel_gives_the_specifications_weight_for_every_exponent() {
        for (kernels, bits) in Kernels::available().flat_map(|set| [(set, 11), (set, 18)]) {
            let (best, shift) = (12_345_i32, bits - EXPONENT_BITS);
            let behind = (0..40 << EXPONENT_BITS).map(|exponent| exponent << shift);
            let far = [i32::MAX, i32::MIN, -1, 1].repeat(PANEL_ROWS / 4);
            let mut scores = Vec::from_iter(behind.chain(far).map(|it| best.wrapping_sub(it)));
            let weight = |&score: &i32| fixed::attention_weight(Tables::get(), score, best, bits);
            let expected = Vec::from_iter(scores.iter().map(weight));
            let isa = Isa::detect(kernels).unwrap();
            let total = isa.exponentials(&EXPONENTIALS, &mut scores, best, shift);
            assert!(scores == expected, "{kernels}");
            assert_eq!(total, expected.iter().map(|&it| it as u64).sum(), "{kernels}");
        }
    }
}
