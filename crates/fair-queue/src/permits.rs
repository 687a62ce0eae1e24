//! A semaphore whose waiters are served by a [`FairQueue`].

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::queue::{FairQueue, Policy, Ticket};

/// A number of permits, shared among owners of type `K`.
pub struct Permits<K>(Arc<Mutex<State<K>>>);

struct State<K> {
    count: usize,
    held: usize,
    /// How many permits each waiter wants, and how to tell it that it has them.
    waiters: FairQueue<K, (u32, oneshot::Sender<()>)>,
}

/// Holds permits until it is dropped.
pub struct Permit<K: Copy + Ord> {
    state: Arc<Mutex<State<K>>>,
    ticket: Ticket<K>,
    count: u32,
}

impl<K: Copy + Ord> Permits<K> {
    /// Only the first class of `policy` is used.
    pub fn new(count: usize, policy: Policy) -> Self {
        Self(Arc::new(State { count, held: 0, waiters: FairQueue::new(policy) }.into()))
    }

    /// Changes the number of permits. Those that are held beyond the new `count` lapse as they are given back.
    pub fn resize(&self, count: usize) {
        let mut state = self.0.lock();
        if std::mem::replace(&mut state.count, count) < count {
            state.grant();
        }
    }

    /// Waits for `count` permits. `cost` is as much as is known in advance. A caller that gives up
    /// leaves nothing behind.
    pub async fn acquire(&self, owner: K, count: u32, cost: Duration) -> Permit<K> {
        let (grant, granted) = oneshot::channel();
        let permit = {
            let mut state = self.0.lock();
            let ticket = state.waiters.push(0, owner, cost, (count, grant));
            state.grant();
            Permit { state: self.0.clone(), ticket, count }
        };
        granted.await.expect("a waiter leaves the queue only when it is served or dropped");
        permit
    }
}

impl<K: Copy + Ord> Permit<K> {
    /// Charges the owner for processor time that it has used under this permit.
    pub fn charge(&self, cost: Duration) {
        self.state.lock().waiters.charge(self.ticket, cost);
    }
}

impl<K: Copy + Ord> Drop for Permit<K> {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        if state.waiters.cancel(self.ticket).is_none() {
            state.held -= self.count as usize;
        }
        state.grant();
    }
}

impl<K: Copy + Ord> State<K> {
    fn grant(&mut self) {
        while self
            .waiters
            .peek()
            .is_some_and(|&(count, _)| self.held + count as usize <= self.count)
            && let Some((count, grant)) = self.waiters.pop()
        {
            self.held += count as usize;
            // A waiter that has stopped listening is about to drop its permit.
            let _ = grant.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[tokio::test]
    async fn a_crowd_that_comes_later_does_not_spend_its_savings_ahead_of_a_key_that_was_busy() {
        let permits = Permits::new(1, Policy { savings: 64 * MS, ..Policy::PLAIN });
        let turns = std::cell::Cell::new(0);
        let run = async |owner, count| {
            for _ in 0..count {
                let permit = permits.acquire(owner, 1, Duration::ZERO).await;
                tokio::task::yield_now().await;
                permit.charge(MS);
                turns.set(turns.get() + 1);
            }
        };
        tokio::join!(run(0, 200), run(1, 200));
        let crowd = futures::future::join_all((2..22).map(|owner| run(owner, 100)));
        let busy = async {
            run(0, 5).await;
            turns.get() - 400
        };
        let (_, waited) = tokio::join!(crowd, busy);
        assert!(waited < 10 * 21, "five turns took {waited} of everybody's");
    }

    #[tokio::test]
    async fn added_permits_go_to_waiters_and_removed_ones_lapse_when_given_back() {
        let permits = Permits::new(1, Policy::PLAIN);
        let acquire = |owner| permits.acquire(owner, 1, Duration::ZERO).boxed();
        let first = acquire(0).await;
        let mut waiting = [1, 2].map(acquire);
        assert!(waiting.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        permits.resize(2);
        let second = waiting[0].as_mut().now_or_never().unwrap();
        permits.resize(1);
        drop(first);
        assert!(waiting[1].as_mut().now_or_never().is_none());
        drop(second);
        assert!(waiting[1].as_mut().now_or_never().is_some());
    }

    #[tokio::test]
    async fn a_waiter_that_gives_up_keeps_no_permit_whether_or_not_it_had_been_granted_one() {
        let permits = Permits::new(1, Policy::PLAIN);
        let running = permits.acquire(0, 1, Duration::ZERO).await;
        let mut waiting = [1, 2].map(|owner| permits.acquire(owner, 1, Duration::ZERO).boxed());
        assert!(waiting.iter_mut().all(|waiter| waiter.now_or_never().is_none()));
        drop(running);
        waiting.reverse();
        drop(waiting);
        let _running = permits.acquire(3, 1, Duration::ZERO).now_or_never().unwrap();
        assert!(permits.0.lock().waiters.is_empty());
        assert!(permits.acquire(4, 1, Duration::ZERO).now_or_never().is_none());
    }
}
