//! The number formats, and every formula that works on one number at a time.
//!
//! A `_BITS` constant counts fractional bits. Each function is total: users choose the prompts, so
//! there is no input that "cannot happen". Values round half up and saturate. Sums wrap, because
//! only wrapping gives the same result in every order of addition.

pub use super::precise::round_shift;
use super::tables::{EXP2_STEPS, SIGMOID_STEPS, SINE_STEPS, Tables};
pub use super::tables::{SIGMOID_BITS, TABLE_BITS};

/// The residual stream, projections and logits, in `i32`.
pub const ACTIVATION_BITS: u32 = 14;
/// A matrix row's scale, in `i32`.
pub const SCALE_BITS: u32 = 30;
/// RMSNorm's gains, in `i32`.
pub const GAIN_BITS: u32 = 20;
/// Queries, in `i16`. Their weights carry softmax's factor of log2(e) / sqrt(head size).
pub const QUERY_BITS: u32 = 10;
/// Cached keys, in `i16`.
pub const KEY_BITS: u32 = 8;
/// A query times a key, in `i32`, unless the model [says otherwise](super::shape::Shape::score_bits).
pub const SCORE_BITS: u32 = QUERY_BITS + KEY_BITS;
/// Cached values, in `i16`.
pub const VALUE_BITS: u32 = 9;
/// The argument of [`exp2_minus`].
pub const EXPONENT_BITS: u32 = EXP2_STEPS.ilog2();

/// The magnitude of an `i16`, in bits.
pub const NARROW_BITS: u32 = 15;
/// The sum of a narrowed vector's magnitudes, in bits. Times an `i8`, it still fits an `i32`.
pub const NARROW_SUM_BITS: u32 = 23;
/// The low bits of a magnitude that [`coarse_square`] leaves out.
pub const COARSE_BITS: u32 = 8;
/// The greatest Euclidean length of a row of weights in blocks. An input's is at most 2^15 + 2^7 with its
/// rounding, so by the Cauchy-Schwarz inequality their product fits an `i32`.
pub const MAX_ROW_LENGTH: u64 = 65_000;
/// A whole turn in radians, times 2^28.
pub const TAU_Q28: i64 = super::precise::TAU >> (super::precise::BITS - 28);
/// The golden ratio's fraction, times 2^32. Its multiples are spread as evenly as any can be.
pub const GOLDEN_Q32: u32 = 0x9e37_79b9;
/// The least that a head's narrowed weights are taken to add up to.
pub const LEAST_ATTENTION_SUM: u32 = 1 << 14;
/// The sum of one head's attention weights, in bits. Times an `i16`, it about fits an `i32`.
pub const ATTENTION_SUM_BITS: u32 = 16;
/// The reciprocal of that sum.
pub const RECIPROCAL_BITS: u32 = 44;

/// The limit of [`clamp_factors`], which is 7.
pub const FACTOR_LIMIT: i32 = 7 << ACTIVATION_BITS;

/// The nearest `i32`.
#[inline(always)]
pub fn saturate_i32(value: i64) -> i32 {
    value.clamp(i32::MIN.into(), i32::MAX.into()) as i32
}

/// The nearest `i16`.
#[inline(always)]
pub fn saturate_i16(value: i64) -> i16 {
    value.clamp(i16::MIN.into(), i16::MAX.into()) as i16
}

/// `a * b / 2^shift`: the one fixed-point multiplication.
#[inline(always)]
pub fn multiply(a: i32, b: i32, shift: u32) -> i32 {
    saturate_i32(round_shift(i64::from(a).wrapping_mul(b.into()), shift))
}

/// `value / 2^shift` as an `i16`. It rounds as [`round_shift`] does, by adding the last bit that
/// was shifted out, which needs no more than 32 bits and so fills twice the vector lanes.
#[inline(always)]
pub fn narrow(value: i32, shift: u32) -> i16 {
    let rounded = (value >> shift).wrapping_add((value << 1 >> shift) & 1);
    rounded.clamp(i16::MIN.into(), i16::MAX.into()) as i16
}

