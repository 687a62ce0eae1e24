//! Holding a purchase to its API key's limit, and logging it under that key.

use std::sync::Arc;

use axum::http::{HeaderMap, StatusCode};
use tollgate_protocol::{AnswerId, Credits, Identity};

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
    /// Its part of a balance that is short for all the choices of its request.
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
        Self { key, origin, reservation: None, share: None }
    }

    /// For another purchase of the same request.
    pub fn again(&self) -> Self {
        Self {
            key: self.key.clone(),
            origin: self.origin.clone(),
            reservation: None,
            share: self.share,
        }
    }

    pub fn user(&self) -> &Identity {
        &self.key.user
    }

    /// Sets aside at least `least` of the key's limit, if it has one, and `most` if it can.
    pub async fn set_aside(
        &self,
        log: &PurchaseLog,
        least: Credits,
        most: Credits,
    ) -> Result<Option<Reservation>, ApiError> {
        let Some(limit) = self.key.limit else { return Ok(None) };
        match log.reserve(self.origin.spender.clone(), limit, least, most).await? {
            Ok(reservation) => Ok(Some(reservation)),
            Err(OverLimit::Spent(left)) => {
                let message = format!(
                    "this request can cost {least}, and its API key has {left} left of a limit of {limit}; \
                     lower max_tokens, or have the limit raised"
                );
                Err(ApiError::new(StatusCode::PAYMENT_REQUIRED, "insufficient_quota", message))
            }
            Err(OverLimit::Reserved) => {
                let message =
                    "this API key's other requests may use the rest of its limit; try again";
                let error = ApiError::unavailable("rate_limit_exceeded", message);
                Err(ApiError { status: StatusCode::TOO_MANY_REQUESTS, ..error })
            }
        }
    }

    pub fn note_order(&self, log: &PurchaseLog, id: AnswerId) {
        log.note_order(id, self.origin.clone());
    }

    pub fn note_answer(self, log: &PurchaseLog, bought: &Bought, prompt_tokens: u32) {
        let Bought { receipt, server, audit, .. } = bought;
        let claim = Claim {
            id: receipt.id,
            number: receipt.answer,
            server: *server,
            prompt_tokens,
            completion_tokens: receipt.output_len,
            price: receipt.price + audit_price(*audit),
            refunded: false,
            overturned: false,
        };
        log.note_claim(self.origin, claim, self.reservation);
    }
}

pub fn spender(key: &ApiKey) -> Spender {
    Spender { user: key.user.key(), key_name: key.name.clone() }
}

impl From<Unavailable> for ApiError {
    fn from(_: Unavailable) -> Self {
        Self::unavailable("no_usage", "the gateway cannot read its log of purchases; try again")
    }
}
