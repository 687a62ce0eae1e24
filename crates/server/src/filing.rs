//! Getting a finished run's claim to the judge, across a restart if need be.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::join_all;
use tokio::time::{Instant, timeout};
use tollgate_protocol::{
    AnswerId, CachedPrefix, CertifiedReceipt, Claim, ClusterId, EarlierOrder, Filing, Manifest,
    OrderHeader, Origin, PartyKey, PassLock, Payload, PayloadContext, Refusal, Root, Signed, Token,
    encode,
};

use crate::claimant::Claimant;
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
    /// The same, with a discount.
    Third {
        order: Signed<OrderHeader>,
        pass_lock: PassLock,
        payload: Arc<Payload>,
        cached: CachedPrefix,
    },
}

impl Record {
    fn order(&self, cluster: ClusterId) -> Signed<OrderHeader> {
        match *self {
            Self::First { order: Signed { ref body, signer, signature }, .. } => {
                Signed { body: body.header(cluster, signer), signer, signature }
            }
            Self::Second { ref order, .. } | Self::Third { ref order, .. } => order.clone(),
        }
    }

    fn into_filing(self, cluster: ClusterId, manifest: &Manifest) -> Result<Filing, Refusal> {
        let header = self.order(cluster);
        let cached = if let Self::Third { cached, .. } = self { Some(cached) } else { None };
        let (payload, pass_lock) = match self {
            Self::First { order, cache_root, prompt, output, .. } => {
                let Manifest { image, vocabulary, .. } = *manifest;
                let origin =
                    Origin::Claimed { nonce: order.body.nonce, shortened_by: 0, cache_root };
                let context = PayloadContext { image, vocabulary, task: order.body.task(), origin };
                (Payload { user: order.signer, context, prompt, output }.into(), PassLock::NONE)
            }
            Self::Second { pass_lock, payload, .. } | Self::Third { pass_lock, payload, .. } => {
                (payload, pass_lock)
            }
        };
        let mut filing = Filing::reassemble(cluster, header, payload)?;
        filing.claim.pass_lock = pass_lock;
        filing.claim.cached = cached;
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
            let Filing { claim: Claim { order, pass_lock, cached, .. }, payload } = filing.clone();
            let record = match cached {
                Some(cached) => Record::Third { order, pass_lock, payload, cached },
                None => Record::Second { order, pass_lock, payload },
            };
            let written = outbox.put(id, encode(&record));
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

/// A claim in the outbox that an earlier process has left. Its buyer has gone, but can find it by its id.
pub struct LeftOver {
    id: AnswerId,
    claimant: Claimant,
    filing: Filing,
}

/// Files the claims that `claimants` left in the outbox, and returns those that must be [tried again](refile).
///
/// A claim on another model, or of another key, is set aside: this process could not defend it.
pub async fn file_left_over(
    outbox: &dyn Outbox,
    claimants: &[Claimant],
    manifest: &Manifest,
) -> Vec<LeftOver> {
    let Some(cluster) = claimants.first().map(|it| it.party.client().cluster()) else {
        return vec![];
    };
    let mut claims = vec![];
    for (id, record) in left_over(outbox).await {
        let OrderHeader { server, model, .. } = record.order(cluster).body;
        let claimant =
            claimants.iter().find(|it| it.party.key() == server && model == manifest.root());
        let Some(claimant) = claimant.cloned() else {
            tracing::warn!(%id, "not filing a claim in the outbox: it has another key or model");
            outbox.set_aside(id).await;
            continue;
        };
        match record.into_filing(cluster, manifest) {
            Ok(filing) => claims.push(LeftOver { id, claimant, filing }),
            Err(error) => {
                tracing::error!(%id, %error, "a claim in the outbox is damaged");
                outbox.set_aside(id).await;
            }
        }
    }
    refile(outbox, claims).await
}

/// Sends each of the `claims` once. Returns those that the judge may yet take, which stay in the outbox.
pub async fn refile(outbox: &dyn Outbox, claims: Vec<LeftOver>) -> Vec<LeftOver> {
    let sent = claims.into_iter().map(|claim| claim.send(outbox));
    join_all(sent).await.into_iter().flatten().collect()
}

impl LeftOver {
    async fn send(self, outbox: &dyn Outbox) -> Option<Self> {
        let id = self.id;
        let Err(refusal) = self.claimant.claim(&self.filing, || ()).await else {
            tracing::info!(%id, "filed a claim from before the restart");
            outbox.remove(id).await;
            return None;
        };
        // Funds, speeds, seats and offers can all change. Only another claim, or the expiry, is for good.
        let now = self.claimant.party.client().overview().await.now;
        let is_superseded = matches!(refusal, Refusal::Superseded { .. });
        if is_superseded || now >= self.filing.claim.order.body.expires_at {
            tracing::warn!(%id, %refusal, "a claim in the outbox was refused");
            outbox.set_aside(id).await;
            return None;
        }
        tracing::warn!(%id, %refusal, "a claim in the outbox cannot be filed yet, and stays there");
        Some(self)
    }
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
