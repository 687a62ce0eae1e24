//! `multipleOf`, reckoned in decimals. In floats, 0.3 is no multiple of 0.1.

use serde_json::Number;

use super::number::{Range, float};

/// The most values that are listed one by one.
pub const MAX_MULTIPLES: i128 = 1000;

/// A number's size, as `digits` times ten to the `power`. The digits end in no zero.
#[derive(Clone, Copy)]
pub struct Decimal {
    digits: i128,
    power: i32,
}

impl Decimal {
    pub const ONE: Self = Self { digits: 1, power: 0 };

    pub fn of(number: &Number) -> Self {
        let text = match number.as_i128() {
            Some(whole) => format!("{:e}", whole.abs()),
            None => format!("{:e}", float(number).abs()),
        };
        let (digits, exponent) = text.split_once('e').expect("it was written with an exponent");
        let digits = digits.replace('.', "");
        let exponent: i32 = exponent.parse().expect("a float's exponent has three digits");
        let power = exponent + 1 - digits.len() as i32;
        Self { digits: digits.parse().expect("a number has at most 20 digits"), power }
    }

    pub fn divides(self, other: Self) -> bool {
        if self.digits == 0 || other.digits != 0 && other.power < self.power {
            return false;
        }
        let remainder = other.digits % self.digits;
        (self.power..other.power).fold(remainder, |rest, _| rest * 10 % self.digits) == 0
    }

    /// It times ten to the power of `places`, if that is whole and not too large.
    fn scaled(self, places: u32) -> Option<i128> {
        self.digits.checked_mul(10_i128.checked_pow(places.checked_add_signed(self.power)?)?)
    }
}

/// Each spelling of the numbers in `range` that all `steps` divide, unless those are too many or have
/// more than `most_places` decimals.
pub fn spellings(range: &Range, steps: &[Decimal], most_places: u32) -> Option<Vec<String>> {
    let places = steps.iter().map(|step| step.power.min(0).unsigned_abs()).max()?.min(most_places);
    let unit =
        steps.iter().try_fold(1, |unit, step| common_multiple(unit, step.scaled(places)?))?;
    let (low, high) = range.scaled(places).into_inner();
    if (high - low) / unit > MAX_MULTIPLES {
        return None;
    }
    let multiples = -(-low).div_euclid(unit)..=high.div_euclid(unit);
    Some(multiples.flat_map(|count| spell(count * unit, places)).collect())
}

fn common_multiple(a: i128, b: i128) -> Option<i128> {
    let (mut divisor, mut rest) = (a, b);
    while rest != 0 {
        (divisor, rest) = (rest, divisor % rest);
    }
    (a / divisor).checked_mul(b).filter(|&multiple| multiple > 0)
}

/// Zeros at the end of the fraction are optional.
fn spell(scaled: i128, places: u32) -> impl Iterator<Item = String> {
    let sign = if scaled < 0 { "-" } else { "" };
    let digits = format!("{:01$}", scaled.abs(), places as usize + 1);
    let point = digits.len() - places as usize;
    (point.max(digits.trim_end_matches('0').len())..=digits.len()).map(move |end| {
        let text = format!("{sign}{}.{}", &digits[..point], &digits[point..end]);
        text.trim_end_matches('.').to_owned()
    })
}
