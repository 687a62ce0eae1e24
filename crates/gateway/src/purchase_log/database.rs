//! One SQLite database, and the thread that runs jobs on it.
//!
//! A write is reported only once it has been committed and flushed. A read sees every write that was queued before it.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rusqlite::Connection;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::rows;
use super::store::Store;

/// With a disk that hangs, later jobs are refused.
const WAITING_JOBS: usize = 1 << 16;
/// The most jobs that share a flush.
const BATCH: usize = 1024;
/// A disk that takes longer over one batch counts as hung.
const HUNG_AFTER: Duration = Duration::from_secs(30);
/// How long a stop waits for a slow disk.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(20);

/// Reports a job's result. If it is dropped instead, the job has failed.
type Report = Box<dyn FnOnce() + Send>;
type Read = Box<dyn FnOnce(&Connection) -> rusqlite::Result<Report> + Send>;
type Write = Box<dyn Fn(&Connection) -> rusqlite::Result<Report> + Send>;

enum Job {
    Read(Read),
    Write { work: Write, must_flush: bool },
    MoveTo(Box<Store>),
    Close,
}

/// It is in memory until it is [given a file](Self::move_to). It is closed when it is dropped, at the latest.
pub struct Database {
    jobs: mpsc::SyncSender<Job>,
    health: Arc<Mutex<Health>>,
    /// Hangs up when the thread has closed the file.
    closed: Mutex<mpsc::Receiver<()>>,
}

impl Drop for Database {
    fn drop(&mut self) {
        self.close();
    }
}

/// The database could not do a job. [`Database::health`] says why.
#[derive(Debug)]
pub struct Unavailable;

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

impl Database {
    pub fn new() -> Self {
        let (jobs, waiting) = mpsc::sync_channel(WAITING_JOBS);
        let db = Connection::open_in_memory().expect("there is memory");
        db.execute_batch(rows::SCHEMA).expect("the schema is sound");
        let health = Arc::<Mutex<Health>>::default();
        let worker = Worker { memory: db, store: None, health: health.clone() };
        let (open, closed) = mpsc::channel();
        thread::spawn(move || {
            worker.serve(waiting);
            drop(open);
        });
        Self { jobs, health, closed: closed.into() }
    }

    /// Later jobs run on `store`, and fail for as long as that cannot be used.
    pub fn move_to(&self, store: Store) {
        _ = self.jobs.send(Job::MoveTo(store.into()));
    }

    /// Blocks until the file is whole without its write-ahead log. Later jobs fail.
    pub fn close(&self) {
        _ = self.jobs.try_send(Job::Close);
        _ = self.closed.lock().recv_timeout(CLOSE_TIMEOUT);
    }

    /// Why it cannot be used, if it cannot.
    pub fn health(&self) -> Result<(), String> {
        let health = self.health.lock();
        if health.is_hung() {
            return Err("the log of purchases has waited over 30 s for its disk".to_owned());
        }
        health.fault.clone().map_or(Ok(()), Err)
    }

    /// Queues `job` at once.
    pub fn read<T, J>(&self, job: J) -> impl Future<Output = Result<T, Unavailable>> + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    {
        self.queue(|reply| Job::Read(Box::new(move |db| Ok(report(reply, job(db)?)))))
    }

    /// Queues `job` at once. It runs whether or not anyone waits for its result, and must be safe to repeat.
    pub fn write<T, J>(&self, job: J) -> impl Future<Output = Result<T, Unavailable>> + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce(&Connection) -> rusqlite::Result<T> + Clone + Send + 'static,
    {
        self.queue(|reply| Job::Write { work: repeatable(job, reply), must_flush: true })
    }

    /// The same, for what need not outlast a power cut.
    pub fn write_unflushed<T, J>(
        &self,
        job: J,
    ) -> impl Future<Output = Result<T, Unavailable>> + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce(&Connection) -> rusqlite::Result<T> + Clone + Send + 'static,
    {
        self.queue(|reply| Job::Write { work: repeatable(job, reply), must_flush: false })
    }

    fn queue<T, J>(&self, job: J) -> impl Future<Output = Result<T, Unavailable>> + use<T, J>
    where
        J: FnOnce(UnboundedSender<T>) -> Job,
    {
        let (reply, mut result) = unbounded_channel();
        _ = self.jobs.try_send(job(reply));
        let health = self.health.clone();
        async move {
            while !health.lock().is_hung() {
                if let Ok(result) = tokio::time::timeout(HUNG_AFTER / 30, result.recv()).await {
                    return result.ok_or(Unavailable);
                }
            }
            Err(Unavailable)
        }
    }
}

fn report<T: Send + 'static>(reply: UnboundedSender<T>, value: T) -> Report {
    Box::new(move || _ = reply.send(value))
}

fn repeatable<T: Send + 'static>(
    job: impl FnOnce(&Connection) -> rusqlite::Result<T> + Clone + Send + 'static,
    reply: UnboundedSender<T>,
) -> Write {
    Box::new(move |db| Ok(report(reply.clone(), job.clone()(db)?)))
}

struct Worker {
    /// Serves until there is a store.
    memory: Connection,
    store: Option<Store>,
    health: Arc<Mutex<Health>>,
}

impl Worker {
    fn serve(mut self, jobs: mpsc::Receiver<Job>) {
        let mut is_closing = false;
        while !is_closing && let Ok(first) = jobs.recv() {
            self.health.lock().busy_since = Some(Instant::now());
            let mut writes = Vec::new();
            let mut reads = Vec::new();
            let mut is_flush_due = false;
            for job in std::iter::once(first).chain(jobs.try_iter()).take(BATCH) {
                match job {
                    Job::Read(work) => reads.push(work),
                    Job::Write { work, must_flush } => {
                        writes.push(work);
                        is_flush_due |= must_flush;
                    }
                    Job::MoveTo(store) => self.store = Some(*store),
                    Job::Close => is_closing = true,
                }
            }
            if !writes.is_empty() {
                self.commit(&writes, is_flush_due)
                    .unwrap_or_else(|error| self.handle_failure(&error));
            }
            for work in reads {
                let report = match &mut self.store {
                    Some(store) => store.read(work),
                    None => work(&self.memory).map_err(Into::into),
                };
                report.map_or_else(|error| self.handle_failure(&error), |report| report());
            }
            self.health.lock().busy_since = None;
        }
        self.store.into_iter().for_each(Store::close);
    }

    /// Makes and reports all of the `writes`, or none.
    fn commit(&mut self, writes: &[Write], must_flush: bool) -> anyhow::Result<()> {
        let work =
            |db: &Connection| writes.iter().map(|work| work(db)).collect::<Result<Vec<_>, _>>();
        let (reports, has_written) = match &mut self.store {
            Some(store) => store.commit(must_flush, work)?,
            None => {
                let db = self.memory.transaction()?;
                let reports = work(&db)?;
                db.commit().map(|()| (reports, true))?
            }
        };
        if has_written && must_flush && self.health.lock().fault.take().is_some() {
            tracing::info!("the log of purchases can be used again");
        }
        reports.into_iter().for_each(|report| report());
        Ok(())
    }

    fn handle_failure(&self, error: &anyhow::Error) {
        let path = self.store.as_ref().map(Store::path).unwrap_or_default();
        let fault = format!("cannot use the log of purchases, {}: {error:#}", path.display());
        if self.health.lock().fault.replace(fault.clone()).as_ref() != Some(&fault) {
            tracing::error!("nothing is ordered until this is mended: {fault}");
        }
    }
}
