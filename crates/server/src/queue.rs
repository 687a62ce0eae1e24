//! Where orders wait for the room that other sales will leave.
//!
//! The wait is short. It keeps the engine fed, and serves orders as they came. A longer one belongs at the
//! buyer, who can go to whichever server has room first.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout_at};
use tollgate_protocol::{BusyCause, Decline};

use crate::seniority::Seniority;

/// The order would fit if other sales were over, or settled as they soon will be.
pub(crate) const CROWDED: Decline = Decline::busy(BusyCause::Sales, 250);

const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// How soon the order at the front tries again. A try may ask the judge, so they get rarer as it waits.
const BETWEEN_TRIES: Duration = Duration::from_millis(20);

/// One provider's.
pub(crate) struct Queue {
    places: usize,
    waiting: AtomicUsize,
    /// Runs that have begun, and are waiting for room to go on.
    growing: AtomicUsize,
    /// Held by the order at the front. It is granted first come, first served.
    front: Mutex<()>,
    pub seniority: Seniority,
}

/// Counts one for as long as it lives.
pub(crate) struct Counted<'a>(&'a AtomicUsize);

impl Queue {
    pub fn new(places: usize) -> Self {
        Self {
            places,
            waiting: 0.into(),
            growing: 0.into(),
            front: Mutex::default(),
            seniority: Seniority::default(),
        }
    }

    /// Calls `try_start` in this order's turn, and again for a while as long as that is [`CROWDED`].
    pub async fn admit<T, F>(&self, try_start: impl Fn() -> F) -> Result<T, Decline>
    where
        F: Future<Output = Result<T, Decline>>,
    {
        let attempt = || async {
            if self.growing.load(Relaxed) > 0 { Err(CROWDED) } else { try_start().await }
        };
        if self.waiting.load(Relaxed) == 0 {
            match attempt().await {
                Err(decline) if decline == CROWDED => {}
                result => return result,
            }
        }
        let enter = |waiting| (waiting < self.places).then_some(waiting + 1);
        self.waiting.fetch_update(Relaxed, Relaxed, enter).map_err(|_| CROWDED)?;
        let _place = Counted(&self.waiting);
        let deadline = Instant::now() + LONGEST_WAIT;
        let _front = timeout_at(deadline, self.front.lock()).await.map_err(|_| CROWDED)?;
        let at_front_since = Instant::now();
        loop {
            match attempt().await {
                Err(decline) if decline == CROWDED && Instant::now() < deadline => {}
                result => return result,
            }
            sleep(BETWEEN_TRIES.max(at_front_since.elapsed() / 8)).await;
        }
    }

    /// Keeps new orders waiting, so that room which comes free goes to a run that has begun.
    pub fn hold_back(&self) -> Counted<'_> {
        self.growing.fetch_add(1, Relaxed);
        Counted(&self.growing)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use tokio::sync::Semaphore;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn orders_start_as_they_came_and_wait_only_so_long_and_only_so_many() {
        let (queue, room) = (Queue::new(3), Semaphore::new(0));
        let start = Instant::now();
        let order = async |at_ms| {
            sleep(Duration::from_millis(at_ms)).await;
            let take = || async { room.try_acquire().map(|it| it.forget()).map_err(|_| CROWDED) };
            (queue.admit(take).await.is_ok(), start.elapsed().as_millis() / 500)
        };
        let free = async {
            sleep(Duration::from_millis(990)).await;
            room.add_permits(2);
        };
        // The third comes when there is room, and the fourth when the queue is full. Ends are in half seconds.
        let ends = tokio::join!(order(0), order(1), order(991), order(992), free);
        assert_eq!(ends, ((true, 2), (true, 2), (false, 6), (false, 1), ()));
    }
}
