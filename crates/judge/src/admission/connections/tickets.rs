//! Whose a connection is, by its [ticket](Ticket).
//!
//! This replica's key file can make any party's MAC, and a connection may read what its party may. So
//! only the party's signature makes a ticket count.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tollgate_listener::Owner;
use tollgate_protocol::PartyKey;
use tollgate_wire::{Ticket, TicketKey};

use super::gate;
use crate::Replica;

/// How many of a party's serial numbers are kept. Tickets that it makes together may arrive in any order.
const SERIALS: usize = 16;
/// How often those who have sent a bad signature are forgotten.
const FORGERS_PERIOD: Duration = Duration::from_secs(1);
/// Once so many addresses have forged a party's ticket in that time, its tickets are checked only
/// if they come from the address from which it was last admitted.
const FORGERS: usize = 4;

pub(super) struct Tickets {
    replica: Replica,
    /// Only keys with accounts get in here, and only the operator opens those.
    known: Mutex<BTreeMap<PartyKey, Known>>,
    forgers: Mutex<Forgers>,
}

/// For each party, the addresses that have sent a bad signature in its name `since` some time.
struct Forgers {
    since: Instant,
    seen: BTreeMap<PartyKey, Vec<Owner>>,
}

struct Known {
    key: Option<TicketKey>,
    /// The highest that have been seen.
    serials: BTreeSet<u64>,
    /// The address from which it was last admitted.
    home: Option<Owner>,
}

impl Tickets {
    pub fn new(replica: &Replica) -> Self {
        Self { replica: replica.clone(), known: Mutex::default(), forgers: Forgers::new().into() }
    }

    /// Whether `ticket` may take a place in its party's queue while its signature is
    /// [checked](Self::admit). This costs one hash, and changes nothing.
    pub fn looks_good(&self, ticket: &Ticket, from: Owner) -> bool {
        let look = |known: &mut Known| known.is_new(ticket.serial).then_some(known.home);
        let Some(home) = self.with_known(ticket, look).flatten() else { return false };
        let mut forgers = self.forgers.lock();
        let forgers = forgers.of(ticket.party);
        !forgers.contains(&from) && (forgers.len() < FORGERS || home == Some(from))
    }

    /// `ticket` has been admitted `from` an address, so forgers elsewhere cannot shut its party out there.
    pub fn handle_admission(&self, ticket: &Ticket, from: Owner) {
        if let Some(known) = self.known.lock().get_mut(&ticket.party) {
            known.home = Some(from);
        }
    }

    /// A ticket that looked good was not admitted. Its address gets no more signatures checked for
    /// that party for a while, or a flood of bad ones would hold up the acceptor.
    pub fn handle_forgery(&self, ticket: &Ticket, from: Owner) {
        self.forgers.lock().seen.entry(ticket.party).or_default().push(from);
    }

    /// Returns the party if it has an account, and the ticket is its own and has not been used.
    /// Otherwise an eavesdropper could use up a party's share with copies.
    pub fn admit(&self, ticket: &Ticket) -> Option<PartyKey> {
        ticket.is_signed().then_some(())?;
        let is_new = self.with_known(ticket, |known| {
            let is_new = known.is_new(ticket.serial);
            if is_new && known.serials.insert(ticket.serial) && known.serials.len() > SERIALS {
                known.serials.pop_first();
            }
            is_new
        });
        is_new?.then_some(ticket.party)
    }

    /// Returns the party of a ticket that was not admitted, but whose handshake has now succeeded.
    /// A copy could not have done that, so if the ticket looked old, the party's clock has been set
    /// back.
    pub fn confirm(&self, ticket: &Ticket) -> Option<PartyKey> {
        let key = TicketKey::of_replica(&self.replica.identity, ticket.party)?;
        if !key.accepts(ticket, self.replica.id) || !ticket.is_signed() {
            return None;
        }
        if gate::owner(&self.replica, ticket.party).is_some() {
            self.with_known(ticket, |known| known.serials = [ticket.serial].into())?;
        }
        Some(ticket.party)
    }

    /// None unless the party can be an owner, and the MAC is good.
    fn with_known<T>(&self, ticket: &Ticket, work: impl FnOnce(&mut Known) -> T) -> Option<T> {
        gate::owner(&self.replica, ticket.party)?;
        let mut known = self.known.lock();
        let known = known.entry(ticket.party).or_insert_with(|| Known {
            key: TicketKey::of_replica(&self.replica.identity, ticket.party),
            serials: BTreeSet::new(),
            home: None,
        });
        let is_good = known.key.as_ref()?.accepts(ticket, self.replica.id);
        is_good.then(|| work(known))
    }
}

impl Known {
    fn is_new(&self, serial: u64) -> bool {
        !self.serials.contains(&serial)
            && (self.serials.len() < SERIALS || self.serials.first() < Some(&serial))
    }
}

impl Forgers {
    fn of(&mut self, party: PartyKey) -> &[Owner] {
        if self.since.elapsed() > FORGERS_PERIOD {
            *self = Self::new();
        }
        self.seen.get(&party).map_or(&[], Vec::as_slice)
    }

    fn new() -> Self {
        Self { since: Instant::now(), seen: BTreeMap::new() }
    }
}
