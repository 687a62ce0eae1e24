//! How far one server's part in a round has got, and the sale within it.

use std::collections::VecDeque;
use std::time::Instant;

use tollgate_protocol::{AnswerId, Delivery, Economics, Order};

use super::Moment;
use super::received::Received;
use super::shortening::Shortening;
use crate::buyer::{Failure, Listing};

pub struct Visit {
    pub listing: Listing,
    pub began: Instant,
    /// See [`Event::Balance`].
    pub audit_terms: Option<Economics>,
    /// How many tokens the server has sent in the last sale that brought any.
    pub made: u32,
    /// Whether the server went on long after it was asked to stop.
    pub has_run_on: bool,
}

pub enum Step {
    /// No server can tell that a part of the balance is for other purchases, so the limit is fitted first.
    FittingLimit,
    AwaitingJudge,
    /// The order was made at this moment, and is not signed yet.
    Recording(Box<Order>, Moment),
    Selling(Box<Sale>, SaleStep),
    /// The server says that the nonce has bought this answer.
    CheckingSpent(AnswerId),
    /// The server says that the user is short of credits.
    CheckingBalance,
    /// The server says that it has another price.
    CheckingPrice(Failure),
    /// The server says that it can back no more than it has sent.
    CheckingStake(Failure),
    /// The server says that it could not back the order even if it were idle.
    CheckingSize(Failure),
}

pub struct Sale {
    /// The order that a permit must name: the one sent, or the one that began the sale which it has joined.
    pub order: Box<Order>,
    pub ordered_at: Moment,
    /// When the order was sent. None once a token has come.
    pub sent_at: Option<Instant>,
    pub received: Received,
    pub shortening: Shortening,
    /// The server's messages that have not been looked at.
    pub inbox: VecDeque<Delivery>,
    /// Where each excerpt ends that has come since the last save.
    pub new_ends: Vec<usize>,
}

pub enum SaleStep {
    /// Credits are being held for the tokens up to this length.
    Funding(u32),
    Listening,
    /// No token may reach the reader while a restart would lose the proof of it.
    Saving,
}
