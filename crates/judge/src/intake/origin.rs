//! Whose a connection is.
//!
//! Until its signature has been checked a batch could be anyone's, so the name on it cannot decide
//! its place in a queue. Its connection does. A connection belongs to the bonded party whose ticket
//! it has shown, or else to the first that has signed on it. All that it carries comes out of that
//! party's share.

use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tollgate_protocol::{Lane, PartyKey};

use super::queue::Flow;
use crate::state::Machine;

/// What all the sessions of one connection have in common.
pub struct Origin {
    number: u64,
    is_new: AtomicBool,
    owner: Mutex<Option<PartyKey>>,
}

impl Origin {
    pub(super) fn new(number: u64) -> Self {
        Self { number, is_new: true.into(), owner: None.into() }
    }

    /// The bonded party that it belongs to.
    pub fn owner(&self) -> Option<PartyKey> {
        *self.owner.lock()
    }

    /// `party` is bonded, and has shown that it uses this connection.
    pub fn identify(&self, party: PartyKey) {
        self.is_new.store(false, Ordering::Relaxed);
        self.owner.lock().get_or_insert(party);
    }

    /// The same, by a ticket. Unlike a batch, that cannot have been copied, and so has the last word.
    pub fn assign(&self, party: PartyKey) {
        self.is_new.store(false, Ordering::Relaxed);
        *self.owner.lock() = Some(party);
    }

    /// Where it may have one signature checked ahead of strangers. That is given only once.
    pub(super) fn introduction(&self) -> Option<Flow> {
        self.is_new.swap(false, Ordering::Relaxed).then_some(Flow::Newcomer(self.number))
    }

    /// Where its batches in `lane` wait. An owner that has given up its bond is forgotten.
    pub(super) fn flow(&self, lane: Lane, machine: &Machine) -> Flow {
        let mut owner = self.owner.lock();
        *owner = owner.filter(|&party| machine.was_bonded(party));
        owner.map_or(Flow::Stranger(self.number), |party| Flow::Bonded(party, lane))
    }
}
