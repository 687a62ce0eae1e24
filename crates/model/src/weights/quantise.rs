//! From a row of numbers to its codes, its multipliers and its scale.

use tollgate_kernels::MAX_NIBBLE_MULTIPLIER;

use super::source::SOURCE_BITS;
use crate::spec::byte_inputs::{MAX_SPAN, hadamard, span};
use crate::spec::fixed::{MAX_ROW_LENGTH, SCALE_BITS, bit_length, round_shift};
use crate::spec::layout::{PANEL_ROWS, multiplier_index, nibble_index, panel_index};
use crate::spec::precision::{BLOCK_COLUMNS, Precision};

/// The fractional bits that a weight has, in units of its row's scale, while its block is rounded.
const FINE_BITS: u32 = 6;
/// The length that a row is given before its rounding, which adds at most 2.3% and 256.
const ROW_LENGTH: u64 = MAX_ROW_LENGTH - 2000;

/// One panel of a matrix, as it is stored.
pub struct Panel {
    precision: Precision,
    pub scales: [i32; PANEL_ROWS],
    /// Zeros, unless the matrix has biases.
    pub biases: [i32; PANEL_ROWS],
    pub multipliers: Vec<i8>,
    pub codes: Vec<i8>,
}

impl Panel {
    pub fn zero(columns: usize, precision: Precision) -> Self {
        let weights = PANEL_ROWS * columns;
        Self {
            precision,
            scales: [0; PANEL_ROWS],
            biases: [0; PANEL_ROWS],
            multipliers: vec![0; precision.multipliers(weights)],
            codes: vec![0; weights / precision.codes_per_byte()],
        }
    }

    /// Sets a row that is still zero, and uses up its `values`.
    pub fn set_row(&mut self, row: usize, values: &mut [i64]) {
        let columns = values.len();
        let keep = |column, multiplier| {
            self.multipliers[multiplier_index(columns, row, column)] = multiplier
        };
        self.scales[row] = match self.precision {
            Precision::Rows => quantise(values),
            Precision::ByteInputs => quantise(undo_hadamard(values)),
            Precision::Blocks => BYTES.quantise(values, keep),
            Precision::Nibbles => NIBBLES.quantise(values, keep),
        };
        for (column, &code) in values.iter().enumerate() {
            if self.precision == Precision::Nibbles {
                let nibble = nibble_index(columns, row, column);
                self.codes[nibble / 2] |= (code as i8 & 15) << (nibble % 2 * 4);
            } else {
                self.codes[panel_index(columns, row, column)] = code as i8;
            }
        }
    }
}

/// The codes and multipliers that a block may have.
struct Alphabet {
    least: i32,
    most: i32,
    largest_multiplier: i32,
}

const BYTES: Alphabet = Alphabet { least: -127, most: 127, largest_multiplier: 127 };
const NIBBLES: Alphabet =
    Alphabet { least: -8, most: 7, largest_multiplier: MAX_NIBBLE_MULTIPLIER as i32 };

type Block = [i32; BLOCK_COLUMNS];

impl Alphabet {
    /// Turns a row into codes, and returns its scale. `keep` is told each block's first column and multiplier.
    #[inline(always)]
    fn quantise(&self, values: &mut [i64], mut keep: impl FnMut(usize, i8)) -> i32 {
        const RECIPROCAL_BITS: u32 = 48;
        let finer = SOURCE_BITS - SCALE_BITS;
        let reach = i64::from(-self.least * self.largest_multiplier);
        let largest = values.iter().map(|value| value.unsigned_abs()).fold(0, u64::max);
        let for_length = length(values, largest).div_ceil(ROW_LENGTH << finer);
        let scale =
            largest.div_ceil((reach as u64) << finer).max(for_length).clamp(1, i32::MAX as u64)
                as i32;
        let unit = i64::from(scale) << finer;
        let reciprocal = (1 << RECIPROCAL_BITS) / unit;
        for (index, values) in values.as_chunks_mut::<BLOCK_COLUMNS>().0.iter_mut().enumerate() {
            let fine = values.map(|value| {
                let exact = value.clamp(-reach * unit, reach * unit) * reciprocal;
                round_shift(exact, RECIPROCAL_BITS - FINE_BITS) as i32
            });
            let (multiplier, codes) = self.best(&fine);
            keep(index * BLOCK_COLUMNS, multiplier as i8);
            *values = codes.map(i64::from);
        }
        scale
    }

