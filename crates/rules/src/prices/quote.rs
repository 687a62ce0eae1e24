//! What claims and challenges put at risk.
//!
//! ```text
//! fee        = price of one replay + price of the server's time for its worst move
//! reserve    = fee * most moves of a defender
//! bond       = base + reserve
//! collateral = multiple * price + enough to leave two reserves after the burn,
//!              or enough to burn bond + reserve if that is more, + an audit
//! volunteer  = bond + reserve, at its own speed
//! seat bond  = base + multiple * price of the longest replay
//! ```
//!
//! The replay follows from the model and the lengths, and pays for the work that a demand causes. The
//! time follows from the server's declared speed, and pays for the delay that a demand buys.

use tollgate_protocol::{
    Bisection, Credits, Economics, GameParams, Lengths, Manifest, Side, Speed, Work,
};

use crate::clock::effort::Effort;
use crate::prices::tariff::replay_price;

/// How many horizons of work a watcher may volunteer for.
///
/// It must have room for all the answers of a lost server with the same cores. The server declares by its
/// batches on all of them, and the watcher by its slowest work on half, which gives about a fifth as much.
/// The watcher's load also counts each answer as decoded, which is up to four times the work.
///
/// Its deadlines still allow for all that it owes, at its own speed. So this is also how many horizons a
/// false one can take over a move. Its bonds are priced by that time.
pub(crate) const VOLUNTEER_HORIZONS: u64 = 32;

/// The amounts at stake on one answer. Parties can work them out before they act.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quote {
    /// Burned by a challenge, and by each move of its challenger that demands a new reply.
    pub fee: Credits,
    /// The most that one game can burn. A challenge sets it aside, so that nobody forfeits for lack
    /// of funds in mid-game.
    pub reserve: Credits,
    /// What a challenger loses if it is wrong. One that was past its cap loses its reserve too.
    pub bond: Credits,
    replay: Credits,
    terms: Economics,
}

impl Quote {
    /// The amounts for an answer of these lengths, which the manifest must admit, from a server that
    /// has declared `speed`. That can only rise while the answer is pending, so they can only fall.
    pub fn new(
        settings: &GameParams,
        terms: Economics,
        manifest: &Manifest,
        lengths: Lengths,
        speed: Speed,
    ) -> Self {
        Self::with_least_move(settings, terms, manifest, lengths, speed, Work(0))
    }

    /// The same, if the server's further moves on that answer are given [at least](tollgate_protocol::LeastMove)
    /// `least_move`.
    pub fn with_least_move(
        settings: &GameParams,
        terms: Economics,
        manifest: &Manifest,
        lengths: Lengths,
        speed: Speed,
        least_move: Work,
    ) -> Self {
        let bisection = Bisection::new(&manifest.graph, settings.arity);
        let moves = bisection.defender_move_bound(lengths).into();
        // A move is priced at the usual width, though a wider one takes up to 3 ms more to deliver. Otherwise an answer
        // could cost more than the longer one that its server has reserved for.
        let Effort { computing, delivery } =
            Effort::worst(settings, manifest, (lengths, bisection.widest()), Side::Server);
        let replay = audit_price(terms, manifest, lengths);
        let time_ms = speed.time_for(computing).max(least_move).ms().saturating_add(delivery.ms());
        let fee = replay + terms.fee_per_work_ms.times(time_ms);
        let reserve = fee.times(moves);
        Self { fee, reserve, bond: terms.bond + reserve, replay, terms }
    }

    /// What a volunteer of this speed loses if it is wrong. It pays no fees, since its opponents choose how
    /// many moves it makes. At the usual burn, a false one burns a reserve for the game that it adds.
    pub fn volunteer_bond(&self) -> Credits {
        self.bond + self.reserve
    }

    /// What a server loses if an answer at `price` is overturned. Even for a free answer, what is
    /// left after the burn is twice what a winning game can have paid in fees.
    ///
    /// The burn, which no accomplice can win back, is at least what a challenge locks. So lies that
    /// are dragged out to tie up a watcher's stake cost their server all of that stake.
    pub fn collateral(&self, price: Credits) -> Credits {
        let cover = 200u64.div_ceil(100 - u64::from(self.terms.burn_percent));
        let for_audit = if self.terms.audit_share_ppm > 0 { self.replay } else { Credits::ZERO };
        let usual = price.times(self.terms.collateral_multiple.into()) + self.reserve.times(cover);
        let locked = u128::from((self.bond + self.reserve).0);
        let least = (100 * locked).div_ceil(self.terms.burn_percent.into());
        usual.max(Credits(least.try_into().unwrap_or(u64::MAX))) + for_audit
    }

    /// The same for an answer whose user may have ordered an audit. The server pays for the pass of one
    /// that falls, as it does for that of a drawn audit.
    pub fn collateral_for(&self, price: Credits, is_audit_ordered: bool) -> Credits {
        let is_extra = is_audit_ordered && self.terms.audit_share_ppm == 0;
        self.collateral(price) + if is_extra { self.replay } else { Credits::ZERO }
    }
}

/// The price of one replay of an answer of these lengths. A pass earns it: from the user if the audit was
/// ordered, and out of the server's collateral if it was drawn.
pub fn audit_price(terms: Economics, manifest: &Manifest, lengths: Lengths) -> Credits {
    replay_price(terms, manifest.worst_move(Side::Challenger, lengths))
}

/// What a seat for this model locks, and loses with a game or a missed audit.
pub fn seat_bond(terms: Economics, manifest: &Manifest) -> Credits {
    let longest = Lengths::plain(1, manifest.context - 1);
    terms.bond + audit_price(terms, manifest, longest).times(terms.seat_bond_replays.into())
}
