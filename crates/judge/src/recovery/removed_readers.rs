//! Keeps out the readers whose removal a restore or a salvage has undone.
//!
//! The operator can repeat a removal only once the new history has a leader, and readers are served from that same
//! moment. So it first gives every replica its list. A replica refuses a listed key until its own state has a
//! decision about that key which is as recent.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use tollgate_protocol::{PartyKey, Query, Reply, Signable};

use crate::state::{Machine, RulesReply};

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
        Ok(access.admission.is_admitted && access.admission.version < version)
    }
}
