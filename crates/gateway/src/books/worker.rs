//! The thread that runs a gateway's jobs on a [`Store`]. Those that wait together share a commit.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Access, Database, Job, Output, Result, Sql, Unavailable};

/// With a disk that hangs, later jobs are refused.
const WAITING_JOBS: usize = 1 << 16;
/// The most jobs that share a flush.
const BATCH: usize = 1024;
/// How long writes that nobody waits for may wait for one whose commit they can share.
const LINGER: Duration = Duration::from_millis(2);
/// A disk that takes longer over one batch counts as hung.
const HUNG_AFTER: Duration = Duration::from_secs(30);
/// How long a stop waits for a slow disk.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(20);

/// A database that blocks its caller.
pub trait Store {
    /// Runs `work` on one state of the books.
    fn read<T>(&mut self, work: impl Fn(&dyn Sql) -> Result<T>) -> Result<T>;

    /// Has `work` take effect once, if it succeeds. Also says whether that changed anything, and so tried the disk.
    fn write<T>(
        &mut self,
        must_flush: bool,
        work: impl Fn(&dyn Sql) -> Result<T>,
    ) -> Result<(T, bool)>;

    /// Where the books are, for a message.
    fn place(&self) -> String;

    /// Ends the gateway's lease.
    fn close(self);
}

/// A job has failed if its `reply` is dropped.
struct Queued {
    access: Access,
    job: Job,
    reply: oneshot::Sender<Output>,
}

/// It is closed when it is dropped, at the latest.
pub struct StoreThread {
    jobs: Mutex<Option<mpsc::SyncSender<Queued>>>,
    health: Arc<Mutex<Health>>,
    /// Hangs up when the thread has closed the store.
    closed: Mutex<mpsc::Receiver<()>>,
}

#[derive(Default)]
struct Health {
    /// Why a job has failed, unless a write has succeeded since.
    fault: Option<String>,
    busy_since: Option<Instant>,
}

impl Health {
    fn is_hung(&self) -> bool {
        self.busy_since.is_some_and(|since| since.elapsed() > HUNG_AFTER)
    }
}

impl StoreThread {
    /// Runs jobs on the store that `open` makes.
    pub fn start<S: Store>(open: impl FnOnce() -> S + Send + 'static) -> Self {
        let (jobs, waiting) = mpsc::sync_channel(WAITING_JOBS);
        let health = Arc::<Mutex<Health>>::default();
        let shared_health = health.clone();
        let (is_open, closed) = mpsc::channel();
        thread::spawn(move || {
            Worker { store: open(), health: shared_health, owed: VecDeque::new() }.serve(waiting);
            drop(is_open);
        });
        Self { jobs: Some(jobs).into(), health, closed: closed.into() }
    }
}

impl Database for StoreThread {
    fn run(&self, access: Access, job: Job) -> BoxFuture<'static, Result<Output, Unavailable>> {
        let (reply, mut result) = oneshot::channel();
        if let Some(jobs) = &*self.jobs.lock() {
            _ = jobs.try_send(Queued { access, job, reply });
        }
        let health = self.health.clone();
        Box::pin(async move {
            while !health.lock().is_hung() {
                if let Ok(result) = tokio::time::timeout(HUNG_AFTER / 30, &mut result).await {
                    return result.map_err(|_| Unavailable);
                }
            }
            Err(Unavailable)
        })
    }

    fn health(&self) -> Result<(), String> {
        let health = self.health.lock();
        if health.is_hung() {
            return Err(
                "the books have waited over 30 s for their disk or their database".to_owned()
            );
        }
        health.fault.clone().map_or(Ok(()), Err)
    }

    fn close(&self) {
        self.jobs.lock().take();
        _ = self.closed.lock().recv_timeout(CLOSE_TIMEOUT);
    }
}

impl Drop for StoreThread {
    fn drop(&mut self) {
        self.close();
    }
}

struct Worker<S> {
    store: S,
    health: Arc<Mutex<Health>>,
    /// The [owed writes](Access::OwedWrite) that have failed, the oldest first.
    owed: VecDeque<Job>,
}

impl<S: Store> Worker<S> {
    fn serve(mut self, jobs: mpsc::Receiver<Queued>) {
        while let Ok(first) = jobs.recv() {
            let mut batch = vec![first];
            let due = Instant::now() + LINGER;
            while batch.len() < BATCH
                && batch.last().is_some_and(|it| it.access == Access::OwedWrite)
                && let Ok(next) = jobs.recv_timeout(due.saturating_duration_since(Instant::now()))
            {
                batch.push(next);
            }
            batch.extend(jobs.try_iter().take(BATCH - batch.len()));
            self.health.lock().busy_since = Some(Instant::now());
            let (reads, writes): (Vec<_>, Vec<_>) =
                batch.into_iter().partition(|it| it.access == Access::Read);
            if !writes.is_empty() {
                self.commit(writes);
            }
            for Queued { job, reply, .. } in reads {
                match self.store.read(|db| job(db)) {
                    Ok(output) => _ = reply.send(output),
                    Err(error) => self.note_failure(&error),
                }
            }
            self.health.lock().busy_since = None;
        }
        _ = self.make_owed_writes();
        self.store.close();
    }

    /// Makes and reports all of the `writes`, or none.
    fn commit(&mut self, writes: Vec<Queued>) {
        let must_flush = writes.iter().any(|it| it.access == Access::Write);
        let work = |db: &dyn Sql| writes.iter().map(|it| (it.job)(db)).collect::<Result<Vec<_>>>();
        let committed = self.make_owed_writes().and_then(|()| self.store.write(must_flush, work));
        let (outputs, has_written) = match committed {
            Ok(committed) => committed,
            Err(error) => {
                let owed = writes.into_iter().filter(|it| it.access == Access::OwedWrite);
                self.owed.extend(owed.map(|it| it.job).take(WAITING_JOBS - self.owed.len()));
                return self.note_failure(&error);
            }
        };
        if has_written && must_flush && self.health.lock().fault.take().is_some() {
            tracing::info!("the books can be used again");
        }
        writes.into_iter().zip(outputs).for_each(|(write, output)| _ = write.reply.send(output));
    }

    fn make_owed_writes(&mut self) -> Result<()> {
        while let count @ 1.. = self.owed.len().min(BATCH) {
            let jobs = self.owed.range(..count);
            self.store.write(false, |db| jobs.clone().try_for_each(|job| job(db).map(drop)))?;
            self.owed.drain(..count);
        }
        Ok(())
    }

    fn note_failure(&self, error: &anyhow::Error) {
        let fault = format!("cannot use the books in {}: {error:#}", self.store.place());
        if self.health.lock().fault.replace(fault.clone()).as_ref() != Some(&fault) {
            tracing::error!("nothing is ordered until this is mended: {fault}");
        }
    }
}
