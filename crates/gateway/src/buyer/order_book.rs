//! What a buyer needs of its books: a record of each order before it is signed, and a place for the evidence that
//! must outlast the buyer's process.

use futures::future::BoxFuture;
use tollgate_protocol::{AnswerId, Credits, LogTime, PartyKey, Signed, SignedTokens};
use tollgate_wire::market::OnUnsent;

/// Where a buyer records its orders. A signed order can be claimed whatever becomes of its buyer, so the record comes first.
pub trait OrderBook: Send + Sync {
    /// Durably records that answer `id` may cost up to `most`, if it is claimed before `expires_at`.
    /// Gives a way to take that back.
    fn record(
        &self,
        id: AnswerId,
        most: Credits,
        expires_at: LogTime,
    ) -> BoxFuture<'_, Result<OnUnsent, Unrecorded>>;

    /// Whether the book shows that answer `id` was ordered for a request with the same body as this one.
    fn is_for_this_request(&self, _id: AnswerId) -> BoxFuture<'_, bool> {
        Box::pin(std::future::ready(false))
    }

    /// Whether the store will be flushed in any case, between what is saved now and a client's first token.
    fn expects_flush(&self) -> bool {
        false
    }
}

/// The outcome of a job that an [`OrderStore`] has already queued. Jobs take effect in the order of the calls.
pub type Stored<T> = BoxFuture<'static, Result<T, Unrecorded>>;

/// Where a buyer keeps the tokens that servers have signed, until their claim has been examined or none can come.
/// Any number of buyers may share one store, each through a handle of its own.
pub trait OrderStore: Send + Sync {
    /// A tag that no other attempt in the store has.
    fn new_tag(&self) -> [u8; 16];

    /// Durably adds `excerpts`, of which the first has the position `from` among those of its attempt.
    fn keep(&self, attempt: Attempt, from: usize, excerpts: &[Signed<SignedTokens>]) -> Stored<()>;

    /// The same, but they need be kept only once the store is next flushed.
    fn keep_unflushed(
        &self,
        attempt: Attempt,
        from: usize,
        excerpts: &[Signed<SignedTokens>],
    ) -> Stored<()> {
        self.keep(attempt, from, excerpts)
    }

    /// Removes the first `count` excerpts of an attempt.
    fn forget(&self, attempt: Attempt, count: usize);

    /// The attempts that other handles have kept excerpts for, each with the position after its last.
    fn attempts_of_others(&self) -> Stored<Vec<(Attempt, usize)>>;

    /// The excerpts of an attempt that can still be decoded. Their signatures have not been checked.
    fn excerpts(&self, attempt: Attempt) -> Stored<Vec<Signed<SignedTokens>>>;

    /// When the last unclaimed order for answer `id` expires, whichever buyer has recorded it.
    fn open_until(&self, id: AnswerId) -> Stored<Option<LogTime>>;
}

/// One buyer's try at one answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Attempt {
    /// Who pays for it.
    pub user: PartyKey,
    /// The answer.
    pub id: AnswerId,
    /// See [`OrderStore::new_tag`].
    pub tag: [u8; 16],
    /// When its latest order expires.
    pub expires_at: LogTime,
}

/// Why a request's API key cannot be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Denial {
    /// There is no such key.
    Unknown,
    /// It has gone from a file that does not parse, and may be back once that is whole.
    Suspended,
}

/// Why an order was not recorded, and so was not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unrecorded {
    /// The book cannot be read or written.
    #[error("the gateway cannot use its books; try again, or tell its operator")]
    Unavailable,
    /// Its request's API key has gone since that arrived.
    #[error("its API key may no longer buy")]
    Denied(Denial),
    /// The order could pass a spending limit.
    #[error("this API key's other requests may use the rest of its limit; try again")]
    OverLimit,
    /// The same, but it would fit if the key's other purchases cost nothing. So it is worth waiting for them.
    #[error("{}", Self::OverLimit)]
    LimitHeld,
    /// What was set aside for it is not sure, since the gateway has stood still or the balance has other takers.
    /// It must be funded anew.
    #[error("what was set aside for this request has lapsed; try again")]
    Lapsed,
    /// A different request has the same nonce, and may be paying for other choices beside it.
    #[error(
        "another request under this Idempotency-Key may yet be paid for; try again, or send a new key"
    )]
    Contested,
}
