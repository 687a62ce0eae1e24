//! What claims and challenges put at risk.

use tollgate_protocol::{Course, Credits, Lengths, Manifest, Root, Settings, Side, Terms};

use crate::effort::FRAMING_BYTES;

/// The amounts at stake on one answer. Parties can work them out before they act.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quote {
    /// Burned by a challenge, and by each pick that demands a new dissection. It is in proportion
    /// to the time that the demand adds to the server's deadlines, so delay is never free.
    pub fee: Credits,
    /// The most that one game can burn. A challenge sets it aside, so that nobody forfeits for lack
    /// of funds in mid-game.
    pub reserve: Credits,
    /// What a challenger loses if it is wrong.
    pub bond: Credits,
    terms: Terms,
}

impl Quote {
    /// The amounts for an answer of these lengths, which the manifest must admit.
    pub fn new(settings: &Settings, terms: Terms, manifest: &Manifest, lengths: Lengths) -> Self {
        let course = Course::new(&manifest.graph, settings.arity);
        let computing = manifest.floor.work(Side::Server, lengths, course.most_steps(lengths));
        let widest_bytes = FRAMING_BYTES + usize::from(settings.arity - 1) * size_of::<Root>();
        let work_ms = computing.ms().saturating_add(settings.delivery(widest_bytes).ms());
        let fee = terms.fee_per_work_ms.times(work_ms);
        let reserve = fee.times(course.round_bound(lengths).into());
        Self { fee, reserve, bond: terms.bond + reserve, terms }
    }

    /// What a server loses if an answer at `price` is overturned. Even for a free answer, what is
    /// left after the burn is twice what a winning game can have paid in fees.
    pub fn collateral(&self, price: Credits) -> Credits {
        let cover = 200u64.div_ceil(100 - u64::from(self.terms.burn_percent));
        price.times(self.terms.collateral_multiple.into()) + self.reserve.times(cover)
    }
}
