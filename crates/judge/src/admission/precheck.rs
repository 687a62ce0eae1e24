//! The checks that a batch gets before the log, on the replica that it was sent to. The cheapest
//! come first.

use bytes::Bytes;
use tollgate_protocol::{
    Batch, Outcome, RULES_VERSION, Refusal, SignedBatch, SignedDigest, Transaction, all_valid,
    encoded_len,
};
use tollgate_rules::Entry;
use tollgate_wire::PayloadList;

use super::checked::Checked;
use super::queue::Flow;
use crate::payloads::Verified;
use crate::state::{Command, Machine};

/// The transactions of a batch that were refused before the log, each with its index in the batch.
pub struct Refusals(Vec<(usize, Refusal)>);

impl Refusals {
    /// The outcomes of the whole batch, given those of its other transactions.
    pub fn among(self, others: Vec<Outcome>) -> Vec<Outcome> {
        if self.0.is_empty() {
            return others;
        }
        let (mut all, mut others) = (vec![], others.into_iter());
        for (index, refusal) in self.0 {
            all.extend(others.by_ref().take(index - all.len()));
            all.push(Err(refusal));
        }
        all.extend(others);
        all
    }
}

pub struct Prechecked {
    pub refusals: Refusals,
    /// The other transactions, if there are any.
    pub rest: Option<Checked>,
    /// The payloads of the claims among those.
    pub payloads: Vec<Verified>,
    /// Whether the batch had any claim, refused or not.
    pub has_claims: bool,
}

/// A batch that has been decoded, and not yet checked.
pub struct Received {
    pub signed: SignedBatch,
    /// One for each claim, in order.
    pub payloads: Vec<Bytes>,
}

impl Received {
    pub fn decode(
        batch: &[u8],
        payloads: PayloadList,
        rules_version: u32,
    ) -> Result<Self, Refusal> {
        if rules_version != RULES_VERSION {
            let advice = match rules_version < RULES_VERSION {
                true => "upgrade this program",
                false => "run the judge's release",
            };
            let why = format!("the judge's rules are version {RULES_VERSION}; {advice}");
            return Err(Refusal::Malformed(why));
        }
        let signed = Batch::decode(batch)?;
        let is_claim = |transaction: &&Transaction| matches!(transaction, Transaction::Claim(_));
        let payloads = payloads.split(signed.body.transactions.iter().filter(is_claim).count());
        let unmatched = || Refusal::malformed("a batch needs exactly one payload for each claim");
        Ok(Self { signed, payloads: payloads.ok_or_else(unmatched)? })
    }
}

/// Refuses a batch whose transactions are all about answers that are already settled. Verdicts are
/// public, so its signature need not be checked.
pub fn moot(machine: &Machine, batch: &Batch) -> Option<Refusals> {
    let transactions = batch.transactions.iter().enumerate();
    let moot = transactions
        .map(|(index, transaction)| Some((index, machine.hints.moot(transaction)?)))
        .collect::<Option<_>>()?;
    machine.meters.moot_acts.add(batch.transactions.len() as u64);
    Some(Refusals(moot))
}

/// Marks the transactions that are refused. They go to the log with the others, since one signature
/// covers all.
///
/// `verdicts` are those of the signatures that have been [gathered](gather_signatures).
pub fn check(
    machine: &Machine,
    batch: Received,
    flow: Flow,
    verdicts: &[bool],
) -> Result<Prechecked, Refusal> {
    let mut refusals = refusals_of(machine, &batch.signed, verdicts)?;
    let payloads = check_payloads(machine, &batch, &mut refusals);
    let has_claims = !batch.payloads.is_empty();
    let batch = batch.signed;
    let moot = refusals.iter().filter(|(_, it)| matches!(it, Refusal::Settled(_)));
    machine.meters.moot_acts.add(moot.count() as u64);
    let full_cost = batch.body.full_cost();
    let skipped = Vec::from_iter(refusals.iter().map(|(index, _)| *index as u16));
    let transactions = Checked::count(&batch.body, &skipped);
    let rest = (skipped.len() < batch.body.transactions.len()).then(|| Checked {
        flow,
        full_cost,
        transactions,
        secret: batch.secret,
        command: encode_exactly(&Command::Rules(Entry::Transactions {
            batch: batch.for_the_log(),
            skipped,
        })),
    });
    Ok(Prechecked { refusals: Refusals(refusals), rest, payloads, has_claims })
}

/// Checks the payloads of the claims that are not among `refusals` yet, and adds those that fail.
fn check_payloads(
    machine: &Machine,
    batch: &Received,
    refusals: &mut Vec<(usize, Refusal)>,
) -> Vec<Verified> {
    let (mut sent, mut verified) = (batch.payloads.iter(), vec![]);
    for (index, transaction) in batch.signed.body.transactions.iter().enumerate() {
        if let Transaction::Claim(claim) = transaction
            && let Some(encoded) = sent.next()
            && refusals.iter().all(|&(refused, _)| refused != index)
        {
            if machine.meters.claims_paused.get() > 0 {
                refusals.push((index, Refusal::Busy { retry_after_ms: 1000 }));
                continue;
            }
            match Verified::from_party(machine, claim, encoded) {
                Ok(payload) => verified.push(payload),
                Err(refusal) => refusals.push((index, refusal)),
            }
        }
    }
    refusals.sort_by_key(|&(index, _)| index);
    verified
}

/// Allocates once. A vector that grew by doubling would copy a full batch twice over.
fn encode_exactly(command: &Command) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(encoded_len(command));
    borsh::to_writer(&mut bytes, command).expect("writing to memory cannot fail");
    bytes
}

/// Adds the batch's own signature to `signatures`, and then those of its transactions.
pub fn gather_signatures(
    machine: &Machine,
    batch: &SignedBatch,
    signatures: &mut Vec<SignedDigest>,
) {
    let cluster = machine.genesis.cluster;
    let mut stopwatch = machine.stopwatch("the digest for a signature");
    let inner = batch.body.transactions.iter().filter_map(|it| it.inner_signature(cluster));
    let own = batch.signed_digest_in_steps(cluster, || stopwatch.lap());
    for signature in std::iter::once(own).chain(inner) {
        signatures.push(signature);
        stopwatch.lap();
    }
}

fn refusals_of(
    machine: &Machine,
    batch: &SignedBatch,
    mut verdicts: &[bool],
) -> Result<Vec<(usize, Refusal)>, Refusal> {
    let mut take_verdicts =
        |count| all_valid(verdicts.split_off(..count).expect("each signature has one"));
    take_verdicts(1)?;
    let mut stopwatch = machine.stopwatch("an act before the log");
    let mut refusals = vec![];
    for (index, transaction) in batch.body.transactions.iter().enumerate() {
        let verified = take_verdicts(transaction.signatures() as usize);
        let refusal = machine
            .hints
            .moot(transaction)
            .or_else(|| transaction.check_form(batch.signer).and(verified).err());
        refusals.extend(refusal.map(|refusal| (index, refusal)));
        if !transaction.has_trivial_form() || index + 1 == batch.body.transactions.len() {
            stopwatch.lap();
        }
    }
    Ok(refusals)
}
