//! From a model's settings for RoPE to a frequency for each pair of a head.

use crate::spec::precise::{BITS, LN_2, ONE, TAU, divide, exp2_minus, log2, times};

const ONE_Q32: u64 = 1 << 32;

/// How a model encodes positions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rope {
    /// The base of the wavelengths, times 2^32. Less than 1 counts as 1.
    pub theta_q32: u64,
    /// How many of a head's dimensions are rotated.
    pub dimensions: usize,
    /// What each pair's frequency is divided by, times 2^32, as in Llama 3. Missing ones are 1.
    pub factors_q32: Vec<u64>,
}

/// YaRN, which stretches a context by slowing only the pairs that turned little within the old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Yarn {
    /// How many times longer the context is, times 2^32. Less than 1 counts as 1.
    pub stretch_q32: u64,
    /// The context that the model was first trained with.
    pub original_context: u32,
    /// A pair that made more turns than this within it keeps its frequency. Times 2^32.
    pub fast_turns_q32: u64,
    /// A pair that made fewer is slowed by the whole stretch. Times 2^32.
    pub slow_turns_q32: u64,
    /// Whether the mix between those two begins and ends at whole pairs.
    pub truncates: bool,
}

impl Rope {
    /// The turns that `pair` makes from one position to the next, times 2^32.
    pub fn frequency(&self, pair: usize) -> u32 {
        if 2 * pair >= self.dimensions {
            return 0;
        }
        let exponent = i128::from(log2_q32(self.theta_q32.max(ONE_Q32))) * 2 * pair as i128;
        let turns = divide(exp2_minus((exponent / self.dimensions as i128) as i64), TAU);
        let factor = self.factors_q32.get(pair).map_or(ONE_Q32, |&factor| factor.max(1));
        (((turns as u128) << (64 - BITS)) / u128::from(factor)) as u32
    }
}

impl Yarn {
    /// What the frequency of `pair` is divided by, times 2^32. Between the fast pairs and the slow ones, the
    /// frequency is a straight mix of the old one and the stretched one.
    pub fn factor_q32(&self, rope: &Rope, pair: usize) -> u64 {
        const FINE_BITS: u32 = 16;
        let dropped = if self.truncates { BITS } else { BITS - FINE_BITS };
        let unit = 1 << (BITS - dropped);
        let first = (self.pair_that_makes(self.fast_turns_q32, rope) >> dropped).max(0);
        let last = -(-self.pair_that_makes(self.slow_turns_q32, rope) >> dropped);
        let span = (last.min((rope.dimensions as i128 - 1) * unit) - first).max(1);
        let slowed = (pair as i128 * unit - first).clamp(0, span);
        let stretched = (1_i128 << 96) / i128::from(self.stretch_q32.max(ONE_Q32));
        let mixed = (stretched * slowed + (1 << 64) * (span - slowed)) / span;
        u64::try_from((1 << 96) / mixed).unwrap_or(u64::MAX)
    }

    /// `1 + strength * ln(stretch) / 10`, times 2^32: what YaRN lengthens queries and keys by.
    pub fn magnitude_q32(&self, strength_q32: u64) -> u64 {
        let tenth = times(log2_q32(self.stretch_q32.max(ONE_Q32)), LN_2) / 10;
        let excess = (tenth as u128 * u128::from(strength_q32)) >> BITS;
        u64::try_from(excess).unwrap_or(u64::MAX).saturating_add(ONE_Q32)
    }

    /// The pair, with a fraction, that makes so many turns within the original context.
    fn pair_that_makes(&self, turns_q32: u64, rope: &Rope) -> i128 {
        let log_tau = log2(TAU as u64) - i64::from(BITS) * ONE;
        let log_wavelength = log2(self.original_context.into()) - log2_q32(turns_q32) - log_tau;
        let log_theta = log2_q32(rope.theta_q32).max(ONE >> 16);
        (i128::from(log_wavelength) << BITS) / i128::from(log_theta) * (rope.dimensions as i128 / 2)
    }
}

fn log2_q32(x_q32: u64) -> i64 {
    log2(x_q32) - 32 * ONE
}
