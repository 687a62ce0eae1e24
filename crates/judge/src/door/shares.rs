//! What each owner may use of the port, however many connections and calls it opens.
//!
//! An owner is a bonded party, or else an address. The runtime serves tasks in the order in which
//! they wake, so whoever had the most tasks would get most of it, and the task that ticks would
//! wait behind them all. So a connection runs only during its owner's **turn**, and an owner that
//! has run for a [slice](SLICE) lets everything else go first. Addresses are cheap, so they share one
//! turn between them: all strangers together weigh as much as one party, and use at most one thread.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Mutex as Queue, Notify, OwnedSemaphorePermit, Semaphore};
use tokio::task::{coop, yield_now};
use tollgate_listener::Owner;

const SLICE: Duration = Duration::from_millis(1);
/// How many of a party's connections may wait for their handshake to begin.
const PARTY_HANDSHAKES: usize = 8;
/// The same for an address, which many may be behind.
const ADDRESS_HANDSHAKES: usize = 64;
/// All parties, and all strangers, may have one waiting for every so many that the room holds.
const CONNECTIONS_PER_HANDSHAKE: usize = 12;
/// How many of an owner's queries may be in line for the rules, or have a reply that it has yet to take.
const QUERIES: usize = 4;

thread_local! {
    static SLICE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Held by the connection that runs. It counts the time used since its holder last gave way.
type Turn = Queue<Duration>;

pub(super) struct Shares {
    by_owner: Arc<Mutex<BTreeMap<Owner, Weak<Share>>>>,
    parties_handshakes: Arc<Semaphore>,
    strangers_handshakes: Arc<Semaphore>,
    strangers_turn: Turn,
}

/// One owner's part. It lasts for as long as anything of the owner's does.
pub(super) struct Share {
    pub owner: Owner,
    pub queries: Semaphore,
    handshakes: Arc<Semaphore>,
    turn: Turn,
    by_owner: Weak<Mutex<BTreeMap<Owner, Weak<Share>>>>,
}

/// A place in line for a handshake.
pub(super) struct Place {
    pub share: Arc<Share>,
    _permits: [OwnedSemaphorePermit; 2],
}

impl Share {
    pub fn is_strangers(&self) -> bool {
        matches!(self.owner, Owner::Stranger(_))
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let Some(by_owner) = self.by_owner.upgrade() else { return };
        let mut by_owner = by_owner.lock();
        // Another thread may have given the owner a new share already.
        if by_owner.get(&self.owner).is_some_and(|share| share.strong_count() == 0) {
            by_owner.remove(&self.owner);
        }
    }
}

impl Shares {
    /// For a room that holds so many `connections`.
    pub fn new(connections: usize) -> Self {
        let line = || Arc::new(Semaphore::new(connections.div_ceil(CONNECTIONS_PER_HANDSHAKE)));
        Self {
            by_owner: Arc::default(),
            parties_handshakes: line(),
            strangers_handshakes: line(),
            strangers_turn: Turn::default(),
        }
    }

    pub fn of(&self, owner: Owner) -> Arc<Share> {
        let mut by_owner = self.by_owner.lock();
        by_owner.get(&owner).and_then(Weak::upgrade).unwrap_or_else(|| {
            let is_party = matches!(owner, Owner::Party(_));
            let handshakes = if is_party { PARTY_HANDSHAKES } else { ADDRESS_HANDSHAKES };
            let share = Arc::new(Share {
                owner,
                queries: Semaphore::new(QUERIES),
                handshakes: Semaphore::new(handshakes).into(),
                turn: Turn::default(),
                by_owner: Arc::downgrade(&self.by_owner),
            });
            by_owner.insert(owner, Arc::downgrade(&share));
            share
        })
    }

    /// None if the owner, or its whole side, has too many waiting already.
    pub fn place_in_line(&self, owner: Owner) -> Option<Place> {
        let is_party = matches!(owner, Owner::Party(_));
        let side = if is_party { &self.parties_handshakes } else { &self.strangers_handshakes };
        let of_side = side.clone().try_acquire_owned().ok()?;
        let share = self.of(owner);
        let own = share.handshakes.clone().try_acquire_owned().ok()?;
        Some(Place { share, _permits: [of_side, own] })
    }

    /// Runs `work`, each time in a turn of whoever `share` then names.
    pub async fn take_turns<F: Future>(
        &self,
        share: impl Fn() -> Arc<Share>,
        work: F,
    ) -> F::Output {
        let (mut work, ready) = (pin!(work), Arc::new(Ready::default()));
        let waker = Waker::from(ready.clone());
        loop {
            let share = share();
            let mut own = share.turn.lock().await;
            let mut common =
                if share.is_strangers() { Some(self.strangers_turn.lock().await) } else { None };
            let used = common.as_deref_mut().unwrap_or(&mut own);
            if *used >= SLICE {
                *used = Duration::ZERO;
                yield_now().await;
            }
            let began = Instant::now();
            SLICE_END.set(Some(began + SLICE));
            let polled = work.as_mut().poll(&mut Context::from_waker(&waker));
            SLICE_END.set(None);
            *used += began.elapsed();
            drop((common, own));
            match polled {
                Poll::Ready(output) => return output,
                Poll::Pending => ready.0.notified().await,
            }
        }
    }
}

/// Tells a connection's task to ask for a turn.
#[derive(Default)]
struct Ready(Notify);

impl Wake for Ready {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Pending until the next turn, if this one is over. Whatever a caller can keep busy must ask.
pub(super) fn poll_turn(context: &Context) -> Poll<()> {
    if coop::has_budget_remaining() && SLICE_END.get().is_none_or(|end| Instant::now() < end) {
        return Poll::Ready(());
    }
    context.waker().wake_by_ref();
    Poll::Pending
}

/// `work`, which is left for the next turn whenever this one is over.
pub(super) async fn within_turns<F: Future>(work: F) -> F::Output {
    let mut work = pin!(work);
    poll_fn(|context| {
        std::task::ready!(poll_turn(context));
        work.as_mut().poll(context)
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use tollgate_protocol::PartyKey;

    use super::*;

    fn stranger(number: u32) -> Owner {
        Owner::at(Ipv4Addr::from_bits(number).into())
    }

    fn party(number: u8) -> Owner {
        Owner::Party(PartyKey([number; 32]))
    }

    /// Uses up every turn that it gets, and counts them.
    async fn hog(shares: Arc<Shares>, owner: Owner, turns: Arc<AtomicUsize>) {
        let share = shares.of(owner);
        let work = poll_fn(|context| {
            while poll_turn(context).is_ready() {}
            turns.fetch_add(1, Relaxed);
            Poll::<()>::Pending
        });
        shares.take_turns(|| share.clone(), work).await;
    }

    #[tokio::test]
    async fn neither_many_addresses_nor_many_connections_get_more_turns_than_one_party() {
        let shares = Arc::new(Shares::new(1000));
        let [strangers, greedy, modest] = [(); 3].map(|()| Arc::<AtomicUsize>::default());
        for number in 0..200 {
            tokio::spawn(hog(shares.clone(), stranger(number), strangers.clone()));
            tokio::spawn(hog(shares.clone(), party(0), greedy.clone()));
        }
        tokio::spawn(hog(shares, party(1), modest.clone()));
        while modest.load(Relaxed) < 50 {
            yield_now().await;
        }
        for turns in [strangers, greedy] {
            assert!((10..200).contains(&turns.load(Relaxed)), "{turns:?} turns against 50");
        }
    }

    #[test]
    fn a_full_line_of_strangers_or_of_one_party_takes_no_other_party_s_place() {
        let shares = Shares::new(1200);
        let one_address = Vec::from_iter(std::iter::from_fn(|| shares.place_in_line(stranger(0))));
        let others = Vec::from_iter((1..).map_while(|it| shares.place_in_line(stranger(it))));
        let one_party = Vec::from_iter(std::iter::from_fn(|| shares.place_in_line(party(0))));
        assert_eq!([one_address.len(), others.len(), one_party.len()], [64, 36, 8]);
        assert!(shares.place_in_line(party(1)).is_some());
        drop((one_address, others, one_party));
        assert!(shares.by_owner.lock().is_empty());
    }
}
