//! Arithmetic with 56 fractional bits, for what is worked out once: tables, frequencies and scales.

pub const BITS: u32 = 56;
pub const ONE: i64 = 1 << BITS;
pub const LN_2: i64 = 0x00b1_7217_f7d1_cf7a;
pub const TAU: i64 = 0x0648_7ed5_110b_4612;

pub fn times(a: i64, b: i64) -> i64 {
    ((i128::from(a) * i128::from(b)) >> BITS) as i64
}

pub fn divide(a: i64, b: i64) -> i64 {
    ((i128::from(a) << BITS) / i128::from(b)) as i64
}

/// `2^-x` for `x` from 0 to 63, by Taylor's series on its fraction.
pub fn exp2_minus(x: i64) -> i64 {
    let natural = times(x % ONE, LN_2);
    (1..=14).rev().fold(ONE, |tail, n| ONE - times(natural, tail) / n) >> (x / ONE)
}

/// The binary logarithm of a whole number, a bit at a time: squaring a number doubles its logarithm.
/// Zero counts as 1.
pub fn log2(x: u64) -> i64 {
    let x = x.max(1);
    let mut logarithm = i64::from(x.ilog2()) << BITS;
    let mut mantissa = ((u128::from(x) << BITS) >> x.ilog2()) as i64;
    for bit in (0..BITS).rev() {
        mantissa = times(mantissa, mantissa);
        if mantissa >= 2 * ONE {
            mantissa /= 2;
            logarithm |= 1 << bit;
        }
    }
    logarithm
}

/// `value / 2^shift`, rounded half up. Every caller keeps `value` within 2^62 of zero.
#[inline(always)]
pub fn round_shift(value: i64, shift: u32) -> i64 {
    value.wrapping_add(1 << shift >> 1) >> shift
}
