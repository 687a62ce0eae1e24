//! JSON's numbers, within a range and with a bounded count of digits.
//!
//! A model that is asked for pi goes on writing digits for as long as it may, so every run of digits ends.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use serde_json::Number;

use crate::error::Error;
use crate::nfa::{Grammar, Nfa, State, by_leading_digit};

/// The most digits before the point. Every integer of 64 bits fits.
const WHOLE_DIGITS: u32 = 20;
/// Every integer below this is exactly a float.
const EXACT_FLOATS: f64 = (1_u64 << 53) as f64;

/// One end of a range.
#[derive(Clone, Copy)]
pub struct Bound<'a> {
    pub value: &'a Number,
    pub is_exclusive: bool,
}

/// What a schema asks of a number.
#[derive(Default)]
pub struct Range<'a> {
    pub lower: Vec<Bound<'a>>,
    pub upper: Vec<Bound<'a>>,
}

impl Range<'_> {
    pub fn contains(&self, number: &Number) -> bool {
        let is_past = |bound: &Bound, side| match compare(number, bound.value) {
            std::cmp::Ordering::Equal => !bound.is_exclusive,
            order => order == side,
        };
        self.lower.iter().all(|bound| is_past(bound, std::cmp::Ordering::Greater))
            && self.upper.iter().all(|bound| is_past(bound, std::cmp::Ordering::Less))
    }

    /// The numbers of the range that have at most `places` decimals, each times ten to that power.
    pub fn scaled(&self, places: u32) -> RangeInclusive<i128> {
        let largest = 10_i128.pow(WHOLE_DIGITS + places) - 1;
        let low = self.lower.iter().map(|bound| bound.least(1, places)).fold(-largest, i128::max);
        let high = self.upper.iter().map(|bound| -bound.least(-1, places)).fold(largest, i128::min);
        low..=high
    }

    /// The numbers of the range with at most `places` decimals. With none, they are written as integers.
    pub fn write(
        &self,
        nfa: &mut Nfa,
        places: u32,
        has_exponent: bool,
        next: State,
    ) -> Result<State, Error> {
        nfa.is_revised |= self.lower.iter().chain(&self.upper).any(|it| it.may_be_rounded());
        let (low, high) = self.scaled(places).into_inner();
        let sides = [
            ("", 1.0, low.max(0)..=high, &self.lower, &self.upper),
            (
                "-",
                -1.0,
                (-high).max((places == 0 && nfa.grammar == Grammar::Current).into())..=-low,
                &self.upper,
                &self.lower,
            ),
        ];
        let mut options = Vec::new();
        for (mark, sign, magnitudes, inner, outer) in sides {
            if magnitudes.is_empty() || sign < 0.0 && low >= 0 {
                continue;
            }
            // An exponent can move a number anywhere on its side of zero.
            let is_open = outer.is_empty() && inner.iter().all(|it| sign * float(it.value) <= 0.0);
            let next = if has_exponent && is_open { exponent(nfa, next)? } else { next };
            let mut digits = Digits { nfa, places, next, known: HashMap::new() };
            let (low, high) = magnitudes.into_inner();
            let start = digits.magnitude(low.unsigned_abs()..=high.unsigned_abs())?;
            options.push(nfa.text(mark, start)?);
        }
        nfa.either(options)
    }
}

