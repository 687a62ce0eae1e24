//! Work that is too long for an async task.

use std::io;
use std::time::Duration;

use tokio::sync::oneshot;

/// A piece of work that may compute or block.
pub type Job = Box<dyn FnOnce() + Send>;

/// A kind of work. The three kinds of checks share a thread for each core, and each other kind has its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pool {
    /// Checks parties' batches, and makes signatures.
    Signatures,
    /// Checks a leader's entries.
    Entries,
    /// Applies entries and answers queries. Its jobs must run one at a time, so that a query never
    /// sees half an entry.
    Rules,
    /// Reads and writes checkpoints and snapshots.
    Disk,
    /// Reads old entries.
    Log,
    /// Checks the payloads that peers send.
    Payloads,
    /// Writes and flushes payloads. Its jobs should run one at a time, so that many share a flush.
    Flush,
    /// Reads, repairs and deletes payloads.
    Segments,
}

/// Runs jobs.
pub trait Cpu: Send + Sync + 'static {
    /// Runs `job` now or later. Callers bound how many jobs they have waiting.
    fn spawn(&self, pool: Pool, job: Job);

    /// Runs `job`, and then the one that it returns, which hands over its result. A simulated machine
    /// lets the first one's time pass between the two.
    fn spawn_with_result(&self, pool: Pool, job: Box<dyn FnOnce() -> Job + Send>) {
        self.spawn(pool, Box::new(|| job()()));
    }

    /// Whether each check is [timed](crate::timing) by its thread's clock, beside a control loop.
    fn times_checks(&self) -> bool {
        true
    }

    /// Touches memory that the calling thread's next checks may need, as is done before each job.
    /// The work does not depend on what they are.
    fn prepare_for_checks(&self) {}

    /// The processor time that the calling thread has used. A simulated machine need not say.
    fn thread_time(&self) -> Duration {
        Duration::ZERO
    }

    /// How many page faults the calling thread has taken, and how often it has lost its processor.
    fn faults_and_switches(&self) -> (i64, i64) {
        (0, 0)
    }

    /// The wall clock, as the time since 1970. A simulated machine need not say.
    fn unix_time(&self) -> Option<Duration> {
        None
    }

    /// How much wall time should pass between two readings of that clock.
    fn resolution(&self) -> Duration {
        Duration::ZERO
    }
}

impl dyn Cpu {
    /// Starts `job` at once. The result is an error only if the replica is stopping.
    pub fn run<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        pool: Pool,
        job: F,
    ) -> impl Future<Output = io::Result<T>> + use<T, F> {
        let (done, result) = oneshot::channel();
        let job = move || -> Job {
            let output = job();
            Box::new(move || drop(done.send(output)))
        };
        self.spawn_with_result(pool, Box::new(job));
        async { result.await.map_err(|_| io::Error::other("a worker thread has stopped")) }
    }
}
