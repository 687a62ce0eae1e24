//! What the books and the judge know of one user's purchases.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use tollgate_protocol::{AnswerId, AnswerRef, AnswerView, Identity, PartyKey, Salt, Status};

use super::Gateway;
use super::error::ApiError;
use crate::books::Nonce;
use crate::buyer::{Failure, JUDGE_PATIENCE};

/// How often a retry that waits for funds looks whether another try has bought its answer.
const BETWEEN_LOOKS: Duration = Duration::from_secs(1);

pub struct RecordsOf<'a>(pub &'a Gateway, pub PartyKey);

impl RecordsOf<'_> {
    /// The name of the API key that has made the purchase, if the books know.
    pub async fn owner(&self, nonce: Nonce) -> Result<Option<String>, ApiError> {
        let &Self(gateway, user) = self;
        let id = AnswerId::of_purchase(gateway.client.cluster(), user, nonce);
        Ok(gateway.purchase_log.owner(user, id).await?)
    }

    /// The same, but an order counts for nothing if the purchase was spent on another answer.
    pub async fn rightful_owner(&self, nonce: Nonce) -> Result<Option<String>, ApiError> {
        let Some(owner) = self.owner(nonce).await? else { return Ok(None) };
        match self.spent_on(nonce).await? {
            Some(id) => Ok(self.0.purchase_log.buyer(id).await?),
            None => Ok(Some(owner)),
        }
    }

    /// Whether the judge has a claim for the purchase.
    pub async fn is_claimed(&self, nonce: Nonce) -> Result<bool, ApiError> {
        Ok(self.spent_on(nonce).await?.is_some())
    }

    /// Waits until it has one for any of these purchases, which may be never. The first look comes after a pause.
    pub async fn until_any_is_claimed(&self, nonces: &[Nonce]) {
        loop {
            sleep(BETWEEN_LOOKS).await;
            if join_all(nonces.iter().map(|&it| self.is_claimed(it))).await.contains(&Ok(true)) {
                return;
            }
        }
    }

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

    /// Whether `nonce` has bought an answer that stands, and has ordered no audit of it.
    pub async fn lacks_audit(&self, nonce: Nonce) -> Result<bool, ApiError> {
        Ok(self.answer(nonce).await?.is_some_and(|it| {
            !matches!(it.status, Status::Overturned(_)) && !it.audit.is_some_and(|it| it.is_ordered)
        }))
    }

    /// The answer that `nonce` has bought, if the judge has one.
    pub async fn answer(&self, nonce: Nonce) -> Result<Option<AnswerView>, ApiError> {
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
