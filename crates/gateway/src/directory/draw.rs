//! Drawing the server for a purchase's next order.
//!
//! Keys are cheap and stake is not, so a server's weight is its stake, and splitting that among many
//! keys gains nothing. Doubts about a server do not scale its weight, since enough stake would outweigh
//! them. They put it behind the others for that part of all purchases.

use tokio::time::Instant;
use tollgate_protocol::{Lengths, RecentSales, Tariff};

use super::Entry;
use super::reputation::Reputation;

/// How many times a server's weight halves between a free answer and one at the price limit. A bounded
/// factor keeps a server that asks nothing from taking every purchase.
const PRICE_HALVINGS: f64 = 8.0;
/// How many orders in flight halve a server's weight.
const BATCH: f64 = 8.0;
/// With so many orders in flight, a quarter of a gateway's places, a server comes behind those that are ready.
/// One that is slow on purpose would otherwise come to hold them all, if it had enough stake.
const CROWD: u32 = 256;
/// No doubt takes a server's whole share. It could then never make the sales that dispel the doubt.
const MOST_DOUBT: f64 = 31.0 / 32.0;

/// A draw is among the servers of the best standing that the purchase has not tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Ready,
    /// It is not proven, has just declined or has a crowd of orders, and this order is not one to try it with.
    Waiting,
    /// It is passed over for its open challenges.
    Challenged,
    /// It has sold before, and has lately wasted a purchase's time.
    Resting,
    /// It is being probed, and missed none so far. From here on, a standing is used only if no server
    /// has a better one: it is better to wait for a busy server than for a dead one.
    Unknown,
    /// It has sold before, and does not answer now.
    Away,
    /// It has never sold, and does not answer or has wasted a purchase's time.
    Useless,
}

/// What decides a draw, beside the servers themselves.
pub struct Draw {
    pub lengths: Lengths,
    pub ceiling: Tariff,
    /// From 0 to 1. A server is passed over if the doubt about it is greater. All servers are held
    /// against the same number, or one of an attacker's many keys would nearly always get through.
    pub tolerance: f64,
    /// The part of the latest orders to unproven servers that led to no sale.
    pub newcomer_doubt: f64,
    /// Whether this order may go to a server that is not proven, or has just declined.
    pub may_take_chance: bool,
    pub now: Instant,
}

impl Draw {
    pub fn standing(&self, Entry { reputation, recent, .. }: &Entry) -> Standing {
        let RecentSales { sold, challenged } = *recent;
        let is_resting = reputation.is_resting(self.now);
        let is_its_turn = self.would_try(reputation) && reputation.in_flight < CROWD;
        match (reputation.answers(), reputation.has_sold) {
            (false, _) if reputation.misses == 0 && !is_resting => Standing::Unknown,
            (false, true) => Standing::Away,
            (false, false) => Standing::Useless,
            (true, true) if is_resting => Standing::Resting,
            (true, false) if is_resting => Standing::Useless,
            _ if self.passes_over(f64::from(challenged) / f64::from(sold.max(1))) => {
                Standing::Challenged
            }
            _ if is_its_turn => Standing::Ready,
            _ => Standing::Waiting,
        }
    }

    /// Only one order of a round takes a chance, so no number of keys can use up its choices.
    /// A newcomer holds up one purchase at a time.
    pub fn would_try(&self, reputation: &Reputation) -> bool {
        if reputation.is_proven {
            self.may_take_chance || !reputation.has_declined
        } else {
            self.may_take_chance
                && reputation.in_flight == 0
                && !self.passes_over(self.newcomer_doubt)
        }
    }

    fn passes_over(&self, doubt: f64) -> bool {
        doubt.min(MOST_DOUBT) > self.tolerance
    }

    pub fn weight(&self, entry: &Entry) -> f64 {
        self.weight_when_idle(entry) / (1.0 + f64::from(entry.reputation.in_flight) / BATCH)
    }

    pub fn weight_when_idle(&self, entry: &Entry) -> f64 {
        let price = entry.listing.tariff.price(self.lengths).0 as f64;
        let dearness = price / self.ceiling.price(self.lengths).0.max(1) as f64;
        (entry.staked.0 as f64 + 1.0) * (-PRICE_HALVINGS * dearness).exp2()
    }
}
