//! What a server sends back for an order.

use std::time::Duration;

use crate::{
    CachedPrefix, CertifiedReceipt, Credits, Logprob, Order, Refusal, Signed, SignedTokens, Tariff,
};

/// A server shares its time among its buyers, so a run may take this many times its work at the floor
/// speed. An order must not expire sooner.
pub const CROWDING: u64 = 4;

/// One message of a sale: excerpts in order from the first token on, then any log-probabilities, and then
/// a receipt or a decline.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Comes first, if the order has joined a sale that was under way: the order that the sale began with.
    /// Its terms hold, so an [`EndPermit`](crate::EndPermit) must name it.
    Joined(Box<Signed<Order>>),
    /// The next tokens.
    Excerpt(Signed<SignedTokens>),
    /// For each of the next tokens, its own and then its rivals'.
    Logprobs(Vec<Vec<Logprob>>),
    /// Comes just before the receipt, if the claim has taken something off the price.
    Cached(CachedPrefix),
    /// The judge holds the claim.
    Receipt(CertifiedReceipt),
    /// The server says that it will not claim. Only the order's expiry makes sure of that.
    Declined(Decline),
}

/// Why a server does not serve an order.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Decline {
    /// The judge has refused the claim, or would.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The order names a server or a model that is not at this endpoint.
    #[error("that server does not sell that model here; read its offer again")]
    NotOffered,
    /// The order pays less than the server asks, or more. A higher price would lock more of the
    /// server's stake, and so let the buyer choose what the server risks.
    #[error("the tariff is not the server's; read its offer again")]
    WrongTariff {
        /// What it asks.
        tariff: Tariff,
    },
    /// The order could expire before the claim is in.
    #[error("the order expires too soon; give it at least {needed_ms} ms")]
    Expiring {
        /// The least log time that must be left.
        needed_ms: u64,
    },
    /// The user could not pay for the longest answer that the order allows.
    #[error("the answer may cost {needed} credits and the balance is {available}")]
    Unfunded {
        /// The price at the length limit.
        needed: Credits,
        /// The user's balance.
        available: Credits,
    },
    /// The server has as much at risk on this user as it will.
    #[error("too many of this user's orders are unpaid; try again in {retry_after_ms} ms")]
    Capped {
        /// When to send it again.
        retry_after_ms: u32,
    },
    /// The server cannot take the order now.
    #[error("the server {cause}; try again in {retry_after_ms} ms")]
    Busy {
        /// What it says is in the way.
        cause: BusyCause,
        /// When to send it again.
        retry_after_ms: u32,
    },
    /// The server could not take the order even with nothing else under way or pending.
    #[error("the server {0}; shorten the prompt or the length limit")]
    TooLarge(Lack),
}

/// What a server has too little of for an order, however long that waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Lack {
    /// The collateral is more than all its stake, free or locked.
    #[error("has too little stake to back so long an answer")]
    Stake,
    /// It could not replay the answer within the judge's horizon.
    #[error("is too slow to defend so long an answer")]
    Speed,
}

/// Why a server is busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BusyCause {
    /// Anything else, such as a flood of orders or a start that is not over.
    #[error("is busy")]
    Other,
    /// The order would fit if the server had no other sales under way. So it is worth waiting for.
    #[error("is full with other orders")]
    Sales,
    /// It owes moves in a dispute, which come first.
    #[error("is defending disputed answers")]
    Defence,
    /// Its free stake does not cover the collateral at the order's length limit.
    #[error("has too little free stake for an answer of this length limit")]
    Stake,
    /// At its speed, the judge's cap has no room for an answer at the order's length limit.
    #[error("could not defend another pending answer of this length limit")]
    Speed,
    /// The judge is slow to answer it.
    #[error("has no timely word from the judge")]
    Judge,
}

impl Decline {
    /// The server is busy for this `cause`.
    pub const fn busy(cause: BusyCause, retry_after_ms: u32) -> Self {
        Self::Busy { cause, retry_after_ms }
    }

    /// An audit is ordered, and the model has no seat. That is no fault of the server's or of its claim's.
    pub fn no_auditor() -> Self {
        Refusal::malformed("this model has no auditor; order it without an audit").into()
    }

    /// When the same order may succeed at the same server, if it ever may.
    pub fn retry_after(&self) -> Option<Duration> {
        match *self {
            Self::Capped { retry_after_ms } | Self::Busy { retry_after_ms, .. } => {
                Some(Duration::from_millis(retry_after_ms.into()))
            }
            Self::Refused(_)
            | Self::NotOffered
            | Self::WrongTariff { .. }
            | Self::Expiring { .. }
            | Self::Unfunded { .. }
            | Self::TooLarge(_) => None,
        }
    }
}
