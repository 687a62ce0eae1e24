//! Which servers a purchase goes to.

use std::fmt;
use std::time::Duration;

use futures::future::BoxFuture;
use tollgate_protocol::{AccountView, AnswerId, Lengths, PartyKey, Tariff, Token};

/// How to order from one server.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// Its key.
    pub server: PartyKey,
    /// The URL in its offer.
    pub endpoint: String,
    /// What to pay it.
    pub tariff: Tariff,
}

/// The prompts that earlier tries of one request may have had.
pub trait OtherPrompts: Send + Sync {
    /// Whether `bought` is one. Its claim has this `age` in log time.
    fn include<'a>(&'a self, bought: &'a [Token], age: Duration) -> BoxFuture<'a, bool>;
}

impl fmt::Debug for dyn OtherPrompts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("OtherPrompts").finish_non_exhaustive()
    }
}

/// Chooses the servers of one purchase, one at a time, and hears how each did.
pub trait Route: Send + Sync {
    /// The server to order from after those that this round has `tried`. None ends the round.
    fn next(&self, tried: &[PartyKey]) -> Option<Listing>;

    /// The same if it may be `server`, at which another try has the purchase under way.
    fn follow(&self, _server: PartyKey) -> Option<Listing> {
        None
    }

    /// Gives `server` no more of this purchase. Says whether any other is left.
    fn shun(&mut self, server: PartyKey) -> bool;

    /// Takes the offer in a server's `account`, which has just been read. Says whether its orders will now follow that.
    fn relist(&self, _account: AccountView) -> bool {
        false
    }

    /// A server's first token has come, and it `took` this long from the order.
    fn began(&self, _took: Duration) {}

    /// What else the request's prompt may have been, on another day or in an earlier release.
    fn other_prompts(&self) -> Option<&dyn OtherPrompts> {
        None
    }

    /// Any tokens from now on are of the answer that an earlier try bought under `id`, for a task of these lengths.
    fn recall(&self, _id: AnswerId, _lengths: Lengths) {}

    /// The order to a server that [`next`](Self::next) gave is over, and it `took` this long.
    fn ended(&self, server: PartyKey, service: Service, took: Duration);
}

/// What one server made of one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// It delivered the answer and the receipt.
    Sold,
    /// It turned the order away before any token, as an honest server that is busy does.
    Declined,
    /// It was out of reach, fell silent, broke off, or said something untrue.
    Failed,
    /// The user, the judge or another server was the reason that it sold nothing.
    Excused,
}

/// These servers, in this order, however they do.
impl Route for Vec<Listing> {
    fn next(&self, tried: &[PartyKey]) -> Option<Listing> {
        self.get(tried.len()).cloned()
    }

    fn follow(&self, server: PartyKey) -> Option<Listing> {
        self.iter().find(|listing| listing.server == server).cloned()
    }

    fn shun(&mut self, server: PartyKey) -> bool {
        self.retain(|listing| listing.server != server);
        !self.is_empty()
    }

    fn ended(&self, _: PartyKey, _: Service, _: Duration) {}
}
