//! Whose a connection is, as far as the door is concerned.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tollgate_listener::{Owner, Usage};
use tollgate_protocol::PartyKey;

use super::PartyPort;
use super::shares::Share;
use super::slots::Slot;
use crate::Replica;
use crate::admission::Origin;

/// Whoever is at the other end of a connection.
pub(super) struct Caller {
    pub door: Arc<PartyPort>,
    pub tab: Usage,
    pub origin: Arc<Origin>,
    pub address: Owner,
    /// Whose ticket it has shown.
    pub key: Mutex<Option<PartyKey>>,
    pub share: Mutex<Arc<Share>>,
    /// For as long as its owner is a party.
    pub seat: Mutex<Option<Slot>>,
    pub unseated: Arc<Notify>,
}

impl Caller {
    pub fn replica(&self) -> &Replica {
        &self.door.replica
    }

    /// Its present owner's share. The owner changes when the key stakes, and when it stops being bonded.
    pub fn share(&self) -> Arc<Share> {
        let key = *self.key.lock();
        let owner = key.and_then(|key| self.door.tickets.owner(key)).unwrap_or(self.address);
        let party = key.filter(|_| !owner.is_stranger());
        key.inspect(|&party| self.origin.assign(party));
        let mut share = self.share.lock();
        if share.owner != owner {
            *share = self.door.shares.of(owner);
            self.tab.identify(owner);
            *self.seat.lock() = party.map(|party| self.door.seats.take(party, &self.unseated));
        }
        share.clone()
    }
}