/// How many bits `value` needs.
#[inline(always)]
pub fn bit_length(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// The least shift that narrows a vector, given the largest of its magnitudes and their sum.
///
/// Bounding the sum as well means that no product with a row of weights can overflow.
#[inline(always)]
pub fn narrowing_shift(largest: u32, sum: u64) -> u32 {
    let for_largest = bit_length(largest.into()).saturating_sub(NARROW_BITS);
    for_largest.max(bit_length(sum).saturating_sub(NARROW_SUM_BITS))
}

/// A little more than `(value / 2^COARSE_BITS)^2`. The sum of 2^16 of them fits 63 bits.
#[inline(always)]
pub fn coarse_square(value: i32) -> u64 {
    let coarse = u64::from((value.unsigned_abs() >> COARSE_BITS).wrapping_add(1));
    coarse.wrapping_mul(coarse)
}

/// The least shift that brings a vector's Euclidean length under 2^15, given the sum of its
/// [`coarse_square`]s. Weights in blocks are too large for [`narrowing_shift`]; see [`MAX_ROW_LENGTH`].
#[inline(always)]
pub fn length_shift(squares: u64) -> u32 {
    bit_length(squares).div_ceil(2).saturating_sub(NARROW_BITS - COARSE_BITS)
}

/// The shift that turns a row's sum, times its scale, back into an activation.
#[inline(always)]
pub fn product_shift(input_shift: u32) -> u32 {
    SCALE_BITS.saturating_sub(input_shift)
}

/// Multiplication by the reciprocal of a vector's root mean square.
#[derive(Clone, Copy, Debug)]
pub struct Normaliser {
    inverse: i32,
    shift: u32,
}

impl Normaliser {
    /// For a vector of `width` activations whose squares have the wrapping sum `squares`.
    #[inline(always)]
    pub fn new(squares: u64, width: usize, epsilon_q32: u32) -> Self {
        let epsilon = u64::from(epsilon_q32) >> (32 - 2 * ACTIVATION_BITS);
        let mean = (squares / width as u64).wrapping_add(epsilon).max(1);
        // Scaled up by a power of four, every mean has a root of exactly 32 bits.
        let doublings = mean.leading_zeros() / 2;
        let root = (mean << (2 * doublings)).isqrt();
        Self { inverse: ((1 << 61) / root) as i32, shift: 61 - ACTIVATION_BITS - doublings }
    }

    /// `value / rms * gain`.
    #[inline(always)]
    pub fn apply(self, value: i32, gain: i32) -> i32 {
        multiply(multiply(value, self.inverse, self.shift), gain, GAIN_BITS)
    }
}

/// The cosine and sine of `position` times `frequency`, a fraction of a turn in 32 bits.
#[inline(always)]
pub fn rotation(tables: &Tables, position: usize, frequency: u32) -> (i32, i32) {
    let angle = frequency.wrapping_mul(position as u32);
    let step = round_shift(angle.into(), u32::BITS - SINE_STEPS.ilog2()) as usize;
    (tables.sine[(step + SINE_STEPS / 4) % SINE_STEPS], tables.sine[step % SINE_STEPS])
}

/// [`rotation`], carried along its tangent for the part of the angle that the table's step leaves over.
/// That is 2,500 times as exact, which matters where a huge bias multiplies the error.
#[inline(always)]
pub fn fine_rotation(tables: &Tables, position: usize, frequency: u32) -> (i32, i32) {
    let (cosine, sine) = rotation(tables, position, frequency);
    let angle = frequency.wrapping_mul(position as u32).cast_signed();
    let left_over = angle << SINE_STEPS.ilog2() >> SINE_STEPS.ilog2();
    let radians = round_shift(i64::from(left_over) * TAU_Q28, TABLE_BITS);
    let along = |slope: i32| round_shift(radians * i64::from(slope), TABLE_BITS) as i32;
    (cosine - along(sine), sine + along(cosine))
}

/// Rotates a pair of activations, and narrows them to `bits` fractional bits.
#[inline(always)]
pub fn rotate((x, y): (i32, i32), (cosine, sine): (i32, i32), bits: u32) -> (i16, i16) {
    let times = |a: i32, b: i32| i64::from(a).wrapping_mul(b.into());
    let narrow = |sum| saturate_i16(round_shift(sum, TABLE_BITS + ACTIVATION_BITS - bits));
    (
        narrow(times(x, cosine).wrapping_sub(times(y, sine))),
        narrow(times(x, sine).wrapping_add(times(y, cosine))),
    )
}

/// `2^-exponent`: just under 1 at most, and never growing with `exponent`.
#[inline(always)]
pub fn exp2_minus(tables: &Tables, exponent: u32) -> i32 {
    tables.exp2[exponent as usize % EXP2_STEPS] >> (exponent >> EXPONENT_BITS).min(31)
}

/// Softmax's weight for `score`, when the highest score is `best`. Both have `bits` fractional bits.
#[inline(always)]
pub fn attention_weight(tables: &Tables, score: i32, best: i32, bits: u32) -> i32 {
    let behind = best.wrapping_sub(score) as u32;
    exp2_minus(tables, behind.wrapping_shr(bits.wrapping_sub(EXPONENT_BITS)))
}

/// The least shift that narrows attention weights whose sum is `sum`.
#[inline(always)]
pub fn attention_shift(sum: u64) -> u32 {
    bit_length(sum).saturating_sub(ATTENTION_SUM_BITS).max(TABLE_BITS - NARROW_BITS)
}

/// Narrows the attention weight of `position`, rounding up as often as its fraction says. So very many small
/// weights keep their sum, where rounding to the nearest would lose them all.
#[inline(always)]
pub fn dither(weight: i32, position: usize, shift: u32) -> i16 {
    let fraction = u64::from((position as u32).wrapping_mul(GOLDEN_Q32));
    let exact = u64::from(weight as u32) << 32 >> shift;
    // The exponential's first entry is far enough under 1 that this fits.
    (exact.wrapping_add(fraction) >> 32) as i16
}

/// The reciprocal of the sum of narrowed attention weights. Rounded ones add up to at least
/// [`LEAST_ATTENTION_SUM`]. Dithered ones fall short of it only if the scores were chosen to.
#[inline(always)]
pub fn attention_reciprocal(sum: u32) -> i32 {
    ((1_u64 << RECIPROCAL_BITS) / u64::from(sum.max(LEAST_ATTENTION_SUM))) as i32
}

/// A weighted sum of cached values as their weighted mean, an activation.
#[inline(always)]
pub fn attention_mean(sum: i32, reciprocal: i32) -> i32 {
    multiply(sum, reciprocal, RECIPROCAL_BITS + VALUE_BITS - ACTIVATION_BITS)
}

/// The sigmoid of the model's activation.
#[inline(always)]
pub fn sigmoid(tables: &Tables, value: i32) -> i32 {
    const MIDDLE: i32 = SIGMOID_STEPS as i32 / 2;
    let step = (value >> (ACTIVATION_BITS - SIGMOID_BITS)).clamp(-MIDDLE, MIDDLE - 1) + MIDDLE;
    tables.sigmoid[step as usize]
}

/// `gate * sigmoid(gate) * up`.
#[inline(always)]
pub fn swiglu(tables: &Tables, gate: i32, up: i32) -> i32 {
    let silu = multiply(gate, sigmoid(tables, gate), TABLE_BITS);
    multiply(silu, up, ACTIVATION_BITS)
}

/// What gpt-oss does to a gate and its operand before [`swiglu`].
#[inline(always)]
pub fn clamp_factors(gate: i32, up: i32) -> (i32, i32) {
    (gate.min(FACTOR_LIMIT), up.clamp(-FACTOR_LIMIT, FACTOR_LIMIT) + (1 << ACTIVATION_BITS))
}
