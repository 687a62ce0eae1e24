//! Retries of purchases that an earlier release began.
//!
//! Its nonces and fingerprints covered the user, and not the API key. A retry takes such a purchase
//! over, unless the log of purchases gives it to another key.

use tollgate_protocol::Identity;

use super::table::{Nonce, PurchaseKey};
use super::ticket::secret_hash;
use super::{Arrival, fingerprint};
use crate::openai::error::ApiError;

/// What is known of the purchases of one request's user.
pub trait Records {
    /// The name of the API key that has made the purchase, if the log knows.
    async fn owner(&self, nonce: Nonce) -> Result<Option<String>, ApiError>;

    /// The same, but an order counts for nothing if the purchase was spent on another answer.
    async fn rightful_owner(&self, nonce: Nonce) -> Result<Option<String>, ApiError> {
        self.owner(nonce).await
    }

    /// Whether the judge has a claim for it.
    async fn is_claimed(&self, nonce: Nonce) -> Result<bool, ApiError>;
}

/// The nonce that an earlier release gave to this `Idempotency-Key`.
pub fn earlier_keyed_nonce(user: &Identity, idempotency_key: &[u8]) -> Nonce {
    secret_hash(user, "nonce", idempotency_key)
}

impl Arrival<'_> {
    /// For a request with an `Idempotency-Key`. It must come before [`take`](Self::take).
    pub async fn inherit_keyed(&mut self, records: &impl Records) -> Result<(), ApiError> {
        let Some((key, own)) = self.key.zip(self.keyed_nonce) else { return Ok(()) };
        if records.owner(own).await?.is_some() {
            return Ok(());
        }
        let earlier = earlier_keyed_nonce(self.user, key);
        let may_take = match records.rightful_owner(earlier).await? {
            Some(owner) => owner == self.key_name,
            None => records.is_claimed(earlier).await?,
        };
        // A gateway that knows more may have given this key a purchase of its own.
        if may_take && !records.is_claimed(own).await? {
            self.keyed_nonce = Some(earlier);
            self.has_inherited = true;
        }
        Ok(())
    }

    /// Of the earlier release's purchase that its `Idempotency-Key` names, if any.
    pub fn inherited_keyed_nonce(&self) -> Option<Nonce> {
        self.keyed_nonce.filter(|_| self.has_inherited)
    }

    /// For a request with none, before its body is noted.
    pub async fn inherit_keyless(
        &mut self,
        body: &[u8],
        records: &impl Records,
    ) -> Result<(), ApiError> {
        if self.has_key() || self.retry_count == Some(0) {
            return Ok(());
        }
        let store = &self.idempotency.store;
        let earlier = secret_hash(self.user, "request", body);
        let found = store.purchases_of(self.user.key(), earlier).await?;
        // Even a request that has found nothing must wait for one that is moving what it would have found.
        let _turn = self.idempotency.inheriting.lock().await;
        for (nonce, file) in &found {
            if records.owner(*nonce).await?.is_none_or(|owner| owner == self.key_name) {
                let fingerprint = fingerprint(self.user, self.key_name, body);
                let key = PurchaseKey { user: self.user.key(), fingerprint, nonce: *nonce };
                store.refile(key, file.clone()).await?;
            }
        }
        self.has_inherited = !found.is_empty();
        Ok(())
    }
}
