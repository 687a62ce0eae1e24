//! What must know of an order before it is signed.

use futures::future::BoxFuture;
use tollgate_protocol::{AnswerId, Credits, LogTime};
use tollgate_wire::market::OnUnsent;

use crate::api_keys::Denial;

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
}

/// Why an order was not recorded, and so was not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unrecorded {
    /// The book cannot be read or written.
    #[error("the gateway cannot use its log of purchases; try again, or tell its operator")]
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
    /// A different request has the same nonce, and may be paying for other choices beside it.
    #[error(
        "another request under this Idempotency-Key may yet be paid for; try again, or send a new key"
    )]
    Contested,
}
