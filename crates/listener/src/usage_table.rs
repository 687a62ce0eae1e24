//! What each connection holds, and which must go when that is too much.
//!
//! A connection is *working* while a request that has wholly arrived is being answered, and *waiting*
//! otherwise. Work may never fill the budget, so a new connection displaces only waiting ones.
//!
//! Strangers and parties can each count on a part of the budget. On the side that is over its part,
//! the owner who holds the most loses a connection. So no number of addresses can evict a bonded
//! party, and no number of stakes can keep a newcomer out. Strangers' work may borrow from the
//! parties' part, which parties take back.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};

use tollgate_protocol::PartyKey;

/// Holdings are compared in steps of this size, and then by age. Compared exactly, a crowd
/// of idle connections would outlast every newcomer that began to talk.
const STEP_BYTES: usize = 1 << 20;

/// Who answers for a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    /// Known only by its address.
    Stranger(IpAddr),
    /// A key that has an account and no bond. Unlike addresses, accounts cannot be had at will.
    Holder(PartyKey),
    /// A bonded party, which has signed a batch on it.
    Party(PartyKey),
    /// A replica.
    Peer,
}

impl Owner {
    /// One IPv6 host has a whole /64 to choose from.
    pub fn at(address: IpAddr) -> Self {
        Self::Stranger(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        })
    }

    /// Whether it has nothing at stake.
    pub fn is_stranger(self) -> bool {
        matches!(self, Self::Stranger(_) | Self::Holder(_))
    }
}

/// A connection's place in the order of arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UsageNo(u64);

/// When a connection arrived, began a request, or began or ended its work. Later is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Since(u64);

/// `T` is what it takes to hang up on a connection.
pub struct UsageTable<T> {
    budget_bytes: usize,
    strangers_budget_bytes: usize,
    aside_bytes: usize,
    connections: BTreeMap<UsageNo, Entry<T>>,
    strangers: Side,
    parties: Side,
    events: u64,
    parties_crowded_out: u64,
}

struct Entry<T> {
    handle: T,
    owner: Owner,
    since: Since,
    /// The requests or calls that are being answered.
    calls: usize,
}

#[derive(Default)]
struct Side {
    waiting: Pool,
    working: Pool,
}

#[derive(Default)]
struct Pool {
    bytes: usize,
    holdings: BTreeMap<Owner, Holding>,
}

#[derive(Default)]
struct Holding {
    bytes: usize,
    connections: BTreeMap<Since, Held>,
    /// How many of those hold a step or more.
    large: usize,
}

#[derive(Clone, Copy)]
struct Held {
    number: UsageNo,
    bytes: usize,
    is_uploading: bool,
}

