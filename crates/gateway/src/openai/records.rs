//! What the log of purchases and the judge know of one user's purchases.

use tollgate_protocol::{AnswerId, AnswerRef, AnswerView, Identity, PartyKey, Salt, Status};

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
    /// The answer that `nonce` has bought, if that was under a release with no salts.
    pub async fn unsalted_answer(
        &self,
        user: &Identity,
        nonce: Nonce,
    ) -> Result<Option<AnswerId>, ApiError> {
        let Some(id) = self.spent_on(nonce).await? else { return Ok(None) };
        let client = &self.0.client;
        let reading = async {
            let view = client.agreed_answer(AnswerRef::Id(id)).await?;
            let transcript = client.bought_transcript(view.receipt.answer, user).await?;
            (transcript.task.salt == Salt::NONE).then_some(id)
        };
        self.patiently(reading).await
    }

    /// The status of the answer that `nonce` has bought, if the judge has one.
    pub async fn status(&self, nonce: Nonce) -> Result<Option<Status>, ApiError> {
        Ok(self.answer(nonce).await?.map(|it| it.status))
    }

    /// Whether `nonce` has bought an answer that stands, and has ordered no audit of it.
    pub async fn lacks_audit(&self, nonce: Nonce) -> Result<bool, ApiError> {
        Ok(self.answer(nonce).await?.is_some_and(|it| {
            !matches!(it.status, Status::Overturned(_)) && !it.audit.is_some_and(|it| it.is_ordered)
        }))
    }

    async fn answer(&self, nonce: Nonce) -> Result<Option<AnswerView>, ApiError> {
        let Some(id) = self.spent_on(nonce).await? else { return Ok(None) };
        self.patiently(self.0.client.agreed_answer(AnswerRef::Id(id))).await
    }

    async fn patiently<T>(&self, asking: impl Future<Output = T>) -> Result<T, ApiError> {
        let reply = self.0.client.patiently(JUDGE_PATIENCE, asking).await;
        reply.ok_or_else(|| ApiError::unavailable("unserved", Failure::JudgeAway))
    }

    async fn spent_on(&self, nonce: Nonce) -> Result<Option<AnswerId>, ApiError> {
        let &Self(Gateway { client, .. }, user) = self;
        let asking =
            client.agreed_spending(user, AnswerId::of_purchase(client.cluster(), user, nonce));
        self.patiently(asking).await
    }
}
