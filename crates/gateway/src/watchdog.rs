//! Giving up on a disk that hangs.
//!
//! No call to a disk can be cancelled. So work that is overdue goes on, and no more is begun until it has ended.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

/// These are counted one by one, so that a pause of the process takes only one.
const PATIENCE_S: u32 = 30;
/// The runtime has 512 threads that may block, and requests that need no disk need some too.
const THREADS: usize = 64;

/// Watches the work on one folder. Clones are the same watchdog.
#[derive(Clone)]
pub struct Watchdog {
    overdue: Arc<AtomicUsize>,
    threads: Arc<Semaphore>,
}

/// The work may or may not be done later.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the gateway's disk does not respond; try again, or tell its operator")]
pub struct Hung;

impl Default for Watchdog {
    fn default() -> Self {
        Self { overdue: Arc::default(), threads: Semaphore::new(THREADS).into() }
    }
}

impl Watchdog {
    pub fn is_hung(&self) -> bool {
        self.overdue.load(SeqCst) > 0
    }

    /// Waits for `work`, which waits for the disk.
    pub async fn wait<T>(&self, work: impl Future<Output = T> + Send + 'static) -> Result<T, Hung> {
        if self.is_hung() {
            return Err(Hung);
        }
        let mut work = Box::pin(work);
        for _ in 0..PATIENCE_S {
            if let Ok(done) = timeout(Duration::from_secs(1), &mut work).await {
                return Ok(done);
            }
        }
        let overdue = self.overdue.clone();
        if overdue.fetch_add(1, SeqCst) == 0 {
            tracing::error!("a disk has not responded for {PATIENCE_S} s");
        }
        tokio::spawn(async move {
            work.await;
            overdue.fetch_sub(1, SeqCst);
        });
        Err(Hung)
    }

    /// Runs a `job` that blocks.
    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Hung> {
        let threads = self.threads.clone();
        let work = async move {
            let thread = threads.acquire_owned().await;
            spawn_blocking(move || (job(), thread).0).await
        };
        self.wait(work).await?.map_err(|_| Hung)
    }
}

#[cfg(test)]
#[tokio::test(start_paused = true)]
async fn no_work_is_begun_while_some_is_overdue() {
    let watchdog = Watchdog::default();
    let (respond, response) = tokio::sync::oneshot::channel::<()>();
    assert_eq!(watchdog.wait(response).await, Err(Hung));
    assert_eq!(watchdog.wait(async {}).await, Err(Hung));
    drop(respond);
    while watchdog.is_hung() {
        tokio::task::yield_now().await;
    }
    assert_eq!(watchdog.run(|| 1).await, Ok(1));
}
