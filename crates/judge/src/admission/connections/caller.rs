//! Whose a connection is.

use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_listener::{Owner, Usage};
use tollgate_protocol::PartyKey;

use super::PartyPort;
use super::gate::Slot;
use super::sessions::Sessions;
use super::shares::{Limits, Share};
use crate::Replica;
use crate::admission::Origin;

/// Whoever is at the other end of a connection.
pub(super) struct Caller {
    pub port: Arc<PartyPort>,
    pub tab: Usage,
    pub origin: Arc<Origin>,
    pub address: Owner,
    /// Whether it speaks no HTTP/2, and so takes a narrow slot.
    pub is_line: bool,
    /// Whose ticket it has shown.
    pub key: Mutex<Option<PartyKey>>,
    /// Where its connection's monitor keeps the number of its process.
    pub process: OnceLock<Arc<AtomicU64>>,
    pub share: Mutex<Arc<Share>>,
    /// For as long as its owner is a party.
    pub slot: Mutex<Option<Slot>>,
    /// Notified if it must give up that slot.
    pub slot_lost: Arc<Notify>,
    pub sessions: Sessions,
}

impl Caller {
    pub fn replica(&self) -> &Replica {
        &self.port.replica
    }

    /// Its present owner's share. The owner changes when the key stakes, and when it stops being bonded.
    pub fn share(&self) -> Arc<Share> {
        let key = *self.key.lock();
        let owner = key.and_then(|key| self.port.gate.owner(key)).unwrap_or(self.address);
        let party = key.filter(|_| !owner.is_stranger());
        key.inspect(|&party| self.origin.assign(party));
        let mut share = self.share.lock();
        if share.owner != owner {
            *share = self.port.shares.get(owner, Limits::default);
            self.tab.identify(owner);
            *self.slot.lock() =
                party.map(|party| self.port.gate.take_slot(party, self.is_line, &self.slot_lost));
        }
        share.clone()
    }
}