    /// Of the three multipliers that bring the block's extreme nearest the least code, the one with the least error.
    #[inline(always)]
    fn best(&self, fine: &Block) -> (i32, Block) {
        let (low, high) = fine.iter().fold((0, 0), |(low, high), &it| (it.min(low), it.max(high)));
        let sign = if high > -low { -1 } else { 1 };
        let step = -self.least << FINE_BITS;
        let nearest = (high.max(-low) + step / 2) / step;
        let tries = [nearest, nearest + 1, nearest - 1].map(|magnitude| {
            let multiplier = sign * magnitude.clamp(1, self.largest_multiplier);
            (multiplier, self.round(fine, multiplier))
        });
        let error = |(multiplier, codes): &(i32, Block)| {
            let unit = multiplier << FINE_BITS;
            let misses =
                fine.iter().zip(codes).map(|(fine, code)| fine.abs_diff(code.wrapping_mul(unit)));
            misses.map(|miss| u64::from(miss) * u64::from(miss)).fold(0, u64::wrapping_add)
        };
        tries.into_iter().min_by_key(error).expect("there are three")
    }

    #[inline(always)]
    fn round(&self, fine: &Block, multiplier: i32) -> Block {
        // A quotient is under 2^9, so these products fit. Saying that they wrap lets the loop vectorise.
        const BITS: u32 = 21;
        let reciprocal = (1 << (BITS - FINE_BITS)) / multiplier;
        let unit = multiplier << FINE_BITS;
        fine.map(|fine| {
            // The reciprocal is a little small, so the guess may be one short.
            let guess = fine.wrapping_mul(reciprocal).wrapping_add(1 << (BITS - 1)) >> BITS;
            let twice_left =
                fine.wrapping_sub(guess.wrapping_mul(unit)).wrapping_mul(2 * unit.signum());
            let short = i32::from(twice_left > unit.abs()) - i32::from(twice_left < -unit.abs());
            guess.wrapping_add(short).clamp(self.least, self.most)
        })
    }
}

/// At least the Euclidean length of `values`, unless that passes 64 bits.
fn length(values: &[i64], largest: u64) -> u64 {
    let shift = bit_length(largest).saturating_sub(20);
    let square = |value: &i64| ((value.unsigned_abs() >> shift) + 1).pow(2);
    (values.iter().map(square).sum::<u64>().isqrt() + 1).saturating_mul(1 << shift)
}

/// Makes a row give the same product with a [transformed](crate::spec::byte_inputs) input as it gave before.
fn undo_hadamard(values: &mut [i64]) -> &mut [i64] {
    const LIMIT: i64 = (1 << 61) / MAX_SPAN as i64;
    let span = span(values.len());
    values.iter_mut().for_each(|value| *value = (*value).clamp(-LIMIT, LIMIT));
    hadamard(values, span);
    values.iter_mut().for_each(|value| *value = round_shift(*value, span.ilog2()));
    values
}

/// Turns a row into multiples of a scale, from -127 to 127, and returns the scale.
fn quantise(values: &mut [i64]) -> i32 {
    const RECIPROCAL_BITS: u32 = 55;
    const LIMIT: i64 = i8::MAX as i64;
    let finer = SOURCE_BITS - SCALE_BITS;
    let largest = values.iter().map(|value| value.unsigned_abs()).fold(0, u64::max);
    let scale = largest.div_ceil((LIMIT as u64) << finer).clamp(1, i32::MAX as u64) as i32;
    let unit = i64::from(scale) << finer;
    let reciprocal = (1 << RECIPROCAL_BITS) / unit;
    for value in values {
        *value =
            round_shift((*value).clamp(-LIMIT * unit, LIMIT * unit) * reciprocal, RECIPROCAL_BITS);
    }
    scale
}
