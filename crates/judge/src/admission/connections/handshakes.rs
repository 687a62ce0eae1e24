//! Which new connections may wait for a handshake. It reads no clock.
//!
//! Bonded parties, holders of accounts and bare addresses each have a queue of their own, so no flood
//! of one kind keeps another kind out. Each owner may have only a few places.
//!
//! - Every bonded party is sure of one place, even when the parties' queue is full.
//! - There may be more accounts than file descriptors, so holders cannot be. When their queue is full, a
//!   newcomer **displaces** a holder that was let in more recently than itself. So every other
//!   account gets in ahead of a buyer at most once, however often it calls.

use std::collections::BTreeMap;

use tollgate_listener::Owner;
use tollgate_protocol::PartyKey;

const PLACES_PER_KEY: usize = 8;
/// Many callers may be behind one address.
const PLACES_PER_ADDRESS: usize = 64;
/// Each queue has one place for every so many connections that fit in memory.
const CONNECTIONS_PER_PLACE: usize = 12;

/// `T` is kept for each holder that may yet be displaced, and is dropped if it is.
pub struct Handshakes<T> {
    /// How many connections fit in memory.
    connections: usize,
    by_owner: BTreeMap<Owner, usize>,
    total: usize,
    /// By [`Queue`].
    lengths: [usize; 3],
    /// The number of each holder's last place that it did not lose. Only the operator opens accounts,
    /// which bounds this.
    last_places: BTreeMap<PartyKey, u64>,
    displaceable: BTreeMap<Rank, (PartyKey, T)>,
    issued: u64,
}

/// The number of the holder's previous place, and that of this one. The highest is displaced first.
type Rank = (u64, u64);

#[derive(Clone, Copy)]
enum Queue {
    Parties,
    Holders,
    Addresses,
}

/// One connection's place. It must be given back to [`Handshakes::leave`].
pub struct Place {
    owner: Owner,
    /// None for a party's first place, and for a holder that has been displaced.
    queue: Option<Queue>,
    /// For as long as it may be displaced.
    rank: Option<Rank>,
}

impl<T> Handshakes<T> {
    pub fn new(connections: usize) -> Self {
        Self {
            connections,
            by_owner: BTreeMap::new(),
            total: 0,
            lengths: [0; 3],
            last_places: BTreeMap::new(),
            displaceable: BTreeMap::new(),
            issued: 0,
        }
    }

    /// Whether to accept no more connections for now. Each party is sure of a place, so only this
    /// keeps a crowd of them from taking every file descriptor.
    pub fn is_backed_up(&self) -> bool {
        self.total > self.connections / 3
    }

    /// None if the owner, or its queue, has too many waiting already.
    pub fn join(&mut self, owner: Owner, handle: impl FnOnce() -> T) -> Option<Place> {
        let own = self.by_owner.get(&owner).copied().unwrap_or(0);
        let (queue, most) = match owner {
            Owner::Party(_) => (Some(Queue::Parties).filter(|_| own > 0), PLACES_PER_KEY),
            Owner::Holder(_) => (Some(Queue::Holders), PLACES_PER_KEY),
            Owner::Stranger(_) | Owner::Peer => (Some(Queue::Addresses), PLACES_PER_ADDRESS),
        };
        (own < most).then_some(())?;
        if let Some(queue) = queue {
            if self.lengths[queue as usize] < self.connections.div_ceil(CONNECTIONS_PER_PLACE) {
                self.lengths[queue as usize] += 1;
            } else {
                self.displace_for(owner)?;
            }
        }
        let mut rank = None;
        if let Owner::Holder(holder) = owner {
            self.issued += 1;
            let last = self.last_places.insert(holder, self.issued).unwrap_or(0);
            self.displaceable.insert(*rank.insert((last, self.issued)), (holder, handle()));
        }
        self.by_owner.insert(owner, own + 1);
        self.total += 1;
        Some(Place { owner, queue, rank })
    }

