//! What a buyer needs of its books: a record of each order before it is signed, and a place for the evidence that
//! must outlast the buyer's process.

use futures::future::BoxFuture;
use tollgate_protocol::{
    AnswerId, Credits, LogTime, Logprob, PartyKey, Signed, SignedTokens, WantedLogprobs,
};
use tollgate_wire::market::OnUnsent;

/// Where a buyer records its orders. A signed order can be claimed whatever becomes of its buyer, so the record comes first.
pub trait OrderBook: Send + Sync {
    /// Durably records an order, unless it would pass a limit or is at odds with the orders of other tries.
    fn record(&self, intent: Intent) -> BoxFuture<'_, Result<Recorded, Unrecorded>>;

    /// The try has left the server of `intent` with no receipt, and perhaps because that `has_failed`.
    fn end_visit(&self, _intent: Intent, _has_failed: bool) {}

    /// Keeps the log-probabilities that came with a receipt for answer `id`. The judge has none to give a retry.
    fn keep_logprobs(
        &self,
        _id: AnswerId,
        _wanted: WantedLogprobs,
        _lists: &[Vec<Logprob>],
    ) -> BoxFuture<'static, ()> {
        Box::pin(std::future::ready(()))
    }

    /// Whether the book shows that answer `id` was ordered for a request with the same body as this one.
    fn is_for_this_request(&self, _id: AnswerId) -> BoxFuture<'_, bool> {
        Box::pin(std::future::ready(false))
    }

    /// Whether the store will be flushed in any case, between what is saved now and a client's first token.
    fn expects_flush(&self) -> bool {
        false
    }
}

/// An order that is about to be signed.
#[derive(Clone, Copy, Debug)]
pub struct Intent {
    /// The answer.
    pub id: AnswerId,
    /// The [tag](Attempt::tag) of the try that makes it.
    pub attempt: [u8; 16],
    /// Whom it is for.
    pub server: PartyKey,
    /// A hash of what it asks that `id` does not cover: an audit, and its stop strings.
    pub terms: [u8; 32],
    /// The most tokens that it buys.
    pub limit: u32,
    /// The most that it can cost.
    pub most: Credits,
    /// The present log time.
    pub made_at: LogTime,
    /// From then on it cannot be claimed.
    pub expires_at: LogTime,
}

/// An order may be signed.
pub struct Recorded {
    /// The most tokens that other tries may have streamed. No permit may end the answer before them.
    pub sent_elsewhere: u32,
    /// Takes the record back.
    pub on_unsent: OnUnsent,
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
    /// Another try is buying the answer. It is at this server, if this one may follow it there.
    #[error("another try of this request is under way; try again")]
    UnderWay(Option<PartyKey>),
    /// Another try may have streamed so many tokens, and the order would pay for fewer.
    #[error("another try of this request has had {0} tokens, and this one cannot pay for as many")]
    TooShort(u32),
    /// A different request has the same nonce, and its order stands or has been claimed.
    #[error(
        "another request under this Idempotency-Key may yet be paid for; try again, or send a new key"
    )]
    Contested,
}
