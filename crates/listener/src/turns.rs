//! Sharing work that anyone can ask for, such as checking an order.
//!
//! A call first waits behind its owner's other calls, and then behind a few of each other owner's on
//! its side. So a flood delays only its own sender, and strangers never delay a known party.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Owner;

/// The queues for one kind of work.
pub struct Turns {
    /// Of the owners that have a call waiting or under way.
    owners: Mutex<BTreeMap<Owner, Queue>>,
    per_owner: usize,
    strangers: Arc<Semaphore>,
    parties: Arc<Semaphore>,
}

struct Queue {
    calls: usize,
    places: Arc<Semaphore>,
}

/// Leave to do the work, until it is dropped.
pub struct Turn {
    turns: Arc<Turns>,
    owner: Owner,
    places: Vec<OwnedSemaphorePermit>,
}

impl Turns {
    /// The most turns at once: for one owner, for all strangers, and for all the others.
    pub fn new(per_owner: usize, strangers: usize, parties: usize) -> Arc<Self> {
        Arc::new(Self {
            owners: Mutex::default(),
            per_owner,
            strangers: Semaphore::new(strangers).into(),
            parties: Semaphore::new(parties).into(),
        })
    }

    /// Waits for a turn. A call that gives up leaves nothing behind.
    pub async fn take(self: &Arc<Self>, owner: Owner) -> Turn {
        let own = {
            let mut owners = self.owners.lock();
            let empty = || Queue { calls: 0, places: Semaphore::new(self.per_owner).into() };
            let queue = owners.entry(owner).or_insert_with(empty);
            queue.calls += 1;
            queue.places.clone()
        };
        let mut turn = Turn { turns: self.clone(), owner, places: Vec::new() };
        let side = if owner.is_stranger() { &self.strangers } else { &self.parties };
        for places in [own, side.clone()] {
            turn.places.push(places.acquire_owned().await.expect("no queue is ever closed"));
        }
        turn
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut owners = self.turns.owners.lock();
        let queue = owners.get_mut(&self.owner).expect("an owner with a call has a queue");
        queue.calls -= 1;
        if queue.calls == 0 {
            owners.remove(&self.owner);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use futures::FutureExt;
    use futures::future::BoxFuture;
    use tollgate_protocol::PartyKey;

    use super::*;

    fn stranger(number: u32) -> Owner {
        Owner::at(Ipv4Addr::from_bits(number).into())
    }

    /// A call that has joined the queue.
    fn waiting(turns: &Arc<Turns>, owner: Owner) -> BoxFuture<'_, Turn> {
        let mut call = turns.take(owner).boxed();
        assert!((&mut call).now_or_never().is_none());
        call
    }

    #[test]
    fn a_newcomer_passes_a_flood_from_another_address_and_a_party_passes_them_all() {
        let turns = Turns::new(1, 1, 1);
        let first = turns.take(stranger(1)).now_or_never().unwrap();
        let mut flood = Vec::from_iter((0..1000).map(|_| waiting(&turns, stranger(1))));
        let newcomer = waiting(&turns, stranger(2));
        assert!(turns.take(Owner::Party(PartyKey([1; 32]))).now_or_never().is_some());

        drop(first);
        assert!(flood.iter_mut().all(|call| call.now_or_never().is_none()));
        assert!(newcomer.now_or_never().is_some());
        drop(flood);
        assert!(turns.owners.lock().is_empty());
    }
}