impl Bound<'_> {
    /// Whether it may stand for an integer that is no float. The gateway rounds those inwards, and earlier releases
    /// rounded them to the nearest float.
    fn may_be_rounded(self) -> bool {
        let sizes = EXACT_FLOATS..=10_f64.powi(WHOLE_DIGITS as i32);
        self.value.is_f64() && sizes.contains(&float(self.value).abs())
    }

    /// The least scaled number that passes this bound times `sign`, as a lower bound. It also passes once
    /// a validator has read it as a float.
    fn least(self, sign: i8, places: u32) -> i128 {
        let scale = 10_i128.pow(places);
        let value = f64::from(sign) * float(self.value);
        let is_inexact = !self.value.is_f64() && value.abs() >= EXACT_FLOATS;
        if let (Some(whole), 0) = (self.value.as_i128(), places) {
            return i128::from(sign) * whole + i128::from(self.is_exclusive);
        }
        let value = if self.is_exclusive || is_inexact { value.next_up() } else { value };
        let limit = 10_f64.powi(WHOLE_DIGITS as i32);
        let size = value.abs().min(limit);
        // The shortest spelling of a large float is not its exact value.
        let text = if size >= EXACT_FLOATS { format!("{size:.0}") } else { size.to_string() };
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let (kept, cut) = fraction.split_at(fraction.len().min(places as usize));
        let read = |digits: &str| digits.parse::<i128>().unwrap_or(0);
        let scaled = read(whole) * scale + read(kept) * 10_i128.pow(places - kept.len() as u32);
        if value < 0.0 { -scaled } else { scaled + i128::from(!cut.is_empty()) }
    }
}

pub fn float(number: &Number) -> f64 {
    number.as_f64().unwrap_or_default()
}

pub fn compare(a: &Number, b: &Number) -> std::cmp::Ordering {
    match (a.as_i128(), b.as_i128()) {
        (Some(a), Some(b)) => a.cmp(&b),
        // Adding zero makes the two zeros equal.
        _ => (float(a) + 0.0).total_cmp(&(float(b) + 0.0)),
    }
}

/// An optional exponent of up to 199, with which no number overflows a float or rounds to zero.
fn exponent(nfa: &mut Nfa, next: State) -> Result<State, Error> {
    let one = nfa.byte(b'0'..=b'9', next)?;
    let two = nfa.byte(b'0'..=b'9', one)?;
    let three = nfa.byte(b'0'..=b'1', two)?;
    let digits = nfa.either([one, two, three])?;
    let signed = nfa.one_of(b"+-", digits)?;
    let power = nfa.either([signed, digits])?;
    let exponent = nfa.one_of(b"eE", power)?;
    nfa.either([exponent, next])
}

/// Writes the digits of scaled numbers that have no sign.
struct Digits<'n> {
    nfa: &'n mut Nfa,
    places: u32,
    next: State,
    known: HashMap<(u32, RangeInclusive<u128>), State>,
}

impl Digits<'_> {
    fn magnitude(&mut self, range: RangeInclusive<u128>) -> Result<State, Error> {
        let mut options = Vec::new();
        for count in self.places + 1..=self.places + WHOLE_DIGITS {
            let smallest = if count == self.places + 1 { 0 } else { 10_u128.pow(count - 1) };
            let part = smallest.max(*range.start())..=(10_u128.pow(count) - 1).min(*range.end());
            if !part.is_empty() {
                options.push(self.rest(count, part)?);
            }
        }
        self.nfa.either(options)
    }

    /// The last `count` digits, whose value must be in `range`. Zeros at the end of a fraction are optional.
    fn rest(&mut self, count: u32, range: RangeInclusive<u128>) -> Result<State, Error> {
        if count == 0 {
            return Ok(self.next);
        }
        if let Some(&state) = self.known.get(&(count, range.clone())) {
            return Ok(state);
        }
        let mut options = Vec::new();
        for [digits, rest] in by_leading_digit(range.clone(), 10_u128.pow(count - 1)) {
            let after = self.rest(count - 1, rest)?;
            let bytes = b'0' + *digits.start() as u8..=b'0' + *digits.end() as u8;
            options.push(self.nfa.byte(bytes, after)?);
        }
        let mut state = self.nfa.either(options)?;
        if count == self.places {
            state = self.nfa.text(".", state)?;
        }
        if count <= self.places && *range.start() == 0 {
            state = self.nfa.either([state, self.next])?;
        }
        self.known.insert((count, range), state);
        Ok(state)
    }
}
