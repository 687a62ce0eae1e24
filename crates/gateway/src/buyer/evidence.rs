//! Holding servers to the tokens that they signed.

use std::collections::BTreeMap;
use std::sync::Weak;
use std::time::Duration;

use futures::{StreamExt, stream};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_protocol::{
    Act, AnswerId, AnswerRef, AnswerView, Contradiction, Excerpt, Identity, LogTime, PartyKey,
    Refusal, Signed, Status, Token,
};

use super::Failure;
use super::unclaimed::{Inherited, Unclaimed};

/// The longest between two looks for a late claim.
const BETWEEN_LOOKS_MS: u64 = 5000;
const LOOKS_AT_ONCE: usize = 64;

/// Every excerpt that any server has signed for one answer.
#[derive(Clone)]
pub struct Evidence {
    pub client: Client,
    pub user: Identity,
    pub id: AnswerId,
    pub excerpts: Vec<Signed<Excerpt>>,
}

impl Evidence {
    /// The claim and its output, if the judge holds one and it survives the evidence.
    pub async fn examine(&self) -> Result<Option<(AnswerView, Vec<Token>)>, Failure> {
        let Some(view) = self.client.answer(AnswerRef::Id(self.id)).await else { return Ok(None) };
        let answer = view.receipt.answer;
        let transcript = self.client.transcripts_of(vec![answer]).await.pop();
        let output = transcript.ok_or(Failure::Spent { by: self.id })?.output;
        let mut own = self.excerpts.iter().filter(|excerpt| excerpt.signer == view.server);
        if let Some(found) = own.find_map(|excerpt| Contradiction::find(answer, excerpt, &output)) {
            return Err(self.file(found).await);
        }
        match view.status {
            Status::Overturned(_) => Err(Failure::Overturned),
            Status::Pending | Status::Final => Ok(Some((view, output))),
        }
    }

    async fn file(&self, contradiction: Contradiction) -> Failure {
        let user = self.client.party(self.user.clone());
        match user.act(Act::Contradict(Box::new(contradiction))).await {
            Ok(_) | Err(Refusal::Repeated | Refusal::Settled(Status::Overturned(_))) => {
                tracing::info!(id = %self.id, "overturned a claim by its server's own signature");
                Failure::Contradicted
            }
            Err(refusal) => {
                tracing::error!(id = %self.id, %refusal, "a contradiction was refused");
                Failure::Diverged
            }
        }
    }

    /// Looks out for a claim until none can come. Otherwise a server could stream one answer, hang
    /// up, and claim another once the user had gone.
    pub async fn await_late_claim(&self, last_expiry: LogTime) {
        while !self.look(last_expiry).await {
            sleep(between_looks(&self.client)).await;
        }
    }

    /// Does the same beside work that is usually over before the first look. It never ends.
    pub async fn keep_watch(&self, last_expiry: LogTime) {
        sleep(between_looks(&self.client)).await;
        self.await_late_claim(last_expiry).await;
        std::future::pending().await
    }

    /// Examines any claim, and says whether the evidence is of no further use.
    async fn look(&self, last_expiry: LogTime) -> bool {
        let is_last_look = self.client.now() >= last_expiry;
        !matches!(self.examine().await, Ok(None)) || is_last_look
    }
}

/// Looks out for claims on the orders that other processes made for `users`, while the buyer lives.
pub(super) async fn await_inherited_claims(
    client: Client,
    users: BTreeMap<PartyKey, Identity>,
    unclaimed: Weak<Unclaimed>,
) {
    let look = async |file: Inherited| {
        let Some(user) = users.get(&file.user).cloned() else { return };
        let Some((expiry, excerpts)) = file.read(client.cluster()).await else { return };
        if (Evidence { client: client.clone(), user, id: file.id, excerpts }).look(expiry).await {
            file.remove().await;
        }
    };
    while let Some(unclaimed) = unclaimed.upgrade() {
        let files = unclaimed.inherited().await;
        drop(unclaimed);
        stream::iter(files).for_each_concurrent(LOOKS_AT_ONCE, &look).await;
        sleep(between_looks(&client)).await;
    }
}

fn between_looks(client: &Client) -> Duration {
    Duration::from_millis(BETWEEN_LOOKS_MS.min(client.genesis().settings.challenge_window_ms / 8))
}
