//! Memory for requests that can be turned down one at a time.
//!
//! A gateway sends all its users' orders on one connection. Were they charged to that, a burst would
//! cost it the connection, and every sale on it. So they have a part of the port's budget to themselves,
//! in which a request is displaced and a connection never is.
//!
//! Only a request that is not yet [accepted](Reservation::accept) is displaced. Strangers and parties
//! can each count on half of the room. On the side that is over its half, the owner who holds the most
//! loses its newest such request. So requests that are never finished keep nobody else out.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{MemoryBudget, Owner, overflow};

/// Half of a [`MemoryBudget`]. Its connections may use whatever the requests leave. Clones are the same budget.
#[derive(Clone)]
pub struct RequestBudget {
    port: MemoryBudget,
    ledger: Arc<Mutex<Ledger>>,
}

/// One request's room, until it is dropped or displaced.
pub struct Reservation {
    budget: RequestBudget,
    owner: Owner,
    number: u64,
    displacement: Arc<Notify>,
}

/// The request must be turned down for want of room.
#[derive(Debug, PartialEq, Eq)]
pub struct Displaced;

#[derive(Default)]
struct Ledger {
    budget_bytes: usize,
    /// The parties', and the strangers'.
    sides: [Side; 2],
    next_number: u64,
}

#[derive(Default)]
struct Side {
    bytes: usize,
    holdings: BTreeMap<Owner, Holding>,
}

#[derive(Default)]
struct Holding {
    bytes: usize,
    /// The bytes of each request, by its number.
    requests: BTreeMap<u64, usize>,
    unaccepted: BTreeMap<u64, Arc<Notify>>,
}

impl RequestBudget {
    pub(crate) fn within(port: MemoryBudget) -> Self {
        let ledger = Ledger { budget_bytes: port.bytes() / 2, ..Ledger::default() };
        Self { port, ledger: Arc::new(ledger.into()) }
    }

    /// Begins a request of `owner`, which holds nothing yet.
    pub fn open(&self, owner: Owner) -> Reservation {
        let displacement = Arc::<Notify>::default();
        let mut ledger = self.ledger.lock();
        let number = ledger.next_number;
        ledger.next_number += 1;
        let holding = ledger.side_of(owner).holdings.entry(owner).or_default();
        holding.requests.insert(number, 0);
        holding.unaccepted.insert(number, displacement.clone());
        Reservation { budget: self.clone(), owner, number, displacement }
    }

    fn change<T>(&self, change: impl FnOnce(&mut Ledger) -> T) -> T {
        let mut ledger = self.ledger.lock();
        let result = change(&mut ledger);
        self.port.set_aside(ledger.held_bytes());
        result
    }
}

impl Reservation {
    /// Holds `bytes` from now on. More than before may displace any request, this one included.
    pub fn resize(&self, bytes: usize) -> Result<(), Displaced> {
        self.budget.change(|ledger| {
            ledger.side_of(self.owner).resize(self.owner, self.number, bytes)?;
            ledger.make_room();
            ledger.side_of(self.owner).holding_with(self.owner, self.number).map(drop)
        })
    }

    /// From now on it keeps its room, and must ask for no more.
    pub fn accept(&self) -> Result<(), Displaced> {
        let mut ledger = self.budget.ledger.lock();
        let holding = ledger.side_of(self.owner).holding_with(self.owner, self.number)?;
        holding.unaccepted.remove(&self.number);
        Ok(())
    }

    /// Resolves once it has lost its room. Whatever the request holds must then be freed.
    pub async fn displaced(&self) -> Displaced {
        self.displacement.notified().await;
        Displaced
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.change(|ledger| ledger.side_of(self.owner).remove(self.owner, self.number));
    }
}

impl Ledger {
    fn held_bytes(&self) -> usize {
        self.sides.iter().map(|side| side.bytes).sum()
    }

    fn side_of(&mut self, owner: Owner) -> &mut Side {
        &mut self.sides[usize::from(owner.is_stranger())]
    }

