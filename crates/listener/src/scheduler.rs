//! Sharing the processor among owners, however many connections and calls each opens.
//!
//! The runtime serves tasks in the order in which they wake, so whoever had the most tasks would get
//! most of it. So a connection runs only during its owner's **turn**, and an owner that has run for
//! a [slice](SLICE) lets everything else go first. Addresses are cheap, so they share one turn
//! between them: all strangers together weigh as much as one party, and use at most one thread.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use tokio::sync::{Mutex as Queue, Notify};
use tokio::task::{coop, yield_now};

use crate::{ByOwner, Owner};

const SLICE: Duration = Duration::from_millis(1);

thread_local! {
    static SLICE_END: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Held by the connection that runs. It counts the time used since its holder last gave way.
type Turn = Queue<Duration>;

/// The turns of one port's connections.
#[derive(Default)]
pub struct Scheduler {
    owners: ByOwner<Turn>,
    strangers: Turn,
}

impl Scheduler {
    /// Runs `work`, each time in a turn of whoever `owner` then names.
    pub async fn run<F: Future>(&self, owner: impl Fn() -> Owner, work: F) -> F::Output {
        let (mut work, ready) = (pin!(work), Arc::new(Ready::default()));
        let waker = Waker::from(ready.clone());
        let mut turn = self.owners.get(owner(), Turn::default);
        loop {
            let mut own = turn.lock().await;
            let mut common =
                if turn.owner.is_stranger() { Some(self.strangers.lock().await) } else { None };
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
            let owner = owner();
            if owner != turn.owner {
                turn = self.owners.get(owner, Turn::default);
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
pub(crate) fn poll_turn(context: &Context) -> Poll<()> {
    if coop::has_budget_remaining() && SLICE_END.get().is_none_or(|end| Instant::now() < end) {
        return Poll::Ready(());
    }
    context.waker().wake_by_ref();
    Poll::Pending
}

/// `work`, which is left for the next turn whenever this one is over.
pub(crate) async fn within_turns<F: Future>(work: F) -> F::Output {
    let mut work = pin!(work);
    poll_fn(|context| {
        std::task::ready!(poll_turn(context));
        work.as_mut().poll(context)
    })
    .await
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;
    use crate::books::tests::{party, stranger};

    /// Uses up every turn that it gets, and counts them.
    async fn hog(scheduler: Arc<Scheduler>, owner: Owner, turns: Arc<AtomicUsize>) {
        let work = poll_fn(|context| {
            while poll_turn(context).is_ready() {}
            turns.fetch_add(1, Relaxed);
            Poll::<()>::Pending
        });
        scheduler.run(|| owner, work).await;
    }

    #[tokio::test]
    async fn neither_many_addresses_nor_many_connections_get_more_turns_than_one_party() {
        let scheduler = Arc::<Scheduler>::default();
        let [strangers, greedy, modest] = [(); 3].map(|()| Arc::<AtomicUsize>::default());
        for number in 0..200 {
            tokio::spawn(hog(scheduler.clone(), stranger(number), strangers.clone()));
            tokio::spawn(hog(scheduler.clone(), party(0), greedy.clone()));
        }
        tokio::spawn(hog(scheduler, party(1), modest.clone()));
        while modest.load(Relaxed) < 50 {
            yield_now().await;
        }
        for turns in [strangers, greedy] {
            assert!((10..200).contains(&turns.load(Relaxed)), "{turns:?} turns against 50");
        }
    }
}
