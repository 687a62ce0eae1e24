//! Getting a finished run's claim to the judge, across a restart if need be.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::{Instant, timeout};
use tollgate_protocol::{AnswerId, Claim, Receipt, Refusal, Signed, Token, encode};

use crate::server::Shared;

/// How long a claim may go unacknowledged before it is written down. Nearly all are acknowledged
/// sooner, and never touch the disk.
const WRITTEN_AFTER: Duration = Duration::from_millis(100);

/// The end of one claim's way to the judge.
#[derive(Clone, Copy, Debug)]
pub struct Filing<'a> {
    /// The answer.
    pub id: AnswerId,
    /// When its claim was ready to send.
    pub ready_at: Instant,
    /// What the judge said.
    pub result: &'a Result<Signed<Receipt>, Refusal>,
}

/// A finished run that is still to be claimed. A variant is a version of the format.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Record {
    First { claim: Claim, prompt: Vec<Token>, output: Vec<Token> },
}

/// Gets a claim to the judge, keeping it on disk if that takes a while.
pub async fn file(
    shared: &Shared,
    id: AnswerId,
    claim: Claim,
    prompt: &[Token],
    output: &[Token],
) -> Result<Signed<Receipt>, Refusal> {
    let (ready_at, outbox) = (Instant::now(), &shared.config.outbox);
    let provider = &shared.providers[&claim.order.body.server];
    let mut filing = pin!(provider.party.claim(&claim, prompt, output));
    let result = match timeout(WRITTEN_AFTER, &mut filing).await {
        Ok(result) => result,
        Err(_) => {
            let (claim, prompt, output) = (claim.clone(), prompt.to_vec(), output.to_vec());
            let written = outbox.put(id, encode(&Record::First { claim, prompt, output }));
            let (written, outbox) = (tokio::spawn(written), outbox.clone());
            let result = filing.await;
            // A slow disk must not hold up the receipt.
            tokio::spawn(async move {
                let _ = written.await;
                outbox.remove(id).await;
            });
            result
        }
    };
    (shared.config.on_filing)(Filing { id, ready_at, result: &result });
    result
}

/// Files a claim that was left in the outbox. Its buyer has gone, but can find it by its id.
///
/// A claim on another model is dropped. That loses its price, but this server could not defend it.
pub async fn refile(shared: Arc<Shared>, id: AnswerId, record: Vec<u8>) {
    if let Ok(Record::First { claim, prompt, output }) = borsh::from_slice(&record)
        && claim.order.body.model == shared.config.manifest.root()
        && let Some(provider) = shared.providers.get(&claim.order.body.server)
    {
        let result = provider.party.claim(&claim, &prompt, &output).await;
        tracing::info!(%id, refusal = ?result.err(), "filed a claim from before the restart");
    }
    shared.config.outbox.remove(id).await;
}
