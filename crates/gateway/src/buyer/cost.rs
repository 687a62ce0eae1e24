//! What one order would cost its user at each length.

use std::ops::Range;

use tollgate_protocol::{Credits, Economics, Lengths, Manifest, Tariff};

/// The price of one task at one server, with its audit's.
pub(super) struct Cost<'a> {
    pub manifest: &'a Manifest,
    /// Its output does not count.
    pub lengths: Lengths,
    pub tariff: Tariff,
    /// Only if an audit is ordered.
    pub terms: Option<Economics>,
}

impl Cost<'_> {
    pub fn of(&self, output: u32) -> Credits {
        let lengths = Lengths { output, ..self.lengths };
        let audit = self.terms.map(|it| tollgate_rules::audit_price(it, self.manifest, lengths));
        self.tariff.price(lengths) + audit.unwrap_or_default()
    }

    /// The highest of `limits` that `credits` pay for.
    pub fn longest_within(&self, credits: Credits, limits: Range<u32>) -> Option<u32> {
        let limits = Vec::from_iter(limits);
        limits[..limits.partition_point(|&limit| self.of(limit) <= credits)].last().copied()
    }
}
