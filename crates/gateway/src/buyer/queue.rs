//! Where purchases wait while their servers are full with other orders.
//!
//! The queue is the buyer's and not a server's, so that a purchase goes to whichever server has room first.
//! Each user has a line of its own, in which its API keys take turns. Only the few at its front send orders, so a long
//! line costs the servers no more than a short one.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use tollgate_listener::{FairSemaphore, Owner, Place};
use tollgate_protocol::PartyKey;

/// How many of one API key's waiting purchases may be ordering at once, and half as many as of one user's. Each keeps
/// its place until its first token.
const FRONT: usize = 16;
/// How often a purchase that waits looks whether its client is still there.
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);

/// A place at the front of a user's line.
pub type FrontPlace = Place;

/// By default nothing waits in it.
#[derive(Default)]
pub struct Queue {
    pub longest_wait: Duration,
    lines: Mutex<BTreeMap<PartyKey, Arc<FairSemaphore>>>,
}

impl Queue {
    pub fn new(longest_wait: Duration) -> Self {
        Self { longest_wait, lines: Mutex::default() }
    }

    /// Waits for a place. None if a purchase that began `since` has waited too long, or is not awaited any more.
    pub async fn front(
        &self,
        user: PartyKey,
        sender: Owner,
        since: Instant,
        is_awaited: impl Fn() -> bool,
    ) -> Option<FrontPlace> {
        let line = self
            .lines
            .lock()
            .entry(user)
            .or_insert_with(|| FairSemaphore::new(FRONT, 0, 2 * FRONT).into())
            .clone();
        let mut place = pin!(line.take(sender));
        while since.elapsed() < self.longest_wait && is_awaited() {
            if let Ok(place) = timeout(BETWEEN_LOOKS, &mut place).await {
                return is_awaited().then_some(place);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_line_is_fair_and_holds_up_no_other_user_or_key_and_nobody_for_ever() {
        let (queue, start) = (Queue::new(Duration::from_secs(60)), Instant::now());
        let key = |number| Owner::Party(PartyKey([number; 32]));
        let front = |user| queue.front(PartyKey([user; 32]), key(1), start, || true);
        let mut places = join_all((0..FRONT).map(|_| front(1))).await;
        assert!(front(2).await.is_some());
        assert!(queue.front(PartyKey([1; 32]), key(2), start, || true).await.is_some());
        assert!(queue.front(PartyKey([1; 32]), key(1), start, || false).await.is_none());
        assert_eq!(start.elapsed(), Duration::ZERO);

        let leave = async { places.pop().map(drop) };
        let (first, second, _) = tokio::join!(biased; front(1), front(1), leave);
        assert!(first.is_some() && second.is_none());
        assert_eq!(start.elapsed(), Duration::from_secs(60));
    }
}
