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

    async fn rightful_owner(&self, nonce: Nonce) -> Result<Option<String>, ApiError> {
        let Some(owner) = self.owner(nonce).await? else { return Ok(None) };
        match self.spent_on(nonce).await? {
            Some(id) => Ok(self.0.purchase_log.buyer(id).await?),
            None => Ok(Some(owner)),
        }
    }

    async fn is_claimed(&self, nonce: Nonce) -> Result<bool, ApiError> {
        Ok(self.spent_on(nonce).await?.is_some())
    }
}

impl RecordsOf<'_> {
    async fn spent_on(&self, nonce: Nonce) -> Result<Option<AnswerId>, ApiError> {
        let &Self(Gateway { client, .. }, user) = self;
        let asking =
            client.agreed_spending(user, AnswerId::of_purchase(client.cluster(), user, nonce));
        let spent_on = client.patiently(JUDGE_PATIENCE, asking).await;
        spent_on.ok_or_else(|| ApiError::unavailable("unserved", Failure::JudgeAway))
    }
}
