//! Transcendental functions, tabulated with integers so that no platform's libm has a say.

use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};

use super::architecture::Activation;
use super::precise::{BITS, LN_2, ONE, TAU, divide, exp2_minus, round_shift, times};

/// The entries of every table, in `i32`.
pub const TABLE_BITS: u32 = 30;

/// The argument of the sigmoid table, which so spans -16 to 16.
pub const SIGMOID_BITS: u32 = 7;
/// Entries of the exponential's table, over one halving.
pub const EXP2_STEPS: usize = 1024;
/// Entries of the sigmoid's table.
pub const SIGMOID_STEPS: usize = 4096;
/// Entries of the sine's table, over one turn.
pub const SINE_STEPS: usize = 4096;

/// log2(e), times 2^32.
pub const LOG2_E_Q32: u64 = (((ONE as u128) << 32) / LN_2 as u128) as u64;

/// The tables that all models with the same activation share.
///
/// They are fine enough to need no interpolation. Where the index is a truncated argument, the
/// entry is the function's value in the middle of its step.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Tables {
    /// `2^-x` for `x` from 0 to 1.
    pub exp2: [i32; EXP2_STEPS],
    /// The activation's gate, such as `1 / (1 + e^-x)`, with `x` = 0 in the middle.
    pub sigmoid: [i32; SIGMOID_STEPS],
    /// The sine over one turn.
    pub sine: [i32; SINE_STEPS],
}

impl Tables {
    /// The tables for whatever needs no activation.
    pub fn get() -> &'static Self {
        Self::of(Activation::Silu)
    }

    /// The tables of a model with this `activation`, made on first use.
    pub fn of(activation: Activation) -> &'static Self {
        static SILU: LazyLock<Tables> = LazyLock::new(|| Tables::make(sigmoid));
        static GELU: LazyLock<Tables> = LazyLock::new(|| Tables::make(normal_distribution));
        static CLAMPED: LazyLock<Tables> =
            LazyLock::new(|| Tables::make(|x| sigmoid(times(x, divide(1702, 1000)))));
        match activation {
            Activation::Silu => &SILU,
            Activation::Gelu => &GELU,
            Activation::ClampedSilu => &CLAMPED,
        }
    }

    fn make(gate: fn(i64) -> i64) -> Self {
        let entry = |value: i64| round_shift(value, BITS - TABLE_BITS) as i32;
        let middle = |step: i64, bits: u32| (2 * step + 1) << (BITS - bits - 1);
        Self {
            exp2: std::array::from_fn(|i| entry(exp2_minus(middle(i as i64, EXP2_STEPS.ilog2())))),
            sigmoid: std::array::from_fn(|i| {
                entry(gate(middle(i as i64 - SIGMOID_STEPS as i64 / 2, SIGMOID_BITS)))
            }),
            sine: std::array::from_fn(|i| entry(sine((i as i64) << (BITS - SINE_STEPS.ilog2())))),
        }
    }
}

fn sigmoid(x: i64) -> i64 {
    let upper = divide(ONE, ONE + exp2_minus(divide(x.abs(), LN_2)));
    if x < 0 { ONE - upper } else { upper }
}

/// The sigmoid of `sqrt(8 / pi) * (x + 0.044715 x^3)`. Beyond 7 no entry tells it from 0 or 1.
fn normal_distribution(x: i64) -> i64 {
    let x = x.clamp(-7 * ONE, 7 * ONE);
    let slope = (i128::from(divide(16 * ONE, TAU)) << BITS).isqrt() as i64;
    let cubic = divide(44_715, 1_000_000);
    sigmoid(times(slope, times(x, ONE + times(cubic, times(x, x)))))
}

/// The sine of a fraction of a turn, by Taylor's series on its first quarter.
fn sine(turns: i64) -> i64 {
    let within_half = turns % (ONE / 2);
    let x = times(within_half.min(ONE / 2 - within_half), TAU);
    let square = times(x, x);
    let series =
        (1..=9).rev().fold(ONE, |tail, n| ONE - times(square, tail) / (2 * n * (2 * n + 1)));
    if turns < ONE / 2 { times(x, series) } else { -times(x, series) }
}
