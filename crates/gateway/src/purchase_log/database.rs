//! One SQLite database, and the thread that runs jobs on it.
//!
//! A write is reported only once it has been committed and flushed. A read sees every write that was queued before it.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use parking_lot::Mutex;
use rusqlite::{Connection, Transaction, TransactionBehavior};
use tokio::sync::oneshot;

use super::file::{Location, OpenFile};
use super::{damage, rows};

/// With a disk that hangs, later jobs are refused.
const WAITING_JOBS: usize = 1 << 16;
/// The most jobs that share a flush.
const BATCH: usize = 1024;
/// A disk that takes longer over one batch counts as hung.
const HUNG_AFTER: Duration = Duration::from_secs(30);
/// The least time between two attempts to open the file, each of which may read all of it.
const REOPEN_PAUSE: Duration = Duration::from_secs(1);

/// How long a stop waits for a slow disk.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(3);

/// Reports a job's result. If it is dropped instead, the job has failed.
type Report = Box<dyn FnOnce() + Send>;
type Work = Box<dyn FnOnce(&Connection) -> rusqlite::Result<Report> + Send>;

enum Job {
    Read(Work),
    Write(Work),
    MoveTo(Location),
}

/// It is in memory until it is [given a file](Self::move_to). Its thread ends when it is dropped.
pub struct Database {
    jobs: mpsc::SyncSender<Job>,
    health: Arc<Mutex<Health>>,
    /// Dropped after `jobs`.
    _closing: Closing,
}

/// Waits for the thread to close the file. A process that ended in the middle of that would leave a file
/// that is whole only with its write-ahead log.
struct Closing(Mutex<mpsc::Receiver<()>>);

impl Drop for Closing {
    fn drop(&mut self) {
        _ = self.0.get_mut().recv_timeout(CLOSE_TIMEOUT);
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
        let worker = Worker { store: Store::Memory(db), health: health.clone() };
        let (open, closed) = mpsc::channel();
        thread::spawn(move || {
            worker.serve(&waiting);
            drop(open);
        });
        Self { jobs, health, _closing: Closing(closed.into()) }
    }

    /// Later jobs run on the file at `location`, and fail for as long as that cannot be used.
    pub fn move_to(&self, location: Location) {
        self.jobs.send(Job::MoveTo(location)).expect("its thread lives as long as it does");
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
        self.queue(Job::Read, job)
    }

    /// Queues `job` at once. It runs whether or not anyone waits for its result.
    pub fn write<T, J>(&self, job: J) -> impl Future<Output = Result<T, Unavailable>> + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    {
        self.queue(Job::Write, job)
    }

    fn queue<T, J>(
        &self,
        kind: fn(Work) -> Job,
        job: J,
    ) -> impl Future<Output = Result<T, Unavailable>> + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    {
        let (reply, mut result) = oneshot::channel();
        let report = move |value| Box::new(move || _ = reply.send(value)) as Report;
        _ = self.jobs.try_send(kind(Box::new(move |db| job(db).map(report))));
        let health = self.health.clone();
        async move {
            while !health.lock().is_hung() {
                if let Ok(result) = tokio::time::timeout(HUNG_AFTER / 30, &mut result).await {
                    return result.map_err(|_| Unavailable);
                }
            }
            Err(Unavailable)
        }
    }
}

struct Worker {
    store: Store,
    health: Arc<Mutex<Health>>,
}

enum Store {
    Memory(Connection),
    Open(Location, OpenFile),
    /// With when and why the last attempt to open it failed.
    Closed(Location, Option<(Instant, String)>),
}

impl Worker {
    fn serve(mut self, jobs: &mpsc::Receiver<Job>) {
        while let Ok(first) = jobs.recv() {
            self.health.lock().busy_since = Some(Instant::now());
            let mut writes = Vec::new();
            let mut reads = Vec::new();
            for job in std::iter::once(first).chain(jobs.try_iter()).take(BATCH) {
                match job {
                    Job::Read(work) => reads.push(work),
                    Job::Write(work) => writes.push(work),
                    Job::MoveTo(location) => self.store = Store::Closed(location, None),
                }
            }
            if !writes.is_empty() {
                match self.store.commit(writes) {
                    Ok((reports, has_written)) => {
                        if has_written && self.health.lock().fault.take().is_some() {
                            tracing::info!("the log of purchases can be used again");
                        }
                        reports.into_iter().for_each(|report| report());
                    }
                    Err(error) => self.handle_failure(error),
                }
            }
            for work in reads {
                match self.store.connection().and_then(|db| Ok(work(db)?)) {
                    Ok(report) => report(),
                    Err(error) => self.handle_failure(error),
                }
            }
            self.health.lock().busy_since = None;
        }
    }

    fn handle_failure(&mut self, error: anyhow::Error) {
        let fault = match &self.store {
            Store::Memory(_) => format!("{error:#}"),
            Store::Open(location, _) | Store::Closed(location, _) => {
                format!("cannot use the log of purchases, {}: {error:#}", location.path().display())
            }
        };
        if let Store::Open(location, _) = &self.store
            && damage::must_reopen(&error)
        {
            self.store = Store::Closed(location.clone(), None);
        }
        if self.health.lock().fault.replace(fault.clone()).as_ref() != Some(&fault) {
            tracing::error!("nothing is ordered until this is mended: {fault}");
        }
    }
}

impl Store {
    fn connection(&mut self) -> anyhow::Result<&Connection> {
        if let Self::Closed(location, failure) = self
            && failure.as_ref().is_none_or(|(at, _)| at.elapsed() >= REOPEN_PAUSE)
        {
            match location.open() {
                Ok(file) => *self = Self::Open(location.clone(), file),
                Err(error) => *failure = Some((Instant::now(), format!("{error:#}"))),
            }
        }
        match self {
            Self::Memory(db) | Self::Open(_, OpenFile { db, .. }) => Ok(db),
            Self::Closed(_, failure) => Err(anyhow!(failure.clone().expect("it has been tried").1)),
        }
    }

    /// Makes all of the `writes`, or none. Also says whether they changed anything, and so tried the disk.
    fn commit(&mut self, writes: Vec<Work>) -> anyhow::Result<(Vec<Report>, bool)> {
        if let Self::Open(location, file) = self
            && !location.holds(file)?
        {
            location.put_back(file).context("it has been removed, and cannot be put back")?;
            *self = Self::Closed(location.clone(), None);
        }
        // Another gateway may be writing, which this waits for.
        let db = Transaction::new_unchecked(self.connection()?, TransactionBehavior::Immediate)?;
        let changes_before = db.total_changes();
        let reports = writes.into_iter().map(|work| work(&db)).collect::<Result<_, _>>()?;
        let has_written = db.total_changes() > changes_before;
        db.commit()?;
        Ok((reports, has_written))
    }
}
