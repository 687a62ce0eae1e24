//! Running many short jobs that block, for one change of thread.
//!
//! To wake a thread for a job costs more than a write or a rename does.

use std::sync::Arc;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

type Job = Box<dyn FnOnce() + Send>;

/// Runs its jobs in order, on one thread at a time. Its list is None while it has no thread.
#[derive(Default)]
pub struct Batcher(Arc<Mutex<Option<Vec<Job>>>>);

impl Batcher {
    /// `job` runs whether or not anyone waits for it. The result is None if the runtime has stopped.
    pub fn run<T, J>(&self, job: J) -> impl Future<Output = Option<T>> + Send + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce() -> T + Send + 'static,
    {
        let (reply, result) = oneshot::channel();
        let job = move || _ = reply.send(job());
        let mut waiting = self.0.lock();
        let is_idle = waiting.is_none();
        waiting.get_or_insert_default().push(Box::new(job));
        drop(waiting);
        if is_idle {
            let batcher = Self(self.0.clone());
            spawn_blocking(move || batcher.work());
        }
        result.map(Result::ok)
    }

    fn work(&self) {
        while let Some(batch) = self.next_batch() {
            batch.into_iter().for_each(|job| job());
        }
    }

    fn next_batch(&self) -> Option<Vec<Job>> {
        let mut waiting = self.0.lock();
        waiting.take_if(|jobs| jobs.is_empty());
        waiting.as_mut().map(std::mem::take)
    }
}
