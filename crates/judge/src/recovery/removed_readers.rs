//! Keeps out the readers whose removal a restore or a salvage has undone.
//!
//! The operator can repeat a removal only once the new history has a leader, and readers are served from that same
//! moment. So it first gives every replica its list. Until its own state has a decision about a listed key
//! which is as recent, a replica refuses whatever that key could not do after its removal. So its games go on.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use tollgate_protocol::{AnswerNo, Batch, PartyKey, Query, Reply, Scope, Signable, Transaction};

use crate::state::{Machine, RulesReply};

/// A request that names more answers waits unexamined, since entries wait while the rules look at them.
const MOST_SCREENED: usize = 1024;

/// Keys that the operator has removed, each with the version of that decision.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RemovedReaders(pub Vec<(PartyKey, u64)>);

impl RemovedReaders {
    /// So many fit in one of the operator's messages.
    pub const PER_CALL: usize = 256;
}

impl Signable for RemovedReaders {
    const PURPOSE: &'static str = "tollgate 1 removed readers";
}

/// The removals that this process has been told of.
#[derive(Default)]
pub(crate) struct BarredReaders(RwLock<BTreeMap<PartyKey, u64>>);

impl BarredReaders {
    pub fn extend(&self, removed: &RemovedReaders) {
        let mut barred = self.0.write();
        for &(key, version) in &removed.0 {
            barred.entry(key).and_modify(|it| *it = version.max(*it)).or_insert(version);
        }
    }

    /// Whether the state admits `key` only because it lacks a later removal.
    pub async fn has(&self, key: PartyKey, machine: &Arc<Machine>) -> io::Result<bool> {
        let Some(version) = self.0.read().get(&key).copied() else { return Ok(false) };
        let reply = machine.query(Query::Access(key), None, || {}).await?;
        let RulesReply::Whole(Reply::Access(access)) = reply else { return Ok(false) };
        Ok(!access.is_public && access.admission.is_admitted && access.admission.version < version)
    }

    /// Whether `key` must wait for its removal before it reads `scope`.
    pub async fn bars_read(
        &self,
        key: PartyKey,
        scope: &Scope,
        machine: &Arc<Machine>,
    ) -> io::Result<bool> {
        if !self.has(key, machine).await? {
            return Ok(false);
        }
        let Scope::Only(answers) = scope else { return Ok(true) };
        needs_admission(key, answers.clone(), machine).await
    }

    /// The places of the transactions in a `batch` of `key` that must wait for its removal. A game or a seat that
    /// it took on now would let it read afterwards. A seat whose reports wait is left, and keeps its bond.
    pub async fn barred_in(
        &self,
        key: PartyKey,
        batch: &Batch,
        machine: &Arc<Machine>,
    ) -> io::Result<Vec<usize>> {
        let mut barred = vec![];
        if key == machine.genesis.operator || !self.has(key, machine).await? {
            return Ok(barred);
        }
        for (place, transaction) in batch.transactions.iter().enumerate() {
            let is_barred = match transaction {
                Transaction::Challenge { answer, .. }
                | Transaction::ChallengeAgain { answer, .. }
                | Transaction::Defend { answer, .. } => {
                    needs_admission(key, vec![*answer], machine).await?
                }
                Transaction::ChallengeMany { answers, .. } => {
                    needs_admission(key, answers.iter().collect(), machine).await?
                }
                Transaction::Seat { is_taken, .. } => *is_taken,
                Transaction::Report { .. } => true,
                _ => false,
            };
            barred.extend(is_barred.then_some(place));
        }
        Ok(barred)
    }
}

/// An answer that this replica has yet to apply may be there by the time that the key's request is.
async fn needs_admission(
    key: PartyKey,
    answers: Vec<AnswerNo>,
    machine: &Arc<Machine>,
) -> io::Result<bool> {
    if answers.len() > MOST_SCREENED {
        return Ok(true);
    }
    machine
        .with_rules(move |rules| {
            answers.iter().any(|&no| no >= rules.next_answer() || rules.needs_admission(key, no))
        })
        .await
}
