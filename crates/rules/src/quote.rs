//! What claims and challenges put at risk.
//!
//! ```text
//! fee        = price of one replay + price of the server's time for its worst move
//! reserve    = fee * most rounds
//! bond       = base + reserve
//! collateral = multiple * price + enough to leave two reserves after the burn
//! ```
//!
//! The replay follows from the model and the lengths, and pays for the work that a demand causes. The
//! time follows from the server's declared speed, and pays for the delay that a demand buys.

use tollgate_protocol::{Course, Credits, Lengths, Manifest, Settings, Side, Speed, Terms};

use crate::effort::Effort;
use crate::tariff::replay_price;

/// The amounts at stake on one answer. Parties can work them out before they act.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quote {
    /// Burned by a challenge, and by each pick that demands a new dissection.
    pub fee: Credits,
    /// The most that one game can burn. A challenge sets it aside, so that nobody forfeits for lack
    /// of funds in mid-game.
    pub reserve: Credits,
    /// What a challenger loses if it is wrong. One that was past its cap loses its reserve too.
    pub bond: Credits,
    terms: Terms,
}

impl Quote {
    /// The amounts for an answer of these lengths, which the manifest must admit, from a server that
    /// has declared `speed`. That can only rise while the answer is pending, so they can only fall.
    pub fn new(
        settings: &Settings,
        terms: Terms,
        manifest: &Manifest,
        lengths: Lengths,
        speed: Speed,
    ) -> Self {
        let rounds = Course::new(&manifest.graph, settings.arity).round_bound(lengths).into();
        let Effort { computing, delivery } =
            Effort::worst(settings, manifest, lengths, Side::Server);
        let replay = manifest.worst_move(Side::Challenger, lengths);
        let time_ms = speed.time_for(computing).ms().saturating_add(delivery.ms());
        let fee = replay_price(terms, replay) + terms.fee_per_work_ms.times(time_ms);
        let reserve = fee.times(rounds);
        Self { fee, reserve, bond: terms.bond + reserve, terms }
    }

    /// What a server loses if an answer at `price` is overturned. Even for a free answer, what is
    /// left after the burn is twice what a winning game can have paid in fees.
    pub fn collateral(&self, price: Credits) -> Credits {
        let cover = 200u64.div_ceil(100 - u64::from(self.terms.burn_percent));
        price.times(self.terms.collateral_multiple.into()) + self.reserve.times(cover)
    }
}
