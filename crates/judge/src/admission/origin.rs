//! Whose a connection is.
//!
//! Until its signature has been checked a batch could be anyone's, so the name on it cannot decide
//! its place in a queue. Its connection does. A connection belongs to the party whose ticket it has
//! shown, and while that party is bonded, all that it carries comes out of that party's share.
//! If it has an account and no stake, only its proofs of equivocation do.

use parking_lot::Mutex;
use tollgate_protocol::{Batch, PartyKey, Transaction};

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

    /// Where `batch` waits.
    pub(super) fn flow(&self, batch: &Batch, machine: &Machine) -> Flow {
        let contradicts = || {
            batch
                .transactions
                .iter()
                .all(|transaction| matches!(transaction, Transaction::Contradict(_)))
        };
        match *self.owner.lock() {
            Some(party) if machine.was_bonded(party) => Flow::Bonded(party, batch.lane()),
            Some(buyer) if contradicts() && machine.hints.has_account(buyer) => Flow::Buyer(buyer),
            _ => Flow::Stranger(self.number),
        }
    }
}
