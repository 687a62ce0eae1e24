//! Sharing work that anyone can ask for, and that goes on outside its connection's task.
//!
//! A call first waits behind its owner's other calls, and then takes turns with the other owners of
//! its kind. So a flood delays only its own sender, and strangers never delay a known party.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollgate_fair_queue::{Permit, Permits, Policy};

use crate::{ByOwner, OfOwner, Owner};

/// What each call counts as, unless it is [charged](Place::charge) more.
const CALL_COST: Duration = Duration::from_millis(1);

/// The queue for one kind of work.
pub struct FairSemaphore {
    owners: ByOwner<Arc<Semaphore>>,
    per_owner: usize,
    strangers: Permits<Owner>,
    parties: Permits<Owner>,
}

/// Leave to do the work, until it is dropped.
pub struct Place {
    _own: OwnedSemaphorePermit,
    shared: Permit<Owner>,
    _owner: Arc<OfOwner<Arc<Semaphore>>>,
}

impl FairSemaphore {
    /// The most places at once: for one owner, for all strangers, and for all the others.
    pub fn new(per_owner: usize, strangers: usize, parties: usize) -> Self {
        Self {
            owners: ByOwner::default(),
            per_owner,
            strangers: Permits::new(strangers, Policy::PLAIN),
            parties: Permits::new(parties, Policy::PLAIN),
        }
    }

    /// Waits for a place. A call that gives up leaves nothing behind.
    pub async fn take(&self, owner: Owner) -> Place {
        let own = self.owners.get(owner, || Semaphore::new(self.per_owner).into());
        let side = if owner.is_stranger() { &self.strangers } else { &self.parties };
        let _own = Arc::clone(&**own).acquire_owned().await.expect("no queue is ever closed");
        Place { _own, shared: side.acquire(owner, 1, CALL_COST).await, _owner: own }
    }
}

impl Place {
    /// Puts its owner's next calls behind those of others, by the time that the work has taken.
    pub fn charge(&self, took: Duration) {
        self.shared.charge(took);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;

    use super::*;
    use crate::usage_table::tests::{party, stranger};

    /// A call that has joined the queue.
    fn waiting(queue: &FairSemaphore, owner: Owner) -> BoxFuture<'_, Place> {
        let mut call = queue.take(owner).boxed();
        assert!((&mut call).now_or_never().is_none());
        call
    }

    #[test]
    fn a_newcomer_passes_a_flood_from_another_address_and_a_party_passes_them_all() {
        let queue = FairSemaphore::new(1, 1, 1);
        let first = queue.take(stranger(1)).now_or_never().unwrap();
        let mut flood = Vec::from_iter((0..1000).map(|_| waiting(&queue, stranger(1))));
        let newcomer = waiting(&queue, stranger(2));
        assert!(queue.take(party(1)).now_or_never().is_some());

        drop(first);
        assert!(flood.iter_mut().all(|call| call.now_or_never().is_none()));
        assert!(newcomer.now_or_never().is_some());
        drop(flood);
        assert!(queue.owners.is_empty());
    }
}
