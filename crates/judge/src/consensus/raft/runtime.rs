//! Tokio as Raft's runtime, with election timeouts drawn from the [`Boot`] and not from the system.
//!
//! `openraft` has such a wrapper, but it panics when a task that it did not start calls into Raft.

use std::cell::RefCell;
use std::time::Duration;

use openraft::AsyncRuntime;
use openraft::impls::TokioRuntime as Tokio;
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::Boot;

tokio::task_local! {
    static DRAWS: RefCell<SmallRng>;
}

#[derive(Debug)]
pub struct Seeded(Tokio);

impl Seeded {
    /// Runs `task`, and all that Raft spawns from it, on draws that follow from `boot`.
    pub fn scope<F: Future>(boot: Boot, task: F) -> impl Future<Output = F::Output> {
        DRAWS.scope(SmallRng::seed_from_u64(boot.0).into(), task)
    }
}

impl AsyncRuntime for Seeded {
    type JoinError = <Tokio as AsyncRuntime>::JoinError;
    type JoinHandle<T: Send + 'static> = <Tokio as AsyncRuntime>::JoinHandle<T>;
    type Sleep = <Tokio as AsyncRuntime>::Sleep;
    type Instant = <Tokio as AsyncRuntime>::Instant;
    type TimeoutError = <Tokio as AsyncRuntime>::TimeoutError;
    type Timeout<R, T: Future<Output = R> + Send> = <Tokio as AsyncRuntime>::Timeout<R, T>;
    type ThreadLocalRng = SmallRng;
    type Mpsc = <Tokio as AsyncRuntime>::Mpsc;
    type Watch = <Tokio as AsyncRuntime>::Watch;
    type Oneshot = <Tokio as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <Tokio as AsyncRuntime>::Mutex<T>;

    /// Only the tasks that carry a peer's entries are outside the scope, and they draw nothing.
    fn thread_rng() -> SmallRng {
        let forked = DRAWS.try_with(|draws| SmallRng::from_rng(&mut *draws.borrow_mut()));
        forked.unwrap_or_else(|_| SmallRng::seed_from_u64(0))
    }

    fn spawn<T: Future<Output: Send> + Send + 'static>(task: T) -> Self::JoinHandle<T::Output> {
        Tokio::spawn(DRAWS.scope(Self::thread_rng().into(), task))
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        Tokio::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        Tokio::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + Send>(within: Duration, task: F) -> Self::Timeout<R, F> {
        Tokio::timeout(within, task)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        deadline: Self::Instant,
        task: F,
    ) -> Self::Timeout<R, F> {
        Tokio::timeout_at(deadline, task)
    }

    fn is_panic(error: &Self::JoinError) -> bool {
        Tokio::is_panic(error)
    }

    fn new(threads: usize) -> Self {
        Self(Tokio::new(threads))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, task: F) -> T {
        self.0.block_on(task)
    }
}
