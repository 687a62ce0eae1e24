//! What each connection holds, and who must go when that is too much.
//!
//! Strangers and those who have proved who they are can each count on a part of the room. On the side
//! that is over its part, the owner who holds the most loses its largest connection. So no number
//! of addresses can evict a bonded party, and no number of stakes can keep a newcomer out.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv6Addr};

use tollgate_protocol::PartyKey;

/// Holdings are compared in steps of this size, and then the oldest goes. Compared exactly, a crowd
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

/// `T` is what it takes to hang up on a connection.
pub struct UsageTable<T> {
    room_bytes: usize,
    strangers_room_bytes: usize,
    held_bytes: usize,
    tabs: BTreeMap<UsageNo, (Owner, T)>,
    holdings: BTreeMap<Owner, Holding>,
    opened: u64,
    parties_crowded_out: u64,
}

#[derive(Default)]
struct Holding {
    bytes: usize,
    by_tab: BTreeMap<UsageNo, usize>,
}

impl<T> UsageTable<T> {
    pub fn new(room_bytes: usize, strangers_room_bytes: usize) -> Self {
        let (tabs, holdings) = Default::default();
        Self {
            room_bytes,
            strangers_room_bytes,
            held_bytes: 0,
            tabs,
            holdings,
            opened: 0,
            parties_crowded_out: 0,
        }
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Counts the evictions of parties that held less than one step. Whoever holds most goes first,
    /// so nobody can bring one about without a key for every step of the parties' room.
    pub fn parties_crowded_out(&self) -> u64 {
        self.parties_crowded_out
    }

    pub fn open(&mut self, owner: Owner, handle: T) -> UsageNo {
        self.opened += 1;
        self.enter(UsageNo(self.opened), owner, handle, 0);
        UsageNo(self.opened)
    }

    /// Gives back the tab's handle and what it held, unless it was closed already.
    pub fn close(&mut self, tab: UsageNo) -> Option<(T, usize)> {
        let (owner, handle) = self.tabs.remove(&tab)?;
        let holding = self.holdings.get_mut(&owner)?;
        let bytes = holding.by_tab.remove(&tab)?;
        holding.bytes -= bytes;
        self.held_bytes -= bytes;
        if holding.by_tab.is_empty() {
            self.holdings.remove(&owner);
        }
        Some((handle, bytes))
    }

    pub fn owner(&self, tab: UsageNo) -> Option<Owner> {
        self.tabs.get(&tab).map(|(owner, _)| *owner)
    }

    pub fn transfer(&mut self, tab: UsageNo, owner: Owner) {
        if let Some((handle, bytes)) = self.close(tab) {
            self.enter(tab, owner, handle, bytes);
        }
    }

    /// Changes one of a tab's charges, and closes the tabs that must go to make room.
    pub fn adjust(&mut self, tab: UsageNo, from: usize, to: usize) -> Vec<T> {
        if let Some((owner, _)) = self.tabs.get(&tab) {
            let holding = self.holdings.get_mut(owner).expect("every tab is in a holding");
            let on_tab = holding.by_tab.entry(tab).or_default();
            for bytes in [on_tab, &mut holding.bytes, &mut self.held_bytes] {
                *bytes = *bytes + to - from;
            }
        }
        std::iter::from_fn(|| self.evict()).collect()
    }

    fn evict(&mut self) -> Option<T> {
        let tab = self.victim()?;
        let (owner, _) = self.tabs.get(&tab)?;
        if matches!(owner, Owner::Party(_)) && self.holdings[owner].bytes < STEP_BYTES {
            self.parties_crowded_out += 1;
        }
        Some(self.close(tab)?.0)
    }

    fn enter(&mut self, tab: UsageNo, owner: Owner, handle: T, bytes: usize) {
        self.tabs.insert(tab, (owner, handle));
        let holding = self.holdings.entry(owner).or_default();
        holding.by_tab.insert(tab, bytes);
        holding.bytes += bytes;
        self.held_bytes += bytes;
    }

    fn victim(&self) -> Option<UsageNo> {
        if self.held_bytes <= self.room_bytes {
            return None;
        }
        let side = |strangers| {
            let holdings = self.holdings.iter();
            holdings.filter(move |(owner, _)| owner.is_stranger() == strangers)
        };
        let strangers_bytes: usize = side(true).map(|(_, holding)| holding.bytes).sum();
        let (_, holding) =
            side(strangers_bytes > self.strangers_room_bytes).max_by_key(|(owner, holding)| {
                let is_address = matches!(owner, Owner::Stranger(_));
                (holding.bytes / STEP_BYTES, is_address, Reverse(holding.by_tab.keys().next()))
            })?;
        let tabs = holding.by_tab.iter();
        tabs.max_by_key(|&(tab, bytes)| (bytes / STEP_BYTES, Reverse(tab))).map(|(tab, _)| *tab)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    const ROOM: usize = 64 << 20;
    const IDLE: usize = 100 << 10;

    /// Lets a connection in under the name `name`, and gives the names of those that it evicts.
    fn admit(books: &mut UsageTable<u32>, owner: Owner, name: u32, bytes: usize) -> Vec<u32> {
        let tab = books.open(owner, name);
        let evicted = books.adjust(tab, 0, bytes);
        assert!(books.held_bytes <= ROOM);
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
        let mut books = UsageTable::new(ROOM, ROOM / 2);
        admit(&mut books, party(0), 0, ROOM / 3);
        for name in 1..5000 {
            let bytes = if name % 100 == 0 { 8 * IDLE } else { IDLE };
            let evicted = admit(&mut books, stranger(name), name, bytes);
            assert!(evicted.iter().all(|&gone| gone != 0 && gone + 300 < name));
        }
    }

    #[test]
    fn no_number_of_stakes_evicts_a_stranger() {
        let mut books = UsageTable::new(ROOM, ROOM / 2);
        admit(&mut books, stranger(0), 0, ROOM / 3);
        assert!((1..5000).all(|name| !admit(&mut books, party(name), name, IDLE).contains(&0)));
    }

    #[test]
    fn only_a_crowd_of_parties_crowds_a_party_out() {
        let mut books = UsageTable::new(ROOM, ROOM / 8);
        let modest = (ROOM / 4 * 3 / IDLE) as u32;
        (0..modest).for_each(|name| _ = admit(&mut books, party(name), name, IDLE));
        for name in modest..5000 {
            let owner = if name % 2 == 0 { stranger(name) } else { party(modest) };
            assert!(admit(&mut books, owner, name, IDLE).iter().all(|&gone| gone >= modest));
        }
        assert_eq!(books.parties_crowded_out(), 0);
        (5000..5300).for_each(|name| _ = admit(&mut books, party(name), name, IDLE));
        assert!(books.parties_crowded_out() > 0);
    }

    #[test]
    fn a_flood_from_one_network_evicts_only_itself() {
        let mut books = UsageTable::new(ROOM, ROOM / 2);
        admit(&mut books, stranger(0), 0, 20 * IDLE);
        for name in 1..5000 {
            let owner = Owner::at(Ipv6Addr::from_bits(1 << 100 | u128::from(name)).into());
            assert!(!admit(&mut books, owner, name, IDLE).contains(&0));
        }
    }
}
