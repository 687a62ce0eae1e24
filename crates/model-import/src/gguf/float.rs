//! IEEE 754 bit patterns to fixed point, by integer arithmetic alone.

/// The fractional bits of a decoded weight. Every half-precision value is exact at 24 or more.
pub(crate) const FRACTION_BITS: u32 = 32;

/// A half-precision value in Q32, exactly; none if it is infinite or not a number.
pub(crate) fn from_f16(bits: u16) -> Option<i64> {
    to_fixed::<5, 10>(bits.into())
}

/// A single-precision value in Q32, halves rounded away from zero; none if it is infinite, not a
/// number, or beyond 63 bits.
pub(crate) fn from_f32(bits: u32) -> Option<i64> {
    to_fixed::<8, 23>(bits)
}

fn to_fixed<const EXPONENT: u32, const MANTISSA: u32>(bits: u32) -> Option<i64> {
    let exponent_max = (1 << EXPONENT) - 1;
    let mantissa = i64::from(bits & ((1 << MANTISSA) - 1));
    let (exponent, significand) = match (bits >> MANTISSA) & exponent_max {
        0 => (1, mantissa),
        exponent if exponent == exponent_max => return None,
        exponent => (exponent, mantissa | 1 << MANTISSA),
    };
    let bias = exponent_max / 2;
    let magnitude = match (exponent + FRACTION_BITS).checked_sub(bias + MANTISSA) {
        Some(left) if left + MANTISSA >= 63 => return None,
        Some(left) => significand << left,
        None => {
            let right = (bias + MANTISSA - exponent - FRACTION_BITS).min(62);
            (significand + (1 << (right - 1))) >> right
        }
    };
    Some(if bits >> (EXPONENT + MANTISSA) == 0 { magnitude } else { -magnitude })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn half_precision_is_exact_from_the_smallest_value_to_the_largest() {
        assert_eq!(from_f16(0x0001), Some(1 << 8));
        assert_eq!(from_f16(0x3c00), Some(1 << 32));
        assert_eq!(from_f16(0xfbff), Some(-65_504 << 32));
        assert_eq!(from_f16(0x8000), Some(0));
        assert_eq!([from_f16(0x7c00), from_f16(0xfe00)], [None, None]);
    }

    #[test]
    fn single_precision_rounds_halves_away_from_zero_and_refuses_what_does_not_fit() {
        assert_eq!(from_f32(0x3020_0000), Some(3), "2.5 units");
        assert_eq!(from_f32(0xb020_0000), Some(-3), "-2.5 units");
        assert_eq!(from_f32(0x301f_ffff), Some(2), "just under 2.5 units");
        assert_eq!(from_f32(0x0000_0001), Some(0), "the smallest subnormal");
        assert_eq!(from_f32(0x4eff_ffff), Some(0xff_ffff << 39), "just under 2^31");
        assert_eq!(from_f32(0x4f00_0000), None, "2^31");
        assert_eq!(from_f32(0x7fc0_0000), None, "not a number");
    }
}
