//! One SQLite database, and the thread that runs jobs on it in the order in which they came.

use std::path::Path;
use std::sync::mpsc;
use std::thread::{self, Thread};
use std::time::Duration;

use anyhow::ensure;
use rusqlite::Connection;
use tokio::sync::oneshot;

use super::rows;

/// With a disk that hangs, later jobs are dropped.
const WAITING_JOBS: usize = 1 << 16;
/// The most jobs that share a transaction.
const BATCH: usize = 1024;
/// How long jobs gather after a commit, unless someone waits for one. A commit costs more than its jobs.
const GATHERING: Duration = Duration::from_millis(10);

enum Job {
    Run(Box<dyn FnOnce(&Connection) + Send>),
    MoveTo(Connection),
}

/// It is in memory until it is [given a file](Self::move_to). Its thread ends with its last clone.
#[derive(Clone)]
pub struct Database {
    jobs: mpsc::SyncSender<Job>,
    thread: Thread,
}

/// The database could not do a job. The cause has been logged.
#[derive(Debug)]
pub struct Unavailable;

/// The file was written by a later release.
#[derive(Debug, thiserror::Error)]
#[error("it has format {0}, and this release reads {ours}; run the release that wrote it", ours = rows::FORMAT)]
pub struct LaterFormat(i64);

impl Database {
    pub fn new() -> Self {
        let (jobs, waiting) = mpsc::sync_channel(WAITING_JOBS);
        let db = Connection::open_in_memory().expect("there is memory");
        db.execute_batch(rows::SCHEMA).expect("the schema is sound");
        let thread = thread::spawn(move || serve(db, &waiting)).thread().clone();
        Self { jobs, thread }
    }

    /// Later jobs run on the file at `path`, which is made if need be. It blocks.
    pub fn move_to(&self, path: &Path) -> anyhow::Result<()> {
        // Only the gateway's own account may read who bought what. Closing any descriptor of an open
        // database would free its locks, so one that exists is left alone.
        if !path.exists() {
            crate::disk::open(path)?;
        }
        let db = Connection::open(path)?;
        let format = db.pragma_query_value(None, "user_version", |row| row.get(0))?;
        ensure!(format <= rows::FORMAT, LaterFormat(format));
        // A kill loses nothing that is committed. A power cut can lose the last moments.
        db.execute_batch("PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL")?;
        db.execute_batch(&format!(
            "BEGIN IMMEDIATE; {} PRAGMA user_version = {}; COMMIT",
            rows::SCHEMA,
            rows::FORMAT
        ))?;
        self.jobs.send(Job::MoveTo(db)).map_err(|_| anyhow::anyhow!("its thread has ended"))
    }

    /// Queues `job` at once. It runs whether or not anyone waits for its result.
    pub fn run<T, J>(&self, job: J) -> impl Future<Output = Result<T, Unavailable>> + use<T, J>
    where
        T: Send + 'static,
        J: FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    {
        let (reply, result) = oneshot::channel();
        let job = move |db: &Connection| _ = reply.send(job(db).map_err(failed));
        if self.jobs.try_send(Job::Run(Box::new(job))).is_err() {
            failed("its disk is too far behind");
        }
        let thread = self.thread.clone();
        async move {
            thread.unpark();
            result.await.unwrap_or(Err(Unavailable))
        }
    }
}

fn serve(mut db: Connection, jobs: &mpsc::Receiver<Job>) {
    while let Ok(first) = jobs.recv() {
        let mut next_db = None;
        // The last gateway may still be writing, which this waits for.
        let begun = db.execute_batch("BEGIN IMMEDIATE").map_err(failed);
        let mut done = 0;
        for job in std::iter::once(first).chain(jobs.try_iter()).take(BATCH) {
            done += 1;
            match job {
                Job::Run(job) => job(&db),
                Job::MoveTo(file) => {
                    next_db = Some(file);
                    break;
                }
            }
        }
        if begun.is_ok() && db.execute_batch("COMMIT").map_err(failed).is_err() {
            _ = db.execute_batch("ROLLBACK");
        }
        db = next_db.unwrap_or(db);
        if (2..BATCH).contains(&done) {
            thread::park_timeout(GATHERING);
        }
    }
}

fn failed(error: impl std::fmt::Display) -> Unavailable {
    tracing::warn!(%error, "cannot use the log of purchases; lists and spending may lack some");
    Unavailable
}

#[tokio::test]
async fn a_job_that_is_queued_behind_a_move_runs_on_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let db = Database::new();
    let (release, held) = mpsc::channel::<()>();
    let (begin, begun) = oneshot::channel();
    drop(db.run(move |_| Ok((begin.send(()), held.recv()))));
    begun.await.unwrap();
    db.move_to(&folder.path().join("log")).unwrap();
    let path = db.run(|db| Ok(db.path().map(str::to_owned)));
    drop(release);
    assert!(path.await.unwrap().unwrap().ends_with("log"));
}
