//! The last stage: the rules' bare receipts get their paths and three replicas' signatures.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout_at};
use tollgate_protocol::{
    Certificate, CertifiedReceipt, Effect, Outcome, PartyKey, Receipt, ReceiptRoot, Refusal,
};

use super::checked::{Applied, ApplyResult};
use super::precheck::Refusals;
use super::quota::Quotas;
use super::request::Request;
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

/// Answers the batches that one entry has applied. Those that have receipts wait for a quorum's
/// signatures in one task.
pub fn answer_all(
    receipts: &Arc<Receipts>,
    quotas: &Arc<Quotas>,
    mut batches: Vec<(Box<Request>, Refusals, Applied)>,
) {
    let is_bare = |(.., applied): &mut (_, _, Applied)| receipts_in(&applied.effects).count() == 0;
    for (request, refusals, applied) in batches.extract_if(.., is_bare) {
        let (entry, trip) = (applied.entry, Duration::from_micros(applied.trip_us));
        match outcomes(applied.effects, vec![]) {
            Some(outcomes) => request.settle(quotas, refusals.among(outcomes), entry, trip),
            None => drop(request.refund()),
        }
    }
    if batches.is_empty() {
        return;
    }
    let (receipts, quotas) = (receipts.clone(), quotas.clone());
    let mut certifier = Certifier { receipts, applied_at: Instant::now(), last: None };
    tokio::spawn(async move {
        for (request, refusals, applied) in batches {
            let (entry, trip) = (applied.entry, Duration::from_micros(applied.trip_us));
            let Some(outcomes) = certifier.certify(request.signer, applied).await else {
                request.refund();
                continue;
            };
            // Signatures travel for up to one more round trip, which is no sign of a queue.
            let trip = trip + certifier.applied_at.elapsed().min(trip);
            request.settle(&quotas, refusals.among(outcomes), entry, trip);
        }
    });
}

struct Certifier {
    receipts: Arc<Receipts>,
    applied_at: Instant,
    /// All of an entry's receipts have one root, unless the leader has lied about them.
    last: Option<(ReceiptRoot, Certificate)>,
}

impl Certifier {
    /// The outcomes of a batch that `server` signed. None if a quorum does not vouch for its receipts in time.
    async fn certify(
        &mut self,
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
            if self.last.is_none_or(|(last, _)| last != root) {
                let given_up_at = self.applied_at + PATIENCE + 2 * trip;
                let gathering = timeout_at(given_up_at, self.receipts.certificate(root, trip));
                self.last = Some((root, gathering.await.ok()?));
            }
            let (body, certificate) = (receipt.clone(), self.last?.1.into());
            certified.push(CertifiedReceipt { body, server, entry, path, certificate });
        }
        outcomes(effects, certified)
    }
}

/// `effects`, with `certified` in the places of their receipts.
fn outcomes(
    effects: Vec<Result<Effect, Refusal>>,
    certified: Vec<CertifiedReceipt>,
) -> Option<Vec<Outcome>> {
    let mut certified = certified.into_iter();
    let outcome = |effect: Result<Effect, _>| match effect {
        Ok(effect) => effect.certify(&mut |_| certified.next()).map(Ok),
        Err(refusal) => Some(Err(refusal)),
    };
    effects.into_iter().map(outcome).collect()
}
