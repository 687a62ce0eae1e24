//! Whose a connection is.
//!
//! Until its signature has been checked a batch could be anyone's, so the name on it cannot decide
//! its place in a queue. Its connection does. A connection belongs to the party whose ticket it has
//! shown, and while that party is bonded, all that it carries comes out of that party's share.

use parking_lot::Mutex;
use tollgate_protocol::{Lane, PartyKey};

use super::queue::Flow;
use crate::state::Machine;

/// What all the sessions of one connection have in common.
pub struct Origin {
    number: u64,
    owner: Mutex<Option<PartyKey>>,
}

impl Origin {
    pub(super) fn new(number: u64) -> Self {
        Self { number, owner: None.into() }
    }

    /// The connection has shown `party`'s ticket.
    pub fn assign(&self, party: PartyKey) {
        *self.owner.lock() = Some(party);
    }

    /// Where its batches in `lane` wait.
    pub(super) fn flow(&self, lane: Lane, machine: &Machine) -> Flow {
        let owner = self.owner.lock().filter(|&party| machine.was_bonded(party));
        owner.map_or(Flow::Stranger(self.number), |party| Flow::Bonded(party, lane))
    }
}
