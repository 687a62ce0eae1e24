//! From moments to the report's times. Whatever never finished takes for ever.

use std::fmt;

use serde::{Serialize, Serializer};

use crate::clock::Moment;

/// From when something was due until it was done, if it ever was.
#[derive(Clone, Copy, Debug)]
pub struct Wait {
    pub from: Moment,
    pub until: Option<Moment>,
}

impl Wait {
    pub fn seconds(self) -> f64 {
        self.until.map_or(f64::INFINITY, |until| until.since(self.from).as_secs_f64())
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.until.is_none_or(|it| it >= other.from) && other.until.is_none_or(|it| it >= self.from)
    }
}

/// A time that may be infinite.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Figure(pub f64);

impl Serialize for Figure {
    /// JSON has no infinity, and a `null` would read as "there were none". The largest number that
    /// there is fails any limit that a script holds it to.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(((self.0 * 1e3).round() / 1e3).min(f64::MAX))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub count: usize,
    pub p50: Option<Figure>,
    pub p90: Option<Figure>,
    pub p99: Option<Figure>,
    pub max: Option<Figure>,
}

impl Spread {
    /// By nearest rank, so that each percentile is a time that something really took.
    pub fn of(times: impl Iterator<Item = f64>) -> Self {
        let mut times: Vec<_> = times.collect();
        times.sort_by(f64::total_cmp);
        let at = |percent: usize| {
            let rank = (times.len() * percent).div_ceil(100);
            Some(Figure(times[rank.checked_sub(1)?]))
        };
        Self { count: times.len(), p50: at(50), p90: at(90), p99: at(99), max: at(100) }
    }
}

impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Some(p50), Some(p99), Some(max)) = (self.p50, self.p99, self.max) else {
            return f.write_str("none");
        };
        write!(f, "p50 {:.2}, p99 {:.2}, max {:.2} (of {})", p50.0, p99.0, max.0, self.count)
    }
}

/// The longest span in which claims were waiting and none was acknowledged.
pub fn longest_outage_s(claims: &[Wait]) -> f64 {
    let mut claims = claims.to_vec();
    claims.sort_by_key(|claim| claim.until.unwrap_or(Moment(u64::MAX)));
    let (mut longest, mut first_waiting) = (0f64, Moment(u64::MAX));
    for (place, claim) in claims.iter().enumerate().rev() {
        first_waiting = first_waiting.min(claim.from);
        let last_receipt = place.checked_sub(1).and_then(|earlier| claims[earlier].until);
        let from = last_receipt.map_or(first_waiting, |at| at.max(first_waiting));
        longest = longest.max(Wait { from, until: claim.until }.seconds());
    }
    longest
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wait(from_s: u64, until_s: u64) -> Wait {
        Wait { from: Moment(from_s * 1_000_000), until: Some(Moment(until_s * 1_000_000)) }
    }

    #[test]
    fn an_outage_ends_with_any_receipt_and_needs_a_claim_waiting() {
        assert_eq!(longest_outage_s(&[wait(0, 1), wait(50, 60), wait(53, 54)]), 6.0);
        assert_eq!(longest_outage_s(&[wait(1, 9), wait(4, 8)]), 7.0);
    }

    #[test]
    fn what_never_finished_is_infinite_in_the_figures_and_huge_in_json() {
        let never = Wait { from: Moment(0), until: None };
        assert_eq!(longest_outage_s(&[wait(0, 1), never]), f64::INFINITY);
        let spread = Spread::of([wait(0, 1); 99].into_iter().chain([never]).map(Wait::seconds));
        let expected = serde_json::json!({ "count": 100, "p50": 1.0, "p90": 1.0, "p99": 1.0, "max": f64::MAX });
        assert_eq!(serde_json::to_value(spread).unwrap(), expected);
    }
}
