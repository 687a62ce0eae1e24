//! What the log of purchases and the judge know of one user's purchases.

use tollgate_protocol::{AnswerId, PartyKey};

use super::Gateway;
use super::error::ApiError;
use super::idempotency::Records;
use super::retry_table::Nonce;
use crate::buyer::{Failure, JUDGE_PATIENCE};

pub struct RecordsOf<'a>(pub &'a Gateway, pub PartyKey);

impl Records for RecordsOf<'_> {
    async fn owner(&self, nonce: Nonce) -> Result<Option<String>, ApiError> {
        let &Self(gateway, user) = self;
        let id = AnswerId::of_purchase(gateway.client.cluster(), user, nonce);
        Ok(gateway.purchase_log.owner(user, id).await?)
    }

    async fn is_claimed(&self, nonce: Nonce) -> Result<bool, ApiError> {
        let &Self(gateway, user) = self;
        let asking = gateway.client.patiently(JUDGE_PATIENCE, gateway.buyer.is_spent(user, nonce));
        asking.await.ok_or_else(|| ApiError::unavailable("unserved", Failure::JudgeAway))
    }
}
