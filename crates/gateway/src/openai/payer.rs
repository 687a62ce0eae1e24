//! Holding a purchase to its API key's limit, and logging it under that key.

use std::ops::RangeInclusive;
use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode};
use tokio::time::timeout;
use tollgate_protocol::{AnswerId, Credits, Identity};

use super::LONGEST_QUEUE_WAIT;
use super::budget::Hold;
use super::error::ApiError;
use super::headers::REQUEST_ID;
use crate::api_keys::ApiKey;
use crate::buyer::Bought;
use crate::purchase_log::{
    Claim, Origin, OverLimit, PurchaseLog, Reservation, Spender, Unavailable, audit_price, unix_s,
};

/// The API key that one purchase is charged to.
pub struct Payer {
    key: Arc<ApiKey>,
    origin: Origin,
    /// Its part of the key's limit, once that has been set aside.
    pub reservation: Option<Reservation>,
    /// Its user's credits, which all the choices of a request hold together.
    pub hold: Option<Arc<Hold>>,
    /// The most that it may cost, if the balance or the key's limit is short.
    pub share: Option<Credits>,
}

impl Payer {
    pub fn new(key: Arc<ApiKey>, headers: &HeaderMap, model: &str) -> Self {
        let request_id =
            headers.get(REQUEST_ID).and_then(|id| id.to_str().ok()).unwrap_or_default();
        let origin = Origin {
            spender: spender(&key),
            request_id: request_id.to_owned(),
            created: unix_s(),
            model: model.to_owned(),
        };
        Self { key, origin, reservation: None, hold: None, share: None }
    }

    /// For another purchase of the same request.
    pub fn again(&self) -> Self {
        Self {
            key: self.key.clone(),
            origin: self.origin.clone(),
            reservation: None,
            hold: None,
            share: self.share,
        }
    }

    pub fn user(&self) -> &Identity {
        &self.key.user
    }

    /// Lowers its share to `credits`.
    pub fn limit_to(&mut self, credits: Credits) {
        self.share = Some(self.share.map_or(credits, |share| share.min(credits)));
    }

    /// Sets aside a part of the key's limit, if it has one. See [`PurchaseLog::reserve`].
    pub async fn set_aside(
        &self,
        log: &PurchaseLog,
        least: Credits,
        wanted: RangeInclusive<Credits>,
    ) -> Result<Option<Reservation>, ApiError> {
        let Some(limit) = self.key.limit else { return Ok(None) };
        let reserving = log.reserve(&self.origin.spender, limit, least, wanted);
        let message = "this API key's other requests may use the rest of its limit; try again";
        let reserved = timeout(LONGEST_QUEUE_WAIT, reserving).await;
        match reserved.map_err(|_| ApiError::rate_limited(message))?? {
            Ok(reservation) => Ok(Some(reservation)),
            Err(OverLimit { left }) => {
                let message = format!(
                    "this request can cost {least}, and its API key has {left} left of a limit of {limit}; \
                     lower max_tokens, or have the limit raised"
                );
                Err(ApiError::new(StatusCode::PAYMENT_REQUIRED, "insufficient_quota", message))
            }
        }
    }

    pub fn note_order(&self, log: &PurchaseLog, id: AnswerId) {
        log.note_order(id, self.origin.clone());
    }

    pub fn note_answer(self, log: &PurchaseLog, bought: &Bought, prompt_tokens: u32) {
        let Bought { receipt, server, .. } = bought;
        let claim = Claim {
            id: receipt.id,
            number: receipt.answer,
            server: *server,
            prompt_tokens,
            completion_tokens: receipt.output_len,
            price: cost(bought),
            refunded: false,
            overturned: false,
        };
        log.note_claim(self.origin, claim, self.reservation);
    }
}

/// What an answer has taken from its user's balance.
pub fn cost(bought: &Bought) -> Credits {
    bought.receipt.price + audit_price(bought.audit)
}

pub fn spender(key: &ApiKey) -> Spender {
    Spender { user: key.user.key(), key_name: key.name.clone() }
}

impl From<Unavailable> for ApiError {
    fn from(_: Unavailable) -> Self {
        Self::unavailable("no_usage", "the gateway cannot read its log of purchases; try again")
    }
}