impl<T> UsageTable<T> {
    pub fn new(budget_bytes: usize, strangers_budget_bytes: usize) -> Self {
        Self {
            budget_bytes,
            strangers_budget_bytes,
            aside_bytes: 0,
            connections: BTreeMap::new(),
            strangers: Side::default(),
            parties: Side::default(),
            events: 0,
            parties_crowded_out: 0,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.strangers.bytes() + self.parties.bytes() + self.aside_bytes
    }

    /// From now on, so much of the budget is held by no connection. Each side gives up half of it.
    pub fn set_aside(&mut self, bytes: usize) -> Vec<T> {
        self.aside_bytes = bytes;
        self.make_room(None)
    }

    /// Counts the evictions of parties that held less than one step. Whoever holds most goes first,
    /// so bringing one about takes many keys.
    pub fn parties_crowded_out(&self) -> u64 {
        self.parties_crowded_out
    }

    pub fn open(&mut self, owner: Owner, handle: T) -> UsageNo {
        let since = self.now();
        let number = UsageNo(since.0);
        let entry = Entry { handle, owner, since, calls: 0 };
        self.insert(entry, Held { number, bytes: 0, is_uploading: false });
        number
    }

    /// Gives back the connection's handle, unless it was closed already.
    pub fn close(&mut self, number: UsageNo) -> Option<T> {
        self.remove(number).map(|(entry, _)| entry.handle)
    }

    pub fn owner(&self, number: UsageNo) -> Option<Owner> {
        self.connections.get(&number).map(|entry| entry.owner)
    }

    /// None if the connection is working, or closed.
    pub fn waiting_since(&self, number: UsageNo) -> Option<Since> {
        self.connections.get(&number).filter(|entry| entry.calls == 0).map(|entry| entry.since)
    }

    /// Gives the connection to `owner`. Like the methods below, it gives the connections that must go.
    pub fn transfer(&mut self, number: UsageNo, owner: Owner) -> Vec<T> {
        if let Some((entry, held)) = self.remove(number) {
            self.insert(Entry { owner, ..entry }, held);
        }
        self.make_room(None)
    }

    /// Changes one of a connection's charges.
    pub fn adjust(&mut self, number: UsageNo, from: usize, to: usize) -> Vec<T> {
        if let Some(&Entry { owner, since, calls, .. }) = self.connections.get(&number) {
            let pool = self.pool_mut(owner, calls);
            let holding = pool.holdings.get_mut(&owner).expect("every owner has a holding");
            let held = holding.connections.get_mut(&since).expect("it is in its owner's holding");
            holding.large -= usize::from(held.is_large());
            for bytes in [&mut held.bytes, &mut holding.bytes, &mut pool.bytes] {
                *bytes = *bytes + to - from;
            }
            holding.large += usize::from(held.is_large());
        }
        self.make_room(None)
    }

    /// The head of a request has come, and its body is on the way.
    pub fn begin_upload(&mut self, number: UsageNo) {
        let since = self.now();
        if let Some((entry, held)) = self.remove(number) {
            self.insert(Entry { since, ..entry }, Held { is_uploading: true, ..held });
        }
    }

    /// One more request or call is being answered.
    pub fn begin_work(&mut self, number: UsageNo) -> Vec<T> {
        let was_uploading = self.count_calls(number, |calls| calls + 1);
        self.make_room(was_uploading.then_some(number))
    }

    pub fn end_work(&mut self, number: UsageNo) {
        self.count_calls(number, |calls| calls - 1);
    }

    /// True if that ends an upload.
    fn count_calls(&mut self, number: UsageNo, change: fn(usize) -> usize) -> bool {
        let Some(entry) = self.connections.get_mut(&number) else { return false };
        let calls = change(entry.calls);
        if calls > 0 && entry.calls > 0 {
            entry.calls = calls;
            return false;
        }
        let since = self.now();
        let (entry, held) = self.remove(number).expect("it is open");
        self.insert(Entry { since, calls, ..entry }, Held { is_uploading: false, ..held });
        held.is_uploading
    }

    /// `unbegun` has just uploaded a request. Nothing has been done for that yet, so it is its
    /// owner's cheapest loss.
    fn make_room(&mut self, unbegun: Option<UsageNo>) -> Vec<T> {
        let mut evicted = Vec::new();
        while let Some((pool, is_work)) = self.overfull_pool()
            && let Some((&owner, holding)) = pool.largest_holding()
        {
            let is_cheapest = |&number: &UsageNo| {
                is_work && !owner.is_stranger() && self.owner(number) == Some(owner)
            };
            let victim =
                unbegun.filter(is_cheapest).unwrap_or_else(|| holding.victim(owner, is_work));
            let is_crowded_out = matches!(owner, Owner::Party(_)) && holding.bytes < STEP_BYTES;
            self.parties_crowded_out += u64::from(is_crowded_out);
            evicted.extend(self.close(victim));
        }
        evicted
    }

    /// The pool that must lose a connection, and whether that is working.
    fn overfull_pool(&self) -> Option<(&Pool, bool)> {
        let Self { strangers, parties, .. } = self;
        let budget = self.budget_bytes.saturating_sub(self.aside_bytes);
        let strangers_budget_bytes =
            budget.min(self.strangers_budget_bytes.saturating_sub(self.aside_bytes / 2));
        // Each side keeps this much free of work, in which newcomers have time to make a request.
        let spare = (budget - strangers_budget_bytes).min(strangers_budget_bytes) / 4;
        // Strangers' small requests come and go. Each would otherwise take a party's work with it.
        let strangers_need = strangers.working.bytes.max(spare / 4) + spare;
        let parties_need = parties.working.bytes + spare;
        if strangers_need > strangers_budget_bytes
            && strangers_need + parties_need.max(parties.bytes()) > budget
        {
            Some((&strangers.working, true))
        } else if strangers_need + parties_need > budget {
            Some((&parties.working, true))
        } else if self.held_bytes() <= self.budget_bytes {
            None
        } else if strangers.bytes() > strangers_budget_bytes || parties.waiting.bytes <= spare {
            Some((&strangers.waiting, false))
        } else {
            Some((&parties.waiting, false))
        }
    }

    fn now(&mut self) -> Since {
        self.events += 1;
        Since(self.events)
    }

    fn pool_mut(&mut self, owner: Owner, calls: usize) -> &mut Pool {
        let side = if owner.is_stranger() { &mut self.strangers } else { &mut self.parties };
        if calls > 0 { &mut side.working } else { &mut side.waiting }
    }

    fn insert(&mut self, entry: Entry<T>, held: Held) {
        let pool = self.pool_mut(entry.owner, entry.calls);
        let holding = pool.holdings.entry(entry.owner).or_default();
        holding.connections.insert(entry.since, held);
        holding.large += usize::from(held.is_large());
        holding.bytes += held.bytes;
        pool.bytes += held.bytes;
        self.connections.insert(held.number, entry);
    }

    fn remove(&mut self, number: UsageNo) -> Option<(Entry<T>, Held)> {
        let entry = self.connections.remove(&number)?;
        let pool = self.pool_mut(entry.owner, entry.calls);
        let holding = pool.holdings.get_mut(&entry.owner)?;
        let held = holding.connections.remove(&entry.since)?;
        holding.large -= usize::from(held.is_large());
        holding.bytes -= held.bytes;
        pool.bytes -= held.bytes;
        if holding.connections.is_empty() {
            pool.holdings.remove(&entry.owner);
        }
        Some((entry, held))
    }
}

impl Held {
    fn is_large(&self) -> bool {
        self.bytes >= STEP_BYTES
    }
}

impl Side {
    fn bytes(&self) -> usize {
        self.waiting.bytes + self.working.bytes
    }
}

impl Pool {
    fn largest_holding(&self) -> Option<(&Owner, &Holding)> {
        self.holdings.iter().max_by_key(|(owner, holding)| {
            let is_address = matches!(owner, Owner::Stranger(_));
            (holding.bytes / STEP_BYTES, is_address, Reverse(holding.connections.keys().next()))
        })
    }
}

impl Holding {
    /// The largest connection, and of those the oldest. A party's is the one that has got least far. An
    /// address may be many people, of whom one must not keep the rest out with requests that never end.
    fn victim(&self, owner: Owner, is_work: bool) -> UsageNo {
        let is_party = !owner.is_stranger();
        // A full port evicts for every new connection, so the usual case needs no search.
        if let Some(oldest) = self.connections.values().next()
            && self.large == 0
            && !(is_party && (is_work || oldest.is_uploading))
        {
            return oldest.number;
        }
        let rank = |&(since, held): &(&Since, &Held)| {
            let newness = (is_party && is_work).then_some(*since);
            (!(is_party && held.is_uploading), held.bytes / STEP_BYTES, newness, Reverse(*since))
        };
        self.connections.iter().max_by_key(rank).expect("no holding is empty").1.number
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const ROOM: usize = 64 << 20;
    const IDLE: usize = 100 << 10;

    /// Lets a connection in under the name `name`, and gives the names of those that it evicts.
    fn admit(table: &mut UsageTable<u32>, owner: Owner, name: u32, bytes: usize) -> Vec<u32> {
        let number = table.open(owner, name);
        let evicted = table.adjust(number, 0, bytes);
        assert!(table.held_bytes() <= ROOM);
        evicted
    }

    pub fn stranger(number: u32) -> Owner {
        Owner::at(Ipv4Addr::from_bits(number).into())
    }

    pub fn party(number: u32) -> Owner {
        Owner::Party(PartyKey(*blake3::hash(&number.to_le_bytes()).as_bytes()))
    }

    #[test]
    fn no_number_of_addresses_evicts_a_busy_party_or_a_newcomer() {
        let mut table = UsageTable::new(ROOM, ROOM / 2);
        admit(&mut table, party(0), 0, ROOM / 3);
        for name in 1..5000 {
            let bytes = if name % 100 == 0 { 8 * IDLE } else { IDLE };
            let evicted = admit(&mut table, stranger(name), name, bytes);
            assert!(evicted.iter().all(|&gone| gone != 0 && gone + 300 < name));
        }
    }

    #[test]
    fn no_number_of_stakes_evicts_a_stranger() {
        let mut table = UsageTable::new(ROOM, ROOM / 2);
        admit(&mut table, stranger(0), 0, ROOM / 3);
        assert!((1..5000).all(|name| !admit(&mut table, party(name), name, IDLE).contains(&0)));
    }

    #[test]
    fn only_a_crowd_of_parties_crowds_a_party_out() {
        let mut table = UsageTable::new(ROOM, ROOM / 8);
        let modest = (ROOM / 4 * 3 / IDLE) as u32;
        (0..modest).for_each(|name| _ = admit(&mut table, party(name), name, IDLE));
        for name in modest..5000 {
            let owner = if name % 2 == 0 { stranger(name) } else { party(modest) };
            assert!(admit(&mut table, owner, name, IDLE).iter().all(|&gone| gone >= modest));
        }
        assert_eq!(table.parties_crowded_out(), 0);
        (5000..5300).for_each(|name| _ = admit(&mut table, party(name), name, IDLE));
        assert!(table.parties_crowded_out() > 0);
    }

    #[test]
    fn a_flood_from_one_network_evicts_only_itself() {
        let mut table = UsageTable::new(ROOM, ROOM / 2);
        admit(&mut table, stranger(0), 0, 20 * IDLE);
        for name in 1..5000 {
            let owner = Owner::at(Ipv6Addr::from_bits(1 << 100 | u128::from(name)).into());
            assert!(!admit(&mut table, owner, name, IDLE).contains(&0));
        }
    }

    /// Like [`admit`], for a connection that uploads a request which is then worked on.
    fn work(table: &mut UsageTable<u32>, owner: Owner, name: u32, bytes: usize) -> Vec<u32> {
        let number = table.open(owner, name);
        table.begin_upload(number);
        let mut evicted = table.adjust(number, 0, bytes);
        evicted.extend(table.begin_work(number));
        assert!(table.held_bytes() <= ROOM);
        evicted
    }

    #[test]
    fn no_number_of_idle_connections_evicts_work() {
        let cases = [
            (party(0), party(0), ROOM / 3 * 2),
            (party(0), party(1), ROOM / 3 * 2),
            (party(0), stranger(1), ROOM / 3 * 2),
            (stranger(0), stranger(0), ROOM / 3 * 2),
            (stranger(0), stranger(1), ROOM / 3 * 2),
            (stranger(0), party(1), ROOM / 3),
        ];
        for (worker, idler, work_bytes) in cases {
            let mut table = UsageTable::new(ROOM, ROOM / 2);
            let busy = (work_bytes / IDLE) as u32;
            assert!((0..busy).all(|name| work(&mut table, worker, name, IDLE).is_empty()));
            for name in busy..5000 {
                let evicted = admit(&mut table, idler, name, IDLE);
                assert!(evicted.iter().all(|&gone| gone >= busy), "{idler:?} evicts {worker:?}");
            }
        }
    }

    #[test]
    fn no_amount_of_work_keeps_a_newcomer_from_making_its_request() {
        type Numbered = fn(u32) -> Owner;
        let sides: [[Numbered; 2]; 2] = [[party, stranger], [stranger, party]];
        for [workers, newcomer] in sides {
            let mut table = UsageTable::new(ROOM, ROOM / 2);
            (2..2000).for_each(|name| _ = work(&mut table, workers(name), name, IDLE));
            assert!(!admit(&mut table, newcomer(0), 0, IDLE).contains(&0));
            assert!(!admit(&mut table, workers(1), 1, IDLE).contains(&1));
            let evicted = (2000..5000).flat_map(|name| work(&mut table, workers(name), name, IDLE));
            assert!(evicted.min() > Some(1));
        }
    }

    #[test]
    fn a_party_with_too_much_work_loses_its_new_request_and_not_those_under_way() {
        let mut table = UsageTable::new(ROOM, ROOM / 2);
        let mut refused = 0;
        for name in 0..1000 {
            let bytes = if name % 2 == 0 { 20 * IDLE } else { IDLE };
            let evicted = work(&mut table, party(0), name, bytes);
            assert!(evicted.iter().all(|&gone| gone == name), "{name} evicts {evicted:?}");
            refused += evicted.len();
            let visitor = table.open(stranger(1), u32::MAX);
            assert!(table.adjust(visitor, 0, IDLE).is_empty());
            assert!(table.begin_work(visitor).is_empty());
            table.close(visitor);
        }
        assert!(refused > 0);
    }

    #[test]
    fn of_a_partys_connections_the_one_that_has_been_idle_longest_goes_first() {
        let mut table = UsageTable::new(ROOM, ROOM / 2);
        let [uploading, reused, unused] = [0, 1, 2].map(|name| table.open(party(0), name));
        table.begin_upload(uploading);
        [uploading, reused, unused].into_iter().for_each(|it| _ = table.adjust(it, 0, IDLE));
        table.begin_work(reused);
        table.end_work(reused);
        let evicted = (3..2000).flat_map(|name| admit(&mut table, party(0), name, IDLE));
        let evicted = Vec::from_iter(evicted);
        assert_eq!(evicted[..3], [2, 1, 3]);
        assert!(!evicted.contains(&0));
    }
}
