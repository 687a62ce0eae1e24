//! Whose a connection is, by its [ticket](Ticket).

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tollgate_listener::Owner;
use tollgate_protocol::PartyKey;
use tollgate_wire::{Ticket, TicketKey};

use crate::Replica;

/// How many of a party's serial numbers are kept. Tickets that it makes together may arrive in any order.
const SERIALS: usize = 16;

pub(super) struct Tickets {
    replica: Replica,
    /// Only keys with accounts get in here, and only the operator opens those.
    known: Mutex<BTreeMap<PartyKey, Known>>,
}

struct Known {
    key: Option<TicketKey>,
    /// The highest that have been seen.
    serials: BTreeSet<u64>,
}

impl Tickets {
    pub fn new(replica: &Replica) -> Self {
        Self { replica: replica.clone(), known: Mutex::default() }
    }

    /// Whether `party` comes before strangers. The replica's own key is for the [probe](super::probe).
    pub fn has_priority(&self, party: PartyKey) -> bool {
        self.replica.machine.was_bonded(party) || party == self.replica.identity.key()
    }

    /// Who answers for a connection with `party`'s ticket. Keys cost nothing, so None without an account.
    pub fn owner(&self, party: PartyKey) -> Option<Owner> {
        if self.has_priority(party) {
            return Some(Owner::Party(party));
        }
        self.replica.machine.hints.has_account(party).then_some(Owner::Holder(party))
    }

    /// The party, if it can be an owner and the ticket is its own and new. Otherwise an eavesdropper
    /// could use up a party's share with copies.
    pub fn admit(&self, ticket: &Ticket) -> Option<PartyKey> {
        self.owner(ticket.party)?;
        let mut known = self.known.lock();
        let Known { key, serials } = known.entry(ticket.party).or_insert_with(|| Known {
            key: TicketKey::of_replica(&self.replica.identity, ticket.party),
            serials: BTreeSet::new(),
        });
        let is_new = key.as_ref()?.accepts(ticket, self.replica.id)
            && serials.insert(ticket.serial)
            && (serials.len() <= SERIALS || serials.pop_first() != Some(ticket.serial));
        is_new.then_some(ticket.party)
    }

    /// The party, bonded or not, whose ticket was not admitted but began a handshake that has now
    /// been finished. That was no copy, so if it looked old, the party's clock has been set back.
    pub fn confirm(&self, ticket: &Ticket) -> Option<PartyKey> {
        let key = TicketKey::of_replica(&self.replica.identity, ticket.party)?;
        if !key.accepts(ticket, self.replica.id) {
            return None;
        }
        if let Some(known) = self.known.lock().get_mut(&ticket.party) {
            known.serials = [ticket.serial].into();
        }
        Some(ticket.party)
    }
}