    fn make_room(&mut self) {
        while self.held_bytes() > self.budget_bytes {
            let victims = self.sides.iter().filter_map(|side| Some((side.bytes, side.victim()?)));
            let Some((_, (owner, number))) = victims.max() else { return };
            self.side_of(owner).remove(owner, number).inspect(|it| it.notify_one());
            overflow::DISPLACEMENTS.count();
        }
    }
}

impl Side {
    fn holding_with(&mut self, owner: Owner, number: u64) -> Result<&mut Holding, Displaced> {
        let holding = self.holdings.get_mut(&owner);
        holding.filter(|it| it.requests.contains_key(&number)).ok_or(Displaced)
    }

    fn resize(&mut self, owner: Owner, number: u64, bytes: usize) -> Result<(), Displaced> {
        let holding = self.holding_with(owner, number)?;
        let before = holding.requests.insert(number, bytes).unwrap_or_default();
        holding.bytes = holding.bytes + bytes - before;
        self.bytes = self.bytes + bytes - before;
        Ok(())
    }

    /// Gives the way to tell the request, if it was there and had not been accepted.
    fn remove(&mut self, owner: Owner, number: u64) -> Option<Arc<Notify>> {
        self.resize(owner, number, 0).ok()?;
        let holding = self.holdings.get_mut(&owner)?;
        holding.requests.remove(&number);
        let displacement = holding.unaccepted.remove(&number);
        if holding.requests.is_empty() {
            self.holdings.remove(&owner);
        }
        displacement
    }

    fn victim(&self) -> Option<(Owner, u64)> {
        let candidates = self.holdings.iter().filter_map(|(&owner, holding)| {
            let (&newest, _) = holding.unaccepted.last_key_value()?;
            Some((holding.bytes, owner, newest))
        });
        // Of two that hold the same, the earlier goes: it is the likelier to have stalled.
        let largest =
            candidates.max_by_key(|&(bytes, _, newest)| (bytes, std::cmp::Reverse(newest)));
        largest.map(|(_, owner, newest)| (owner, newest))
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::usage_table::tests::{party, stranger};

    const MIB: usize = 1 << 20;

    /// It has room for 32 requests of a mebibyte.
    fn budget() -> RequestBudget {
        RequestBudget::within(MemoryBudget::new(64 * MIB, 32 * MIB))
    }

    fn reserve(budget: &RequestBudget, owner: Owner) -> Option<Reservation> {
        Some(budget.open(owner)).filter(|it| it.resize(MIB).is_ok())
    }

    #[test]
    fn an_accepted_request_keeps_its_room_until_it_ends() {
        let budget = budget();
        let accept = || reserve(&budget, party(0)).filter(|it| it.accept().is_ok());
        let mut accepted = Vec::from_iter(std::iter::from_fn(accept));
        assert_eq!((accepted.len(), budget.port.held_bytes()), (32, 32 * MIB));
        assert!(reserve(&budget, party(1)).or(reserve(&budget, stranger(1))).is_none());
        assert!(accepted.iter().all(|it| it.displaced().now_or_never().is_none()));
        accepted.pop();
        assert!(reserve(&budget, party(1)).is_some());
        drop(accepted);
        assert_eq!(budget.port.held_bytes(), 0);
    }

    #[test]
    fn requests_that_are_never_finished_leave_half_of_the_room_to_another() {
        type Numbered = fn(u32) -> Owner;
        let cases: [(Numbered, _); 3] =
            [(stranger, party(0)), (party, stranger(0)), (|_| party(1), party(0))];
        for (hog, other) in cases {
            let budget = budget();
            let hogs = Vec::from_iter((1..=32).map(|name| reserve(&budget, hog(name)).unwrap()));
            let others = Vec::from_iter(std::iter::from_fn(|| reserve(&budget, other)));
            assert_eq!(others.len(), 16);
            let displaced = hogs.iter().filter(|it| it.displaced().now_or_never().is_some());
            assert_eq!(displaced.filter(|it| it.accept() == Err(Displaced)).count(), 16);
        }
    }
}
