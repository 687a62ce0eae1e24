//! Keeping a schema's bounds from letting in numbers that the client has ruled out.
//!
//! A bound is read as the nearest float. If that is a whole number, an output can equal it, though it may lie outside
//! what was written. Any other float stands for its shortest spelling: clients write 0.1 as 0.10000000000000001.

use std::cmp::Ordering;

use serde_json::Value;
use tollgate_model_import::Json;

/// No output has more digits. Beyond this, to move a bound could only shut out a constant that equals it.
const LARGEST_OUTPUT: f64 = 1e20;
/// The keywords whose members are schemas, under names that a client chooses.
const NAMING: [&str; 6] =
    ["properties", "patternProperties", "dependentSchemas", "dependencies", "$defs", "definitions"];

pub fn is_long_integer(word: &str) -> bool {
    let digits = word.strip_prefix('-').unwrap_or(word);
    digits.starts_with(|first| ('1'..='9').contains(&first))
        && digits.bytes().all(|it| it.is_ascii_digit())
        && word.parse::<i64>().is_err()
        && word.parse::<u64>().is_err()
}

/// Whether `word` is a number that is read as a whole float which differs from it.
pub fn is_misread(word: &str) -> bool {
    let is_float = || {
        word.contains(['.', 'e', 'E'])
            && word.parse().is_ok_and(|it: f64| it.abs() <= LARGEST_OUTPUT)
    };
    (is_long_integer(word) || is_float()) && rounding(word).is_some_and(Ordering::is_ne)
}

/// Moves each bound in `value` that lies outside what was written to the next float, and says whether there was any.
/// `marked` is the same JSON, with each [misread](is_misread) number as a marked string.
///
/// An exclusive bound needs nothing, since no output equals its float.
pub fn round_inwards(value: &mut Value, marked: &Value) -> bool {
    round_members(value, marked, false)
}

fn round_members(value: &mut Value, marked: &Value, has_names: bool) -> bool {
    let mut has_moved = false;
    for (index, item) in value.as_array_mut().into_iter().flatten().enumerate() {
        has_moved |= round_inwards(item, &marked[index]);
    }
    for (key, member) in value.as_object_mut().into_iter().flatten() {
        has_moved |= match key.as_str() {
            _ if has_names => round_inwards(member, &marked[key]),
            "const" | "enum" => false,
            keyword => match moved(keyword, member, &marked[key]) {
                Some(float) => {
                    *member = float.into();
                    true
                }
                None => round_members(member, &marked[key], NAMING.contains(&keyword)),
            },
        };
    }
    has_moved
}

fn moved(keyword: &str, bound: &Value, marked: &Value) -> Option<f64> {
    let float = bound.as_f64()?;
    match (keyword, rounding(marked.as_str()?.strip_prefix(Json::INTEGER_MARK)?)?) {
        ("minimum", Ordering::Less) => Some(float.next_up()),
        ("maximum", Ordering::Greater) => Some(float.next_down()),
        _ => None,
    }
}

/// How the nearest float compares with the number that is `written`, if that float is whole.
fn rounding(written: &str) -> Option<Ordering> {
    let float = written.parse().ok().filter(|it: &f64| it.fract() == 0.0)?;
    let order = magnitude(&format!("{float:.0}")).cmp(&magnitude(written));
    Some(if written.starts_with('-') { order.reverse() } else { order })
}

/// The place of a number's first digit that is not 0, and its digits from there to the last such. None for zero.
fn magnitude(written: &str) -> Option<(i64, String)> {
    let unsigned = written.trim_start_matches('-');
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let zeros = digits.find(|digit| digit != '0')?;
    // With an exponent that is too long to read, a number has a finite float only if it is next to zero.
    let exponent = exponent.parse().unwrap_or(i64::MIN);
    let place = exponent.saturating_add(whole.len() as i64 - zeros as i64);
    Some((place, digits.trim_matches('0').to_owned()))
}
