//! What one order would cost its user at each length, and what it asks of its server.

use std::ops::Range;

use tollgate_protocol::{
    AccountView, AuditView, Credits, Economics, GameParams, Lengths, Manifest, Side, Tariff,
};
use tollgate_rules::Quote;

/// What the user pays for an answer's audit, unless that is refunded.
pub fn audit_price(audit: Option<AuditView>) -> Credits {
    audit.filter(|audit| audit.is_ordered).map_or(Credits::ZERO, |audit| audit.price)
}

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

    /// Whether the judge would take a claim of so much `output` from this `server`, if that had nothing else pending.
    pub fn is_backed(
        &self,
        output: u32,
        server: &AccountView,
        settings: &GameParams,
        terms: Economics,
    ) -> bool {
        let lengths = Lengths { output, ..self.lengths };
        let least_move = server.least_move.of_next(self.manifest);
        let collateral = Quote::with_least_move(
            settings,
            terms,
            self.manifest,
            lengths,
            server.speed,
            least_move,
        )
        .collateral_for(self.tariff.price(lengths), self.terms.is_some());
        collateral <= server.funds.stake + server.funds.locked
            && self.manifest.worst_move(Side::Server, lengths) <= settings.cap(server.speed)
    }

    /// The highest of `limits` that `credits` pay for.
    pub fn longest_within(&self, credits: Credits, limits: Range<u32>) -> Option<u32> {
        let limits = Vec::from_iter(limits);
        limits[..limits.partition_point(|&limit| self.of(limit) <= credits)].last().copied()
    }
}
