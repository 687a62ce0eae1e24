//! The rescalings that leave a model mathematically the same.
//!
//! If whatever makes a number is multiplied by some factor, and whatever uses it is divided by that factor,
//! the logits do not change. So the formats can be the same for every model, and the kernels need no scales:
//! the import rescales each model to suit them. [`fitting`](crate::fitting) chooses the factors.

use std::ops::{Add, AddAssign, Neg, Sub};

use crate::spec::precise::{self, BITS, ONE};
use crate::spec::shape::Shape;

/// A positive number, as its binary logarithm. Products and roots are then sums and halves, and exact.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Log(i32);

const LOG_BITS: u32 = 8;

impl Log {
    /// Two to the power of `bits`.
    pub const fn bits(bits: i32) -> Self {
        Self(bits << LOG_BITS)
    }

    /// Zero counts as 1.
    pub fn of(number: u64) -> Self {
        Self((precise::log2(number) >> (BITS - LOG_BITS)) as i32)
    }

    pub fn square_root(self) -> Self {
        Self(self.0 >> 1)
    }

    /// The exponent of the least power of two that is no smaller.
    pub fn whole_bits(self) -> i32 {
        -(-self.0 >> LOG_BITS)
    }

    /// The number times 2^32. It is held between 2^-24 and 2^24.
    pub fn q32(self) -> u64 {
        const REACH: i32 = 24;
        let log =
            i64::from(self.clamp(Self::bits(-REACH), Self::bits(REACH)).0) << (BITS - LOG_BITS);
        precise::exp2_minus(i64::from(REACH) * ONE - log) as u64
    }
}

impl Add for Log {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0 + other.0)
    }
}

impl AddAssign for Log {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl Neg for Log {
    type Output = Self;

    fn neg(self) -> Self {
        Self(-self.0)
    }
}

impl Sub for Log {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 - other.0)
    }
}

/// What each of a model's vectors is multiplied by. Lists are in the order of the stored vectors.
#[derive(Clone, Debug)]
pub struct Scales {
    /// The residual stream. RMSNorm does not mind, if its epsilon is scaled too.
    pub stream: Log,
    /// Likewise, the inputs of head norms and post-norms.
    pub inner: Log,
    /// Queries are divided by two to this power, and scores have so many fewer fractional bits.
    pub score_shift: u32,
    pub layers: Vec<LayerScales>,
    /// The input of the output matrix.
    pub output_input: Vec<Log>,
}

/// The same for one layer.
#[derive(Clone, Debug)]
pub struct LayerScales {
    pub attention_input: Vec<Log>,
    /// Each rotated pair of every key. That of every query is divided by as much.
    pub key_pairs: Vec<Log>,
    pub values: Vec<Log>,
    pub feed_input: Vec<Log>,
    pub hidden: Vec<Log>,
}

impl Scales {
    /// Those that change nothing.
    pub fn neutral(shape: &Shape) -> Self {
        let ones = |len| vec![Log::default(); len];
        let layer = LayerScales {
            attention_input: ones(shape.padded_width()),
            key_pairs: ones(shape.padded_head() / 2),
            values: ones(shape.kv_width()),
            feed_input: ones(shape.padded_width()),
            hidden: ones(shape.padded_hidden()),
        };
        Self {
            stream: Log::default(),
            inner: Log::default(),
            score_shift: 0,
            layers: vec![layer; shape.layers],
            output_input: ones(shape.padded_width()),
        }
    }

    /// The shape of the rescaled model.
    pub fn apply(&self, shape: Shape) -> Shape {
        let scaled = |epsilon: u32, by: Log| {
            u32::try_from((u128::from(epsilon) * u128::from((by + by).q32())) >> 32)
                .unwrap_or(u32::MAX)
        };
        Shape {
            epsilon_q32: scaled(shape.epsilon_q32, self.stream),
            inner_epsilon_q32: scaled(shape.inner_epsilon_q32, self.inner),
            score_bits: shape.score_bits - self.score_shift,
            ..shape
        }
    }
}
