//! The last stage: the rules' bare receipts get their paths and three replicas' signatures.

use std::time::Duration;

use tokio::time::timeout;
use tollgate_protocol::{
    CertifiedReceipt, Effect, Outcome, PartyKey, Receipt, ReceiptRoot, Refusal,
};

use super::checked::{Applied, ApplyResult};
use crate::consensus::receipts::Receipts;

/// How long a batch waits for signatures. Its sender then repeats it, and gets receipts of a later entry.
const PATIENCE: Duration = Duration::from_secs(3);

fn receipts_in(effects: &[Result<Effect, Refusal>]) -> impl Iterator<Item = &Receipt> {
    effects.iter().flatten().filter_map(Effect::receipt)
}

/// The leader's part. It has applied the entry, and so has the tree.
pub fn add_paths(receipts: &Receipts, applied: ApplyResult) -> ApplyResult {
    let applied = applied?;
    let path = |receipt: &Receipt| receipts.path(applied.entry.index, receipt.answer);
    let paths = receipts_in(&applied.effects).map(path).collect::<Option<_>>()?;
    Some(Applied { paths, ..applied })
}

/// The outcomes of a batch that `server` signed. None if a quorum does not vouch for its receipts in time.
pub async fn certify(
    receipts: &Receipts,
    server: PartyKey,
    Applied { effects, paths, entry, trip_us }: Applied,
) -> Option<Vec<Outcome>> {
    let entry = entry.index;
    let trip = Duration::from_micros(trip_us).min(PATIENCE);
    let mut paths = paths.into_iter();
    let mut certified = vec![];
    for receipt in receipts_in(&effects) {
        let path = paths.next()?;
        let root = ReceiptRoot::above(receipt, server, entry, &path);
        let certificate = timeout(PATIENCE + 2 * trip, receipts.certificate(root, trip));
        // Most batches have no receipt, and their tasks should not have room for this wait.
        let certificate = Box::pin(certificate).await.ok()?.into();
        certified.push(CertifiedReceipt {
            body: receipt.clone(),
            server,
            entry,
            path,
            certificate,
        });
    }
    let mut certified = certified.into_iter();
    let outcome = |effect: Result<Effect, _>| match effect {
        Ok(effect) => effect.certify(&mut |_| certified.next()).map(Ok),
        Err(refusal) => Some(Err(refusal)),
    };
    effects.into_iter().map(outcome).collect()
}