    /// Makes `place` safe from displacement. False if it is too late for that.
    pub fn keep(&mut self, place: &mut Place) -> bool {
        let is_lost = place.rank.take().is_some_and(|it| self.displaceable.remove(&it).is_none());
        place.queue.take_if(|_| is_lost);
        !is_lost
    }

    pub fn leave(&mut self, mut place: Place) {
        self.keep(&mut place);
        place.queue.inspect(|&queue| self.lengths[queue as usize] -= 1);
        self.total -= 1;
        let own = self.by_owner.remove(&place.owner).expect("every place is counted") - 1;
        self.by_owner.extend((own > 0).then_some((place.owner, own)));
    }

    fn displace_for(&mut self, newcomer: Owner) -> Option<()> {
        let Owner::Holder(newcomer) = newcomer else { return None };
        let last = self.last_places.get(&newcomer).copied().unwrap_or(0);
        let latest = self.displaceable.last_entry().filter(|it| it.key().0 >= last)?;
        let ((previous, _), (loser, _)) = latest.remove_entry();
        self.last_places.entry(loser).and_modify(|last| *last = previous.min(*last));
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    fn address(number: u32) -> Owner {
        Owner::at(Ipv4Addr::from_bits(number).into())
    }

    fn key(number: u16) -> PartyKey {
        PartyKey(std::array::from_fn(|at| number.to_le_bytes()[at % 2]))
    }

    fn all_places(queues: &mut Handshakes<()>, owner: Owner) -> Vec<Place> {
        std::iter::from_fn(|| queues.join(owner, || ())).collect()
    }

    #[test]
    fn a_full_queue_of_addresses_or_of_parties_takes_no_other_party_s_place() {
        let mut queues = Handshakes::new(1200);
        let one_address = all_places(&mut queues, address(0));
        let others = Vec::from_iter((1..).map_while(|it| queues.join(address(it), || ())));
        let one_party = all_places(&mut queues, Owner::Party(key(0)));
        assert_eq!([one_address.len(), others.len(), one_party.len()], [64, 36, 8]);
        let many =
            Vec::from_iter((1..=200).map(|it| all_places(&mut queues, Owner::Party(key(it)))));
        assert!(many.iter().all(|places| !places.is_empty()));
        assert_eq!(many[199].len(), 1);
        let all = many.into_iter().chain([one_address, others, one_party]).flatten();
        all.for_each(|place| queues.leave(place));
        assert!(queues.by_owner.is_empty() && queues.lengths == [0; 3]);
    }

    #[test]
    fn accounts_that_each_take_all_the_places_they_can_keep_no_other_out() {
        let mut queues = Handshakes::new(1200);
        (1..=80).for_each(|it| drop(all_places(&mut queues, Owner::Holder(key(it)))));
        assert!(queues.join(Owner::Holder(key(0)), || ()).is_some());
    }

    #[test]
    fn more_accounts_than_places_keep_no_other_out() {
        let mut queues = Handshakes::new(1200);
        (1..=200).for_each(|it| _ = queues.join(Owner::Holder(key(it)), || ()));
        assert!(queues.join(Owner::Holder(key(0)), || ()).is_some(), "the buyer is kept out");
    }

    /// All the others call before and after each of the buyer's calls.
    #[test]
    fn each_other_account_gets_in_ahead_of_a_buyer_at_most_once() {
        let mut queues = Handshakes::new(10 * CONNECTIONS_PER_PLACE);
        let mut let_in = vec![];
        for _ in 0..100 {
            let callers = (1..300).chain([0]).chain((1..300).rev());
            let join = |number| Some((number, queues.join(Owner::Holder(key(number)), || ())?));
            let before = let_in.len();
            for (number, mut place) in Vec::from_iter(callers.filter_map(join)) {
                let_in.extend(queues.keep(&mut place).then_some(number));
                queues.leave(place);
            }
            assert_eq!(let_in.len() - before, 10);
        }
        let longest = let_in.split(|&number| number == 0).map(<[u16]>::len).max();
        assert!(longest < Some(300 + 10), "{longest:?} got in ahead of the buyer");
    }
}
