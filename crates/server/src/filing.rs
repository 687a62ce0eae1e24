//! Getting a finished run's claim to the judge, across a restart if need be.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tokio::time::{Instant, timeout};
use tollgate_client::Party;
use tollgate_protocol::{
    AnswerId, CertifiedReceipt, Claim, ClusterId, EarlierOrder, Filing, Manifest, OrderHeader,
    Origin, PartyKey, PassLock, Payload, PayloadContext, Refusal, Root, Signed, Token, encode,
};

use crate::config::{Config, FilingReport};
use crate::outbox::Outbox;
use crate::provider::OpenProvider;

/// How long a claim may go unacknowledged before it is written down. Nearly all are acknowledged
/// sooner, and never touch the disk.
const WRITTEN_AFTER: Duration = Duration::from_millis(100);

/// A finished run that is still to be claimed. Its first byte, which names the variant, is the version of the format.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Record {
    /// From before there were salts.
    First {
        order: Signed<EarlierOrder>,
        output_len_and_root: (u32, Root),
        cache_root: Root,
        root: Root,
        prompt: Vec<Token>,
        output: Vec<Token>,
    },
    /// The rest of the claim follows from the payload.
    Second { order: Signed<OrderHeader>, pass_lock: PassLock, payload: Arc<Payload> },
}

impl Record {
    fn order(&self, cluster: ClusterId) -> Signed<OrderHeader> {
        match *self {
            Self::First { order: Signed { ref body, signer, signature }, .. } => {
                Signed { body: body.header(cluster, signer), signer, signature }
            }
            Self::Second { ref order, .. } => order.clone(),
        }
    }

    fn into_filing(self, cluster: ClusterId, manifest: &Manifest) -> Result<Filing, Refusal> {
        let header = self.order(cluster);
        let (payload, pass_lock) = match self {
            Self::First { order, cache_root, prompt, output, .. } => {
                let Manifest { image, vocabulary, .. } = *manifest;
                let origin =
                    Origin::Claimed { nonce: order.body.nonce, shortened_by: 0, cache_root };
                let context = PayloadContext { image, vocabulary, task: order.body.task(), origin };
                (Payload { user: order.signer, context, prompt, output }.into(), PassLock::NONE)
            }
            Self::Second { pass_lock, payload, .. } => (payload, pass_lock),
        };
        let mut filing = Filing::reassemble(cluster, header, payload)?;
        filing.claim.pass_lock = pass_lock;
        Ok(filing)
    }
}

/// Gets a claim to the judge, keeping it on disk if that takes a while.
pub async fn file(
    config: &Config,
    provider: &OpenProvider,
    filing: &Filing,
) -> Result<CertifiedReceipt, Refusal> {
    let (ready_at, outbox) = (Instant::now(), &config.outbox);
    let id = filing.claim.id();
    let mut sent = pin!(provider.claim(filing));
    let result = match timeout(WRITTEN_AFTER, &mut sent).await {
        Ok(result) => result,
        Err(_) => {
            let Filing { claim: Claim { order, pass_lock, .. }, payload } = filing.clone();
            let written = outbox.put(id, encode(&Record::Second { order, pass_lock, payload }));
            let (written, outbox) = (tokio::spawn(written), outbox.clone());
            let result = sent.await;
            // A slow disk must not hold up the receipt.
            tokio::spawn(async move {
                let _ = written.await;
                outbox.remove(id).await;
            });
            result
        }
    };
    (config.on_filing)(FilingReport { id, ready_at, result: &result });
    result
}

/// The claims in `outbox`. A record that cannot be read is reported, and set aside.
async fn left_over(outbox: &dyn Outbox) -> Vec<(AnswerId, Record)> {
    let mut records = vec![];
    for (id, bytes) in outbox.records().await {
        match borsh::from_slice(&bytes) {
            Ok(record) => records.push((id, record)),
            Err(error) => {
                let why = "it is damaged, or from another release";
                tracing::error!(%id, %error, "cannot read a claim in the outbox: {why}");
                outbox.set_aside(id).await;
            }
        }
    }
    records
}

/// Files the claims that `parties` left in the outbox. Their buyers have gone, but can find them by their ids.
///
/// A claim on another model, or of another key, is set aside: this process could not defend it.
pub async fn file_left_over(outbox: &dyn Outbox, parties: &[Party], manifest: &Manifest) {
    let Some(cluster) = parties.first().map(|it| it.client().cluster()) else { return };
    let refile = async |(id, record): (_, Record)| {
        let OrderHeader { server, model, .. } = record.order(cluster).body;
        let party = parties.iter().find(|it| it.key() == server && model == manifest.root());
        let Some(party) = party else {
            tracing::warn!(%id, "not filing a claim in the outbox: it has another key or model");
            return outbox.set_aside(id).await;
        };
        let filed = async { party.claim(&record.into_filing(cluster, manifest)?).await };
        match filed.await {
            Ok(_) => tracing::info!(%id, "filed a claim from before the restart"),
            Err(refusal) => tracing::warn!(%id, %refusal, "a claim in the outbox was refused"),
        }
        outbox.remove(id).await;
    };
    join_all(left_over(outbox).await.into_iter().map(refile)).await;
}

/// The order that expires last, of those that `server` has finished on another model than `model` and not yet claimed.
pub async fn last_on_another_model(
    outbox: &dyn Outbox,
    cluster: ClusterId,
    server: PartyKey,
    model: Root,
) -> Option<OrderHeader> {
    let records = left_over(outbox).await.into_iter();
    let orders = records.map(|(_, record)| record.order(cluster).body);
    orders.filter(|it| it.server == server && it.model != model).max_by_key(|it| it.expires_at)
}
