//! The formulas of [`spec::fixed`](crate::spec::fixed), on registers.
//!
//! A register holds a narrower number extended as its type is, so 64-bit arithmetic on it is exact.

use std::mem::offset_of;

use tollgate_vm::{Op, Routine, Segment, Value};

use crate::spec::fixed::{
    ACTIVATION_BITS, ATTENTION_SUM_BITS, COARSE_BITS, EXPONENT_BITS, FACTOR_LIMIT, GAIN_BITS,
    GOLDEN_Q32, NARROW_BITS, NARROW_SUM_BITS, RECIPROCAL_BITS, SCALE_BITS, SIGMOID_BITS,
    TABLE_BITS, TAU_Q28, VALUE_BITS,
};
use crate::spec::tables::{EXP2_STEPS, SIGMOID_STEPS, SINE_STEPS, Tables};

/// A number of bits to round away.
pub enum Shift<'r> {
    /// Known when the routine is written.
    Known(u32),
    /// Found as it runs, along with half of the unit that remains.
    Found { bits: Value<'r>, half: Value<'r> },
}

/// Multiplication by the reciprocal of a vector's root mean square.
pub struct Normaliser<'r> {
    inverse: Value<'r>,
    shift: Shift<'r>,
}

/// The constants that nearly every loop needs, kept in registers.
pub struct Fixed<'r> {
    code: &'r Routine,
    tables: Value<'r>,
    i32_limits: [Value<'r>; 2],
    i16_limits: [Value<'r>; 2],
}

impl<'r> Fixed<'r> {
    /// For a model whose [`Tables`] lie at `tables` in its weights.
    pub fn new(code: &'r Routine, tables: usize) -> Self {
        Self {
            code,
            tables: code.address(Segment::Weights, tables),
            i32_limits: [i32::MIN, i32::MAX].map(|limit| code.constant(limit.into())),
            i16_limits: [i16::MIN, i16::MAX].map(|limit| code.constant(limit.into())),
        }
    }

    pub fn saturate_i32(&self, value: Value<'r>) -> Value<'r> {
        value.max(&self.i32_limits[0]).min(&self.i32_limits[1])
    }

    pub fn multiply(&self, a: &Value<'r>, b: &Value<'r>, shift: &Shift<'r>) -> Value<'r> {
        self.saturate_i32(round_shift(a * b, shift))
    }

    pub fn narrow(&self, value: Value<'r>, shift: &Shift<'r>) -> Value<'r> {
        round_shift(value, shift).max(&self.i16_limits[0]).min(&self.i16_limits[1])
    }

    pub fn narrowing_shift(&self, largest: &Value<'r>, sum: &Value<'r>) -> Value<'r> {
        let for_largest = self.bit_length(largest) - NARROW_BITS;
        for_largest.max(self.bit_length(sum) - NARROW_SUM_BITS).max(0)
    }

    pub fn coarse_square(&self, magnitude: Value<'r>) -> Value<'r> {
        let coarse = (magnitude >> COARSE_BITS) + 1;
        &coarse * &coarse
    }

    pub fn length_shift(&self, squares: &Value<'r>) -> Value<'r> {
        (((self.bit_length(squares) + 1) >> 1) - (NARROW_BITS - COARSE_BITS)).max(0)
    }

    pub fn product_shift(&self, input_shift: Value<'r>) -> Shift<'r> {
        self.shift((self.code.constant(SCALE_BITS.into()) - input_shift).max(0))
    }

    pub fn shift(&self, bits: Value<'r>) -> Shift<'r> {
        Shift::Found { half: self.code.constant(1) << &bits >> 1, bits }
    }

    pub fn normaliser(&self, squares: Value<'r>, width: usize, epsilon_q32: u32) -> Normaliser<'r> {
        let epsilon = epsilon_q32 >> (32 - 2 * ACTIVATION_BITS);
        let mean = (squares.apply(Op::Divu, width) + epsilon).apply(Op::Maxu, 1);
        let doublings = mean.leading_zeros() >> 1;
        let root = self.square_root(mean << (&doublings << 1));
        Normaliser {
            inverse: self.code.constant(1 << 61).apply(Op::Divu, root),
            shift: self.shift(self.code.constant((61 - ACTIVATION_BITS).into()) - doublings),
        }
    }

    pub fn normalise(&self, by: &Normaliser<'r>, value: &Value<'r>, gain: &Value<'r>) -> Value<'r> {
        self.multiply(&self.multiply(value, &by.inverse, &by.shift), gain, &Shift::Known(GAIN_BITS))
    }

    /// The bits of the angle above its 32 fall away when the step is taken modulo a turn.
    pub fn rotation(&self, frequency: Value<'r>) -> [Value<'r>; 2] {
        let angle = frequency * self.code.position();
        let step = round_shift(angle, &Shift::Known(u32::BITS - SINE_STEPS.ilog2()));
        let sine = |step: &Value<'r>| self.entry(offset_of!(Tables, sine), step & (SINE_STEPS - 1));
        [sine(&(&step + SINE_STEPS / 4)), sine(&step)]
    }

    pub fn fine_rotation(&self, frequency: Value<'r>) -> [Value<'r>; 2] {
        let (above, shift) = (u32::BITS + SINE_STEPS.ilog2(), Shift::Known(TABLE_BITS));
        let left_over = (&frequency * self.code.position()) << above >> above;
        let radians = round_shift(left_over * TAU_Q28, &shift);
        let [cosine, sine] = self.rotation(frequency);
        let along = |slope: &Value<'r>| round_shift(&radians * slope, &shift);
        [&cosine - along(&sine), &sine + along(&cosine)]
    }

    pub fn rotate(
        &self,
        [x, y]: &[Value<'r>; 2],
        [cosine, sine]: &[Value<'r>; 2],
        bits: u32,
    ) -> [Value<'r>; 2] {
        let shift = Shift::Known(TABLE_BITS + ACTIVATION_BITS - bits);
        [x * cosine - y * sine, x * sine + y * cosine].map(|sum| self.narrow(sum, &shift))
    }

    pub fn exp2_minus(&self, exponent: &Value<'r>) -> Value<'r> {
        let fraction = self.entry(offset_of!(Tables, exp2), exponent & (EXP2_STEPS - 1));
        fraction >> (exponent >> EXPONENT_BITS).min(31)
    }

    pub fn attention_weight(&self, score: Value<'r>, best: &Value<'r>, bits: u32) -> Value<'r> {
        self.exp2_minus(&((best - score) >> (bits - EXPONENT_BITS)))
    }

    pub fn attention_shift(&self, sum: &Value<'r>) -> Shift<'r> {
        self.shift((self.bit_length(sum) - ATTENTION_SUM_BITS).max(TABLE_BITS - NARROW_BITS))
    }

    pub fn dither(&self, weight: Value<'r>, position: &Value<'r>, shift: &Shift<'r>) -> Value<'r> {
        let fraction = ((position * GOLDEN_Q32) << 32).apply(Op::Srl, 32);
        let exact = match shift {
            Shift::Known(bits) => weight << 32 >> *bits,
            Shift::Found { bits, .. } => weight << 32 >> bits,
        };
        (exact + fraction) >> 32
    }

    pub fn attention_reciprocal(&self, sum: Value<'r>) -> Value<'r> {
        self.code.constant(1 << RECIPROCAL_BITS).apply(Op::Divu, sum).apply(Op::Addw, 0)
    }

    pub fn attention_mean(&self, sum: &Value<'r>, reciprocal: &Value<'r>) -> Value<'r> {
        let shift = Shift::Known(RECIPROCAL_BITS + VALUE_BITS - ACTIVATION_BITS);
        self.multiply(sum, reciprocal, &shift)
    }

    pub fn sigmoid(&self, value: &Value<'r>) -> Value<'r> {
        const MIDDLE: i32 = SIGMOID_STEPS as i32 / 2;
        let step = (value >> (ACTIVATION_BITS - SIGMOID_BITS)).max(-MIDDLE).min(MIDDLE - 1);
        let middle = offset_of!(Tables, sigmoid) + MIDDLE as usize * size_of::<i32>();
        self.entry(middle, step)
    }

    pub fn swiglu(&self, gate: &Value<'r>, up: &Value<'r>) -> Value<'r> {
        let silu = self.multiply(gate, &self.sigmoid(gate), &Shift::Known(TABLE_BITS));
        self.multiply(&silu, up, &Shift::Known(ACTIVATION_BITS))
    }

    pub fn clamp_factors(&self, gate: Value<'r>, up: Value<'r>) -> [Value<'r>; 2] {
        [gate.min(FACTOR_LIMIT), up.max(-FACTOR_LIMIT).min(FACTOR_LIMIT) + (1 << ACTIVATION_BITS)]
    }

    /// The entry `index` places on from `offset` in the tables.
    fn entry(&self, offset: usize, index: Value<'r>) -> Value<'r> {
        ((index << 2) + &self.tables + offset).load::<i32>(0)
    }

    pub fn bit_length(&self, value: &Value<'r>) -> Value<'r> {
        self.code.constant(u64::BITS.into()) - value.leading_zeros()
    }

    /// Rounded down, found a bit at a time.
    fn square_root(&self, value: Value<'r>) -> Value<'r> {
        let (root, bit) = (self.code.constant(0), self.code.constant(1 << 31));
        self.code.repeat(32, || {
            let guess = &root + &bit;
            self.code.when(value.is_at_least(&guess * &guess), || root.set(&guess));
            bit.update(Op::Srl, 1);
        });
        root
    }
}

fn round_shift<'r>(value: Value<'r>, shift: &Shift<'r>) -> Value<'r> {
    match shift {
        Shift::Known(bits) => (value + (1_i64 << bits >> 1)) >> *bits,
        Shift::Found { bits, half } => (value + half) >> bits,
    }
}
